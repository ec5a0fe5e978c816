//! Opening a directory, and driving storage's three parts from one thread.

use std::sync::Arc;

use holdfast_protocol::Now;
use holdfast_protocol::disk::{DiskEvent, DiskOp, Replay};
use parking_lot::Mutex;

use crate::budget::Config;
use crate::checkpoint::Checkpoints;
use crate::disk::Disk;
use crate::error::Result;
use crate::identity::Identity;
use crate::keeper::Keeper;
use crate::ledger::{Ledger, Meter, Segment};
use crate::log::{Head, Log};
use crate::names::{Listing, Name};
use crate::replay::replay;

/// After any error from any part, drop it all: only a new [`Storage::open`] knows what is on the disk.
pub struct Storage {
    pub log: Log,
    pub checkpoints: Checkpoints,
    pub keeper: Keeper,
    pub meter: Meter,
}

impl Storage {
    /// Replays the directory `into` the node, makes what it read durable, and removes what nothing names.
    pub fn open(
        disk: impl Disk + 'static,
        identity: Identity,
        config: Config,
        into: &mut dyn Replay,
    ) -> Result<Storage> {
        let directory = identity.directory(Arc::new(disk));
        let listing = Listing::read(&*directory.disk)?;
        identity.claim(&directory, &listing)?;
        let replayed = replay(&directory, &listing, into)?;
        for (file, offset) in &replayed.holes {
            tracing::warn!(file, offset, "part of the log is unreadable");
        }
        for group in &replayed.absent {
            tracing::warn!(%group, "the base is unreadable, so the replica starts empty");
        }

        let last_number = replayed.tail.map_or(0, |tail| tail.segment);
        let head_offset = replayed.tail.and_then(|tail| tail.offset);
        let written =
            listing.segments.range(..=last_number).map(|(&number, &bytes)| Segment { number, bytes });
        let mut ledger =
            Ledger { written: written.collect(), next_number: last_number + 1, ..Ledger::default() };
        ledger.catalogue = replayed.catalogue;
        ledger.head_offset = head_offset.or(ledger.written.back().map(|segment| segment.bytes)).unwrap_or(0);
        let (named, orphans) =
            listing.checkpoints.iter().partition(|(file, _)| ledger.catalogue.names(**file));
        ledger.checkpoint_bytes = named;

        // A killed process leaves its last frame readable but perhaps not durable, and the node is about to
        // vouch for it.
        let mut head = None;
        for segment in ledger.written.iter().rev().take(2).rev() {
            head.insert(Head::open(&directory, *segment, ledger.head_offset)?).flush()?;
        }
        let ledger = Arc::new(Mutex::new(ledger));
        let mut log = Log::new(directory.clone(), ledger.clone(), head.filter(|_| head_offset.is_some()));
        // This overwrites the header of a torn frame, which could name an orphan.
        log.mark_end()?;

        // Spares are not kept: after heavy damage, one could be a segment that still holds frames.
        let spares = listing.segments.range(last_number + 1..).map(|(&number, _)| Name::Segment(number));
        for name in spares.chain(orphans.into_keys().map(Name::Checkpoint)) {
            directory.remove(name)?;
        }
        directory.flush_names()?;

        Ok(Storage {
            log,
            checkpoints: Checkpoints::new(directory.clone(), ledger.clone()),
            keeper: Keeper::new(directory, ledger.clone(), config),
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
