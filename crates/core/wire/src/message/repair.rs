//! The messages with which the replicas of a group repair and compare what they hold.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::disk::{Entry, Members, Outline};
use crate::ids::{Position, Term};
use crate::space::PageNo;

/// What these say is true of the group's history whoever hears it, so they may be late, repeated, or meant for an earlier incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepairMessage {
    /// From a damaged replica: what do you have? Send the entries from this index on, unless it is 0.
    Ask {
        from: u64,
    },
    Inventory(Box<Inventory>),
    /// Asks for a part of a stream of the receiver's state. Part 0 opens it, with only these pages if any are named.
    Fetch {
        stream: u64,
        part: u64,
        only: Vec<PageNo>,
    },
    /// A repeated request may open the stream anew. `opening` tells the parts of the two apart.
    Part {
        stream: u64,
        opening: u64,
        part: u64,
        content: StatePart,
    },
    /// From a replica whose log ends there, and that would stand in a recovery election: send the loose entries that continue it.
    AskLoose {
        after: Position,
    },
    Loose(Vec<Entry>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub term: Term,
    pub leads: bool,
    /// What it has in memory.
    pub state: Option<HeldState>,
    /// What its disk should have.
    pub outline: Option<Outline>,
    /// As it was asked.
    pub from: u64,
    pub entries: Vec<Entry>,
}

/// A state that committed entries have built.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldState {
    pub at: Position,
    pub members: Members,
    /// How many of its pages are wrong.
    pub lost_pages: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatePart {
    Chunk(Bytes),
    /// These pages of the stream are wrong.
    Lost(Vec<PageNo>),
    End(Position, Members),
    /// The stream is gone.
    Broken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CompareMessage {
    /// From the leader: make a digest once you have applied exactly that entry.
    Ask {
        sample: Sample,
        /// The sample before it, if all voters made the same digest.
        agreed: Option<Sample>,
    },
    Answer {
        sample: Sample,
        digest: Digest,
        /// The state came from another replica, and may share its mistakes.
        is_borrowed: bool,
    },
    /// From the leader: a majority of the voters agree on another digest than yours.
    Outvoted(Sample),
}

/// The pages from this one on, as of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub at: Position,
    pub from: PageNo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    #[serde(with = "postcard::fixint::le")]
    pub sum: u64,
    /// Where the next sample begins: 0 after the last page.
    pub next: PageNo,
}
