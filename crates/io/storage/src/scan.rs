//! Walks the log's frames, and tells a torn tail from a hole, and both from an end that cannot be seen.
//!
//! Frames follow each other without a gap, from segment to segment. Where the next one is damaged, the
//! walk tries every later block. If a frame was begun in one, then what it skipped had been flushed: that is a hole. If none was,
//! the log ends there, perhaps with a write that was never flushed. But that follows only from bytes that were
//! read. If the disk refuses them or any that follow, or the file is gone or cut short, or that is below the [floor](crate::floor), nothing is known.

use std::ops::Range;

use holdfast_wire::disk::Record;

use crate::catalogue::{Catalogue, Place, Spot};
use crate::error::{Error, Result};
use crate::floor::START;
use crate::frame::{Header, Kind, Reader};
use crate::names::{Directory, Listing, Name, SegmentNumber};

pub(crate) enum Found<'a> {
    /// An encoded catalogue, of all that was flushed before it.
    Catalogue(&'a [u8]),
    Record(Place, Record),
    /// Flushed frames are missing.
    Hole {
        from: Spot,
        to: Spot,
    },
}

/// Where the log ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tail {
    /// It was never written to.
    Unused,
    /// The next frame goes here.
    At(Spot),
    /// It goes at least this far.
    Unknown(Spot),
}

/// What the log in the segments before `end` holds, as far as can be told, and where it ends.
pub(crate) fn last_catalogue(
    directory: &Directory,
    listing: &Listing,
    end: SegmentNumber,
    floor: Spot,
) -> Result<(Option<Catalogue>, Tail)> {
    let lowest = listing.segments.range(..end).next().map_or(end.min(1), |(&number, _)| number);
    let first = newest_in_use(directory, listing, end)?.unwrap_or(lowest);
    let mut encoded = None;
    let mut previous = None;
    let mut records = Vec::new();
    let mut open_hole = None;
    let mut has_hole = false;
    let tail = walk(directory, listing, first..end, |found| {
        match found {
            Found::Catalogue(bytes) => {
                previous = encoded.replace(bytes.to_vec());
                records.clear();
                open_hole = None;
            }
            Found::Record(place, record) if open_hole.is_none() => records.push((place, record)),
            Found::Record(..) => {}
            Found::Hole { from, .. } => {
                open_hole = open_hole.or(Some(from));
                has_hole = true;
            }
        }
        Ok(())
    })?;

    let Some(encoded) = encoded else {
        // A log's first frame is written before any checkpoint is, and before any other segment is used.
        let is_bare = listing
            .segments
            .iter()
            .all(|(&number, &bytes)| number == 1 && bytes < 2 * directory.block_bytes());
        let is_unwritten = lowest == 1 && open_hole.is_none() && (is_bare || tail == Tail::At(START));
        let is_unused =
            is_unwritten && floor == START && listing.checkpoints.is_empty() && end == SegmentNumber::MAX;
        return Ok((None, if is_unused { Tail::Unused } else { Tail::Unknown(START) }));
    };
    let mut catalogue: Catalogue = take(&mut &encoded[..], first)?;
    if let Some(previous) = previous {
        catalogue.follows_damage = take::<Catalogue>(&mut &previous[..], first)?.has_damage();
    }
    // A later start may be given a catalogue that this one is refused.
    catalogue.follows_damage |= has_hole;
    for (place, record) in &records {
        catalogue.note(*place, record);
    }
    catalogue.bases.values_mut().for_each(|base| base.logged_bytes = 0);
    let tail = match (open_hole, tail) {
        (Some(from), _) => Tail::Unknown(from),
        (None, Tail::At(end)) if end < floor => Tail::Unknown(end),
        (None, tail) => tail,
    };
    Ok((Some(catalogue), tail))
}

/// Whether the last frame with records before `end` may hold a base or a term's first entry. At a segment's start, that frame is not looked for.
pub(crate) fn may_end_with_beginning(
    directory: &Directory,
    listing: &Listing,
    catalogue: &Catalogue,
    end: Spot,
) -> Result<bool> {
    let Some(newest) = catalogue.bases.values().map(|base| base.beginning_spot).max() else {
        return Ok(false);
    };
    if newest.segment != end.segment {
        return Ok(end.offset == 0);
    }
    let mut reader = Reader::open(directory, Name::Segment(end.segment), listing.segments[&end.segment])?;
    let block_bytes = directory.block_bytes();
    let is_last =
        |header: Header| newest.offset + header.frame_bytes().next_multiple_of(block_bytes) == end.offset;
    Ok(reader.header(newest.offset).is_some_and(is_last))
}

