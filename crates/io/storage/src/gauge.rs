//! Tells a disk that is full from one that only looks so for a moment.
//!
//! The free room, the ledger and the neighbours' notes are not read at one instant, and the room of a deleted file may come back late.
//! So one measurement can be off by a checkpoint. That is good enough to make writers wait, but not to refuse them.

use std::time::Duration;

use holdfast_wire::Now;

/// An error of measurement is over within this time.
const SETTLING: Duration = Duration::from_secs(1);
/// Checkpoints that have got nowhere for this long are no longer counted on: a neighbour may be paused in the middle of one.
const STALLED_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Gauge {
    /// The capacity that all measurements of a period have agreed on.
    steady_bytes: Option<u64>,
    /// The least and the most that were measured in this period.
    measured: Option<(u64, u64)>,
    period_ends_at: Now,
    /// When room that was freed must be back.
    freed_by: Now,
    /// While writers wait: what the checkpoints under way had written, and since when that has been so.
    progress: Option<(u64, Now)>,
}

impl Gauge {
    /// The disk's capacity. A change that is larger than a measurement's error shows at once.
    pub fn capacity_bytes(&mut self, measured_bytes: u64, error_bytes: u64, now: Now) -> u64 {
        let (least, most) = self.measured.unwrap_or((measured_bytes, measured_bytes));
        let least = least.min(measured_bytes);
        let most = most.max(measured_bytes);
        self.measured = Some((least, most));
        let mut steady_bytes = self.steady_bytes.unwrap_or(measured_bytes);
        if steady_bytes.abs_diff(measured_bytes) > error_bytes {
            steady_bytes = measured_bytes;
        }
        if now >= self.period_ends_at {
            steady_bytes = steady_bytes.clamp(least, most);
            self.measured = Some((measured_bytes, measured_bytes));
            self.period_ends_at = now + SETTLING;
        }
        *self.steady_bytes.insert(steady_bytes)
    }

    pub fn note_freed(&mut self, now: Now) {
        self.freed_by = now + SETTLING;
    }

    /// Whether room that was freed may still be on its way back.
    pub fn is_settling(&self, now: Now) -> bool {
        now < self.freed_by
    }

    /// Whether writers have waited too long for checkpoints that do not get on. `passing_bytes` is None while nobody waits.
    pub fn has_stalled(&mut self, passing_bytes: Option<u64>, now: Now) -> bool {
        self.progress =
            passing_bytes.map(|bytes| self.progress.filter(|it| it.0 == bytes).unwrap_or((bytes, now)));
        self.progress.is_some_and(|(_, since)| now >= since + STALLED_AFTER)
    }
}
