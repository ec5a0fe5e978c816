//! `queues --one` on Redis: a sorted set of shipments, popped and pushed by a script in one round trip.
//!
//! A shipment or a truck is a string of 256 bytes. It starts with three doubles, which Lua can add: how many updates
//! it has had, the sum of their tokens and, in a shipment, its truck's number. The client sends the new filler.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use holdfast_bench::runner::{Lap, Pace, Report, Runner};
use holdfast_bench::team::job::map_in_parallel;
use rand::Rng;
use redis::{Client, Connection, cmd};

const SHIPMENTS: u64 = 100_000;
const RECORD_BYTES: usize = 256;
const FILLER_BYTES: usize = RECORD_BYTES - 3 * size_of::<f64>();
/// What an entry takes in Holdfast, so that both have equally many trucks.
const ENTRY_BYTES: u64 = 64;
const LONGEST_DELAY: u64 = 1 << 24;
/// Small enough that a sum of tokens stays exact in a double.
const TOKEN_LIMIT: u64 = 1 << 24;
const RECORDS_PER_BATCH: u64 = 4096;
const REPLICA_TIMEOUT: Duration = Duration::from_secs(120);

/// Its arguments are the token, the delay, and the two fillers. A record's key is its number.
const DISPATCH: &str = "
    local function rewrite(key, filler)
        local updates, tokens, truck = struct.unpack('<ddd', redis.call('GET', key))
        redis.call('SET', key, struct.pack('<ddd', updates + 1, tokens + ARGV[1], truck) .. filler)
        return truck
    end
    local shipment = redis.call('ZPOPMIN', 'queue')[1]
    rewrite(rewrite(shipment, ARGV[3]), ARGV[4])
    local most_urgent = redis.call('ZRANGE', 'queue', 0, 0, 'WITHSCORES')[2]
    return redis.call('ZADD', 'queue', most_urgent + ARGV[2], shipment)";

fn filler() -> [u8; FILLER_BYTES] {
    let mut bytes = [0; FILLER_BYTES];
    rand::rng().fill(&mut bytes[..]);
    bytes
}

/// Does `work` on all the numbers, a batch at a time.
fn in_batches<T: Send>(
    client: &Client,
    numbers: Range<u64>,
    work: impl Fn(&mut Connection, Range<u64>) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let firsts: Vec<u64> = numbers.clone().step_by(RECORDS_PER_BATCH as usize).collect();
    map_in_parallel(firsts.len(), |batch| {
        work(&mut client.get_connection()?, firsts[batch]..numbers.end.min(firsts[batch] + RECORDS_PER_BATCH))
    })
}

fn load(client: &Client, trucks: Range<u64>) -> Result<()> {
    in_batches(client, 0..trucks.end, |connection, numbers| {
        let mut set = cmd("MSET");
        for number in numbers {
            let truck = if number < SHIPMENTS { rand::random_range(trucks.clone()) } else { 0 };
            let head = [0.0, 0.0, truck as f64].map(f64::to_le_bytes);
            set.arg(number).arg([head.as_flattened(), &filler()].concat());
        }
        Ok(set.exec(connection)?)
    })?;
    let connection = &mut client.get_connection()?;
    let entries: Vec<_> =
        (0..SHIPMENTS).map(|number| (rand::random_range(0..LONGEST_DELAY), number)).collect();
    cmd("ZADD").arg("queue").arg(entries).exec(connection)?;
    let replicas: u32 = cmd("WAIT").arg(2).arg(REPLICA_TIMEOUT.as_millis() as u64).query(connection)?;
    ensure!(replicas == 2, "the replicas have not caught up");
    Ok(())
}

/// The records' updates and tokens, added up.
fn sums(client: &Client, numbers: Range<u64>) -> Result<[u64; 2]> {
    let batches = in_batches(client, numbers, |connection, numbers| {
        let records: Vec<Vec<u8>> = cmd("MGET").arg(numbers.collect::<Vec<_>>()).query(connection)?;
        ensure!(records.iter().all(|record| record.len() == RECORD_BYTES), "a record has the wrong length");
        let word = |record: &Vec<u8>, nth: usize| f64::from_le_bytes(record.as_chunks().0[nth]) as u64;
        Ok([0, 1].map(|nth| records.iter().map(|record| word(record, nth)).sum::<u64>()))
    })?;
    Ok([0, 1].map(|nth| batches.iter().map(|sums| sums[nth]).sum()))
}

pub fn run(port: u16, data_bytes: u64, pace: &Pace) -> Result<Report> {
    let records = data_bytes.saturating_sub(SHIPMENTS * ENTRY_BYTES) / RECORD_BYTES as u64;
    ensure!(records > SHIPMENTS, "--data leaves no room for trucks");
    let client = &Client::open(("127.0.0.1", port))?;
    load(client, SHIPMENTS..records).context("loading")?;
    let connection = &mut client.get_connection()?;
    let script: &String = &cmd("SCRIPT").arg("LOAD").arg(DISPATCH).query(connection)?;

    let [updates, tokens] = &[0, 0].map(AtomicU64::new);
    let measured = Runner::new(pace, 1, 1).run(Instant::now() + crate::LEAD, |_| {
        let mut connection = client.get_connection();
        move |lap: &mut Lap| {
            let connection = connection.as_mut().map_err(|error| anyhow!("{error}"))?;
            let token = rand::random_range(0..TOKEN_LIMIT);
            let delay = rand::random_range(1..=LONGEST_DELAY);
            lap.touch(Some(0));
            let mut call = cmd("EVALSHA");
            call.arg(script).arg(0).arg(token).arg(delay).arg(&filler()[..]).arg(&filler()[..]);
            call.exec(connection)?;
            updates.fetch_add(1, Relaxed);
            tokens.fetch_add(token, Relaxed);
            Ok(())
        }
    })?;

    let mut report = Report::new(&measured);
    let acknowledged = [updates.load(Relaxed), tokens.load(Relaxed)];
    for (name, numbers) in [("shipments", 0..SHIPMENTS), ("trucks", SHIPMENTS..records)] {
        if sums(client, numbers)? != acknowledged {
            report.problems.push(format!("the {name} do not have each acknowledged update once"));
        }
    }
    if cmd("ZCARD").arg("queue").query::<u64>(connection)? != SHIPMENTS {
        report.problems.push("a shipment is missing from the queue".into());
    }
    Ok(report)
}
