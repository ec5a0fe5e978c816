//! Opening a directory, and driving storage's parts from one thread.

use std::io::ErrorKind::StorageFull;
use std::sync::Arc;

use holdfast_wire::Now;
use holdfast_wire::disk::{DiskEvent, DiskOp, LentDisk, Replay};
use holdfast_wire::trust::DirectoryId;

use crate::budget::Config;
use crate::checkpoint::{self, Checkpoints};
use crate::deferred::defer;
use crate::disk::Disk;
use crate::end::Recorder;
use crate::error::{Doing, Result};
use crate::identity::Identity;
use crate::keeper::Keeper;
use crate::ledger::{Ledger, Meter, Segment, SharedLedger};
use crate::log::{Head, Log};
use crate::names::{Directory, Listing, Name, SegmentNumber, UNFINISHED};
use crate::page_reader::PageReader;
use crate::recall::Recall;
use crate::remnants;
use crate::replay::{Replayed, replay};
use crate::scan::{KnownEnd, START, Tail};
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
    /// Reads cold pages.
    pub page_reader: PageReader,
    /// Looks for damage before a start would meet it.
    pub scrubber: Scrubber,
    /// Figures for the operator, which any thread may read.
    pub meter: Meter,
    directory: Directory,
}

impl Storage {
    /// Replays the directory `into` the node, makes what it read durable, and removes what it knows that nothing names.
    pub fn open(
        disk: impl Disk + 'static,
        identity: Identity,
        config: Config,
        into: &mut dyn Replay,
    ) -> Result<Storage> {
        Storage::open_within(disk, identity, config, u64::MAX, into)
    }

    /// The same, but a replay of over `most_bytes` is [deferred](Replay::deferred), unless the end record shows damage.
    pub fn open_within(
        disk: impl Disk + 'static,
        identity: Identity,
        config: Config,
        most_bytes: u64,
        into: &mut dyn Replay,
    ) -> Result<Storage> {
        let directory = identity.directory(Arc::new(disk));
        let mut listing = Listing::read(&*directory.disk)?;
        identity.claim(&directory, &listing)?;
        let reading = directory.for_a_start();
        let deferred = defer(&reading, &listing, most_bytes, into)?;
        let is_replaying = deferred.is_some();
        let shared = SharedLedger::default();
        let Replayed { catalogue, holes, tail, known, earlier } = match deferred {
            Some(outlined) => outlined,
            None => {
                into.lend_disk(lend(&directory, &shared));
                replay(&reading, &listing, into)?
            }
        };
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

        let mut leftovers = Vec::new();
        let newest = known.iter().map(|known| (known, SegmentNumber::MAX));
        for (known, next_log) in earlier.iter().map(|(known, next_log)| (known, *next_log)).chain(newest) {
            leftovers.extend(clear_behind(&reading, &mut listing, known, next_log)?);
        }
        if let Tail::At(end) = tail {
            // The log goes on where it ended, even if that file is gone.
            directory.open_or_create(Name::Segment(end.segment))?;
            listing.segments.entry(end.segment).or_default();
        }

        let written = listing.segments.iter().map(|(&number, &bytes)| Segment { number, bytes });
        let mut ledger =
            Ledger { catalogue, written: written.collect(), next_number, is_replaying, ..Ledger::default() };
        ledger.log = known.as_ref().map_or(next_number, |known| known.recorder.log);
        let mut unnamed = Vec::new();
        for (&file, &bytes) in &listing.checkpoints {
            if ledger.catalogue.names(file) {
                ledger.checkpoint_bytes.insert(file, bytes);
            } else if ledger.catalogue.doubt.is_some()
                && checkpoint::may_be_finished(&directory, file, bytes)?
            {
                // The base that names it may lie behind the unknown end. A known end has all bases, however damaged the log is.
                ledger.kept.insert(Name::Checkpoint(file), bytes);
            } else if is_replaying {
                // Freeing a large file takes long, so the keeper does it.
                ledger.checkpoint_bytes.insert(file, bytes);
                ledger.obsolete.push(file);
            } else {
                unnamed.push(Name::Checkpoint(file));
            }
        }
        for (&(log, slot), &bytes) in &listing.ends {
            if listing.ends.contains_key(&(log, UNFINISHED)) {
                // That log never began, and the name that says so goes last.
                directory.remove(Name::End { log, slot })?;
                directory.flush_names()?;
            } else if log < ledger.log {
                ledger.kept.insert(Name::End { log, slot }, bytes);
            } else if let Err(error) = directory.disk.make_overwritable(&Name::End { log, slot }.to_string())
            {
                // The directory may have been copied here, and a slot lasts as long as its log.
                tracing::warn!(%error, "the log's end cannot be recorded while the disk is full");
            }
        }

        // A killed process leaves its last frame readable but perhaps not durable, and the node is about to
        // vouch for it.
        ledger.head_offset = match tail {
            Tail::At(end) => end.offset,
            _ => ledger.written.back().map_or(0, |segment| segment.bytes),
        };
        let mut head = None;
        let recorded_segments = if is_replaying { ledger.written.len().saturating_sub(2) } else { 0 };
        for segment in ledger.written.iter().skip(recorded_segments) {
            head.insert(Head::open(&directory, *segment, ledger.head_offset)?).flush()?;
        }
        for (known, _) in &earlier {
            record_last_frame(&directory, known)?;
        }
        if let Some(known) = known {
            ledger.recorder = Some(record_last_frame(&directory, &known)?);
            ledger.owed_frames = if known.is_intact { u8::from(!earlier.is_empty()) } else { 2 };
        }
        unnamed.into_iter().try_for_each(|name| directory.remove(name))?;
        directory.flush_names()?;

        // A frame shows whose the directory is, should the identity file be lost.
        let lacks_a_frame = matches!(tail, Tail::Unused | Tail::At(START));
        ledger.owed_frames = ledger.owed_frames.max(lacks_a_frame.into());
        let head = head.filter(|_| ledger.recorder.is_some());
        let mut lent = shared.lock();
        ledger.checkpoint_bytes.append(&mut lent.checkpoint_bytes);
        *lent = ledger;
        drop(lent);
        let ledger = shared;
        let mut log = Log::new(directory.clone(), ledger.clone(), head, leftovers);
        let keeper = Keeper::new(directory.clone(), ledger.clone(), config);
        if tail == Tail::Unused {
            keeper.prepare_first_segment()?;
        }
        if lacks_a_frame {
            log.flush()?;
        }
        Ok(Storage {
            log,
            checkpoints: Checkpoints::new(directory.clone(), ledger.clone()),
            keeper,
            recall: Recall::new(directory.clone(), ledger.clone()),
            page_reader: PageReader::new(directory.clone(), ledger.clone()),
            scrubber: Scrubber::new(directory.clone(), ledger.clone()),
            meter: Meter(ledger),
            directory,
        })
    }

