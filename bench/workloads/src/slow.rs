//! One thread's sections dawdle over many hot pages, while all the others keep changing those pages. Without a line
//! to wait in, a slow section would never commit.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast::{Addr, PAGE_BYTES, Section, Space};
use serde_json::json;

use crate::runner::{LEAD, Lap, Pace, Report, Runner, commit_once, look, update};
use crate::team::cells::{get, put};

/// The arguments of `holdfast bench slow`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many threads run, how fast, and for how long.
    #[command(flatten)]
    pub pace: Pace,
    /// Hot pages, each with a counter. A quick section increments one, and a slow section all of them
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    pub pages: u64,
    /// How long a slow section spends on each page
    #[arg(long, default_value_t = 1)]
    pub dawdle_ms: u64,
}

/// The slow thread's pause between its sections, in which the quick ones have the pages to themselves.
const REST: Duration = Duration::from_millis(500);

fn increment(section: &mut Section, counter: Addr) -> holdfast::Result<()> {
    let value: u64 = get(section, counter)?;
    put(section, counter, &(value + 1))
}

/// Measures the slow sections among the quick ones, and then checks the counters.
pub fn run(space: &Space, options: &Options) -> Result<Report> {
    let &Options { pages, dawdle_ms, .. } = options;
    let block = update(space, |section| section.alloc(pages as usize * PAGE_BYTES, Addr::NULL))?;
    let counter = |page: u64| Addr(block.0 + page * PAGE_BYTES as u64);
    let (increments, slow_laps) = (&AtomicU64::new(0), &Mutex::new(Vec::new()));

    let slow = |give_up| {
        thread::sleep(REST);
        let (began, mut lap) = (Instant::now(), Lap::new(give_up));
        commit_once(space, &mut lap, |section| {
            (0..pages).try_for_each(|page| {
                thread::sleep(Duration::from_millis(dawdle_ms));
                increment(section, counter(page))
            })
        })?;
        increments.fetch_add(pages, Relaxed);
        slow_laps.lock().unwrap_or_else(PoisonError::into_inner).push((lap.tries, began.elapsed()));
        anyhow::Ok(())
    };
    let quick = |lap: &mut Lap| {
        let counter = counter(rand::random_range(0..pages));
        lap.touch(space.home_of(counter));
        commit_once(space, lap, |section| increment(section, counter))?;
        increments.fetch_add(1, Relaxed);
        Ok(())
    };
    let start = Instant::now() + LEAD;
    let end = start + options.pace.length();
    let measured = thread::scope(|scope| {
        let dawdler = scope.spawn(|| {
            // A section that can commit only once the others have stopped has starved.
            while Instant::now() + REST < end {
                slow(end + REST)?;
            }
            anyhow::Ok(())
        });
        let measured = Runner::new(&options.pace, space.home_count(), 1).run(start, |_| quick);
        dawdler.join().expect("the slow thread does not panic").and(measured)
    })?;

    let total: u64 = look(space, |section| (0..pages).map(|page| get::<u64>(section, counter(page))).sum())?;
    update(space, |section| section.free(block))?;

    let mut report = Report::new(&measured);
    let acknowledged = increments.load(Relaxed);
    if total != acknowledged {
        report
            .problems
            .push(format!("the counters total {total} after {acknowledged} acknowledged increments"));
    }
    let laps = slow_laps.lock().unwrap_or_else(PoisonError::into_inner);
    let figures = json!({
        "committed": laps.len(),
        "most_tries": laps.iter().map(|&(tries, _)| tries).max().unwrap_or_default(),
        "longest_ms": Report::ms(laps.iter().map(|&(_, took)| took).max().unwrap_or_default()),
    });
    report.set("slow_sections", figures);
    Ok(report)
}
