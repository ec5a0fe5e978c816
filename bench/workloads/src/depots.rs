//! Threads make slow calls, each about one of a few depots that share no data: how far keys spread that over executors.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast::{Addr, Section, Space};

use crate::runner::{LEAD, Lap, Pace, Report, Runner, look, update};
use crate::team::cells::{get, put};

/// So that neighbouring depots lie on different homes.
const DEPOT_BYTES: u64 = 64 << 10;

/// The arguments of `holdfast bench depots`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many threads run, how fast, and for how long.
    #[command(flatten)]
    pub pace: Pace,
    /// How many depots there are
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=4096))]
    pub depots: u64,
    /// How many keys the depots are spread over
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    pub keys: u64,
    /// For how many microseconds each call computes
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u64).range(..=20_000))]
    pub work_us: u64,
}

fn take_number(section: &mut Section, &[depot, work_us]: &[u64; 2]) -> holdfast::Result<u64> {
    let number: u64 = get(section, Addr(depot))?;
    let until = Instant::now() + Duration::from_micros(work_us);
    while Instant::now() < until {
        std::hint::spin_loop();
    }
    put(section, Addr(depot), &(number + 1)).map(|()| number)
}

/// The numbers that one depot has handed out.
#[derive(Default)]
struct Taken {
    count: AtomicU64,
    sum: AtomicU64,
}

/// Measures the calls, and then checks each depot against the numbers that its callers got.
pub fn run(space: &Space, options: &Options) -> Result<Report> {
    let first = update(space, |section| section.alloc((options.depots * DEPOT_BYTES) as usize, Addr::NULL))?;
    let addr_of = |depot: u64| first + depot * DEPOT_BYTES;
    let procedure = &space.define_shared("take_number", (), take_number)?;
    let taken = Vec::from_iter((0..options.depots).map(|_| Taken::default()));

    let measured =
        Runner::new(&options.pace, space.home_count(), 1).run(Instant::now() + LEAD, |thread| {
            let depot = u64::from(thread) % options.depots;
            let (addr, taken) = (addr_of(depot), &taken[depot as usize]);
            move |lap: &mut Lap| {
                lap.touch(space.home_of(addr));
                lap.tries = 1;
                let number = procedure.call_keyed(depot % options.keys, addr, &[addr.0, options.work_us])?;
                taken.count.fetch_add(1, Relaxed);
                taken.sum.fetch_add(number, Relaxed);
                Ok(())
            }
        })?;

    let mut report = Report::new(&measured);
    for (depot, Taken { count, sum }) in (0..).zip(taken) {
        let value: u64 = look(space, |section| get(section, addr_of(depot)))?;
        if value != count.into_inner() || sum.into_inner() != (0..value).sum::<u64>() {
            report
                .problems
                .push(format!("depot {depot} has not handed out each of its {value} numbers once"));
        }
    }
    update(space, |section| section.free(first))?;
    report.set("keys", options.keys);
    Ok(report)
}
