//! Reads a directory back, changing nothing.
//!
//! A short walk finds the last [catalogue](crate::catalogue), which says what each group should have. Then each base is
//! handed over with its checkpoint, and a second walk hands over the records after it. A hole ends the replay of those
//! groups that have records on both sides of it, or in it. They are reported as damaged, with what they should have had.

use std::collections::BTreeSet;

use holdfast_wire::GroupId;
use holdfast_wire::disk::{FileId, Record, Replay};

use crate::catalogue::{Base, Catalogue, Doubt, Spot};
use crate::checkpoint::{self, Salvage};
use crate::error::Result;
use crate::floor;
use crate::manifest::{Lasts, raise};
use crate::names::{Directory, Listing, Name, SegmentNumber};
use crate::remnants::Remnants;
use crate::scan::{self, Found, Tail};

pub(crate) struct Replayed {
    /// The damaged groups are set aside in it.
    pub catalogue: Catalogue,
    /// The file and offset at which each hole begins.
    pub holes: Vec<(String, u64)>,
    pub tail: Tail,
}

/// `last` is the whole log's [`scan::last_catalogue`]. `unwritten` are the records of a rescue that waits for room.
pub(crate) fn replay(
    directory: &Directory,
    listing: &Listing,
    last: (Option<Catalogue>, Tail),
    unwritten: &[Record],
    into: &mut dyn Replay,
) -> Result<Replayed> {
    let Ending { mut catalogue, tail, outdated, may_hide_a_group, .. } =
        find_ending(directory, listing, SegmentNumber::MAX, floor::found_in(listing), last)?;
    if catalogue.doubt.is_some() {
        into.end_is_unknown();
    }
    if may_hide_a_group {
        into.may_hide_entries();
    }

    for record in unwritten {
        if let Record::Torn { group, last: Some(last) } = *record {
            raise(&mut catalogue.torn, group, last);
        }
    }
    for (&group, &last) in &catalogue.torn {
        into.torn(group, last);
    }

    let mut damaged = BTreeSet::new();
    let mut readable = BTreeSet::new();
    for (&group, base) in &catalogue.bases {
        into.record(base.record.clone());
        let salvage = match base.file() {
            _ if catalogue.forfeits.get(&group) == Some(&true) => Salvage::Nothing,
            None => Salvage::Whole,
            Some(file) => read_checkpoint(directory, listing, group, file, into)?,
        };
        if salvage != Salvage::Whole
            || catalogue.forfeits.contains_key(&group)
            || outdated.contains_key(&group)
        {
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
    let mut unfinished = readable;
    if let Some((_, oldest)) = catalogue.oldest() {
        let walked =
            scan::walk(directory, listing, oldest.place.spot.segment..SegmentNumber::MAX, |found| {
                if let Found::Record(place, record) = &found
                    && let Some(entry) = catalogue.loose_entry(*place, record)
                {
                    into.loose_entry(record.group(), entry.clone());
                }
                match found {
                    Found::Catalogue(_) => {}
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
                            }
                            if matches!(
                                record,
                                Record::Entry { .. } | Record::State { .. } | Record::Origin { .. }
                            ) {
                                into.record(record);
                            }
                        }
                    }
                    Found::Record(..) => {}
                }
                Ok(())
            })?;
        // The frames' end may be in plain sight, and the log's still unknown: no catalogue tells what a hole before it held.
        if let (Tail::Unknown(from), _) | (Tail::At(from), Tail::Unknown(_)) = (walked, tail) {
            skipped.push(from..Spot { segment: SegmentNumber::MAX, offset: 0 });
        }
    }
    // These are never overwritten, so each start finds their entries anew.
    for stretch in skipped {
        for ((group, at), entry) in Remnants::find(directory, listing, stretch.clone())?.entries {
            let is_ahead = |base: &Base| base.place.spot < stretch.end && at > base.outline.last;
            if catalogue.bases.get(&group).is_some_and(is_ahead) {
                into.loose_entry(group, entry);
            }
        }
    }
    for record in unwritten {
        if let Record::Loose { group, entry } = record {
            into.loose_entry(*group, entry.clone());
        }
    }
    damaged.append(&mut unfinished);

    for group in damaged {
        let hidden = outdated.get(&group).copied();
        let is_final = hidden.is_none() && !catalogue.forfeits.contains_key(&group);
        into.set_aside(group, catalogue.bases[&group].remains(hidden.unwrap_or_default(), is_final));
        catalogue.set_aside(group);
    }
    if let Some(doubt) = &mut catalogue.doubt {
        // The whole groups go on in the new log.
        doubt.renewed.extend(catalogue.bases.keys());
    }
    Ok(Replayed { catalogue, holes, tail })
}

