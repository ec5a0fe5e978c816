//! The coordinator's sense of time.
//!
//! A process can be paused at any moment, and wake up to find that its clock has leapt. Deadlines pass all the same, and a try that
//! finds that it slept through one is retried. But a commit that was in doubt would stay so though its answer is at hand, and records
//! that were promised for two minutes would go before the program had a chance to ask. So such a commit gets a grace period, and
//! retention is measured in time spent awake.
//!
//! No request has a timer of its own. While any is outstanding, a periodic *sweep* looks for those that are late.

use std::time::Duration;

use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

use super::timeouts::Timeouts;

/// A sweep visits every open request. This is how closely a program's timeouts are kept.
const SWEEP_EVERY: Duration = Duration::from_millis(15);
/// Rounds are a beat apart at most, so a gap this long means that the process was paused.
const PAUSE: Duration = Duration::from_secs(1);

pub struct Clock {
    now: Now,
    /// Time spent running. It never gains more than [`PAUSE`] in one step.
    awake: Now,
    /// When the last pause ended.
    woke_at: Option<Now>,
    /// At most [`SWEEP_EVERY`] after the last sweep.
    next_sweep: Now,
    pub timeouts: Timeouts,
    /// The cluster refuses this process's key, so every deadline counts as passed.
    pub is_hopeless: bool,
}

impl Clock {
    pub fn new(timers: Timers, now: Now) -> Clock {
        Clock {
            now,
            awake: Now::ZERO,
            woke_at: None,
            next_sweep: now,
            timeouts: Timeouts::new(timers),
            is_hopeless: false,
        }
    }

    #[inline]
    pub fn timers(&self) -> &Timers {
        self.timeouts.timers()
    }

    #[inline]
    pub fn set(&mut self, now: Now) {
        if now == self.now {
            return;
        }
        let step = now.saturating_sub(self.now);
        self.awake += step.min(PAUSE);
        if step > PAUSE {
            self.woke_at = Some(now);
        }
        self.now = now;
    }

    #[inline]
    pub fn now(&self) -> Now {
        self.now
    }

    /// What is promised to be kept for some time goes by this, since `now` may leap ahead.
    #[inline]
    pub fn awake(&self) -> Now {
        self.awake
    }

    #[inline]
    pub fn since(&self, then: Now) -> Duration {
        self.now.saturating_sub(then)
    }

    #[inline]
    pub fn has_passed(&self, deadline: Now) -> bool {
        deadline <= self.now || self.is_hopeless
    }

    /// Time that the process slept through says nothing of the cluster, which gets as long to answer as after a failover.
    pub fn was_just_paused(&self) -> bool {
        self.woke_at.is_some_and(|at| self.now < at + self.timeouts.longest_resend())
    }

    /// A moment within the last pause, if that has just ended. Threads wake in any order, so it is well before the end.
    pub fn asleep_at(&self) -> Option<Now> {
        self.woke_at.filter(|_| self.was_just_paused()).map(|at| at.saturating_sub(PAUSE / 2))
    }

    /// Whether what began at `since` was interrupted by a pause, and the cluster has hardly had time to answer afterwards.
    #[inline]
    pub fn is_in_grace(&self, since: Now) -> bool {
        self.asleep_at().is_some_and(|at| since < at)
    }

    pub fn next_sweep(&self) -> Now {
        self.next_sweep
    }

    /// Something has changed that waiting requests should not be slow to notice.
    pub fn sweep_now(&mut self) {
        self.next_sweep = self.now;
    }

    /// Whether a sweep is due. If so, the next one is scheduled.
    #[inline]
    pub fn begin_sweep(&mut self) -> bool {
        let is_due = self.now >= self.next_sweep;
        if is_due {
            self.next_sweep = self.now + SWEEP_EVERY;
        }
        is_due
    }

    #[cfg(test)]
    pub fn stay_awake_for(&mut self, time: Duration) {
        self.awake += time;
    }
}
