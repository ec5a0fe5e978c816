//! The solver's two kinds of section as benchmarks, run and reported as `holdfast bench` does it.
//!
//! Start the same command with `--part i/n` on each machine, and all print one merged, verified result.

mod dispatch;
mod route;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use anyhow::Result;
use holdfast::{Addr, Space};
use holdfast_bench::runner::{Pace, Report, update};
use holdfast_bench::team::{Directory, Member, Teaming};
use serde_json::json;

use crate::feed::feed;
use crate::model::{BENCH_ROOT, World};

/// The kind of section to measure.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Workload {
    /// Pop a shipment, move it between trucks' routes, rebook its edges, and requeue it
    Dispatch,
    /// Read-only shortest paths between random nodes
    Route,
}

/// The arguments of `freight bench`.
#[derive(clap::Args)]
pub struct Options {
    /// The kind of section to measure
    pub workload: Workload,
    /// How many threads run, how fast, and for how long.
    #[command(flatten)]
    pub pace: Pace,
    /// How this process runs together with others.
    #[command(flatten)]
    pub teaming: Teaming,
    /// Edges that change each second meanwhile, over all parts
    #[arg(long, default_value_t = 3_000)]
    pub feed: u32,
    // Off by default. With a queue of one shard, calls made 2,200 to 3,300 sections a second, against 72 to 136. They are
    // not the default because a worker then searches after its call, so its offers are used one period later. Turn it on for
    // a queue of one shard. See journal/decisions/dispatch.md.
    /// Dispatch by calls, which a queue of one shard needs
    #[arg(long)]
    pub calls: bool,
    /// Print one line of JSON
    #[arg(long)]
    pub json: bool,
}

/// Takes this part's share of a run on a world that is loaded already.
pub fn run(space: &Space, options: &Options) -> Result<Report> {
    let world = World::open(space)?;
    let addr = update(space, |section| {
        if section.root_get(BENCH_ROOT)?.is_null() {
            let addr = section.alloc(Directory::BYTES as usize, Addr::NULL)?;
            section.root_set(BENCH_ROOT, addr)?;
        }
        section.root_get(BENCH_ROOT)
    })?;
    let directory = Directory { space, addr, preferred_places: 4 };
    let member =
        Member::join(directory, &options.teaming, &options.pace, &format!("{:?}", options.workload), &[])?;
    let bench = Bench { space, world: &world, member, options };
    match options.workload {
        Workload::Dispatch => dispatch::run(&bench),
        Workload::Route => route::run(&bench),
    }
}

/// This process's part in a run.
struct Bench<'a> {
    space: &'a Space,
    world: &'a World,
    member: Member<'a>,
    options: &'a Options,
}

impl Bench<'_> {
    /// Runs `work` while this part's share of the feed runs. Also returns the edges that changed a second.
    fn while_feeding<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, u64)> {
        let (stop, started, parts) =
            (AtomicBool::new(false), Instant::now(), self.options.teaming.part.count);
        std::thread::scope(|scope| {
            let feeder =
                scope.spawn(|| feed(self.space, self.world, self.options.feed.div_ceil(parts), &stop));
            let worked = work();
            stop.store(true, Relaxed);
            let changed = feeder.join().expect("the feed panicked")? * u64::from(parts);
            Ok((worked?, (changed as f64 / started.elapsed().as_secs_f64()) as u64))
        })
    }
}

/// What this process's sections really touched.
#[derive(Default)]
struct Footprints {
    sections: AtomicU64,
    pages: AtomicU64,
    homes: AtomicU64,
    round_trips: AtomicU64,
}

impl Footprints {
    fn record(&self, footprint: holdfast::Footprint) {
        self.sections.fetch_add(1, Relaxed);
        self.pages.fetch_add(footprint.pages as u64, Relaxed);
        self.homes.fetch_add(footprint.homes as u64, Relaxed);
        self.round_trips.fetch_add(footprint.round_trips.into(), Relaxed);
    }

    fn means(&self) -> serde_json::Value {
        let mean =
            |sum: &AtomicU64| (100 * sum.load(Relaxed) / self.sections.load(Relaxed).max(1)) as f64 / 100.0;
        json!({"pages": mean(&self.pages), "homes": mean(&self.homes), "read_round_trips": mean(&self.round_trips)})
    }
}
