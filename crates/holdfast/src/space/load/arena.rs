//! An arena: whole runs that a load has reserved, and the process's copy of them.
//!
//! In the heap's books it is one block, whose marks hide the entries below them. So those entries can be saved in chunks like
//! the data. To publish the blocks, only the marks and the counts have to change, which takes a few bytes for each run.

use std::collections::{BTreeMap, BTreeSet};

use bytemuck::{Pod, Zeroable};
use holdfast_wire::space::RUN_BYTES;
use memmap2::{Advice, MmapMut, MmapOptions};
use smallvec::{SmallVec, smallvec};

use crate::heap::block::{Block, parts_of};
use crate::heap::books::{self, Books, ENTRY_BYTES, Era, GRANULE, HEADER_BYTES, PAGE};
use crate::heap::memory::{Bytes, Memory, len_of};
use crate::{Error, Result};

/// A larger arena may be one block that is hardly written, on which huge pages would waste memory.
const MAX_DENSE_BYTES: u64 = 256 << 20;
/// Advice keeps the kernel from merging a mapping with its neighbours, and a process may have only some 65,000.
const HUGE_PAGE_BYTES: u64 = 2 << 20;

pub(super) struct Arena {
    pub data: Bytes,
    /// The end of the last page that a block has had. What lies beyond is not the load's to change: a program may have placed it by hand.
    pub used_end: u64,
    bytes: MmapMut,
    /// As the books will have them, run after run.
    entries: MmapMut,
    /// A [`Run`] for each.
    runs: MmapMut,
    /// The starts of those that have entries or written pages. Only these cost time or memory.
    used_runs: BTreeSet<u64>,
    /// The end of each block of a run or more, by its start.
    long_blocks: BTreeMap<u64, u64>,
}

#[derive(Clone, Copy)]
#[repr(C)]
struct Run {
    /// What shorter blocks take of it.
    used_bytes: u32,
    /// A bit for each page that may not be zero.
    written: u16,
    /// Flags, of which zero is false.
    has_entries: u8,
    is_used: u8,
}

// SAFETY: its fields are numbers.
unsafe impl Zeroable for Run {}
// SAFETY: and they leave no gap.
unsafe impl Pod for Run {}

impl Arena {
    /// It takes memory only where it is written.
    pub fn new(data: Bytes) -> Result<Arena> {
        let zeroed = |len: u64| {
            MmapOptions::new().len(len as usize).no_reserve_swap().map_anon().map_err(|error| {
                Error::Invalid(format!(
                    "this process has no memory for the load ({error}); split it into smaller ones"
                ))
            })
        };
        let bytes = zeroed(len_of(&data))?;
        if (HUGE_PAGE_BYTES..=MAX_DENSE_BYTES).contains(&len_of(&data)) {
            let _ = bytes.advise(Advice::HugePage);
        }
        Ok(Arena {
            bytes,
            entries: zeroed(len_of(&data) / GRANULE * ENTRY_BYTES)?,
            runs: zeroed(len_of(&data) / RUN_BYTES * size_of::<Run>() as u64)?,
            used_runs: BTreeSet::new(),
            long_blocks: BTreeMap::new(),
            used_end: data.start,
            data,
        })
    }

    #[inline]
    pub fn read(&self, offset: u64, into: &mut [u8]) {
        copy(&self.bytes[(offset - self.data.start) as usize..][..into.len()], into);
    }

    #[inline]
    pub fn write(&mut self, offset: u64, from: &[u8]) {
        copy(from, &mut self.bytes[(offset - self.data.start) as usize..][..from.len()]);
        self.run_at(offset).written |= page_bit(offset);
        for page in offset / PAGE + 1..(offset + from.len() as u64).div_ceil(PAGE) {
            self.run_at(page * PAGE).written |= page_bit(page * PAGE);
            self.used_end = self.used_end.max((page + 1) * PAGE);
        }
    }

    pub fn page_at(&self, offset: u64) -> *const u8 {
        self.bytes[(offset / PAGE * PAGE - self.data.start) as usize..].as_ptr()
    }

    #[inline]
    fn run_at(&mut self, offset: u64) -> &mut Run {
        let runs: &mut [Run] = bytemuck::cast_slice_mut(&mut self.runs);
        let run = &mut runs[((offset - self.data.start) / RUN_BYTES) as usize];
        if run.is_used == 0 {
            run.is_used = 1;
            self.used_runs.insert(offset / RUN_BYTES * RUN_BYTES);
        }
        run
    }

    /// Those that `data` touches, each with its start.
    fn used_runs_in(&self, data: &Bytes) -> impl Iterator<Item = (u64, Run)> {
        let runs: &[Run] = bytemuck::cast_slice(&self.runs);
        let starts = self.used_runs.range(data.start / RUN_BYTES * RUN_BYTES..data.end);
        starts.map(|&start| (start, runs[((start - self.data.start) / RUN_BYTES) as usize]))
    }

    fn entry_index(&self, offset: u64) -> usize {
        ((offset - self.data.start) / GRANULE * ENTRY_BYTES) as usize
    }

    fn entries_mut(&mut self, data: &Bytes) -> &mut [u8] {
        self.run_at(data.start).has_entries = 1;
        let range = self.entry_index(data.start)..self.entry_index(data.end);
        &mut self.entries[range]
    }

