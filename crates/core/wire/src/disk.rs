//! What a node asks of its disk, and what the disk answers.
//!
//! A node has one log for all its replicas, and one checkpoint file for each. A replica's durable state is
//! its last [`Record::Base`], the checkpoint that the base names, and the records that follow the base.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::identity::{Admission, History};
use crate::ids::{GroupId, NodeId, Position, Term};
use crate::space::PageNo;

/// Names a checkpoint file. Never reused.
pub type FileId = u64;

/// A group's configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// The entry that last changed the voters or the learners.
    pub changed_at: Position,
    /// At most one for each member. A member that has none does not count.
    pub admitted: Vec<Admission>,
    /// Kept here so that no data can be on a disk without the name of its history.
    pub history: History,
    /// The view of the leader that logged them. It had registered every process that they admit.
    pub view_version: u64,
}

impl Members {
    #[inline]
    pub fn all(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    #[inline]
    pub fn admission_of(&self, node: NodeId) -> Option<&Admission> {
        self.admitted.iter().find(|admission| admission.node == node)
    }

    /// In place of the member's former incarnation. Does nothing for a node that is no member.
    pub fn admit(&mut self, admission: Admission) {
        self.admitted.retain(|former| former.node != admission.node);
        if self.all().any(|node| node == admission.node) {
            self.admitted.push(admission);
        }
    }
}

/// A Raft log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub at: Position,
    /// Whether it changes the configuration rather than the state.
    pub reconfigures: bool,
    pub data: Bytes,
}

/// Which entries a log has, without their data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The entries up to this one are in the checkpoint.
    pub base: Position,
    /// The first entry of each term that is later than the base's.
    pub terms: Vec<Position>,
    pub last: Position,
    /// The entries up to this index are known to be committed.
    pub commit: u64,
}

impl Outline {
    pub fn after(base: Position) -> Outline {
        Outline { base, terms: Vec::new(), last: base, commit: base.index }
    }

    /// Adds an entry, replacing any from its index on.
    pub fn put(&mut self, at: Position) {
        self.terms.retain(|first| first.index < at.index);
        if self.terms.last().unwrap_or(&self.base).term != at.term {
            self.terms.push(at);
        }
        self.last = at;
    }

    /// Of the base, or of an entry after it.
    pub fn position(&self, index: u64) -> Option<Position> {
        let first = self.terms.iter().rfind(|first| first.index <= index).unwrap_or(&self.base);
        (self.base.index..=self.last.index).contains(&index).then_some(Position { term: first.term, index })
    }

    /// The last position of each term, oldest first.
    pub fn term_ends(&self) -> impl Iterator<Item = Position> + '_ {
        let before = self.terms.iter().filter_map(|first| self.position(first.index.checked_sub(1)?));
        before.chain([self.last])
    }
}

/// One record of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Voids the group's earlier records and checkpoint. Its state is now `file` (none: empty), which holds
    /// the log up to `at`. A group's first record is a base.
    Base { group: GroupId, file: Option<FileId>, at: Position, members: Members },
    /// Raft's hard state. `blank`: this replica lost data that it may have vouched for, and knows it.
    State { group: GroupId, term: Term, vote: Option<NodeId>, commit: u64, blank: bool },
    /// Replaces any entries from this index on.
    Entry { group: GroupId, entry: Entry },
    /// Voids the group's records and checkpoint: the replica has moved away.
    Drop { group: GroupId },
    /// The replica goes on without logging, so what the disk holds of it must never again count as whole. It is kept until
    /// the next base, since peers may need parts of it. `is_wrong`: the state in it differs from theirs, and is of no use.
    Forfeit { group: GroupId, is_wrong: bool },
    /// An entry that was intact in a last frame that was not, and that does not continue the log. It is no part of the log, but may
    /// be the only copy of one that was acknowledged. Read back through [`Replay::loose_entry`].
    Loose { group: GroupId, entry: Entry },
    /// Whether the state came from another replica, and so may share its mistakes. After a base it has not, until this says so.
    Origin { group: GroupId, is_borrowed: bool },
}

