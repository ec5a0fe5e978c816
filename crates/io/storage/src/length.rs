//! How long a log on a shared disk is, for the size of its data. It follows what the disk is seen to do.
//!
//! A checkpoint rewrites a group's whole data, so a longer log writes less and takes more room. The log is short while the disk keeps
//! up. On a *narrow* disk, where commits wait for bytes, it is lengthened step by step.
//!
//! A disk that has *slowed down* looks narrow too, but the files may have outgrown its cache, and a longer log would keep them there.
//! So the log then grows no further. If it has just been growing, all the neighbours go back to short logs for a while.
//! See `journal/decisions/short-logs.md`.

use std::time::Duration;

use holdfast_wire::Now;

use crate::ledger::Usage;
use crate::neighbours::Note;

/// Of the data. About here the product of the room that is taken and the bytes that are written is least.
const SHORT_PERCENT: u64 = 100;
/// Checkpoints then write a third as much as the log, and a longer one would mostly delay a start.
pub(crate) const LONG_PERCENT: u64 = 400;
const STEP_PERCENT: u64 = 10;
/// A short log is often over its limit, by up to this much. It keeps those segments, or it would delete them and make new ones in every cycle.
pub(crate) const OVERSHOOT_PERCENT: u64 = 25;
const PERIOD: Duration = Duration::from_secs(1);
/// Checkpoints are at most half of the bytes. So with quicker flushes they cost a commit no more than its hops do.
const SLOW_FLUSH: Duration = Duration::from_millis(4);
/// Half the pace of an urgent checkpoint. The flushes of a node that writes more are slow only because they are large.
const AMPLE_KIB_PER_S: u32 = 200 << 10;
/// A disk that takes less than this much of its best has slowed down.
const SLOWED_PERCENT: u64 = 60;
/// Of that best, in each period. So after a minute or two a slow disk passes for a narrow one.
const REMEMBERED_PERCENT: u64 = 99;
const BLAMED_FOR: Duration = Duration::from_secs(3);
const SHORTENED_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Length {
    /// Beyond a short log.
    extra_percent: u64,
    /// When this period began, and the totals then.
    began: (Now, Usage),
    /// What this node wrote in the last period.
    pub written_kib_per_s: u32,
    /// The most that all the neighbours have lately written together.
    best_kib_per_s: u64,
    /// The log has only just grown beyond a short one.
    blamed_until: Now,
    shortened_until: Now,
}

impl Length {
    /// The log's limit, in hundredths of the data.
    pub fn percent(&self) -> u64 {
        SHORT_PERCENT + self.extra_percent
    }

    /// Whether this log has lately made the disk slow.
    pub fn has_outgrown_disk(&self, now: Now) -> bool {
        now < self.shortened_until
    }

