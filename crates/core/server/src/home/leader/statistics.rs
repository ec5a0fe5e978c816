//! What a leader counts: load, by which the root balances slots, and conflicts, for the operator. No answer depends on it.

use holdfast_wire::ids::SlotId;
use holdfast_wire::message::{Decision, Led};
use holdfast_wire::status::ReplicaStatus;
use rustc_hash::FxHashMap;

/// How many lines' conflicts are counted.
const MAX_HOT_LINES: usize = 256;

#[derive(Default)]
pub(super) struct Statistics {
    /// The accesses prepared on each slot since the last report.
    load: FxHashMap<SlotId, u32>,
    commits: u64,
    conflicts: u64,
    /// Conflicts by the line's offset. At most [`MAX_HOT_LINES`].
    hot_lines: FxHashMap<u64, u64>,
}

impl Statistics {
    pub fn count_access(&mut self, slot: SlotId) {
        *self.load.entry(slot).or_default() += 1;
    }

    pub fn count_decision(&mut self, decision: Decision) {
        self.commits += u64::from(decision != Decision::Abort);
    }

    /// Counts a conflict. When the table is full every count is halved, so the hottest lines stay.
    pub fn count_conflict(&mut self, offset: u64) {
        self.conflicts += 1;
        while self.hot_lines.len() >= MAX_HOT_LINES {
            self.hot_lines.retain(|_, count| {
                *count /= 2;
                *count > 0
            });
        }
        *self.hot_lines.entry(offset).or_default() += 1;
    }

    pub fn report(&mut self, led: &mut Led) {
        led.load = self.load.drain().collect();
    }

    pub fn describe(&self, status: &mut ReplicaStatus) {
        status.commits = self.commits;
        status.conflicts = self.conflicts;
        status.hottest = self.hot_lines.iter().map(|(&offset, &count)| (offset, count)).collect();
        status.hottest.sort_unstable_by_key(|&(offset, count)| (std::cmp::Reverse(count), offset));
        status.hottest.truncate(16);
    }
}
