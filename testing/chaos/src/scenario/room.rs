//! Nothing is broken, but there is too much: of data, of log, or of commits during an outage.
//!
//! A program of this file's own does the filling, beside the recorded load. That only overwrites, so it must notice nothing.

use std::os::unix::process::CommandExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use holdfast::{Addr, Error, PAGE_BYTES, Space};
use holdfast_wire::space::RUN_BYTES;
use rustix::process::{Resource, Rlimit, Signal, setrlimit};

use super::majorities::hosts;
use super::trial::{A_WHILE, Trial, names};
use crate::lab::{Host, disk};

const MIB: usize = 1 << 20;
const MEMORY_BYTES: u64 = 640 << 20;
/// Where pages may be cold, five times the data would fit, and be written to the disk.
const SLOW_DISK: &str = "--least-reads-per-s=4294967295";
/// The limit during a long doubt, with a budget to match.
const LITTLE_MEMORY: (u64, &str) = (256 << 20, "--memory-budget=32MiB");
const COMMITS_IN_DOUBT: u64 = 1_500_000;
const LONGEST_DOUBT: Duration = Duration::from_secs(20);
const COUNTING_THREADS: u64 = 512;
const OVERWRITING_THREADS: usize = 8;
const OVERWRITE_BYTES: usize = 8 * MIB;

/// Allocates blocks of 1 MiB, and writes a word to each of their pages, until that is refused.
fn fill(space: &Space) -> Result<Vec<Addr>> {
    let mut blocks = Vec::new();
    loop {
        let block = space.run(|section| {
            let block = section.alloc(MIB, Addr::NULL)?;
            (0..MIB as u64)
                .step_by(PAGE_BYTES)
                .try_for_each(|at| section.write(block + at, &block.0.to_le_bytes()))?;
            Ok(block)
        });
        match block {
            Ok(block) => blocks.push(block),
            Err(Error::NoSpace(_)) => return Ok(blocks),
            Err(error) => bail!("after {} MiB of new pages: {error}", blocks.len()),
        }
    }
}

/// Checks each block on the way.
fn free(space: &Space, blocks: &[Addr]) -> Result<()> {
    for &block in blocks {
        let mut word = [0; 8];
        space
            .run(|section| section.read(block, &mut word).and_then(|()| section.free(block)))
            .context("cannot free")?;
        ensure!(u64::from_le_bytes(word) == block.0, "a block has lost what was written to it");
    }
    Ok(())
}

