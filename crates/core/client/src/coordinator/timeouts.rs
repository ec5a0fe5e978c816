//! How long a coordinator waits for an answer before it does something about it.
//!
//! Whatever it does costs messages or aborts a try. With fixed times, a cluster that is slow because it is swamped would
//! get more of both just when it can least afford them, and stay swamped. So each time grows with the *lag*: how long
//! commits have lately taken. Commits wait for no other section, so the lag tells of the machines and not of contention. Where
//! commits are quick, each time follows from the cluster's [`Timers`].

use std::time::Duration;

use holdfast_wire::message::SETTLE_DELAY_STEP;
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

use super::congestion::Queues;

/// How many commits the moving mean remembers, roughly.
const COMMITS_IN_MEAN: u32 = 64;
/// When one machine's stall ends, hundreds of slow commits end together, and say nothing of the next ones. So within each
/// half of a stall a commit counts as at most this many times the lag at its start.
const RISE_TIMES: u32 = 3;
/// It is also how much longer the locks of a silent compute node may last, so P6 bounds it.
const MOST_EXTRA_BEFORE_SETTLING: Duration = Duration::from_secs(1);

pub struct Timeouts {
    timers: Timers,
    lag: Duration,
    /// Follows from the lag. Every prepare needs it.
    alive_for: Duration,
    cap: Duration,
    cap_until: Now,
    /// One home among many hardly shows in the lag.
    pub queues: Queues,
}

fn alive_for(lag: Duration, timers: &Timers) -> Duration {
    (lag * 6).max(timers.failover * 2)
}

impl Timeouts {
    pub fn new(timers: Timers) -> Timeouts {
        Timeouts {
            timers,
            lag: Duration::ZERO,
            alive_for: alive_for(Duration::ZERO, &timers),
            cap: Duration::ZERO,
            cap_until: Now::ZERO,
            queues: Queues::default(),
        }
    }

    #[inline]
    pub fn timers(&self) -> &Timers {
        &self.timers
    }

    pub fn note_commit(&mut self, took: Duration, now: Now) {
        if now >= self.cap_until {
            self.cap = (self.lag * RISE_TIMES).clamp(self.timers.retry, self.timers.outage);
            self.cap_until = now + self.timers.stall / 2;
        }
        self.lag = (self.lag * (COMMITS_IN_MEAN - 1) + took.min(self.cap)) / COMMITS_IN_MEAN;
        self.alive_for = alive_for(self.lag, &self.timers);
    }

    /// A commit would have taken no less. Without this, a cluster so swamped that no try gets through its reads would seem quick.
    #[inline]
    pub fn note_read(&mut self, took: Duration, now: Now) {
        if took > self.lag {
            self.note_commit(took, now);
        }
    }

    pub fn lag(&self) -> Duration {
        self.lag
    }

    fn lags(&self, count: u32, least: Duration) -> Duration {
        (self.lag * count).max(least)
    }

    /// A request that is unanswered for this long raises the question of who leads.
    pub fn suspect_after(&self) -> Duration {
        self.lags(3, self.timers.retry)
    }

    pub fn probe_every(&self) -> Duration {
        self.lags(2, self.timers.failover / 5)
    }

    /// A leader counts as alive for this long after its last word.
    #[inline]
    pub fn alive_for(&self) -> Duration {
        self.alive_for
    }

    /// A try that has waited this long for a silent group stands aside.
    pub fn stalled_after(&self) -> Duration {
        self.lags(4, self.timers.retry * 3)
    }

    pub fn first_resend(&self) -> Duration {
        self.lags(4, self.timers.failover.max(self.queues.longest) * 2)
    }

    /// Long enough for a failover at the slowest, and for finding the new leader.
    pub fn longest_resend(&self) -> Duration {
        self.timers.outage * 2
    }

    /// A home's word that a read is queued holds until that would have been repeated.
    pub fn queued_for(&self) -> Duration {
        self.longest_resend() + self.timers.stall
    }

    /// How long optional questions may keep their caller waiting.
    pub fn for_optional(&self) -> Duration {
        self.lags(3, self.timers.late_heartbeat() + self.queues.longest * 2)
    }

    pub fn ask_for_stamp_again(&self) -> Duration {
        self.lags(1, self.timers.late_heartbeat())
    }

    pub fn ask_witness_again(&self) -> Duration {
        self.lags(2, self.timers.failover)
    }

    /// A try counts as in flight for this long at most.
    pub fn turn(&self) -> Duration {
        self.lags(8, self.timers.retry + self.queues.longest * 4)
    }

    /// How many [`SETTLE_DELAY_STEP`]s later than `usual` a try is to be settled.
    pub fn steps_before_settling(&self, usual: Duration) -> u8 {
        let extra =
            (self.lag * 6).max(self.queues.longest * 3).saturating_sub(usual).min(MOST_EXTRA_BEFORE_SETTLING);
        // A home whose own machines are punctual shortens the usual wait in this proportion, unless it is asked for more.
        let shortest = usual.mul_f32(self.timers.failover.div_duration_f32(self.timers.stall));
        let needs_usual = (self.lag * 4).max(self.queues.longest * 3) > shortest;
        (extra.div_duration_f32(SETTLE_DELAY_STEP) as u8).max(needs_usual.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_that_take_a_good_part_of_a_homes_shortest_wait_ask_for_more() {
        let ms = Duration::from_millis;
        let steps = [30, 50].map(|took| {
            let mut timeouts = Timeouts::new(Timers::new(ms(200)));
            (0..1000).for_each(|at| timeouts.note_commit(ms(took), ms(at)));
            timeouts.steps_before_settling(ms(400))
        });
        assert_eq!(steps, [0, 1]);
    }

    #[test]
    fn a_burst_of_slow_commits_hardly_delays_settling_but_lasting_slowness_does() {
        let ms = Duration::from_millis;
        let mut timeouts = Timeouts::new(Timers::new(ms(200)));
        let extra = |timeouts: &Timeouts| SETTLE_DELAY_STEP * timeouts.steps_before_settling(ms(400)).into();
        (0..1000).for_each(|at| timeouts.note_commit(ms(20), ms(at)));
        (0..600).for_each(|nth| timeouts.note_commit(ms(1000), ms(2000 + nth / 10)));
        assert!(extra(&timeouts) <= ms(200));
        (2100..3000).for_each(|at| timeouts.note_commit(ms(1000), ms(at)));
        assert!(extra(&timeouts) >= ms(900));
    }
}
