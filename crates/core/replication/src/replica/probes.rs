//! How often a recovery election probes each node, and how long an answer counts.
//!
//! Both follow how late the answers have been. Otherwise a slow disk or a full link would make each answer expire before the last
//! had come, and the probes themselves would keep that link full. Safety rests on none of it.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::NodeId;
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

/// No more outsiders than this are probed in one round.
const OUTSIDERS_PER_ROUND: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Probes {
    nodes: BTreeMap<NodeId, Exchange>,
    /// How often the patience has been doubled, and when it last was.
    doublings: u32,
    doubled_at: Now,
}

#[derive(Debug, Default)]
struct Exchange {
    asked_at: Now,
    /// When the first probe left that it has yet to answer.
    owes_since: Option<Now>,
    heard_at: Option<Now>,
    /// How long after an answer it is probed again, if it is one of many outsiders.
    pause: Duration,
}

impl Probes {
    /// For how long a node that has answered may leave a probe unanswered, and still count.
    fn patience(&self, timers: &Timers) -> Duration {
        timers.stall * (1 << self.doublings)
    }

    /// Between two rounds of probes.
    pub fn interval(&self, timers: &Timers) -> Duration {
        (timers.heartbeat * (1 << self.doublings)).min(timers.failover)
    }

    pub fn note_probe(&mut self, node: NodeId, now: Now) {
        let exchange = self.nodes.entry(node).or_default();
        exchange.asked_at = now;
        exchange.owes_since.get_or_insert(now);
    }

    /// `has_restarted`: it was away, and not slow.
    pub fn note_answer(&mut self, node: NodeId, has_restarted: bool, timers: &Timers, now: Now) {
        let patience = self.patience(timers);
        let exchange = self.nodes.entry(node).or_default();
        let was_heard = exchange.heard_at.replace(now).is_some();
        let is_late = exchange
            .owes_since
            .take()
            .is_some_and(|since| since >= self.doubled_at && now >= since + patience / 2);
        if is_late && was_heard && !has_restarted && patience < timers.give_up {
            self.doublings += 1;
            self.doubled_at = now;
        }
    }

    /// Whether the node's last answer still counts.
    pub fn hears(&self, node: NodeId, timers: &Timers, now: Now) -> bool {
        let patience = self.patience(timers);
        self.nodes.get(&node).is_some_and(|it| {
            it.heard_at.is_some_and(|at| now < at + 2 * it.pause + patience)
                && it.owes_since.is_none_or(|since| now < since + patience)
        })
    }

    pub fn are_many(outsiders: usize) -> bool {
        outsiders > OUTSIDERS_PER_ROUND
    }

    /// Of many outsiders, keeps those to probe in this round: the ones that have waited longest. One that has answered is left alone
    /// until the candidate `wants_votes`.
    pub fn pick(&mut self, outsiders: &mut Vec<NodeId>, wants_votes: bool, timers: &Timers, now: Now) {
        let retry = (self.patience(timers) / 2).min(timers.outage);
        outsiders.retain(|&node| {
            let exchange = self.nodes.entry(node).or_default();
            exchange.pause = timers.memory;
            match exchange.owes_since {
                Some(_) => now >= exchange.asked_at + retry,
                None => wants_votes || exchange.heard_at.is_none_or(|at| now >= at + exchange.pause),
            }
        });
        outsiders.sort_by_key(|node| self.nodes[node].asked_at);
        outsiders.truncate(OUTSIDERS_PER_ROUND);
    }
}
