//! Closing the links between nodes that nobody uses.
//!
//! A detour, a shortcut or a search for the root leaves a link behind, and a large cluster would end up with one for each pair.
//! A closed link usually hints at a death. So an end reports that only if it has lately read something, and the other end closes
//! only a link that has been unused for longer than that. Whoever needs the node again dials it, and a dead one then refuses.

use std::time::{Duration, Instant};

use holdfast_wire::Peer;

use super::{Endpoint, Route};

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
const SWEEPS_TO_CLOSE: u32 = 6;
/// Fewer, since the two ends sweep at different moments.
const SWEEPS_TO_EXPECT_CLOSE: u32 = 4;

/// For how many sweeps one of a link's streams has stood at an offset.
#[derive(Default)]
struct Standstill {
    offset: u64,
    sweeps: u32,
}

impl Standstill {
    fn sweep(&mut self, offset: u64) -> u32 {
        self.sweeps = if offset == self.offset { self.sweeps.saturating_add(1) } else { 0 };
        self.offset = offset;
        self.sweeps
    }
}

#[derive(Default)]
pub(super) struct Disuse {
    read: Standstill,
    written: Standstill,
}

impl Route {
    fn sweep(&mut self) -> u32 {
        self.disuse.read.sweep(self.delivered).min(self.disuse.written.sweep(self.tail.end()))
    }
}

impl Endpoint {
    pub(super) fn sweep_links_if_due(&mut self, now: Instant) {
        if now >= self.swept_at + SWEEP_INTERVAL {
            self.swept_at = now;
            self.sweep_links();
        }
    }

    /// A compute node's link stays, since its name and its claims go with that.
    pub(crate) fn sweep_links(&mut self) {
        let Peer::Node(_) = self.me() else { return };
        let mut unused = Vec::new();
        for (&peer, route) in &mut self.routes {
            let is_between_nodes = matches!(peer, Peer::Node(_)) && route.link.is_some();
            if is_between_nodes && route.sweep() >= SWEEPS_TO_CLOSE && route.outbox.is_empty() {
                unused.push(peer);
            }
        }
        unused.into_iter().for_each(|peer| self.end_link(peer));
    }

    /// Whether the peer may close the link for want of use.
    pub(super) fn expects_close(&self, peer: Peer) -> bool {
        self.routes.get(&peer).is_some_and(|Route { disuse: Disuse { read, .. }, delivered, .. }| {
            read.sweeps >= SWEEPS_TO_EXPECT_CLOSE && read.offset == *delivered
        })
    }
}
