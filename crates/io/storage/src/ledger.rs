//! What is on the disk, as the log, the checkpoint writer and the keeper all see it.
//!
//! It records only what is durable, so the keeper may delete whatever the ledger no longer needs.
//! Nobody holds its lock across a call to the disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use holdfast_wire::disk::FileId;
use holdfast_wire::room::{Demand, DiskRoom};
use parking_lot::Mutex;
use serde::Serialize;

use crate::catalogue::{Base, Catalogue, Place, Spot};
use crate::end::Recorder;
use crate::names::{Name, SegmentNumber};
use crate::neighbours::Note;

/// How many segments are kept ready.
pub(crate) const SPARE_SEGMENTS: usize = 2;

pub(crate) type SharedLedger = Arc<Mutex<Ledger>>;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment {
    pub number: SegmentNumber,
    pub bytes: u64,
}

/// Why batches are waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Waiting {
    /// There is no spare segment. With `frees_room`, a base or a drop is among the batches, or a frame is owed.
    ForSegment { frees_room: bool },
    /// The disk refused a write to the head segment, or to the end record.
    ForRoom,
}

#[derive(Default)]
pub(crate) struct Ledger {
    pub catalogue: Catalogue,
    /// The segments that have been written to, oldest first. The last is the head.
    pub written: VecDeque<Segment>,
    /// How much of the head segment is used.
    pub head_offset: u64,
    /// The first segment of the log that is being written.
    pub log: SegmentNumber,
    /// `None` until that log's end is first recorded, and while the log is using it.
    pub recorder: Option<Recorder>,
    /// So many frames must be written even if they are empty: the end record is damaged, or its catalogue is out of date.
    pub owed_frames: u8,
    /// Damage was found in the head segment, so the log should leave it.
    pub head_is_damaged: bool,
    /// Files that the log has no more use for, but that may hold the best copy of something, with their lengths.
    pub kept: BTreeMap<Name, u64>,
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
    /// One has failed, and room has been short ever since.
    pub has_failed_checkpoint: bool,
    /// What the node last said that it needs.
    pub demand: Demand,
    /// It has said so at all. Until then the data's size is only a guess, which is no ground for refusing anything.
    pub has_demand: bool,
    /// The answer, once the keeper has looked.
    pub room: Option<DiskRoom>,
    /// The data of all the entries that have been flushed.
    pub logged_bytes: u64,
    /// The mean size of the flushes in the last segment that was filled.
    pub mean_flush_bytes: u64,
    pub waiting: Option<Waiting>,
    /// The replay was [deferred](crate::deferred), and has yet to reach the log's end. No group can write a checkpoint meanwhile.
    pub is_replaying: bool,
    /// The keeper may have work.
    pub untended: bool,
    pub usage: Usage,
    /// See [`Meter::keep_directory`].
    pub keeps_directory: bool,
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

    /// Where the flushed frames end.
    pub fn end(&self) -> Spot {
        Spot { segment: self.written.back().map_or(0, |head| head.number), offset: self.head_offset }
    }

    /// What the head segment has left.
    pub fn head_room_bytes(&self) -> u64 {
        self.written.back().map_or(0, |head| head.bytes.saturating_sub(self.head_offset))
    }

    /// The spares that the log will not give up.
    pub fn kept_spares(&self) -> impl Iterator<Item = &Segment> {
        self.spare.iter().take(SPARE_SEGMENTS)
    }

    /// What the log can take with no more of the disk.
    pub fn unwritten_bytes(&self) -> u64 {
        self.head_room_bytes() + self.kept_spares().map(|segment| segment.bytes).sum::<u64>()
    }

    /// How much log lies after a place.
    pub fn age_bytes(&self, place: Place) -> u64 {
        let before_head = self.written.iter().rev().skip(1);
        let filled = before_head.take_while(|segment| segment.number >= place.spot.segment);
        (filled.map(|segment| segment.bytes).sum::<u64>() + self.head_offset)
            .saturating_sub(place.spot.offset)
    }

    pub fn bytes_of(&self, base: &Base) -> u64 {
        base.file().and_then(|file| self.checkpoint_bytes.get(&file)).copied().unwrap_or(0)
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.demand.spills.iter().filter_map(|file| self.checkpoint_bytes.get(file)).sum()
    }

