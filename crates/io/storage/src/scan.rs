//! Walks the log's frames, and finds out from its [end record](crate::end) where it ends.
//!
//! Frames follow each other without a gap, from segment to segment. Where the next one is not whole, the walk tries every later
//! block. What it skips on the way to another frame, or to the recorded end, had been flushed: that is a hole.

use holdfast_wire::disk::Record;

use crate::catalogue::{Catalogue, Place, Spot};
use crate::end::{self, Recorded, Recorder};
use crate::error::{Error, Result};
use crate::frame::{Kind, Reader};
use crate::names::{Directory, Listing, Name, SegmentNumber};

/// Where the first log begins.
pub(crate) const START: Spot = Spot { segment: 1, offset: 0 };

/// A new log begins this many numbers behind the last segment. So even if its record vanishes, its segments pass for no spares.
pub(crate) const GAP_BETWEEN_LOGS: SegmentNumber = 1000;

pub(crate) enum Found<'a> {
    /// A whole frame with records begins here.
    Frame(Spot),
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

/// What a log leaves, as far as can be told.
pub(crate) struct Last {
    pub catalogue: Catalogue,
    pub tail: Tail,
    /// `None` unless its end is known.
    pub known: Option<KnownEnd>,
}

/// What it takes to go on from a log's end.
pub(crate) struct KnownEnd {
    pub end: Spot,
    pub recorder: Recorder,
    /// The last frame is whole, and this record of it has yet to be written.
    pub owed_record: Option<Vec<u8>>,
    /// The slots have no damage.
    pub is_intact: bool,
    /// Blocks of the slots that must be erased first.
    pub leftovers: Vec<(Name, u64)>,
}

/// Of the newest log in the segments before `before`.
pub(crate) fn last_catalogue(
    directory: &Directory,
    listing: &Listing,
    before: SegmentNumber,
) -> Result<Last> {
    let Some(log) = end::newest_log(listing, before) else {
        let is_unused =
            before == SegmentNumber::MAX && listing.segments.is_empty() && listing.checkpoints.is_empty();
        if is_unused {
            return Ok(Last { catalogue: Catalogue::default(), tail: Tail::Unused, known: None });
        }
        return without_a_record(directory, listing, before);
    };
    let Some(recorded) = end::read(directory, log, listing.slot_bytes(log))? else {
        return without_a_record(directory, listing, before);
    };
    let Recorded { end, catalogue, is_latest, is_intact, leftovers, recorder } = recorded;
    let behind = Frames::walk(directory, listing, end, before, catalogue)?;
    let later = || listing.segments.keys().copied().filter(|&number| end.segment < number && number < before);
    let mut steps = [end.segment].into_iter().chain(later()).zip(later());
    let is_ahead = match behind.spots[..] {
        _ if steps.any(|(from, to)| to - from >= GAP_BETWEEN_LOGS) => return Ok(behind.with_an_unknown_end()),
        // A frame is written only once the one before it is recorded. That goes for the one that ends a segment too.
        _ if behind.hole.is_some() => return Ok(behind.with_an_unknown_end()),
        [] if is_latest => false,
        [spot] if spot == end || spot == Spot { segment: end.segment + 1, offset: 0 } => true,
        // A later record is lost. Or these slots are older than the frames, which no power loss brings about.
        _ => return Ok(behind.with_an_unknown_end()),
    };
    let Frames { catalogue, end, .. } = behind;
    let owed_record = is_ahead.then(|| end::encode(end, &catalogue));
    let known = KnownEnd { end, recorder, owed_record, is_intact, leftovers };
    Ok(Last { catalogue, tail: Tail::At(end), known: Some(known) })
}

fn without_a_record(directory: &Directory, listing: &Listing, before: SegmentNumber) -> Result<Last> {
    let start =
        newest_in_use(directory, listing, before)?.map_or(START, |segment| Spot { segment, offset: 0 });
    Ok(Frames::walk(directory, listing, start, before, Catalogue::default())?.with_an_unknown_end())
}

/// The whole frames from some place on.
struct Frames {
    spots: Vec<Spot>,
    end: Spot,
    /// The first hole that no catalogue follows.
    hole: Option<Spot>,
    /// As of that hole, or else of the end.
    catalogue: Catalogue,
}

impl Frames {
    /// `catalogue` is as of `start`.
    fn walk(
        directory: &Directory,
        listing: &Listing,
        start: Spot,
        before: SegmentNumber,
        mut catalogue: Catalogue,
    ) -> Result<Frames> {
        let mut spots = Vec::new();
        let mut hole = None;
        let end = walk(directory, listing, start, before, |found| {
            match found {
                Found::Frame(spot) => spots.push(spot),
                Found::Catalogue(bytes) => {
                    let name = Name::Segment(spots.last().expect("it is in a frame").segment);
                    catalogue =
                        Catalogue::decode(bytes).ok_or_else(|| Error::Undecodable(name.to_string()))?;
                    hole = None;
                }
                Found::Record(place, record) if hole.is_none() => _ = catalogue.note(place, &record),
                Found::Record(..) => {}
                Found::Hole { from, .. } => hole = hole.or(Some(from)),
            }
            Ok(())
        })?;
        catalogue.bases.values_mut().for_each(|base| base.logged_bytes = 0);
        Ok(Frames { spots, end, hole, catalogue })
    }

    fn with_an_unknown_end(self) -> Last {
        Last { catalogue: self.catalogue, tail: Tail::Unknown(self.hole.unwrap_or(self.end)), known: None }
    }
}

/// The newest segment that begins with a whole frame.
fn newest_in_use(
    directory: &Directory,
    listing: &Listing,
    end: SegmentNumber,
) -> Result<Option<SegmentNumber>> {
    for (&number, &bytes) in listing.segments.range(..end).rev() {
        let mut reader = Reader::open(directory, Name::Segment(number), bytes)?;
        let header = reader.header(0).filter(|header| header.kind == Kind::Records);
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

/// Visits the whole frames from `start` on, in the segments before `before`. Returns where the next would begin.
pub(crate) fn walk(
    directory: &Directory,
    listing: &Listing,
    start: Spot,
    before: SegmentNumber,
    mut visit: impl FnMut(Found<'_>) -> Result<()>,
) -> Result<Spot> {
    let block_bytes = directory.block_bytes();
    let mut expected = start;
    for (&segment, &bytes) in listing.segments.range(start.segment..before.max(start.segment)) {
        let mut reader = Reader::open(directory, Name::Segment(segment), bytes)?;
        let mut offset = if segment == start.segment { start.offset } else { 0 };
        while offset < bytes {
            let spot = Spot { segment, offset };
            offset += block_bytes;
            let Some(header) = reader.header(spot.offset).filter(|it| it.kind.is_log_frame()) else {
                continue;
            };
            let Some(cells) = reader.cells(spot.offset, header) else { continue };
            if expected != spot {
                visit(Found::Hole { from: expected, to: spot })?;
            }
            if header.kind == Kind::Next {
                expected = Spot { segment: segment + 1, offset: 0 };
                break;
            }
            visit(Found::Frame(spot))?;
            visit_cells(&cells, spot, &mut visit)?;
            offset = spot.offset + header.frame_bytes().next_multiple_of(block_bytes);
            expected = Spot { segment, offset };
        }
    }
    Ok(expected)
}

pub(crate) fn visit_cells(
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
