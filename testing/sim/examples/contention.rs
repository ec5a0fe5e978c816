//! Contended sections on a simulated rack: 16 machines, with the delays that were measured between real ones.
//!
//! Processors take no time here, so the figures show what waiting and losing cost, and nothing else.
//!
//!     cargo run --profile sim -p holdfast-sim --example contention -- queues --threads 4000

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use clap::Parser;
use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Costs, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::Peer;
use holdfast_wire::space::{LINE_BYTES, PAGE_BYTES, RUN_BYTES};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const RECORD_BYTES: usize = 256;
/// A queue's head is at the start of a run, and this many entries follow it, each on a page of its own.
const ENTRIES: u64 = 15;
const ENTRIES_IN_POP: u64 = 4;
/// Records lie above all queues.
const RECORDS_AT: u64 = 1 << 36;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Workload {
    /// Pop a linked queue, rewrite two records, and one time in five push to another queue
    Queues,
    /// Rewrite a record on each of 3 to 20 pages
    Rewrite,
    /// Count up a few keys, which are read one by one
    Keys,
    /// Walk twelve times down a tree with so many leaves. One walk in four changes a node, each level half as often as the one below
    Tree,
}

#[derive(Clone, Copy, Parser)]
struct Args {
    workload: Workload,
    /// Each has a node, and leads one home
    #[arg(long, default_value_t = 16)]
    machines: u32,
    #[arg(long, default_value_t = 16)]
    processes: usize,
    #[arg(long, default_value_t = 2000)]
    threads: usize,
    /// Further threads, which all count on one line
    #[arg(long, default_value_t = 0)]
    fighters: usize,
    /// How many queues, or pages of records
    #[arg(long, default_value_t = 16384)]
    keys: usize,
    /// The exponent of their popularity
    #[arg(long, default_value_t = 0.9)]
    zipf: f64,
    /// Of `keys`: how many a section reads
    #[arg(long, default_value_t = 2)]
    picks: usize,
    /// Of `keys`: how many of those it only reads
    #[arg(long, default_value_t = 0)]
    unwritten: usize,
    /// Of `keys`: the distance between two
    #[arg(long, default_value_t = RUN_BYTES)]
    stride: u64,
    /// Of `keys`: a section begins by fetching them all
    #[arg(long)]
    prefetch: bool,
    /// An open loop: sections offered a second. Their latency counts from when a thread is free.
    #[arg(long)]
    rate: Option<u64>,
    /// What each kilobyte costs a node's or a program's core
    #[arg(long, default_value_t = 0)]
    kilobyte_us: Micros,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// One way, and for a flush. Each takes up to twice as long.
    #[arg(long, default_value_t = 500)]
    latency_us: Micros,
    /// The last two thirds are measured
    #[arg(long, default_value_t = 20_000)]
    ms: u64,
}

#[derive(Default)]
struct Tally {
    latencies: Vec<Micros>,
    tries: u64,
    /// Of sections that needed none of the hundred most popular keys.
    quiet_latencies: Vec<Micros>,
    on_busiest: u64,
    unavailable: u64,
}

/// The keys' popularity, summed up to each.
struct Popularity(Vec<f64>);

impl Popularity {
    fn new(keys: usize, exponent: f64) -> Popularity {
        let sums = (1..=keys).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-exponent);
            Some(*sum)
        });
        Popularity(sums.collect())
    }

    fn draw(&self, rng: &mut SmallRng) -> u64 {
        let point = rng.random_range(0.0..self.0[self.0.len() - 1]);
        self.0.partition_point(|&sum| sum < point) as u64
    }
}

async fn bump(attempt: &mut Try<Program>, at: u64) -> Result<u64, Failure> {
    let mut word = [0; 8];
    attempt.read(at, &mut word).await?;
    let value = u64::from_le_bytes(word);
    attempt.write(at, &(value + 1).to_le_bytes())?;
    Ok(value)
}

