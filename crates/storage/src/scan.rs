//! Walks the log's frames, and tells a torn tail from a hole.
//!
//! Frames follow each other without a gap, from segment to segment. Where the next one is unreadable, the
//! walk tries every later block. If it finds no header, the log ends there, perhaps with a write that was
//! never flushed. If it finds one, then what it skipped had been flushed: that is a hole.

use holdfast_protocol::disk::Record;

use crate::error::{Error, Result};
use crate::frame::{Kind, Reader};
use crate::ledger::{Catalogue, Place};
use crate::names::{Directory, Listing, Name, SegmentNumber};

pub(crate) enum Found {
    Record(Place, Record),
    /// Flushed frames are missing from here on, up to the next record.
    Hole {
        segment: SegmentNumber,
        offset: u64,
    },
}

/// Where the log ends.
#[derive(Clone, Copy)]
pub(crate) struct Tail {
    pub segment: SegmentNumber,
    /// Where the next frame goes. `None`: in a later segment, since this one is missing or unsound.
    pub offset: Option<u64>,
}

/// The newest readable catalogue, and the segment that it begins.
pub(crate) fn newest_catalogue(
    directory: &Directory,
    listing: &Listing,
) -> Result<Option<(SegmentNumber, Catalogue)>> {
    for (&number, &bytes) in listing.segments.iter().rev() {
        let mut reader = Reader::open(directory, Name::Segment(number), bytes)?;
        let header = reader.header(0).filter(|header| header.kind == Kind::Records);
        if let Some(mut payload) = header.and_then(|header| reader.payload(0, header)) {
            return Ok(Some((number, take(&mut payload, number)?)));
        }
    }
    Ok(None)
}

pub(crate) fn has_own_frame(directory: &Directory, listing: &Listing) -> Result<bool> {
    for (&number, &bytes) in &listing.segments {
        if Reader::open(directory, Name::Segment(number), bytes)?.header(0).is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Walks from the start of segment `first`. An empty segment after `in_use` is a spare, and ends the walk.
pub(crate) fn walk(
    directory: &Directory,
    listing: &Listing,
    first: SegmentNumber,
    in_use: SegmentNumber,
    mut visit: impl FnMut(Found) -> Result<()>,
) -> Result<Tail> {
    let block_bytes = directory.block_bytes();
    let mut expected = (first, 0);
    let mut last_with_bad_block = None;
    for (&segment, &bytes) in listing.segments.range(first..) {
        let mut reader = Reader::open(directory, Name::Segment(segment), bytes)?;
        let (mut offset, mut empty) = (0, true);
        while offset < bytes {
            let Some(header) = reader.header(offset) else {
                offset += block_bytes;
                continue;
            };
            empty = false;
            if expected != (segment, offset) {
                visit(Found::Hole { segment: expected.0, offset: expected.1 })?;
                expected = (segment, offset);
            }
            match (header.kind, reader.payload(offset, header)) {
                (Kind::Next, _) => {
                    expected = (segment + 1, 0);
                    break;
                }
                (Kind::Records, Some(payload)) => {
                    visit_records(payload, Place { segment, offset, index: 0 }, &mut visit)?;
                    offset += header.frame_bytes().next_multiple_of(block_bytes);
                    expected = (segment, offset);
                }
                _ => offset += block_bytes,
            }
        }
        if reader.met_bad_block {
            last_with_bad_block = Some(segment);
        }
        if empty && segment > in_use {
            break;
        }
    }

    let (segment, offset) = expected;
    // A segment is flushed before it is used, so it cannot be this short. And a bad block may hide anything.
    let present = listing.segments.get(&segment).is_some_and(|bytes| *bytes >= block_bytes);
    let sound = present && last_with_bad_block != Some(segment);
    if !sound {
        visit(Found::Hole { segment, offset })?;
    }
    Ok(Tail { segment, offset: sound.then_some(offset) })
}

fn visit_records(
    mut payload: &[u8],
    mut place: Place,
    visit: &mut impl FnMut(Found) -> Result<()>,
) -> Result<()> {
    if place.offset == 0 {
        take::<Catalogue>(&mut payload, place.segment)?;
    }
    while !payload.is_empty() {
        visit(Found::Record(place, take(&mut payload, place.segment)?))?;
        place.index += 1;
    }
    Ok(())
}

fn take<T: serde::de::DeserializeOwned>(payload: &mut &[u8], segment: SegmentNumber) -> Result<T> {
    let (value, rest) = postcard::take_from_bytes(payload)
        .map_err(|_| Error::Undecodable(Name::Segment(segment).to_string()))?;
    *payload = rest;
    Ok(value)
}