    /// The checkpoint files that no base names, and that are no spills: unfinished or obsolete.
    pub fn unnamed_checkpoint_bytes(&self) -> u64 {
        let named = self.catalogue.all().map(|base| self.bytes_of(base)).sum::<u64>() + self.spilled_bytes();
        self.checkpoint_bytes.values().sum::<u64>().saturating_sub(named)
    }

    pub fn segment_bytes(&self, number: SegmentNumber) -> Option<u64> {
        let written = self.written.iter().find(|segment| segment.number == number);
        written.map(|segment| segment.bytes).or(self.kept.get(&Name::Segment(number)).copied())
    }

    /// Takes the last spare, unless it is the only one.
    pub fn take_last_spare(&mut self) -> Option<Segment> {
        if self.spare.len() < 2 {
            return None;
        }
        self.next_number -= 1;
        self.spare.pop_back()
    }

    /// Whether a damaged group may need the file.
    pub fn is_set_aside(&self, name: Name) -> bool {
        match name {
            Name::Segment(number) => self.catalogue.keeps(number),
            Name::End { log, .. } => {
                log < self.log && (self.catalogue.doubt.is_some() || self.owed_frames > 0)
            }
            Name::Checkpoint(file) => {
                self.catalogue.aside.values().any(|base| base.file() == Some(file))
                    || (self.catalogue.doubt.is_some() && self.kept.contains_key(&name))
            }
        }
    }

    pub fn set_aside_bytes(&self) -> u64 {
        let written = self.written.iter().filter(|segment| self.catalogue.keeps(segment.number));
        let checkpoints = self.catalogue.aside.values().map(|base| self.bytes_of(base));
        written.map(|segment| segment.bytes).chain(checkpoints).chain(self.kept.values().copied()).sum()
    }
}

/// What storage has written since it was opened, and what it holds now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Usage {
    /// How many times the log was made durable. One flush serves all the batches that were waiting.
    pub flushes: u64,
    /// The time that they took, as far as the log [was told](crate::Log::note_flush_time).
    #[serde(skip)]
    pub flushing: Duration,
    /// Headers and padding included.
    pub log_written_bytes: u64,
    /// The part of that which only fills frames up to whole blocks.
    pub log_padding_bytes: u64,
    /// Zeros written to prepare segments.
    pub prewritten_bytes: u64,
    /// Written to checkpoint files, finished or not.
    pub checkpoint_written_bytes: u64,
    /// Checkpoints that were finished.
    pub checkpoints_sealed: u64,
    /// The size of the log's segments now, spare ones included.
    pub log_bytes: u64,
    /// The size that the log now aims to stay under.
    pub log_limit_bytes: u64,
    /// The size of the checkpoint files now, the spare one included.
    pub checkpoint_bytes: u64,
    /// What the disk had free when the keeper last looked.
    pub free_bytes: u64,
}

/// A running storage's figures, for any thread.
#[derive(Clone)]
pub struct Meter(pub(crate) SharedLedger);

impl Meter {
    /// Tells the budget of data that has yet to show in a checkpoint.
    pub fn expect(&self, demand: Demand) {
        let mut ledger = self.0.lock();
        ledger.demand = demand;
        ledger.has_demand = true;
    }

    /// While this is set, the node stays in its directory even if the path leads to another.
    pub fn keep_directory(&self, keeps: bool) {
        self.0.lock().keeps_directory = keeps;
    }

    /// What the node may still write. None until the keeper has looked at the disk, and knew what to [expect](Meter::expect).
    pub fn room(&self) -> Option<DiskRoom> {
        let ledger = self.0.lock();
        // Each flush takes a whole block, so the node could not work this out from its entries.
        ledger.room.map(|room| DiskRoom { unwritten_bytes: ledger.unwritten_bytes(), ..room })
    }

    /// The figures as of now. It takes a lock that is never held across a call to the disk.
    pub fn usage(&self) -> Usage {
        let ledger = self.0.lock();
        let spare = ledger.spare_checkpoint.iter().map(|(_, bytes)| bytes);
        let checkpoint_bytes = ledger.checkpoint_bytes.values().chain(spare).sum();
        Usage { log_bytes: ledger.log_bytes(), checkpoint_bytes, ..ledger.usage }
    }
}
