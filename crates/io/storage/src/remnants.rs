//! What is left in a stretch of the log that cannot be replayed, and what that proves about the rest of it.
//!
//! There is one rule. The stretch is **accounted for** if frames of known content follow each other from its start, to beyond the last
//! header or signature in it and up to the [floor](crate::floor), and the disk gives the block behind them and all of any later log. Then it held no entry but those that these frames name.
//! Otherwise it may have held any.
//!
//! A frame's content is known from either of its [manifests](crate::manifest), or from its header if all its records are intact.

use std::collections::BTreeMap;
use std::ops::Range;

use holdfast_wire::GroupId;
use holdfast_wire::disk::{ANY_ENTRY, Entry, Record};
use holdfast_wire::ids::Position;
use xxhash_rust::xxh3::Xxh3Default;

use crate::catalogue::{Catalogue, Spot};
use crate::error::{Error, Result};
use crate::frame::{HEADER_BYTES, Header, Kind, Reader};
use crate::manifest::{Lasts, Manifest, raise};
use crate::names::{Directory, Listing, Name, SegmentNumber};
use crate::scan::take;

#[derive(Default)]
pub(crate) struct Remnants {
    /// The intact ones.
    pub entries: BTreeMap<(GroupId, Position), Entry>,
    /// The last entry of each group that is intact or named.
    named: Lasts,
    /// Where each frame of known content begins, and where the next would.
    known_frames: BTreeMap<Spot, Spot>,
    last_header: Option<Spot>,
    /// Where the last intact entry or manifest ends, in each segment that has one.
    ends: BTreeMap<SegmentNumber, u64>,
    /// Where the frames of known content end, not counting a mark.
    known_end: Option<Spot>,
    /// The block behind those frames is gone, with its file or with the file's end.
    pub is_cut_short: bool,
    is_accounted_for: bool,
}

fn is_refused(directory: &Directory, spot: Spot, segment_bytes: u64) -> Result<bool> {
    let mut reader = Reader::open(directory, Name::Segment(spot.segment), segment_bytes)?;
    Ok(reader.header(spot.offset).is_none() && reader.was_refused(spot.offset..spot.offset + 1))
}

/// Behind a mark.
const NOWHERE: Spot = Spot { segment: SegmentNumber::MAX, offset: 0 };

impl Remnants {
    /// It searches every byte, since any header may be lost.
    pub fn find(directory: &Directory, listing: &Listing, stretch: Range<Spot>) -> Result<Remnants> {
        let Range { start, end } = stretch;
        let mut remnants = Remnants::default();
        let gap = listing.gap_after(start.segment);
        let mut is_marked = false;
        let mut may_hide_a_log = false;
        for (&segment, &bytes) in
            listing.segments.range(start.segment..).take_while(|(segment, _)| **segment <= end.segment)
        {
            let from = if segment == start.segment { start.offset } else { 0 };
            let to = if segment == end.segment { end.offset } else { bytes };
            let mut reader = Reader::open(directory, Name::Segment(segment), bytes)?;
            // A frame that had been flushed would have overwritten it.
            is_marked |= segment == start.segment && reader.has_mark(from);
            if is_marked && segment < gap {
                continue;
            }
            remnants.search(&mut reader, segment, from..to, directory.block_bytes())?;
            may_hide_a_log |= segment > gap && from < to && reader.was_refused(from..to);
        }
        let mut unknown = start;
        remnants.known_end = Some(start);
        while let Some(&next) = remnants.known_frames.get(&unknown) {
            remnants.known_end = Some(if next == NOWHERE { unknown } else { next });
            unknown = next;
        }
        let bytes = listing.segments.get(&unknown.segment).copied().unwrap_or(0);
        remnants.is_cut_short = unknown != NOWHERE && bytes < unknown.offset + directory.block_bytes();
        let may_hide_a_frame =
            remnants.is_cut_short || unknown != NOWHERE && is_refused(directory, unknown, bytes)?;
        remnants.is_accounted_for =
            remnants.last_header < Some(unknown) && !may_hide_a_frame && !may_hide_a_log;
        Ok(remnants)
    }

    /// The log is known to have gone that far.
    pub fn reaching(self, floor: Spot) -> Remnants {
        Remnants { is_accounted_for: self.is_accounted_for && self.known_end >= Some(floor), ..self }
    }

