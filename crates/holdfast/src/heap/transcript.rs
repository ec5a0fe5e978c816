//! The books away from any cluster, for backups.
//!
//! Where the books lie depends on the number of homes and the size of the space, so their pages mean nothing to
//! another cluster. A backup holds the [`Contents`] instead, and a restore writes new books from those.

use std::collections::BTreeMap;

use holdfast_wire::Layout;
use holdfast_wire::space::{Extent, MAX_SPACE_BYTES, PAGE_BYTES, PageNo};

use super::block::Block;
use super::books::{Books, PAGE, widen};
use super::memory::{Bytes, Memory, len_of, word};
use super::roots::{self, RootValue};
use super::survey;
use crate::{Error, Result, block_on};

/// What the books say.
#[derive(Debug, Default)]
pub(crate) struct Contents {
    pub blocks: Vec<Bytes>,
    pub roots: Vec<(Vec<u8>, RootValue)>,
}

impl Contents {
    /// A home that was forced on may have missed that a block was freed, while another has the block that took its place. The two
    /// become one, so that nothing in either is handed out again. Returns whether there were any such.
    pub fn merge_overlapping_blocks(&mut self) -> bool {
        let count = self.blocks.len();
        self.blocks.sort_unstable_by_key(|block| block.start);
        for mut block in std::mem::take(&mut self.blocks) {
            while let Some(last) = self.blocks.pop_if(|last| last.end > block.start) {
                // A long block is whole pages.
                block = widen(&(last.start.min(block.start)..last.end.max(block.end)), PAGE);
            }
            self.blocks.push(block);
        }
        self.blocks.len() < count
    }
}

/// The pages of the books. Writes to the programs' data are dropped.
#[derive(Default)]
pub(crate) struct Transcript(pub BTreeMap<PageNo, Vec<u8>>);

impl Transcript {
    pub fn is_for(page: PageNo) -> bool {
        page >= MAX_SPACE_BYTES / PAGE_BYTES as u64
    }

    pub fn put(&mut self, extent: Extent, bytes: &[u8]) {
        self.0.entry(extent.page).or_insert_with(|| vec![0; PAGE_BYTES])[extent.bytes()]
            .copy_from_slice(bytes);
    }

    pub fn contents(mut self, layout: &Layout) -> Result<Contents> {
        let books = Books::of(layout);
        let blocks = block_on(survey::blocks(books, &mut self))?;
        let mut contents = Contents { blocks, roots: block_on(roots::list(&books, &mut self))? };
        contents.merge_overlapping_blocks();
        Ok(contents)
    }

    pub fn of(contents: &Contents, layout: &Layout) -> Result<Transcript> {
        let books = Books::of(layout);
        let mut transcript = Transcript::default();
        for data in &contents.blocks {
            if data.end > books.bytes || !block_on(Block::new(books, data.clone()).take(&mut transcript))? {
                return Err(Error::Invalid(format!(
                    "there is no room for the block at offset {:#x}",
                    data.start
                )));
            }
        }
        for (name, value) in &contents.roots {
            if !block_on(roots::set(&books, &mut transcript, name, *value))? {
                return Err(Error::NoSpace("there are too many roots for so few homes".into()));
            }
        }
        Ok(transcript)
    }

    fn copy(&self, ranges: &[Bytes]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for extent in ranges.iter().flat_map(|range| Extent::split(range.start, len_of(range))) {
            let page = self.0.get(&extent.page).map_or(&[0; PAGE_BYTES][..], Vec::as_slice);
            bytes.extend_from_slice(&page[extent.bytes()]);
        }
        bytes
    }
}

impl Memory for Transcript {
    async fn read(&mut self, ranges: &[Bytes]) -> Result<Vec<u8>> {
        Ok(self.copy(ranges))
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
        for extent in Extent::split(offset, bytes.len() as u64).filter(|it| Transcript::is_for(it.page)) {
            self.put(extent, &bytes[(extent.offset() - offset) as usize..][..extent.len.into()]);
        }
        Ok(())
    }

    fn add(&mut self, offset: u64, delta: i64) -> Result<()> {
        let count = offset..offset + 8;
        self.write(offset, &word(&self.copy(&[count])).wrapping_add_signed(delta).to_le_bytes())
    }

    fn zero(&mut self, _: Bytes) -> Result<()> {
        Ok(())
    }
}
