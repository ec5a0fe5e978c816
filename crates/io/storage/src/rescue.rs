//! Saves what it can of the log's last frame, if that is not whole.
//!
//! It may be torn, but it may as well have been flushed, acknowledged and then damaged. Nothing tells which. So each intact entry
//! that continues its group's log is kept, as if it had come alone. That is right either way: a leader's entries of one term
//! follow each other, so the log is still a beginning of that leader's.
//!
//! The other intact entries are kept as loose ones. Another replica may have the entries that lead up to them.
//!
//! The log also records the last entry of each group that the frame may have held, since another disk may have lost the same.

use std::collections::VecDeque;
use std::sync::Arc;

use holdfast_wire::disk::Record;
use parking_lot::Mutex;

use crate::catalogue::{Catalogue, Spot};
use crate::error::Result;
use crate::ledger::{Ledger, Segment};
use crate::log::{Head, Log};
use crate::manifest::Lasts;
use crate::names::{Directory, Listing};
use crate::remnants::Remnants;

pub(crate) enum Rescue {
    Needless,
    Written,
    /// The disk is full. The damaged frame is the only copy, so it must not be overwritten.
    NoRoom,
}

/// Writes those records as a whole frame at `end`, where the log seems to end.
pub(crate) fn rescue(
    directory: &Directory,
    listing: &Listing,
    catalogue: &Catalogue,
    end: Spot,
) -> Result<Rescue> {
    // The frame that ended the segment may be damaged too.
    let remnants = Remnants::find(directory, listing, end..Spot { segment: end.segment + 2, offset: 0 })?;
    let records = records_for(&remnants, catalogue);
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
    log.back_up(&records, remnants.end_in(end.segment))?;
    log.append(0, records);
    Ok(if log.flush()?.is_some() { Rescue::Written } else { Rescue::NoRoom })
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
