//! The block that maps and queues are built from: a short header and a run of equal entries.
//!
//! A block is fetched whole, in one round trip, and only the lines that changed are written back.

use super::handle::damaged;
use crate::{Addr, AsyncSection, Result};

pub(super) const HEADER_BYTES: usize = size_of::<Header>();

crate::plain! {
    pub(super) struct Header {
        pub count: u32,
        /// In a queue's index: how many index blocks lie between this one and the leaves. In a map: the salt of `table`.
        pub height: u32,
        /// In a map: the table that took this bucket's entries, or 0. In a queue's front: its [note](super::quiet).
        pub table: u64,
    }
}

/// A private copy of a block. It may hold one entry too many, until it is split.
pub(super) struct Block {
    pub addr: Addr,
    pub height: u32,
    pub table: u64,
    entry_bytes: usize,
    entries: Vec<u8>,
    /// The whole block as the section sees it.
    stored: Vec<u8>,
}

impl Block {
    /// A block in memory that was just allocated, and so is zero.
    pub fn fresh(addr: Addr, block_bytes: usize, entry_bytes: usize) -> Block {
        Block { addr, height: 0, table: 0, entry_bytes, entries: Vec::new(), stored: vec![0; block_bytes] }
    }

    pub async fn load(
        section: &mut AsyncSection,
        addr: Addr,
        block_bytes: usize,
        entry_bytes: usize,
    ) -> Result<Block> {
        let mut stored = vec![0; block_bytes];
        section.read(addr, &mut stored).await?;
        Block::parse(addr, stored, entry_bytes)
    }

    pub fn parse(addr: Addr, stored: Vec<u8>, entry_bytes: usize) -> Result<Block> {
        let (header, body) = stored.split_at(HEADER_BYTES);
        let Header { count, height, table } = bytemuck::pod_read_unaligned(header);
        let entries = body.get(..count as usize * entry_bytes);
        let entries = entries.ok_or_else(|| damaged(addr, "counts more entries than fit"))?.to_vec();
        Ok(Block { addr, height, table, entry_bytes, entries, stored })
    }

    /// Room for reading another block of the same form.
    pub fn into_buffer(self) -> Vec<u8> {
        self.stored
    }

    /// A new, empty block of the same form, on the same home if possible.
    pub async fn sibling(&self, section: &mut AsyncSection) -> Result<Block> {
        let addr = section.alloc(self.stored.len(), self.addr).await?;
        Ok(Block { height: self.height, ..Block::fresh(addr, self.stored.len(), self.entry_bytes) })
    }

    pub fn store(self, section: &mut AsyncSection) -> Result<()> {
        let header = Header { count: self.len() as u32, height: self.height, table: self.table };
        let bytes = [bytemuck::bytes_of(&header), &self.entries].concat();
        section.write_changes(self.addr, &self.stored[..bytes.len()], &bytes)
    }

    pub fn len(&self) -> usize {
        self.entries.len() / self.entry_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether it was never written to, or has been freed.
    pub fn is_blank(&self) -> bool {
        self.stored.iter().all(|&byte| byte == 0)
    }

    pub fn overflows(&self) -> bool {
        HEADER_BYTES + self.entries.len() > self.stored.len()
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
