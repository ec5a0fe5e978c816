//! Entries that were intact in a damaged last frame, but do not continue the log.
//!
//! Nothing tells whether that frame was torn or had been flushed, so they may have been acknowledged. The replica counts as whole
//! without them, or an ordinary power loss would leave groups lost. But it names them in its account, and the replica with the best
//! log does not stand while anybody has the entry that comes next in the same term. It takes that entry first.
//!
//! That is always safe. One leader's entries follow each other, so the log is still a beginning of that leader's.

use std::collections::BTreeMap;

use holdfast_wire::disk::Entry;
use holdfast_wire::ids::Position;

/// A group's loose entries, by position: one frame's worth at most. They go once a new term begins in the log.
pub type LooseEntries = BTreeMap<Position, Entry>;

#[derive(Debug, Default)]
pub(super) struct Loose {
    entries: LooseEntries,
    /// The last entry that the damaged frame may have held, until the replica has caught up.
    torn: Option<Position>,
}

impl Loose {
    pub fn new(entries: LooseEntries, torn: Option<Position>) -> Loose {
        Loose { entries, torn }
    }

    pub fn take(&mut self) -> (LooseEntries, Option<Position>) {
        (std::mem::take(&mut self.entries), self.torn.take())
    }

    pub fn torn_entry(&self) -> Position {
        self.torn.unwrap_or_default()
    }

    /// Returns whether there was one.
    pub fn forget_torn_frame(&mut self) -> bool {
        self.torn.take().is_some()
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

    /// For a damaged replica, which knows what term it needs.
    pub fn runs_from_index(&self, index: u64, most_bytes: usize) -> Vec<Entry> {
        let firsts = self.entries.keys().filter(|at| at.index == index);
        firsts.flat_map(|&first| self.run_from(first, most_bytes)).collect()
    }
}
