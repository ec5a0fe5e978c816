//! The memory that a try works in, which passes from each try to the next.
//!
//! With hundreds of threads, a thread's memory has left the processor's caches by the time that it wakes, and so has its
//! allocator's. So an ordinary try allocates nothing, keeps to a few flat buffers, and has them fetched ahead of use.

use super::read_set::ReadSet;
use super::write_buffer::WriteBuffer;
use crate::compute::port::Question;

/// A larger buffer is not kept for the next try.
const MAX_KEPT_BYTES: usize = 32 << 10;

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
