//! Starting a thread inside somebody else's program.
//!
//! The kernel gives a process's signal to any thread that does not block it. A program that blocks SIGTERM in all of
//! its own threads, to take it with `sigwait`, would be killed by way of ours.

use std::mem::MaybeUninit;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{Builder, JoinHandle};
use std::{io, ptr};

const USUAL_STACK_BYTES: usize = 2 << 20;
/// A thread raises these itself. Blocking one would only bypass the program's crash handler.
const FAULTS: [libc::c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGTRAP, libc::SIGSYS];

/// Starts a thread that never takes a signal that was sent to the process.
pub fn spawn_without_signals(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    spawn_with_stack(name, USUAL_STACK_BYTES, work)
}

/// Like [`spawn_without_signals`], with a stack of the given size.
pub fn spawn_with_stack(
    name: &str,
    bytes: usize,
    work: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    let builder = Builder::new().name(name.into()).stack_size(bytes + reserved_stack_bytes());
    // A thread inherits its maker's mask. One that set its own would be open to signals until it had.
    let _blocked = BlockedSignals::new();
    builder.spawn(work)
}

/// What the GNU C library takes out of every new thread's stack, above all for the program's thread-local variables.
fn reserved_stack_bytes() -> usize {
    // Not a `Once`, which a fork could catch half done. Only the first thread's maker needs the loader's lock.
    static KNOWN: AtomicUsize = AtomicUsize::new(0);
    if KNOWN.load(Relaxed) == 0 {
        // SAFETY: the name is a C string, the function has this type if it exists, and zeros are valid attributes.
        let bytes = unsafe {
            let ask: Option<unsafe extern "C" fn(&libc::pthread_attr_t) -> usize> =
                std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"__pthread_get_minstack".as_ptr()));
            ask.map_or(libc::PTHREAD_STACK_MIN, |ask| ask(&std::mem::zeroed()))
        };
        KNOWN.store(bytes, Relaxed);
    }
    KNOWN.load(Relaxed)
}

/// Holds the mask that this thread had before.
struct BlockedSignals(libc::sigset_t);

impl BlockedSignals {
    fn new() -> BlockedSignals {
        let mut blocked = MaybeUninit::<libc::sigset_t>::zeroed();
        let mut before = MaybeUninit::<libc::sigset_t>::zeroed();
        // SAFETY: both pointers are to live sets, for which zeros are valid. With these arguments no call can fail.
        unsafe {
            libc::sigfillset(blocked.as_mut_ptr());
            for fault in FAULTS {
                libc::sigdelset(blocked.as_mut_ptr(), fault);
            }
            libc::pthread_sigmask(libc::SIG_BLOCK, blocked.as_ptr(), before.as_mut_ptr());
            BlockedSignals(before.assume_init())
        }
    }
}

impl Drop for BlockedSignals {
    fn drop(&mut self) {
        // SAFETY: the pointer is to a live set.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.0, ptr::null_mut()) };
    }
}

/// From now on this thread, and those that it starts, wait for a core when they wake. A policy that the operator has chosen stays.
pub fn wake_without_preempting() {
    // SAFETY: zeroes are a valid `sched_param`, and it outlives the call. A refusal costs only speed.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
        }
    }
}
