//! Having the kernel clear a new array's pages on another core. That is most of what the reading thread would do.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const LEAST_BYTES: usize = 8 << 20;

/// Runs `fill` while another thread goes ahead of it. Without a thread, or on an older kernel, it only takes longer.
pub fn with_pages_ahead<T>(bytes: &mut [u8], fill: impl FnOnce(&mut [u8]) -> T) -> T {
    if bytes.len() < LEAST_BYTES {
        return fill(bytes);
    }
    let start = bytes.as_ptr().addr();
    let pages = start.next_multiple_of(HUGE_PAGE_BYTES)..=start + bytes.len() - HUGE_PAGE_BYTES;
    let is_over = AtomicBool::new(false);
    let populate = || {
        for page in pages.step_by(HUGE_PAGE_BYTES).take_while(|_| !is_over.load(Relaxed)) {
            // SAFETY: the page lies within `bytes`, and this advice changes no byte.
            unsafe { libc::madvise(page as *mut _, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
        }
    };
    thread::scope(|scope| {
        let _ = thread::Builder::new().spawn_scoped(scope, populate);
        let result = fill(bytes);
        is_over.store(true, Relaxed);
        result
    })
}
