//! Putting the map right after the root was forced on from a copy that had missed some moves.
//!
//! The homes still know of those moves. Once all have said what they know, the slot goes to the home that had it last:
//! the one that holds it by the latest move, or else the one that gave it up in that move and has kept its pages, or else
//! the one that any home says it went to. If none of those is left, it stays where the map has it.
//!
//! A home that is lost cannot say, and a forced home that lacks the same move serves the slot meanwhile. When the first is back,
//! one of two copies must go. Forcing gives up writes from before it and none from after, so a copy that has any of those stays.
//! So the home that the map names is asked first, whenever it may have served. That goes by the forcing which lost the move,
//! however often the root has been forced on since.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::ids::{HomeId, SlotId, Term};
use holdfast_wire::time::Time;
use holdfast_wire::view::forcing::FORCED_LEAP;
use holdfast_wire::view::{Change, Stray, StrayClaim, View};
use serde::{Deserialize, Serialize};

/// Where the stamps began each time that the root was forced on, as far as its log knows. By the generation of the history.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Forcings(BTreeMap<u64, Time>);

impl Forcings {
    pub fn note(&mut self, generation: u64, at: Time) {
        self.0.insert(generation, at);
    }

    pub fn last_at(&self) -> Time {
        self.0.last_key_value().map_or(Time::ZERO, |(_, &at)| at)
    }

    /// The generation and time of the forcing that lost the stray's move: the first after it. Moves' numbers leap at each.
    fn that_lost(&self, stray: &Stray) -> (u64, Time) {
        let later = self.0.range(stray.by_move / FORCED_LEAP + 1..).next();
        later.or(self.0.last_key_value()).map_or((0, Time::ZERO), |(&generation, &at)| (generation, at))
    }
}

#[derive(Debug, Default)]
pub struct Strays {
    /// Each home's last report, with the term of the leader that made it.
    heard: BTreeMap<HomeId, (Term, Vec<Stray>)>,
    /// These say nothing until the operator accepts another loss, so the other forced homes do not wait for them.
    lost: BTreeSet<HomeId>,
    /// For the contest of this version, when the slot was last written.
    answer: Option<(u64, Time)>,
}

impl Strays {
    /// From a home that is serving.
    pub fn hear(&mut self, home: HomeId, term: Term, strays: Vec<Stray>) {
        self.heard.insert(home, (term, strays));
    }

    pub fn hear_answer(&mut self, contest: u64, written_at: Time) {
        self.answer = self.answer.max(Some((contest, written_at)));
    }

    pub fn hear_of_losses(&mut self, homes: &[HomeId]) {
        self.lost.extend(homes);
    }

    /// Whether the home's last report is from the leader that the view shows. The view then knows if that one was forced on.
    pub fn has_heard_leader(&self, home: HomeId, view: &View) -> bool {
        let known = view.homes[home as usize].leader;
        self.heard.get(&home).zip(known).is_some_and(|((term, _), (_, known))| *term == known)
    }

    pub fn next_change(&self, view: &View, forcings: &Forcings, latest: Time) -> Option<Change> {
        let is_known = |home| self.heard.contains_key(&home) || self.lost.contains(&home);
        if !(0..view.homes.len() as HomeId).all(is_known) {
            return None;
        }
        // A home's own view may have been behind.
        let best = self
            .all()
            .filter(|(_, stray)| view.lacks_move(stray) && stray.claim != StrayClaim::Arriving)
            .max_by_key(|(_, stray)| (stray.by_move, stray.claim));
        match best {
            // A lost home may know of a later move, and may come back whole. So nothing is settled without it. A contest is
            // called off, to let its home serve meanwhile, unless that would also end the doubt that holds forced homes back.
            Some(_) if self.heard.len() < view.homes.len() => {
                let is_only_contested =
                    view.forcing.contested.is_some() && view.forcing.map_doubted_since.is_none();
                is_only_contested.then_some(Change::AllFound)
            }
            Some((reporter, stray)) => {
                let slot = stray.slot;
                let home = if let StrayClaim::WentTo(home) = stray.claim { home } else { reporter };
                let present = view.slots[slot as usize];
                let (lost_in, lost_at) = forcings.that_lost(stray);
                // The present home is asked, unless it cannot have served the slot since the move was lost.
                if home == present
                    || self.has_let_go(present, slot, view)
                    || view.has_held_back(present, lost_in)
                {
                    Some(Change::Found { slot, home, since: latest })
                } else {
                    self.contest(slot, home, lost_at, view, latest)
                }
            }
            None if view.forcing.is_map_in_doubt() => Some(Change::AllFound),
            None => self.unclaimed(view).map(|(slot, home)| Change::Found { slot, home, since: latest }),
        }
    }

    /// A slot that had left the home which the map names, and was on its way back. No home has a whole copy any more, so the
    /// part that has arrived is the best there is. Until it is told so, that home waits for the rest.
    fn unclaimed(&self, view: &View) -> Option<(SlotId, HomeId)> {
        let has_heard_all = self.heard.len() == view.homes.len();
        self.all()
            .find(|&(home, stray)| {
                has_heard_all && view.lacks_move(stray) && view.slots[stray.slot as usize] == home
            })
            .map(|(home, stray)| (stray.slot, home))
    }

    /// Whether the home knows that it lost the slot, in a move which the view lacks. Only its present leader's word
    /// counts, since it may have been forced on from a copy that does not know.
    fn has_let_go(&self, home: HomeId, slot: SlotId, view: &View) -> bool {
        let Some((_, strays)) = self.heard.get(&home) else { return false };
        let is_given_up = |it: &Stray| it.slot == slot && it.claim != StrayClaim::Held && view.lacks_move(it);
        self.has_heard_leader(home, view) && strays.iter().any(is_given_up)
    }

    fn all(&self) -> impl Iterator<Item = (HomeId, &Stray)> {
        self.heard.iter().flat_map(|(&home, (_, strays))| strays.iter().map(move |stray| (home, stray)))
    }

    fn contest(
        &self,
        slot: SlotId,
        claimant: HomeId,
        lost_at: Time,
        view: &View,
        since: Time,
    ) -> Option<Change> {
        let Some((_, version)) = view.forcing.contested.filter(|&(contested, _)| contested == slot) else {
            return Some(Change::Contested(slot));
        };
        let (_, written_at) = self.answer.filter(|&(answered, _)| answered == version)?;
        Some(Change::Found {
            slot,
            home: if written_at > lost_at { view.slots[slot as usize] } else { claimant },
            since,
        })
    }
}
