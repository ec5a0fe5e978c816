//! Allocation within a load's arenas: one block after another, unless one of the same length has been freed.

use std::ops::RangeInclusive;

use holdfast_wire::space::RUN_BYTES;
use rustc_hash::FxHashMap;

use super::arena::Arena;
use crate::heap::books::{CELL, PAGE};
use crate::heap::memory::{Bytes, len_of};
use crate::heap::patch::preferred_alignment;

pub(super) const FIRST_ARENA_BYTES: u64 = 1 << 20;
/// After an arena that was shorter than wanted, only one in so many searches the whole space for a longer one.
const ARENAS_PER_SEARCH: usize = 64;
const HINTS: usize = 1 << 14;

#[derive(Default)]
pub(super) struct PrivateHeap {
    /// In address order.
    arenas: Vec<Arena>,
    /// By a run's number: the arena that probably has it. Empty while there is none.
    hints: Vec<u16>,
    /// The end of one arena, which no block has had yet.
    fresh: Bytes,
    /// The last arena's length, if that was less than was wanted.
    short_bytes: Option<u64>,
    /// The starts of free blocks, by length.
    freed: FxHashMap<u64, Vec<u64>>,
}

impl PrivateHeap {
    pub fn arenas(&self) -> &[Arena] {
        &self.arenas
    }

    #[inline]
    pub fn find(&self, offset: u64) -> Option<usize> {
        let index = self.arenas.partition_point(|arena| arena.data.end <= offset);
        (self.arenas.get(index)?.data.start <= offset).then_some(index)
    }

    #[inline]
    pub fn arena_at(&mut self, offset: u64) -> Option<&mut Arena> {
        let hint = (offset / RUN_BYTES) as usize % HINTS;
        let mut index = usize::from(*self.hints.get(hint)?);
        if !self.arenas[index].data.contains(&offset) {
            index = self.find(offset)?;
            self.hints[hint] = index as u16;
        }
        Some(&mut self.arenas[index])
    }

    /// The same, if a block has had that page.
    #[inline]
    pub fn used_arena_at(&mut self, offset: u64) -> Option<&mut Arena> {
        self.arena_at(offset).filter(|arena| offset < arena.used_end)
    }

    /// The same, for a read or a write. One beyond those pages goes through the load's try, so no later block may reach its page.
    #[inline]
    pub fn arena_to_access(&mut self, offset: u64) -> Option<&mut Arena> {
        if self.fresh.contains(&offset) && self.used_arena_at(offset).is_none() {
            self.fresh.end = offset / PAGE * PAGE;
        }
        self.used_arena_at(offset)
    }

    /// What blocks have had of the arena that starts there.
    pub fn used_part(&self, start: u64) -> Bytes {
        start..self.find(start).map_or(start, |index| self.arenas[index].used_end)
    }

    pub fn reserved_bytes(&self) -> u64 {
        self.arenas.iter().map(|arena| len_of(&arena.data)).sum()
    }

    /// From the least that holds `len` bytes to the most that is wanted. Arenas grow, so that a load has few.
    pub fn next_arena_bytes(&self, len: u64) -> RangeInclusive<u64> {
        let bound = self.short_bytes.filter(|_| !self.arenas.len().is_multiple_of(ARENAS_PER_SEARCH));
        let least = len.next_multiple_of(RUN_BYTES);
        least..=bound.unwrap_or(self.wanted_bytes(len)).max(least)
    }

    fn wanted_bytes(&self, len: u64) -> u64 {
        (self.reserved_bytes() / 2).max(FIRST_ARENA_BYTES).max(len).next_multiple_of(RUN_BYTES)
    }

    /// It was reserved for a block of `len` bytes.
    pub fn add(&mut self, arena: Arena, len: u64) {
        self.short_bytes = Some(len_of(&arena.data)).filter(|&bytes| bytes < self.wanted_bytes(len));
        self.fresh = arena.data.clone();
        self.hints.resize(HINTS, 0);
        let index = self.arenas.partition_point(|other| other.data.start < arena.data.start);
        self.arenas.insert(index, arena);
    }

    /// `len` is rounded as the heap does. None if another arena is needed.
    pub fn alloc(&mut self, len: u64) -> Option<u64> {
        let start = self.freed.get_mut(&len).and_then(Vec::pop).or_else(|| self.take_fresh(len))?;
        self.arena_at(start)?.enter(start..start + len);
        Some(start)
    }

    fn take_fresh(&mut self, len: u64) -> Option<u64> {
        let mut start = self.fresh.start.next_multiple_of(preferred_alignment(len));
        if len <= CELL && start % PAGE + len > PAGE {
            start = start.next_multiple_of(PAGE);
        }
        if start + len > self.fresh.end {
            return None;
        }
        self.fresh.start = start + len;
        Some(start)
    }

    /// Returns the block's length, if one started there.
    pub fn free(&mut self, start: u64) -> Option<u64> {
        let len = len_of(&self.arena_at(start)?.release(start)?);
        self.freed.entry(len).or_default().push(start);
        Some(len)
    }
}