    /// Call at least a few times in a second.
    pub fn review(&mut self, usage: Usage, data_bytes: u64, neighbours: &[Note], now: Now) {
        let (began, before) = self.began;
        if now < began + PERIOD {
            return;
        }
        self.began = (now, usage);
        let written = |it: Usage| it.log_written_bytes + it.checkpoint_written_bytes;
        let written_kib = (written(usage) - written(before)) / 1024;
        self.written_kib_per_s = (written_kib as f64 / (now - began).as_secs_f64()) as u32;
        let theirs = neighbours.iter().map(|note| note.written_kib_per_s);
        let kib_per_s: u64 = theirs.chain([self.written_kib_per_s]).map(u64::from).sum();
        let flushes = (usage.flushes - before.flushes) as u32;
        let is_slow = usage.flushing - before.flushing > SLOW_FLUSH * flushes;
        let is_narrow = is_slow && self.written_kib_per_s < AMPLE_KIB_PER_S;

        let short_bytes = data_bytes * SHORT_PERCENT / 100;
        // A cache that even the shortest log outgrows is of no use, so the speed that it gave is forgotten.
        let is_filling = usage.log_bytes + usage.checkpoint_bytes < data_bytes + short_bytes;
        let remembered = if is_filling { 0 } else { self.best_kib_per_s * REMEMBERED_PERCENT / 100 };
        self.best_kib_per_s = remembered.max(kib_per_s);
        let has_slowed = is_narrow && kib_per_s * 100 < self.best_kib_per_s * SLOWED_PERCENT;
        if usage.log_bytes > before.log_bytes && self.extra_percent > 0 {
            self.blamed_until = now + BLAMED_FOR;
        }
        if has_slowed && now < self.blamed_until {
            self.shortened_until = now + SHORTENED_FOR;
        }

        if self.has_outgrown_disk(now) || neighbours.iter().any(|note| note.has_outgrown_disk) {
            self.extra_percent = 0;
        } else if is_narrow && !has_slowed {
            self.extra_percent = (self.extra_percent + STEP_PERCENT).min(LONG_PERCENT - SHORT_PERCENT);
        } else if !is_narrow && flushes > 0 {
            self.extra_percent /= 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DATA_BYTES: u64 = 1 << 30;

    /// A node whose log is always as long as it may be.
    #[derive(Default)]
    struct Node {
        length: Length,
        usage: Usage,
        now: Now,
        neighbour: Note,
    }

    impl Node {
        /// `disk` gives a flush's milliseconds and the MiB a second, for a length. Returns the length after each second.
        fn run(&mut self, seconds: usize, disk: impl Fn(u64) -> (u64, u64)) -> Vec<u64> {
            let mut second = || {
                let (flush_ms, mib) = disk(self.length.percent());
                self.usage.flushes += 100;
                self.usage.flushing += Duration::from_millis(100 * flush_ms);
                self.usage.log_written_bytes += mib << 20;
                self.usage.log_bytes = DATA_BYTES * self.length.percent() / 100;
                self.usage.checkpoint_bytes = DATA_BYTES;
                self.now += PERIOD;
                self.length.review(self.usage, DATA_BYTES, &[self.neighbour], self.now);
                self.length.percent()
            };
            (0..seconds).map(|_| second()).collect()
        }
    }

    #[test]
    fn a_log_is_long_only_on_a_narrow_disk() {
        let mut node = Node::default();
        assert_eq!(node.run(60, |_| (2, 100)), [SHORT_PERCENT; 60]);
        assert_eq!(node.run(60, |_| (10, 100))[30..], [LONG_PERCENT; 30]);
        assert_eq!(node.run(60, |_| (2, 1))[10..], [SHORT_PERCENT; 50]);
        assert_eq!(node.run(60, |_| (10, 400)), [SHORT_PERCENT; 60]);
        assert!(!node.length.has_outgrown_disk(node.now));
    }

    #[test]
    fn a_log_that_outgrows_a_cache_of_any_size_is_short_for_a_while() {
        for cache_percent in [150, 250, 380] {
            let disk = |percent| if percent > cache_percent { (25, 60) } else { (10, 150) };
            let lengths = Node::default().run(1000, disk);
            assert_eq!(lengths.iter().filter(|&&percent| percent > cache_percent).count(), 2);
        }
    }

    #[test]
    fn a_slow_spell_lengthens_the_log_only_if_it_lasts() {
        let mut node = Node::default();
        node.run(10, |_| (2, 250));
        assert_eq!(node.run(30, |_| (8, 80)), [SHORT_PERCENT; 30]);
        assert_eq!(node.run(90, |_| (8, 80)).last(), Some(&LONG_PERCENT));
    }

    #[test]
    fn a_cache_that_no_log_fits_is_ignored() {
        let mut length = Length::default();
        let mut usage = Usage::default();
        for (second, (flush_ms, mib)) in (1..).zip([(2, 400), (2, 400), (10, 80), (10, 80)]) {
            usage.flushes += 1;
            usage.flushing += Duration::from_millis(flush_ms);
            usage.log_written_bytes += mib << 20;
            usage.log_bytes = usage.log_written_bytes;
            length.review(usage, usage.log_bytes, &[], PERIOD * second);
        }
        assert_eq!(length.percent(), SHORT_PERCENT + 2 * STEP_PERCENT);
    }

    #[test]
    fn a_log_that_has_stopped_growing_is_not_blamed_for_a_slow_disk() {
        let mut node = Node::default();
        node.run(60, |_| (10, 150));
        assert_eq!(node.run(5, |_| (50, 30)), [LONG_PERCENT; 5]);
    }

    #[test]
    fn a_neighbour_that_has_outgrown_the_disk_keeps_this_log_short_and_is_not_echoed() {
        let mut node = Node::default();
        node.run(60, |_| (10, 150));
        node.neighbour.has_outgrown_disk = true;
        assert_eq!(node.run(5, |_| (10, 150)), [SHORT_PERCENT; 5]);
        assert!(!node.length.has_outgrown_disk(node.now));
    }
}