/// Which entries it meets depends on the head, as with pointers.
async fn walk(attempt: &mut Try<Program>, queue: u64, entries: u64) -> Result<u64, Failure> {
    let head = queue * RUN_BYTES;
    let version = bump(attempt, head).await?;
    for step in version..version + entries {
        bump(attempt, head + (1 + step % ENTRIES) * PAGE_BYTES as u64).await?;
    }
    Ok(version)
}

async fn dispatch(attempt: &mut Try<Program>, queues: &[u64]) -> Result<(), Failure> {
    let version = walk(attempt, queues[0], ENTRIES_IN_POP).await?;
    let mut records = SmallRng::seed_from_u64(version << 20 | queues[0]);
    for _ in 0..2 {
        bump(attempt, RECORDS_AT + records.random_range(0..1 << 28) * LINE_BYTES as u64).await?;
    }
    match queues.get(1) {
        Some(&other) => walk(attempt, other, 1).await.map(drop),
        None => Ok(()),
    }
}

async fn rewrite(attempt: &mut Try<Program>, records: &[(u64, usize)]) -> Result<(), Failure> {
    attempt.prefetch(records).await?;
    for &(at, _) in records {
        bump(attempt, at).await?;
    }
    Ok(())
}

async fn count_up(attempt: &mut Try<Program>, keys: &[u64], args: &Args) -> Result<(), Failure> {
    let words = Vec::from_iter(keys.iter().map(|key| (RECORDS_AT + key * args.stride, 8)));
    if args.prefetch {
        attempt.prefetch(&words).await?;
    }
    for (nth, &(at, _)) in words.iter().enumerate() {
        match nth < args.unwritten {
            true => attempt.read(at, &mut [0; 8]).await?,
            false => _ = bump(attempt, at).await?,
        }
    }
    Ok(())
}

async fn descend(attempt: &mut Try<Program>, leaves: u64, mut rng: SmallRng) -> Result<(), Failure> {
    for _ in 0..12 {
        let (leaf, depth) = (rng.random_range(leaves..2 * leaves), leaves.ilog2());
        let place = |height: u32| (leaf >> height) * 1_000_003 % (2 * leaves) * LINE_BYTES as u64;
        for height in (0..=depth).rev() {
            attempt.read(place(height), &mut [0; 8]).await?;
        }
        if rng.random_ratio(1, 4) {
            bump(attempt, place(rng.random::<u32>().trailing_zeros().min(depth))).await?;
        }
    }
    Ok(())
}

async fn run_thread(
    program: Program,
    args: Args,
    keys: Option<Rc<Popularity>>,
    mut rng: SmallRng,
    arrivals: Rc<Cell<Micros>>,
    tally: Rc<RefCell<Tally>>,
) {
    load::join(&program).await;
    program.sleep(rng.random_range(0..50 * MILLI)).await;
    loop {
        if let Some(rate) = args.rate {
            let due_at = arrivals.replace(arrivals.get() + SECOND / rate);
            program.sleep(due_at.saturating_sub(program.true_time())).await;
        }
        let count = match args.workload {
            Workload::Queues => 1 + usize::from(rng.random_ratio(1, 5)),
            Workload::Rewrite => rng.random_range(3..=20),
            Workload::Keys => args.picks,
            Workload::Tree => 0,
        };
        let drawn: Vec<u64> =
            keys.iter().flat_map(|keys| vec![keys; count]).map(|keys| keys.draw(&mut rng)).collect();
        let record = |&page: &u64| {
            let nth = rng.random_range(0..PAGE_BYTES / RECORD_BYTES);
            (RECORDS_AT + page * RUN_BYTES + (nth * RECORD_BYTES) as u64, RECORD_BYTES)
        };
        let records: Vec<_> = drawn.iter().map(record).collect();
        let walks = SmallRng::from_rng(&mut rng);
        let began = program.true_time();
        let mut attempt = program.begin(Mode::Writing);
        loop {
            let result = match args.workload {
                _ if keys.is_none() => bump(&mut attempt, RECORDS_AT - RUN_BYTES).await.map(drop),
                Workload::Queues => dispatch(&mut attempt, &drawn).await,
                Workload::Rewrite => rewrite(&mut attempt, &records).await,
                Workload::Keys => count_up(&mut attempt, &drawn, &args).await,
                Workload::Tree => descend(&mut attempt, args.keys as u64, walks.clone()).await,
            };
            tally.borrow_mut().tries += 1;
            match if result.is_ok() { attempt.commit().await } else { result } {
                Ok(()) => break,
                Err(Failure::Conflict(_)) => {}
                Err(_) => tally.borrow_mut().unavailable += 1,
            }
            attempt.retry().await.expect("nothing fails");
        }
        let latency = program.true_time() - began;
        let mut tally = tally.borrow_mut();
        tally.latencies.push(latency);
        tally.on_busiest += u64::from(drawn.contains(&0));
        if drawn.iter().all(|&key| key >= 100) {
            tally.quiet_latencies.push(latency);
        }
    }
}

