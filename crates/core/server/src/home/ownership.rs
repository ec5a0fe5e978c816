//! Which slots a home holds. This is replicated, so no stale view can make a home answer for a slot it gave away.
//!
//! A move cuts time at a stamp, `since`: the old home stays right about everything before it, and the new home is
//! right from then on. So a reader that began before the move finishes at the old home, with the old versions there.

use std::ops::Range;

use holdfast_wire::ids::{HomeId, SlotId};
use holdfast_wire::message::Shipment;
use holdfast_wire::space::{PAGES_PER_RUN, PageNo, slot_of};
use holdfast_wire::time::Time;
use holdfast_wire::view::SLOTS_PER_HOME;
use holdfast_wire::view::census::{Claim, Stage};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ownership {
    Never,
    /// This many parts of the shipment are in the pages.
    Arriving {
        shipment: Shipment,
        parts: u64,
    },
    Held {
        by_move: u64,
        since: Time,
    },
    /// It was held from `from` up to `since`. `kept`: the pages are still here, for readers of those times.
    Given {
        by_move: u64,
        /// The home that got it. A root that was forced on may have forgotten, and that home may not have heard.
        to: HomeId,
        from: Time,
        since: Time,
        kept: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnershipTable {
    home: HomeId,
    homes: u32,
    /// Only the slots that have been moved to or from this home.
    changed: FxHashMap<SlotId, Ownership>,
}

impl OwnershipTable {
    pub fn new(home: HomeId, homes: u32) -> OwnershipTable {
        OwnershipTable { home, homes, changed: FxHashMap::default() }
    }

    pub fn slot_count(&self) -> usize {
        (self.homes * SLOTS_PER_HOME) as usize
    }

    pub fn slot_of(&self, page: PageNo) -> SlotId {
        slot_of(page, self.slot_count())
    }

    pub fn has_page_in(&self, slot: SlotId, pages: &Range<PageNo>) -> bool {
        let first_run = pages.start / PAGES_PER_RUN;
        let slots = self.slot_count() as u64;
        let runs_ahead = (u64::from(slot) + slots - first_run % slots) % slots;
        first_run + runs_ahead < pages.end.div_ceil(PAGES_PER_RUN)
    }

    pub fn of_slot(&self, slot: SlotId) -> Ownership {
        match self.changed.get(&slot) {
            Some(&ownership) => ownership,
            None if slot % self.homes == self.home => Ownership::Held { by_move: 0, since: Time::ZERO },
            None => Ownership::Never,
        }
    }

    pub fn changed(&self) -> impl Iterator<Item = (SlotId, Ownership)> + '_ {
        self.changed.iter().map(|(&slot, &ownership)| (slot, ownership))
    }

    /// What the home tells a census.
    pub fn claims(&self) -> Vec<Claim> {
        let claims = (0..self.slot_count() as SlotId).filter_map(|slot| {
            let (number, stage) = match self.of_slot(slot) {
                Ownership::Never => return None,
                Ownership::Arriving { shipment, .. } => (shipment.by_move, Stage::Arriving),
                Ownership::Held { by_move, .. } => (by_move, Stage::Held),
                // One that only caught up with the map held the slot at no time, and has kept nothing of worth.
                Ownership::Given { by_move, from, since, kept: true, .. } if from < since => {
                    (by_move, Stage::Kept)
                }
                Ownership::Given { by_move, to, .. } => (by_move, Stage::WentTo(to)),
            };
            Some(Claim { slot, number, stage })
        });
        claims.collect()
    }

    pub fn set(&mut self, slot: SlotId, ownership: Ownership) {
        self.changed.insert(slot, ownership);
    }

    /// Counts the part in, if it is the next of the present shipment or the first of a later one.
    pub fn admit(&mut self, slot: SlotId, shipment: Shipment, part: u64) -> bool {
        let admitted = match self.of_slot(slot) {
            Ownership::Never => part == 0,
            Ownership::Arriving { shipment: present, parts } if present == shipment => part == parts,
            Ownership::Arriving { shipment: present, .. } => part == 0 && shipment.supersedes(&present),
            Ownership::Given { by_move, .. } => part == 0 && shipment.by_move > by_move,
            Ownership::Held { .. } => false,
        };
        if admitted {
            self.set(slot, Ownership::Arriving { shipment, parts: part + 1 });
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_has_the_slots_of_its_pages() {
        let ownership_table = OwnershipTable::new(0, 1);
        let round = ownership_table.slot_count() as u64 * PAGES_PER_RUN;
        for pages in [0..1, 15..17, 16..32, round - 1..round + 1, 3 * round + 20..4 * round, 5..2 * round] {
            for slot in 0..ownership_table.slot_count() as SlotId {
                let expected = pages.clone().any(|page| ownership_table.slot_of(page) == slot);
                assert_eq!(ownership_table.has_page_in(slot, &pages), expected, "slot {slot} in {pages:?}");
            }
        }
    }

    #[test]
    fn only_the_next_part_or_the_start_of_a_later_shipment_is_admitted() {
        let shipment = |by_move, attempt| Shipment { by_move, from: 1, term: 1, attempt };
        let arriving = Ownership::Arriving { shipment: shipment(5, 2), parts: 3 };
        let given = Ownership::Given { by_move: 5, to: 1, from: Time::ZERO, since: Time(1), kept: true };
        let held = Ownership::Held { by_move: 5, since: Time(1) };
        let offers = [(5, 1, 0), (5, 2, 0), (5, 2, 3), (5, 2, 4), (5, 3, 0), (5, 3, 3), (6, 1, 0), (6, 1, 1)];
        let admitted = |ownership| {
            let is_admitted = |&(by_move, attempt, part): &(u64, u64, u64)| {
                let mut ownership_table = OwnershipTable::new(0, 2);
                ownership_table.set(1, ownership);
                ownership_table.admit(1, shipment(by_move, attempt), part)
            };
            offers.into_iter().filter(is_admitted).collect::<Vec<_>>()
        };
        assert_eq!(admitted(Ownership::Never), [(5, 1, 0), (5, 2, 0), (5, 3, 0), (6, 1, 0)]);
        assert_eq!(admitted(arriving), [(5, 2, 3), (5, 3, 0), (6, 1, 0)]);
        assert_eq!(admitted(given), [(6, 1, 0)]);
        assert_eq!(admitted(held), []);
    }
}
