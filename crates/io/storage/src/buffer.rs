//! A growable run of bytes that starts on a page boundary, as direct I/O demands.

use std::io;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use rustix::mm::{Advice, madvise};

const PAGE_BYTES: usize = 4096;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A shorter write has too few pages to be worth a huge one.
const LEAST_HUGE_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct Buffer {
    /// Never reallocated in place, since that would move the boundary.
    memory: Vec<u8>,
    /// Where the boundary is in `memory`.
    start: usize,
    is_lasting: bool,
}

impl Buffer {
    /// One that is written from again and again. If it grows long it takes huge pages, so that the disk gets it in one piece.
    pub fn lasting() -> Buffer {
        Buffer { is_lasting: true, ..Buffer::default() }
    }

    fn reserve(&mut self, length: usize) {
        if self.start + length > self.memory.capacity() {
            self.grow(length.max(2 * self.len()));
        }
    }

    #[cold]
    fn grow(&mut self, length: usize) {
        let is_huge = self.is_lasting && length >= LEAST_HUGE_BYTES;
        let page_bytes = if is_huge { HUGE_PAGE_BYTES } else { PAGE_BYTES };
        let length = length.next_multiple_of(page_bytes);
        let mut memory = Vec::<u8>::with_capacity(length + page_bytes);
        let start = memory.as_ptr().addr().wrapping_neg() % page_bytes;
        if is_huge {
            let pages = memory.spare_capacity_mut()[start..].as_mut_ptr();
            // The small pages that it may have from an earlier use must go first.
            for advice in [Advice::LinuxDontNeed, Advice::LinuxHugepage] {
                // SAFETY: these whole pages lie within the vector, and hold nothing yet.
                let _ = unsafe { madvise(pages.cast(), length, advice) };
            }
        }
        memory.resize(start, 0);
        memory.extend_from_slice(self);
        (self.memory, self.start) = (memory, start);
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

    pub fn into_bytes(self) -> Bytes {
        Bytes::from(self.memory).slice(self.start..)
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
