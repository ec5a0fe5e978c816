//! How much longer than usual a try keeps its locks before it is settled.
//!
//! In a cluster that is slow all over, settling on time would abort tries whose prepares are merely queued. So a coordinator whose commits
//! have been slow asks for more time. But its commits are also slow if only its own link is, and then everybody else would wait for its
//! locks. It cannot tell the two apart soon enough. A home hears from all of them, so it grants each no more than most are asking.

use std::time::Duration;

use holdfast_peers::lower_median;
use holdfast_wire::ids::Epoch;
use holdfast_wire::message::{Prepare, SETTLE_DELAY_STEP};
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use super::tries::Open;
use crate::host::Host;

/// The other homes' replication, their votes and the decision. Through cells each of the last two takes two hops or more.
const ROUND_TRIPS_TO_DECIDE: u32 = 4;

pub(super) struct Allowances {
    /// The [`Prepare::lag_steps`] that each coordinator last asked for, and when.
    asked: FxHashMap<Epoch, (u8, Now)>,
    /// Their median, as of the last tick. None if there were none.
    usual: Option<u8>,
    /// How long a try that is granted nothing waits, as of the last tick.
    pub usual_wait: Duration,
}

fn usual_wait(cx: &Host) -> Duration {
    cx.estimates.shorten(cx.shared.config.layout.timing.settle())
}

impl Allowances {
    pub fn new(cx: &Host) -> Allowances {
        Allowances { asked: FxHashMap::default(), usual: None, usual_wait: usual_wait(cx) }
    }

    /// What is granted of the prepare's [`Prepare::settle_delay`].
    #[inline]
    pub fn grant(&mut self, prepare: &Prepare, now: Now) -> u8 {
        self.asked.insert(prepare.key.epoch, (prepare.lag_steps, now));
        let excess = self.usual.map_or(0, |usual| prepare.lag_steps.saturating_sub(usual));
        prepare.settle_delay.saturating_sub(excess)
    }

    /// What the queues add to a try's wait, as they are now. Settling a try takes several times the messages that committing it does,
    /// so a cluster that settled the tries which are only queued would never get out of that.
    #[inline]
    pub fn for_queues(&self, open: &Open, cx: &Host) -> Duration {
        let of_links = cx.estimates.present_round_trip() * ROUND_TRIPS_TO_DECIDE;
        match (&open.settling, open.coordinator) {
            (Some(_), _) => {
                of_links.max(SETTLE_DELAY_STEP * self.usual.unwrap_or(0).into()).min(cx.timers.outage)
            }
            // The trips are made during the usual wait, and not after it.
            (None, Some(_)) => of_links.saturating_sub(self.usual_wait).min(cx.timers.stall),
            (None, None) => Duration::ZERO,
        }
    }

    /// Coordinators that wait for the slow one's locks send no prepares, so their last word counts for a good while.
    pub fn tick(&mut self, cx: &Host) {
        self.usual_wait = usual_wait(cx);
        self.asked.retain(|_, &mut (_, at)| cx.clock.now < at + cx.timers.give_up);
        self.usual = lower_median(self.asked.values().map(|&(steps, _)| steps));
    }
}
