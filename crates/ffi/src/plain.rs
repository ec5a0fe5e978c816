//! Keeping out of the program's allocator, for the sake of plain pointers.
//!
//! There any load or store may lead into this library, even one in the middle of the program's own taking from the pool behind
//! its `malloc`. So the library uses the C library's heap, as the runtime does. It does so in every program, since a linker can hide
//! the runtime, and a loader bring it later. Only a sanitizer's `malloc` is used, since that has to see all blocks.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_int;

use crate::reserve;

/// What the C library gives to any block that is at least so long.
const LEAST_ALIGNMENT: usize = 16;

// Not `__libc_memalign`, which some tools replace without these.
unsafe extern "C" {
    fn __libc_malloc(len: usize) -> *mut u8;
    fn __libc_calloc(count: usize, len: usize) -> *mut u8;
    fn __libc_realloc(block: *mut u8, len: usize) -> *mut u8;
    fn __libc_free(block: *mut u8);
}

fn has_sanitizer() -> bool {
    !holdfast::weak!("__sanitizer_get_allocated_size").is_null()
}

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = set_up_heap;

/// The C library sets its heap up at the first use, with no lock. If `malloc` is replaced, that could be two threads' first calls here.
extern "C" fn set_up_heap() {
    drop(std::hint::black_box(Box::new(0_u8)));
}

/// A block with more than the least alignment lies within a longer one, whose address is in the word before it.
fn take_from_libc(layout: Layout, take: impl Fn(usize) -> *mut u8) -> *mut u8 {
    if layout.align() <= LEAST_ALIGNMENT {
        return take(layout.size().max(layout.align()));
    }
    let outer = take(layout.size() + layout.align());
    if outer.is_null() {
        return outer;
    }
    // SAFETY: this skips at least `LEAST_ALIGNMENT` bytes, and at most what was added.
    unsafe {
        let block = outer.add(layout.align() - outer.addr() % layout.align());
        block.cast::<*mut u8>().sub(1).write(outer);
        block
    }
}

fn take_anywhere(layout: Layout, take: impl Fn(usize) -> *mut u8) -> *mut u8 {
    let block = take_from_libc(layout, take);
    if block.is_null() { reserve::take(layout) } else { block }
}

struct Heap;

#[global_allocator]
static HEAP: Heap = Heap;

// SAFETY: every block goes back to the allocator that it came from, and has the size and alignment that were asked for.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's terms are these allocators' too.
        unsafe {
            if has_sanitizer() {
                System.alloc(layout)
            } else {
                take_anywhere(layout, |len| __libc_malloc(len))
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if has_sanitizer() {
                System.alloc_zeroed(layout)
            } else {
                take_anywhere(layout, |len| __libc_calloc(1, len))
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above, and the block was made with this layout.
        unsafe {
            if has_sanitizer() {
                System.dealloc(block, layout)
            } else if reserve::holds(block) {
                reserve::give_back(block, layout)
            } else if layout.align() <= LEAST_ALIGNMENT {
                __libc_free(block)
            } else {
                __libc_free(block.cast::<*mut u8>().sub(1).read())
            }
        }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, len: usize) -> *mut u8 {
        // SAFETY: as above. The caller vouches that `len` makes a layout, and the copy fits both blocks.
        unsafe {
            if has_sanitizer() {
                return System.realloc(old, layout, len);
            }
            if layout.align() <= LEAST_ALIGNMENT && !reserve::holds(old) {
                let block = __libc_realloc(old, len.max(layout.align()));
                if !block.is_null() {
                    return block;
                }
            }
            let block = self.alloc(Layout::from_size_align_unchecked(len, layout.align()));
            if !block.is_null() {
                block.copy_from_nonoverlapping(old, layout.size().min(len));
                self.dealloc(old, layout);
            }
            block
        }
    }
}

// These are for the runtime, and are not in the header.

/// Maps the space's addresses with no access, but for those that were reserved for an earlier space or by another plugin's runtime.
/// A failure sets `errno`.
#[unsafe(no_mangle)]
pub extern "C" fn holdfast_reserve_addresses(len: usize) -> c_int {
    let Err(error) = holdfast::reserve_addresses(len as u64) else { return 0 };
    // SAFETY: that is this thread's own.
    unsafe { *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EEXIST) };
    -1
}

/// How many addresses count as the space's: the reserved ones, or without plain pointers those of the largest space.
#[unsafe(no_mangle)]
pub extern "C" fn holdfast_space_addresses() -> u64 {
    holdfast::reserved_addresses().unwrap_or(holdfast::MAX_SPACE_BYTES)
}

/// Called before a block's body runs.
#[unsafe(no_mangle)]
pub extern "C" fn holdfast_prepare_thread() {
    holdfast::prepare_thread();
}

/// Whether this thread has started a lane since it was prepared. For that the C library takes from `malloc`.
#[unsafe(no_mangle)]
pub extern "C" fn holdfast_has_started_lane() -> c_int {
    holdfast::has_started_lane().into()
}
