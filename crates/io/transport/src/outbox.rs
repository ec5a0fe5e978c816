//! The frames that wait for one peer, in batches of about one write each.

use std::collections::VecDeque;

use holdfast_wire::Message;

use crate::frames;

/// The most that one write or read carries. Small enough to stay in a core's cache between the steps.
pub const BATCH_BYTES: usize = 256 << 10;
/// What waits for all peers, unless the endpoint is [told of less](Pool::limit).
const MAX_TOTAL_BYTES: usize = 192 << 20;
/// A peer with this share of that waiting gets no more. Checked before adding, so any one message passes.
const PEERS_SHARE: usize = 3;
/// One peer's share of it holds all the answers to a program's largest fetch.
const LEAST_TOTAL_BYTES: usize = 24 << 20;
const MAX_SPARE_BUFFERS: usize = 32;

/// What all the outboxes of an endpoint share. An empty outbox holds no buffer.
pub struct Pool {
    spare: Vec<Vec<u8>>,
    waiting_bytes: usize,
    /// With this much waiting for all peers, only those with less than a batch waiting get more, so that the
    /// ones that have stopped reading do not silence the rest.
    most_bytes: usize,
}

impl Default for Pool {
    fn default() -> Pool {
        Pool { spare: Vec::new(), waiting_bytes: 0, most_bytes: MAX_TOTAL_BYTES }
    }
}

impl Pool {
    /// Keeps to three quarters of a node's memory budget.
    pub fn limit(&mut self, budget_bytes: usize) {
        self.most_bytes = (budget_bytes / 4 * 3).clamp(LEAST_TOTAL_BYTES, MAX_TOTAL_BYTES);
    }
}

#[derive(Default)]
pub struct Outbox {
    batches: VecDeque<Vec<u8>>,
    /// How much of the first batch has been taken.
    taken_bytes: usize,
    waiting_bytes: usize,
}

impl Outbox {
    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.waiting_bytes == 0
    }

    /// Returns false if the message was dropped.
    pub fn push(&mut self, message: &Message, pool: &mut Pool) -> bool {
        let limit =
            if pool.waiting_bytes < pool.most_bytes { pool.most_bytes / PEERS_SHARE } else { BATCH_BYTES };
        if self.waiting_bytes >= limit {
            return false;
        }
        if self.batches.back().is_none_or(|batch| batch.len() >= BATCH_BYTES) {
            self.batches.push_back(pool.spare.pop().unwrap_or_default());
        }
        let batch = self.batches.back_mut().expect("just ensured");
        let before = batch.len();
        if let Err(error) = frames::write(message, batch) {
            tracing::error!(%error, "dropped a message");
            batch.shrink_to_fit();
            return false;
        }
        self.waiting_bytes += batch.len() - before;
        pool.waiting_bytes += batch.len() - before;
        true
    }

    /// Whether the next write's worth is whole frames.
    pub fn is_next_whole(&self) -> bool {
        self.taken_bytes == 0 && self.batches.front().is_some_and(|batch| batch.len() < 2 * BATCH_BYTES)
    }

    /// Passes the next write's worth of bytes to `consume`, and forgets them.
    pub fn take(&mut self, pool: &mut Pool, consume: impl FnOnce(&mut [u8])) {
        let Some(batch) = self.batches.front_mut() else { return };
        let rest = &mut batch[self.taken_bytes..];
        // A batch ends with the message that fills it; that overhang is not worth a write of its own.
        let len = if rest.len() < 2 * BATCH_BYTES { rest.len() } else { BATCH_BYTES };
        consume(&mut rest[..len]);
        self.taken_bytes += len;
        self.waiting_bytes -= len;
        pool.waiting_bytes -= len;
        if self.taken_bytes == batch.len() {
            self.taken_bytes = 0;
            let mut batch = self.batches.pop_front().expect("just read");
            if pool.spare.len() < MAX_SPARE_BUFFERS && batch.capacity() <= 2 * BATCH_BYTES {
                batch.clear();
                pool.spare.push(batch);
            }
        }
    }

    pub fn clear(&mut self, pool: &mut Pool) {
        pool.waiting_bytes -= std::mem::take(self).waiting_bytes;
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::message::RootRequest;
    use holdfast_wire::view::restores::Purpose;

    use super::*;

    #[test]
    fn peers_that_have_stopped_reading_take_no_more_than_the_budget() {
        const BUDGET_BYTES: usize = 32 << 20;
        let name = "x".repeat(64 << 10);
        let join = RootRequest::Join {
            name,
            history: Default::default(),
            view_version: 0,
            purpose: Purpose::Program,
        };
        let message = Message::ToRoot(join);
        let mut pool = Pool::default();
        pool.limit(BUDGET_BYTES);
        for _peer in 0..8 {
            let mut outbox = Outbox::default();
            while outbox.push(&message, &mut pool) {}
            assert!(!outbox.is_empty(), "the others have silenced it");
        }
        assert!(pool.waiting_bytes <= BUDGET_BYTES, "{} bytes", pool.waiting_bytes);
    }
}
