//! Opening a directory, and driving storage's parts from one thread.

use std::sync::Arc;

use holdfast_wire::Now;
use holdfast_wire::disk::{DiskEvent, DiskOp, Replay};
use parking_lot::Mutex;

use crate::budget::Config;
use crate::checkpoint::{self, Checkpoints};
use crate::disk::Disk;
use crate::error::Result;
use crate::floor::{self, START};
use crate::identity::Identity;
use crate::keeper::Keeper;
use crate::ledger::{Ledger, Meter, Segment};
use crate::log::{Head, Log};
use crate::names::{Listing, Name, SegmentNumber};
use crate::recall::Recall;
use crate::remnants::Remnants;
use crate::replay::{Replayed, replay};
use crate::rescue::{Rescue, remnants_behind};
use crate::scan::{Tail, last_catalogue, may_end_with_beginning};
use crate::scrub::Scrubber;

/// After any error from any part, drop it all: only a new [`Storage::open`] knows what is on the disk.
pub struct Storage {
    /// Appends and flushes. Commits wait for this part alone.
    pub log: Log,
    /// Writes the groups' states out, so that the log can be trimmed.
    pub checkpoints: Checkpoints,
    /// Supplies the log with segments, and deletes what is no longer needed.
    pub keeper: Keeper,
    /// Reads entries back for a repair.
    pub recall: Recall,
    /// Looks for damage before a start would meet it.
    pub scrubber: Scrubber,
    /// Figures for the operator, which any thread may read.
    pub meter: Meter,
}

