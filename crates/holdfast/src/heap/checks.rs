//! The checking mode: whether each of a try's writes lies within one live block.
//!
//! Writes to the blocks that the try itself has allocated or freed are judged at once. The rest are compared with the books before
//! the commit, by peeks, so that checking adds no conflicts. Only what looks wrong is then read in earnest.
//!
//! A program may place data by hand, away from the heap. So memory that no block holds is refused only in a run that the heap is
//! known to use.

use std::sync::Mutex;

use holdfast_wire::space::RUN_BYTES;
use rangemap::{RangeMap, RangeSet};

use super::books::{Books, GRANULE, each_entry, is_start, widen};
use super::memory::{Bytes, Memory, len_of, word};
use crate::lock::lock;
use crate::{Addr, Error, Result};

const RUNS_PER_PEEK: usize = 256;

/// A write that is refused, by an offset.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    Freed(u64),
    InNoBlock(u64),
    AcrossEdge(u64),
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Error {
        let (what, offset) = match fault {
            Fault::Freed(offset) => ("goes to a block that this section has freed", offset),
            Fault::InNoBlock(offset) => ("goes to a freed block, or past the end of a block", offset),
            Fault::AcrossEdge(offset) => ("goes past the end or the start of its block", offset),
        };
        let addr = Addr::at_offset(offset);
        Error::Invalid(format!("a write {what}, at {addr}. Debug builds check this, unless HOLDFAST_CHECK=0"))
    }
}

/// What a process's tries have learnt about the heap.
#[derive(Default)]
pub(crate) struct HeapRuns {
    /// The runs in which it has met a block, or the end of one.
    used: Mutex<RangeSet<u64>>,
    /// What it may have freed. A home can hear of a commit after the program does, so a peek may still show these as live.
    freed: Mutex<RangeSet<u64>>,
}

impl HeapRuns {
    pub fn add(&self, block: &Bytes) {
        lock(&self.used).insert(widen(&(block.start..block.end + 1), RUN_BYTES));
    }

    fn has(&self, offset: u64) -> bool {
        lock(&self.used).contains(&offset)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// With its start, which keeps neighbours apart.
    Allocated(u64),
    Freed,
    /// In a load's arena, whose marks would pass for a block's.
    Unused,
}

/// What one try has done.
#[derive(Clone, Default)]
pub(crate) struct Checks {
    own_blocks: RangeMap<u64, Fate>,
    /// Other granules, which must be live.
    written: RangeSet<u64>,
    /// Those of them that must be in the same block as the granule before.
    joined: RangeSet<u64>,
    /// What follows the elements of the arrays that it has used, within their blocks.
    seals: RangeSet<u64>,
}

impl Checks {
    /// These bytes must lie within one live block.
    pub fn expect(&mut self, data: Bytes) -> Result<(), Fault> {
        if data.is_empty() {
            return Ok(());
        }
        if let Some(seal) = self.seals.overlapping(&data).next() {
            return Err(Fault::AcrossEdge(seal.start.max(data.start)));
        }
        match self.own_blocks.overlapping(&data).next() {
            Some((spare, Fate::Unused)) => return Err(Fault::InNoBlock(spare.start.max(data.start))),
            Some((block, Fate::Freed)) => return Err(Fault::Freed(block.start.max(data.start))),
            Some((block, _)) if data.start < block.start => return Err(Fault::AcrossEdge(block.start)),
            Some((block, _)) if data.end > block.end => return Err(Fault::AcrossEdge(block.end)),
            Some(_) => return Ok(()),
            None => {}
        }
        let granules = widen(&data, GRANULE);
        if len_of(&granules) > GRANULE {
            self.joined.insert(granules.start + GRANULE..granules.end);
        }
        self.written.insert(granules);
        Ok(())
    }

    pub fn note_alloc(&mut self, block: Bytes) -> Result<(), Fault> {
        if let Some(early) = self.written.overlapping(&block).next() {
            return Err(Fault::InNoBlock(early.start.max(block.start)));
        }
        self.own_blocks.insert(block.clone(), Fate::Allocated(block.start));
        Ok(())
    }

    /// Call with the runs of a load's new block. Data may be placed by hand in its arena's other runs.
    pub fn note_arena(&mut self, runs: Bytes) {
        for gap in Vec::from_iter(self.own_blocks.gaps(&runs)) {
            self.own_blocks.insert(gap, Fate::Unused);
        }
    }

