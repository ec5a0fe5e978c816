//! When busy links send.
//!
//! A gateway can afford only so many packets a second, so a busy link sends once in each *period*. If all gateways did that at
//! moments of their own, an envelope would wait for up to a period at every hop. So they share a timetable. The links of the grid's
//! first dimension leave at the start of the period, those of the next a little later, and so on, and log entries leave after the last.
//! An envelope then crosses the whole grid and is replicated within one period.
//!
//! A gateway with packets to spare is *quiet*, and sends everything at once.
//!
//! The timetable goes by a clock that the cluster shares: each message batch shows its sender's, and whoever is behind catches up. Only
//! speed depends on it.

use std::time::Duration;

use holdfast_wire::knobs;
use holdfast_wire::time::Now;

/// How many periods' unused packets a gateway saves up, or may owe.
const SAVED_PERIODS: u32 = 4;

/// One step of the timetable, which comes round once in each period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Departures {
    period_us: u64,
    /// Added to the node's own clock, it makes the departures fall on multiples of the period.
    shift_us: u64,
}

impl Departures {
    /// The first departure after `at`.
    pub fn after(self, at: Now) -> Now {
        let at_us = at.as_micros() as u64;
        Now::from_micros(at_us + self.period_us - (at_us + self.shift_us) % self.period_us)
    }
}

#[derive(Debug, Default)]
pub struct Timetable {
    /// How far the shared clock is ahead of this node's.
    ahead_us: u64,
    /// When the packets sent so far are paid for.
    paid_at: Now,
}

impl Timetable {
    pub fn clock_us(&self, now: Now) -> u64 {
        now.as_micros() as u64 + self.ahead_us
    }

    pub fn hear(&mut self, clock_us: u64, now: Now) {
        self.ahead_us = self.ahead_us.max(clock_us.saturating_sub(now.as_micros() as u64));
    }

    pub fn period(&self) -> Duration {
        Duration::from_micros(knobs::get(knobs::PERIOD_US))
    }

    pub fn departures(&self, stage: u32) -> Option<Departures> {
        let period_us = knobs::get(knobs::PERIOD_US);
        let ahead_us = if knobs::get(knobs::OWN_PHASE) > 0 { 0 } else { self.ahead_us };
        let into_us = (u64::from(stage) * knobs::get(knobs::GAP_US)).checked_rem(period_us)?;
        Some(Departures { period_us, shift_us: ahead_us % period_us + period_us - into_us })
    }

    pub fn is_quiet(&self, now: Now) -> bool {
        self.paid_at <= now
    }

    pub fn note_packet(&mut self, now: Now) {
        let saved = self.period() * SAVED_PERIODS;
        let cost = Duration::from_micros(knobs::get(knobs::QUIET_US));
        self.paid_at = (self.paid_at.max(now.saturating_sub(saved)) + cost).min(now + saved);
    }
}
