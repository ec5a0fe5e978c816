//! What is on the disk, as the log, the checkpoint writer and the keeper all see it.
//!
//! It records only what is durable, so the keeper may delete whatever the ledger no longer needs. Nobody
//! holds its lock across a call to the disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use holdfast_protocol::GroupId;
use holdfast_protocol::disk::{FileId, Record};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::names::SegmentNumber;
use crate::neighbours::Note;

pub(crate) type SharedLedger = Arc<Mutex<Ledger>>;

/// Where a record is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    pub segment: SegmentNumber,
    /// Of the frame.
    pub offset: u64,
    /// Among the frame's records.
    pub index: u32,
}

/// A group's last base.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Base {
    pub place: Place,
    pub file: Option<FileId>,
    /// The group's entries since, which bounds how much it can have outgrown its checkpoint.
    #[serde(skip)]
    pub logged_bytes: u64,
}

/// Every group's last base. Each segment begins with a copy, so a start need not search the log for them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalogue(pub BTreeMap<GroupId, Base>);

impl Catalogue {
    /// Takes a record into account. Returns the checkpoint that it makes obsolete.
    pub fn note(&mut self, place: Place, record: &Record) -> Option<FileId> {
        match *record {
            Record::Base { group, file, .. } => {
                let old = self.0.insert(group, Base { place, file, logged_bytes: 0 })?;
                old.file.filter(|old| Some(*old) != file)
            }
            Record::Drop { group } => self.0.remove(&group)?.file,
            Record::Entry { group, ref entry } => {
                self.0.get_mut(&group)?.logged_bytes += entry.data.len() as u64;
                None
            }
            Record::State { .. } => None,
        }
    }

    pub fn names(&self, file: FileId) -> bool {
        self.0.values().any(|base| base.file == Some(file))
    }

    pub fn oldest(&self) -> Option<(GroupId, Base)> {
        self.0.iter().map(|(group, base)| (*group, *base)).min_by_key(|(_, base)| base.place)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment {
    pub number: SegmentNumber,
    pub bytes: u64,
}

/// Why batches are waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Waiting {
    /// There is no spare segment. With `frees_room`, a base or a drop is among the batches.
    ForSegment { frees_room: bool },
    /// The disk refused a write to the head segment.
    ForRoom,
}

#[derive(Default)]
pub(crate) struct Ledger {
    pub catalogue: Catalogue,
    /// The segments that have been written to, oldest first. The last is the head.
    pub written: VecDeque<Segment>,
    /// How much of the head segment is used.
    pub head_offset: u64,
    /// Segments that are durably named and ready, numbered on from the head without a gap.
    pub spare: VecDeque<Segment>,
    /// The number of the next segment to become spare.
    pub next_number: SegmentNumber,
    /// The length of every checkpoint file, be it unfinished, named by a base, or obsolete.
    pub checkpoint_bytes: BTreeMap<FileId, u64>,
    pub obsolete: Vec<FileId>,
    /// An obsolete checkpoint that is kept for the next to overwrite, and its length. It is in neither list above.
    pub spare_checkpoint: Option<(FileId, u64)>,
    /// How far a checkpoint had got when the disk filled, if none has been sealed since.
    pub failed_checkpoint_bytes: u64,
    /// The largest group's data in memory, if the node says.
    pub largest_group_bytes: u64,
    /// The mean size of the flushes in the last segment that was filled.
    pub mean_flush_bytes: u64,
    pub waiting: Option<Waiting>,
    /// The keeper may have work.
    pub untended: bool,
    pub usage: Usage,
    /// What the neighbours were last told.
    pub note: Note,
    /// Set while the log would otherwise use up its room before the checkpoint that trims it is written.
    pub brake_bytes_per_s: Option<u64>,
}

impl Ledger {
    pub fn spare_bytes(&self) -> u64 {
        self.spare.iter().map(|segment| segment.bytes).sum()
    }

    pub fn log_bytes(&self) -> u64 {
        self.written.iter().map(|segment| segment.bytes).sum::<u64>() + self.spare_bytes()
    }

    /// How much log lies after a place.
    pub fn age_bytes(&self, place: Place) -> u64 {
        let before_head = self.written.iter().rev().skip(1);
        let filled = before_head.take_while(|segment| segment.number >= place.segment);
        (filled.map(|segment| segment.bytes).sum::<u64>() + self.head_offset).saturating_sub(place.offset)
    }

    pub fn bytes_of(&self, base: &Base) -> u64 {
        base.file.and_then(|file| self.checkpoint_bytes.get(&file)).copied().unwrap_or(0)
    }

    /// The checkpoint files that no base names: unfinished or obsolete.
    pub fn unnamed_checkpoint_bytes(&self) -> u64 {
        let named = self.catalogue.0.values().map(|base| self.bytes_of(base)).sum();
        self.checkpoint_bytes.values().sum::<u64>().saturating_sub(named)
    }
}

/// What storage has written since it was opened, and what it holds now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Usage {
    pub flushes: u64,
    /// Headers and padding included.
    pub log_written_bytes: u64,
    pub log_padding_bytes: u64,
    /// Zeros written to prepare segments.
    pub prewritten_bytes: u64,
    pub checkpoint_written_bytes: u64,
    pub checkpoints_sealed: u64,
    pub log_bytes: u64,
    pub log_limit_bytes: u64,
    pub checkpoint_bytes: u64,
    pub free_bytes: u64,
}

/// A running storage's figures, for any thread.
#[derive(Clone)]
pub struct Meter(pub(crate) SharedLedger);

impl Meter {
    /// Tells the budget of data that has yet to show in a checkpoint.
    pub fn note_largest_group(&self, bytes: u64) {
        self.0.lock().largest_group_bytes = bytes;
    }

    pub fn usage(&self) -> Usage {
        let ledger = self.0.lock();
        let spare = ledger.spare_checkpoint.iter().map(|(_, bytes)| bytes);
        let checkpoint_bytes = ledger.checkpoint_bytes.values().chain(spare).sum();
        Usage { log_bytes: ledger.log_bytes(), checkpoint_bytes, ..ledger.usage }
    }
}
