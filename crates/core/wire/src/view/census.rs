//! How a root that was forced on finds out where the slots are.
//!
//! Its copy may have missed any number of moves, so it believes nothing of its own about slots:
//!
//! 1. It drops its moves, under way or done, and its orders to force homes on. Until step 4 it begins no move.
//! 2. Each home stops serving and logs a *seal*. From then on only the new map changes which slots it has.
//! 3. Each sealed home answers with its [`Holdings`]. The root waits for all of them, however long that takes.
//! 4. The root logs the map that the answers [yield](map_of), with a new entry for every slot.
//! 5. Each home logs what the map says of its slots, and serves again.
//!
//! A root that is forced on again begins again, and needs to know nothing of how far the last one got.

use serde::{Deserialize, Serialize};

use super::{Moved, SLOTS_PER_HOME, View};
use crate::ids::{HomeId, SlotId, Term};
use crate::time::Time;

/// A sealed home's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// The generation of the history whose seal the home has applied.
    pub sealed_in: u64,
    /// The home has written nothing later, and promised nothing about a later time.
    pub until: Time,
    /// One for each slot that the home has had, or was sent.
    pub claims: Vec<Claim>,
}

/// The last that a home has logged about a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The slot that it is about.
    pub slot: SlotId,
    /// The [number](Moved::number) of the move or of the map's entry. Numbers only rise, also from one history to the next.
    pub number: u64,
    /// How far that move got at this home.
    pub stage: Stage,
}

/// What a home has of a slot by one move. The better claim is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// It was sent some of the pages. That counts only if no home has any other claim.
    Arriving,
    /// The slot went to that home, and this one has no pages of worth.
    WentTo(HomeId),
    /// It gave the slot, and still has all the pages. The other home may have lost them.
    Kept,
    /// The slot became its own, and it has not given it up since.
    Held,
}

/// Each slot's home, given each home's claims in order: the latest claim wins, and the best among those of one move.
pub fn map_of(claims: &[&[Claim]]) -> Vec<HomeId> {
    let homes = claims.len() as HomeId;
    // No claim at all is left only if every home that knew of the slot was forced on without it.
    let mut best = Vec::from_iter((0..homes * SLOTS_PER_HOME).map(|slot| (None, slot % homes)));
    for (claimant, claims) in (0..).zip(claims) {
        for &Claim { slot, number, stage } in *claims {
            let home = if let Stage::WentTo(home) = stage { home } else { claimant };
            if let Some(best) = best.get_mut(slot as usize).filter(|_| home < homes) {
                *best = (Some((stage != Stage::Arriving, number, stage)), home).max(*best);
            }
        }
    }
    best.into_iter().map(|(_, home)| home).collect()
}

impl View {
    /// Step 1. What is left in `slots` means nothing until step 4.
    pub fn begin_census(&mut self) {
        self.forcing.is_in_census = true;
        self.forcing.pending.clear();
        self.forcing.sealed.clear();
        self.forcing.first_epoch = self.next_epoch;
        self.moves.clear();
        self.moved.clear();
    }

    /// Whether programs may talk to the home's leader of `term`. One from before the seal may go by a former root's map.
    pub fn trusts(&self, home: HomeId, term: Term) -> bool {
        self.forcing.sealed.get(&home).map_or(!self.forcing.is_in_census, |&sealed| term >= sealed)
    }

    /// Step 4. The new numbers outrank every claim from before, also one on a disk that comes back later.
    pub(crate) fn end_census(&mut self, slots: &[HomeId], since: Time) {
        if !std::mem::take(&mut self.forcing.is_in_census) {
            return;
        }
        let terms = self.homes.iter().map(|home| home.leader.map_or(0, |(_, term)| term));
        self.forcing.sealed = (0..).zip(terms).collect();
        for (slot, &home) in (0..).zip(slots) {
            self.slots[slot as usize] = home;
            self.moved.insert(slot, Moved { number: self.version, from: home, since });
        }
        self.map_version += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::Stage::{Arriving, Held, Kept, WentTo};
    use super::*;

    fn home_of_slot_1(claims: [Option<(u64, Stage)>; 3]) -> HomeId {
        let claims =
            claims.map(|it| Vec::from_iter(it.map(|(number, stage)| Claim { slot: 1, number, stage })));
        map_of(&claims.each_ref().map(Vec::as_slice))[1]
    }

    #[test]
    fn the_latest_claim_wins() {
        assert_eq!(home_of_slot_1([Some((7, Held)), Some((0, Held)), Some((5, Held))]), 0);
        assert_eq!(home_of_slot_1([Some((7, WentTo(2))), Some((5, Held)), None]), 2);
    }

    #[test]
    fn a_slot_in_mid_move_stays_with_its_old_home_while_that_has_the_pages() {
        assert_eq!(home_of_slot_1([Some((5, Held)), None, Some((7, Arriving))]), 0);
        assert_eq!(home_of_slot_1([Some((7, Kept)), Some((7, WentTo(2))), Some((7, Arriving))]), 0);
        assert_eq!(home_of_slot_1([Some((7, Held)), None, Some((7, Kept))]), 0);
    }

    #[test]
    fn a_slot_that_nobody_claims_goes_where_some_of_it_is_or_else_where_it_began() {
        assert_eq!(home_of_slot_1([None, None, Some((7, Arriving))]), 2);
        assert_eq!(home_of_slot_1([None, None, None]), 1);
        assert_eq!(home_of_slot_1([Some((7, WentTo(3))), None, None]), 1);
    }
}
