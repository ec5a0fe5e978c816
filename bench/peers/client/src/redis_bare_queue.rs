//! `bench queue --calls` on Redis: a sorted set, with one command for each pop and one for each push.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Result, anyhow};
use holdfast_bench::queue::ENTRIES_FOR_CALLS;
use holdfast_bench::runner::{Lap, Pace, Report, Runner};
use redis::{Client, cmd};

pub fn run(port: u16, pace: &Pace) -> Result<Report> {
    let client = &Client::open(("127.0.0.1", port))?;
    let connection = &mut client.get_connection()?;
    let entries = Vec::from_iter((0..ENTRIES_FOR_CALLS).map(|entry| (entry, entry)));
    cmd("ZADD").arg("queue").arg(entries).exec(connection)?;

    let (next, popped_sum) = (&AtomicU64::new(ENTRIES_FOR_CALLS), &AtomicU64::new(0));
    let measured = Runner::new(pace, 1, 1).run(Instant::now() + crate::LEAD, |_| {
        let mut connection = client.get_connection();
        move |lap: &mut Lap| {
            let connection = connection.as_mut().map_err(|error| anyhow!("{error}"))?;
            lap.touch(Some(0));
            let (popped, _): (u64, f64) = cmd("ZPOPMIN").arg("queue").query(connection)?;
            popped_sum.fetch_add(popped, Relaxed);
            let entry = next.fetch_add(1, Relaxed);
            Ok(cmd("ZADD").arg("queue").arg(entry).arg(entry).exec(connection)?)
        }
    })?;

    let mut report = Report::new(&measured);
    let left: Vec<u64> = cmd("ZRANGE").arg("queue").arg(0).arg(-1).query(connection)?;
    let sum = left.iter().sum::<u64>() + popped_sum.load(Relaxed);
    if left.len() as u64 != ENTRIES_FOR_CALLS || sum != (0..next.load(Relaxed)).sum::<u64>() {
        report.problems.push("not every entry that was pushed is there, or was popped, exactly once".into());
    }
    Ok(report)
}
