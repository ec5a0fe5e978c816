//! The nodes that are reading their disks. They will be back sooner than their replicas could be copied, so repair waits for them.
//!
//! Only progress counts. A node that crashes while it replays gets no further the next time, and so gains nothing.

use std::collections::BTreeMap;

use holdfast_wire::ids::NodeId;
use holdfast_wire::time::Now;

use crate::host::Host;

/// In times to repair. A disk that is slower still is better replaced.
const LONGEST_REPLAY: u32 = 10;

#[derive(Debug, Default)]
pub(super) struct Replays {
    nodes: BTreeMap<NodeId, Replay>,
}

#[derive(Debug)]
struct Replay {
    began_at: Now,
    advanced_at: Now,
    bytes: u64,
}

impl Replays {
    /// The node, which last reported as a running one at `ran_until`, has replayed so many `bytes`.
    pub fn hear(&mut self, node: NodeId, bytes: u64, ran_until: Option<Now>, now: Now) {
        let known = self.nodes.get(&node).filter(|it| ran_until < Some(it.advanced_at));
        if known.is_none_or(|it| bytes > it.bytes) {
            let began_at = known.map_or(now, |it| it.began_at);
            self.nodes.insert(node, Replay { began_at, advanced_at: now, bytes });
        }
    }

    /// When its replay began, if that is worth waiting for. This outlasts the replay, until the groups' leaders have heard the node too.
    pub fn awaited_since(&self, node: NodeId, cx: &Host) -> Option<Now> {
        let Replay { began_at, advanced_at, .. } = *self.nodes.get(&node)?;
        let repair = cx.shared.config.layout.timing.repair();
        let patience = cx.timers.give_up.max(repair / 4);
        (cx.clock.now < (advanced_at + patience).min(began_at + repair * LONGEST_REPLAY)).then_some(began_at)
    }

    pub fn is_awaited(&self, node: NodeId, cx: &Host) -> bool {
        self.awaited_since(node, cx).is_some()
    }
}
