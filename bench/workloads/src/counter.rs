//! Every thread increments one counter. By read and write that is the worst contention there is, and shows
//! whether anybody starves; by add, nothing should conflict.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast::{Addr, Section, Space};
use serde_json::json;

use crate::runner::{LEAD, Lap, Pace, Report, Runner, commit_once, look, update};
use crate::team::cells::{get, put};

/// The arguments of `holdfast bench counter`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many threads run, how fast, and for how long.
    #[command(flatten)]
    pub pace: Pace,
    // Off by default, since this case measures waiting for one line. Adds need no turn: they made 267,000 to 275,000 a
    // second, where reading and writing made about 1,000. Turn it on to measure adds. See journal/runs/contention.md and
    // journal/decisions/contention.md.
    /// Increment by add, instead of by read and write
    #[arg(long)]
    pub add: bool,
}

/// Measures the increments, and then checks the counter against the commits that were acknowledged.
pub fn run(space: &Space, options: &Options) -> Result<Report> {
    let (block, counter) = allocate(space)?;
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
                    increment(section, counter)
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

/// A block, and a whole line within it, so that no other allocation conflicts with the counter.
fn allocate(space: &Space) -> Result<(Addr, Addr)> {
    let block = update(space, |section| section.alloc(128, Addr::NULL))?;
    Ok((block, Addr(block.0.next_multiple_of(64))))
}

fn increment(section: &mut Section, counter: Addr) -> holdfast::Result<()> {
    let value: u64 = get(section, counter)?;
    put(section, counter, &(value + 1))
}

/// How threads fared that fought over a counter beside another workload.
pub(crate) struct Fight {
    fighters: Vec<Fighter>,
    took: Duration,
    /// The counter's, at the end.
    value: u64,
}

#[derive(Default)]
struct Fighter {
    sections: u64,
    tries: u64,
    slowest: Duration,
}

/// Has `threads` threads increment one counter by read and write for as long as `work` runs. None if there are none.
pub(crate) fn fight_during(
    space: &Space,
    threads: u32,
    work: impl FnOnce() -> Result<()>,
) -> Result<Option<Fight>> {
    if threads == 0 {
        return work().map(|()| None);
    }
    let (block, counter) = allocate(space)?;
    let is_over = AtomicBool::new(false);
    let began = Instant::now();
    let fighters = thread::scope(|scope| {
        let start = |_| thread::Builder::new().spawn_scoped(scope, || fight(space, counter, &is_over));
        let started: Result<Vec<_>, _> = (0..threads).map(start).collect();
        let worked = if started.is_ok() { work() } else { Ok(()) };
        is_over.store(true, Relaxed);
        worked?;
        started?
            .into_iter()
            .map(|it| it.join().expect("a fighter does not panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    let took = began.elapsed();
    let value = look(space, |section| get(section, counter))?;
    update(space, |section| section.free(block))?;
    Ok(Some(Fight { fighters, took, value }))
}

fn fight(space: &Space, counter: Addr, is_over: &AtomicBool) -> Result<Fighter> {
    const TIMEOUT: Duration = Duration::from_secs(60);
    let mut fighter = Fighter::default();
    while !is_over.load(Relaxed) {
        let began = Instant::now();
        let mut lap = Lap::new(began + TIMEOUT);
        commit_once(space, &mut lap, |section| increment(section, counter))?;
        fighter.sections += 1;
        fighter.tries += u64::from(lap.tries);
        fighter.slowest = fighter.slowest.max(began.elapsed());
    }
    Ok(fighter)
}

impl Fight {
    /// Adds the figures to the other workload's report, and a problem if the counter is wrong.
    pub(crate) fn describe(&self, report: &mut Report) {
        let counts = || self.fighters.iter().map(|fighter| fighter.sections);
        let sections: u64 = counts().sum();
        if self.value != sections {
            report
                .problems
                .push(format!("the fighters' counter is {} after {sections} increments", self.value));
        }
        let tries: u64 = self.fighters.iter().map(|fighter| fighter.tries).sum();
        let figures = json!({
            "threads": self.fighters.len(),
            "sections_per_s": (sections as f64 / self.took.as_secs_f64()).round(),
            "tries_per_section": tries as f64 / sections.max(1) as f64,
            "max_ms": self.fighters.iter().map(|fighter| fighter.slowest.as_millis()).max(),
            "fewest_sections": counts().min(),
            "most_sections": counts().max(),
        });
        report.set("fighters", figures);
    }
}
