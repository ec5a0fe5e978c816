//! Times logs that share a disk: each of LOGS flushes batches of KIB for some seconds, in an empty DIR, and keeps MIB of them.
//!
//!     cargo run --release -p holdfast-storage --example flushes -- DIR LOGS KIB MIB

use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use holdfast_storage::{Config, Identity, RealDisk, Result, Storage};
use holdfast_wire::GroupId;
use holdfast_wire::disk::{Entry, Record, Remains, Replay};
use holdfast_wire::ids::Position;

const MEASURED: Duration = Duration::from_secs(2);
const BATCHES_PER_TENDING: u64 = 16;

struct Empty;

impl Replay for Empty {
    fn record(&mut self, _: Record) {}
    fn chunk(&mut self, _: GroupId, _: Bytes) {}
    fn checkpoint_damaged(&mut self, _: GroupId) {}
    fn pages_lost(&mut self, _: GroupId, _: Vec<u64>) {}
    fn set_aside(&mut self, _: GroupId, _: Remains) {}
}

/// Counts from when the log has begun to use its segments again.
fn count_flushes(dir: &Path, batch_bytes: u64, kept_bytes: u64) -> Result<u32> {
    let config = Config { log_limit_bytes: Some(2 * kept_bytes), ..Config::default() };
    let identity = Identity { cluster: 0, node: 0 };
    let mut storage = Storage::open(RealDisk::open(dir)?, identity, config, &mut Empty)?;
    let data: Bytes = (0..batch_bytes).map(|_| rand::random::<u8>()).collect();
    let (group, at, lap) = (GroupId::Home(0), Position::default(), kept_bytes.div_ceil(batch_bytes));
    let (mut began, mut flushes, mut batch) = (Instant::now(), 0, 0);
    while batch <= lap || began.elapsed() < MEASURED {
        if batch == lap {
            (began, flushes) = (Instant::now(), 0);
        }
        let record = match batch % lap {
            0 => Record::Base { group, file: None, at, members: Box::default() },
            _ => Record::Entry { group, entry: Entry { at, reconfigures: false, data: data.clone() } },
        };
        batch += 1;
        storage.log.append(batch, vec![record]);
        while storage.log.flush()?.is_none() {
            storage.keeper.tend(began.elapsed())?;
        }
        if batch % BATCHES_PER_TENDING == 0 {
            storage.keeper.tend(began.elapsed())?;
        }
        flushes += 1;
    }
    Ok(flushes)
}

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let [dir, logs, kib, mib] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err("usage: flushes DIR LOGS KIB MIB".into());
    };
    let (logs, kib, mib): (u32, u64, u64) = (logs.parse()?, kib.parse()?, mib.parse()?);
    let run = |log: u32| count_flushes(&Path::new(dir).join(log.to_string()), kib << 10, mib << 20);
    let flushes = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..logs).map(|log| scope.spawn(move || run(log))));
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).sum::<Result<u32>>()
    })?;
    let mib_per_s = u64::from(flushes) * kib / 1024 / MEASURED.as_secs();
    println!("{} us a flush, {mib_per_s} MiB/s", (MEASURED * logs / flushes).as_micros());
    Ok(())
}