/// The newest segment that begins with a whole frame.
fn newest_in_use(
    directory: &Directory,
    listing: &Listing,
    end: SegmentNumber,
) -> Result<Option<SegmentNumber>> {
    for (&number, &bytes) in listing.segments.range(..end).rev() {
        let mut reader = Reader::open(directory, Name::Segment(number), bytes)?;
        let header = reader.header(0).filter(|header| header.kind.has_records());
        if header.is_some_and(|header| reader.cells(0, header).is_some()) {
            return Ok(Some(number));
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

/// Walks from the start of the first of the segments. Never returns [`Tail::Unused`].
pub(crate) fn walk(
    directory: &Directory,
    listing: &Listing,
    segments: Range<SegmentNumber>,
    mut visit: impl FnMut(Found<'_>) -> Result<()>,
) -> Result<Tail> {
    let block_bytes = directory.block_bytes();
    let mut expected = Spot { segment: segments.start, offset: 0 };
    let mut seen = None;
    let mut marked = None;
    for (&segment, &bytes) in listing.segments.range(segments) {
        let mut reader = Reader::open(directory, Name::Segment(segment), bytes)?;
        let mut offset = 0;
        while offset < bytes {
            let spot = Spot { segment, offset };
            offset += block_bytes;
            let Some(kind) = reader.begun_frame(spot.offset) else { continue };
            let header = reader.header(spot.offset);
            // Any other frame proves that those before it were flushed, even if it is torn itself.
            if kind == Kind::Anew && header.is_none_or(|it| reader.cells(spot.offset, it).is_none()) {
                continue;
            }
            if expected != spot {
                visit(Found::Hole { from: expected, to: spot })?;
                expected = spot;
            }
            if kind == Kind::Mark {
                marked = Some(spot);
            }
            if kind == Kind::Next {
                expected = Spot { segment: segment + 1, offset: 0 };
                break;
            }
            let Some((header, cells)) = header.and_then(|it| Some((it, reader.cells(spot.offset, it)?)))
            else {
                if let Some(catalogue) = reader.catalogue_in(spot.offset) {
                    visit(Found::Catalogue(catalogue))?;
                }
                continue;
            };
            visit_cells(&cells, spot, &mut visit)?;
            if header.kind.has_records() {
                offset = spot.offset + header.frame_bytes().next_multiple_of(block_bytes);
                expected.offset = offset;
            }
        }
        if expected.segment == segment && can_see_end(&mut reader, expected.offset, bytes, block_bytes) {
            seen = Some(expected);
        }
        // What looks torn, or never written, may be a flushed frame that is damaged. A later one would show that.
        let later = if expected.segment == segment { expected.offset..bytes } else { 0..block_bytes };
        if expected.segment <= segment && marked != Some(expected) && reader.was_refused(later) {
            seen = None;
        }
        // A mark ends only its own log. A start that could not read it has begun another.
        if segment > listing.gap_after(expected.segment) && reader.was_refused(0..bytes) {
            seen = None;
        }
    }
    Ok(if seen == Some(expected) { Tail::At(expected) } else { Tail::Unknown(expected) })
}

/// Whether all that a frame at `offset` would take was really read. A segment's length is flushed before it is used,
/// and has a block to spare behind its records.
fn can_see_end(reader: &mut Reader, offset: u64, file_bytes: u64, block_bytes: u64) -> bool {
    let header = reader.header(offset).filter(|header| header.kind.has_records());
    let end = offset + header.map_or(0, |header| header.frame_bytes().next_multiple_of(block_bytes));
    end + block_bytes <= file_bytes && !reader.was_refused(offset..end.max(offset + block_bytes))
}

fn visit_cells(
    cells: &[(Kind, &[u8])],
    spot: Spot,
    visit: &mut impl FnMut(Found<'_>) -> Result<()>,
) -> Result<()> {
    let mut place = Place { spot, index: 0 };
    for &(kind, mut payload) in cells {
        if kind == Kind::Catalogue {
            visit(Found::Catalogue(payload))?;
        }
        while kind == Kind::Cell && !payload.is_empty() {
            visit(Found::Record(place, take(&mut payload, spot.segment)?))?;
            place.index += 1;
        }
    }
    Ok(())
}

pub(crate) fn take<T: serde::de::DeserializeOwned>(payload: &mut &[u8], segment: SegmentNumber) -> Result<T> {
    let (value, rest) = postcard::take_from_bytes(payload)
        .map_err(|_| Error::Undecodable(Name::Segment(segment).to_string()))?;
    *payload = rest;
    Ok(value)
}
