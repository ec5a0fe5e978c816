//! What a frame of the log says of itself, apart from its records.
//!
//! A catalogue tells only of the frames before it. So if the last frame is damaged, or the catalogue behind a damaged one is, nothing
//! else would tell which entries are gone. Each frame therefore has its manifest twice: right behind its header, and at its very end.

use std::collections::BTreeMap;

use holdfast_wire::GroupId;
use holdfast_wire::disk::Record;
use holdfast_wire::ids::Position;

/// The payload begins with the cell's offset in its frame and the frame's length, which are known only when the frame is finished.
pub(crate) const EXTENT_BYTES: usize = 8;

/// The last entry of each group that has any.
pub(crate) type Lasts = BTreeMap<GroupId, Position>;

pub(crate) fn raise(lasts: &mut Lasts, group: GroupId, at: Position) {
    let last = lasts.entry(group).or_default();
    *last = at.max(*last);
}

pub(crate) fn lasts_of<'a>(records: impl Iterator<Item = &'a Record>) -> Lasts {
    let mut lasts = Lasts::new();
    for record in records {
        match *record {
            Record::Entry { group, ref entry } | Record::Loose { group, ref entry } => {
                raise(&mut lasts, group, entry.at)
            }
            // The files that had its entries are about to go.
            Record::Base { group, at, .. } if at.index > 0 => raise(&mut lasts, group, at),
            // Its frame takes the place of the one that had the entry.
            Record::Torn { group, last: Some(last) } => raise(&mut lasts, group, last),
            _ => {}
        }
    }
    lasts
}

pub(crate) struct Manifest {
    /// From the frame's start to this copy's header.
    pub offset_in_frame: u64,
    /// Without its padding.
    pub frame_bytes: u64,
    pub lasts: Lasts,
}

impl Manifest {
    pub fn encode_extent(offset_in_frame: usize, frame_bytes: usize) -> [u8; EXTENT_BYTES] {
        let narrow = |number| u32::try_from(number).expect("batches are far below 4 GiB").to_le_bytes();
        let mut extent = [0; EXTENT_BYTES];
        extent[..4].copy_from_slice(&narrow(offset_in_frame));
        extent[4..].copy_from_slice(&narrow(frame_bytes));
        extent
    }

    pub fn decode(payload: &[u8]) -> Option<Manifest> {
        let (offset_in_frame, rest) = payload.split_first_chunk()?;
        let (frame_bytes, lasts) = rest.split_first_chunk()?;
        Some(Manifest {
            offset_in_frame: u32::from_le_bytes(*offset_in_frame).into(),
            frame_bytes: u32::from_le_bytes(*frame_bytes).into(),
            lasts: postcard::from_bytes(lasts).ok()?,
        })
    }
}
