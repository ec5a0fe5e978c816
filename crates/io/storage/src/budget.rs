//! How the disk is shared out between the log, the checkpoints and a reserve, and when a checkpoint is due.
//!
//! A checkpoint rewrites a group's whole data, so a long log is cheaper: it may grow to four times the data,
//! if that fits and the disk is its own. The reserve has room for one more checkpoint and for the base that names it, so the log can
//! never take the room that is needed to trim it.
//!
//! [Neighbours](crate::neighbours) all make the same sums from each other's notes. They have one reserve between them,
//! use it in turn, and divide what is left for logs in proportion to their wishes.

use holdfast_wire::GroupId;

use crate::catalogue::Base;
use crate::ledger::Ledger;
use crate::neighbours::Note;

const LOG_PERCENT_OF_DATA: u64 = 400;
/// Several long logs together outgrow a disk's write cache, which costs more than the extra checkpoints: see `journal/batching.md`.
const SHARED_LOG_PERCENT_OF_DATA: u64 = 250;
/// Segments are small next to the limit, since the log is trimmed in whole segments.
const SEGMENTS_PER_LIMIT: u64 = 32;
/// However full the disk, the log may have this many of the smallest segments.
const LEAST_SEGMENTS: u64 = 4;
/// A checkpoint is hurried once this much of the limit lies after its base.
const URGENT_PERCENT: u64 = 90;
/// The protocol's pace in a hurry. It only decides how early a log that is short of room is slowed down.
const CHECKPOINT_BYTES_PER_S: u128 = 400 << 20;

/// The sizes of the log and its segments. Tests make them small.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The first segments are this small, so that a new node starts at once. A multiple of the block size.
    pub min_segment_bytes: u64,
    /// No segment is made larger than this in advance. A multiple of the block size.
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
    pub note: Note,
    /// The neighbours' checkpoints and this node's do not all fit at once.
    pub takes_turns: bool,
    /// The limit that suits the data.
    usual_log_bytes: u64,
    /// The slack that suits this disk's size.
    slack_bytes: u64,
    reserve_bytes: u64,
    least_log_bytes: u64,
    /// What is free, or taken by a checkpoint out of the reserve.
    room_bytes: u64,
    /// The same, less what the neighbours have taken.
    own_room_bytes: u64,
    /// This node's next checkpoint, and those that it may have to wait for.
    queued_checkpoint_bytes: u64,
    /// What the log could grow to before the disk counts as nearly full.
    most_log_bytes: u64,
}

