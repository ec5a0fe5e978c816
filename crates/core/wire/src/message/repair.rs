//! The messages with which the replicas of a group repair and compare what they hold.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Decision;
use crate::disk::{Dispute, Entry, Members, Outline, Suspects};
use crate::ids::{Position, Term, TryKey};
use crate::space::{PageNo, Place};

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
}

/// What a replica has that a damaged peer could repair itself from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The latest term that the replica has seen.
    pub term: Term,
    /// Whether it is that term's leader.
    pub leads: bool,
    /// Whether it knows of a dispute that stops the group. Its state may then be the wrong side.
    pub is_in_dispute: bool,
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
    Ask {
        /// The entry, and the pages to make the digest of.
        sample: Sample,
        /// The sample before it, if all voters made the same digest.
        agreed: Option<Sample>,
        /// The sample before it, if a majority made the same digest, with that.
        upheld: Option<(Sample, Digest)>,
        /// For the voter to keep, in case one of them is elected.
        suspects: Suspects,
    },
    /// To the leader, from a member that has applied the entry.
    Answer {
        /// As in the `Ask`.
        sample: Sample,
        /// What the voter's own pages came to.
        digest: Digest,
        /// Whether its state is a second opinion.
        provenance: Provenance,
        /// In a dispute, those that it has acted on as a leader, and that the log lacks. It differs from the others until they are logged.
        early_decisions: Vec<(TryKey, Decision)>,
    },
    /// From the leader: a majority of the voters agree on another digest than yours.
    Outvoted(Sample),
    /// With the answer to an append: these pages are in dispute, which a new leader may have missed or forgotten.
    /// From a leader, it keeps a follower from taking a copy.
    Disputed(Dispute),
}

/// Where a voter's state came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Provenance {
    /// The voter applied the log itself, or all voters have agreed on each page since it was borrowed.
    Own,
    /// It came from another replica, and may share its mistakes.
    Borrowed,
    /// The same, after damage in the course of a dispute. The voter's own side of that may be lost.
    MendedInDispute,
}

/// The pages from this one on, as of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The digest is made when exactly this entry has been applied, so that all replicas see the same state.
    pub at: Position,
    /// The first page that counts. The digest says where the sample ended.
    pub from: Place,
    /// In a dispute, its [end](Dispute::until). The digest then has every byte up to there, also those that prepared tries write.
    pub disputed_until: Option<Place>,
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