impl Storage {
    /// Replays the directory `into` the node, makes what it read durable, and removes what it knows that nothing names.
    pub fn open(
        disk: impl Disk + 'static,
        identity: Identity,
        config: Config,
        into: &mut dyn Replay,
    ) -> Result<Storage> {
        let directory = identity.directory(Arc::new(disk));
        let mut listing = Listing::read(&*directory.disk)?;
        identity.claim(&directory, &listing)?;
        let mut floor = floor::found_in(&listing);
        let reading = directory.for_a_start();
        let (mut last, remnants) = reading.read_steadily(|| {
            let last = last_catalogue(&reading, &listing, SegmentNumber::MAX, floor)?;
            let Tail::At(end) = last.1 else { return Ok((last, Remnants::default())) };
            Ok((last, remnants_behind(&reading, &listing, end)?))
        })?;
        // A rescue could lengthen the segment, and after a power loss nothing would show that frames are missing.
        if let (Tail::At(end), true) = (last.1, remnants.is_cut_short) {
            last.1 = Tail::Unknown(end);
        }
        let mut lacked_room = false;
        let mut postponed = None;
        if let (Some(catalogue), Tail::At(end)) = &last
            && let Some(rescue) = Rescue::of(catalogue, *end, &remnants)
        {
            tracing::info!("the log's last frame is not whole; keeping the entries that are");
            let segment = Segment { number: end.segment, bytes: listing.segments[&end.segment] };
            if Log::write_rescue(&directory, &rescue, segment, end.offset)?.is_some() {
                listing = Listing::read(&*directory.disk)?;
                last = last_catalogue(&reading, &listing, SegmentNumber::MAX, floor)?;
            } else if let Some(rescue) = Rescue::for_later(catalogue, *end, &remnants) {
                postponed = Some(rescue);
            } else {
                lacked_room = true;
                last.1 = Tail::Unknown(*end);
            }
        }
        let had_damage = last.0.as_ref().is_some_and(|it| it.has_damage() || it.follows_damage);
        let unwritten = postponed.as_ref().map_or(&[][..], |rescue| &rescue.records);
        let Replayed { catalogue, holes, tail } = replay(&reading, &listing, last, unwritten, into)?;
        for (file, offset) in &holes {
            tracing::warn!(file, offset, "part of the log is unreadable");
        }
        let next_number = match (tail, &catalogue.doubt) {
            (Tail::Unused, _) => 1,
            (Tail::At(end), _) => end.segment + 1,
            (Tail::Unknown(end), doubt) => {
                let file = Name::Segment(end.segment);
                tracing::warn!(%file, end.offset, "the end of the log cannot be read, so all files are kept");
                doubt.as_ref().expect("an unknown end is a doubt").before
            }
        };

        let written =
            listing.segments.range(..next_number).map(|(&number, &bytes)| Segment { number, bytes });
        let mut ledger = Ledger { catalogue, written: written.collect(), next_number, ..Ledger::default() };
        ledger.start_lacked_room = lacked_room;
        let mut unnamed = Vec::new();
        for (&file, &bytes) in &listing.checkpoints {
            if ledger.catalogue.names(file) {
                ledger.checkpoint_bytes.insert(file, bytes);
            } else if ledger.catalogue.has_damage() && checkpoint::may_be_finished(&directory, file, bytes)? {
                // The base that names it may be among what is damaged.
                ledger.kept.insert(Name::Checkpoint(file), bytes);
            } else {
                unnamed.push(Name::Checkpoint(file));
            }
        }
        if let Tail::At(end) = tail {
            ledger.ends_with_beginning =
                may_end_with_beginning(&directory, &listing, &ledger.catalogue, end)?;
        }

        // A killed process leaves its last frame readable but perhaps not durable, and the node is about to
        // vouch for it.
        ledger.head_offset = match tail {
            Tail::At(end) => end.offset,
            _ => ledger.written.back().map_or(0, |segment| segment.bytes),
        };
        let mut head = None;
        for segment in &ledger.written {
            head.insert(Head::open(&directory, *segment, ledger.head_offset)?).flush()?;
        }
        if let Tail::At(end) = tail {
            floor::raise(&directory, &mut floor, end)?;
        }
        let ledger = Arc::new(Mutex::new(ledger));
        let begins_anew = matches!(tail, Tail::Unknown(_));
        let mut log =
            Log::new(directory.clone(), ledger.clone(), head.filter(|_| !begins_anew), floor, begins_anew);
        if had_damage && !begins_anew {
            log.owe_catalogue();
        }
        log.owe_rescue(postponed);
        log.clear_end()?;

        // The spares have no frame of this log, but may have some of an earlier one.
        for (&number, _) in listing.segments.range(next_number..) {
            directory.remove(Name::Segment(number))?;
        }
        let keeper = Keeper::new(directory.clone(), ledger.clone(), config);
        // The node stopped between the two flushes of a base or of a term's first entry.
        // The mark will not do for the second, since a torn write can destroy it.
        if ledger.lock().ends_with_beginning {
            // The frame may not fit in the head segment.
            keeper.prepare_first_segment()?;
            log.write_empty_frame()?;
            log.mark_end()?;
        }
        unnamed.into_iter().try_for_each(|name| directory.remove(name))?;
        directory.flush_names()?;

        if tail == Tail::Unused {
            keeper.prepare_first_segment()?;
        }
        if tail == Tail::Unused || tail == Tail::At(START) {
            log.write_empty_frame()?;
        }
        Ok(Storage {
            log,
            checkpoints: Checkpoints::new(directory.clone(), ledger.clone()),
            keeper,
            recall: Recall::new(directory.clone(), ledger.clone()),
            scrubber: Scrubber::new(directory, ledger.clone()),
            meter: Meter(ledger),
        })
    }

    /// Takes an op. An append only joins the queue for [`Storage::run`]; the others are done at once.
    pub fn submit(&mut self, op: DiskOp) -> Result<Option<DiskEvent>> {
        match op {
            DiskOp::Append { batch, records } => {
                self.log.append(batch, records);
                Ok(None)
            }
            DiskOp::Read { .. } | DiskOp::ReadChunks { .. } => Ok(Some(self.recall.perform(op))),
            op => self.checkpoints.perform(op),
        }
    }

    /// Flushes every queued batch for which there is room, and does the housekeeping. Call it after appends,
    /// and every [`Keeper::PERIOD`] or so.
    pub fn run(&mut self, now: Now) -> Result<Vec<DiskEvent>> {
        let mut events = Vec::new();
        let mut flushed = self.log.flush()?;
        loop {
            events.extend(flushed);
            events.extend(self.keeper.tend(now)?);
            flushed = self.log.flush()?;
            if flushed.is_none() && !self.log.needs_keeper() {
                return Ok(events);
            }
        }
    }
}
