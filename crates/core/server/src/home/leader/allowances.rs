//! How much longer than usual a try keeps its locks before it is settled.
//!
//! In a cluster that is slow all over, settling on time would abort tries whose prepares are merely queued. So a coordinator whose commits
//! have been slow asks for more time. But its commits are also slow if only its own link is, and then everybody else would wait for its
//! locks. It cannot tell the two apart soon enough. A home hears from all of them, so it grants each no more than most are asking.

use std::time::Duration;

use holdfast_peers::lower_median;
use holdfast_wire::ids::Epoch;
use holdfast_wire::message::Prepare;
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use crate::host::Host;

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

    /// Coordinators that wait for the slow one's locks send no prepares, so their last word counts for a good while.
    pub fn tick(&mut self, cx: &Host) {
        self.usual_wait = usual_wait(cx);
        self.asked.retain(|_, &mut (_, at)| cx.clock.now < at + cx.timers.give_up);
        self.usual = lower_median(self.asked.values().map(|&(steps, _)| steps));
    }
}
