//! A load in which every byte has one right value.
//!
//! Each thread owns a ring of rows, whose pages are spread over the homes. Its n-th section overwrites row
//! n mod `ROWS` with bytes made from n, after checking that the row holds what section n - `ROWS` wrote. So a
//! lost, partial or repeated section is seen at once, and older rows come from checkpoints.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::JoinHandle;
use std::time::Duration;

use holdfast::{Addr, Error, PAGE_BYTES, Result, Section, Space};
use holdfast_testbed::Cluster;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::wait_until;

const THREADS: u64 = 4;
const ROWS: u64 = 32;
const PAGES_PER_ROW: u64 = 4;
/// What one section logs, roughly.
pub const SECTION_BYTES: u64 = PAGES_PER_ROW * PAGE_BYTES as u64;

pub struct Load {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    space: Space,
    start: Addr,
    stop: AtomicBool,
    abandoned: AtomicBool,
    /// Each thread's last section that is known to have committed.
    committed: [AtomicU64; THREADS as usize],
    refused_for_space: AtomicU64,
}

impl Shared {
    /// The pages of section `number`'s row, and what that section writes to them. Before a thread's first,
    /// they are zero.
    fn row(&self, thread: u64, number: i64) -> impl Iterator<Item = (Addr, Vec<u8>)> {
        let (start, row) = (self.start, thread * ROWS + number.rem_euclid(ROWS as i64) as u64);
        (0..PAGES_PER_ROW).map(move |column| {
            let page = row * PAGES_PER_ROW + column;
            let mut bytes = vec![0; PAGE_BYTES];
            if number > 0 {
                SmallRng::seed_from_u64(page << 40 | number as u64).fill(&mut bytes[..]);
            }
            (start + page * PAGE_BYTES as u64, bytes)
        })
    }

    fn holds(&self, section: &mut Section, thread: u64, number: i64) -> Result<bool> {
        let mut found = vec![0; PAGE_BYTES];
        for (addr, expected) in self.row(thread, number) {
            section.read(addr, &mut found)?;
            if found != expected {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn commit_next(&self, thread: u64) {
        let number = self.committed[thread as usize].load(SeqCst) as i64 + 1;
        let mut in_doubt = false;
        loop {
            let result = self.space.run(|section| {
                if in_doubt && self.holds(section, thread, number)? {
                    return Ok(());
                }
                let intact = self.holds(section, thread, number - ROWS as i64)?;
                assert!(intact, "thread {thread} found the wrong bytes under section {number}");
                self.row(thread, number).try_for_each(|(addr, bytes)| section.write(addr, &bytes))
            });
            match result {
                Ok(()) => return self.committed[thread as usize].store(number as u64, SeqCst),
                Err(Error::Unknown) => in_doubt = true,
                Err(Error::NoSpace(_)) => drop(self.refused_for_space.fetch_add(1, SeqCst)),
                Err(error) => {
                    assert!(error.is_retryable() || matches!(error, Error::Unavailable(_)), "{error}")
                }
            }
            // Only the test's failure gives a section up.
            if self.abandoned.load(SeqCst) {
                return;
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Load {
    pub fn start(cluster: &Cluster) -> Load {
        let space = Space::attach(cluster.cluster_file()).unwrap();
        let bytes = (THREADS * ROWS * PAGES_PER_ROW + 1) * PAGE_BYTES as u64;
        let start = space.run(|section| section.alloc(bytes as _, Addr::NULL)).unwrap();
        let shared = Arc::new(Shared {
            space,
            start: Addr(start.0.next_multiple_of(PAGE_BYTES as u64)),
            stop: AtomicBool::new(false),
            abandoned: AtomicBool::new(false),
            committed: Default::default(),
            refused_for_space: AtomicU64::new(0),
        });
        let mut load = Load { shared, threads: Vec::new() };
        load.resume();
        load
    }

    pub fn resume(&mut self) {
        self.shared.stop.store(false, SeqCst);
        self.threads.extend((0..THREADS).map(|thread| {
            let shared = self.shared.clone();
            std::thread::spawn(move || {
                while !shared.stop.load(SeqCst) {
                    shared.commit_next(thread);
                }
            })
        }));
    }

    /// Lets each thread finish its section, so that nothing is in doubt.
    pub fn pause(&mut self) {
        self.shared.stop.store(true, SeqCst);
        wait_until("the load has stopped", || self.threads.iter().all(JoinHandle::is_finished));
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
    }

    /// Waits until every thread has committed its share of this many more sections.
    #[track_caller]
    pub fn progress(&self, sections: u64) {
        let before = self.shared.committed.each_ref().map(|count| count.load(SeqCst));
        wait_until("the load has made progress", || {
            assert!(!self.threads.iter().any(JoinHandle::is_finished), "a thread of the load failed");
            let counts = self.shared.committed.iter().zip(before);
            counts.into_iter().all(|(count, before)| count.load(SeqCst) >= before + sections / THREADS)
        });
    }

    pub fn refused_for_space(&self) -> u64 {
        self.shared.refused_for_space.load(SeqCst)
    }

    /// Reads everything through a new compute node, which has no cache. The load must be paused.
    pub fn check(&self, cluster: &Cluster, timeout: Duration) -> Result<()> {
        let space = Space::attach(cluster.cluster_file())?;
        space.set_timeout(timeout);
        space.run_read_only(|section| {
            for (thread, last) in (0..).zip(&self.shared.committed) {
                for number in (0..ROWS).map(|back| last.load(SeqCst) as i64 - back as i64) {
                    assert!(
                        self.shared.holds(section, thread, number)?,
                        "thread {thread} lost section {number}"
                    );
                }
            }
            Ok(())
        })
    }

    pub fn finish(mut self, cluster: &mut Cluster) {
        self.pause();
        cluster.wait_healthy();
        self.check(cluster, Duration::from_secs(30)).unwrap();
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.abandoned.store(true, SeqCst);
        self.shared.stop.store(true, SeqCst);
    }
}
