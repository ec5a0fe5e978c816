//! What a leader counts: load, by which the root balances slots, and conflicts, for the operator. No answer depends on it.

use holdfast_wire::ids::SlotId;
use holdfast_wire::message::{Decision, Led, Renewal};
use holdfast_wire::status::{Holdup, ReplicaStatus};
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use crate::home::claims::Claims;

/// How many lines' conflicts are counted.
const MAX_HOT_LINES: usize = 256;
const MAX_HOLDUPS: usize = 8;

#[derive(Default)]
pub(super) struct Statistics {
    /// The accesses prepared on each slot since the last report.
    load: FxHashMap<SlotId, u32>,
    pub commits: u64,
    conflicts: u64,
    /// Conflicts by the line's offset. At most [`MAX_HOT_LINES`].
    hot_lines: FxHashMap<u64, u64>,
    /// Each with when it was last seen, the latest last. At most [`MAX_HOLDUPS`], and one for each thread.
    holdups: Vec<(Holdup, Now)>,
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

    /// The section is alive. Notes its thread, if others have been waiting for it for long.
    pub fn look_for_holdup(&mut self, renewal: Renewal, claims: &Claims, now: Now) {
        let Renewal { age, epoch, thread, bound_ms, .. } = renewal;
        let Some((offset, waiting, held)) = claims.worst_holdup(age, now) else { return };
        self.holdups.retain(|(known, _)| (known.epoch, known.thread) != (epoch, thread));
        if self.holdups.len() == MAX_HOLDUPS {
            self.holdups.remove(0);
        }
        let held_ms = held.as_millis() as u64;
        self.holdups.push((Holdup { epoch, thread, offset, waiting, held_ms, bound_ms, ago_ms: 0 }, now));
    }

    pub fn age_holdups(&mut self, now: Now) {
        for (holdup, seen_at) in &mut self.holdups {
            holdup.ago_ms = now.saturating_sub(*seen_at).as_millis() as u64;
        }
    }

    pub fn report(&mut self, led: &mut Led) {
        led.load = self.load.drain().collect();
    }

    pub fn describe(&self, status: &mut ReplicaStatus) {
        status.holdups = self.holdups.iter().map(|&(holdup, _)| holdup).collect();
        status.commits = self.commits;
        status.conflicts = self.conflicts;
        status.hottest = self.hot_lines.iter().map(|(&offset, &count)| (offset, count)).collect();
        status.hottest.sort_unstable_by_key(|&(offset, count)| (std::cmp::Reverse(count), offset));
        status.hottest.truncate(16);
    }
}
