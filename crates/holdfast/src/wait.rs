//! Running a future on a blocking thread.
//!
//! A thread sleeps on a word of its own, which is all that its waker has to touch.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::task::{Context, Poll, Wake, Waker};

use holdfast_transport::spawn_without_signals;
use holdfast_wire::prefetch::prefetch_to_write;
use rustix::thread::futex;

const AWAKE: u32 = 0;
const ASLEEP: u32 = 1;
const CALLED: u32 = 2;

#[derive(Default)]
struct Bed(AtomicU32);

impl Wake for Bed {
    fn wake(self: Arc<Self>) {
        if self.0.swap(CALLED, Release) == ASLEEP {
            let _ = futex::wake(&self.0, futex::Flags::PRIVATE, 1);
        }
    }
}

impl Bed {
    /// May return without having been called.
    fn sleep(&self) {
        if self.0.compare_exchange(AWAKE, ASLEEP, Acquire, Acquire).is_ok() {
            let _ = futex::wait(&self.0, futex::Flags::PRIVATE, ASLEEP, None);
        }
        self.0.swap(AWAKE, Acquire);
    }
}

struct Sleeper {
    bed: Arc<Bed>,
    waker: Waker,
}

impl Sleeper {
    fn new() -> Sleeper {
        let bed = Arc::<Bed>::default();
        Sleeper { waker: bed.clone().into(), bed }
    }

    fn run<T>(&self, mut poll: impl FnMut(&mut Context) -> Poll<T>) -> T {
        loop {
            match poll(&mut Context::from_waker(&self.waker)) {
                Poll::Ready(value) => return value,
                Poll::Pending => self.bed.sleep(),
            }
        }
    }
}

thread_local! {
    /// Away while it is in use, so that a wait within a wait cannot swallow the outer one's call.
    static SLEEPER: Cell<Option<Sleeper>> = const { Cell::new(None) };
}

pub(crate) fn prepare_thread() {
    let _ = SLEEPER.try_with(|_| {});
}

/// Runs `future` to its end on this thread, which sleeps whenever the future waits.
#[inline]
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    // Another thread-local's destructor may use a section after ours is gone.
    let sleeper = SLEEPER.try_with(|spare| spare.take()).ok().flatten().unwrap_or_else(Sleeper::new);
    let mut has_slept = false;
    let value = sleeper.run(|context| {
        if has_slept {
            // Otherwise each of its levels would be a miss of its own.
            prefetch_to_write((&raw const *future).cast(), size_of_val(&*future));
        }
        has_slept = true;
        future.as_mut().poll(context)
    });
    let _ = SLEEPER.try_with(|spare| spare.set(Some(sleeper)));
    value
}

/// Since Linux 6.17 a process's sleepers share a table of four lists for each core, and each wake-up walks one list, through
/// other threads' cold stacks. This makes the table larger; it changes nothing else for the program.
pub(crate) fn expect_many_sleepers() {
    const PR_FUTEX_HASH: libc::c_int = 78;
    const SET_SLOTS: libc::c_ulong = 1;
    const GET_SLOTS: libc::c_ulong = 2;
    const SLOTS: libc::c_int = 4096;
    // SAFETY: neither call takes a pointer. An older kernel refuses the first, and one that uses its global table says 0.
    let enlarge = || unsafe {
        if (1..SLOTS).contains(&libc::prctl(PR_FUTEX_HASH, GET_SLOTS, 0usize, 0usize, 0usize)) {
            libc::prctl(PR_FUTEX_HASH, SET_SLOTS, SLOTS as libc::c_ulong, 0usize, 0usize);
        }
    };
    // The kernel takes tens of milliseconds over it.
    let _ = spawn_without_signals("holdfast-setup", enlarge);
}
