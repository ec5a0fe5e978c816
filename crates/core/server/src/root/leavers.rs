//! When to end the epochs of compute nodes that have said that they leave, or that have turned out to be copies.
//!
//! Such an epoch is fenced like any other, since a prepare of the leaver, or of a [copy](holdfast_wire::copies) of it, may still be on its
//! way. So the stamps stop sparing it at once, and the fence waits until every home would refuse that prepare for its age.
//!
//! Each fence makes the stamps [leap](holdfast_wire::lease), which uses them up and costs others the tries that it overtakes. So
//! where programs come and go all the time, their epochs end in batches.

use std::collections::{BTreeSet, VecDeque};

use holdfast_wire::ids::Epoch;
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;

/// After a quiet spell, this many need not wait.
const BURST: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct Leavers {
    /// Until their fences are applied.
    ending: BTreeSet<Epoch>,
    /// Those that are in no batch yet, each with when it may be. The earliest is first.
    waiting: VecDeque<(Now, Epoch)>,
    /// When the batches so far would be over, had each taken an interval.
    paid_until: Now,
}

impl Leavers {
    pub fn add(&mut self, epoch: Epoch, not_before: Now) {
        if self.ending.insert(epoch) {
            self.waiting.push_back((not_before, epoch));
        }
    }

    pub fn has(&self, epoch: Epoch) -> bool {
        self.ending.contains(&epoch)
    }

    pub fn all(&self) -> impl Iterator<Item = Epoch> {
        self.ending.iter().copied()
    }

    pub fn retain(&mut self, is_live: impl Fn(Epoch) -> bool) {
        self.ending.retain(|&epoch| is_live(epoch));
    }

    /// The epochs to end now.
    pub fn take_batch(&mut self, now: Now) -> Vec<Epoch> {
        let due = self.waiting.partition_point(|&(not_before, _)| not_before <= now);
        if due == 0 || self.paid_until >= now + CHORE_INTERVAL * BURST {
            return Vec::new();
        }
        self.paid_until = self.paid_until.max(now) + CHORE_INTERVAL;
        self.waiting
            .drain(..due)
            .map(|(_, epoch)| epoch)
            .filter(|epoch| self.ending.contains(epoch))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_of_leavers_ends_in_one_batch_a_second_and_none_waits_longer() {
        let mut leavers = Leavers::default();
        let mut batches = 0;
        for epoch in 0..6_000 {
            leavers.add(epoch, Now::ZERO);
            let batch = leavers.take_batch(Now::from_millis(10 * epoch));
            assert!(batch.len() <= 101 && (epoch >= BURST.into() || batch.len() == 1));
            batches += u32::from(!batch.is_empty());
        }
        assert_eq!(batches, BURST + 60);
    }
}
