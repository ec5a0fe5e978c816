//! Finding where a part lies in a value, by showing its selector two values that are only stand-ins.
//!
//! One is all zero, and the other is noise. A selector that goes by what they contain would pick another part in the real value.

use std::collections::BTreeMap;
use std::sync::Mutex;

use memmap2::MmapOptions;

use super::plain::Plain;
use crate::PAGE_BYTES;
use crate::forks::without_forks;
use crate::lock::lock;

/// A larger value has noise only in so many bytes at each end.
const SMALL_BYTES: usize = 64 << 10;

#[repr(align(4096))]
struct Small([u8; SMALL_BYTES]);

static ZEROS: Small = Small([0; SMALL_BYTES]);
/// Each byte is odd, so that no remainder by a power of two is zero.
static NOISE: Small = {
    let (mut bytes, mut nth) = ([0; SMALL_BYTES], 0);
    while nth < SMALL_BYTES {
        bytes[nth] = ((nth as u64 + 1).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8 | 1;
        nth += 1;
    }
    Small(bytes)
};

/// None if it depends on the value.
pub(super) fn offset_of<T: Plain, F>(select: impl Fn(&T) -> &F) -> Option<usize> {
    let offset_in =
        |value: &T| std::ptr::from_ref(select(value)).addr().wrapping_sub(std::ptr::from_ref(value).addr());
    let specimens = match size_of::<T>() {
        _ if align_of::<T>() > PAGE_BYTES => None,
        len @ ..=SMALL_BYTES => Some([&ZEROS.0[..len], &NOISE.0[..len]]),
        len => large_specimens(len),
    };
    let Some([zeros, noise]) = specimens else {
        // The optimiser leaves this allocation out.
        return Some(offset_in(bytemuck::try_zeroed_box().as_deref().unwrap_or_else(|_| unreadable())));
    };
    let offset = offset_in(bytemuck::from_bytes(zeros));
    (offset == offset_in(bytemuck::from_bytes(noise))).then_some(offset)
}

/// The last resort, for a value that is larger than the addresses which the process has left. A selector that reads it ends the process.
#[cold]
fn unreadable<T: Plain>() -> &'static T {
    /// From here on no address is a program's, even where the processor ignores the top byte.
    const BEYOND_PROGRAMS: usize = 1 << 63 | 1 << 55;
    let place = std::hint::black_box(std::ptr::with_exposed_provenance::<T>(BEYOND_PROGRAMS));
    // SAFETY: it is aligned, and the compiler cannot tell it from a mapping whose file has been cut short: any read faults.
    unsafe { &*place }
}

/// They take addresses for good, but hardly any memory. None if the process may not have so many.
fn large_specimens(len: usize) -> Option<[&'static [u8]; 2]> {
    static BY_LEN: Mutex<BTreeMap<usize, Option<[&[u8]; 2]>>> = Mutex::new(BTreeMap::new());
    let make = || {
        let stride = len.next_multiple_of(PAGE_BYTES);
        let both = Box::leak(Box::new(MmapOptions::new().len(2 * stride).no_reserve_swap().map_anon().ok()?));
        let (zeros, noise) = both.split_at_mut(stride);
        noise[..SMALL_BYTES].copy_from_slice(&NOISE.0);
        noise[len - SMALL_BYTES..len].copy_from_slice(&NOISE.0);
        Some([&zeros[..len], &noise[..len]])
    };
    without_forks(|| *lock(&BY_LEN).entry(len).or_insert_with(make))
}
