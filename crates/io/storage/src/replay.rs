//! Reads a directory back, changing nothing.
//!
//! The end record has the last [catalogue](crate::catalogue), which says what each group should have. Then each base is
//! handed over with its checkpoint, and a walk hands over the records after it. A hole ends the replay of those
//! groups that have records on both sides of it, or in it. They are reported as damaged, with what they should have had.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::disk::{ANY_ENTRY, FileId, LostRun, Record, Remains, Replay, spare_parts_of};
use holdfast_wire::ids::Position;
use holdfast_wire::{GroupId, checksum};

use crate::catalogue::{Base, Catalogue, Doubt, Spot};
use crate::checkpoint::{self, Salvage};
use crate::end;
use crate::error::Result;
use crate::names::{Directory, Listing, Name, SegmentNumber};
use crate::remnants;
use crate::scan::{self, Found, KnownEnd, Last, Tail};

pub(crate) struct Replayed {
    /// The damaged groups are set aside in it.
    pub catalogue: Catalogue,
    /// The file and offset at which each hole begins.
    pub holes: Vec<(String, u64)>,
    pub tail: Tail,
    /// Of the newest log, if its end is known.
    pub known: Option<KnownEnd>,
    /// Of each earlier log that was read and whose end is known, with the first segment of the log that follows it.
    pub earlier: Vec<(KnownEnd, SegmentNumber)>,
}

pub(crate) fn replay(directory: &Directory, listing: &Listing, into: &mut dyn Replay) -> Result<Replayed> {
    let Ending { last: Last { mut catalogue, tail, known }, outdated, earlier } =
        find_ending(directory, listing, SegmentNumber::MAX)?;
    if catalogue.doubt.is_some() {
        into.end_is_unknown();
        into.may_hide_entries();
    }

    let mut damaged = BTreeSet::new();
    let mut readable = BTreeSet::new();
    let mut lost_runs = BTreeMap::new();
    for (&group, base) in &catalogue.bases {
        into.record(Record::clone(&base.record));
        let salvage = match base.file() {
            _ if catalogue.forfeits.get(&group) == Some(&true) => Salvage::Nothing,
            None => Salvage::Whole,
            Some(file) => {
                read_checkpoint(directory, listing, group, file, lost_runs.entry(group).or_default(), into)?
            }
        };
        if salvage != Salvage::Whole || catalogue.forfeits.contains_key(&group) || outdated.contains(&group) {
            damaged.insert(group);
        }
        if salvage == Salvage::Nothing {
            into.checkpoint_damaged(group);
        } else {
            readable.insert(group);
        }
    }

    let mut holes = Vec::new();
    let mut skipped = Vec::new();
    let mut unbroken = readable.clone();
    // Each group leaves this at its last record.
    let mut unfinished = readable.clone();
    if let Some((_, oldest)) = catalogue.oldest() {
        let start = Spot { offset: 0, ..oldest.place.spot };
        let mut visit = |found: Found<'_>| {
            if let Found::Record(place, record) = &found
                && let Some(entry) = catalogue.loose_entry(*place, record)
                && !into.is_spoilt(entry)
            {
                into.loose_entry(record.group(), entry.clone());
            }
            // The catalogue has missed it if it lies behind an unknown end.
            if let Found::Record(place, record @ (Record::Halt { .. } | Record::FormerDispute { .. })) =
                &found
            {
                catalogue.note_halt(*place, record);
            }
            match found {
                Found::Frame(_) | Found::Catalogue(_) => {}
                Found::Hole { from, to } => {
                    holes.push((Name::Segment(from.segment).to_string(), from.offset));
                    skipped.push(from..to);
                    unbroken.retain(|group| !catalogue.bases[group].reaches_into(from..to));
                    for base in catalogue.bases.values_mut().filter(|base| base.place.spot < to) {
                        // The others would have it among their records as soon as they log another.
                        base.is_rotten = true;
                        base.last_hole = to.segment - u64::from(to.offset == 0);
                    }
                }
                Found::Record(place, record) if unbroken.contains(&record.group()) => {
                    let group = record.group();
                    let base = catalogue.bases.get_mut(&group).expect("it is readable");
                    if place.spot == base.last_spot {
                        unfinished.remove(&group);
                    }
                    if place > base.place && place.spot <= base.last_spot {
                        if let Record::Entry { entry, .. } = &record {
                            base.logged_bytes += entry.data.len() as u64;
                            if into.is_spoilt(entry) {
                                unbroken.remove(&group);
                                damaged.insert(group);
                                return Ok(());
                            }
                        }
                        if matches!(record, Record::Entry { .. } | Record::State { .. }) {
                            into.record(record);
                        }
                    }
                }
                Found::Record(..) => {}
            }
            Ok(())
        };
        let mut from = scan::walk(directory, listing, start, SegmentNumber::MAX, &mut visit)?;
        if let Tail::At(to) | Tail::Unknown(to) = tail
            && from < to
        {
            visit(Found::Hole { from, to })?;
            from = to;
        }
        if let Tail::Unknown(_) = tail {
            skipped.push(from..Spot { segment: SegmentNumber::MAX, offset: 0 });
        }
    }
    // These are never overwritten, so each start finds their entries anew.
    for stretch in skipped {
        for ((group, at), entry) in remnants::entries_in(directory, listing, stretch.clone())? {
            let is_ahead = |base: &Base| base.place.spot < stretch.end && at > base.outline.last;
            if catalogue.bases.get(&group).is_some_and(is_ahead) && !into.is_spoilt(&entry) {
                into.loose_entry(group, entry);
            }
        }
    }
    damaged.append(&mut unfinished);
    for (&group, (_, record)) in &catalogue.halts {
        if let Some(divergence) = record.divergence() {
            into.halted(group, divergence);
        }
    }

    for group in damaged {
        let is_outdated = outdated.contains(&group);
        let hidden = if is_outdated { ANY_ENTRY } else { Position::default() };
        let is_final = !is_outdated && !catalogue.forfeits.contains_key(&group);
        let lost_runs = lost_runs.remove(&group).filter(|_| readable.contains(&group)).unwrap_or_default();
        into.set_aside(group, Remains { lost_runs, ..catalogue.bases[&group].remains(hidden, is_final) });
        catalogue.set_aside(group);
    }
    if let Some(doubt) = &mut catalogue.doubt {
        // The whole groups go on in the new log.
        doubt.renewed.extend(catalogue.bases.keys());
    }
    Ok(Replayed { catalogue, holes, tail, known, earlier })
}

