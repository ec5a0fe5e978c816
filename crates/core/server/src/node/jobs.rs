//! The operator's orders about a folder of backups. The node only passes them to its worker, and limits writes when asked.

use std::num::NonZeroU64;

use bytes::Bytes;
use holdfast_wire::ids::Peer;

use super::Node;

/// Commands repeat their orders, so any may be dropped.
const MOST_WAITING: usize = 16;

impl Node {
    pub(super) fn handle_jobs(&mut self, from: Peer, order: Bytes, write_bytes_per_s: Option<u64>) {
        if let Some(limit) = write_bytes_per_s.and_then(NonZeroU64::new) {
            // It lapses unless it is renewed, so a command that dies holds nobody up.
            self.cx.shared.write_limit = Some((limit, self.cx.clock.now + self.cx.timers.probation));
        }
        if self.job_orders.len() < MOST_WAITING {
            self.job_orders.push((from, order));
        }
    }

    /// The orders for the backup worker, each with whom to answer. Only the operator's key gets one here.
    pub fn drain_job_orders(&mut self) -> impl Iterator<Item = (Peer, Bytes)> {
        self.job_orders.drain(..)
    }
}
