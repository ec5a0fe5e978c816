//! What a node asks of its disk, and what the disk answers.
//!
//! A node has one log for all its replicas, and one checkpoint file for each. A replica's durable state is
//! its last [`Record::Base`], the checkpoint that the base names, and the records that follow the base.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{GroupId, NodeId, Term};

/// Names a checkpoint file. Never reused.
pub type FileId = u64;

/// A place in a group's log. The order is Raft's: a greater position is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: Term,
    pub index: u64,
}

/// A group's configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

impl Members {
    pub fn all(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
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

/// One record of the log. Storage looks only at the group, and at whether it is a `Base` or a `Drop`.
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
}

impl Record {
    pub fn group(&self) -> GroupId {
        match *self {
            Record::Base { group, .. }
            | Record::State { group, .. }
            | Record::Entry { group, .. }
            | Record::Drop { group } => group,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskOp {
    /// Appends to the log and flushes, all of the records or none. Batches are numbered from 1 and become
    /// durable in order. A full disk delays a batch; it never fails one.
    Append { batch: u64, records: Vec<Record> },
    /// Appends to a checkpoint file; the first chunk creates it. Read back with the same boundaries.
    Chunk { file: FileId, bytes: Bytes },
    /// Makes a checkpoint file whole and durable. It counts only once a [`Record::Base`] names it.
    Seal { file: FileId },
    /// Deletes a file that no base names.
    Discard { file: FileId },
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
    /// The log is near its limit, and this group's base is the oldest. May be repeated.
    CheckpointWanted {
        group: GroupId,
        /// Unless this is set, the checkpoint need only be written a little faster than the log.
        is_urgent: bool,
    },
    /// The disk is nearly full, or has room again.
    Room {
        low: bool,
    },
}

/// Receives a node's durable state as it starts: for each group its last base, then that base's chunks,
/// then the records that follow the base. Different groups' calls may interleave.
pub trait Replay {
    fn record(&mut self, record: Record);
    fn chunk(&mut self, group: GroupId, bytes: Bytes);
    /// The group's checkpoint is damaged or missing. Nothing more is said of the group.
    fn checkpoint_damaged(&mut self, group: GroupId);
    /// Records of this group that were flushed may be unreadable. Nothing more is said of the group.
    fn log_damaged(&mut self, group: GroupId);
}
