//! Telling ThreadSanitizer how sections order a program's threads, since it cannot see into the library or the cluster.
//!
//! What a thread did before a commit comes before what another does after it has read a line that the commit wrote. Sections that
//! share no line order nothing, so a race beside them is still reported.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ffi::c_void;

use holdfast::Addr;

const LINE_BYTES: u64 = 64;
/// Lines share so many clocks. It is a prime, so that no everyday stride puts two on one.
const LINE_CLOCKS: usize = 4093;

/// Something that threads synchronise on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Clock(usize);

/// The library makes their accesses itself, so all maps and queues count as one line.
const COLLECTIONS: Clock = Clock(LINE_CLOCKS);
const TO_EXECUTOR: Clock = Clock(LINE_CLOCKS + 1);
const FROM_EXECUTOR: Clock = Clock(LINE_CLOCKS + 2);

/// The sanitizer knows a clock by an address, which must be writable. Nothing is stored here.
static mut ADDRESSES: [u64; LINE_CLOCKS + 3] = [0; LINE_CLOCKS + 3];

type Annotation = Option<extern "C" fn(*mut u64)>;

impl Clock {
    fn annotate(self, function: *const c_void) {
        // SAFETY: both of the sanitizer's functions have this type.
        if let Some(function) = unsafe { std::mem::transmute::<*const c_void, Annotation>(function) } {
            function((&raw mut ADDRESSES).cast::<u64>().wrapping_add(self.0));
        }
    }

    fn acquire(self) {
        self.annotate(holdfast::weak!("__tsan_acquire"));
    }

    fn release(self) {
        self.annotate(holdfast::weak!("__tsan_release"));
    }

    fn of_range(addr: Addr, len: usize) -> impl Iterator<Item = Clock> {
        let lines = addr.0 / LINE_BYTES..addr.0.saturating_add(len as u64).div_ceil(LINE_BYTES);
        lines.take(LINE_CLOCKS).map(|line| Clock(line as usize % LINE_CLOCKS))
    }
}

/// Whether the program runs under ThreadSanitizer.
#[inline]
pub fn are_sought() -> bool {
    !holdfast::weak!("__tsan_acquire").is_null()
}

/// The clocks of what a try has written.
#[derive(Default)]
pub struct Written(RefCell<BTreeSet<Clock>>);

impl Written {
    #[inline]
    pub fn note(&self, addr: Addr, len: usize) {
        if are_sought() {
            self.0.borrow_mut().extend(Clock::of_range(addr, len));
        }
    }

    pub fn after_collection(&self) {
        if are_sought() {
            COLLECTIONS.acquire();
            self.0.borrow_mut().insert(COLLECTIONS);
        }
    }

    #[inline]
    pub fn before_commit(&self) {
        if are_sought() {
            self.0.take().into_iter().for_each(Clock::release);
        }
    }
}

#[inline]
pub fn after_read(addr: Addr, len: usize) {
    if are_sought() {
        Clock::of_range(addr, len).for_each(Clock::acquire);
    }
}

/// For a call of the library's that changes a collection.
pub fn using_collection<T>(call: impl FnOnce() -> T) -> T {
    COLLECTIONS.release();
    let result = call();
    COLLECTIONS.acquire();
    result
}

thread_local! {
    /// Procedures run only in their callers' threads and in the executor's, which makes no calls.
    static IS_CALLER: Cell<bool> = const { Cell::new(false) };
}

/// For `work` that hands something to this process's executor, or waits for it.
pub fn meeting_executor<T>(work: impl FnOnce() -> T) -> T {
    if are_sought() {
        IS_CALLER.set(true);
    }
    TO_EXECUTOR.release();
    let result = work();
    FROM_EXECUTOR.acquire();
    result
}

/// For one run of a procedure.
pub fn running_procedure<T>(run: impl FnOnce() -> T) -> T {
    if !are_sought() || IS_CALLER.get() {
        return run();
    }
    TO_EXECUTOR.acquire();
    let result = run();
    FROM_EXECUTOR.release();
    result
}
