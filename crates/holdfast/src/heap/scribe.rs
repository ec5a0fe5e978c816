//! Writing new books for blocks that come in address order, with only a few pages in memory at a time.

use std::collections::BTreeMap;

use holdfast_wire::space::RUN_BYTES;
use rustc_hash::FxHashSet;

use super::block::Block;
use super::books::{self, Books, ENTRY_BYTES, Era, GRANULE, Node, PAGE};
use super::memory::{Bytes, Memory, len_of};
use super::roots;
use super::transcript::{Roots, Sheets, Transcript};
use crate::{Error, Result, block_on};

pub(crate) struct Scribe {
    transcript: Transcript<Sheets>,
    /// The start of the run in which the last block ends.
    run: u64,
    /// What the short blocks since the last [`Scribe::enter_short_blocks`] span of that run, their entries, and their size in all.
    span: Bytes,
    entries: Vec<u8>,
    used_bytes: u64,
}

impl Scribe {
    pub fn new(books: Books) -> Scribe {
        let transcript = Transcript { books, paper: Sheets::new() };
        Scribe { transcript, run: 0, span: 0..0, entries: Vec::new(), used_bytes: 0 }
    }

    /// The pages of these roots, one slot's at a time. They share none with each other, nor with the blocks.
    pub fn root_pages(books: Books, roots: &Roots) -> impl Iterator<Item = Result<Sheets>> {
        let mut slots = BTreeMap::<u64, Vec<_>>::new();
        for root in roots {
            slots.entry(roots::neighbour(&books, &root.0)).or_default().push(root);
        }
        slots.into_values().map(move |roots| {
            let mut transcript = Transcript { books, paper: Sheets::new() };
            for (name, value) in roots {
                if !block_on(roots::set(&books, &mut transcript, name, *value))? {
                    return Err(Error::NoSpace("there are too many roots for so few homes".into()));
                }
            }
            Ok(transcript.paper)
        })
    }

    /// How many pages it holds.
    pub fn page_count(&self) -> usize {
        self.transcript.paper.len()
    }

    /// The block must lie within the space, and after all before it.
    pub fn enter(&mut self, data: Bytes, era: Era) -> Result<()> {
        let run = (data.end - 1) / RUN_BYTES * RUN_BYTES;
        if run != self.run {
            self.enter_short_blocks()?;
            self.run = run;
        }
        if data.start < run || len_of(&data) == RUN_BYTES {
            return Block::new(self.transcript.books, data).record(&mut self.transcript, Some(era));
        }
        self.span = if self.span.is_empty() { data.start } else { self.span.start }..data.end;
        let [from, to] =
            [data.start, data.end].map(|at| ((at - self.span.start) / GRANULE * ENTRY_BYTES) as usize);
        self.entries.resize(to, 0);
        books::fill_inside(&mut self.entries[from..]);
        let header = books::header(len_of(&data), era);
        self.entries[from..][..header.len()].copy_from_slice(&header);
        self.used_bytes += len_of(&data);
        Ok(())
    }

    fn enter_short_blocks(&mut self) -> Result<()> {
        let (books, span) = (self.transcript.books, std::mem::take(&mut self.span));
        if span.is_empty() {
            return Ok(());
        }
        self.transcript.write(books.entries(&span).start, &self.entries)?;
        self.entries.clear();
        let used_bytes = std::mem::take(&mut self.used_bytes) as i64;
        books.counts_above(span.start).try_for_each(|count| self.transcript.add(count, used_bytes))
    }

    /// Gives up the pages that no later block can change.
    pub fn finished_pages(&mut self) -> Sheets {
        let books = self.transcript.books;
        let entries = books.entries(&(self.run..self.run + RUN_BYTES));
        let mut open = FxHashSet::from_iter(entries.start / PAGE..entries.end / PAGE);
        for stripe in 0..books.stripes {
            let path = books.path(Node { stripe, ..books.leaf(self.run) });
            open.extend(path.map(|node| books.family(node.parent()).start / PAGE));
        }
        let pages = &mut self.transcript.paper;
        let kept = open.into_iter().filter_map(|page| pages.remove_entry(&page)).collect();
        std::mem::replace(pages, kept)
    }

    /// Gives up all its pages, after the last block.
    pub fn last_pages(mut self) -> Result<Sheets> {
        self.enter_short_blocks()?;
        Ok(self.transcript.paper)
    }
}
