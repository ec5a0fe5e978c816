//! When busy links send.
//!
//! A gateway can afford only so many packets a second, so a busy link sends once in each *period*. If each gateway did that at
//! moments of its own, an envelope would wait for up to a period at every hop. So they share a timetable. The links of the grid's
//! first dimension leave at the start of the period, those of the next one step later, and so on, and log entries leave after the last.
//! An envelope then crosses the whole grid and is replicated within one period. Links within a machine leave at every step.
//!
//! ```text
//!   step   0               1                2             3           0
//!          | along the row | along the column | log entries | flushes   | votes, along the row ...
//! ```
//!
//! Where a hop takes longer than such a step, the steps spread out over the period, and replication runs on into the next.
//!
//! A gateway with packets to spare is *quiet*, and sends everything at once. So does a link that had nothing to send at its last departure.
//!
//! The timetable goes by a clock that the cluster shares: each message batch shows its sender's, and whoever is behind catches up. So two
//! neighbours differ by no more than the quickest packet between them takes. Only speed depends on that clock.

use std::time::Duration;

use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

use super::pace::Debt;

/// What replication takes of each period: in packets, and in steps.
const REPLICATION_PACKETS: u32 = 4;
const REPLICATION_STEPS: u32 = 2;
/// A gateway is quiet while sending everything at once takes under one in so many of the packets that it can afford.
const QUIET_SHARE: u32 = 2;
/// How many periods' unused packets a gateway saves up, or may owe.
const SAVED_PERIODS: u32 = 4;
/// A slow network makes the period at most so many times what its packets need.
const MOST_STRETCH: u32 = 4;

/// One step of the timetable, which comes round once in each period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Departures {
    period_us: u64,
    /// Added to the node's own clock, it makes the departures fall on multiples of the period.
    shift_us: u64,
}

impl Departures {
    /// At each multiple of the period, by a clock that is so far `ahead` of the node's own.
    #[inline]
    pub(super) fn every(period: Duration, ahead: Duration) -> Departures {
        Departures { period_us: period.as_micros() as u64, shift_us: ahead.as_micros() as u64 }
    }

    pub(super) fn period(self) -> Duration {
        Duration::from_micros(self.period_us)
    }

    /// The departure that is at most half a period from `at`.
    pub fn nearest(self, at: Now) -> Now {
        self.after(at.saturating_sub(self.period() / 2))
    }

    /// The first departure after `at`.
    #[inline]
    pub fn after(self, at: Now) -> Now {
        let at_us = at.as_micros() as u64;
        Now::from_micros(at_us + self.period_us - (at_us + self.shift_us) % self.period_us)
    }
}

/// A node's copy of the timetable. Until it has a period and a packet interval, nothing waits.
#[derive(Debug, Default)]
pub struct Timetable {
    /// How far the shared clock is ahead of this node's.
    ahead_us: u64,
    /// The same for the whole cluster.
    period: Duration,
    dimensions: u32,
    /// This node's usual one to other machines.
    round_trip: Duration,
    /// This machine can afford one packet in this time.
    packet_interval: Option<Duration>,
    /// At the rate of a quiet gateway.
    allowance: Debt,
}

impl Timetable {
    pub(crate) fn new(dimensions: u32) -> Timetable {
        Timetable { dimensions, ..Timetable::default() }
    }

    /// Takes the driver's measure of how often this machine can afford a packet.
    pub fn set_packet_interval(&mut self, interval: Duration) {
        self.packet_interval = Some(interval);
    }

    /// Takes the period that the root has chosen from the gateways' wishes.
    pub fn set_period(&mut self, period: Duration) {
        self.period = period;
    }

    pub(crate) fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    pub(crate) fn period(&self) -> Duration {
        self.period
    }

    /// The period that would suit this gateway: long enough to afford a packet on each link, and for the steps' hops to be made. A
    /// network that is swamped thereby gets fewer and fuller packets. Once it sends no more than a quiet gateway may, a round trip
    /// counts only by half.
    pub(crate) fn wish(&self, links: usize, round_trip: Duration, timers: &Timers) -> Option<Duration> {
        let for_packets = self.packet_interval? * (links as u32 + REPLICATION_PACKETS);
        let period =
            (for_packets * QUIET_SHARE).clamp(for_packets + round_trip / 2, for_packets + round_trip);
        Some(period.min(for_packets * MOST_STRETCH).min(timers.tick))
    }

    pub(crate) fn clock_us(&self, now: Now) -> u64 {
        (now.as_micros() as u64).saturating_add(self.ahead_us)
    }

