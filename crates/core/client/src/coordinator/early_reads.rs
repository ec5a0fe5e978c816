//! When a writing try's first reads leave beside the ask for its stamp, and not after the answer.
//!
//! That saves a round trip to the root. The homes *pin* the lines, so that the bytes still hold at a time after the try began. A write
//! to a pinned line waits for a moment, so it pays only while tries seldom meet. `crates/core/protocol.md` has the rules.

use holdfast_wire::message::PinId;

use super::Coordinator;
use super::commits::Ended;
use crate::port::{Caller, Failure, Questions};

/// Reads are early while fewer than one commit in so many loses.
const COMMITS_PER_LOSS: u32 = 16;
/// So many losses in a row are taken for chance, and twice as many are remembered.
const CHANCE_LOSSES: u32 = 4;

pub struct EarlyReads {
    is_allowed: bool,
    /// Each loss adds [`COMMITS_PER_LOSS`], and each other commit takes one off.
    debt: u32,
}

impl EarlyReads {
    pub fn new(is_allowed: bool) -> EarlyReads {
        EarlyReads { is_allowed, debt: 0 }
    }

    #[inline]
    pub fn note_commit<T>(&mut self, ended: &Ended<T>) {
        self.debt = match ended.result {
            Err(Failure::Conflict(Some(_))) => {
                (self.debt + COMMITS_PER_LOSS).min(2 * CHANCE_LOSSES * COMMITS_PER_LOSS)
            }
            _ => self.debt.saturating_sub(1),
        };
    }

    fn pays(&self) -> bool {
        self.is_allowed && self.debt <= CHANCE_LOSSES * COMMITS_PER_LOSS
    }
}

impl<T> Coordinator<T> {
    /// Such reads may take turns and claims, so the stamp must be about to follow.
    #[inline]
    pub(super) fn may_read_early(&self, asked: &Questions) -> bool {
        asked.may_be_early
            && self.early_reads.pays()
            && self.stamper.is_prompt(&self.clock)
            && !self.shared.limps()
    }

    /// The reads are about to leave. If they have queued for their turn, the stamp may have come meanwhile.
    pub(super) fn stamp_or_pin(&mut self, caller: Caller, asked: &mut Questions) {
        let open = self.tries.open(caller, &mut self.stamper, &self.clock);
        match self.stamper.stamp_for(open.first_ask(), self.clock.now()) {
            Some(stamp) => asked.set_stamp(stamp, self.router.latest_seen()),
            None => asked.set_pin(*open.pin.insert(PinId(self.router.outbox.random ^ caller.number))),
        }
    }
}
