//! Sections through the Rust interface, against real nodes.

mod beside_loads;
mod bytes;
mod cache;
mod calls;
mod checks;
mod contention;
mod dropped;
mod faults;
mod files;
mod forks;
mod freeing;
mod going_back;
mod loads;
mod memory;
mod nesting;
mod readers;
mod room;
mod rules;
mod snapshots;
mod waking;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use holdfast::{Addr, Error, Result, SPACE_BASE, Section, Space};
use holdfast_testbed::Cluster;

const HOMES: u32 = 4;
/// Consecutive stripes are on consecutive homes.
const STRIPE: u64 = 64 << 10;
const PAGE: u64 = 4096;

fn start() -> (Cluster, Space) {
    let cluster = Cluster::start(3, HOMES);
    let space = attach(&cluster);
    (cluster, space)
}

fn attach(cluster: &Cluster) -> Space {
    Space::attach(cluster.cluster_file()).unwrap()
}

/// These tests place their data themselves, and leave the heap alone.
fn at(offset: u64) -> Addr {
    Addr(SPACE_BASE + offset)
}

fn get(section: &mut Section, addr: Addr) -> Result<i64> {
    let mut word = [0; 8];
    section.read(addr, &mut word).map(|()| i64::from_le_bytes(word))
}

fn put(section: &mut Section, addr: Addr, value: i64) -> Result<()> {
    section.write(addr, &value.to_le_bytes())
}

fn bump(section: &mut Section, addr: Addr, by: i64) -> Result<()> {
    let value = get(section, addr)?;
    put(section, addr, value + by)
}

fn current(space: &Space, addr: Addr) -> i64 {
    space.run_read_only(|section| get(section, addr)).unwrap()
}

/// As [`Space::run`], but it commits by itself inside a body too, where tests use it to stage a conflict.
fn run_apart<T>(space: &Space, mut body: impl FnMut(&mut Section) -> Result<T>) -> Result<T> {
    let mut section = space.begin()?;
    loop {
        let result = body(&mut section);
        if section.finish(result.is_ok())? {
            return result;
        }
    }
}

fn set(space: &Space, addr: Addr, value: i64) {
    run_apart(space, |section| put(section, addr, value)).unwrap();
}

fn is_conflict<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::Conflict(_)))
}

/// Runs `step` over and over on each of `threads` threads while `main` runs. Returns how many steps each made.
fn meanwhile(threads: u64, step: impl Fn(u64, u64) + Sync, main: impl FnOnce()) -> Vec<u64> {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (stop, step) = (&AtomicBool::new(false), &step);
    thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        let work = |thread| {
            (0..)
                .take_while(|_| !stop.load(Ordering::Relaxed))
                .map(|nth| step(thread, nth))
                .fold(0, |n, ()| n + 1)
        };
        let workers: Vec<_> = (0..threads).map(|thread| scope.spawn(move || work(thread))).collect();
        main();
        drop(stopper);
        workers.into_iter().map(|worker| worker.join().unwrap()).collect()
    })
}
