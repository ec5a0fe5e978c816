//! Saves what it can of the log's last frame, if that is not whole.
//!
//! It may be torn, but it may as well have been flushed, acknowledged and then damaged. Nothing tells which. So each intact entry
//! that continues its group's log is kept, as if it had come alone. That is right either way: a leader's entries of one term
//! follow each other, so the log is still a beginning of that leader's.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use holdfast_protocol::GroupId;
use holdfast_protocol::disk::{Position, Record};
use parking_lot::Mutex;

use crate::catalogue::{Catalogue, Spot};
use crate::error::Result;
use crate::frame::{Kind, Reader};
use crate::ledger::{Ledger, Segment};
use crate::log::{FULL_FLUSH_BYTES, Head, Log};
use crate::names::{Directory, Listing, Name};
use crate::scan::take;

/// Writes those entries as a whole frame at `end`, where the log seems to end. Returns whether there were any.
pub(crate) fn rescue(
    directory: &Directory,
    listing: &Listing,
    catalogue: &Catalogue,
    end: Spot,
) -> Result<bool> {
    let segment = Segment { number: end.segment, bytes: listing.segments[&end.segment] };
    let entries = continuing_entries(directory, segment, end.offset, catalogue)?;
    if entries.is_empty() {
        return Ok(false);
    }
    tracing::info!(
        entries = entries.len(),
        "the log's last frame is not whole; keeping the entries that are"
    );
    let mut head = Head::open(directory, segment, end.offset)?;
    // No frame is written until the one before it is flushed.
    head.flush()?;
    let written = VecDeque::from([segment]);
    let ledger =
        Ledger { catalogue: catalogue.clone(), written, head_offset: end.offset, ..Ledger::default() };
    let mut log = Log::new(directory.clone(), Arc::new(Mutex::new(ledger)), Some(head), false);
    log.append(0, entries);
    log.flush()?;
    Ok(true)
}

fn continuing_entries(
    directory: &Directory,
    segment: Segment,
    mut offset: u64,
    catalogue: &Catalogue,
) -> Result<Vec<Record>> {
    let name = Name::Segment(segment.number);
    let frame_bytes = match Reader::open(directory, name, segment.bytes)?.header(offset) {
        // A frame that had been flushed would have overwritten it.
        Some(header) if header.kind == Kind::Mark => return Ok(Vec::new()),
        Some(header) => header.frame_bytes(),
        None => FULL_FLUSH_BYTES as u64,
    };
    let mut reader = Reader::open(directory, name, segment.bytes.min(offset + frame_bytes))?;
    let mut lasts: BTreeMap<GroupId, Position> =
        catalogue.bases.iter().map(|(&group, base)| (group, base.outline.last)).collect();
    let mut entries = Vec::new();
    while let Some((start, header)) = reader.next_header(offset) {
        offset = start + 1;
        if header.kind == Kind::Cell
            && let Some(mut payload) = reader.payload(start, header)
        {
            offset = start + header.frame_bytes();
            if let Record::Entry { group, entry } = take(&mut payload, segment.number)?
                && let Some(last) = lasts.get_mut(&group)
                && (entry.at.term, entry.at.index) == (last.term, last.index.wrapping_add(1))
            {
                *last = entry.at;
                entries.push(Record::Entry { group, entry });
            }
        }
    }
    Ok(entries)
}
