//! Where a thread's stack lies, and how large it may grow.

use std::cell::Cell;
use std::mem::MaybeUninit;

#[derive(Clone, Copy)]
pub(crate) struct ThreadStack {
    lowest: usize,
    pub bytes: usize,
    /// The main thread's stack follows the limit, which a program may raise.
    pub limit_then: usize,
}

thread_local! {
    static KNOWN: Cell<Option<ThreadStack>> = const { Cell::new(None) };
}

/// What `ulimit -s` allows.
pub(crate) fn limit_bytes() -> usize {
    soft_limit(libc::RLIMIT_STACK)
}

/// What `ulimit -v` and `ulimit -d` allow. Stacks count toward both.
pub(crate) fn address_limit_bytes() -> usize {
    soft_limit(libc::RLIMIT_AS).min(soft_limit(libc::RLIMIT_DATA))
}

fn soft_limit(resource: libc::__rlimit_resource_t) -> usize {
    let mut limit = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: libc::RLIM_INFINITY };
    // SAFETY: it writes only the struct.
    unsafe { libc::getrlimit(resource, &raw mut limit) };
    limit.rlim_cur as usize
}

impl ThreadStack {
    /// The calling thread's. None if the C library cannot tell.
    pub fn get() -> Option<ThreadStack> {
        let limit = limit_bytes();
        KNOWN.set(KNOWN.get().filter(|known| known.limit_then == limit).or_else(|| ThreadStack::ask(limit)));
        KNOWN.get()
    }

    fn ask(limit: usize) -> Option<ThreadStack> {
        let (mut attributes, mut lowest, mut bytes) = (MaybeUninit::uninit(), std::ptr::null_mut(), 0);
        // SAFETY: the attributes are read and destroyed only once the first call has made them.
        unsafe {
            if libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) != 0 {
                return None;
            }
            libc::pthread_attr_getstack(attributes.as_ptr(), &raw mut lowest, &raw mut bytes);
            libc::pthread_attr_destroy(attributes.as_mut_ptr());
        }
        Some(ThreadStack { lowest: lowest.addr(), bytes, limit_then: limit })
    }

    /// Just past its first frame.
    pub fn end(self) -> usize {
        self.lowest + self.bytes
    }

    /// False on a fiber whose stack lies elsewhere.
    pub fn is_in_use(self) -> bool {
        (&raw const self).addr().wrapping_sub(self.lowest) < self.bytes
    }
}
