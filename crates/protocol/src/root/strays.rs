//! Putting the map right after the root was forced on from a copy that had missed some moves.
//!
//! The homes still know of those moves. Once all have said what they know, the slot goes to the home that had it last:
//! the one that holds it by the latest move, or else the one that gave it up in that move and has kept its pages, or else
//! the one that it was given to.

use std::collections::BTreeMap;

use crate::ids::HomeId;
use crate::message::{Stray, StrayClaim};
use crate::time::Time;
use crate::view::{Change, View};

#[derive(Debug, Default)]
pub struct Strays(BTreeMap<HomeId, Vec<Stray>>);

impl Strays {
    /// From a home that is serving.
    pub fn hear(&mut self, home: HomeId, strays: Vec<Stray>) {
        self.0.insert(home, strays);
    }

    pub fn next_change(&self, view: &View, latest: Time) -> Option<Change> {
        if self.0.len() < view.homes.len() {
            return None;
        }
        let all = self.0.iter().flat_map(|(&home, strays)| strays.iter().map(move |stray| (home, stray)));
        let is_whole = |stray: &Stray| {
            let purged = Stray { claim: StrayClaim::Purged, ..*stray };
            stray.claim != StrayClaim::Arriving || self.0.values().flatten().any(|other| *other == purged)
        };
        // A home's own view may have been behind.
        let (home, stray) = all
            .filter(|(_, stray)| view.lacks_move(stray) && is_whole(stray))
            .max_by_key(|(_, stray)| (stray.by_move, stray.claim))?;
        Some(Change::Found { slot: stray.slot, home, since: latest })
    }
}