    pub(crate) fn hear(&mut self, clock_us: u64, now: Now) {
        self.ahead_us = self.ahead_us.max(clock_us.saturating_sub(now.as_micros() as u64));
    }

    pub(crate) fn departures(&self, step: u32) -> Option<Departures> {
        let period_us = self.step_us() * self.steps();
        let into_us = self.hop_us() * u64::from(step);
        Some(Departures { period_us, shift_us: self.ahead_us.checked_rem(period_us)? + period_us - into_us })
    }

    /// For the links that are not the grid's, such as those within the machine.
    pub(crate) fn every_step(&self) -> Option<Departures> {
        Some(Departures { period_us: self.step_us(), shift_us: self.ahead_us.checked_rem(self.step_us())? })
    }

    /// From one step to the next. A packet that takes longer makes its envelopes wait for a whole period, so this leaves time for half as
    /// much again as the usual hop, as far as the grid can still be crossed in one period.
    fn hop_us(&self) -> u64 {
        let longest_us = self.step_us() * self.steps() / u64::from(self.dimensions.max(1));
        (self.round_trip.as_micros() as u64 * 3 / 4).clamp(self.step_us(), longest_us)
    }

    fn steps(&self) -> u64 {
        (self.dimensions + REPLICATION_STEPS).into()
    }

    fn step_us(&self) -> u64 {
        self.period.as_micros() as u64 / self.steps()
    }

    pub(crate) fn is_quiet(&self, now: Now) -> bool {
        self.allowance.left(now).is_zero()
    }

    /// Whether a gateway that sent so many packets in this time would stay quiet.
    pub(crate) fn can_spare(&self, packets: u32, within: Duration) -> bool {
        self.packet_interval.is_some_and(|interval| interval * QUIET_SHARE * packets < within)
    }

    pub(crate) fn note_packet(&mut self, now: Now) {
        let saved = self.period * SAVED_PERIODS;
        let cost = self.packet_interval.unwrap_or_default() * QUIET_SHARE;
        self.allowance.add(cost, saved, saved, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timetable() -> Timetable {
        let mut timetable = Timetable::new(2);
        timetable.set_packet_interval(Duration::from_micros(100));
        timetable.set_period(Duration::from_millis(4));
        timetable
    }

    #[test]
    fn nodes_that_started_at_different_times_leave_together() {
        let (old, mut young) = (timetable(), timetable());
        let age = Duration::from_micros(7_654_321);
        let now = Now::from_millis(50);
        young.hear(old.clock_us(now + age), now);
        for step in 0..3 {
            let next = |it: &Timetable, at| it.departures(step).unwrap().after(at);
            assert_eq!(next(&young, now) + age, next(&old, now + age));
            assert_eq!(next(&old, now + age).as_micros() % 4000, u128::from(step) * 1000);
        }
    }

    #[test]
    fn a_slow_network_lengthens_the_period_by_less_once_the_packets_are_few() {
        let timers = Timers::new(Duration::from_millis(200));
        let wish = |round_trip_us| {
            timetable().wish(16, Duration::from_micros(round_trip_us), &timers).unwrap().as_micros()
        };
        assert_eq!([1000, 3000, 6000, 20_000].map(wish), [3000, 4000, 5000, 8000]);
    }

    #[test]
    fn steps_leave_time_for_a_hop_and_stay_within_the_period() {
        let steps_us = |round_trip_us| {
            let mut timetable = timetable();
            timetable.set_round_trip(Duration::from_micros(round_trip_us));
            [0, 1, 2].map(|step| timetable.departures(step).unwrap().after(Now::ZERO).as_micros())
        };
        assert_eq!(
            [400, 2000, 9000].map(steps_us),
            [[4000, 1000, 2000], [4000, 1500, 3000], [4000, 2000, 4000]]
        );
    }

    #[test]
    fn a_gateway_is_busy_only_while_it_sends_over_half_of_what_it_can_afford() {
        let is_quiet_after = |gap_us: u64| {
            let mut timetable = timetable();
            let end = Now::from_micros(gap_us * 10_000);
            (1..=10_000).for_each(|packet| timetable.note_packet(Now::from_micros(gap_us * packet)));
            [timetable.is_quiet(end), timetable.is_quiet(end + Duration::from_millis(16))]
        };
        assert_eq!(is_quiet_after(210), [true, true]);
        assert_eq!(is_quiet_after(190), [false, true]);
    }
}
