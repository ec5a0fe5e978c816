//! Telling a process from those that it was forked from.
//!
//! A forked child has a copy of its parent's memory but none of its other threads. A lock that one of them held stays
//! locked, and a request to a lane is never answered. So whatever involves those threads records its [`Process`], and
//! is left alone in any other.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32};

static DEPTH: AtomicU32 = AtomicU32::new(0);
static IS_COUNTING: AtomicBool = AtomicBool::new(false);

extern "C" fn count_fork() {
    DEPTH.fetch_add(1, Relaxed);
}

/// A process, by how many forks deep it is. Unlike a process id, this takes no system call and is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process(u32);

impl Process {
    /// The calling process. Forks are counted from the first call on.
    pub fn current() -> Process {
        // Not a `Once`, which a fork could catch half done. Counting each fork twice does no harm.
        if !IS_COUNTING.load(Acquire) {
            // SAFETY: the handler only adds to an atomic, which a forked child may do.
            let error = unsafe { libc::pthread_atfork(None, None, Some(count_fork)) };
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
