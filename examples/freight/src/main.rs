//! The `freight` command.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use freight::cvrp::{Instance, Plan};
use freight::model::World;
use freight::verify::Snapshot;
use freight::{bench, demo, feed, load, paths, say, worker};
use holdfast::Space;

/// A freight solver whose roads, trucks and queues live in a Holdfast space.
#[derive(Parser)]
struct Arguments {
    /// The cluster file
    #[arg(
        long,
        global = true,
        env = "HOLDFAST_CLUSTER",
        value_name = "FILE",
        default_value = "cluster.toml"
    )]
    cluster: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a cluster of its own, solve New York on it while processes are killed, verify, and draw a picture
    Demo(demo::Options),
    /// Put a road graph, trucks and shipments into the space. If interrupted, run it again
    Load(load::Recipe),
    /// Dispatch shipments, searching the live roads for each. Start as many workers as you like, anywhere
    Work {
        #[command(flatten)]
        shift: Shift,
        /// How often to print a line of progress
        #[arg(long, default_value_t = 1_000)]
        report_ms: u64,
        // Off by default. With a queue of one shard, calls made 2,200 to 3,300 sections a second, against 72 to 136. They
        // are not the default because a worker then searches after its call, so its offers are used one period later. Turn
        // it on for a queue of one shard. See journal/decisions/dispatch.md.
        /// Dispatch by calls, which a queue of one shard needs
        #[arg(long)]
        calls: bool,
    },
    /// Change travel times
    Feed {
        /// Edges a second
        #[arg(long, default_value_t = 3_000)]
        rate: u32,
        /// Stop after this long [default: at Ctrl-C]
        #[arg(long)]
        seconds: Option<u32>,
    },
    /// Walk everything: pointers, queues, routes, bookings and the heap
    Verify,
    /// Check shortest paths against known answers, before any feed has run
    Paths {
        /// A table with a header line, and columns for the source, the target and the answers
        #[arg(long, value_name = "FILE")]
        pairs: PathBuf,
        /// The column with the answers for the graph that was loaded
        #[arg(long)]
        column: String,
    },
    /// Measure and verify the `dispatch` or the `route` workload
    Bench(bench::Options),
    /// Improve a CVRPLIB instance, carrying on from whatever routes the space has for it
    Cvrp {
        /// The .vrp file
        instance: PathBuf,
        #[command(flatten)]
        shift: Shift,
        /// Where to write the solution at the end
        #[arg(long, value_name = "FILE.sol")]
        out: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Shift {
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// Stop after this long [default: at Ctrl-C]
    #[arg(long)]
    seconds: Option<u32>,
}

fn main() -> ExitCode {
    match run(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let _ = writeln!(std::io::stderr(), "freight: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(Arguments { cluster, command }: Arguments) -> Result<()> {
    let attach = || Space::attach(&cluster);
    match command {
        Command::Demo(options) => demo::run(&options, &*stop_after(None)?)?,
        Command::Load(recipe) => {
            let World { roads, trucks, shipments, .. } = load::load(&attach()?, &recipe)?;
            let (nodes, arcs) = (roads.junctions.len(), roads.arcs.len());
            say!(
                "loaded {nodes} nodes, {arcs} arcs, {} trucks and {} shipments",
                trucks.len(),
                shipments.len()
            );
        }
        Command::Work { shift, report_ms, calls } => {
            let report_every = Duration::from_millis(report_ms.max(1));
            worker::work(
                &attach()?,
                shift.threads.into(),
                calls,
                report_every,
                &*stop_after(shift.seconds)?,
            )?;
        }
        Command::Feed { rate, seconds } => {
            let space = attach()?;
            say!(
                "changed {} edges",
                feed::feed(&space, &World::open(&space)?, rate, &*stop_after(seconds)?)?
            );
        }
        Command::Verify => {
            let snapshot = Snapshot::take(&attach()?)?;
            let problems = snapshot.problems();
            ensure!(problems.is_empty(), "NOT verified:\n{}", problems.join("\n"));
            say!("{snapshot}\nverified");
        }
        Command::Paths { pairs, column } => {
            say!("all {} pairs are right", paths::check(&attach()?, &pairs, &column)?)
        }
        Command::Bench(options) => bench::run(&attach()?, &options)?.conclude(options.json)?,
        Command::Cvrp { instance, shift, out } => {
            let instance = Instance::read(&instance)?;
            solve(&attach()?, &instance, &shift, out)?;
        }
    }
    Ok(())
}

fn solve(space: &Space, instance: &Instance, shift: &Shift, out: Option<PathBuf>) -> Result<()> {
    let plan = Plan::open(space, instance)?;
    let (stop, started) = (stop_after(shift.seconds)?, Instant::now());
    let report = || {
        let routes = plan.routes(space, instance)?;
        say!(
            "{:5.0} s: cost {} with {} routes",
            started.elapsed().as_secs_f64(),
            instance.cost(&routes),
            routes.len()
        );
        anyhow::Ok(routes)
    };
    thread::scope(|scope| {
        report()?;
        let solver = scope.spawn(|| plan.solve(space, instance, shift.threads.into(), &stop));
        while !solver.is_finished() {
            thread::sleep(Duration::from_secs(1));
            report().inspect_err(|_| stop.store(true, Ordering::Relaxed))?;
        }
        solver.join().expect("the solver panicked")
    })?;
    let Some(path) = out else { return Ok(()) };
    let solution = instance.solution(&plan.routes(space, instance)?);
    std::fs::write(&path, solution).with_context(|| format!("cannot write {}", path.display()))
}

/// A flag that is set after `seconds`, or by Ctrl-C or SIGTERM. A second signal ends the process at once.
fn stop_after(seconds: Option<u32>) -> Result<Arc<AtomicBool>> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [signal_hook::consts::SIGINT, signal_hook::consts::SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, stop.clone())?;
        signal_hook::flag::register(signal, stop.clone())?;
    }
    if let Some(seconds) = seconds {
        let stop = stop.clone();
        thread::spawn(move || {
            thread::sleep(Duration::from_secs(seconds.into()));
            stop.store(true, Ordering::Relaxed);
        });
    }
    Ok(stop)
}