    /// False for a new directory, and for one that has lost the file with its id.
    pub fn has_directory_id(&self) -> bool {
        crate::directory_id::exists(&self.directory)
    }

    /// The directory's id, which is `fresh` if it had none. One that cannot be stored only makes the next start pass for another directory.
    pub fn directory_id(&self, fresh: DirectoryId) -> DirectoryId {
        crate::directory_id::recall(&self.directory, fresh).unwrap_or_else(|error| {
            tracing::warn!(%error, "the directory's id cannot be stored");
            fresh
        })
    }

    /// Takes an op. An append only joins the queue for [`Storage::run`]; the others are done at once.
    pub fn submit(&mut self, op: DiskOp) -> Result<Option<DiskEvent>> {
        match op {
            DiskOp::Append { batch, records } => {
                self.log.append(batch, records);
                Ok(None)
            }
            DiskOp::Read { .. }
            | DiskOp::ReadChunks { .. }
            | DiskOp::FindPieces { .. }
            | DiskOp::Replay { .. } => Ok(Some(self.recall.perform(op))),
            DiskOp::ReadPages { .. } | DiskOp::Probe { .. } => Ok(Some(self.page_reader.perform(op))),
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

/// The start does not depend on a file that is written this way, so any error only fails that file.
fn lend(directory: &Directory, ledger: &SharedLedger) -> LentDisk {
    let mut checkpoints = Checkpoints::new(directory.clone(), ledger.clone());
    let page_reader = PageReader::new(directory.clone(), ledger.clone());
    let (directory, ledger) = (directory.clone(), ledger.clone());
    // Spills go only when checkpoints replace them, so they must leave room for the largest.
    let leaves_room = move || {
        let largest_bytes = ledger.lock().checkpoint_bytes.values().copied().max().unwrap_or(0);
        directory.disk.free_bytes().is_ok_and(|free_bytes| free_bytes > largest_bytes + largest_bytes / 8)
    };
    Box::new(move |op| match op {
        DiskOp::Seal { file } if !leaves_room() => {
            _ = checkpoints.perform(DiskOp::Discard { file });
            Some(DiskEvent::FileFailed { file })
        }
        DiskOp::Chunk { file, .. } | DiskOp::Seal { file } | DiskOp::Discard { file } => {
            checkpoints.perform(op).unwrap_or_else(|error| {
                tracing::warn!(%error, "the start cannot spill pages");
                Some(DiskEvent::FileFailed { file })
            })
        }
        _ => Some(page_reader.perform(op)),
    })
}

/// Makes a log's end record durable, and removes all that lies behind its end, up to the next log. None of that was reported.
/// Returns the blocks that the disk is too full to erase.
fn clear_behind(
    directory: &Directory,
    listing: &mut Listing,
    known: &KnownEnd,
    next_log: SegmentNumber,
) -> Result<Vec<(Name, u64)>> {
    known.recorder.flush(directory)?;
    let is_spare = |number: &SegmentNumber| known.end.segment < *number && *number < next_log;
    let spares: Vec<SegmentNumber> = listing.segments.keys().copied().filter(is_spare).collect();
    for number in spares.into_iter().rev() {
        directory.remove(Name::Segment(number))?;
        listing.segments.remove(&number);
    }
    let behind = remnants::leftovers_behind(directory, listing, known.end)?;
    remnants::erase(directory, &[&known.leftovers[..], &behind].concat())
}

/// A frame that was found behind the record is recorded before the node vouches for it. The room for that was taken before the frame
/// was written, so only a file system that cannot even overwrite keeps the node from starting.
fn record_last_frame(directory: &Directory, known: &KnownEnd) -> Result<Recorder> {
    let mut recorder = known.recorder;
    if let Some(record) = &known.owed_record
        && !(recorder.reserve(directory, record)? && recorder.record(directory, record)?)
    {
        return Err(StorageFull.into()).doing("record", "the log's end");
    }
    Ok(recorder)
}
