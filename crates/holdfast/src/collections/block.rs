//! The block that maps and queues are built from: a short header and a run of equal entries.
//!
//! A block is fetched whole, in one round trip, and only the lines that changed are written back.

use std::ops::Range;

use super::handle::{Handle, damaged};
use crate::{Addr, AsyncSection, Result};

pub(super) const HEADER_BYTES: usize = 16;
/// Where a header has [`Header::table`]. Six bytes hold any address.
pub(super) const TABLE: Range<usize> = 8..14;
/// What a header can count beside a serial. Only the index blocks of a queue with the largest values have room for more.
pub(super) const MAX_ENTRIES: usize = u8::MAX as usize;
/// Before version 4 such a block had up to 511 links. Its count's second byte is then this, which no serial is.
const LONG_COUNT: u64 = 1;

#[derive(Default)]
pub(super) struct Header {
    /// If it is above [`MAX_ENTRIES`], the block has no serial.
    pub count: u16,
    /// In a queue's index: how many index blocks lie between this one and the leaves. In a map: the salt of `table`.
    pub height: u32,
    /// In a map: the table that took this bucket's entries, or 0. In a queue's front: its [note](super::quiet). In its root: its [slots](super::slots).
    pub table: u64,
    /// In a first block: see [`super::serial`]. It has the bytes that were always zero before level 3.
    pub serial: u64,
}

impl Header {
    pub fn parse(block: &[u8]) -> Header {
        let [low, high]: [u64; 2] = bytemuck::pod_read_unaligned(&block[..HEADER_BYTES]);
        let serial = u64::from(low as u32 >> 8) | high >> 48 << 24;
        let (count, serial) =
            if serial == LONG_COUNT { (low as u16, 0) } else { ((low as u8).into(), serial) };
        Header { count, height: (low >> 32) as u32, table: high % (1 << 48), serial }
    }

    pub fn to_bytes(&self) -> [u8; HEADER_BYTES] {
        assert!(usize::from(self.count) <= MAX_ENTRIES || self.serial == 0, "the count overlaps the serial");
        let low = u64::from(self.count) | (self.serial % (1 << 24)) << 8 | u64::from(self.height) << 32;
        bytemuck::cast([low, self.table | self.serial >> 24 << 48])
    }
}

/// A private copy of a block. It may hold one entry too many, until it is split.
pub(super) struct Block {
    pub addr: Addr,
    pub height: u32,
    pub table: u64,
    serial: u64,
    entry_bytes: usize,
    entries: Vec<u8>,
    /// The whole block as the section sees it.
    stored: Vec<u8>,
}

impl Block {
    /// A block in memory that was just allocated, and so is zero.
    pub fn fresh(addr: Addr, block_bytes: usize, entry_bytes: usize) -> Block {
        Block {
            addr,
            height: 0,
            table: 0,
            serial: 0,
            entry_bytes,
            entries: Vec::new(),
            stored: vec![0; block_bytes],
        }
    }

    pub async fn load(
        section: &mut AsyncSection,
        addr: Addr,
        block_bytes: usize,
        entry_bytes: usize,
    ) -> Result<Block> {
        let mut stored = vec![0; block_bytes];
        section.read(addr, &mut stored).await?;
        if Header::parse(&stored).serial != 0 {
            return Err(damaged(addr, "has a serial where none belongs"));
        }
        Block::parse(addr, stored, entry_bytes)
    }

    /// One of `owner`'s first blocks, which must have been [checked](Handle::expect_own).
    pub fn first(owner: &Handle, addr: Addr, stored: Vec<u8>, entry_bytes: usize) -> Result<Block> {
        let block = Block::parse(addr, stored, entry_bytes)?;
        Ok(Block { serial: block.serial.max(owner.serial_to_store()), ..block })
    }

    pub fn parse(addr: Addr, stored: Vec<u8>, entry_bytes: usize) -> Result<Block> {
        let Header { count, height, table, serial } = Header::parse(&stored);
        let entries = stored[HEADER_BYTES..].get(..usize::from(count) * entry_bytes);
        let entries = entries.ok_or_else(|| damaged(addr, "counts more entries than fit"))?.to_vec();
        Ok(Block { addr, height, table, serial, entry_bytes, entries, stored })
    }

    /// For an index block below a root, which is never empty. Release 0.4.0 counted its 256th link as none, and left it alone from then on.
    pub fn undo_wrapped_count(&mut self) {
        let all = self.stored[HEADER_BYTES..].get(..(MAX_ENTRIES + 1) * self.entry_bytes);
        if self.is_empty()
            && let Some(all) =
                all.filter(|all| all[MAX_ENTRIES * self.entry_bytes..].iter().any(|&it| it != 0))
        {
            self.entries = all.to_vec();
        }
    }

    /// A new, empty block of the same form, on the same home if possible.
    pub async fn sibling(&self, section: &mut AsyncSection) -> Result<Block> {
        let addr = section.alloc(self.stored.len(), self.addr).await?;
        Ok(Block { height: self.height, ..Block::fresh(addr, self.stored.len(), self.entry_bytes) })
    }

    pub fn store(self, section: &mut AsyncSection) -> Result<()> {
        let count = u16::try_from(self.len()).expect("no block has room for so many entries");
        // A long root is an old queue's, for which the heap answers until it has a serial.
        let serial = if self.len() > MAX_ENTRIES { 0 } else { self.serial };
        let header = Header { count, height: self.height, table: self.table, serial };
        let bytes = [&header.to_bytes(), &self.entries[..]].concat();
        section.write_changes(self.addr, &self.stored[..bytes.len()], &bytes)
    }

    pub fn len(&self) -> usize {
        self.entries.len() / self.entry_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn overflows(&self) -> bool {
        HEADER_BYTES + self.entries.len() > self.stored.len() || self.len() > MAX_ENTRIES
    }

    pub fn entries(&self) -> std::slice::ChunksExact<'_, u8> {
        self.entries.chunks_exact(self.entry_bytes)
    }

    pub fn entry(&self, index: usize) -> &[u8] {
        &self.entries[index * self.entry_bytes..][..self.entry_bytes]
    }

    pub fn entry_mut(&mut self, index: usize) -> &mut [u8] {
        &mut self.entries[index * self.entry_bytes..][..self.entry_bytes]
    }

    /// Inserts the entry made of `key` and `value` before the one at `index`.
    pub fn insert(&mut self, index: usize, key: &[u8], value: &[u8]) {
        let at = index * self.entry_bytes;
        self.entries.splice(at..at, key.iter().chain(value).copied());
    }

    pub fn remove(&mut self, index: usize) {
        self.entries.drain(index * self.entry_bytes..(index + 1) * self.entry_bytes);
    }

    /// Takes out the entries from `index` on.
    pub fn split_off(&mut self, index: usize) -> Vec<u8> {
        self.entries.split_off(index * self.entry_bytes)
    }

    pub fn replace_entries(&mut self, entries: Vec<u8>) {
        self.entries = entries;
    }
}
