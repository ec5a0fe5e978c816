//! The low-water mark below which homes may forget their commits.
//!
//! A home keeps a commit's record for as long as another participant might ask about it. Each home reports a mark, below which it has
//! no undecided try. The least of those is safe for all, and goes back to them in the pulses.

use std::collections::BTreeMap;

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::Settled;
use holdfast_wire::time::{Now, Time};

use super::State;
use crate::host::Host;

#[derive(Debug)]
pub(super) struct Marks {
    elected_at: Now,
    /// Each home's highest mark, and when it last moved or was fully up to date.
    settled_below: BTreeMap<HomeId, (Time, Now)>,
    /// Their sum, as of the last tick.
    settled: Settled,
}

impl Marks {
    pub fn new(now: Now) -> Marks {
        Marks { elected_at: now, settled_below: BTreeMap::new(), settled: Settled::default() }
    }

    pub fn hear(&mut self, home: HomeId, settled_below: Time, latest: Time, cx: &Host) {
        let mark = self.settled_below.entry(home).or_default();
        if settled_below > mark.0 || settled_below >= latest {
            *mark = (mark.0.max(settled_below), cx.clock.now);
        }
    }

    /// Whether the home has a leader that gets its tries decided.
    pub fn is_served(&self, home: HomeId, cx: &Host) -> bool {
        self.settled_below.get(&home).is_some_and(|&(_, at)| cx.clock.now < at + cx.timers.stall)
    }

    /// A home whose mark has been stuck for a while is named apart, so that it holds back only its own tries.
    pub fn sum_up_settled(&mut self, state: &State, cx: &Host) {
        let timeout = cx.shared.config.layout.timing.settle() * 2;
        let mut below = None;
        let mut stragglers = Vec::new();
        for home in 0..state.view.homes.len() as HomeId {
            let (mark, moved_at) =
                self.settled_below.get(&home).copied().unwrap_or((Time::ZERO, self.elected_at));
            if cx.clock.now > moved_at + timeout {
                stragglers.push((home, mark));
            } else {
                below = Some(below.map_or(mark, |below: Time| below.min(mark)));
            }
        }
        self.settled = Settled { below: below.unwrap_or_default(), stragglers };
    }

    pub fn settled(&self) -> &Settled {
        &self.settled
    }
}
