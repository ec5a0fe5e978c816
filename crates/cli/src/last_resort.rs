//! The allocator, and what a node does when the system refuses it memory.
//!
//! Rust aborts such a process, with no word of how much would have done. Nor can the node work that out on the spot, since it has no
//! memory to do it in. So it replaces itself with a run that only weighs its directory, and that run tells the operator. To the disk and
//! to the peers this is a kill, which is always safe.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{CString, OsString, c_char, c_int, c_long};
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStringExt;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

use mimalloc::MiMalloc;

/// Null, or a list of words as `execv` takes it, which is never freed. Without words there is nothing more to try.
static NEXT_COMMAND: AtomicPtr<*const c_char> = AtomicPtr::new(std::ptr::null_mut());

const LAST_WORDS: &str = "error: this node has too little memory even to weigh its directory. Nothing is lost. It needs 128 MiB, and \
                          beyond that 1.3 times its data and its budget. Started with 128 MiB, it says how much that is\n";

/// From now on, a refused allocation runs this command again, with one more word.
pub fn run_again_with(word: &str) {
    set_next_command(std::env::args_os().chain([word.into()]));
}

/// From now on, a refused allocation ends the process with a message.
pub fn give_up() {
    set_next_command(std::iter::empty());
}

fn set_next_command(words: impl Iterator<Item = OsString>) {
    let words = words.map(|word| CString::new(word.into_vec()).expect("no argument has a null byte"));
    let words: Vec<_> = words.map(|word| word.into_raw().cast_const()).chain([std::ptr::null()]).collect();
    NEXT_COMMAND.store(words.leak().as_mut_ptr(), Release);
    let report = std::panic::take_hook();
    // A new thread maps a stack for signals, past the allocator, and panics if that is refused.
    std::panic::set_hook(Box::new(move |panic| {
        let was_refused = io::Error::last_os_error().kind() == io::ErrorKind::OutOfMemory;
        report(panic);
        if was_refused {
            handle_refusal();
        }
    }));
}

// The crate names neither option. A test checks their numbers.
const PURGE_DELAY_MS: c_int = 15;
const ALLOW_HUGE_PAGES: c_int = 43;

unsafe extern "C" {
    safe fn mi_option_set(option: c_int, value: c_long);
    safe fn mi_collect(force: bool);
}

/// The allocator keeps what is freed for a second, and gives back only whole huge pages. That is quick, but a node that evicts and
/// reads pages all the time then takes twice its limit. This ends both. See journal/bugs/freed-memory-kept.md.
pub fn spare_memory() {
    // The kernel would fill the holes in again.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    mi_option_set(ALLOW_HUGE_PAGES, 0);
    mi_collect(true);
    mi_option_set(PURGE_DELAY_MS, 0);
}

/// Gives back what has been free for the allocator's delay. By itself it does that only in the course of later allocations.
pub fn return_memory() {
    // The allocator ignores a thread that it has never served.
    drop(std::hint::black_box(Box::new(0_u8)));
    mi_collect(false);
}

#[cold]
fn handle_refusal() {
    let words = NEXT_COMMAND.load(Acquire);
    if words.is_null() {
        return;
    }
    // SAFETY: the list ends with a null, and it and its strings live for ever. None of these calls allocates or takes a lock.
    unsafe {
        if !(*words).is_null() {
            libc::execv(c"/proc/self/exe".as_ptr(), words);
        }
        holdfast_transport::log::write_last_words(LAST_WORDS.as_bytes());
        libc::_exit(1);
    }
}

#[inline]
fn checked(block: *mut u8) -> *mut u8 {
    if block.is_null() {
        handle_refusal();
    }
    block
}

/// `cargo install` does not read `.cargo/config.toml`, and mimalloc then gives each thread 4 MiB for every size class in this range.
/// A block that is aligned so far gets a mapping of its own instead.
#[inline]
fn apart(layout: Layout) -> Layout {
    const HAS_SETTINGS: bool = option_env!("HOLDFAST_ALLOCATOR_IS_SET").is_some();
    const SIZES: RangeInclusive<usize> = 80 << 10..=512 << 10;
    match !HAS_SETTINGS && SIZES.contains(&layout.size()) {
        true => layout.align_to(128 << 10).unwrap_or(layout),
        false => layout,
    }
}

pub struct Allocator;

// SAFETY: every call is passed on with at least its alignment, and its result is returned unchanged or not at all. mimalloc knows
// each block's size by itself, and takes from the layout only how a new one is to be aligned.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: by the caller's promise.
        checked(unsafe { MiMalloc.alloc(apart(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: by the caller's promise.
        checked(unsafe { MiMalloc.alloc_zeroed(apart(layout)) })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: by the caller's promise.
        checked(unsafe {
            MiMalloc.realloc(block, apart(Layout::from_size_align_unchecked(bytes, layout.align())), bytes)
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: by the caller's promise.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    unsafe extern "C" {
        safe fn mi_option_get(option: c_int) -> c_long;
    }

    #[test]
    fn the_options_numbers_are_this_allocators() {
        assert_eq!([PURGE_DELAY_MS, ALLOW_HUGE_PAGES].map(|option| mi_option_get(option)), [1000, 2]);
    }
}
