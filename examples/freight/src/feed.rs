//! The traffic feed: it changes travel times, by chance and by how many shipments have booked the edge.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast::{Section, Space};
use holdfast_bench::runner::update;
use rand::Rng;

use crate::model::World;

const EDGES_PER_SECTION: usize = 10;
/// Each thread sends this many sections a second at most, so a slow commit does not hold the rate down.
const SECTIONS_PER_THREAD: f64 = 20.0;

/// Changes `rate` edges a second until `stop` is set, and returns how many it changed.
pub fn feed(space: &Space, world: &World, rate: u32, stop: &AtomicBool) -> Result<u64> {
    if rate == 0 || world.edges.is_empty() {
        return Ok(0);
    }
    let sections_per_s = f64::from(rate) / EDGES_PER_SECTION as f64;
    let threads = (sections_per_s / SECTIONS_PER_THREAD).ceil();
    let interval = Duration::from_secs_f64(threads / sections_per_s);
    let started = Instant::now();
    crate::in_threads(threads as usize, stop, |thread| {
        let mut next = started + interval.mul_f64(thread as f64 / threads);
        let mut changed = 0;
        while !stop.load(Ordering::Relaxed) {
            thread::sleep(next.saturating_duration_since(Instant::now()));
            update(space, |section| change_edges(section, world))?;
            changed += EDGES_PER_SECTION as u64;
            // After an outage it makes up for a second at most.
            next = (next + interval).max(Instant::now() - Duration::from_secs(1));
        }
        Ok(changed)
    })
    .map(|changed| changed.into_iter().sum())
}

fn change_edges(section: &mut Section, world: &World) -> holdfast::Result<()> {
    let mut rng = rand::rng();
    let picks = [(); EDGES_PER_SECTION].map(|()| rng.random_range(0..world.edges.len()));
    let mut ranges = Vec::new();
    for pick in picks {
        ranges.extend([world.edges.at(pick)?.range(), world.roads.arcs.at(pick)?.range()]);
    }
    section.prefetch(&ranges)?;
    let mut added = 0;
    for pick in picks {
        let edge = world.edges.get(section, pick)?;
        let slowdown = rng.random_range(1.0..1.5) + 0.05 * f64::from(edge.bookings);
        let time = (f64::from(edge.free_time) * slowdown) as u32;
        let before =
            section.update(world.roads.arcs.at(pick)?, |arc| std::mem::replace(&mut arc.time, time))?;
        added += i64::from(time) - i64::from(before);
    }
    section.increase(world.roads.total_time, added)
}