    pub fn note_seal(&mut self, seal: Bytes) {
        self.seals.insert(seal);
    }

    pub fn forget_seals(&mut self, block: Bytes) {
        self.seals.remove(block);
    }

    pub fn note_free(&mut self, block: Bytes) -> Result<(), Fault> {
        if let Some(edge) = [block.start, block.end].into_iter().find(|edge| self.joined.contains(edge)) {
            return Err(Fault::AcrossEdge(edge));
        }
        self.forget_seals(block.clone());
        self.written.remove(block.clone());
        self.joined.remove(block.clone());
        self.own_blocks.insert(block, Fate::Freed);
        Ok(())
    }

    /// Judges the writes to older blocks. Those at a home that does not answer pass.
    pub async fn find_fault(
        &self,
        books: Books,
        runs: &HeapRuns,
        memory: &mut impl Memory,
    ) -> Result<Option<Fault>> {
        for batch in self.written_by_run().chunks(RUNS_PER_PEEK) {
            let ranges = Vec::from_iter(batch.iter().flat_map(|data| evidence(books, data)));
            let Some(peeked) = memory.peek(&ranges).await else { break };
            let mut rest = &peeked[..];
            for data in batch {
                let ranges = evidence(books, data);
                let (bytes, later) = rest.split_at(ranges.iter().map(len_of).sum::<u64>() as usize);
                rest = later;
                if self.judge(books, runs, data, bytes).is_none() && !self.may_write_freed(runs, data) {
                    continue;
                }
                if let Some(fault) = self.judge(books, runs, data, &memory.read(&ranges).await?) {
                    return Ok(Some(fault));
                }
                self.written.overlapping(data).for_each(|live| lock(&runs.freed).remove(live.clone()));
            }
        }
        for (block, fate) in self.own_blocks.iter() {
            match fate {
                Fate::Freed => lock(&runs.freed).insert(block.clone()),
                Fate::Allocated(_) => lock(&runs.freed).remove(block.clone()),
                Fate::Unused => {}
            }
        }
        Ok(None)
    }

    fn may_write_freed(&self, runs: &HeapRuns, data: &Bytes) -> bool {
        let freed = lock(&runs.freed);
        self.written.overlapping(data).any(|written| freed.overlaps(written))
    }

    /// For each run, from its first written granule to its last.
    fn written_by_run(&self) -> Vec<Bytes> {
        let mut parts: Vec<Bytes> = Vec::new();
        for data in self.written.iter() {
            for run in widen(data, RUN_BYTES).step_by(RUN_BYTES as usize) {
                let end = data.end.min(run + RUN_BYTES);
                match parts.last_mut() {
                    Some(last) if last.start >= run => last.end = end,
                    _ => parts.push(data.start.max(run)..end),
                }
            }
        }
        parts
    }

    fn judge(&self, books: Books, runs: &HeapRuns, data: &Bytes, evidence: &[u8]) -> Option<Fault> {
        let (marks, rest) = evidence.split_at(books.levels as usize);
        let (count, entries) = rest.split_at(size_of::<u64>());
        let is_covered = marks.iter().any(|&mark| mark != 0);
        if is_covered || word(count) != 0 {
            runs.add(&(data.start..data.start));
        }
        // A write that runs on from a block into an empty run is no data that was placed by hand.
        let ends_in_block = is_covered || each_entry(entries).next_back() != Some(0);
        if ends_in_block && self.joined.contains(&data.end) {
            runs.add(data);
        }
        let is_heaps = runs.has(data.start);
        let granules = data.clone().step_by(GRANULE as usize);
        granules.zip(each_entry(entries)).find_map(|(at, entry)| match entry {
            0 if is_heaps && !is_covered && self.written.contains(&at) => Some(Fault::InNoBlock(at)),
            _ if is_start(entry) && self.joined.contains(&at) => Some(Fault::AcrossEdge(at)),
            _ => None,
        })
    }
}

/// For some granules of one run: the marks above them, the run's count, and their entries.
fn evidence(books: Books, data: &Bytes) -> Vec<Bytes> {
    let leaf = books.leaf(data.start);
    let marks = books.path(leaf).map(|node| books.mark(node)).map(|mark| mark..mark + 1);
    let count = books.count(leaf);
    marks.chain([count..count + size_of::<u64>() as u64, books.entries(data)]).collect()
}
