//! What the replicas of a group compare, and what they keep if they differ.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, Position};
use crate::space::Place;

/// The digests of one sample, which are not all equal. It halts the group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Divergence {
    /// What was compared.
    pub sample: Sample,
    /// Of each member that is known to have made one. Empty if the divergence was logged in format 19, which kept neither them nor the entry.
    pub digests: BTreeMap<NodeId, Digest>,
}

/// The pages from this one on, as of an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The digest is made when exactly this entry has been applied, so that all replicas see the same state.
    pub at: Position,
    /// The first page that counts. The digest says where the sample ended.
    pub from: Place,
}

/// A replica's summary of a [`Sample`]. Sound replicas make equal ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// A hash of the sample's contents.
    #[serde(with = "postcard::fixint::le")]
    pub sum: u64,
    /// Where the next sample begins: 0 after the last page.
    pub next: Place,
}