    /// The last entry of the group that the stretch may have held.
    pub fn may_have_held(&self, group: GroupId) -> Position {
        if self.is_accounted_for { self.named.get(&group).copied().unwrap_or_default() } else { ANY_ENTRY }
    }

    /// Whether it may have held entries of a group that the catalogue before it does not have.
    pub fn may_hide_a_group(&self, catalogue: &Catalogue) -> bool {
        !self.is_accounted_for || self.named.keys().any(|&group| catalogue.get(group).is_none())
    }

    /// A write at this offset or later destroys no entry or manifest.
    pub fn end_in(&self, segment: SegmentNumber) -> u64 {
        self.ends.get(&segment).copied().unwrap_or(0)
    }

    fn search(
        &mut self,
        reader: &mut Reader,
        segment: SegmentNumber,
        within: Range<u64>,
        block_bytes: u64,
    ) -> Result<()> {
        let spot = |offset| Spot { segment, offset };
        let behind = |start: u64, frame_bytes: u64| spot(start + frame_bytes.next_multiple_of(block_bytes));
        // The last frame whose header is intact, and the headers of the intact records since.
        let mut frame: Option<(u64, Header)> = None;
        let mut cell_headers = Xxh3Default::new();
        // The start and the length of the last frame that a header or a manifest has told of.
        let mut extent: Option<(u64, u64)> = None;
        let mut offset = within.start;
        while let Some((start, header)) = reader.first_header_in(offset..within.end) {
            offset = start + 1;
            self.last_header = Some(spot(start));
            match header.kind {
                Kind::Records | Kind::Anew => {
                    frame = Some((start, header));
                    extent = Some((start, header.frame_bytes()));
                    cell_headers.reset();
                }
                Kind::Manifest | Kind::Cell => {
                    let Some(mut payload) = reader.payload(start, header) else { continue };
                    offset = start + header.frame_bytes();
                    self.ends.insert(segment, offset);
                    if header.kind == Kind::Manifest {
                        let manifest = Manifest::decode(payload)
                            .ok_or_else(|| Error::Undecodable(Name::Segment(segment).to_string()))?;
                        let first = start.saturating_sub(manifest.offset_in_frame);
                        // Otherwise it is left over from a torn frame, whose beginning has been overwritten since.
                        if extent.is_none_or(|last| last == (first, manifest.frame_bytes) || last.0 < first) {
                            extent = Some((first, manifest.frame_bytes));
                            self.known_frames.insert(spot(first), behind(first, manifest.frame_bytes));
                        }
                        manifest.lasts.into_iter().for_each(|(group, at)| raise(&mut self.named, group, at));
                        continue;
                    }
                    while !payload.is_empty() {
                        self.note(take(&mut payload, segment)?);
                    }
                    cell_headers.update(reader.bytes(start, HEADER_BYTES as u64).expect("it was just read"));
                }
                Kind::Mark | Kind::Next | Kind::Catalogue | Kind::Chunk | Kind::Aid | Kind::Seal => {}
            }
            if let Some((first, header)) = frame.take_if(|(_, it)| it.has_sum(cell_headers.digest())) {
                self.known_frames.insert(spot(first), behind(first, header.frame_bytes()));
            }
        }
        for start in within.step_by(block_bytes as usize) {
            let Some(kind) = reader.begun_frame(start) else { continue };
            self.last_header = self.last_header.max(Some(spot(start)));
            // These have no records, so their kind is all that there is to know.
            match kind {
                Kind::Next => {
                    _ = self.known_frames.insert(spot(start), Spot { segment: segment + 1, offset: 0 })
                }
                Kind::Mark => _ = self.known_frames.insert(spot(start), NOWHERE),
                _ => {}
            }
        }
        Ok(())
    }

    fn note(&mut self, record: Record) {
        match record {
            Record::Entry { group, entry } | Record::Loose { group, entry } => {
                raise(&mut self.named, group, entry.at);
                self.entries.insert((group, entry.at), entry);
            }
            Record::Base { group, at, .. } if at.index > 0 => raise(&mut self.named, group, at),
            Record::Torn { group, last: Some(last) } => raise(&mut self.named, group, last),
            _ => {}
        }
    }
}
