//! How the disk is shared out between the log, the checkpoints and a reserve, and when a checkpoint is due.
//!
//! A checkpoint rewrites a group's whole data, so a long log is cheaper: it may grow to four times the data,
//! if that fits. The reserve has room for one more checkpoint and for the base that names it, so the log can
//! never take the room that is needed to trim it.

use holdfast_protocol::GroupId;

use crate::ledger::{Base, Ledger};

const LOG_BYTES_PER_DATA_BYTE: u64 = 4;
/// Segments are small next to the limit, since the log is trimmed in whole segments.
const SEGMENTS_PER_LIMIT: u64 = 32;
/// However full the disk, the log may have this many of the smallest segments.
const LEAST_SEGMENTS: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The first segments are this small, so that a new node starts at once. A multiple of the block size.
    pub min_segment_bytes: u64,
    pub max_segment_bytes: u64,
    /// The size that the log aims to stay under, if the disk has that much. `None`: follow the data's size.
    pub log_limit_bytes: Option<u64>,
    /// The least that the limit is when it follows the data's size.
    pub least_limit_bytes: u64,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            min_segment_bytes: 1 << 20,
            max_segment_bytes: 32 << 20,
            log_limit_bytes: None,
            least_limit_bytes: 256 << 20,
        }
    }
}

impl Config {
    /// For a [`crate::MemoryDisk`]: a few hundred flushes exercise every path.
    pub fn tiny() -> Config {
        Config {
            min_segment_bytes: 4 << 10,
            max_segment_bytes: 16 << 10,
            log_limit_bytes: None,
            least_limit_bytes: 64 << 10,
        }
    }
}

pub(crate) struct Budget {
    pub limit_bytes: u64,
    /// The size for new segments.
    pub segment_bytes: u64,
    /// The slack that suits this disk's size.
    slack_bytes: u64,
    reserve_bytes: u64,
    least_log_bytes: u64,
    /// What is free, or taken by a checkpoint out of the reserve.
    room_bytes: u64,
}

impl Budget {
    pub fn new(config: &Config, ledger: &Ledger, free_bytes: u64) -> Budget {
        let bases = || ledger.catalogue.0.values();
        let capacity = free_bytes + ledger.log_bytes() + ledger.checkpoint_bytes.values().sum::<u64>();
        let slack_bytes = (capacity / 32).clamp(config.min_segment_bytes, 2 * config.max_segment_bytes);

        // Checkpoints lag while data is being loaded. But groups are alike, and none can have grown by more
        // than it has logged.
        let largest =
            bases().map(|base| ledger.bytes_of(base)).fold(ledger.failed_checkpoint_bytes, u64::max);
        let at_most = |base: &Base| ledger.bytes_of(base) + base.logged_bytes;
        let data_bytes: u64 = bases().map(|base| at_most(base).min(largest)).sum();
        let next_checkpoint =
            bases().map(at_most).max().unwrap_or(0).min(largest + largest / 2 + slack_bytes);
        let reserve_bytes = next_checkpoint + slack_bytes;

        let following = (LOG_BYTES_PER_DATA_BYTE * data_bytes).max(config.least_limit_bytes);
        let fitting = capacity.saturating_sub(data_bytes + reserve_bytes + 3 * slack_bytes);
        let least_log_bytes = LEAST_SEGMENTS * config.min_segment_bytes;
        let limit_bytes = config.log_limit_bytes.unwrap_or(following).min(fitting).max(least_log_bytes);

        let segment_bytes = (limit_bytes / SEGMENTS_PER_LIMIT).min(ledger.log_bytes() / 2);
        let segment_bytes = segment_bytes.clamp(config.min_segment_bytes, config.max_segment_bytes);
        Budget {
            limit_bytes,
            segment_bytes: segment_bytes - segment_bytes % config.min_segment_bytes,
            slack_bytes,
            reserve_bytes,
            least_log_bytes,
            room_bytes: free_bytes + ledger.unnamed_checkpoint_bytes(),
        }
    }

    /// Whether a new segment leaves the reserve alone.
    pub fn log_may_grow(&self, ledger: &Ledger) -> bool {
        ledger.log_bytes() < self.least_log_bytes
            || self.room_bytes >= self.reserve_bytes + self.segment_bytes
    }

    /// Whether the disk is nearly full. It takes more room to end that state than to avoid it.
    pub fn is_low(&self, ledger: &Ledger, was_low: bool) -> bool {
        let margin = if was_low { 2 * self.slack_bytes } else { self.slack_bytes };
        self.room_bytes + ledger.spare_bytes() < self.reserve_bytes + margin
    }

    /// The group to checkpoint now, if any: always the one with the oldest base.
    ///
    /// Each base is due when three quarters of the limit lie after it, which leaves time to write the
    /// checkpoint. Bases that would fall due together are brought forward, one even step apart.
    pub fn checkpoint_due(&self, ledger: &Ledger, log_is_stuck: bool) -> Option<GroupId> {
        let (group, base) = ledger.catalogue.oldest()?;
        let frees_nothing = base.place.segment >= ledger.written.back()?.number;
        if frees_nothing || ledger.bytes_of(&base) > self.room_bytes {
            return None;
        }
        let mut ages: Vec<u64> =
            ledger.catalogue.0.values().map(|base| ledger.age_bytes(base.place)).collect();
        ages.sort_unstable();
        let due_age = self.limit_bytes / 4 * 3;
        let step = due_age / ages.len() as u64;
        let due = ages.iter().rev().zip(0..).any(|(age, ahead)| age + ahead * step >= due_age);
        (due || log_is_stuck).then_some(group)
    }
}
