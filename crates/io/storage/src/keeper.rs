//! Housekeeping, kept off the flush path: spare segments, deleting, asking for checkpoints, watching the room.
//!
//! A segment that no base needs any more is renamed to be a spare, so in the steady state every flush
//! overwrites blocks that the file system has already mapped, and changes no metadata. While there is room,
//! one obsolete checkpoint is kept as a spare too: freeing a large file can hold up the whole disk.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::disk::{DiskEvent, FileId};
use holdfast_wire::{GroupId, Now};

use crate::budget::{Budget, Config};
use crate::buffer::Buffer;
use crate::catalogue::Place;
use crate::end::Recorder;
use crate::error::{Doing, Error, Result, unless_full};
use crate::gauge::Gauge;
use crate::ledger::{Ledger, SPARE_SEGMENTS, Segment, SharedLedger, Usage, Waiting};
use crate::length::Length;
use crate::names::{Directory, Name, SegmentNumber};
use crate::neighbours::Note;
use crate::sharing::{LOOK_FOR_TURN_EVERY, Sharing};

/// Writing a new segment beforehand saves each of its flushes a file system commit, but doubles the bytes
/// written. That pays only while flushes are smaller than this; `journal/decisions/log.md` has the figures.
const PREWRITE_BELOW_FLUSH_BYTES: u64 = 32 << 10;
const PREWRITE_STEP_BYTES: u64 = 256 << 10;
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// A checkpoint that is under way is probably the one that was asked for.
const ASK_AGAIN_WHILE_WRITING: Duration = Duration::from_secs(20);

/// Does the disk's housekeeping, a step each time that [`Keeper::tend`] is called.
pub struct Keeper {
    directory: Directory,
    ledger: SharedLedger,
    config: Config,
    first_own_segment: SegmentNumber,
    low: bool,
    gauge: Gauge,
    length: Length,
    asked: Option<Request>,
    /// The room that a write waits for, and the head segment when it began to.
    wanted: Option<(u64, SegmentNumber)>,
    /// The groups that were written again only because they had shrunk, since room was last plenty, and what they took then.
    compacted: BTreeMap<GroupId, u64>,
    sharing: Sharing,
    takes_turns: bool,
}

/// The checkpoint that was last asked for.
struct Request {
    group: GroupId,
    /// Of the base that it is to replace.
    place: Place,
    /// Since that base.
    logged_bytes: u64,
    at: Now,
}

enum Chore {
    Create {
        segment: Segment,
        prewrite: bool,
    },
    Recycle {
        old: Segment,
        new: Segment,
    },
    RemoveSegment(Segment),
    /// What it was kept for has a good copy now.
    Release(Name),
    RemoveCheckpoint(FileId),
}

impl Keeper {
    /// How often to call [`Keeper::tend`] when the log does not ask for it.
    pub const PERIOD: Duration = Duration::from_millis(200);

    pub(crate) fn new(directory: Directory, ledger: SharedLedger, config: Config) -> Keeper {
        let first_own_segment = ledger.lock().next_number;
        Keeper {
            directory,
            ledger,
            config,
            first_own_segment,
            low: false,
            gauge: Gauge::default(),
            length: Length::default(),
            asked: None,
            wanted: None,
            compacted: BTreeMap::new(),
            sharing: Sharing::default(),
            takes_turns: false,
        }
    }

    /// The period, or less while it waits for a neighbour.
    pub fn timeout(&self) -> Duration {
        if self.sharing.awaits_turn() { LOOK_FOR_TURN_EVERY } else { Keeper::PERIOD }
    }

