//! Fetching memory into the processor's cache before it is needed. Nothing here changes any state.
//!
//! A home's data is far larger than any cache, and so much streams through a busy node that even what it wrote a
//! millisecond ago is gone. One try's misses depend on each other: its record, its ops, their pages' records, the
//! bytes. Those of different tries do not. So each step is taken for a whole batch, in a loop so short that the
//! processor has many misses under way at once.

use super::state::State;
use crate::ids::TryKey;
use crate::ops::Op;
use crate::space::{Extent, LINE_BYTES};

/// Beyond this, the processor sees the pattern by itself.
pub const MAX_WARMED_BYTES: usize = 1 << 10;

/// Starts to fetch the value's first lines.
#[inline]
pub fn warm<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let end = start.wrapping_add(size_of_val(value).min(MAX_WARMED_BYTES));
    let mut line = start.wrapping_sub(start.addr() % LINE_BYTES);
    while line < end {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch changes nothing, whatever its address, and every x86-64 processor has the instruction.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(line.cast());
        }
        line = line.wrapping_add(LINE_BYTES);
    }
}

impl State {
    /// Fetches these tries' records and ops, and adds what they write to `written`.
    pub fn warm_tries(&self, keys: &[TryKey], written: &mut Vec<Extent>) {
        let tries = keys.iter().filter_map(|key| self.prepared.get(key));
        tries.clone().for_each(warm);
        tries.clone().for_each(|prepared| warm(prepared.yes.ops.packed()));
        for op in tries.flat_map(|prepared| prepared.yes.ops.iter()) {
            if let Op::Write { page, start, bytes, .. } = op {
                written.push(Extent { page, start, len: bytes.len() as u16 });
            }
        }
    }
}
