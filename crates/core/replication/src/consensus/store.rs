//! Our [`Log`], as the library reads it.

use raft::eraftpb::{Entry as RaftEntry, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::codec;
use crate::log::{Log, stop_if_spoilt};

pub struct Store {
    pub log: Log,
    /// What the library starts from.
    pub initial: RaftState,
}

impl raft::Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<RaftEntry>> {
        if low <= self.log.base().index {
            return Err(StorageError::Compacted.into());
        }
        let mut room = max_size.into().unwrap_or(u64::MAX);
        let mut taken = Vec::new();
        for entry in self.log.after(low - 1).take((high - low) as usize) {
            if !taken.is_empty() && entry.data.len() as u64 > room {
                break;
            }
            room = room.saturating_sub(entry.data.len() as u64);
            // Only entries for a follower may be fetched later. The committed ones are not used, since the replica applies its own.
            if context.can_async() {
                stop_if_spoilt(entry);
            }
            taken.push(codec::raft_entry(entry.clone()));
        }
        Ok(taken)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let missing =
            if index < self.log.base().index { StorageError::Compacted } else { StorageError::Unavailable };
        Ok(self.log.position(index).ok_or(missing)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last().index)
    }

    /// Copies are streamed outside Raft.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::disk::Entry;
    use holdfast_wire::ids::Position;
    use raft::Storage;

    use super::*;

    /// Its followers would refuse the entry for ever.
    #[test]
    #[should_panic = "an entry has changed in memory"]
    fn a_leader_stops_rather_than_send_an_entry_that_has_changed_in_its_memory() {
        let mut data = Entry::seal(&[7; 20]).to_vec();
        data[3] ^= 1;
        let mut store = Store { log: Log::default(), initial: RaftState::default() };
        store.log.put(Entry { at: Position { term: 1, index: 1 }, reconfigures: false, data: data.into() });
        let _ = store.entries(1, 2, None, GetEntriesContext::empty(true));
    }
}
