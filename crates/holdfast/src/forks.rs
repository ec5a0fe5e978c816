//! Telling a process from those that it was forked from.
//!
//! A forked child has a copy of its parent's memory but none of its other threads. A lock that one of them held stays
//! locked, and a request to a lane is never answered. So whatever involves those threads records its [`Process`], and
//! is left alone in any other.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};

static DEPTH: AtomicU32 = AtomicU32::new(0);
static IS_COUNTING: AtomicBool = AtomicBool::new(false);

/// Forks that are under way, and threads that are inside [`without_forks`]. Each kind waits for the other.
static FORKS: AtomicU32 = AtomicU32::new(0);
static HOLDERS: AtomicU32 = AtomicU32::new(0);

extern "C" fn before_fork() {
    FORKS.fetch_add(1, SeqCst);
    await_none(&HOLDERS);
}

extern "C" fn in_parent() {
    FORKS.fetch_sub(1, SeqCst);
}

extern "C" fn in_child() {
    DEPTH.fetch_add(1, Relaxed);
    FORKS.store(0, SeqCst);
    HOLDERS.store(0, SeqCst);
}

fn await_none(count: &AtomicU32) {
    while count.load(SeqCst) > 0 {
        std::thread::yield_now();
    }
}

/// Keeps forks waiting while `work` holds a lock that a child would need. `work` must be brief, and must not panic.
pub(crate) fn without_forks<T>(work: impl FnOnce() -> T) -> T {
    Process::current();
    HOLDERS.fetch_add(1, SeqCst);
    while FORKS.load(SeqCst) > 0 {
        HOLDERS.fetch_sub(1, SeqCst);
        await_none(&FORKS);
        HOLDERS.fetch_add(1, SeqCst);
    }
    let result = work();
    HOLDERS.fetch_sub(1, SeqCst);
    result
}

/// A process, by how many forks deep it is. Unlike a process id, this takes no system call and is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process(u32);

impl Process {
    /// The calling process. Forks are counted from the first call on.
    pub fn current() -> Process {
        // Not a `Once`, which a fork could catch half done. Counting each fork twice does no harm.
        if !IS_COUNTING.load(Acquire) {
            // SAFETY: the handlers only use atomics, as a forked child may do.
            let error = unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) };
            IS_COUNTING.store(error == 0, Release);
        }
        Process(DEPTH.load(Relaxed))
    }

    /// A child's is greater than its parent's.
    pub(crate) fn depth(self) -> u32 {
        self.0
    }

    /// False in a child that was forked after this was taken. It costs one load.
    #[inline]
    pub fn is_current(self) -> bool {
        self.0 == DEPTH.load(Relaxed)
    }
}
