//! Counters that tell a program where its time goes.
//!
//! A try counts for itself, and adds to its coordinator's totals as it ends, so reading a line touches no shared counter.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

const COUNTERS: usize = 8;

/// What a process has done since it attached. A try is counted when it ends. This is `hf_statistics` in C.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
#[repr(C)]
pub struct Stats {
    /// Sections, however they ended. A call that runs in its caller's thread is one too.
    pub sections: u64,
    /// Their tries.
    pub tries: u64,
    /// Waits for the cluster: fetches, confirmations, stamps, commits and calls that were sent. Questions that go out side
    /// by side count as one.
    pub round_trips: u64,
    /// Lines that a try did not have, and took from the cache.
    pub cache_hits: u64,
    /// Lines that a try did not have, and had to fetch from their home.
    pub cache_misses: u64,
    /// Calls that ran to their end in their caller's thread.
    pub calls_run_here: u64,
    /// Calls that were sent to an executor, which may be in this process. One that comes back to run here counts as both.
    pub calls_sent: u64,
    /// How often an I/O thread has learnt that it was fenced.
    pub fences: u64,
}

impl Stats {
    fn counters(&mut self) -> [&mut u64; COUNTERS] {
        let Stats {
            sections,
            tries,
            round_trips,
            cache_hits,
            cache_misses,
            calls_run_here,
            calls_sent,
            fences,
        } = self;
        [sections, tries, round_trips, cache_hits, cache_misses, calls_run_here, calls_sent, fences]
    }
}

/// The sums for one coordinator, on a cache line of their own.
#[derive(Debug, Default)]
#[repr(align(64))]
pub struct Totals([AtomicU64; COUNTERS]);

impl Totals {
    /// Adds what `count` sets in a blank [`Stats`].
    pub fn count(&self, count: impl FnOnce(&mut Stats)) {
        let mut stats = Stats::default();
        count(&mut stats);
        self.add(stats);
    }

    pub(crate) fn add(&self, mut stats: Stats) {
        for (total, &mut amount) in self.0.iter().zip(stats.counters()) {
            if amount != 0 {
                total.fetch_add(amount, Relaxed);
            }
        }
    }

    /// The sum over a process's coordinators.
    pub fn sum<'a>(all: impl Iterator<Item = &'a Totals>) -> Stats {
        let mut stats = Stats::default();
        for totals in all {
            for (counter, total) in stats.counters().into_iter().zip(&totals.0) {
                *counter += total.load(Relaxed);
            }
        }
        stats
    }
}
