//! Keeping out of the program's allocator, if it uses plain pointers.
//!
//! There any load or store may lead into this library, even one in the middle of the program's own taking from the pool behind
//! its `malloc`. So the library then uses the C library's heap, as the runtime does. Other programs lend it their allocator, since
//! a sanitizer has to see all blocks. Plain pointers mix with none that does.

use std::alloc::{GlobalAlloc, Layout, System};
use std::arch::asm;

/// What the C library gives to any block that is at least so long.
const LEAST_ALIGNMENT: usize = 16;

unsafe extern "C" {
    fn __libc_malloc(len: usize) -> *mut u8;
    fn __libc_memalign(alignment: usize, len: usize) -> *mut u8;
    fn __libc_calloc(count: usize, len: usize) -> *mut u8;
    fn __libc_realloc(block: *mut u8, len: usize) -> *mut u8;
    fn __libc_free(block: *mut u8);
}

/// The loader settles this before any of the library's code runs, and for good.
fn has_runtime() -> bool {
    let function: usize;
    // SAFETY: it reads the loader's entry for a weak name, which is null if nothing defines that.
    unsafe {
        asm!(
            ".weak holdfast_plain_register",
            "mov {}, qword ptr [rip + holdfast_plain_register@GOTPCREL]",
            out(reg) function,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    function != 0
}

struct Heap;

#[global_allocator]
static HEAP: Heap = Heap;

// SAFETY: every block comes from the same one of two allocators, with the size and alignment that were asked for.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's terms are these allocators' too.
        unsafe {
            if !has_runtime() {
                System.alloc(layout)
            } else if layout.align() <= LEAST_ALIGNMENT.min(layout.size()) {
                __libc_malloc(layout.size())
            } else {
                __libc_memalign(layout.align(), layout.size())
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { if has_runtime() { __libc_free(block) } else { System.dealloc(block, layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above, and only a new block is written to.
        unsafe {
            if !has_runtime() {
                return System.alloc_zeroed(layout);
            }
            if layout.align() <= LEAST_ALIGNMENT {
                return __libc_calloc(1, layout.size().max(layout.align()));
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, len: usize) -> *mut u8 {
        // SAFETY: as above. The caller vouches that `len` makes a layout, and the copy fits both blocks.
        unsafe {
            if !has_runtime() {
                return System.realloc(old, layout, len);
            }
            if layout.align() <= LEAST_ALIGNMENT.min(len) {
                return __libc_realloc(old, len);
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

/// The runtime calls this before a block's body runs. It is not in the header.
#[unsafe(no_mangle)]
pub extern "C" fn holdfast_prepare_thread() {
    holdfast::prepare_thread();
}
