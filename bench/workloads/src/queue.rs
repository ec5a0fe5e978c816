//! Every thread pops an entry of one priority queue and pushes another: its rate, and how far it strays from
//! the exact order.
//!
//! Priorities are numbered from 0 as they are pushed. So a pop's *rank error*, the number of more urgent
//! entries that it passed over, is its priority less the smaller ones popped before it. "Before" is the order in
//! which the commits returned, which can differ a little from their serial order.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use holdfast::collections::{Queue, ShardedQueue};
use holdfast::{Error, Space};
use serde_json::json;

use crate::runner::{Lap, Pace, Report, Runner, call_once, commit_once, look, update};

const ENTRIES_PER_SHARD: u64 = 40;
const MIN_ENTRIES: u64 = 4_000;
/// As many as `queues --one` has.
pub const ENTRIES_FOR_CALLS: u64 = 100_000;
const PUSHES_PER_SECTION: usize = 2_000;

/// The arguments of `holdfast bench queue`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many threads run, how fast, and for how long.
    #[command(flatten)]
    pub pace: Pace,
    /// 1 is the exact queue [default: 8 for each thread]
    #[arg(long)]
    pub shards: Option<u32>,
    /// Claim the entry in one section, and complete it and push in the next
    #[arg(long)]
    pub claims: bool,
    /// Make each pop or claim, and each push, a call of its own, on the exact queue
    #[arg(long, conflicts_with = "shards")]
    pub calls: bool,
}

/// Fills a queue of its own, measures the sections, and works out their rank errors.
pub fn run(space: &Space, options: &Options) -> Result<Report> {
    let shards = options.shards.unwrap_or(if options.calls { 1 } else { 8 * options.pace.threads });
    let queue = &update(space, |section| ShardedQueue::<u64>::create(section, shards as usize))?;
    let entries = (ENTRIES_PER_SHARD * u64::from(shards)).max(if options.calls {
        ENTRIES_FOR_CALLS
    } else {
        MIN_ENTRIES
    });
    for first in (0..entries).step_by(PUSHES_PER_SECTION) {
        update(space, |section| {
            section.prefetch(&[queue.range()?])?;
            (first..entries)
                .take(PUSHES_PER_SECTION)
                .try_for_each(|entry| queue.push(section, entry, &!entry))
        })?;
    }

    let (next, popped) = (&AtomicU64::new(entries), &Mutex::new(Vec::new()));
    let measured = Runner::new(&options.pace, space.home_count(), 1).run(Instant::now(), |_| {
        move |lap: &mut Lap| {
            lap.touch(space.home_of(queue.addr()));
            let entry = next.fetch_add(1, Relaxed);
            let taken = if options.calls {
                take_and_push_by_calls(space, lap, &queue.shard(0)?, entry, options.claims)?
            } else if options.claims {
                claim_and_complete(space, lap, queue, entry)?
            } else {
                commit_once(space, lap, |section| {
                    let taken = queue.pop(section)?;
                    queue.push(section, entry, &!entry).map(|()| taken)
                })?
            };
            popped
                .lock()
                .expect("nothing panics")
                .push(taken.context("a pop found nothing in a full queue")?);
            Ok(())
        }
    })?;

    let popped = std::mem::take(&mut *popped.lock().expect("nothing panics"));
    let mut all = [look(space, |section| queue.entries(section))?, popped.clone()].concat();
    update(space, |section| queue.destroy(section))?;
    all.sort_unstable();
    let mut report = Report::new(&measured);
    if !all.into_iter().eq((0..next.load(Relaxed)).map(|entry| (entry, !entry))) {
        report.problems.push("not every entry that was pushed is there, or was popped, exactly once".into());
        return Ok(report);
    }
    let mut errors = rank_errors(popped.iter().map(|&(priority, _)| priority), next.load(Relaxed));
    // The shards start out level, and take a while to drift as far apart as they will.
    let steady = &mut errors[popped.len() / 2..];
    steady.sort_unstable();
    let mean = steady.iter().sum::<u64>() / steady.len().max(1) as u64;
    report.set("shards", shards);
    report.set(
        "rank_error",
        json!({"mean": mean, "p99": steady.get(steady.len() * 99 / 100), "max": steady.last()}),
    );
    Ok(report)
}

/// Takes an entry by a claim, and pushes `entry` as it completes that.
fn claim_and_complete(
    space: &Space,
    lap: &mut Lap,
    queue: &ShardedQueue<u64>,
    entry: u64,
) -> Result<Option<(u64, u64)>> {
    while let Some(claim) = commit_once(space, lap, |section| queue.claim(section, Duration::ZERO, None))? {
        let completed = commit_once(space, lap, |section| {
            queue.complete(section, &claim)?;
            queue.push(section, entry, &!entry)
        });
        match completed {
            Err(error) if error.downcast_ref() == Some(&Error::Lapsed) => {}
            completed => return completed.map(|()| Some((claim.priority, claim.value))),
        }
    }
    Ok(None)
}

fn take_and_push_by_calls(
    space: &Space,
    lap: &mut Lap,
    queue: &Queue<u64>,
    entry: u64,
    claims: bool,
) -> Result<Option<(u64, u64)>> {
    let taken = loop {
        if !claims {
            break call_once(lap, || queue.call_pop(space, Duration::ZERO))?;
        }
        let Some(claim) = call_once(lap, || queue.call_claim(space, Duration::ZERO, None))? else {
            break None;
        };
        match commit_once(space, lap, |section| queue.complete(section, &claim)) {
            Err(error) if error.downcast_ref() == Some(&Error::Lapsed) => {}
            completed => break completed.map(|()| Some((claim.priority, claim.value)))?,
        }
    };
    call_once(lap, || queue.call_push(space, entry, &!entry)).map(|()| taken)
}

/// For each of `popped`, how many of the numbers below it had not been popped yet. All are under `limit`.
fn rank_errors(popped: impl Iterator<Item = u64>, limit: u64) -> Vec<u64> {
    // A Fenwick tree that counts the numbers popped so far.
    let mut tree = vec![0; limit as usize + 1];
    let rank_error = |number: u64| {
        let lower =
            std::iter::successors(Some(number as usize), |&index| (index > 0).then(|| index & (index - 1)));
        let gone: u64 = lower.map(|index| tree[index]).sum();
        let mut index = number as usize + 1;
        while index < tree.len() {
            tree[index] += 1;
            index += 1 << index.trailing_zeros();
        }
        number - gone
    };
    popped.map(rank_error).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_rank_error_counts_the_entries_passed_over() {
        assert_eq!(super::rank_errors([0, 3, 1, 5, 2, 4].into_iter(), 6), [0, 2, 0, 2, 0, 0]);
    }
}
