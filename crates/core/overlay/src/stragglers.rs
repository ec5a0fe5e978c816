//! Which neighbours are too slow to be used as corners.
//!
//! A section's envelopes pass some thirty gateways, so nearly every section would wait for the slowest machine. Two corners
//! lead to each address, and a gateway says in its message batches how long its rounds are. Going round one that lags also takes
//! work off it. Each change of way may reorder a few prepares, whose tries then run again, so changes are kept rare.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::NodeId;
use holdfast_wire::time::Now;
use holdfast_wire::timers::{CHORE_INTERVAL, Timers};

/// No less than this is worth going round.
const LEAST_LAG_US: u32 = 500;
/// A straggler's rounds are this many times as long as the median's.
const TIMES_MEDIAN: u32 = 2;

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
    /// Takes the lag of each neighbour that is up, in microseconds.
    pub fn review(&mut self, mut lags: Vec<(u32, NodeId)>, timers: &Timers, now: Now) {
        lags.sort_unstable();
        let median = lags.get(lags.len() / 2).map_or(0, |&(lag, _)| lag);
        let bar = median.saturating_mul(TIMES_MEDIAN).max(LEAST_LAG_US);
        let lagging = lags.iter().filter(|&&(lag, _)| lag > bar);
        // Once spared it may not lag any more, and only time can show whether that is why.
        self.spared_until.extend(lagging.map(|&(_, node)| (node, now + timers.memory * 3 / 2)));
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
        let at = Now::from_secs;
        stragglers.review(vec![(5000, 1), (4000, 2), (6000, 3)], &timers, at(0));
        stragglers.review(vec![(10, 1), (10, 2), (400, 3)], &timers, at(1));
        assert!(!(1..=3).any(|node| stragglers.contains(node)));
        stragglers.review(vec![(400, 1), (500, 2), (3000, 3)], &timers, at(2));
        stragglers.review(vec![(400, 1), (500, 2), (400, 3)], &timers, at(20));
        assert!(stragglers.contains(3) && !stragglers.contains(2));
        stragglers.review(vec![(400, 1), (500, 2), (400, 3)], &timers, at(40));
        assert!(!stragglers.contains(3));
    }
}
