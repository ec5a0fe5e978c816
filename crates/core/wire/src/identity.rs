//! Who a process is, and which history it belongs to. `crates/core/replication/recovery.md` has the rules that rest on these.

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ids::{NodeId, Position, Term};

/// One run of a node's process. It is drawn at random at the start, so that no disk can repeat it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessId(#[serde(with = "postcard::fixint::le")] pub u64);

/// The root's record of a node's latest process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The run that counts as this node now. Any earlier one has been replaced.
    pub process: ProcessId,
    /// The version of the view that recorded it, which puts a node's processes in order.
    pub version: u64,
}

/// A replica, for as long as it forgets nothing. The default is nobody's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// The run of the node that holds the replica.
    pub process: ProcessId,
    /// Orders the incarnations of one process, from 1.
    pub serial: u64,
}

impl Incarnation {
    /// A node that has no replica of a group answers with its process alone.
    #[inline]
    pub fn is_a_replica(self) -> bool {
        self.serial > 0
    }
}

/// A log's word that a member's votes are those of this incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The member that is admitted.
    pub node: NodeId,
    /// No other incarnation's votes or acknowledgements count for that member.
    pub incarnation: Incarnation,
    /// The entry that first said so. With the node, that names the admission.
    pub at: Position,
}

/// The name that was drawn when the root was founded, then one for each time that it was forced on. Empty before that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History(SmallVec<[u64; 2]>);

/// Tells apart the pasts that one [`History`] has if all its nodes are put back to snapshots. Stamps, terms, epochs and the view's
/// versions all recur then. The root draws a new one whenever that may have happened, from level 3 on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineId(pub u32);

impl TimelineId {
    /// Until the root has logged its first.
    pub const NONE: TimelineId = TimelineId(0);

    /// Never [`TimelineId::NONE`].
    pub fn drawn_from(random: u64) -> TimelineId {
        TimelineId((random as u32).max(1))
    }
}

/// What another history is to ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    /// Both have the same names.
    Same,
    /// It goes on from ours, which is over.
    Later,
    /// Ours goes on from it, so it is over.
    Earlier,
    /// Neither goes on from the other: they were founded apart, or forced on apart.
    Unrelated,
}

impl History {
    /// False for the empty history of a process that has yet to learn its own.
    #[inline]
    pub fn is_founded(&self) -> bool {
        !self.0.is_empty()
    }

    /// The name that all its branches share, or 0.
    #[inline]
    pub fn origin(&self) -> u64 {
        self.0.first().copied().unwrap_or(0)
    }

    /// How many times the root was forced on. It is the [`generation`] of the root's terms.
    #[inline]
    pub fn generation(&self) -> u64 {
        self.0.len().saturating_sub(1) as u64
    }

    /// The history that goes on from this one under a fresh, random `name`. On an empty one, this is the
    /// founding.
    #[inline]
    pub fn branch(&self, name: u64) -> History {
        History(self.0.iter().copied().chain([name]).collect())
    }

    /// What `other` is to this history. The empty history is earlier than any other.
    pub fn kinship(&self, other: &History) -> Kinship {
        match (other.0.starts_with(&self.0), self.0.starts_with(&other.0)) {
            (true, true) => Kinship::Same,
            (true, false) => Kinship::Later,
            (false, true) => Kinship::Earlier,
            (false, false) => Kinship::Unrelated,
        }
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<String> = self.0.iter().map(|name| format!("{name:016x}")).collect();
        f.write_str(&names.join("/"))
    }
}

const GENERATION_SHIFT: u32 = 32;

/// Forcing a group on gives up the end of its log. The terms from then on share new high bits, so that replicas from
/// before and after can tell each other apart.
#[inline]
pub fn generation(term: Term) -> u64 {
    term >> GENERATION_SHIFT
}

/// The least term whose [`generation`] is this one.
#[inline]
pub fn first_term_of(generation: u64) -> Term {
    generation << GENERATION_SHIFT
}

/// A survivor enters its generation at the first term, and elects itself for the next.
#[inline]
pub fn is_won_by_force(term: Term) -> bool {
    generation(term) > 0 && term == first_term_of(generation(term)) + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_branches_are_unrelated_though_each_goes_on_from_the_first() {
        let first = History::default().branch(7);
        let left = first.branch(1);
        let right = first.branch(2);
        assert_eq!(History::default().kinship(&left), Kinship::Later);
        assert_eq!(first.kinship(&first), Kinship::Same);
        assert_eq!(first.kinship(&right), Kinship::Later);
        assert_eq!(left.kinship(&first), Kinship::Earlier);
        assert_eq!(left.kinship(&right), Kinship::Unrelated);
        assert_eq!(left.kinship(&right.branch(3)), Kinship::Unrelated);
    }
}
