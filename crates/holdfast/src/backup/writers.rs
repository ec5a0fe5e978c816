//! The threads that commit a restore's sections side by side, with as many bytes under way as the link has been seen to carry.

use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use holdfast_client::Window;

use super::BackupError;
use crate::lock::lock;

/// The most sections under way at once, each of up to a MiB, if one process writes to all homes.
pub const WRITERS: usize = 48;
/// A leader sends each section on to its followers, and its heartbeats wait behind that.
const LEAST_BYTES_UNDER_WAY: usize = 16 << 10;
const QUICKEST_PER_TIMEOUT: u32 = 10;

type Outcome = Result<(), BackupError>;

/// What was under way once a section had been handed to the writers.
struct Load {
    own_bytes: usize,
    /// With those of the sections that share the link with it.
    all_bytes: usize,
}

pub struct Writers<J> {
    jobs: Sender<(J, Load)>,
    results: Receiver<(Outcome, Load, Duration)>,
    window: Window,
    timeout: Duration,
    quickest: Duration,
    threads: usize,
    under_way: usize,
    bytes_under_way: usize,
}

/// Has `write` do each job that `feed` sends, and returns when all are done or one has failed.
pub fn run<J: Send>(
    threads: usize,
    timeout: Duration,
    timing: &holdfast_wire::layout::Timing,
    write: impl Fn(J) -> Outcome + Sync,
    feed: impl FnOnce(&mut Writers<J>) -> Outcome,
) -> Outcome {
    let ((jobs, unwritten), (written, results)) = (channel::<(J, Load)>(), channel());
    let unwritten = Mutex::new(unwritten);
    thread::scope(|scope| {
        // One more section waits for a writer.
        let window = Window::new((threads + 1) << 20, timing).down_to(LEAST_BYTES_UNDER_WAY);
        let mut writers = Writers {
            jobs,
            results,
            window,
            timeout,
            quickest: timeout,
            threads,
            under_way: 0,
            bytes_under_way: 0,
        };
        for _ in 0..threads {
            thread::Builder::new().spawn_scoped(scope, || {
                std::iter::from_fn(|| lock(&unwritten).recv().ok()).try_for_each(|(job, load)| {
                    let began = Instant::now();
                    written.send((write(job), load, began.elapsed())).ok()
                })
            })?;
        }
        feed(&mut writers)?;
        writers.finish()
    })
}

impl<J> Writers<J> {
    /// How much the next job should write at most.
    pub fn job_bytes(&self) -> usize {
        self.window.bytes()
    }

    /// Waits for room, and starts a job that writes so many bytes.
    pub fn send(&mut self, job: J, own_bytes: usize) -> Outcome {
        while self.under_way > self.threads
            || (self.under_way > 0 && self.bytes_under_way + own_bytes > self.window.bytes())
        {
            self.await_one()?;
        }
        self.under_way += 1;
        self.bytes_under_way += own_bytes;
        let load = Load { own_bytes, all_bytes: self.bytes_under_way };
        self.jobs.send((job, load)).expect("the writers stay to the end");
        Ok(())
    }

    /// Waits until nothing is under way.
    pub fn finish(&mut self) -> Outcome {
        (0..self.under_way).try_for_each(|_| self.await_one())
    }

    fn await_one(&mut self) -> Outcome {
        let (outcome, load, took) = self.results.recv().expect("the writers stay to the end");
        self.under_way -= 1;
        self.bytes_under_way -= load.own_bytes;
        // If even the smallest sections are slow, the way is long, and less under way would not help.
        self.quickest = self.quickest.min(took);
        self.window.note_step(load.all_bytes, took, self.timeout.max(self.quickest * QUICKEST_PER_TIMEOUT));
        outcome
    }
}
