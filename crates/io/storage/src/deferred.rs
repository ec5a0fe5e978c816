//! A replay that is put off until the node runs.
//!
//! The start reads only the end record, whose catalogue has each group's base, vote and outline. The [`Replayer`] then hands over the
//! checkpoints and the log, a step at a time, and follows the log as it grows. It salvages nothing: at the first bad frame it gives up, and
//! the node starts again with a [full replay](crate::replay).

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use holdfast_wire::GroupId;
use holdfast_wire::disk::{
    CHUNK_HEADER_BYTES, DiskEvent, FileId, Record, Replay, ReplayPart, ReplayProgress, spare_parts_of,
};
use holdfast_wire::ids::Position;

use crate::catalogue::{Base, Catalogue, Place, Spot};
use crate::end;
use crate::error::Result;
use crate::frame::{Kind, Reader};
use crate::ledger::SharedLedger;
use crate::names::{Directory, Listing, Name, SegmentNumber};
use crate::replay::Replayed;
use crate::scan::{self, Found, Last};

/// Hands over the bases and outlines alone, if there are over `most_bytes` to replay and no sign of damage. Otherwise it hands over nothing.
pub(crate) fn defer(
    directory: &Directory,
    listing: &Listing,
    most_bytes: u64,
    into: &mut dyn Replay,
) -> Result<Option<Replayed>> {
    if listing.segments.values().chain(listing.checkpoints.values()).sum::<u64>() <= most_bytes {
        return Ok(None);
    }
    let Some(log) = end::newest_log(listing, SegmentNumber::MAX) else { return Ok(None) };
    let Some(recorded) = end::read(directory, log, listing.slot_bytes(log))? else { return Ok(None) };
    if replay_bytes(&recorded.catalogue, listing, recorded.end) <= most_bytes {
        return Ok(None);
    }
    let searched = without_spares(directory, listing, recorded.end)?;
    let Last { catalogue, tail, known } = scan::last_catalogue(directory, &searched, SegmentNumber::MAX)?;
    if known.is_none() || !is_sound(&catalogue, listing) {
        return Ok(None);
    }
    for base in catalogue.bases.values() {
        into.record(Record::clone(&base.record));
    }
    for (&group, base) in &catalogue.bases {
        into.deferred(group, base.remains(Position::default(), true));
    }
    Ok(Some(Replayed { catalogue, holes: Vec::new(), tail, known, earlier: Vec::new() }))
}

fn replay_bytes(catalogue: &Catalogue, listing: &Listing, end: Spot) -> u64 {
    let Some((_, oldest)) = catalogue.oldest() else { return 0 };
    let checkpoints = catalogue.bases.values().filter_map(|base| listing.checkpoints.get(&base.file()?));
    let segments = listing.segments.range(oldest.place.spot.segment..=end.segment).map(|(_, bytes)| bytes);
    checkpoints.chain(segments).sum()
}

/// Spare segments may be a third of the log. So behind the first of them, only those that begin with a frame are searched for more.
fn without_spares(directory: &Directory, listing: &Listing, end: Spot) -> Result<Listing> {
    let mut searched = listing.clone();
    for (&number, bytes) in searched.segments.range_mut(end.segment + 2..) {
        let mut reader = Reader::open(directory, Name::Segment(number), *bytes)?;
        if reader.header(0).is_none() && !reader.was_refused(0..1) {
            *bytes = 0;
        }
    }
    Ok(searched)
}

fn is_sound(catalogue: &Catalogue, listing: &Listing) -> bool {
    let is_there = |base: &Base| {
        let has = |file| listing.checkpoints.contains_key(&file);
        base.file().is_none_or(|file| has(file) && !has(spare_parts_of(file)))
            && base.outline.commit <= base.outline.last.index
    };
    // A node must know its history before it meets another, and its note may be lost.
    let names_history =
        |base: &Base| matches!(&*base.record, Record::Base { members, .. } if members.history.is_founded());
    catalogue.aside.is_empty()
        && catalogue.forfeits.is_empty()
        && catalogue.doubt.is_none()
        && catalogue.halts.values().all(|(_, record)| record.divergence().is_none())
        && catalogue.bases.values().all(is_there)
        && catalogue.bases.values().any(names_history)
}

/// Serves [`DiskOp::Replay`](holdfast_wire::disk::DiskOp::Replay).
pub(crate) struct Replayer {
    directory: Directory,
    ledger: SharedLedger,
    /// The groups that still have the base that they started with, and its place. The files of the others may go at any time.
    groups: BTreeMap<GroupId, Place>,
    /// Still to be read, the first from `chunk_offset` on.
    checkpoints: VecDeque<(GroupId, FileId)>,
    chunk_offset: u64,
    /// The log's next frame.
    next: Spot,
    /// Where the log ended at the start.
    started_at: Spot,
    reader: Option<(Name, Reader)>,
}

impl Replayer {
    /// It has nothing to do unless the start has deferred its replay.
    pub fn new(directory: Directory, shared: SharedLedger) -> Replayer {
        let ledger = shared.lock();
        let bases = || ledger.catalogue.bases.iter().filter(|_| ledger.is_replaying);
        Replayer {
            directory,
            groups: bases().map(|(&group, base)| (group, base.place)).collect(),
            checkpoints: bases().filter_map(|(&group, base)| Some((group, base.file()?))).collect(),
            chunk_offset: 0,
            next: scan::START,
            started_at: ledger.end(),
            reader: None,
            ledger: shared.clone(),
        }
    }

