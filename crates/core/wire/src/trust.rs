//! Trusted disks: the operator's promise that no directory is ever put back or cloned, and the names that tell directories apart.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::NodeId;

/// Names a node's directory. It is drawn at random when the directory is first used, so a replacement has another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryId(#[serde(with = "postcard::fixint::le")] pub u64);

/// What a group's log says of its members' disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disks {
    /// A majority of the named directories may win a recovery election.
    pub are_trusted: bool,
    /// The directory of each member's last admission. It outlasts that admission, and is kept whether or not disks are trusted.
    pub directories: BTreeMap<NodeId, DirectoryId>,
}
