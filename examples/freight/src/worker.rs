//! A worker process: threads that pop a shipment, search the live roads, put it on a route and requeue it.
//!
//! A worker keeps nothing of its own, so one that is killed loses only the sections that it had open, and one
//! that starts carries on from what is in the space. The search runs in a read-only section beside the writing
//! one: it crosses thousands of edges, and as part of the update every change to one would abort it.

use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast::Space;
use holdfast_bench::runner::update;
use serde::{Deserialize, Serialize};

use crate::dispatch::{dispatch, find_offers, sign_on};
use crate::model::World;
use crate::search::Searcher;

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
pub fn work(space: &Space, threads: usize, report_every: Duration, stop: &AtomicBool) -> Result<()> {
    let world = World::open(space)?;
    let crew = rand::random();
    let tallies = sign_on(space, &world, crew, threads)?;
    let (dispatched, slowest_ms) = (AtomicU64::new(0), AtomicU64::new(0));
    let report = || {
        let (dispatched, slowest_ms) =
            (dispatched.load(Ordering::Relaxed), slowest_ms.load(Ordering::Relaxed));
        let line = serde_json::to_string(&Progress { crew, dispatched, slowest_ms })?;
        anyhow::Ok(writeln!(std::io::stdout(), "{line}")?)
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
        while !stop.load(Ordering::Relaxed) {
            let started = Instant::now();
            update(space, |section| {
                dispatch(section, &world, tallies.at(thread)?, |shipment| {
                    space.run_read_only(|reader| {
                        find_offers(&mut searcher, world.roads.live(reader), &world.trucks, shipment.node)
                    })
                })
            })?;
            dispatched.fetch_add(1, Ordering::Relaxed);
            slowest_ms.fetch_max(started.elapsed().as_millis() as u64, Ordering::Relaxed);
        }
        Ok(())
    })?;
    report()
}