    /// Does all that is due. Batches that were waiting may be able to go on afterwards.
    pub fn tend(&mut self, now: Now) -> Result<Vec<DiskEvent>> {
        if self.directory.disk.is_displaced() && !self.ledger.lock().keeps_directory {
            return Err(Error::Displaced);
        }
        let mut full = false;
        loop {
            let free_bytes = self.measure(now)?;
            let shared = self.ledger.clone();
            let mut ledger = shared.lock();
            let streaming =
                self.asked.as_ref().filter(|it| !it.is_met(&ledger)).map(|it| (it.group, it.logged_bytes));
            let (notes, percent) = (&self.sharing.notes, self.length.percent());
            let budget = Budget::new(&self.config, &ledger, free_bytes, notes, percent, streaming);
            if !std::mem::replace(&mut self.takes_turns, budget.takes_turns) && budget.takes_turns {
                // The notes may be old, and from now on that matters.
                continue;
            }
            let Some(chore) = self.next_chore(&mut ledger, &budget, full) else {
                ledger.untended = false;
                ledger.usage.free_bytes = free_bytes;
                ledger.usage.log_limit_bytes = budget.limit_bytes;
                let events = self.review(&mut ledger, &budget, now);
                let urgency = if self.sharing.awaits_turn() { budget.urgency(&ledger) } else { 0 };
                let rank = self.directory.disk.neighbours().map_or(0, |it| it.rank);
                let usage = Usage { log_bytes: ledger.log_bytes(), ..ledger.usage };
                self.length.review(usage, budget.note.data_bytes, &self.sharing.notes, now);
                let note = Note {
                    urgency,
                    rank,
                    is_trimming: self.is_trimming(&ledger, now),
                    has_outgrown_disk: self.length.has_outgrown_disk(now),
                    written_kib_per_s: self.length.written_kib_per_s,
                    ..budget.note
                };
                ledger.note = note;
                drop(ledger);
                self.directory.disk.neighbours().inspect(|neighbours| neighbours.post(note));
                return Ok(events);
            };
            drop(ledger);
            let frees_checkpoint = matches!(chore, Chore::RemoveCheckpoint(_));
            full |= !self.perform(chore)?;
            if frees_checkpoint {
                self.gauge.note_freed(now);
                self.tell_of_freed_room();
            }
        }
    }

    /// At once, or the neighbours would count it twice.
    fn tell_of_freed_room(&self) {
        let ledger = self.ledger.lock();
        let note =
            Note { passing_bytes: ledger.unnamed_checkpoint_bytes(), is_trimming: true, ..ledger.note };
        drop(ledger);
        self.directory.disk.neighbours().inspect(|neighbours| neighbours.post(note));
    }

    /// Makes this incarnation's first segment, if there is room.
    pub(crate) fn prepare_first_segment(&self) -> Result<()> {
        let segment = Segment { number: self.first_own_segment, bytes: self.config.min_segment_bytes };
        self.perform(Chore::Create { segment, prewrite: true }).map(drop)
    }

    /// The free room. If a neighbour deletes a checkpoint meanwhile, its note no longer counts that, so this must.
    fn measure(&mut self, now: Now) -> Result<u64> {
        let disk = &self.directory.disk;
        let free_bytes = || disk.free_bytes().doing("measure", "the disk");
        let before = free_bytes()?;
        let has_read =
            disk.neighbours().is_some_and(|it| self.sharing.read_notes(it, self.takes_turns, before, now));
        Ok(if has_read { before.max(free_bytes()?) } else { before })
    }

