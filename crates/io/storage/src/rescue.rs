//! Saves what it can of the log's last frame, if that is not whole.
//!
//! It may be torn, but it may as well have been flushed, acknowledged and then damaged. Nothing tells which. So each intact entry
//! that continues its group's log is kept, as if it had come alone. That is right either way: a leader's entries of one term
//! follow each other, so the log is still a beginning of that leader's.
//!
//! The other intact entries are kept as loose ones. Another replica may have the entries that lead up to them.
//!
//! The log also records the last entry of each group that the frame may have held, since another disk may have lost the same.

use std::collections::BTreeSet;

use holdfast_wire::disk::Record;

use crate::buffer::Buffer;
use crate::catalogue::{Catalogue, Spot};
use crate::error::{Doing, Result, unless_full};
use crate::frame::{Kind, Reader};
use crate::ledger::Segment;
use crate::manifest::Lasts;
use crate::names::{Directory, Listing, Name};
use crate::remnants::Remnants;

/// The frame that is to take the damaged one's place.
pub(crate) struct Rescue {
    pub catalogue: Catalogue,
    pub records: Vec<Record>,
    /// A copy that begins here or later destroys nothing.
    pub free_offset: u64,
}

impl Rescue {
    /// `None` if nothing at `end` is worth keeping.
    pub fn of(catalogue: &Catalogue, end: Spot, remnants: &Remnants) -> Option<Rescue> {
        Rescue::with(records_for(remnants, catalogue, true), catalogue, end, remnants)
    }

    /// The same for a full disk, where it must wait while the node runs. No entry joins a log, since the replay does not find it there.
    /// `None` if there are remnants in the next segment, which no power loss leaves and which would pass for a spare.
    pub fn for_later(catalogue: &Catalogue, end: Spot, remnants: &Remnants) -> Option<Rescue> {
        Rescue::with(records_for(remnants, catalogue, false), catalogue, end, remnants)
            .filter(|_| remnants.end_in(end.segment + 1) == 0)
    }

    fn with(records: Vec<Record>, catalogue: &Catalogue, end: Spot, remnants: &Remnants) -> Option<Rescue> {
        let free_offset = remnants.end_in(end.segment);
        (!records.is_empty()).then(|| Rescue { catalogue: catalogue.clone(), records, free_offset })
    }
}

/// What is left behind `end`, where the log seems to end.
pub(crate) fn remnants_behind(directory: &Directory, listing: &Listing, end: Spot) -> Result<Remnants> {
    // The frame that ended the segment may be damaged too.
    Remnants::find(directory, listing, end..Spot { segment: end.segment + 2, offset: 0 })
}

/// Erases the manifests that torn frames and a rescue's copy have left behind the log's `end`, which has been rescued and marked.
/// One could otherwise speak for a later frame in the same place, and would name the wrong entries.
pub(crate) fn erase_leftovers(
    directory: &Directory,
    segment: Segment,
    end: u64,
    mark_bytes: u64,
) -> Result<()> {
    let name = Name::Segment(segment.number);
    let block_bytes = directory.block_bytes();
    let mut reader = Reader::open(directory, name, segment.bytes)?;
    let mut blocks = BTreeSet::new();
    // The mark has just been written, so it may be refused only for the moment.
    let behind_mark = end + mark_bytes;
    let mut offset = end;
    while let Some((start, header)) = reader.next_header(offset) {
        offset = start + 1;
        if header.kind == Kind::Manifest {
            blocks.insert(start - start % block_bytes);
        }
    }
    // Any of these may hold one, and may be given again later.
    blocks.extend(reader.refused_blocks().filter(|&block| block >= behind_mark));
    if blocks.is_empty() {
        return Ok(());
    }
    let mut zeros = Buffer::default();
    zeros.resize(block_bytes as usize);
    let mut file = directory.open(name)?;
    for block in blocks {
        unless_full(file.write(block, &zeros).doing("write", name))?;
    }
    file.flush().doing("flush", name)
}

/// The entries that are ahead of their group's log, and then what each log may still lack.
fn records_for(remnants: &Remnants, catalogue: &Catalogue, may_join: bool) -> Vec<Record> {
    let mut lasts: Lasts = catalogue.bases.iter().map(|(&group, base)| (group, base.outline.last)).collect();
    let mut records = Vec::new();
    for (&(group, at), entry) in &remnants.entries {
        let Some(last) = lasts.get_mut(&group).filter(|last| at > **last) else { continue };
        let entry = entry.clone();
        if may_join && at == last.next() {
            *last = at;
            records.push(Record::Entry { group, entry });
        } else {
            records.push(Record::Loose { group, entry });
        }
    }
    for (group, last) in lasts {
        let lost = remnants.may_have_held(group);
        if lost > last && Some(&lost) > catalogue.torn.get(&group) {
            records.push(Record::Torn { group, last: Some(lost) });
        }
    }
    records
}
