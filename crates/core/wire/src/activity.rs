//! What sections have done, for the operator: how many committed, and how long they took.
//!
//! Tries count into their compute node's [`Tally`]. Each beat carries the [`Activity`] since the last one, and
//! the root's leader adds them up for its status. Nothing depends on it, and a lost beat's counts are lost.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::troubles::{SectionName, Trouble, Troubles};

/// Latencies fall into buckets, four to each doubling, from 64 us to a minute. The last has no limit.
const BUCKETS: usize = 82;
const BUCKETS_PER_DOUBLING: u64 = 4;
/// No commit is quicker. It is part of the format of the counts.
const FIRST_LIMIT_US: u64 = 64;

/// The bucket's latencies are below this.
fn limit_us(bucket: usize) -> u64 {
    let doublings = bucket as u64 / BUCKETS_PER_DOUBLING;
    let step = bucket as u64 % BUCKETS_PER_DOUBLING;
    (FIRST_LIMIT_US + step * FIRST_LIMIT_US / BUCKETS_PER_DOUBLING) << doublings
}

fn bucket_of(latency_us: u64) -> usize {
    let Some(doublings) = (latency_us / FIRST_LIMIT_US).checked_ilog2() else { return 0 };
    let step = ((latency_us >> doublings) - FIRST_LIMIT_US) * BUCKETS_PER_DOUBLING / FIRST_LIMIT_US;
    ((u64::from(doublings) * BUCKETS_PER_DOUBLING + step + 1) as usize).min(BUCKETS - 1)
}

/// A histogram of committed sections' latencies, and a count of retries. Its counts wrap rather than
/// overflow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// Committed sections in each bucket. Zeros at the end are left off.
    counts: Vec<u64>,
    /// The sum of their latencies.
    pub total_us: u64,
    /// Tries that failed and were followed by another of the same section.
    pub retries: u64,
    /// Of the sections that have names.
    pub troubles: Troubles,
}

impl Activity {
    /// How many sections committed, over all buckets.
    pub fn sections(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Merges in another's counts. It may come from a peer, so buckets that cannot exist are dropped.
    pub fn add(&mut self, other: &Activity) {
        self.counts.resize(self.counts.len().max(other.counts.len()).min(BUCKETS), 0);
        self.counts
            .iter_mut()
            .zip(&other.counts)
            .for_each(|(count, more)| *count = count.wrapping_add(*more));
        self.total_us = self.total_us.wrapping_add(other.total_us);
        self.retries = self.retries.wrapping_add(other.retries);
        self.troubles.add(&other.troubles);
    }

    /// What was added since `earlier`, without the troubles; or everything, if the count has started afresh.
    pub fn since(&self, earlier: &Activity) -> Activity {
        let difference = || {
            let counts = (0..BUCKETS).map(|bucket| self.count(bucket).checked_sub(earlier.count(bucket)));
            Some(Activity {
                counts: counts.collect::<Option<_>>()?,
                total_us: self.total_us.checked_sub(earlier.total_us)?,
                retries: self.retries.checked_sub(earlier.retries)?,
                troubles: Troubles::default(),
            })
        };
        difference().unwrap_or_else(|| self.clone())
    }

    /// Each bucket's limit and count.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let limit = |bucket| (bucket < BUCKETS - 1).then(|| Duration::from_micros(limit_us(bucket)));
        (0..BUCKETS).map(move |bucket| (limit(bucket), self.count(bucket)))
    }

    /// The latency that this share of the sections stayed under, interpolated within its bucket.
    pub fn latency(&self, quantile: f64) -> Option<Duration> {
        let mut rank = quantile * self.sections() as f64;
        for (bucket, &count) in self.counts.iter().enumerate().take(BUCKETS) {
            if count > 0 && rank <= count as f64 {
                let from_us = bucket.checked_sub(1).map_or(0, limit_us);
                let into_us = (limit_us(bucket) - from_us) as f64 * rank / count as f64;
                return Some(Duration::from_micros(from_us + into_us as u64));
            }
            rank -= count as f64;
        }
        None
    }

    fn count(&self, bucket: usize) -> u64 {
        self.counts.get(bucket).copied().unwrap_or(0)
    }
}

/// An [`Activity`] that many threads count into.
#[derive(Debug)]
pub struct Tally {
    counts: [AtomicU64; BUCKETS],
    total_us: AtomicU64,
    retries: AtomicU64,
    troubles: Mutex<Troubles>,
}

impl Default for Tally {
    fn default() -> Tally {
        Tally {
            counts: [const { AtomicU64::new(0) }; BUCKETS],
            total_us: 0.into(),
            retries: 0.into(),
            troubles: Mutex::default(),
        }
    }
}

impl Tally {
    /// Counts a section that committed, in the bucket for its latency.
    pub fn count_commit(&self, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        self.counts[bucket_of(latency_us)].fetch_add(1, Relaxed);
        self.total_us.fetch_add(latency_us, Relaxed);
    }

    /// Counts a try that failed and is run again.
    pub fn count_retry(&self) {
        self.retries.fetch_add(1, Relaxed);
    }

    /// Lets `count` add to what has held up the sections of this name.
    #[cold]
    pub fn count_trouble(&self, name: &SectionName, count: impl FnOnce(&mut Trouble)) {
        count(self.troubles().of(name));
    }

    fn troubles(&self) -> MutexGuard<'_, Troubles> {
        self.troubles.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns what was counted since the last call.
    pub fn take(&self) -> Activity {
        let mut counts: Vec<u64> = self.counts.iter().map(|count| count.swap(0, Relaxed)).collect();
        counts.truncate(counts.iter().rposition(|&count| count > 0).map_or(0, |last| last + 1));
        Activity {
            counts,
            total_us: self.total_us.swap(0, Relaxed),
            retries: self.retries.swap(0, Relaxed),
            troubles: std::mem::take(&mut self.troubles()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_bucket_ends_at_its_limit() {
        for bucket in 0..BUCKETS - 1 {
            assert_eq!((bucket_of(limit_us(bucket) - 1), bucket_of(limit_us(bucket))), (bucket, bucket + 1));
        }
        assert_eq!(bucket_of(u64::MAX), BUCKETS - 1);
    }

    #[test]
    fn quantiles_survive_adding_up_and_taking_apart() {
        let tally = Tally::default();
        let mut total = Activity::default();
        tally.count_commit(Duration::from_secs(9));
        total.add(&tally.take());
        let earlier = total.clone();
        (1..=1000).for_each(|ms| tally.count_commit(Duration::from_millis(ms)));
        total.add(&tally.take());

        let lately = total.since(&earlier);
        assert_eq!(lately.sections(), 1000);
        assert!(lately.latency(0.5).unwrap().abs_diff(Duration::from_millis(500)) < Duration::from_millis(5));
        assert_eq!(earlier.since(&total), earlier, "a restarted count");
        assert_eq!(tally.take().latency(0.5), None);
    }
}
