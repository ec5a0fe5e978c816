//! A list of tasks in the space, shared out among whichever processes turn up.
//!
//! Each part first does its own share, in random order so that strangers with the same share seldom meet. Then it
//! waits for the rest, and if nothing gets done for a while, does the missing tasks itself. So tasks must bear being
//! done twice, even at the same time. The first result is kept.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use bytemuck::{Pod, Zeroable};
use holdfast::{Addr, Section, Space};
use indicatif::{ProgressBar, ProgressStyle};
use rand::seq::SliceRandom;

use super::cells::{Blob, LINE, get, get_many, line, put};
use super::{Part, Run};
use crate::runner::{look, update};

const MAX_THREADS: usize = 24;
/// One at a time, the results of 64 GiB took five minutes on a slow network.
const RESULTS_AT_ONCE: usize = 256;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Task {
    done: u64,
    result: Blob,
    padding: [u64; 5],
}

/// Line 0 says whether anybody has volunteered, line 1 counts the tasks done, and each further line is a task. It starts as zeros.
#[derive(Clone, Copy)]
pub struct Job<'a> {
    /// The space that it lies in.
    pub space: &'a Space,
    /// The start of a block of [`Job::bytes`].
    pub addr: Addr,
    /// How many there are. They are numbered from 0.
    pub tasks: u64,
    /// The run whose memory holds the job, if that can be freed.
    pub owner: Option<Run<'a>>,
}

impl Job<'_> {
    /// The size of the block that a job with so many tasks needs.
    pub const fn bytes(tasks: u64) -> u64 {
        (2 + tasks) * LINE
    }

    fn task(&self, index: u64) -> Addr {
        line(self.addr, 2 + index)
    }

    fn update<T>(&self, body: impl FnMut(&mut Section) -> holdfast::Result<T>) -> Result<T> {
        match self.owner {
            Some(run) => run.update(body),
            None => update(self.space, body),
        }
    }

    fn look<T>(&self, body: impl FnMut(&mut Section) -> holdfast::Result<T>) -> Result<T> {
        match self.owner {
            Some(run) => run.look(body),
            None => look(self.space, body),
        }
    }

    fn done(&self) -> Result<u64> {
        self.look(|section| get(section, line(self.addr, 1)))
    }

    /// Helps until every task is done. `timeout` is how long nothing may happen before tasks are done again.
    pub fn share(
        &self,
        label: &'static str,
        part: Part,
        timeout: Duration,
        work: impl Fn(u64) -> Result<Vec<u8>> + Sync,
    ) -> Result<()> {
        if self.done()? == self.tasks {
            return Ok(());
        }
        let bar = progress_bar(label, self.tasks);
        let perform = |index| {
            self.finish(index, &work(index)?)?;
            self.done().map(|done| bar.set_position(done))
        };
        let began = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
        self.do_missing(part, perform)?;
        if part.count > 1 {
            // `bench/phases` reads this line.
            let ended = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
            let line = format!("{label} this part's share: {began:.3} to {ended:.3}, by the clock\n");
            holdfast_transport::log::write(line.as_bytes());
        }
        let (mut seen, mut since) = (0, Instant::now());
        while seen < self.tasks {
            let done = self.done()?;
            if done != seen {
                (seen, since) = (done, Instant::now());
                bar.set_position(done);
            } else if since.elapsed() < timeout {
                thread::sleep(part.poll_period());
            } else {
                self.do_missing(Part::WHOLE, perform)?;
            }
        }
        bar.finish_and_clear();
        Ok(())
    }

    /// The whole job for the first process that asks, and nothing of it for the others.
    pub(super) fn volunteer(&self, part: Part) -> Result<Part> {
        // Writers of one line take turns, which is slow for a thousand. A look suffices for all who come late.
        let is_first = self.look(|section| get::<u64>(section, self.addr))? == 0
            && self.update(|section| match get::<u64>(section, self.addr)? {
                0 => put(section, self.addr, &1u64).map(|()| true),
                _ => Ok(false),
            })?;
        Ok(if is_first { Part::WHOLE } else { Part { index: u32::MAX, ..part } })
    }

    fn finish(&self, index: u64, result: &[u8]) -> Result<()> {
        self.update(|section| {
            if get::<Task>(section, self.task(index))?.done != 0 {
                return Ok(());
            }
            let task = Task { done: 1, result: Blob::store(section, result)?, padding: [0; 5] };
            put(section, self.task(index), &task)?;
            section.add(line(self.addr, 1), 1)
        })
    }

    fn do_missing(&self, part: Part, perform: impl Fn(u64) -> Result<()> + Sync) -> Result<()> {
        let tasks: Vec<Task> = self.look(|section| get_many(section, self.task(0), self.tasks))?;
        let share = (u64::from(part.index)..self.tasks).step_by(part.count as usize);
        let mut missing: Vec<u64> = share.filter(|&index| tasks[index as usize].done == 0).collect();
        missing.shuffle(&mut rand::rng());
        map_in_parallel(missing.len(), |place| {
            let task: Task = self.look(|section| get(section, self.task(missing[place])))?;
            if task.done == 0 { perform(missing[place]) } else { Ok(()) }
        })
        .map(drop)
    }

    /// The tasks' results, in order.
    pub fn results(&self) -> Result<Vec<Vec<u8>>> {
        let blobs = self.look(|section| self.result_blobs(section))?;
        let batches: Vec<&[Blob]> = blobs.chunks(RESULTS_AT_ONCE).collect();
        let load = |index: usize| self.look(|section| Blob::load_all(batches[index], section));
        Ok(map_in_parallel(batches.len(), load)?.concat())
    }

    pub(super) fn result_blobs(&self, section: &mut Section) -> holdfast::Result<Vec<Blob>> {
        let tasks: Vec<Task> = get_many(section, self.task(0), self.tasks)?;
        Ok(tasks.iter().map(|task| task.result).collect())
    }
}

/// Draws on a terminal only.
pub fn progress_bar(label: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%, {eta} left");
    ProgressBar::new(length).with_style(style.expect("the template is valid")).with_message(label)
}

/// The results of `work(0..count)`, in order. Enough threads keep the machine busy while each waits for the network.
pub fn map_in_parallel<T: Send>(count: usize, work: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
    let threads = (4 * thread::available_parallelism().map_or(1, usize::from)).min(MAX_THREADS).min(count);
    let next = AtomicUsize::new(0);
    let take_turns = || {
        let indices = std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&i| i < count);
        indices.map(|index| Ok((index, work(index)?))).collect::<Result<Vec<_>>>()
    };
    let batches: Result<Vec<_>> = thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(take_turns)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a worker panicked")).collect()
    });
    let mut results: Vec<_> = batches?.into_iter().flatten().collect();
    results.sort_by_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
