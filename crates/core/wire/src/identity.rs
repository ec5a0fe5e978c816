//! Who a process is, and which history it belongs to. `docs/recovery.md` has the rules that rest on these.

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::disk::Position;
use crate::ids::{NodeId, Term};
use crate::layout::NodeInfo;
use crate::restores::RestoreMark;
use crate::time::Time;

/// One run of a node's process. It is drawn at random at the start, so that no disk can repeat it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessId(#[serde(with = "postcard::fixint::le")] pub u64);

/// The root's record of a node's latest process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub process: ProcessId,
    /// The version of the view that recorded it, which puts a node's processes in order.
    pub version: u64,
}

/// A replica, for as long as it forgets nothing. The default is nobody's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    pub process: ProcessId,
    /// Orders the incarnations of one process, from 1.
    pub serial: u64,
}

impl Incarnation {
    /// A node that has no replica of a group answers with its process alone.
    pub fn is_a_replica(self) -> bool {
        self.serial > 0
    }
}

/// A log's word that a member's votes are those of this incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// The entry that first said so. With the node, that names the admission.
    pub at: Position,
}

/// The name that was drawn when the root was founded, then one for each time that it was forced on. Empty before that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History(SmallVec<[u64; 2]>);

/// What another history is to ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    Same,
    /// It goes on from ours, which is over.
    Later,
    Earlier,
    Unrelated,
}

impl History {
    pub fn is_founded(&self) -> bool {
        !self.0.is_empty()
    }

    /// The name that all its branches share, or 0.
    pub fn origin(&self) -> u64 {
        self.0.first().copied().unwrap_or(0)
    }

    /// How many times the root was forced on. It is the [`generation`] of the root's terms.
    pub fn generation(&self) -> u64 {
        self.0.len().saturating_sub(1) as u64
    }

    pub fn branch(&self, name: u64) -> History {
        History(self.0.iter().copied().chain([name]).collect())
    }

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
pub fn generation(term: Term) -> u64 {
    term >> GENERATION_SHIFT
}

pub fn first_term_of(generation: u64) -> Term {
    generation << GENERATION_SHIFT
}

/// A survivor enters its generation at the first term, and elects itself for the next.
pub(crate) fn is_won_by_force(term: Term) -> bool {
    generation(term) > 0 && term == first_term_of(generation(term)) + 1
}

/// What a node must remember of the cluster even if it holds no replica. The driver keeps it on the disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub history: History,
    /// The nodes that were added after `init`.
    pub added: Vec<NodeInfo>,
    /// The root's last change of members that this node has heard of, and the members then.
    pub root_changed_at: Position,
    pub root_members: Vec<NodeId>,
    pub restore_mark: RestoreMark,
    pub leavers: Leavers,
    /// A time that the stamps have passed, for a root that is forced on from an old copy.
    pub milestone: Time,
}

/// The nodes that are removed or on their way out. Only a root with a single voter asks, so it is kept up only under one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leavers {
    /// [`View::ordered_at`](crate::View::ordered_at).
    pub as_of: u64,
    pub nodes: Vec<NodeId>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_branches_are_unrelated_though_each_goes_on_from_the_first() {
        let first = History::default().branch(7);
        let (left, right) = (first.branch(1), first.branch(2));
        assert_eq!(History::default().kinship(&left), Kinship::Later);
        assert_eq!(first.kinship(&first), Kinship::Same);
        assert_eq!(first.kinship(&right), Kinship::Later);
        assert_eq!(left.kinship(&first), Kinship::Earlier);
        assert_eq!(left.kinship(&right), Kinship::Unrelated);
        assert_eq!(left.kinship(&right.branch(3)), Kinship::Unrelated);
    }
}
