//! Whether this process limps: its stamps take far longer to come than the other programs' do.
//!
//! A busy line serves one section for each round trip of whoever has the turn. One late program would set the pace for all, and so
//! would a late executor. So a process that limps passes its calls on, and takes no place in line. Its sections that keep losing wait, and
//! one now and then is given the right to claim.

use std::time::Duration;

use holdfast_peers::Delay;
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

/// A section that claims holds its lines for some three round trips, and its earlier tries for two. At this pace that is an eighth
/// of the time.
const ROUND_TRIPS_BETWEEN_CLAIMS: u32 = 40;
/// If all programs have become late, the root's word of that comes within so many beats.
const GRAVE_TRIPS: usize = 5;

pub struct Lateness {
    timers: Timers,
    delay: Delay,
    /// The quickest since the last beat.
    round_trip: Option<Duration>,
    sampled_at: Option<Now>,
    /// It has limped for a second or more, and still does.
    has_lasted: bool,
    /// Of all programs, by the root's last word.
    pub usual: Option<Duration>,
}

impl Lateness {
    pub fn new(timers: Timers) -> Lateness {
        Lateness {
            timers,
            delay: Delay::default(),
            round_trip: None,
            sampled_at: None,
            has_lasted: false,
            usual: None,
        }
    }

    #[inline]
    pub fn note_stamp(&mut self, took: Duration) {
        self.round_trip = Some(self.round_trip.map_or(took, |least| least.min(took)));
    }

    /// Call once a beat, with how long the oldest ask has been out, and how long a small section has been `held_up` behind the process's
    /// own [bulk](super::backlog), which stamps overtake. Returns what to tell the root: nothing from an idle process,
    /// whose delay may be out of date.
    pub fn sample(
        &mut self,
        under_way: Option<Duration>,
        held_up: Option<Duration>,
        now: Now,
    ) -> Option<Duration> {
        // Few stamps get through a narrow link. A shorter wait may be for the root's election.
        let of_stamps = self.round_trip.take().or(under_way.filter(|&it| it > self.timers.stall));
        if let Some(round_trip) = of_stamps.max(held_up) {
            self.delay.note(round_trip);
            self.sampled_at = Some(now);
        }
        self.sampled_at.filter(|&at| now < at + self.timers.outage).map(|_| self.delay.yardstick())
    }

    pub fn is_stale(&self, now: Now) -> bool {
        self.sampled_at.is_none_or(|at| now >= at + self.timers.stall)
    }

    /// Whether the last trip was slow enough to count towards a verdict.
    pub fn is_suspect(&self) -> bool {
        self.usual.is_some_and(|usual| self.delay.is_grave(1, usual, &self.timers))
    }

    /// Its own sections pay dearly for a verdict, so that takes a far longer delay than a node's does.
    ///
    /// If it limps, how long it must wait between two sections that claim.
    pub fn claim_interval(&mut self) -> Option<Duration> {
        let usual = self.usual?;
        let has_lasted =
            self.delay.stands_out(usual, &self.timers) && self.delay.typical() > self.timers.retry;
        // On a narrow link some stamps are quick, so it takes several in a row to show that it is well. They must be well
        // below the limit, or a program that is near it would keep coming back to hold up the others.
        self.has_lasted =
            has_lasted || (self.has_lasted && self.delay.generous() > self.timers.heartbeat.max(usual * 2));
        let limps = self.has_lasted || self.delay.is_grave(GRAVE_TRIPS, usual, &self.timers);
        // Claims that take several stalls to use would freeze the others.
        let is_hopeless = self.delay.generous() > self.timers.stall;
        let interval = (self.delay.generous() * ROUND_TRIPS_BETWEEN_CLAIMS).min(self.timers.give_up);
        limps.then_some(if is_hopeless { Duration::MAX } else { interval })
    }
}
