//! For how long each node has lately been unable to do its replicas' work.
//!
//! A timer that each sign of life resets would never run out for a node that is up only for moments. So downtime adds up, and
//! only working for as long cancels it. An absence that keeps recurring counts as half the time to repair at least, since it shows
//! more than its length. It counts from the best node's, since moving replicas cures no trouble that all have.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::NodeId;
use holdfast_wire::time::Now;

use crate::host::Host;

/// Bounds the size of a pulse.
const MOST_NAMED: usize = 64;

/// So many absences in a row may be chance, or an operator at work.
const EXCUSED_ABSENCES: u32 = 3;

/// How often each node has lately been away: when all that will be forgotten. A replica keeps it from one of its terms to the next.
#[derive(Debug, Default)]
pub(super) struct Absences(BTreeMap<NodeId, Now>);

impl Absences {
    /// Adds one, and returns whether it is excused.
    fn add(&mut self, node: NodeId, remembered_for: Duration, now: Now) -> bool {
        let forgotten_at = self.0.entry(node).or_default();
        let limit = now + remembered_for * EXCUSED_ABSENCES;
        *forgotten_at = (*forgotten_at).clamp(now, limit) + remembered_for;
        *forgotten_at <= limit
    }
}

/// What a node is doing just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Work {
    Unable,
    /// It seems well, but has only just come back, or has lately stalled.
    Unproven,
    Able,
}

#[derive(Debug)]
pub(super) struct Downtime {
    nodes: BTreeMap<NodeId, Duration>,
    counted_at: Now,
    pub absences: Absences,
    /// The nodes with the most, for the next leader to go on from.
    pub worst: Vec<(NodeId, Duration)>,
}

impl Downtime {
    /// Goes on from the last leader's figures, since that may be the node that comes and goes. Nothing counts before `from`.
    pub fn new(from: Now, cx: &Host) -> Downtime {
        let worst = cx.health.downtime.clone();
        Downtime {
            nodes: worst.iter().copied().collect(),
            counted_at: from,
            absences: Absences::default(),
            worst,
        }
    }

    /// Call at each tick, with all the nodes.
    pub fn count(&mut self, nodes: Vec<(NodeId, Work)>, cx: &Host) {
        let Some(step) = cx.clock.now.checked_sub(self.counted_at) else { return };
        self.counted_at = cx.clock.now;
        // So a node that has been mended is soon of use again.
        let most = cx.shared.config.layout.timing.repair() + cx.timers.stall;
        let next = |(node, work)| match work {
            Work::Unable if self.of(node) < most => (node, self.of(node) + step),
            Work::Unable | Work::Unproven => (node, self.of(node)),
            Work::Able => (node, self.of(node).saturating_sub(step)),
        };
        self.nodes = nodes.into_iter().map(next).collect();
        let least = self.nodes.values().copied().min().unwrap_or_default();
        for downtime in self.nodes.values_mut() {
            *downtime -= least;
        }
        let all = self.nodes.iter().map(|(&node, &downtime)| (node, downtime));
        self.worst = all.filter(|&(_, downtime)| downtime > cx.timers.outage).collect();
        self.worst.sort_by_key(|&(_, downtime)| Reverse(downtime));
        self.worst.truncate(MOST_NAMED);
    }

    /// The node is back from a restart or a silence, of which so much has been `counted`.
    pub fn note_return(&mut self, node: NodeId, counted: Duration, cx: &Host) {
        let repair = cx.shared.config.layout.timing.repair();
        let is_excused = self.absences.add(node, repair * 2, cx.clock.now);
        let least = if is_excused { cx.timers.give_up.min(repair / 2) } else { repair / 2 };
        let downtime = self.nodes.entry(node).or_default();
        // A node that keeps crashing stays well above the time to repair, and so gets no replicas back between two crashes.
        if let Some(rest) = least.checked_sub(counted) {
            // Up there, the absence itself has added nothing.
            let charge = if *downtime > repair { least } else { rest };
            *downtime = (*downtime + charge).min(repair * 2);
        }
    }

    pub fn of(&self, node: NodeId) -> Duration {
        self.nodes.get(&node).copied().unwrap_or_default()
    }
}