    pub fn step(&mut self, most_bytes: usize) -> DiskEvent {
        let mut parts = Vec::new();
        let mut read_bytes = 0;
        self.forget_replaced();
        let progress = loop {
            if read_bytes >= most_bytes as u64 {
                break ReplayProgress::More;
            }
            let read = match self.checkpoints.front() {
                Some(&(group, file)) => self.read_chunk(group, file, &mut parts),
                None if self.groups.is_empty() || self.next >= self.ledger.lock().end() => {
                    break ReplayProgress::CaughtUp;
                }
                None => self.read_frame(&mut parts),
            };
            match read {
                Some(bytes) => read_bytes += bytes,
                // The keeper may have taken the file since this step began.
                None if self.forget_replaced() => self.reader = None,
                None => break ReplayProgress::Damaged,
            }
        };
        if progress != ReplayProgress::More {
            self.reader = None;
            self.ledger.lock().is_replaying = false;
        }
        DiskEvent::Replayed { parts, progress }
    }

    /// Leaves out the groups that have taken a copy or have been dropped. Returns whether there were any.
    fn forget_replaced(&mut self) -> bool {
        let count = self.groups.len();
        let ledger = self.ledger.lock();
        self.groups.retain(|&group, place| ledger.catalogue.get(group).is_some_and(|it| it.place == *place));
        if self.checkpoints.front().is_some_and(|(group, _)| !self.groups.contains_key(group)) {
            self.chunk_offset = 0;
        }
        self.checkpoints.retain(|(group, _)| self.groups.contains_key(group));
        self.next = self.groups.values().min().map_or(self.next, |oldest| oldest.spot.max(self.next));
        self.groups.len() < count
    }

    /// A reader that was made for fewer bytes may have seen the later ones before they were written.
    fn open(&mut self, name: Name, offset: u64) -> Option<&mut Reader> {
        if self.reader.as_ref().is_none_or(|(open, reader)| *open != name || offset >= reader.file_bytes()) {
            let ledger = self.ledger.lock();
            let bytes = match name {
                Name::Checkpoint(file) => *ledger.checkpoint_bytes.get(&file)?,
                Name::Segment(number) if number == ledger.end().segment => ledger.end().offset,
                Name::Segment(number) => ledger.segment_bytes(number)?,
                Name::End { .. } => unreachable!("the start has read the end record"),
            };
            drop(ledger);
            self.reader = Some((name, Reader::open(&self.directory, name, bytes).ok()?));
        }
        self.reader.as_mut().map(|(_, reader)| reader)
    }

    /// Returns how much it has read, or None if that is damaged.
    fn read_chunk(&mut self, group: GroupId, file: FileId, parts: &mut Vec<ReplayPart>) -> Option<u64> {
        let offset = self.chunk_offset;
        let reader = self.open(Name::Checkpoint(file), offset)?;
        let header = reader.header(offset)?;
        let payload = Bytes::copy_from_slice(reader.payload(offset, header)?);
        if header.kind == Kind::Chunk {
            // Refused blocks may have held zeros, but their pages could not be left on the disk.
            if reader.was_refused(offset..offset + header.frame_bytes()) {
                return None;
            }
            parts.push(ReplayPart::Chunk(group, file, offset + CHUNK_HEADER_BYTES, payload));
        }
        self.chunk_offset += header.frame_bytes();
        if header.kind == Kind::Seal {
            self.checkpoints.pop_front();
            self.chunk_offset = 0;
        }
        Some(header.frame_bytes())
    }

    /// Likewise.
    fn read_frame(&mut self, parts: &mut Vec<ReplayPart>) -> Option<u64> {
        let spot = self.next;
        let block_bytes = self.directory.block_bytes();
        let reader = self.open(Name::Segment(spot.segment), spot.offset)?;
        let header = reader.header(spot.offset).filter(|it| it.kind.is_log_frame())?;
        let mut records = Vec::new();
        let mut collect = |found: Found<'_>| {
            if let Found::Record(place, record) = found {
                records.push((place, record));
            }
            Ok(())
        };
        scan::visit_cells(&reader.cells(spot.offset, header)?, spot, &mut collect).ok()?;
        records.retain(|(place, record)| self.groups.get(&record.group()).is_some_and(|base| place > base));
        if records.iter().any(|(_, record)| needs_a_full_replay(record)) {
            return None;
        }
        if spot < self.started_at {
            self.count_as_logged(&records);
        }
        records.retain(|(_, record)| matches!(record, Record::Entry { .. } | Record::State { .. }));
        parts.extend(records.into_iter().map(|(_, record)| ReplayPart::Record(record)));

        let frame_bytes = header.frame_bytes().next_multiple_of(block_bytes);
        self.next = match header.kind {
            Kind::Next => Spot { segment: spot.segment + 1, offset: 0 },
            _ => Spot { offset: spot.offset + frame_bytes, ..spot },
        };
        Some(frame_bytes)
    }

    fn count_as_logged(&self, records: &[(Place, Record)]) {
        let mut ledger = self.ledger.lock();
        for (place, record) in records {
            if let Record::Entry { group, entry } = record
                && let Some(base) = ledger.catalogue.bases.get_mut(group).filter(|it| it.place < *place)
            {
                base.logged_bytes += entry.data.len() as u64;
            }
        }
    }
}

fn needs_a_full_replay(record: &Record) -> bool {
    match record {
        Record::Entry { entry, .. } => entry.is_spoilt(),
        Record::Loose { .. } => true,
        _ => record.divergence().is_some(),
    }
}
