//! `holdfast bench`: runs a workload, checks its result, and fails unless that is right.

use holdfast::Space;
use holdfast_bench::{counter, depots, heap, map, queue, rewrite, slow, sync};
use holdfast_cli::options::ClusterOption;

const EXAMPLES: &str = "\
Examples:
  holdfast bench rewrite --threads 625 --seconds 30 --json
  holdfast bench rewrite --threads 625 --rate 20000                open loop
  holdfast bench rewrite --data 16GiB --part 3/16 --run monday     on the fourth of 16 machines
  holdfast bench rewrite --verify-only                             after a power loss";

/// Measure a workload on a cluster, and verify its result
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    workload: Workload,
}

#[derive(clap::Subcommand)]
enum Workload {
    /// The main job: move balance among 3 to 20 records on 4 to 12 homes
    #[command(after_help = EXAMPLES)]
    Rewrite(Invocation<rewrite::Options>),
    /// Every thread increments one counter: rate, tries and fairness
    Counter(Invocation<counter::Options>),
    /// A slow section over many hot pages, among quick ones: whether it commits
    Slow(Invocation<slow::Options>),
    /// Threads allocate blocks and free each other's: rate and tries
    Heap(Invocation<heap::Options>),
    /// Every thread pops from one priority queue and pushes to it: rate and rank error
    Queue(Invocation<queue::Options>),
    /// Lookups, inserts or scans in one hash map or ordered map
    Map(Invocation<map::Options>),
    /// All threads take turns at one lock, or pass one barrier together
    Sync(Invocation<sync::Options>),
    /// Slow calls about a few depots that share no data: what keys gain
    Depots(Invocation<depots::Options>),
}

#[derive(clap::Args)]
struct Invocation<Options: clap::Args> {
    #[command(flatten)]
    cluster: ClusterOption,
    #[command(flatten)]
    options: Options,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // The allocator gives each thread sparsely used memory of its own. Huge pages would make all of it
    // resident: 1.5 MiB for each of thousands of threads.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    match args.workload {
        Workload::Rewrite(Invocation { cluster, options, json }) => {
            rewrite::run(&Space::attach(cluster.path)?, &options)?.conclude(json)
        }
        Workload::Queue(Invocation { cluster, options, json }) => {
            queue::run(&Space::attach(cluster.path)?, &options)?.conclude(json)
        }
        Workload::Map(Invocation { cluster, options, json }) => {
            map::run(&Space::attach(cluster.path)?, &options)?.conclude(json)
        }
        Workload::Sync(Invocation { cluster, options, json }) => {
            sync::run(&Space::attach(cluster.path)?, &options)?.conclude(json)
        }
        Workload::Depots(Invocation { cluster, options, json }) => {
            depots::run(&Space::attach(cluster.path)?, &options)?.conclude(json)
        }
        Workload::Heap(Invocation { cluster, options, json }) => {
            heap::run(&Space::attach(cluster.path)?, &options)?.conclude(json)
        }
        Workload::Slow(Invocation { cluster, options, json }) => {
            slow::run(&Space::attach(cluster.path)?, &options)?.conclude(json)
        }
        Workload::Counter(Invocation { cluster, options, json }) => {
            counter::run(&Space::attach(cluster.path)?, &options)?.conclude(json)
        }
    }
}