    /// Picks the most urgent chore, and takes what it will use up out of the ledger.
    fn next_chore(&self, ledger: &mut Ledger, budget: &Budget, full: bool) -> Option<Chore> {
        let short_of_spares = ledger.spare.len() < SPARE_SEGMENTS;
        let over_limit = budget.is_exceeded(ledger);

        if let Some(name) = ledger.kept.keys().copied().find(|&name| !ledger.is_set_aside(name)) {
            ledger.kept.remove(&name);
            return Some(Chore::Release(name));
        }
        if let Some(old) = take_trimmed(ledger) {
            let outgrown = old.bytes < budget.segment_bytes / 4;
            // After damage, an earlier incarnation's file may hold anything, even frames for the number it would get.
            let inherited = old.number < self.first_own_segment;
            if full || inherited || (!short_of_spares && (over_limit || outgrown)) {
                return Some(Chore::RemoveSegment(old));
            }
            return Some(Chore::Recycle { old, new: Segment { number: ledger.next_number, ..old } });
        }
        if short_of_spares && !full {
            let number = ledger.next_number;
            if budget.log_may_grow(ledger) {
                let prewrite = ledger.mean_flush_bytes < PREWRITE_BELOW_FLUSH_BYTES
                    && (ledger.waiting.is_none() || ledger.written.is_empty());
                return Some(Chore::Create {
                    segment: Segment { number, bytes: budget.segment_bytes },
                    prewrite,
                });
            }
            // This is what the reserve is for.
            if ledger.spare.is_empty() && ledger.waiting == Some(Waiting::ForSegment { frees_room: true }) {
                let segment = Segment { number, bytes: self.config.min_segment_bytes };
                return Some(Chore::Create { segment, prewrite: false });
            }
        }
        if let Some(file) = take_unwanted_checkpoint(ledger, |bytes| {
            !full && budget.affords_spare_checkpoint(&self.config, bytes)
        }) {
            return Some(Chore::RemoveCheckpoint(file));
        }
        if over_limit && ledger.spare.len() > SPARE_SEGMENTS {
            return ledger.take_last_spare().map(Chore::RemoveSegment);
        }
        None
    }

    /// Returns false if the disk was too full for it.
    fn perform(&self, chore: Chore) -> Result<bool> {
        let (segment, made) = match chore {
            Chore::RemoveSegment(segment) => {
                return self.directory.remove(Name::Segment(segment.number)).map(|()| true);
            }
            Chore::Release(name) => return self.directory.remove(name).map(|()| true),
            Chore::RemoveCheckpoint(file) => {
                self.directory.remove(Name::Checkpoint(file))?;
                self.ledger.lock().checkpoint_bytes.remove(&file);
                return Ok(true);
            }
            Chore::Create { segment, prewrite } => {
                let made = self.begin_log(segment)? && unless_full(self.create(segment, prewrite))?.is_some();
                if !made {
                    self.directory.remove(Name::Segment(segment.number))?;
                }
                (segment, made)
            }
            Chore::Recycle { old, new } => {
                let renamed = self.directory.rename(Name::Segment(old.number), Name::Segment(new.number));
                if renamed.as_ref().is_err_and(Error::is_missing_file) {
                    return Ok(true);
                }
                let made = unless_full(renamed)?.is_some();
                if !made {
                    self.directory.remove(Name::Segment(old.number))?;
                }
                (new, made)
            }
        };
        if made {
            self.directory.flush_names()?;
            let mut ledger = self.ledger.lock();
            ledger.spare.push_back(segment);
            ledger.next_number += 1;
        }
        Ok(made)
    }

    /// A log's end is recorded before it has a segment. So a segment without a record is always damage.
    fn begin_log(&self, segment: Segment) -> Result<bool> {
        let ledger = self.ledger.lock();
        if segment.number != ledger.log || ledger.recorder.is_some() {
            return Ok(true);
        }
        let catalogue = ledger.catalogue.clone();
        drop(ledger);
        let recorder = Recorder::begin(&self.directory, segment.number, &catalogue)?;
        self.ledger.lock().recorder = recorder;
        Ok(recorder.is_some())
    }

    fn create(&self, segment: Segment, prewrite: bool) -> Result<()> {
        let name = Name::Segment(segment.number);
        let mut file = self.directory.create(name)?;
        file.allocate(segment.bytes).doing("allocate", name)?;
        if prewrite {
            let mut zeros = Buffer::default();
            for offset in (0..segment.bytes).step_by(PREWRITE_STEP_BYTES as usize) {
                zeros.resize(PREWRITE_STEP_BYTES.min(segment.bytes - offset) as usize);
                file.write(offset, &zeros).doing("write", name)?;
            }
            self.ledger.lock().usage.prewritten_bytes += segment.bytes;
        }
        file.flush().doing("flush", name)
    }

