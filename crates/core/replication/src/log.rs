//! The part of a group's log that is kept in memory. The disk's copy is read only at a restart.

use std::collections::VecDeque;

use bytes::Bytes;
use holdfast_wire::disk::Entry;
use holdfast_wire::ids::Position;

/// What an entry costs beyond its data.
const ENTRY_OVERHEAD_BYTES: usize = 96;

#[derive(Clone, Debug, Default)]
pub struct Log {
    /// The last entry that is no longer kept.
    base: Position,
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Log {
    #[inline]
    pub fn reset(&mut self, base: Position) {
        self.base = base;
        self.entries.clear();
        self.bytes = 0;
    }

    #[inline]
    pub fn base(&self) -> Position {
        self.base
    }

    #[inline]
    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |entry| entry.at)
    }

    #[inline]
    pub fn position(&self, index: u64) -> Option<Position> {
        if index == self.base.index {
            return Some(self.base);
        }
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize).map(|entry| entry.at)
    }

    /// The entries kept that follow `index`.
    #[inline]
    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        let skipped = index.saturating_sub(self.base.index) as usize;
        self.entries.range(skipped.min(self.entries.len())..)
    }

    /// Adds an entry, replacing any from its index on.
    pub fn put(&mut self, entry: Entry) {
        assert!((self.base.index + 1..=self.last().index + 1).contains(&entry.at.index), "a gap in the log");
        while self.last().index >= entry.at.index {
            self.bytes -= self.entries.pop_back().as_ref().map_or(0, size_of_entry);
        }
        self.bytes += size_of_entry(&entry);
        self.entries.push_back(entry);
    }

    /// Takes back the entries up to its base, from a log that has that entry.
    pub fn prepend(&mut self, earlier: &Log) {
        let count = (self.base.index - earlier.base.index) as usize;
        for entry in earlier.entries.range(..count).rev() {
            self.bytes += size_of_entry(entry);
            self.entries.push_front(entry.clone());
        }
        self.base = earlier.base;
    }

    /// Drops the entries up to `unwanted`, and further ones while over budget, but none after `limit`.
    pub fn trim(&mut self, unwanted: u64, limit: u64, budget_bytes: usize) {
        while let Some(entry) = self.entries.front()
            && entry.at.index <= limit
            && (entry.at.index <= unwanted || self.bytes > budget_bytes)
        {
            self.base = entry.at;
            self.bytes -= size_of_entry(entry);
            self.entries.pop_front();
        }
    }
}

/// For an entry that was whole when it came. The disk has it as it was, so a restart cures this.
pub fn stop_if_spoilt(entry: &Entry) {
    assert!(
        !entry.is_spoilt(),
        "an entry has changed in memory, so this node stops. Test this machine's memory"
    );
}

/// The commands of an entry that is about to be applied. Stops the node if they have changed in its memory.
pub fn checked_commands(entry: &Entry) -> Bytes {
    stop_if_spoilt(entry);
    entry.commands()
}

fn size_of_entry(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD_BYTES
}