fn read_checkpoint(
    directory: &Directory,
    listing: &Listing,
    group: GroupId,
    file: FileId,
    lost_runs: &mut Vec<LostRun>,
    into: &mut dyn Replay,
) -> Result<Salvage> {
    let Some(&file_bytes) = listing.checkpoints.get(&file) else { return Ok(Salvage::Nothing) };
    let mut spares = BTreeMap::new();
    if let Some((&file, &file_bytes)) = listing.checkpoints.get_key_value(&spare_parts_of(file)) {
        checkpoint::read(directory, file, file_bytes, &BTreeMap::new(), |part| {
            if let checkpoint::Part::Intact(_, bytes) | checkpoint::Part::Spare(bytes) = part {
                spares.insert(checksum::sum(&bytes), bytes);
            }
        })?;
    }
    checkpoint::read(directory, file, file_bytes, &spares, |part| match part {
        checkpoint::Part::Intact(offset, bytes) => into.stored_chunk(group, file, offset, bytes),
        checkpoint::Part::Spare(bytes) => into.chunk(group, bytes),
        checkpoint::Part::Lost(run) => {
            into.pages_lost(group, run.pages.clone());
            lost_runs.push(run);
        }
    })
}

struct Ending {
    /// Nothing is set aside in its catalogue.
    last: Last,
    /// The groups that may have any later records behind an unknown end.
    outdated: BTreeSet<GroupId>,
    earlier: Vec<(KnownEnd, SegmentNumber)>,
}

/// What the log in the segments before `end` leaves of each group.
///
/// If an earlier start could not read the log's end, it began a new log behind it. The earlier log is then tried again,
/// since read errors pass, and it still speaks for each group that has had no new base since.
fn find_ending(directory: &Directory, listing: &Listing, end: SegmentNumber) -> Result<Ending> {
    let mut last = scan::last_catalogue(directory, listing, end)?;
    let catalogue = &mut last.catalogue;
    catalogue.bases.append(&mut catalogue.aside);
    let mut outdated = BTreeSet::new();
    let mut earlier = Vec::new();
    if let Some(Doubt { before, renewed }) = catalogue.doubt.clone().filter(|doubt| doubt.before < end) {
        let old = find_ending(directory, listing, before)?;
        let Catalogue { bases, forfeits, doubt, halts, .. } = old.last.catalogue;
        let is_inherited = |group: &GroupId| !renewed.contains(group);
        catalogue.bases.retain(|group, _| !is_inherited(group));
        catalogue.bases.extend(bases.into_iter().filter(|(group, _)| is_inherited(group)));
        for (group, is_wrong) in forfeits.into_iter().filter(|(it, _)| is_inherited(it)) {
            *catalogue.forfeits.entry(group).or_default() |= is_wrong;
        }
        for (place, record) in halts.values() {
            catalogue.note_halt(*place, record);
        }
        outdated.extend(old.outdated.into_iter().filter(is_inherited));
        earlier = old.earlier;
        earlier.extend(old.last.known.map(|known| (known, before)));
        if doubt.is_none() {
            catalogue.doubt = None;
        }
    }
    if let Tail::Unknown(from) = last.tail {
        let newest = listing.segments.range(..end).next_back().map(|(&number, _)| number);
        let before =
            from.segment.max(newest.max(end::newest_log(listing, end)).unwrap_or(0)) + scan::GAP_BETWEEN_LOGS;
        catalogue.doubt = Some(Doubt { before, renewed: BTreeSet::new() });
        outdated.extend(catalogue.bases.keys());
    }
    Ok(Ending { last, outdated, earlier })
}