fn percentiles(mut latencies: Vec<Micros>) -> String {
    latencies.sort_unstable();
    let at = |percent: usize| {
        latencies.get(latencies.len().saturating_sub(1) * percent / 100).map_or(0, |it| it / MILLI)
    };
    format!("{}/{}/{} ms", at(50), at(99), at(100))
}

fn report(name: &str, tally: Tally, duration: Micros) {
    let sections = tally.latencies.len() as u64;
    println!(
        "{name}: {}/s, {}/s on the busiest, {:.2} tries, {} unavailable; p50/p99/max {}, quiet {}",
        sections * SECOND / duration,
        tally.on_busiest * SECOND / duration,
        tally.tries as f64 / sections as f64,
        tally.unavailable,
        percentiles(tally.latencies),
        percentiles(tally.quiet_latencies),
    );
}

fn main() {
    let args = Args::parse();
    let mut setup = Setup::new(args.machines, args.machines, 3);
    setup.storage = holdfast_storage::Config { log_limit_bytes: Some(1 << 30), ..setup.storage };
    if args.workload == Workload::Tree {
        setup.cache_bytes = 64 << 20;
    }
    let mut world = World::new(
        Setup { latency: args.latency_us, disk_latency: args.latency_us, ceiling_step: 1 << 20, ..setup },
        args.seed,
    );
    world.oracle = None;
    assert!(world.run_until(20 * SECOND, World::is_whole));
    let peers: Vec<_> = (0..args.processes).map(|_| world.attach()).collect();
    if args.kilobyte_us > 0 {
        let costs = Costs { per_packet: args.kilobyte_us / 4, per_kilobyte: args.kilobyte_us };
        for process in world.nodes().map(Peer::Node).chain(peers.clone()) {
            world.share_core(&[process], costs);
        }
    }
    let arrivals = Rc::new(Cell::new(world.now()));
    let popularity = Rc::new(Popularity::new(args.keys, args.zipf));
    let [workers, fighters] = [(); 2].map(|()| Rc::new(RefCell::new(Tally::default())));
    for thread in 0..args.threads + args.fighters {
        let is_worker = thread < args.threads;
        let keys = is_worker.then(|| popularity.clone());
        let tally = if is_worker { workers.clone() } else { fighters.clone() };
        let (rng, arrivals) = (SmallRng::from_rng(&mut world.rng), arrivals.clone());
        world.spawn(peers[thread % peers.len()], async move |program| {
            run_thread(program, args, keys, rng, arrivals, tally).await
        });
    }
    world.run_for(args.ms * MILLI / 3);
    workers.take();
    fighters.take();
    let duration = args.ms * MILLI * 2 / 3;
    world.run_for(duration);
    report("workers", workers.take(), duration);
    if args.fighters > 0 {
        report("fighters", fighters.take(), duration);
    }
}
