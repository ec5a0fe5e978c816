//! Many seeds, side by side.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use super::{Options, run};
use crate::{Coverage, Micros};

/// What many runs came to, together.
#[derive(Debug, Default)]
pub struct Summary {
    /// How many were run.
    pub seeds: u64,
    /// Their simulated time, added up.
    pub simulated: Micros,
    /// Their counts, added up.
    pub coverage: Coverage,
    /// For each kind of fault that came alone, the slowest section and its seed.
    pub slowest: BTreeMap<String, (Micros, u64)>,
    /// Each seed that failed, and why.
    pub failures: BTreeMap<u64, String>,
    /// Each seed's [`Run::hash`](super::Run::hash).
    pub hashes: BTreeMap<u64, u64>,
}

/// Runs the seeds until they are used up, or `max_failures` of them have failed.
pub fn run_all(seeds: Range<u64>, threads: usize, max_failures: usize, options: Options) -> Summary {
    let shared = Mutex::new((seeds, Summary::default()));
    let lock = || shared.lock().expect("no thread panics with the lock held");
    let next = || {
        let (seeds, summary) = &mut *lock();
        seeds.next().filter(|_| summary.failures.len() < max_failures)
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let run = run(seed, options);
                    let (_, summary) = &mut *lock();
                    summary.seeds += 1;
                    summary.hashes.insert(seed, run.hash);
                    summary.simulated += run.simulated;
                    summary.coverage += &run.coverage;
                    summary.failures.extend(run.failure.map(|failure| (seed, failure)));
                    for (kind, took) in run.slowest {
                        let slowest = summary.slowest.entry(kind).or_default();
                        *slowest = (took, seed).max(*slowest);
                    }
                }
            });
        }
    });
    std::mem::take(&mut lock().1)
}