    /// Whether this node is freeing room.
    fn is_trimming(&self, ledger: &Ledger, now: Now) -> bool {
        (self.asked.is_some() && !ledger.has_failed_checkpoint)
            || self.sharing.awaits_turn()
            || ledger.unnamed_checkpoint_bytes() > 0
            || self.gauge.is_settling(now)
    }

    /// Whether all the log has gone that was there when a write began to wait. Other writes may go on, so it is never trimmed for good.
    fn has_made_way(&mut self, ledger: &Ledger) -> bool {
        let wanted_bytes = ledger.demand.wanted_bytes;
        let (Some(oldest), Some(head)) = (ledger.written.front(), ledger.written.back()) else {
            return false;
        };
        let earlier = self.wanted.filter(|&(bytes, _)| bytes == wanted_bytes);
        self.wanted = (wanted_bytes > 0).then(|| earlier.unwrap_or((wanted_bytes, head.number)));
        self.wanted.is_some_and(|(_, segment)| oldest.number > segment)
    }

    /// The group to checkpoint now. When room is short and the log is trimmed, that is one whose data has shrunk.
    fn checkpoint_due(&mut self, ledger: &Ledger, budget: &Budget, is_short: bool) -> Option<GroupId> {
        let oldest = budget.checkpoint_due(ledger, is_short);
        if !is_short {
            self.compacted.clear();
        }
        if !is_short || oldest.is_some_and(|group| budget.has_room_for(ledger, group)) {
            return oldest;
        }
        // Each gets one try at each size, since the size is only an estimate.
        let is_new = |&(group, bytes): &_| self.compacted.get(&group).is_none_or(|&before| bytes < before);
        let smallest = budget.shrunken(ledger).filter(is_new).min_by_key(|&(_, bytes)| bytes);
        smallest.map(|(group, _)| group).or(oldest)
    }

    /// Says what the protocol should hear, now that nothing is left to do.
    fn review(&mut self, ledger: &mut Ledger, budget: &Budget, now: Now) -> Vec<DiskEvent> {
        let mut events = Vec::new();
        let stuck = ledger.spare.is_empty() || ledger.waiting == Some(Waiting::ForRoom);
        let is_out_of_room = stuck || budget.is_low(ledger, self.low);
        let has_made_way = self.has_made_way(ledger);
        let is_short = is_out_of_room || (budget.is_in_the_way(ledger) && !has_made_way);
        ledger.has_failed_checkpoint &= is_short;
        let due = self.checkpoint_due(ledger, budget, is_short).filter(|_| !ledger.is_replaying);
        let fitting = due.filter(|&group| budget.has_room_for(ledger, group));

        // Room that logs have taken is about to come back, and writers need only wait, however long a checkpoint takes.
        let notes = &self.sharing.notes;
        let is_trimming = (fitting.is_some() && !ledger.has_failed_checkpoint)
            || self.is_trimming(ledger, now)
            || notes.iter().any(|it| it.is_trimming || it.passing_bytes > 0);
        let passing_bytes = notes.iter().chain([&budget.note]).map(|it| it.passing_bytes).sum::<u64>();
        let written_bytes = passing_bytes + ledger.usage.checkpoint_written_bytes;
        let is_trimming = is_trimming & !self.gauge.has_stalled(is_short.then_some(written_bytes), now);
        let capacity_bytes = self.gauge.capacity_bytes(budget.capacity_bytes, budget.error_bytes, now);
        let will_pass = is_trimming && budget.fits_a_log(capacity_bytes) && !self.low;
        let low = is_out_of_room && !will_pass;
        ledger.room =
            ledger.has_demand.then(|| budget.room(ledger, capacity_bytes, has_made_way || !is_trimming));
        if std::mem::replace(&mut self.low, low) != low {
            let free_bytes = ledger.usage.free_bytes;
            match low {
                true => tracing::warn!(free_bytes, "the disk is nearly full: make room on it"),
                false => tracing::info!(free_bytes, "the disk has room again"),
            }
            events.push(DiskEvent::Room { low });
        }
        ledger.brake_bytes_per_s = (due.is_some() && !low).then(|| budget.brake_bytes_per_s(ledger));
        let is_rotten = ledger.catalogue.bases.values().any(|base| base.is_rotten);
        let is_urgent = is_short || is_rotten || !budget.has_time(ledger);
        events.extend(
            self.ask(ledger, budget, fitting, now)
                .map(|group| DiskEvent::CheckpointWanted { group, is_urgent }),
        );
        events
    }

