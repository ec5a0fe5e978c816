//! `rewrite` on another system, with Holdfast's own picks, records, runner and audit.
//!
//! It loads an empty store, runs, scans and prints the same JSON as `holdfast bench rewrite`. Redis runs
//! `queues --one` or `bench queue --calls` instead.

mod etcd;
mod postgres;
mod redis_bare_queue;
mod redis_queue;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use holdfast_bench::rewrite::audit::{Finding, Pieces, STOPPED, Sums, audit};
use holdfast_bench::rewrite::picks::{Mix, PAGES_PER_STRIPE, Pick, Picker, Plan};
use holdfast_bench::rewrite::record::{Lane, RECORD_BYTES, RECORDS_PER_PAGE, Record, Sealed};
use holdfast_bench::runner::{Lap, Pace, Report, Runner};
use holdfast_bench::team::job::map_in_parallel;

/// The peers have no homes. Pretending that they have BOX's gives the sections the same shape.
const HOMES: u32 = 12;
const LANE: Lane = Lane { index: 0, generation: 1 };
/// Time for the threads to connect.
const LEAD: Duration = Duration::from_secs(2);

/// Records by number.
type Rows = Vec<(u64, Sealed)>;

trait Store: Sync {
    type Connection: Connection;
    fn connect(&self) -> Result<Self::Connection>;
    /// Called once everything is inserted.
    fn settle(&self) -> Result<()>;
}

trait Connection {
    fn insert(&mut self, rows: Rows) -> Result<()>;
    /// Commits one section. The picks are in rising order.
    fn rewrite(&mut self, picks: &[Pick], lap: &mut Lap) -> Result<()>;
    /// In rising order.
    fn scan(&mut self, records: Range<u64>) -> Result<Rows>;
}

#[derive(Parser)]
struct Options {
    /// The port of a PostgreSQL primary on this machine
    #[arg(long, required_unless_present_any = ["etcd", "redis"])]
    postgres: Option<u16>,
    /// The URLs of etcd's members
    #[arg(long, value_delimiter = ',', conflicts_with = "postgres")]
    etcd: Vec<String>,
    /// The port of a Redis primary on this machine
    #[arg(long, conflicts_with_all = ["postgres", "etcd", "zipf"])]
    redis: Option<u16>,
    /// Redis only pops and pushes, by two commands
    #[arg(long, requires = "redis")]
    bare_queue: bool,
    #[arg(long, default_value = "1GiB")]
    data: ByteSize,
    /// Zipf skew inside the hot set
    #[arg(long)]
    zipf: Option<f64>,
    #[command(flatten)]
    pace: Pace,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let report = match (options.postgres, options.redis) {
        (Some(port), _) => run(&postgres::Postgres::create(port)?, &options)?,
        (_, Some(port)) if options.bare_queue => redis_bare_queue::run(port, &options.pace)?,
        (_, Some(port)) => redis_queue::run(port, options.data.as_u64(), &options.pace)?,
        _ => run(&etcd::Etcd::new(&options.etcd)?, &options)?,
    };
    report.conclude(true)
}

fn sealed(bytes: &[u8]) -> Result<Sealed> {
    bytemuck::try_pod_read_unaligned(bytes).ok().context("a record has the wrong length")
}

/// The new bytes of a picked record.
fn rewritten(pick: &Pick, bytes: &[u8]) -> Result<Vec<u8>> {
    let mut record = sealed(bytes)?.open(pick.record).context("a record has a wrong checksum")?;
    record.credit(pick.amount, Some(LANE));
    Ok(bytemuck::bytes_of(&record.seal(pick.record, rand::random())).to_vec())
}

fn run(store: &impl Store, options: &Options) -> Result<Report> {
    const STRIPE_RECORDS: u64 = PAGES_PER_STRIPE * RECORDS_PER_PAGE;
    let stripes = options.data.as_u64() / (STRIPE_RECORDS * RECORD_BYTES as u64);
    ensure!(stripes >= 16, "--data must be 1MiB or more");
    let pieces = Pieces::new(stripes * STRIPE_RECORDS);
    map_in_parallel(pieces.count() as usize, |piece| {
        let opening = |number| (number, Record::opening().seal(number, rand::random()));
        store.connect()?.insert(pieces.records_of(piece as u64).map(opening).collect())
    })?;
    store.settle()?;

    let homes: Vec<u32> = (0..stripes as u32).map(|stripe| stripe % HOMES).collect();
    let plan = Plan::new(rand::random(), Mix { zipf: options.zipf, ..Mix::default() }, &homes);
    let picker = &Picker::new(&plan, LANE.generation.into());
    let counts: Vec<AtomicU64> = (0..options.pace.threads).map(|_| 0.into()).collect();
    let measured = Runner::new(&options.pace, 1, 1).run(Instant::now() + LEAD, |thread| {
        let (mut connection, count) = (store.connect(), &counts[thread as usize]);
        move |lap: &mut Lap| {
            let connection = connection.as_mut().map_err(|error| anyhow::anyhow!("{error:#}"))?;
            let mut picks = picker.picks(0, thread.into(), count.load(Relaxed));
            picks.sort_unstable_by_key(|pick| pick.record);
            lap.touch(Some(0));
            connection.rewrite(&picks, lap)?;
            count.fetch_add(1, Relaxed);
            Ok(())
        }
    })?;

    let sums = Sums::join(map_in_parallel(pieces.count() as usize, |piece| {
        let (records, mut sums) = (pieces.records_of(piece as u64), Sums::for_piece(pieces));
        let rows = store.connect()?.scan(records.clone())?;
        ensure!(rows.iter().map(|(number, _)| *number).eq(records), "records are missing");
        rows.iter().for_each(|(number, sealed)| sums.count(*number, sealed, Some(LANE), &[LANE]));
        Ok(sums)
    })?);
    let progress = counts.into_iter().map(|count| count.into_inner() | STOPPED).collect();
    let mut report = Report::new(&measured);
    report.problems.extend(sums.damage());
    report.problems.extend((sums.imbalance != 0).then(|| "the balances do not add up".to_owned()));
    if let Finding::Wrong(how) = audit(picker, pieces, &[progress], &sums)? {
        report.problems.push(how);
    }
    Ok(report)
}
