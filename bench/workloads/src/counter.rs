//! Every thread increments one counter. By read and write that is the worst contention there is, and shows
//! whether anybody starves; by add, nothing should conflict.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Result;
use holdfast::{Addr, Space};
use serde_json::json;

use crate::runner::{LEAD, Lap, Pace, Report, Runner, commit_once, look, update};
use crate::team::cells::{get, put};

/// The arguments of `holdfast bench counter`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many threads run, how fast, and for how long.
    #[command(flatten)]
    pub pace: Pace,
    /// Increment by add, instead of by read and write
    #[arg(long)]
    pub add: bool,
}

/// Measures the increments, and then checks the counter against the commits that were acknowledged.
pub fn run(space: &Space, options: &Options) -> Result<Report> {
    // A whole line, so that no other allocation conflicts with it.
    let block = update(space, |section| section.alloc(128, Addr::NULL))?;
    let counter = Addr(block.0.next_multiple_of(64));
    let counts: Vec<AtomicU64> = (0..options.pace.threads).map(|_| 0.into()).collect();

    let measured =
        Runner::new(&options.pace, space.home_count(), 1).run(Instant::now() + LEAD, |thread| {
            let count = &counts[thread as usize];
            move |lap: &mut Lap| {
                lap.touch(space.home_of(counter));
                commit_once(space, lap, |section| {
                    if options.add {
                        return section.add(counter, 1);
                    }
                    let value: u64 = get(section, counter)?;
                    put(section, counter, &(value + 1))
                })?;
                count.fetch_add(1, Relaxed);
                Ok(())
            }
        })?;

    let counts: Vec<u64> = counts.into_iter().map(AtomicU64::into_inner).collect();
    let acknowledged: u64 = counts.iter().sum();
    let value: u64 = look(space, |section| get(section, counter))?;
    update(space, |section| section.free(block))?;

    let mut report = Report::new(&measured);
    if value != acknowledged {
        report.problems.push(format!("the counter is {value} after {acknowledged} acknowledged increments"));
    }
    let squares: f64 = counts.iter().map(|&count| (count as f64).powi(2)).sum();
    let fairness = json!({
        "fewest_sections": counts.iter().min(),
        "most_sections": counts.iter().max(),
        // 1 if all threads committed equally often, 1/threads if one did it all.
        "jain_index": (acknowledged as f64).powi(2) / (counts.len() as f64 * squares.max(1.0)),
    });
    report.set("fairness", fairness);
    Ok(report)
}
