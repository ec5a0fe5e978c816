//! Hints to the processor. Waiting for memory is most of a node's work, and of a program's.

/// Any address will do: nothing is read from it.
///
/// It asks for the first cache. AMD's processors seem to drop hints for the second when memory is busy; see `journal/decisions/loops.md`.
#[inline]
pub fn prefetch<T>(place: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch changes nothing and never faults, and every x86-64 processor has the instruction.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(place.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = place;
}

/// Takes these bytes from whichever core had them last.
#[inline]
pub fn prefetch_to_write(start: *const u8, len_bytes: usize) {
    for place in (0..len_bytes).step_by(crate::space::LINE_BYTES).map(|at| start.wrapping_add(at)) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above. A processor that does not know the instruction skips it.
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) place, options(nostack, readonly, preserves_flags));
        }
        #[cfg(not(target_arch = "x86_64"))]
        let _ = place;
    }
}

/// These places of the buffer are about to be written. They may lie in its spare capacity.
#[inline]
pub fn warm<T>(buffer: &Vec<T>, places: std::ops::Range<usize>) {
    /// Beyond this the processor sees the pattern by itself.
    const MAX_BYTES: usize = 6 << 10;
    let bytes = places.end.min(buffer.capacity()).saturating_sub(places.start) * size_of::<T>();
    prefetch_to_write(buffer.as_ptr().wrapping_add(places.start).cast(), bytes.min(MAX_BYTES));
}

/// For the last item of a list that grows. The next atomic instruction would wait for a store to cold memory.
#[inline]
pub fn warm_successors<T>(last: Option<&T>) {
    const ITEMS_AHEAD: usize = 4;
    if let Some(last) = last {
        prefetch_to_write(std::ptr::from_ref(last).wrapping_add(ITEMS_AHEAD).cast(), size_of::<T>());
    }
}
