//! A growable run of bytes that starts on a page boundary, as direct I/O demands.

use std::io;
use std::ops::{Deref, DerefMut};

const ALIGNMENT: usize = 4096;

#[derive(Default)]
pub(crate) struct Buffer {
    /// Never reallocated in place, since that would move the boundary.
    memory: Vec<u8>,
    /// Where the boundary is in `memory`.
    start: usize,
}

impl Buffer {
    fn reserve(&mut self, length: usize) {
        if self.start + length > self.memory.capacity() {
            let mut memory = Vec::<u8>::with_capacity(length.max(2 * self.len()) + ALIGNMENT);
            let start = memory.as_ptr().addr().wrapping_neg() % ALIGNMENT;
            memory.resize(start, 0);
            memory.extend_from_slice(self);
            *self = Buffer { memory, start };
        }
    }

    /// Cuts the end off, or adds zeros.
    pub fn resize(&mut self, length: usize) {
        self.reserve(length);
        self.memory.resize(self.start + length, 0);
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.reserve(self.len() + bytes.len());
        self.memory.extend_from_slice(bytes);
    }

    /// Adds zeros up to the end of a block.
    pub fn pad(&mut self, block_bytes: u64) {
        self.resize(self.len().next_multiple_of(block_bytes as usize));
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

impl io::Write for Buffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
