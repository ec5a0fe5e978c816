//! The names of things.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::time::Time;

/// A node's number: its place in the cluster file, or the number that the root gave it later.
pub type NodeId = u32;
/// A home's number, from 0.
pub type HomeId = u32;
/// A slot's number, from 0.
pub type SlotId = u32;
/// A Raft term. Only one incarnation of one node ever leads a group in a given term.
pub type Term = u64;
/// One membership of one compute node, from joining to being fenced. Never 0, never reused.
pub type Epoch = u64;

/// What tells a try or a call from the one that a [copy](crate::copies) of its program makes in its place.
pub type Tag = u64;

/// A process at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Peer {
    /// A server that holds replicas.
    Node(NodeId),
    /// A compute node or a command, by the name that a node gave its connection; see [`crate::copies`].
    Compute(u64),
}

/// A Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GroupId {
    /// The one group that issues stamps and epochs, and keeps the view.
    Root,
    /// A group that holds the pages of some slots.
    Home(HomeId),
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            GroupId::Root => write!(f, "the root"),
            GroupId::Home(home) => write!(f, "home {home}"),
        }
    }
}

/// A try that has begun to commit, as the homes know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TryKey {
    /// The membership under which the try commits. Once that is fenced, no new prepare of it can take effect.
    pub epoch: Epoch,
    /// Counts the epoch's commits from 1, in the order in which their prepares are sent.
    pub order: u64,
    /// Tells it from the try of a [copy](crate::copies) of its program, which counts alike.
    pub tag: Tag,
}

/// A try's place in its witness's books. A [copy](crate::copies) of its program may give another try the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TryId {
    /// The membership of the compute node that drew the id.
    pub epoch: Epoch,
    /// The home that takes part in the try whatever it touches, and keeps its outcome.
    pub witness: HomeId,
    /// Counts this epoch's ids at this witness from 0, so that the outcomes pack into a bitmap.
    pub serial: u64,
}

/// Random bytes that are drawn with a try's id. A [copy](crate::copies) that draws the same id draws others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Salt(pub [u8; 8]);

impl Salt {
    /// In the name of a try that had committed without writes when it was named. No witness has heard of it.
    pub const OF_NO_WRITES: Salt = Salt(*b"no write");
}

/// A try as programs know it: the name to ask its outcome by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TryName {
    /// Whom to ask, and about what.
    pub id: TryId,
    /// None if the try was known to have committed before anybody had its name. No other try can commit under that id.
    pub salt: Option<Salt>,
}

/// A section's place in line, kept across its tries. Smaller is older. Unique to a section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age {
    /// The latest time that the compute node knew when the section began.
    pub born: Time,
    /// Orders the sections that were born at the same time.
    pub tie_break: u64,
}

impl Age {
    /// No process counts its sections as far as this bit of the tie-break.
    const OF_CALL: u64 = 1 << 63;

    /// Marks the section as a call that runs in its caller's process. Its reads and its prepares all carry its age.
    pub fn of_call(self) -> Age {
        Age { tie_break: self.tie_break | Age::OF_CALL, ..self }
    }

    /// Whether the section is such a call, which a home sends away from a busy line.
    #[inline]
    pub fn is_of_call(self) -> bool {
        self.tie_break & Age::OF_CALL != 0
    }
}

/// A place in a group's log. The order is Raft's: a greater position is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The term of the leader that made the entry.
    pub term: Term,
    /// Counts the log's entries from 1. 0 is the place before the first.
    pub index: u64,
}

impl Position {
    /// The place of the entry that follows in the same term.
    #[inline]
    pub fn next(self) -> Position {
        Position { index: self.index.wrapping_add(1), ..self }
    }
}