/// Runs `work` on many threads, each with its number, and returns the first error.
fn on_threads(count: u64, work: impl Fn(u64) -> Result<(), Error> + Sync) -> Result<(), Error> {
    thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = (0..count).map(|nth| scope.spawn(move || work(nth))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
}

impl Trial<'_, '_> {
    /// Stops each node in turn, and has `start` bring it back.
    fn restart_each(&mut self, start: impl Fn(&mut Self, Host) -> Result<()>) -> Result<()> {
        for node in self.lab.nodes() {
            self.lab.kill(&[node])?;
            start(self, node)?;
            self.status = self.lab.await_whole(|_| true)?;
        }
        Ok(())
    }

    /// The kernel enforces the limit, and the node has to find it out.
    fn start_within(&mut self, node: Host, bytes: u64, arguments: &[&str]) -> Result<()> {
        let id = node.node().expect("it is a node");
        let mut command = self.lab.node_command(node, id, &self.lab.disk(node), self.lab.cluster_file());
        let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
        // SAFETY: it makes one system call, and allocates nothing.
        unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Data, limit)?)) };
        self.lab.spawn(node, command.args(arguments))
    }

    /// While the memory is full, a node misses more than the log keeps, and must take copies.
    pub(super) fn full_memory(&mut self, absent: Host) -> Result<()> {
        self.restart_each(|trial, node| trial.start_within(node, MEMORY_BYTES, &[SLOW_DISK]))?;
        let space = Space::attach(self.lab.cluster_file())?;
        let blocks = fill(&space);
        self.lab.check_alive()?;
        let blocks = blocks?;
        self.require_effect(blocks.len() as u64, "MiB filled");
        let says_full = |problem: &String| problem.contains("memory");
        self.lab.await_status("a warning", |status| {
            status.nodes.iter().flat_map(|it| &it.problem).any(says_full)
        })?;

        self.say(format_args!("{absent} away"));
        self.lab.kill(&[absent])?;
        for &block in &blocks {
            let bytes = block.0.to_le_bytes().repeat(MIB / 8);
            space.run(|section| section.write(block, &bytes)).context("cannot overwrite")?;
        }
        self.start_within(absent, MEMORY_BYTES, &[SLOW_DISK])?;
        self.lab.await_whole(|_| true)?;
        free(&space, &blocks)?;

        // What was freed must be of use again, though other threads now write the pages.
        self.hold(A_WHILE)?;
        let again = fill(&space)?;
        ensure!(2 * again.len() > blocks.len(), "only {} MiB fit the second time", again.len());
        free(&space, &again)?;
        self.restart_each(|trial, node| trial.restart(&[node]))
    }

    /// First the log outruns its checkpoints, and then the data grows until it is refused.
    pub(super) fn crowded_disks(&mut self) -> Result<()> {
        self.restart_each(|trial, node| {
            disk::move_to_own_file_system(&trial.lab.disk(node))?;
            trial.restart(&[node])
        })?;
        let space = Space::attach(self.lab.cluster_file())?;
        let area = space.run(|section| section.alloc(OVERWRITING_THREADS * OVERWRITE_BYTES, Addr::NULL))?;
        // Sections of this size hold others up for as long as their bytes take.
        self.with_outage(None, |_| {
            let until = Instant::now() + 2 * A_WHILE;
            let bytes = vec![1; OVERWRITE_BYTES];
            let overwritten = on_threads(OVERWRITING_THREADS as u64, |nth| {
                while Instant::now() < until {
                    space.run(|section| section.write(area + nth * OVERWRITE_BYTES as u64, &bytes))?;
                }
                Ok(())
            });
            overwritten.context("cannot overwrite")
        })?;
        let blocks = fill(&space)?;
        self.require_effect(blocks.len() as u64, "MiB filled");
        self.hold(A_WHILE)?;
        free(&space, &blocks)?;
        space.run(|section| section.free(area))?;
        self.restart_each(|trial, node| {
            disk::move_back(&trial.lab.disk(node))?;
            trial.restart(&[node])
        })
    }

    /// A home loses its majority with a section in doubt, and two of its partners go on at full speed, in little memory.
    pub(super) fn long_doubt(&mut self) -> Result<()> {
        let (bytes, budget) = LITTLE_MEMORY;
        self.restart_each(|trial, node| trial.start_within(node, bytes, &[budget]))?;
        let replicas = self.replicas_of_a_home();
        let lost_homes = self.status.homes_without_majority(&replicas[..2]);
        let space = Space::attach(self.lab.cluster_file())?;
        let runs = 2 * u64::from(space.home_count());
        let area = space.run(|section| section.alloc((runs * RUN_BYTES) as usize, Addr::NULL))?;
        let starts = (0..runs).map(|nth| Addr((area.0 + nth * RUN_BYTES).next_multiple_of(RUN_BYTES)));
        let is_lost = |&start: &Addr| space.home_of(start).is_some_and(|home| lost_homes.contains(&home));
        let (doomed, mut living): (Vec<Addr>, Vec<Addr>) = starts.take(runs as usize - 1).partition(is_lost);
        living.truncate(2);
        let add_to_all =
            || space.run(|section| living.iter().chain(&doomed).try_for_each(|&at| section.add(at, 1)));
        add_to_all()?;

        let lost = hosts(&replicas[..2]);
        self.say(format_args!("{} paused, blocking homes {lost_homes:?}", names(&lost)));
        let commits = AtomicU64::new(0);
        self.with_outage(Some(lost_homes.clone()), |trial| {
            lost.iter().try_for_each(|&node| trial.lab.signal(node, Signal::STOP))?;
            let until = Instant::now() + LONGEST_DOUBT;
            thread::scope(|scope| {
                let in_doubt = scope.spawn(add_to_all);
                let counted = on_threads(COUNTING_THREADS, |nth| {
                    while commits.fetch_add(1, Relaxed) < COMMITS_IN_DOUBT && Instant::now() < until {
                        space.run(|section| {
                            living.iter().try_for_each(|&at| section.add(at + 64 * (nth + 1), 1))
                        })?;
                    }
                    Ok(())
                });
                lost.iter().try_for_each(|&node| trial.lab.signal(node, Signal::CONT))?;
                trial.lab.check_alive()?;
                // It may have given up by now, one way or the other.
                drop(in_doubt.join());
                counted.context("a section failed on homes that have their majorities")
            })
        })?;
        self.require_effect(commits.into_inner(), "commits meanwhile");
        space.run(|section| section.free(area))?;
        self.restart_each(|trial, node| trial.restart(&[node]))
    }
}
