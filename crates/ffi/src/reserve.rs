//! Memory for when `malloc` has none.
//!
//! Rust ends the process if an allocation fails, and the library's threads allocate all the time. A try asks the system before any
//! large step, so only small ones come here. It takes no lock, which a fork could catch held.

use std::alloc::Layout;
use std::cell::UnsafeCell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

const UNITS_PER_ROW: usize = u64::BITS as usize;

/// A block is a stretch of units within one row.
struct Pool {
    start: usize,
    unit_bytes: usize,
    /// A bit for each unit that is taken.
    rows: &'static [AtomicU64],
}

static SMALL_ROWS: [AtomicU64; 128] = [const { AtomicU64::new(0) }; _];
static MIDDLE_ROWS: [AtomicU64; 6] = [const { AtomicU64::new(0) }; _];
static LARGE_ROWS: [AtomicU64; 1] = [const { AtomicU64::new(0) }; _];
static POOLS: [Pool; 3] = [
    Pool { start: 0, unit_bytes: 64, rows: &SMALL_ROWS },
    Pool { start: 512 << 10, unit_bytes: 4 << 10, rows: &MIDDLE_ROWS },
    Pool { start: 2 << 20, unit_bytes: 32 << 10, rows: &LARGE_ROWS },
];

#[repr(align(4096))]
struct Reserve(UnsafeCell<[u8; 4 << 20]>);
// SAFETY: each byte is used only by whoever has set its unit's bit.
unsafe impl Sync for Reserve {}
static RESERVE: Reserve = Reserve(UnsafeCell::new([0; _]));

fn start() -> *mut u8 {
    RESERVE.0.get().cast()
}

impl Pool {
    fn bits_for(&self, len: usize) -> u64 {
        u64::MAX >> (UNITS_PER_ROW - len.div_ceil(self.unit_bytes))
    }

    /// Returns the block's offset in the reserve.
    fn take(&self, layout: Layout) -> Option<usize> {
        let is_aligned = layout.align() <= self.unit_bytes.min(align_of::<Reserve>());
        if !is_aligned || layout.size() > UNITS_PER_ROW * self.unit_bytes {
            return None;
        }
        let bits = self.bits_for(layout.size());
        let gap_in =
            |taken: u64| (0..=bits.leading_zeros() as usize).find(|&first| taken & bits << first == 0);
        self.rows.iter().enumerate().find_map(|(nth, row)| {
            let before =
                row.fetch_update(Acquire, Relaxed, |taken| Some(taken | bits << gap_in(taken)?)).ok()?;
            Some(self.start + (nth * UNITS_PER_ROW + gap_in(before)?) * self.unit_bytes)
        })
    }
}

/// A zeroed block, or null. The size must not be zero.
#[cold]
pub fn take(layout: Layout) -> *mut u8 {
    let Some(offset) = POOLS.iter().find_map(|pool| pool.take(layout)) else { return std::ptr::null_mut() };
    let block = start().wrapping_add(offset);
    // SAFETY: these bytes have just been taken.
    unsafe { block.write_bytes(0, layout.size()) };
    block
}

#[inline]
pub fn holds(block: *mut u8) -> bool {
    block.addr().wrapping_sub(start().addr()) < size_of::<Reserve>()
}

/// The block must have been taken with this layout, and is not used again.
#[cold]
pub unsafe fn give_back(block: *mut u8, layout: Layout) {
    let offset = block.addr() - start().addr();
    let pool = POOLS.iter().rfind(|pool| pool.start <= offset).expect("the first pool starts at 0");
    let unit = (offset - pool.start) / pool.unit_bytes;
    pool.rows[unit / UNITS_PER_ROW]
        .fetch_and(!(pool.bits_for(layout.size()) << (unit % UNITS_PER_ROW)), Release);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_lie_apart_and_all_come_back() {
        for (len, align, count) in
            [(64, 8, 8640), (100, 128, 448), (5000, 16, 256), (1 << 20, 4096, 2)].repeat(2)
        {
            let layout = Layout::from_size_align(len, align).unwrap();
            let blocks =
                Vec::from_iter(std::iter::repeat_with(|| take(layout)).take_while(|it| !it.is_null()));
            assert_eq!(blocks.len(), count);
            assert!(blocks.is_sorted_by(|one, next| one.addr() + len <= next.addr()));
            for block in blocks {
                assert!(block.addr().is_multiple_of(align) && holds(block.wrapping_add(len - 1)));
                // SAFETY: it was just taken so.
                unsafe { give_back(block, layout) };
            }
        }
    }
}
