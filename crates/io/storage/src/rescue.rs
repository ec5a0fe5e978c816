//! Saves what it can of the log's last frame, if that is not whole.
//!
//! It may be torn, but it may as well have been flushed, acknowledged and then damaged. Nothing tells which. So each intact entry
//! that continues its group's log is kept, as if it had come alone. That is right either way: a leader's entries of one term
//! follow each other, so the log is still a beginning of that leader's.
//!
//! The other intact entries are kept as loose ones. Another replica may have the entries that lead up to them.
//!
//! The log also records the last entry of each group that the frame may have held, since another disk may have lost the same.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use holdfast_wire::disk::Record;
use parking_lot::Mutex;

use crate::buffer::Buffer;
use crate::catalogue::{Catalogue, Spot};
use crate::error::{Doing, Result, unless_full};
use crate::frame::{Kind, Reader};
use crate::ledger::{Ledger, Segment};
use crate::log::{Head, Log};
use crate::manifest::Lasts;
use crate::names::{Directory, Listing, Name};
use crate::remnants::Remnants;

pub(crate) enum Rescue {
    Needless,
    Written,
    /// The disk is full. The damaged frame is the only copy, so it must not be overwritten.
    NoRoom,
}

/// What is left behind `end`, where the log seems to end.
pub(crate) fn remnants_behind(directory: &Directory, listing: &Listing, end: Spot) -> Result<Remnants> {
    // The frame that ended the segment may be damaged too.
    Remnants::find(directory, listing, end..Spot { segment: end.segment + 2, offset: 0 })
}

/// Writes what is worth keeping of them as a whole frame at `end`.
pub(crate) fn rescue(
    directory: &Directory,
    listing: &Listing,
    catalogue: &Catalogue,
    end: Spot,
    remnants: &Remnants,
) -> Result<Rescue> {
    let records = records_for(remnants, catalogue);
    if records.is_empty() {
        return Ok(Rescue::Needless);
    }
    let segment = Segment { number: end.segment, bytes: listing.segments[&end.segment] };
    let catalogue = catalogue.clone();
    tracing::info!("the log's last frame is not whole; keeping the entries that are");
    let mut head = Head::open(directory, segment, end.offset)?;
    // No frame is written until the one before it is flushed.
    head.flush()?;
    let written = VecDeque::from([segment]);
    let ledger = Ledger { catalogue, written, head_offset: end.offset, ..Ledger::default() };
    let mut log = Log::new(directory.clone(), Arc::new(Mutex::new(ledger)), Some(head), false);
    // The new frame overwrites the entries, and may be torn in its turn.
    if !log.back_up(&records, remnants.end_in(end.segment))? {
        return Ok(Rescue::NoRoom);
    }
    log.append(0, records);
    Ok(if log.flush()?.is_some() { Rescue::Written } else { Rescue::NoRoom })
}

/// Erases the manifests that torn frames and a rescue's copy have left behind the log's `end`, which has been rescued and marked.
/// One could otherwise speak for a later frame in the same place, and would name the wrong entries.
pub(crate) fn erase_leftovers(
    directory: &Directory,
    listing: &Listing,
    end: Spot,
    mark_bytes: u64,
) -> Result<()> {
    let name = Name::Segment(end.segment);
    let block_bytes = directory.block_bytes();
    let mut reader = Reader::open(directory, name, listing.segments[&end.segment])?;
    let mut blocks = BTreeSet::new();
    // The mark has just been written, so it may be refused only for the moment.
    let behind_mark = end.offset + mark_bytes;
    let mut offset = end.offset;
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
fn records_for(remnants: &Remnants, catalogue: &Catalogue) -> Vec<Record> {
    let mut lasts: Lasts = catalogue.bases.iter().map(|(&group, base)| (group, base.outline.last)).collect();
    let mut records = Vec::new();
    for (&(group, at), entry) in &remnants.entries {
        let Some(last) = lasts.get_mut(&group).filter(|last| at > **last) else { continue };
        let entry = entry.clone();
        if at == last.next() {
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
