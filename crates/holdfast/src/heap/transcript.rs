//! The books away from any cluster, for backups.
//!
//! Where the books lie depends on the number of homes and the size of the space, so their pages mean nothing to
//! another cluster. A backup holds the blocks and the roots instead, and a restore has a [`Scribe`](super::Scribe) write new books.

use std::collections::BTreeMap;

use holdfast_wire::space::{Extent, PAGE_BYTES, PageNo, RUN_BYTES};

use super::books::{self, Books, Era, PAGE};
use super::memory::{Bytes, Content, Memory, len_of, word};
use super::roots::{self, RootValue};
use crate::{Result, block_on};

pub(crate) type Roots = Vec<(Vec<u8>, RootValue)>;

/// What a transcript's bytes are kept on, by protocol offset.
pub(crate) trait Paper {
    /// Fills `into`, which is all zero, with what has been put there.
    fn get(&mut self, offset: u64, into: &mut [u8]);
    fn put(&mut self, offset: u64, bytes: &[u8]);
}

pub(crate) type Sheets = BTreeMap<PageNo, Vec<u8>>;

impl Paper for Sheets {
    fn get(&mut self, offset: u64, into: &mut [u8]) {
        for extent in Extent::split(offset, into.len() as u64) {
            let Some(page) = BTreeMap::get(self, &extent.page) else { continue };
            into[(extent.offset() - offset) as usize..][..extent.len.into()]
                .copy_from_slice(&page[extent.bytes()]);
        }
    }

    fn put(&mut self, offset: u64, bytes: &[u8]) {
        for extent in Extent::split(offset, bytes.len() as u64) {
            self.entry(extent.page).or_insert_with(|| vec![0; PAGE_BYTES])[extent.bytes()]
                .copy_from_slice(&bytes[(extent.offset() - offset) as usize..][..extent.len.into()]);
        }
    }
}

/// The pages of the books.
pub(crate) struct Transcript<P> {
    pub books: Books,
    pub paper: P,
}

impl<P: Paper> Transcript<P> {
    /// Gives each of these blocks, which are in address order, its era. One that a [`Merger`] has made may hold old ones.
    pub fn with_eras(&mut self, blocks: &[Bytes]) -> Vec<(Bytes, Era)> {
        let mut dated = Vec::new();
        for blocks in blocks.chunk_by(|a, b| a.start / RUN_BYTES == b.start / RUN_BYTES) {
            let first = blocks[0].start;
            let range = self.books.entries(&(first..(first + 1).next_multiple_of(RUN_BYTES)));
            let entries = self.copy(std::slice::from_ref(&range));
            dated.extend(blocks.iter().map(|block| {
                let header = &entries[(self.books.entry_at(block.start) - range.start) as usize..];
                let era = Era::of(header).filter(|_| books::block_len(header) == Some(len_of(block)));
                (block.clone(), era.unwrap_or(Era::Old))
            }));
        }
        dated
    }

    pub fn roots(&mut self) -> Result<Roots> {
        let books = self.books;
        block_on(roots::list(&books, self))
    }

    fn copy(&mut self, ranges: &[Bytes]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for range in ranges {
            let at = bytes.len();
            bytes.resize(at + len_of(range) as usize, 0);
            self.paper.get(range.start, &mut bytes[at..]);
        }
        bytes
    }
}

impl<P: Paper> Memory for Transcript<P> {
    async fn read(&mut self, ranges: &[Bytes]) -> Result<Content> {
        Ok(self.copy(ranges).into())
    }

    async fn peek(&mut self, ranges: &[Bytes]) -> Option<Vec<u8>> {
        Some(self.copy(ranges))
    }

    async fn prefetch(&mut self, _: &[Bytes]) -> Result<()> {
        Ok(())
    }

    async fn reach(&mut self, _: &[Bytes]) -> Result<bool> {
        Ok(true)
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        if self.books.border.is_of_books(offset) {
            self.paper.put(offset, bytes);
        }
        Ok(())
    }

    fn add(&mut self, offset: u64, delta: i64) -> Result<()> {
        let mut count = [0; 8];
        self.paper.get(offset, &mut count);
        self.write(offset, &word(&count).wrapping_add_signed(delta).to_le_bytes())
    }

    fn zero(&mut self, _: Bytes) -> Result<()> {
        Ok(())
    }
}

/// Makes one of blocks that overlap, so that nothing in either is handed out again.
///
/// A home that was forced on may have missed that a block was freed, while another has the block that took its place.
#[derive(Default)]
pub(crate) struct Merger {
    /// The blocks that a later one may yet change.
    held: Vec<Bytes>,
    pub has_merged: bool,
}

impl Merger {
    /// Takes the next blocks, in the order of their starts, and returns those that are settled by them.
    pub fn pass(&mut self, blocks: impl IntoIterator<Item = Bytes>) -> Vec<Bytes> {
        blocks.into_iter().for_each(|block| self.push(block));
        let open_from = self.held.last().map_or(0, |last| last.start / PAGE * PAGE);
        let open = self.held.split_off(self.held.partition_point(|block| block.end <= open_from));
        std::mem::replace(&mut self.held, open)
    }

    /// The last blocks.
    pub fn rest(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.held)
    }

    fn push(&mut self, mut block: Bytes) {
        if let Some(last) = self.held.pop_if(|last| last.end > block.start) {
            // A long block is whole pages, so it takes in what others have of its first.
            block = last.start / PAGE * PAGE..last.end.max(block.end).next_multiple_of(PAGE);
            while self.held.pop_if(|last| last.start >= block.start).is_some() {}
            if let Some(last) = self.held.last_mut() {
                last.end = last.end.min(block.start);
            }
            self.has_merged = true;
        }
        self.held.push(block);
    }
}
