//! Where registers and counters lie, and what a register's bytes look like.
//!
//! The load uses `pages` pages, far enough apart to fall on different homes. Each holds a local register,
//! then counters' halves, then registers' parts. Parts are unaligned and share lines with their neighbours, and
//! the first one in each page starts in the page before. Between those pages lie the quiet registers, with a page for
//! each part. They are read often and written seldom, so that caches hold them.

use serde::{Deserialize, Serialize};

use crate::history::{TryId, Version};

const PAGE: u64 = 4096;
/// Just over the longest run of pages that may share a home.
const STRIDE: u64 = 17 * PAGE;
pub(super) const PART_BYTES: usize = 40;
const PART_PITCH: u64 = 83;
const PARTS_PER_PAGE: u32 = 36;
const HALVES_AT: u64 = 3072;
const HALVES_PER_PAGE: u32 = 12;
const LOCAL_AT: u64 = 3968;
const QUIET_AT: u64 = 8 * PAGE + 100;

/// How many registers, counters and pages a load has. All its clients, and the checker, must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub(super) registers: u32,
    pub(super) counters: u32,
    pages: u32,
    pub(super) quiet: u32,
}

impl Shape {
    /// Spreads the load over `pages` pages, or over more if it would not fit.
    pub fn new(registers: u32, counters: u32, pages: u32) -> Shape {
        let registers = registers.max(1);
        let needed = (2 * registers).div_ceil(PARTS_PER_PAGE).max((2 * counters).div_ceil(HALVES_PER_PAGE));
        Shape { registers, counters, pages: pages.max(needed), quiet: 0 }
    }

    /// Adds quiet registers: at most one for every two pages.
    pub fn with_quiet(self, quiet: u32) -> Shape {
        Shape { quiet: quiet.min(self.pages / 2), ..self }
    }

    /// The load's offsets are below this. The range must be page aligned, and zero at first.
    pub fn bytes(&self) -> u64 {
        u64::from(self.pages) * STRIDE
    }

    /// How many pages the shared registers and the counters are spread over.
    pub fn pages(&self) -> u32 {
        self.pages
    }

    /// Counters are numbered from 0 up to this.
    pub fn counters(&self) -> u32 {
        self.counters
    }

    /// The shared registers, then each page's local one, then the quiet ones.
    pub fn all_registers(&self) -> u32 {
        self.quiet_register(self.quiet)
    }

    /// Where one of those pages starts, from the start of the load's range.
    pub fn page_offset(&self, page: u32) -> u64 {
        u64::from(page) * STRIDE + PAGE
    }

    pub(super) fn local_register(&self, page: u32) -> u32 {
        self.registers + page
    }

    pub(super) fn quiet_register(&self, index: u32) -> u32 {
        self.registers + self.pages + index
    }

    /// Blind writes go to every fourth register only. The order of the others' versions is then known exactly.
    pub(super) fn blind_near(register: u32) -> u32 {
        register & !3
    }

    /// The offsets of a register's parts. Every third has just one, so that some sections touch a single home.
    pub(super) fn parts(&self, register: u32) -> impl Iterator<Item = u64> + use<> {
        let (first, second) = if let Some(index) = register.checked_sub(self.quiet_register(0)) {
            let part = |part| self.page_offset(2 * index + part) + QUIET_AT;
            (part(0), Some(part(1)))
        } else if let Some(page) = register.checked_sub(self.registers) {
            (self.page_offset(page) + LOCAL_AT, None)
        } else {
            let part = |part| self.place(2 * register + part, PART_PITCH) - 19;
            (part(0), (register % 3 != 2).then(|| part(1)))
        };
        [first].into_iter().chain(second)
    }

    pub(super) fn halves(&self, counter: u32) -> [u64; 2] {
        [0, 1].map(|half| self.place(2 * counter + half, 64) + HALVES_AT)
    }

    fn place(&self, index: u32, pitch: u64) -> u64 {
        self.page_offset(index % self.pages) + u64::from(index / self.pages) * pitch
    }
}

/// The writer's name, then filler that depends on the name and the place: a stray or partial write shows.
pub(super) fn encode(writer: TryId, offset: u64) -> [u8; PART_BYTES] {
    let mut bytes = [0; PART_BYTES];
    let mut word = writer.to_bits();
    for chunk in bytes.chunks_exact_mut(8) {
        chunk.copy_from_slice(&word.to_le_bytes());
        word = (word ^ offset).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29);
    }
    bytes
}

/// `None` if nobody writes such bytes at `offset`.
pub(super) fn decode(bytes: &[u8], offset: u64) -> Option<Version> {
    let version = TryId::from_bits(u64::from_le_bytes(*bytes.first_chunk()?));
    (bytes == version.map_or([0; PART_BYTES], |writer| encode(writer, offset))).then_some(version)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_overlaps_even_when_the_pages_are_full() {
        for shape in [Shape::new(1, 0, 1), Shape::new(180, 60, 1), Shape::new(1000, 7, 48).with_quiet(99)] {
            let parts =
                (0..shape.all_registers()).flat_map(|r| shape.parts(r)).map(|at| (at, PART_BYTES as u64));
            let halves = (0..shape.counters).flat_map(|c| shape.halves(c)).map(|at| (at, 8));
            let mut ranges: Vec<_> = parts.chain(halves).chain([(shape.bytes(), 0)]).collect();
            ranges.sort_unstable();
            assert!(ranges.windows(2).all(|pair| pair[0].0 + pair[0].1 <= pair[1].0), "{shape:?}");
            assert_eq!(ranges.last(), Some(&(shape.bytes(), 0)));
        }
    }
}