impl Record {
    #[inline]
    pub fn group(&self) -> GroupId {
        match *self {
            Record::Base { group, .. }
            | Record::State { group, .. }
            | Record::Entry { group, .. }
            | Record::Forfeit { group, .. }
            | Record::Loose { group, .. }
            | Record::Origin { group, .. }
            | Record::Drop { group } => group,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskOp {
    /// Appends to the log and flushes, all of the records or none. Batches are numbered from 1 and become
    /// durable in order. A full disk delays a batch; it never fails one. Of a batch that is not durable, a start may
    /// still find some entries, if they continue their group's log in the term of its last. Others may turn up as [`Record::Loose`].
    Append { batch: u64, records: Vec<Record> },
    /// Appends to a checkpoint file; the first chunk creates it. Read back with the same boundaries.
    Chunk { file: FileId, bytes: Bytes },
    /// Makes a checkpoint file whole and durable. It counts only once a [`Record::Base`] names it.
    Seal { file: FileId },
    /// Deletes a file that no base names.
    Discard { file: FileId },
    /// Reads the group's entries back from this index on, until one is missing or there are `most_bytes`.
    Read { group: GroupId, from: u64, most_bytes: usize },
    /// After [`Replay::end_is_unknown`]: each group of this node has a good copy now, so what was kept in doubt may go.
    ForgetUnreadable,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskEvent {
    /// Every batch up to this one is durable.
    Flushed {
        batch: u64,
    },
    /// One [`DiskOp::Chunk`] is written, so another may be sent.
    ChunkWritten {
        file: FileId,
    },
    Sealed {
        file: FileId,
    },
    /// The file could not be written (no room) and is gone. Further ops on it are ignored.
    FileFailed {
        file: FileId,
    },
    /// The log is near its limit and this group's base is the oldest, or its files are damaged. May be repeated.
    CheckpointWanted {
        group: GroupId,
        /// Unless this is set, the checkpoint need only be written a little faster than the log.
        is_urgent: bool,
    },
    /// The disk is nearly full, or has room again.
    Room {
        low: bool,
    },
    /// Answers a [`DiskOp::Read`].
    Read {
        group: GroupId,
        from: u64,
        outline: Option<Outline>,
        entries: Vec<Entry>,
    },
    Scrubbed(Scrub),
    /// A block that the disk refused at the start can be read now, so another start would find more.
    Readable,
}

/// What the search for damage on a node's disk has found since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrub {
    /// Over all that a start would read.
    pub passes: u64,
    pub checked_bytes: u64,
    /// How many times a file was found damaged.
    pub damage_found: u64,
    /// The groups that still wait for the checkpoint that heals them.
    pub unhealed: u64,
    /// The files that are kept for replicas under repair.
    pub set_aside_bytes: u64,
}

/// What a damaged group should have had on the disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remains {
    pub outline: Outline,
    /// Its last [`Record::State`].
    pub state: Option<Record>,
    /// The replica is known to have written and promised nothing later.
    pub is_final: bool,
}

/// Receives a node's durable state as it starts: for each group its last base, then that base's chunks,
/// then the records that follow the base, up to the first that may be missing. Different groups' calls may interleave.
pub trait Replay {
    /// Said first, if at all: part of the log cannot be read, and may hold groups that go unmentioned.
    fn end_is_unknown(&mut self) {}
    fn record(&mut self, record: Record);
    /// A [`Record::Loose`] since the group's base, even if earlier records are missing. Or such an entry that lies in a damaged frame still.
    fn loose_entry(&mut self, _group: GroupId, _entry: Entry) {}
    fn chunk(&mut self, group: GroupId, bytes: Bytes);
    /// In place of a damaged part of a chunk: the pages that it was about.
    fn pages_lost(&mut self, group: GroupId, pages: Vec<PageNo>);
    /// The group's checkpoint is missing or beyond salvage, so its chunks so far are of no use. No records follow.
    fn checkpoint_damaged(&mut self, group: GroupId);
    /// The last word on a group that is not known to be whole. Its files are kept until its next base or drop, and
    /// until then it must log nothing but [`Record::Forfeit`].
    fn set_aside(&mut self, group: GroupId, remains: Remains);
}
