//! Saves what it can of the log's last frame, if that is not whole.
//!
//! It may be torn, but it may as well have been flushed, acknowledged and then damaged. Nothing tells which. So each intact entry
//! that continues its group's log is kept, as if it had come alone. That is right either way: a leader's entries of one term
//! follow each other, so the log is still a beginning of that leader's.
//!
//! The other intact entries are kept as loose ones. Another replica may have the entries that lead up to them.
//!
//! The catalogue notes that there was such a frame, since another disk may show an entry that it could have held.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use holdfast_wire::GroupId;
use holdfast_wire::disk::{Entry, Record};
use holdfast_wire::ids::Position;
use parking_lot::Mutex;

use crate::catalogue::{Catalogue, Spot};
use crate::error::Result;
use crate::frame::{Kind, Reader};
use crate::ledger::{Ledger, Segment};
use crate::log::{Head, Log};
use crate::names::{Directory, Listing, Name};
use crate::scan::take;

/// Writes those entries as a whole frame at `end`, where the log seems to end. Returns whether it wrote one: it does if
/// anything of a frame is there, even no entry.
pub(crate) fn rescue(
    directory: &Directory,
    listing: &Listing,
    catalogue: &Catalogue,
    end: Spot,
) -> Result<bool> {
    let segment = Segment { number: end.segment, bytes: listing.segments[&end.segment] };
    let mut remnants = Remnants::find(directory, segment, end.offset..segment.bytes)?;
    let reach = remnants.reach;
    // The frame that ended the segment may be damaged too.
    if let Some(&bytes) = listing.segments.get(&(end.segment + 1)).filter(|_| !remnants.is_marked) {
        let next = Segment { number: end.segment + 1, bytes };
        let mut more = Remnants::find(directory, next, 0..bytes)?;
        remnants.entries.append(&mut more.entries);
        remnants.has_header |= more.has_header;
    }
    if !remnants.has_header || catalogue.bases.is_empty() {
        return Ok(false);
    }
    let entries = remnants.records(catalogue);
    let mut catalogue = catalogue.clone();
    catalogue.note_torn_frame();
    tracing::info!(
        entries = entries.len(),
        "the log's last frame is not whole; keeping the entries that are"
    );
    let mut head = Head::open(directory, segment, end.offset)?;
    // No frame is written until the one before it is flushed.
    head.flush()?;
    let written = VecDeque::from([segment]);
    let ledger = Ledger { catalogue, written, head_offset: end.offset, ..Ledger::default() };
    let mut log = Log::new(directory.clone(), Arc::new(Mutex::new(ledger)), Some(head), false);
    // The new frame overwrites the entries, and may be torn in its turn.
    log.back_up(&entries, reach)?;
    log.append(0, entries);
    log.flush()?;
    Ok(true)
}

/// The intact entries in a stretch that cannot be replayed, if they are ahead of their group's log.
///
/// That is the last frame of a log whose end is unknown, or was when a new log began. It is never overwritten, so each start
/// finds them anew.
pub(crate) fn loose_entries_in(
    directory: &Directory,
    listing: &Listing,
    catalogue: &Catalogue,
    stretch: Range<Spot>,
) -> Result<Vec<(GroupId, Entry)>> {
    let Range { start, end } = stretch;
    let mut loose = Vec::new();
    for (&number, &bytes) in listing.segments.range(start.segment..=end.segment) {
        let from = if number == start.segment { start.offset } else { 0 };
        let to = if number == end.segment { end.offset } else { bytes };
        for ((group, at), entry) in Remnants::find(directory, Segment { number, bytes }, from..to)?.entries {
            if catalogue.bases.get(&group).is_some_and(|base| base.place.spot < end && at > base.outline.last)
            {
                loose.push((group, entry));
            }
        }
    }
    Ok(loose)
}

/// The intact entries of damaged frames.
#[derive(Default)]
struct Remnants {
    entries: BTreeMap<(GroupId, Position), Entry>,
    /// Where the last of them ends.
    reach: u64,
    /// A mark stands where they would begin, so there are none.
    is_marked: bool,
    /// The header of some frame or cell is intact, so something was written there.
    has_header: bool,
}

impl Remnants {
    /// It searches all of `within`: the frame's length may be lost, and so may the header of a frame that followed it.
    fn find(directory: &Directory, segment: Segment, within: Range<u64>) -> Result<Remnants> {
        let mut offset = within.start;
        let mut remnants = Remnants::default();
        let mut reader = Reader::open(directory, Name::Segment(segment.number), segment.bytes)?;
        // A frame that had been flushed would have overwritten it.
        if reader.header(offset).is_some_and(|header| header.kind == Kind::Mark) {
            return Ok(Remnants { is_marked: true, ..remnants });
        }
        while let Some((start, header)) = reader.next_header(offset).filter(|&(start, _)| start < within.end)
        {
            offset = start + 1;
            remnants.has_header = true;
            if header.kind == Kind::Cell
                && let Some(mut payload) = reader.payload(start, header)
            {
                offset = start + header.frame_bytes();
                if let Record::Entry { group, entry } | Record::Loose { group, entry } =
                    take(&mut payload, segment.number)?
                {
                    remnants.entries.insert((group, entry.at), entry);
                    remnants.reach = offset;
                }
            }
        }
        Ok(remnants)
    }

    /// Of those that are ahead of their group's log.
    fn records(self, catalogue: &Catalogue) -> Vec<Record> {
        let mut lasts: BTreeMap<GroupId, Position> =
            catalogue.bases.iter().map(|(&group, base)| (group, base.outline.last)).collect();
        let mut records = Vec::new();
        for ((group, at), entry) in self.entries {
            let Some(last) = lasts.get_mut(&group).filter(|last| at > **last) else { continue };
            if at == last.next() {
                *last = at;
                records.push(Record::Entry { group, entry });
            } else {
                records.push(Record::Loose { group, entry });
            }
        }
        records
    }
}
