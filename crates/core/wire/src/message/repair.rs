//! The messages with which the replicas of a group repair and compare what they hold.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::comparison::{Digest, Sample};
use crate::disk::{Entry, Members, Outline};
use crate::ids::{Position, Term};
use crate::space::PageNo;

/// What these say is true of the group's history whoever hears it, so they may be late, repeated, or meant for an earlier incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepairMessage {
    /// From a damaged replica: what do you have? Send the entries from this index on, unless it is 0.
    Ask {
        /// The index of the first entry that the asker lacks, or 0 for no entries.
        from: u64,
    },
    /// Answers `Ask`.
    Inventory(Box<Inventory>),
    /// Asks for a part of a stream of the receiver's state. Part 0 opens it, with only these pages if any are named.
    Fetch {
        /// The asker's name for the stream.
        stream: u64,
        /// The number of the part that it wants next, from 0.
        part: u64,
        /// The pages that it needs. Empty for the whole state.
        only: Vec<PageNo>,
    },
    /// A repeated request may open the stream anew. `opening` tells the parts of the two apart.
    Part {
        /// As in the `Fetch` that this answers.
        stream: u64,
        /// Differs each time that the sender opens the stream. Parts of different openings must not be mixed.
        opening: u64,
        /// As in the `Fetch` that this answers.
        part: u64,
        /// The part itself, or word that there are no more.
        content: StatePart,
    },
    /// From a replica whose log ends there, and that would stand in a recovery election: send the loose entries that continue it.
    AskLoose {
        /// The last entry of the asker's log.
        after: Position,
    },
    /// Answers `AskLoose`; see [`Record::Loose`](crate::disk::Record::Loose).
    Loose(Vec<Entry>),
    /// From level 3. From a replica whose [lost runs](crate::disk::LostRun) no peer's state could make up for: their checksums.
    AskPieces(Vec<u64>),
    /// Answers `AskPieces`, with those that lie in a checkpoint which is otherwise of no use.
    Pieces(Vec<Bytes>),
}

/// What a replica has that a damaged peer could repair itself from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The latest term that the replica has seen.
    pub term: Term,
    /// Whether it is that term's leader.
    pub leads: bool,
    /// What it has in memory.
    pub state: Option<HeldState>,
    /// What its disk should have.
    pub outline: Option<Outline>,
    /// As it was asked.
    pub from: u64,
    /// Consecutive entries from `from` on, as many as it has and one message should carry.
    pub entries: Vec<Entry>,
}

/// A state that committed entries have built.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldState {
    /// The last entry that was applied to it.
    pub at: Position,
    /// The configuration as of that entry.
    pub members: Members,
    /// How many of its pages are wrong.
    pub lost_pages: u64,
}

/// One part of a stream of a replica's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatePart {
    /// The next [chunk](crate::chunk), as a checkpoint would hold it.
    Chunk(Bytes),
    /// These pages of the stream are wrong.
    Lost(Vec<PageNo>),
    /// The stream is complete. It held the state as of this entry, with these members.
    End(Position, Members),
    /// The stream is gone.
    Broken,
}

/// How a group's replicas compare their contents, so that one whose memory has gone wrong is found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CompareMessage {
    /// From the leader: make a digest once you have applied exactly that entry.
    Ask(Sample),
    /// To the leader, from a member that has applied the entry.
    Answer {
        /// As in the `Ask`.
        sample: Sample,
        /// What the voter's own pages came to.
        digest: Digest,
    },
}
