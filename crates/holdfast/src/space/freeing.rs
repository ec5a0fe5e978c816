//! Freeing all the blocks of a large collection in one try.
//!
//! A free clears two bytes of the heap's entries for every 16, and those count toward what a try may write. A page of entries that is
//! left empty is dropped instead, which takes a few bytes.

use std::collections::BTreeMap;

use holdfast_wire::space::LineMask;

use crate::heap::block::parts_of;
use crate::heap::books::{ENTRY_BYTES, GRANULE, PAGE};
use crate::heap::memory::{Bytes, Memory};
use crate::{Addr, AsyncSection, Result};

/// So much data has one page of entries.
const PIECE_BYTES: u64 = PAGE / ENTRY_BYTES * GRANULE;
/// Fewer are far from the limit, whatever their sizes.
const MANY_BLOCKS: usize = 512;
const PIECES_PER_STEP: usize = 1024;

impl AsyncSection {
    pub(crate) async fn free_all(&mut self, blocks: &[Addr]) -> Result<()> {
        let mut freed_bytes = BTreeMap::<u64, u64>::new();
        for &addr in blocks {
            let (start, len) = (self.books().offset_of(addr), self.free_and_measure(addr).await?);
            if blocks.len() < MANY_BLOCKS || self.is_private(start) || self.is_in_executor() {
                continue;
            }
            for part in parts_of(&(start..start + len)) {
                for piece in (part.start / PIECE_BYTES * PIECE_BYTES..part.end).step_by(PIECE_BYTES as usize)
                {
                    *freed_bytes.entry(piece).or_default() +=
                        part.end.min(piece + PIECE_BYTES) - part.start.max(piece);
                }
            }
        }
        // Others are probably using the rest of the other pieces, and would conflict with a look at them.
        freed_bytes.retain(|_, bytes| *bytes > PIECE_BYTES / 2);
        for pieces in Vec::from_iter(freed_bytes.into_keys()).chunks(PIECES_PER_STEP) {
            self.drop_empty_entries(pieces).await?;
        }
        Ok(())
    }

    async fn drop_empty_entries(&mut self, pieces: &[u64]) -> Result<()> {
        let books = self.books();
        let ranges: Vec<Bytes> =
            pieces.iter().map(|&start| books.entries(&(start..start + PIECE_BYTES))).collect();
        Memory::prefetch(self, &ranges).await?;
        let mut entries = vec![0; PAGE as usize];
        for (start, range) in pieces.iter().zip(ranges) {
            self.read_at(range.start, &mut entries).await?;
            if entries.iter().any(|&byte| byte != 0) {
                continue;
            }
            // A home finds the pages of small blocks by the writes to their entries. Those go now, also of the try's earlier frees.
            let written = self.attempt.written_lines(range.start / PAGE);
            let lines_per_page = u64::from(LineMask::BITS) * PAGE / PIECE_BYTES;
            for nth in 0..PIECE_BYTES / PAGE {
                if !(written >> (nth * lines_per_page)).is_multiple_of(1 << lines_per_page) {
                    self.zero_pages(start / PAGE + nth, 1)?;
                }
            }
            Memory::zero(self, range)?;
        }
        Ok(())
    }
}