fn read_checkpoint(
    directory: &Directory,
    listing: &Listing,
    group: GroupId,
    file: FileId,
    into: &mut dyn Replay,
) -> Result<Salvage> {
    let Some(&file_bytes) = listing.checkpoints.get(&file) else { return Ok(Salvage::Nothing) };
    checkpoint::read(directory, file, file_bytes, |part| match part {
        checkpoint::Part::Intact(bytes) => into.chunk(group, bytes),
        checkpoint::Part::Lost(pages) => into.pages_lost(group, pages),
    })
}

struct Ending {
    /// Nothing is set aside in it.
    catalogue: Catalogue,
    tail: Tail,
    /// The groups that may have later records in a part of the log that cannot be read, and the last entry that may be among them.
    outdated: Lasts,
    /// That part may also have entries of a group that the catalogue does not.
    may_hide_a_group: bool,
    /// It is an earlier log, and ends with a frame that no start has rescued. That may have the only copy of a loose entry.
    has_damaged_last_frame: bool,
}

/// What the log in the segments before `end` leaves of each group.
///
/// If an earlier start could not read the log's end, it began a new log behind it. The earlier log is then tried again,
/// since read errors pass, and it still speaks for each group that has had no new base since.
fn find_ending(
    directory: &Directory,
    listing: &Listing,
    end: SegmentNumber,
    floor: Spot,
    (found, tail): (Option<Catalogue>, Tail),
) -> Result<Ending> {
    let mut catalogue = found.unwrap_or_default();
    catalogue.bases.append(&mut catalogue.aside);
    let mut outdated = Lasts::new();
    let mut may_hide_a_group = false;
    if let Some(Doubt { before, floor, renewed }) = catalogue.doubt.clone().filter(|doubt| doubt.before < end)
    {
        let earlier = directory.read_steadily(|| {
            find_ending(
                directory,
                listing,
                before,
                floor,
                scan::last_catalogue(directory, listing, before, floor)?,
            )
        })?;
        let is_inherited = |group: &GroupId| !renewed.contains(group);
        catalogue.bases.retain(|group, _| !is_inherited(group));
        catalogue.bases.extend(earlier.catalogue.bases.into_iter().filter(|(group, _)| is_inherited(group)));
        for (group, is_wrong) in earlier.catalogue.forfeits.into_iter().filter(|(it, _)| is_inherited(it)) {
            *catalogue.forfeits.entry(group).or_default() |= is_wrong;
        }
        for (group, last) in earlier.catalogue.torn.into_iter().filter(|(it, _)| is_inherited(it)) {
            raise(&mut catalogue.torn, group, last);
        }
        outdated.extend(earlier.outdated.into_iter().filter(|(it, _)| is_inherited(it)));
        may_hide_a_group = earlier.may_hide_a_group;
        if earlier.catalogue.doubt.is_none() && !earlier.has_damaged_last_frame {
            catalogue.doubt = None;
        }
    }
    let mut has_damaged_last_frame = false;
    let behind = |from: Spot| Remnants::find(directory, listing, from..Spot { segment: end, offset: 0 });
    match tail {
        Tail::Unknown(from) => {
            let last = listing.segments.range(..end).next_back().map_or(0, |(&number, _)| number);
            // The gap shows that the new log's segments are no spares of this one, even if they cannot be read.
            let before = last.max(from.segment).max(floor.segment) + 2;
            catalogue.doubt = Some(Doubt { before, floor, renewed: BTreeSet::new() });
            let remnants = behind(from)?.reaching(floor);
            for &group in catalogue.bases.keys() {
                raise(&mut outdated, group, remnants.may_have_held(group));
            }
            may_hide_a_group |= remnants.may_hide_a_group(&catalogue);
        }
        // No start has rescued an earlier log's last frame.
        Tail::At(from) if end != SegmentNumber::MAX => {
            let remnants = behind(from)?;
            // A start in the new log may have vouched for a first base in it, which raised no floor of this one.
            has_damaged_last_frame = remnants.may_hide_a_group(&catalogue);
            may_hide_a_group |= has_damaged_last_frame;
            for (&group, base) in &catalogue.bases {
                if remnants.may_have_held(group) > base.outline.last {
                    raise(&mut catalogue.torn, group, remnants.may_have_held(group));
                    has_damaged_last_frame = true;
                }
            }
        }
        Tail::At(_) | Tail::Unused => {}
    }
    Ok(Ending { catalogue, tail, outdated, may_hide_a_group, has_damaged_last_frame })
}