    /// The block's memory must be free, and is then zero.
    pub fn enter(&mut self, block: Bytes) {
        self.used_end = self.used_end.max(block.end.next_multiple_of(PAGE));
        let is_long = len_of(&block) >= RUN_BYTES;
        for part in parts_of(&block) {
            books::fill_inside(self.entries_mut(&part));
            self.run_at(part.start).used_bytes += if is_long { 0 } else { len_of(&part) as u32 };
        }
        let header = books::header(len_of(&block), Era::New);
        self.entries_mut(&block)[..header.len()].copy_from_slice(&header);
        if is_long {
            self.long_blocks.insert(block.start, block.end);
        }
    }

    /// Strikes out and zeroes the block that starts there, if one does, and returns it.
    pub fn release(&mut self, start: u64) -> Option<Bytes> {
        let block = self.block_from(start)?;
        let is_long = self.long_blocks.remove(&start).is_some();
        for part in parts_of(&block) {
            self.entries_mut(&part).fill(0);
            self.run_at(part.start).used_bytes -= if is_long { 0 } else { len_of(&part) as u32 };
        }
        self.entries_mut(&block)[..books::header(len_of(&block), Era::Old).len()].fill(0);
        let step = len_of(&block).min(PAGE);
        let written: SmallVec<[u64; 4]> = match step {
            PAGE => self
                .used_runs_in(&block)
                .flat_map(written_pages)
                .filter(|page| block.contains(page))
                .collect(),
            _ => smallvec![block.start],
        };
        for at in written {
            self.bytes[(at - self.data.start) as usize..][..step as usize].fill(0);
        }
        Some(block)
    }

    fn block_from(&self, start: u64) -> Option<Bytes> {
        let len = books::block_len(&self.entries[self.entry_index(start)..])?;
        start.is_multiple_of(GRANULE).then_some(start..start + len)
    }

    pub fn block_at(&self, offset: u64) -> Option<Bytes> {
        let long = self.long_blocks.range(..=offset).next_back().map(|(&start, &end)| start..end);
        let short = || {
            let granules = offset.saturating_sub(RUN_BYTES).max(self.data.start) / GRANULE..=offset / GRANULE;
            granules.rev().find_map(|granule| self.block_from(granule * GRANULE))
        };
        let holds_it = |block: &Bytes| block.contains(&offset);
        long.filter(holds_it).or_else(short).filter(holds_it)
    }

    /// What the homes lack, by offset, in pieces of two pages at most. The arena's own header is left alone.
    pub fn pieces(&self, books: Books) -> Vec<(u64, &[u8])> {
        let mut pieces = Vec::new();
        for (start, run) in self.used_runs_in(&self.data) {
            for page in written_pages((start, run)) {
                pieces.push((page, &self.bytes[(page - self.data.start) as usize..][..PAGE as usize]));
            }
            if run.has_entries != 0 {
                let skipped = if start == self.data.start { HEADER_BYTES } else { 0 };
                let entries =
                    &self.entries[self.entry_index(start) + skipped..self.entry_index(start + RUN_BYTES)];
                // A home takes zeros that are written to a page's entries for a free there.
                let last = entries.iter().rposition(|&byte| byte != 0);
                let len = last.map_or(0, |last| (last + 1).next_multiple_of(ENTRY_BYTES as usize));
                pieces.push((books.entry_at(start) + skipped as u64, &entries[..len]));
            }
        }
        pieces.retain(|(_, bytes)| bytes.iter().any(|&byte| byte != 0));
        pieces
    }

    /// Replaces the arena by its blocks in the books, once its pieces are saved.
    pub fn dissolve(&self, books: Books, memory: &mut impl Memory) -> Result<()> {
        Block::new(books, self.data.clone()).record_in_trees(memory, false)?;
        memory.write(books.entry_at(self.data.start), &self.entries[..HEADER_BYTES])?;
        for (&start, &end) in &self.long_blocks {
            Block::new(books, start..end).record_in_trees(memory, true)?;
        }
        for (start, run) in self.used_runs_in(&self.data).filter(|(_, run)| run.used_bytes > 0) {
            books.counts_above(start).try_for_each(|count| memory.add(count, run.used_bytes.into()))?;
        }
        Ok(())
    }
}

fn written_pages((start, run): (u64, Run)) -> impl Iterator<Item = u64> {
    (start..start + RUN_BYTES).step_by(PAGE as usize).filter(move |&page| run.written & page_bit(page) != 0)
}

#[inline]
fn page_bit(offset: u64) -> u16 {
    1 << (offset % RUN_BYTES / PAGE)
}

/// Most accesses are of one word, which needs no call.
#[inline]
fn copy(from: &[u8], into: &mut [u8]) {
    match (<&[u8; 8]>::try_from(from), <&mut [u8; 8]>::try_from(&mut *into)) {
        (Ok(from), Ok(into)) => *into = *from,
        _ => into.copy_from_slice(from),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_arenas_share_their_mappings() {
        const ARENAS: u64 = 10_000;
        let mappings = || std::fs::read_to_string("/proc/self/maps").unwrap().lines().count() as u64;
        let before = mappings();
        let _arenas = Vec::from_iter(
            (0..ARENAS).map(|nth| Arena::new(nth * RUN_BYTES..(nth + 1) * RUN_BYTES).unwrap()),
        );
        assert!(mappings() < before + ARENAS, "{} more mappings", mappings() - before);
    }
}
