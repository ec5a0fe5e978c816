//! Reads a directory back, changing nothing.
//!
//! A short walk from the newest catalogue finds each group's last base. A second walk, from the oldest of
//! those, hands over each base, its checkpoint, and the records after it. A hole may have held any group's
//! records, so it ends the replay of every group whose base came before it.

use std::collections::BTreeSet;

use holdfast_protocol::GroupId;
use holdfast_protocol::disk::{Record, Replay};

use crate::checkpoint;
use crate::error::Result;
use crate::ledger::Catalogue;
use crate::names::{Directory, Listing, Name};
use crate::scan::{self, Found, Tail};

#[derive(Default)]
pub(crate) struct Replayed {
    /// The groups that the replay was told of, damaged ones too.
    pub catalogue: Catalogue,
    /// Groups that were here, but whose base is unreadable.
    pub absent: Vec<GroupId>,
    /// The file and offset at which each hole begins.
    pub holes: Vec<(String, u64)>,
    /// `None` if there is no segment.
    pub tail: Option<Tail>,
}

pub(crate) fn replay(directory: &Directory, listing: &Listing, into: &mut dyn Replay) -> Result<Replayed> {
    let Some(&lowest) = listing.segments.keys().next() else { return Ok(Replayed::default()) };
    let (first, in_use, mut last_bases) = match scan::newest_catalogue(directory, listing)? {
        Some((segment, catalogue)) => (segment, segment, catalogue),
        None => (lowest, u64::MAX, Catalogue::default()),
    };
    scan::walk(directory, listing, first, in_use, |found| {
        if let Found::Record(place, record) = found {
            last_bases.note(place, &record);
        }
        Ok(())
    })?;

    let first = last_bases.oldest().map_or(first, |(_, base)| base.place.segment.min(first));
    let mut replayed = Replayed::default();
    let mut whole = BTreeSet::new();
    let tail = scan::walk(directory, listing, first, in_use, |found| {
        let (place, record) = match found {
            Found::Record(place, record) => (place, record),
            Found::Hole { segment, offset } => {
                replayed.holes.push((Name::Segment(segment).to_string(), offset));
                for group in std::mem::take(&mut whole) {
                    into.log_damaged(group);
                }
                return Ok(());
            }
        };
        let group = record.group();
        match record {
            Record::Base { file, .. } if last_bases.0.get(&group).is_some_and(|base| base.place == place) => {
                replayed.catalogue.note(place, &record);
                into.record(record);
                let sound = match file.map(|file| (file, listing.checkpoints.get(&file))) {
                    None => true,
                    Some((_, None)) => false,
                    Some((file, Some(&bytes))) => {
                        checkpoint::read(directory, file, bytes, |chunk| into.chunk(group, chunk))?
                    }
                };
                if sound {
                    whole.insert(group);
                } else {
                    into.checkpoint_damaged(group);
                }
            }
            Record::State { .. } | Record::Entry { .. } if whole.contains(&group) => {
                replayed.catalogue.note(place, &record);
                into.record(record);
            }
            _ => {}
        }
        Ok(())
    })?;
    replayed.tail = Some(tail);
    replayed.absent =
        last_bases.0.into_keys().filter(|group| !replayed.catalogue.0.contains_key(group)).collect();
    Ok(replayed)
}
