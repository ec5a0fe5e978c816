//! The memory that a try works in, which passes from each try to the next.
//!
//! With hundreds of threads, a thread's memory has left the processor's caches by the time that it wakes, and so has its
//! allocator's. So an ordinary try allocates nothing, keeps to a few flat buffers, and has them fetched ahead of use.

use std::ops::Range;

use super::read_set::ReadSet;
use super::write_buffer::WriteBuffer;
use crate::compute::port::Question;
use crate::prefetch::prefetch;
use crate::space::LINE_BYTES;

/// A larger buffer is not kept for the next try.
const MAX_KEPT_BYTES: usize = 32 << 10;
/// Beyond this the processor sees the pattern by itself.
const MAX_WARMED_BYTES: usize = 6 << 10;

/// Empty buffers, for a [`Port`](crate::compute::Port) to keep between sections.
#[derive(Default)]
pub struct Scratch {
    pub(super) reads: ReadSet,
    pub(super) writes: WriteBuffer,
    pub(super) questions: Vec<Question>,
}

/// Empties the buffer, and frees it if it is large.
pub fn recycle<T>(buffer: &mut Vec<T>) {
    buffer.clear();
    if buffer.capacity() * size_of::<T>() > MAX_KEPT_BYTES {
        *buffer = Vec::new();
    }
}

/// These places of the buffer are about to be used. They may lie in its spare capacity.
#[inline]
pub fn warm<T>(buffer: &Vec<T>, places: Range<usize>) {
    let bytes = places.end.min(buffer.capacity()).saturating_sub(places.start) * size_of::<T>();
    let first = buffer.as_ptr().wrapping_add(places.start).cast::<u8>();
    (0..bytes.min(MAX_WARMED_BYTES)).step_by(LINE_BYTES).for_each(|at| prefetch(first.wrapping_add(at)));
}
