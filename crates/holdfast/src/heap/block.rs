//! Entering a block in the books, and striking it out. Everything else in the heap only chooses where.
//!
//! A block of any size is some parts of runs, which have entries, and a few stretches of marked nodes. The
//! counts above both change by adds, which never conflict, so two small blocks meet only if they share a cell.

use std::ops::Range;

use holdfast_wire::space::RUN_BYTES;
use smallvec::SmallVec;

use super::books::{self, Books, COVERED, COVERED_FIRST, Era, FAN_OUT, Node, PAGE};
use super::memory::{Bytes, Content, Memory, len_of};
use crate::Result;

/// How one block appears in the books.
pub(crate) struct Block {
    books: Books,
    data: Bytes,
    /// What it takes of runs that it does not fill.
    parts: SmallVec<[Bytes; 2]>,
    /// The nodes that it fills: the first of some siblings, and how many.
    stretches: Vec<(Node, u64)>,
}

/// What a block takes of runs that it does not fill.
pub(crate) fn parts_of(data: &Bytes) -> impl Iterator<Item = Bytes> + use<> {
    let head_end = data.end.min(data.start.next_multiple_of(RUN_BYTES));
    let parts = [data.start..head_end, head_end.max(data.end / RUN_BYTES * RUN_BYTES)..data.end];
    parts.into_iter().filter(|part| !part.is_empty())
}

impl Block {
    pub fn new(books: Books, data: Bytes) -> Block {
        let runs = data.start.div_ceil(RUN_BYTES)..data.end / RUN_BYTES;
        let parts = parts_of(&data).collect();
        let mut block = Block { books, data, parts, stretches: Vec::new() };
        for run in runs.clone().take(books.stripes as usize) {
            block.cover_stripe(run % books.stripes, &runs);
        }
        block
    }

    /// Covers one stripe's share of `runs`, leaving the middle to the next level wherever whole bands fit.
    fn cover_stripe(&mut self, stripe: u64, runs: &Range<u64>) {
        let books = self.books;
        let mut nodes = books.rows_before(stripe, runs.start)..books.rows_before(stripe, runs.end);
        let mut bands = runs.start.div_ceil(books.stripes)..runs.end / books.stripes;
        for level in 0..books.levels {
            bands = bands.start.div_ceil(FAN_OUT)..bands.end / FAN_OUT;
            if bands.is_empty() || level + 1 == books.levels {
                return self.cover(level, stripe, nodes);
            }
            self.cover(level, stripe, nodes.start..bands.start * FAN_OUT);
            self.cover(level, stripe, bands.end * FAN_OUT..nodes.end);
            nodes = bands.clone();
        }
    }

    fn cover(&mut self, level: u32, stripe: u64, mut nodes: Range<u64>) {
        while !nodes.is_empty() {
            let end = nodes.end.min((nodes.start + 1).next_multiple_of(FAN_OUT));
            self.stretches.push((Node { level, stripe, index: nodes.start }, end - nodes.start));
            nodes.start = end;
        }
    }

    /// The nodes that the block uses without filling them, each with some of the bytes that it uses there.
    fn shares(&self) -> impl Iterator<Item = (Node, u64)> {
        let parts = self.parts.iter().map(|part| (self.books.leaf(part.start), len_of(part)));
        let stretches =
            self.stretches.iter().map(|&(first, n)| (first.parent(), n * first.rows() * RUN_BYTES));
        parts.chain(stretches).flat_map(|(node, bytes)| self.books.path(node).map(move |node| (node, bytes)))
    }

    /// The bytes of the books that are all zero exactly when nothing overlaps the block.
    pub fn evidence(&self) -> SmallVec<[Bytes; 6]> {
        let mut ranges = SmallVec::from_iter(self.parts.iter().map(|part| self.books.entries(part)));
        ranges.extend(self.shares().map(|(node, _)| self.books.mark(node)).map(|mark| mark..mark + 1));
        for &(first, n) in &self.stretches {
            let counts = self.books.count(first);
            let marks = self.books.mark(first);
            ranges.extend([counts..counts + n * 8, marks..marks + n]);
        }
        ranges
    }

    /// Enters the block and zeroes its memory, unless something is in the way.
    pub async fn take(&self, memory: &mut impl Memory) -> Result<bool> {
        if !self.enter(memory).await? {
            return Ok(false);
        }
        // Programs can write to memory that nobody allocated, so what `release` left cannot be trusted.
        match len_of(&self.data) {
            len if len < PAGE => memory.write(self.data.start, &[0; PAGE as usize][..len as usize])?,
            _ => memory.zero(self.data.clone())?,
        }
        Ok(true)
    }

    /// The same, but its memory stays as it is.
    pub async fn enter(&self, memory: &mut impl Memory) -> Result<bool> {
        // A hint may outlast a growth that the cluster has gone back on.
        if !self.books.holds(&self.data) || memory.read(&self.evidence()).await?.iter().any(|&byte| byte != 0)
        {
            return Ok(false);
        }
        self.record(memory, Some(Era::New)).map(|()| true)
    }

    /// Strikes out a block that is in the books, and lets the homes drop its pages. Those of a small one they find
    /// by themselves, once the last block there has gone.
    pub fn release(&self, memory: &mut impl Memory) -> Result<()> {
        self.record(memory, None)?;
        if len_of(&self.data) >= PAGE {
            memory.zero(self.data.clone())?;
        }
        Ok(())
    }

    /// Enters the block as one of this era. None strikes it out.
    pub fn record(&self, memory: &mut impl Memory, era: Option<Era>) -> Result<()> {
        let (books, taken) = (&self.books, era.is_some());
        let mut put = |offset, bytes: &mut [u8]| {
            if !taken {
                bytes.fill(0);
            }
            memory.write(offset, bytes)
        };
        for part in &self.parts {
            let range = books.entries(part);
            let mut entries = Content::from_elem(0, len_of(&range) as usize);
            books::fill_inside(&mut entries);
            put(range.start, &mut entries)?;
        }
        put(
            books.entry_at(self.data.start),
            &mut books::header(len_of(&self.data), era.unwrap_or(Era::Old)),
        )?;
        self.record_in_trees(memory, taken)
    }

    /// Changes the marks and the counts, and leaves the entries alone.
    pub fn record_in_trees(&self, memory: &mut impl Memory, taken: bool) -> Result<()> {
        let books = &self.books;
        for &(first, n) in &self.stretches {
            let mut marks = vec![if taken { COVERED } else { 0 }; n as usize];
            if taken && books.extent(first).start == self.data.start {
                marks[0] = COVERED_FIRST;
            }
            memory.write(books.mark(first), &marks)?;
        }
        let sign = if taken { 1 } else { -1 };
        self.shares().try_for_each(|(node, bytes)| memory.add(books.count(node), sign * bytes as i64))
    }
}
