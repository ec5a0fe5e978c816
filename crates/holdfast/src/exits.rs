//! Noticing that the process has begun to exit.
//!
//! A program that has ended its own threads may exit without detaching, and its static objects are then destroyed while
//! the executor still runs other processes' calls. A procedure that used one would save nonsense for them.
//!
//! Rust destroys no statics, and what is here catches the usual exits of a program that has some C or C++ in it. The C
//! interface also stands in for `exit`, to call [`note_exit`] before any destructor runs.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, fence};

static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
static HAS_HANDLER: AtomicBool = AtomicBool::new(false);

/// For other languages, whose interface may learn of an exit sooner. No run for another's call counts afterwards.
pub extern "C" fn note_exit() {
    HAS_BEGUN.store(true, Relaxed);
    fence(Release);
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
    if !HAS_HANDLER.swap(true, Relaxed) {
        // SAFETY: the handler only stores to an atomic.
        let error = unsafe { libc::atexit(note_exit) };
        HAS_HANDLER.store(error == 0, Relaxed);
    }
}

/// If not, nothing that this thread has read so far had been destroyed by the exit.
pub(crate) fn has_begun() -> bool {
    fence(Acquire);
    HAS_BEGUN.load(Relaxed)
}