    /// The group whose checkpoint is due, unless it was only just asked for, or it is a neighbour's turn.
    fn ask(&mut self, ledger: &Ledger, budget: &Budget, due: Option<GroupId>, now: Now) -> Option<GroupId> {
        let is_writing = ledger.unnamed_checkpoint_bytes() > 0;
        let timeout = if is_writing { ASK_AGAIN_WHILE_WRITING } else { ASK_AGAIN };
        // One that is under way must go on being charged for what it gathers.
        let earlier = self.asked.take_if(|it| it.is_met(ledger) || now >= it.at + timeout);
        let is_over = earlier.is_some();
        let neighbours = self.directory.disk.neighbours();
        if let Some(neighbours) =
            neighbours.filter(|_| !is_writing && self.asked.is_none() && (is_over || due.is_none()))
        {
            self.sharing.end_turn(neighbours);
        }
        let group = due.filter(|_| self.asked.is_none())?;
        if neighbours.is_some_and(|it| {
            budget.needs_turn(ledger, group) && !self.sharing.ask_for_turn(it, budget.urgency(ledger), now)
        }) {
            return None;
        }
        let base = &ledger.catalogue.bases[&group];
        let earlier = earlier.filter(|it| is_writing && it.place == base.place);
        let logged_bytes = earlier.map_or(base.logged_bytes, |it| it.logged_bytes);
        self.asked = Some(Request { group, place: base.place, logged_bytes, at: now });
        self.compacted.extend(budget.shrunken(ledger).find(|&(shrunken, _)| shrunken == group));
        Some(group)
    }
}

impl Request {
    fn is_met(&self, ledger: &Ledger) -> bool {
        ledger.catalogue.bases.get(&self.group).is_none_or(|base| base.place != self.place)
    }
}

/// Takes a checkpoint that no base names, but keeps the largest as the spare if `affords` that.
fn take_unwanted_checkpoint(ledger: &mut Ledger, affords: impl Fn(u64) -> bool) -> Option<FileId> {
    while let Some(file) = ledger.obsolete.pop() {
        let bytes = ledger.checkpoint_bytes.get(&file).copied().unwrap_or(0);
        if !affords(bytes) || bytes <= ledger.spare_checkpoint.map_or(0, |(_, bytes)| bytes) {
            return Some(file);
        }
        ledger.checkpoint_bytes.remove(&file);
        if let Some((smaller, _)) = ledger.spare_checkpoint.replace((file, bytes)) {
            return Some(smaller);
        }
    }
    ledger.spare_checkpoint.take_if(|(_, bytes)| !affords(*bytes)).map(|(file, _)| file)
}

/// Takes the oldest segment if no base needs it, and a later one holds a catalogue. Those that a damaged group may need
/// are moved out of the log's way instead, so that the other groups can go on for as long as its repair takes.
fn take_trimmed(ledger: &mut Ledger) -> Option<Segment> {
    loop {
        let oldest = ledger.written.front()?.number;
        let needed = ledger.catalogue.oldest().is_some_and(|(_, base)| base.place.spot.segment <= oldest);
        let superseded = ledger.written.len() > if ledger.head_offset == 0 { 2 } else { 1 };
        let trimmed = (superseded && !needed).then(|| ledger.written.pop_front())??;
        if !ledger.catalogue.keeps(trimmed.number) {
            return Some(trimmed);
        }
        ledger.kept.insert(Name::Segment(trimmed.number), trimmed.bytes);
    }
}
