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

/// The setting as a node last saw it in the view. The later one is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setting {
    view_version: u64,
    is_on: bool,
}

impl Setting {
    /// Takes it from a view of this version. Versions go back if every directory is put back, and the news must still count as later.
    ///
    /// Up to the version `unseen_until`, it may have been switched on and off while the node was away, or ran release 0.2.
    pub fn follow(&mut self, is_on: bool, view_version: u64, unseen_until: u64) {
        if is_on != self.is_on || unseen_until > self.view_version {
            *self = Setting { view_version: view_version.max(self.view_version + 1), is_on };
        }
    }

    /// Whether they differ in their dates at most.
    pub fn agrees_with(self, other: Setting) -> bool {
        self.is_on == other.is_on
    }

    /// Whether the promise was withdrawn after the view of that version.
    pub fn is_withdrawn_since(self, view_version: u64) -> bool {
        !self.is_on && self.view_version > view_version
    }
}
