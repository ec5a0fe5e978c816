//! Noticing that the process has begun to exit.
//!
//! A program that has ended its own threads may exit without detaching, and its static objects are then destroyed while
//! the executor still runs other processes' calls. A procedure that used one would save nonsense for them, or crash the exit. So an
//! exit waits for the run that is under way, and no other begins.
//!
//! Rust destroys no statics, and what is here catches the usual exits of a program that has some C or C++ in it. The C
//! interface also stands in for parts of the C library, to call [`note_exit`] before any destructor runs.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, fence};
use std::time::{Duration, Instant};

use crate::Process;

/// A procedure may hang, or wait for a lock of the exiting thread's. Its run then counts for nothing.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_micros(200);

static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
static HAS_HANDLER: AtomicBool = AtomicBool::new(false);
/// How many runs are under way, and above that count, in which process. A forked child has none of its parent's.
static RUNS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static IS_IN_RUN: Cell<bool> = const { Cell::new(false) };
}

fn no_runs() -> u64 {
    u64::from(Process::current().depth()) << 32
}

fn count_in(runs: u64) -> u64 {
    runs.saturating_sub(no_runs())
}

/// For other languages, whose interface may learn of an exit sooner. No run for another's call counts afterwards.
pub extern "C" fn note_exit() {
    static DEADLINE: OnceLock<Instant> = OnceLock::new();
    HAS_BEGUN.store(true, SeqCst);
    crate::bodies::leave_all();
    // A procedure may itself exit.
    let others_run = || count_in(RUNS.load(SeqCst)) > u64::from(IS_IN_RUN.get());
    while has_been_executor()
        && others_run()
        && Instant::now() < *DEADLINE.get_or_init(|| Instant::now() + LONGEST_WAIT)
    {
        std::thread::sleep(LOOK_EVERY);
    }
}

/// An executor's run of a procedure. An exit waits until it is dropped.
pub(crate) struct Run(());

impl Run {
    /// Nothing, if the process is exiting.
    pub fn begin() -> Option<Run> {
        let _ = RUNS.fetch_update(SeqCst, SeqCst, |runs| Some(no_runs() + count_in(runs) + 1));
        IS_IN_RUN.set(true);
        Some(Run(())).filter(|_| !HAS_BEGUN.load(SeqCst))
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        IS_IN_RUN.set(false);
        RUNS.fetch_sub(1, SeqCst);
    }
}

struct Herald;

impl Drop for Herald {
    fn drop(&mut self) {
        note_exit();
    }
}

thread_local! {
    static HERALD: Herald = const { Herald };
}

/// The main thread's thread-locals end only when it exits, and before any static object. Does nothing on another thread.
pub fn watch_main_thread() {
    // SAFETY: neither call has conditions.
    if unsafe { libc::gettid() == libc::getpid() } {
        let _ = HERALD.try_with(|_| ());
    }
}

/// Whichever thread exits, this is noticed before the static objects that exist by now are destroyed. So call it late.
pub(crate) fn watch_any_thread() {
    if !HAS_HANDLER.swap(true, SeqCst) {
        // SAFETY: the handler may run on any thread.
        let error = unsafe { libc::atexit(note_exit) };
        HAS_HANDLER.store(error == 0, SeqCst);
    }
}

/// If so, an exit handler that is registered from now on runs before the library's.
pub fn has_been_executor() -> bool {
    HAS_HANDLER.load(SeqCst)
}

/// If not, nothing that this thread has read so far had been destroyed by the exit.
pub(crate) fn has_begun() -> bool {
    fence(Acquire);
    HAS_BEGUN.load(Relaxed)
}