impl Budget {
    pub fn new(config: &Config, ledger: &Ledger, free_bytes: u64, neighbours: &[Note]) -> Budget {
        let bases = || ledger.catalogue.all();
        let theirs = |part: fn(&Note) -> u64| neighbours.iter().map(part).sum::<u64>();
        let passing_bytes = ledger.unnamed_checkpoint_bytes();
        let held_bytes = ledger.log_bytes() + ledger.checkpoint_bytes.values().sum::<u64>() - passing_bytes;
        let room_bytes = free_bytes + passing_bytes + theirs(|note| note.passing_bytes);
        let capacity = room_bytes + held_bytes + theirs(|note| note.held_bytes);
        let slack_bytes = (capacity / 32).clamp(config.min_segment_bytes, 2 * config.max_segment_bytes);

        // Checkpoints lag while data is being loaded. But groups are alike, and none can have grown by more
        // than it has logged.
        let heard_of = ledger.largest_group_bytes.max(ledger.failed_checkpoint_bytes);
        let largest = bases().map(|base| ledger.bytes_of(base)).fold(heard_of, u64::max);
        let at_most = |base: &Base| ledger.bytes_of(base) + base.logged_bytes;
        let data_bytes: u64 = bases().map(|base| at_most(base).min(largest)).sum();
        let next_checkpoint_bytes =
            bases().map(at_most).max().unwrap_or(0).min(largest + largest / 2 + slack_bytes);
        let percent = if neighbours.is_empty() { LOG_PERCENT_OF_DATA } else { SHARED_LOG_PERCENT_OF_DATA };
        let usual_log_bytes = data_bytes * percent / 100;
        let following = usual_log_bytes.max(config.least_limit_bytes);
        let wished_log_bytes = config.log_limit_bytes.unwrap_or(following).clamp(1, capacity.max(1));
        let note = Note {
            held_bytes,
            passing_bytes,
            data_bytes,
            next_checkpoint_bytes,
            wished_log_bytes,
            urgency: 0,
        };

        let next_checkpoints = || neighbours.iter().chain([&note]).map(|note| note.next_checkpoint_bytes);
        let reserve_bytes = next_checkpoints().max().unwrap_or(0) + slack_bytes;
        let unused = capacity.saturating_sub(data_bytes + theirs(|note| note.data_bytes) + 3 * slack_bytes);
        let all_wishes = wished_log_bytes + theirs(|note| note.wished_log_bytes);
        let takes_turns =
            !neighbours.is_empty() && unused < all_wishes + next_checkpoints().sum::<u64>() + slack_bytes;
        let share = wished_log_bytes as f64 / all_wishes as f64;
        let fitting = (unused.saturating_sub(reserve_bytes) as f64 * share) as u64;
        let least_log_bytes = LEAST_SEGMENTS * config.min_segment_bytes;
        let limit_bytes = wished_log_bytes.min(fitting).max(least_log_bytes);

        let segment_bytes = (limit_bytes / SEGMENTS_PER_LIMIT).min(ledger.log_bytes() / 2);
        let segment_bytes = segment_bytes.clamp(config.min_segment_bytes, config.max_segment_bytes);
        Budget {
            limit_bytes,
            segment_bytes: segment_bytes - segment_bytes % config.min_segment_bytes,
            usual_log_bytes,
            slack_bytes,
            reserve_bytes,
            least_log_bytes,
            note,
            takes_turns,
            room_bytes,
            own_room_bytes: free_bytes + passing_bytes,
            queued_checkpoint_bytes: if takes_turns {
                next_checkpoints().sum()
            } else {
                next_checkpoint_bytes
            },
            most_log_bytes: fitting + (slack_bytes as f64 * share) as u64,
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

    /// Whether the data and the reserve leave any room for a log.
    pub fn fits_a_log(&self) -> bool {
        self.limit_bytes > self.least_log_bytes
    }

    /// The rate at which this log's room would last until a checkpoint that is due is written. It falls as the room
    /// goes, so writers that outrun the checkpoints are slowed down instead of being refused.
    pub fn brake_bytes_per_s(&self, ledger: &Ledger) -> u64 {
        let left_bytes = match self.takes_turns {
            // The free room is not all this log's, and the checkpoints before its own may take more of it.
            true => self.most_log_bytes.saturating_sub(ledger.log_bytes() - ledger.spare_bytes()),
            false => (self.room_bytes + ledger.spare_bytes()).saturating_sub(self.reserve_bytes),
        };
        let rate =
            u128::from(left_bytes) * CHECKPOINT_BYTES_PER_S / u128::from(self.queued_checkpoint_bytes.max(1));
        rate.try_into().unwrap_or(u64::MAX)
    }

    /// Whether the group's checkpoint would fit if it began now.
    pub fn has_room_for(&self, ledger: &Ledger, group: GroupId) -> bool {
        ledger.bytes_of(&ledger.catalogue.bases[&group]) <= self.own_room_bytes
    }

    pub fn urgency(&self, ledger: &Ledger) -> u64 {
        ledger.catalogue.oldest().map_or(0, |(_, base)| ledger.age_bytes(base.place) * 100 / self.limit_bytes)
    }

    /// Whether the log is long enough, and far enough from its limit, for a checkpoint to be written at leisure.
    pub fn has_time(&self, ledger: &Ledger) -> bool {
        self.limit_bytes >= self.usual_log_bytes && self.is_roomy() && self.urgency(ledger) < URGENT_PERCENT
    }

    fn is_roomy(&self) -> bool {
        self.most_log_bytes / 2 >= self.limit_bytes && !self.takes_turns
    }

    /// Whether a file is too long to free in passing, is of use to the next checkpoint, and takes nobody's room.
    pub fn affords_spare_checkpoint(&self, config: &Config, bytes: u64) -> bool {
        self.is_roomy() && (config.max_segment_bytes..=2 * self.note.next_checkpoint_bytes).contains(&bytes)
    }

    /// A checkpoint that is small beside the slack, such as the root's, need not wait.
    pub fn needs_turn(&self, ledger: &Ledger, group: GroupId) -> bool {
        let base = &ledger.catalogue.bases[&group];
        self.takes_turns && ledger.bytes_of(base) + base.logged_bytes > self.slack_bytes / 16
    }

    /// The group to checkpoint now, if any: one that is damaged on the disk, or else the one with the oldest base.
    ///
    /// Each base is due when three quarters of the limit lie after it, which leaves time to write the
    /// checkpoint, or half if it must wait for its turn. Bases that would fall due together are brought forward, one even step apart.
    pub fn checkpoint_due(&self, ledger: &Ledger, log_is_stuck: bool) -> Option<GroupId> {
        let rotten = ledger.catalogue.bases.iter().find(|(_, base)| base.is_rotten);
        if let Some((&group, _)) = rotten.filter(|(group, _)| self.has_room_for(ledger, **group)) {
            return Some(group);
        }
        let (group, base) = ledger.catalogue.oldest()?;
        let frees_nothing = base.place.spot.segment >= ledger.written.back()?.number;
        if frees_nothing {
            return None;
        }
        let mut ages: Vec<u64> =
            ledger.catalogue.bases.values().map(|base| ledger.age_bytes(base.place)).collect();
        ages.sort_unstable();
        let due_age = self.limit_bytes / 4 * if self.takes_turns { 2 } else { 3 };
        let step = due_age / ages.len() as u64;
        let due = ages.iter().rev().zip(0..).any(|(age, ahead)| age + ahead * step >= due_age);
        (due || log_is_stuck).then_some(group)
    }
}
