//! Which neighbours are too slow to be used as corners.
//!
//! A section's envelopes pass some thirty gateways, so nearly every section would wait for the slowest machine. Two or three corners
//! lead to each address, and the echoes show how long each takes to get to a message batch. Going round one that lags also takes
//! work off it. Each change of way may reorder a few prepares, whose tries then run again, so changes are kept rare.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::NodeId;
use holdfast_wire::time::Now;
use holdfast_wire::timers::{CHORE_INTERVAL, Timers};

/// A straggler's round trips are this many times as long as the median's, and more by a part of what a section would feel.
const TIMES_MEDIAN: u32 = 2;
const MARGINS_PER_HARMLESS: u32 = 5;
const TRIPS_IN_MEAN: u32 = 32;

/// A link's round trips, without the echoes' waits for their step. They include the far end's wait for a core, which its rounds do not.
#[derive(Debug, Default)]
pub struct Trips {
    pub mean: Duration,
    echoed: Now,
}

impl Trips {
    /// The far end had `held` the echo for so long. One that is later than `now` is from before this process restarted.
    pub fn note_echo(&mut self, echo: Now, held: Duration, timers: &Timers, now: Now) {
        if self.echoed < echo && echo <= now {
            self.echoed = echo;
            let trip = (now - echo).saturating_sub(held).min(timers.stall);
            self.mean = (self.mean * (TRIPS_IN_MEAN - 1) + trip) / TRIPS_IN_MEAN;
        }
    }
}

/// How long a node's rounds are, each counted by the time that it took, as an envelope meets them.
#[derive(Debug, Default)]
pub struct Lag {
    mean_s: f32,
    noted_at: Now,
}

impl Lag {
    /// Adds a round to the mean, weighted by the time since the last. A long one is a stall, which says nothing of the next.
    pub fn note_round(&mut self, took: Duration, timers: &Timers, now: Now) {
        let since = now.saturating_sub(std::mem::replace(&mut self.noted_at, now));
        self.mean_s += (took.min(timers.tick).as_secs_f32() - self.mean_s)
            * since.div_duration_f32(CHORE_INTERVAL).min(1.0);
    }

    /// The mean, as an [`Offer`](holdfast_wire::message::Offer) carries it.
    pub fn as_micros(&self) -> u32 {
        (self.mean_s * 1e6) as u32
    }
}

#[derive(Debug, Default)]
pub struct Stragglers {
    spared_until: BTreeMap<NodeId, Now>,
}

impl Stragglers {
    /// Takes the round trip of each neighbour that is up.
    pub fn review(&mut self, mut trips: Vec<(Duration, NodeId)>, timers: &Timers, now: Now) {
        trips.sort_unstable();
        let median = trips.get(trips.len() / 2).map_or(Duration::ZERO, |&(trip, _)| trip);
        let bar = median * TIMES_MEDIAN + timers.harmless() / MARGINS_PER_HARMLESS;
        let lagging = trips.iter().filter(|&&(trip, _)| trip > bar);
        // Once spared it may not lag any more, and only time can show whether that is why.
        self.spared_until.extend(lagging.map(|&(_, node)| (node, now + timers.probation * 2)));
        self.spared_until.retain(|_, until| now < *until);
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.spared_until.contains_key(&node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_neighbour_far_behind_the_rest_is_spared_and_then_for_a_while() {
        let mut stragglers = Stragglers::default();
        let timers = holdfast_wire::layout::Timing::default().timers();
        let mut spared = |trips_us: [u64; 3], second| {
            let trips = trips_us.map(Duration::from_micros).into_iter().zip(1..).collect();
            stragglers.review(trips, &timers, Now::from_secs(second));
            Vec::from_iter((1..=3).filter(|&node| stragglers.contains(node)))
        };
        assert!(spared([5000, 4000, 6000], 0).is_empty());
        assert!(spared([10, 10, 1500], 1).is_empty());
        assert_eq!(spared([400, 500, 4000], 2), [3]);
        assert_eq!(spared([400, 500, 400], 5), [3]);
        assert!(spared([400, 500, 400], 7).is_empty());
    }
}
