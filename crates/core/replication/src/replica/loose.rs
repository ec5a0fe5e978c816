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

use super::Replica;
use crate::host::Host;
use crate::machine::StateMachine;

/// One frame's worth at most. They go once a new term begins in the log.
pub type LooseEntries = BTreeMap<Position, Entry>;

impl<M: StateMachine> Replica<M> {
    /// Those that are ahead of the log.
    pub(super) fn loose_entries(&self) -> impl Iterator<Item = &Entry> {
        self.loose.range(self.last().next()..).map(|(_, entry)| entry)
    }

    /// From that one on, as many as follow each other and fit in a message.
    pub(super) fn run_of_loose_entries(&self, mut next: Position, cx: &Host<M::Shared>) -> Vec<Entry> {
        let mut entries = Vec::new();
        let mut bytes = 0;
        while let Some(entry) = self.loose.get(&next).filter(|_| bytes < cx.settings.chunk_bytes) {
            next = next.next();
            bytes += entry.data.len();
            entries.push(entry.clone());
        }
        entries
    }

    /// For a damaged replica, which knows what term it needs.
    pub(super) fn loose_entries_from(&self, index: u64, cx: &Host<M::Shared>) -> Vec<Entry> {
        let firsts = self.loose.keys().filter(|at| at.index == index);
        firsts.flat_map(|&first| self.run_of_loose_entries(first, cx)).collect()
    }

    pub(super) fn take_loose_entries(&mut self, entries: Vec<Entry>, cx: &mut Host<M::Shared>) {
        if !self.needs_recovery(cx) || self.needs_base {
            return;
        }
        for entry in entries {
            if entry.at == self.last().next() {
                self.raft.extend_log(entry);
            }
        }
        self.process_ready(cx);
    }
}
