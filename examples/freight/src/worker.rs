//! A worker process: threads that claim a shipment, search the live roads, put it on a route and requeue it.
//!
//! A worker claims its shipments, so those of one that is killed go back to the queue, and one
//! that starts carries on from what is in the space. The search runs in a read-only section of its
//! own: it crosses thousands of edges, and as part of the update every change to one would abort it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast::{Error, Section, Space};
use holdfast_bench::runner::{Lap, look, update};
use serde::{Deserialize, Serialize};

use crate::calls::{Dispatched, Dispatcher, Findings};
use crate::dispatch::{complete, dispatch, find_offers, sign_on};
use crate::model::World;
use crate::say;
use crate::search::Searcher;

/// How long a thread waits for a shipment, before it looks whether it is to stop.
const IDLE_WAIT: Duration = Duration::from_millis(200);

/// What a worker prints, one to a line.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Its key in [`World::crews`].
    pub crew: u64,
    /// The dispatches that were acknowledged to it so far.
    pub dispatched: u64,
    /// Its slowest so far, from first read to commit, with search and retries.
    pub slowest_ms: u64,
}

/// Works until `stop` is set, printing its progress every `report_every` and at the end.
pub fn work(
    space: &Space,
    threads: usize,
    uses_calls: bool,
    report_every: Duration,
    stop: &AtomicBool,
) -> Result<()> {
    let world = World::open(space)?;
    let dispatcher = uses_calls.then(|| Dispatcher::new(space, world)).transpose()?;
    let crew = rand::random();
    let tallies = sign_on(space, &world, crew, threads)?;
    let (dispatched, slowest_ms) = (AtomicU64::new(0), AtomicU64::new(0));
    let report = || {
        let (dispatched, slowest_ms) =
            (dispatched.load(Ordering::Relaxed), slowest_ms.load(Ordering::Relaxed));
        let line = serde_json::to_string(&Progress { crew, dispatched, slowest_ms })?;
        say!("{line}");
        anyhow::Ok(())
    };
    crate::in_threads(threads + 1, stop, |thread| {
        if thread == threads {
            while !stop.load(Ordering::Relaxed) {
                thread::sleep(report_every);
                report()?;
            }
            return Ok(());
        }
        let mut searcher = Searcher::new(world.roads.junctions.len());
        let mut search = |reader: &mut Section, node| {
            find_offers(&mut searcher, world.roads.live(reader), &world.trucks, node)
        };
        let tally = tallies.at(thread)?;
        let mut findings = None;
        while !stop.load(Ordering::Relaxed) {
            let started = Instant::now();
            if let Some(dispatcher) = &dispatcher {
                let Dispatched { shipment, node, .. } =
                    dispatcher.dispatch(&mut Lap::untimed(), tally, findings)?;
                let offers = look(space, |reader| search(reader, node))?;
                findings = Some(Findings { shipment, offers });
            } else if world.due.shard_count() == 1 {
                // With claims, shipments would leave an exact queue in order but be dispatched out of it.
                update(space, |section| {
                    dispatch(section, &world, tally, |shipment| {
                        space.run_read_only(|reader| search(reader, shipment.node))
                    })
                })?;
            } else {
                let Some(claim) = update(space, |section| world.due.claim(section, IDLE_WAIT, None))? else {
                    continue;
                };
                let offers = look(space, |reader| {
                    let node = reader.load(claim.value)?.node;
                    search(reader, node)
                })?;
                match update(space, |section| complete(section, &world, tally, &claim, offers)) {
                    Err(error) if error.downcast_ref() == Some(&Error::Lapsed) => continue,
                    completed => completed?,
                };
            }
            dispatched.fetch_add(1, Ordering::Relaxed);
            slowest_ms.fetch_max(started.elapsed().as_millis() as u64, Ordering::Relaxed);
        }
        Ok(())
    })?;
    report()
}
