//! The demo: the solver on a cluster of its own, while workers and a node are killed in mid-update.
//!
//! `stage` runs the processes and records what the workers report, `SCRIPT` says what happens to them, and
//! `picture` draws the result.

mod map;
mod picture;
mod stage;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use holdfast::Space;
use holdfast_bench::runner::look;

use crate::feed::feed;
use crate::load::{Recipe, load};
use crate::say;
use crate::verify::Snapshot;
use stage::{Record, Stage};

const EDGES_PER_S: u32 = 3_000;

#[derive(Clone, Copy)]
enum Act {
    KillWorker,
    RestartWorker,
    KillLeader,
    RestartNode,
    PauseWorker,
    ResumeWorker,
}

/// Each act, and how far into the run it comes.
const SCRIPT: [(f64, Act); 6] = [
    (0.15, Act::KillWorker),
    (0.27, Act::RestartWorker),
    (0.42, Act::KillLeader),
    (0.56, Act::RestartNode),
    (0.72, Act::PauseWorker),
    (0.86, Act::ResumeWorker),
];

/// The arguments of `freight demo`.
#[derive(clap::Args)]
pub struct Options {
    /// The folder with New York's roads
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/data/roads"), hide_default_value = true)]
    pub roads: PathBuf,
    /// The `holdfast` command [default: the one beside this program]
    #[arg(long)]
    pub holdfast: Option<PathBuf>,
    /// Where the nodes keep their data meanwhile
    #[arg(long, default_value = "run")]
    pub dir: PathBuf,
    /// How long the solver runs
    #[arg(long, default_value_t = 45, value_parser = clap::value_parser!(u32).range(10..))]
    pub seconds: u32,
    /// Where to write the picture
    #[arg(long, default_value = "run/demo.svg")]
    pub picture: PathBuf,
}

/// Starts a cluster, plays the script against it and draws the picture. Setting `interrupted` ends it early.
pub fn run(options: &Options, interrupted: &AtomicBool) -> Result<()> {
    let mut stage = Stage::start(options)?;
    let space = Space::attach(stage.cluster_file())?;
    let recipe = Recipe {
        graph: options.roads.join("USA-road-t.NY.gr.gz"),
        coordinates: Some(options.roads.join("USA-road-d.NY.co.gz")),
        trucks: 400,
        shipments: 3_600,
        shards: 256,
        seed: 1,
    };
    let world = load(&space, &recipe)?;
    let (nodes, arcs) = (world.roads.junctions.len(), world.roads.arcs.len());
    say!(
        "Loaded New York: {nodes} junctions, {arcs} roads, {} trucks, {} shipments.",
        recipe.trucks,
        recipe.shipments
    );
    let pairs = crate::paths::check(&space, &options.roads.join("NY.paths.tsv"), "time")?;
    say!(
        "All {pairs} known shortest paths are right. Travel times now change {EDGES_PER_S} times a second.\n"
    );

    let ended = AtomicBool::new(false);
    let record = thread::scope(|scope| {
        let feeder = scope.spawn(|| feed(&space, &world, EDGES_PER_S, &ended));
        let record = perform(&mut stage, Duration::from_secs(options.seconds.into()), interrupted);
        ended.store(true, Ordering::Relaxed);
        feeder.join().expect("the feed panicked").and(record)
    })?;

    let snapshot = Snapshot::take(&space)?;
    let problems = [snapshot.problems(), record.problems(&snapshot)].concat();
    ensure!(problems.is_empty(), "NOT verified:\n{}", problems.join("\n"));
    say!("\nVerified:\n  {}", snapshot.to_string().replace('\n', "\n  "));
    say!("  every dispatch that a worker reported is there, the killed worker's too");
    say!(
        "Longest stall of the whole job: {} ms, give or take {}.",
        record.longest_stall_ms(),
        stage::REPORT_MS
    );
    say!("Slowest section of a worker that was not paused: {} ms.", record.slowest_ms());

    let (graph, points) =
        look(&space, |section| Ok((world.roads.copy(section)?, world.roads.points.to_vec(section)?)))?;
    let svg = picture::draw(&map::Map { graph: &graph, points: &points, snapshot: &snapshot }, &record)?;
    std::fs::write(&options.picture, svg)
        .with_context(|| format!("cannot write {}", options.picture.display()))?;
    say!("The routes, and throughput through the faults: {}", options.picture.display());
    Ok(())
}

fn perform(stage: &mut Stage, length: Duration, interrupted: &AtomicBool) -> Result<Record> {
    stage.start_workers()?;
    let mut victim = 0;
    for (share, act) in SCRIPT {
        stage.watch_until(length.mul_f64(share), interrupted)?;
        match act {
            Act::KillWorker => stage.kill_worker(0)?,
            Act::RestartWorker => stage.restart_worker(0)?,
            Act::KillLeader => victim = stage.kill_busiest_leader()?,
            Act::RestartNode => stage.restart_node(victim)?,
            Act::PauseWorker => stage.pause_worker(1)?,
            Act::ResumeWorker => stage.resume_worker(1)?,
        }
    }
    stage.watch_until(length, interrupted)?;
    stage.finish()
}
