//! What is left where the log cannot be replayed: in a hole, and behind its end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use holdfast_wire::GroupId;
use holdfast_wire::disk::{Entry, Record};
use holdfast_wire::ids::Position;

use crate::buffer::Buffer;
use crate::catalogue::Spot;
use crate::error::{Doing, Result, unless_full};
use crate::frame::{Kind, Reader};
use crate::names::{Directory, Listing, Name};
use crate::scan::take;

/// The intact entries in the stretch. It searches every byte, since any header may be lost.
pub(crate) fn entries_in(
    directory: &Directory,
    listing: &Listing,
    Range { start, end }: Range<Spot>,
) -> Result<BTreeMap<(GroupId, Position), Entry>> {
    let mut entries = BTreeMap::new();
    for (&segment, &bytes) in listing.segments.range(start.segment..=end.segment) {
        let mut offset = if segment == start.segment { start.offset } else { 0 };
        let to = if segment == end.segment { end.offset } else { bytes };
        let mut reader = Reader::open(directory, Name::Segment(segment), bytes)?;
        while let Some((at, header)) = reader.first_header_in(offset..to) {
            offset = at + 1;
            let Some(mut payload) = reader.frame(at, Kind::Cell) else { continue };
            offset = at + header.frame_bytes();
            if let Record::Entry { group, entry } | Record::Loose { group, entry } =
                take(&mut payload, segment)?
            {
                entries.insert((group, entry.at), entry);
            }
        }
    }
    Ok(entries)
}

/// The blocks behind a log's known end, in its segment, that have part of a frame or that the disk refuses.
pub(crate) fn leftovers_behind(
    directory: &Directory,
    listing: &Listing,
    end: Spot,
) -> Result<Vec<(Name, u64)>> {
    let Some(&bytes) = listing.segments.get(&end.segment) else { return Ok(Vec::new()) };
    let name = Name::Segment(end.segment);
    let mut reader = Reader::open(directory, name, bytes)?;
    let mut blocks = BTreeSet::new();
    let mut offset = end.offset;
    while let Some((start, _)) = reader.next_header(offset) {
        offset = start + 1;
        blocks.insert(start - start % directory.block_bytes());
    }
    blocks.extend(reader.refused_blocks());
    Ok(blocks.into_iter().map(|block| (name, block)).collect())
}

/// Zeroes blocks that were never reported, so that what one start has gone on without does not turn up at the next.
/// Those that the disk is too full for are returned.
pub(crate) fn erase(directory: &Directory, blocks: &[(Name, u64)]) -> Result<Vec<(Name, u64)>> {
    let mut zeros = Buffer::default();
    zeros.resize(directory.block_bytes() as usize);
    let mut left = Vec::new();
    for of_one_file in blocks.chunk_by(|one, other| one.0 == other.0) {
        let name = of_one_file[0].0;
        let mut file = match directory.open(name) {
            Err(error) if error.is_missing_file() => continue,
            opened => opened?,
        };
        for &(_, offset) in of_one_file {
            if unless_full(file.write(offset, &zeros).doing("write", name))?.is_none() {
                left.push((name, offset));
            }
        }
        file.flush().doing("flush", name)?;
    }
    Ok(left)
}
