//! Whether this process limps: its stamps take far longer to come than the other programs' do.
//!
//! A busy line serves one section for each round trip of whoever has the turn. One late program would set the pace for all, and so
//! would a late executor. So a process that limps passes its calls on, and takes no place in line. Its sections that keep losing wait, and
//! one now and then is given the right to claim.

use std::time::Duration;

use holdfast_peers::{Delay, Evidence, Standard};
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
    evidence: Evidence,
    /// The last trip was slow enough to count towards a verdict.
    pub is_suspect: bool,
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
            evidence: Evidence::default(),
            is_suspect: false,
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
            if let Some(usual) = self.usual {
                // Its own sections pay dearly for a verdict, so that takes a far longer delay than a node's does.
                let Timers { retry, .. } = self.timers;
                let standard = Standard { usual, harmless: retry, grave: retry, trips: GRAVE_TRIPS };
                self.is_suspect = standard.is_missed_by(round_trip);
                self.evidence.weigh(round_trip, standard);
            }
        }
        self.sampled_at.filter(|&at| now < at + self.timers.outage).map(|_| self.delay.yardstick())
    }

    pub fn is_stale(&self, now: Now) -> bool {
        self.sampled_at.is_none_or(|at| now >= at + self.timers.stall)
    }

    /// If it limps, how long it must wait between two sections that claim.
    pub fn claim_interval(&self) -> Option<Duration> {
        // Claims that take several stalls to use would freeze the others.
        let is_hopeless = self.delay.generous() > self.timers.stall;
        let interval = (self.delay.generous() * ROUND_TRIPS_BETWEEN_CLAIMS).min(self.timers.give_up);
        self.evidence.convicts().then_some(if is_hopeless { Duration::MAX } else { interval })
    }
}
