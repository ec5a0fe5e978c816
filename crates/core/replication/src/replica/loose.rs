//! Entries that were intact behind a log's unknown end, where nothing says what they follow.
//!
//! They may have been acknowledged, and may be the only copies. So the replica names them in its account, and the replica with the
//! best log does not stand while anybody has the entry that comes next in the same term. It takes that entry first.
//!
//! That is always safe. One leader's entries follow each other, so the log is still a beginning of that leader's.

use std::collections::BTreeMap;

use holdfast_wire::disk::Entry;
use holdfast_wire::ids::Position;

/// A group's loose entries, by position. They go once a new term begins in the log.
pub type LooseEntries = BTreeMap<Position, Entry>;

#[derive(Debug, Default)]
pub(super) struct Loose {
    entries: LooseEntries,
}

impl Loose {
    pub fn new(entries: LooseEntries) -> Loose {
        Loose { entries }
    }

    pub fn take(&mut self) -> LooseEntries {
        std::mem::take(&mut self.entries)
    }

    /// `entry` is about to join a log that ends at `last`.
    pub fn note_entry(&mut self, entry: &Entry, last: Position) {
        // It comes from a leader, whose log has all that was acknowledged.
        if entry.at.term > last.term {
            self.entries.clear();
        }
    }

    /// Those that are ahead of a log that ends at `last`.
    pub fn after(&self, last: Position) -> impl Iterator<Item = &Entry> {
        self.entries.range(last.next()..).map(|(_, entry)| entry)
    }

    /// From that one on, as many as follow each other and fit in a message.
    pub fn run_from(&self, mut next: Position, most_bytes: usize) -> Vec<Entry> {
        let mut entries = Vec::new();
        let mut bytes = 0;
        while let Some(entry) = self.entries.get(&next).filter(|_| bytes < most_bytes) {
            next = next.next();
            bytes += entry.data.len();
            entries.push(entry.clone());
        }
        entries
    }

    /// Puts its own in the place of a peer's entries, wherever it has them.
    pub fn prefer_own(&self, entries: &mut [Entry]) {
        for entry in entries {
            if let Some(own) = self.entries.get(&entry.at) {
                entry.clone_from(own);
            }
        }
    }

    /// For a damaged replica, which knows what term it needs.
    pub fn runs_from_index(&self, index: u64, most_bytes: usize) -> Vec<Entry> {
        let firsts = self.entries.keys().filter(|at| at.index == index);
        firsts.flat_map(|&first| self.run_from(first, most_bytes)).collect()
    }
}
