//! The last resort for a lost page: its piece in a peer's checkpoint that is otherwise of no use, such as one that was cut short.
//!
//! That peer cannot tell whether the page changed later, since it has lost the rest of the file. But this replica's own checkpoint has the
//! checksum of each run that it has lost, and any bytes with that checksum are the run. They are put beside the file, and the node starts
//! again, so that all later changes are made to them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use holdfast_wire::checksum;
use holdfast_wire::disk::{DiskOp, FileId, LostRun, spare_parts_of};
use holdfast_wire::space::PageNo;

use crate::host::DiskQueue;

/// They must fit one message.
pub(super) const MOST_RUNS: usize = 128;

#[derive(Default)]
pub(super) struct Spares {
    /// By checksum. None until a peer has sent it.
    runs: BTreeMap<u64, Option<Bytes>>,
    /// Where they are being written.
    pub file: Option<FileId>,
}

impl Spares {
    /// The checksums to ask for. None unless those runs would bring back all the `lost` pages.
    pub fn want(&mut self, runs: &[LostRun], lost: &BTreeSet<PageNo>) -> Option<Vec<u64>> {
        let needed =
            Vec::from_iter(runs.iter().filter(|run| run.pages.iter().any(|page| lost.contains(page))));
        let covered = BTreeSet::from_iter(needed.iter().flat_map(|run| run.pages.iter().copied()));
        if lost.is_empty() || needed.len() > MOST_RUNS || !lost.is_subset(&covered) {
            self.runs.clear();
            return None;
        }
        let mut before = std::mem::take(&mut self.runs);
        self.runs = needed.iter().map(|run| (run.sum, before.remove(&run.sum).flatten())).collect();
        Some(self.runs.keys().copied().collect())
    }

    /// Writes them all beside the `checkpoint`, once the last has come.
    pub fn take(&mut self, pieces: Vec<Bytes>, checkpoint: FileId, disk: &mut DiskQueue) {
        for piece in pieces {
            self.runs.entry(checksum::sum(&piece)).and_modify(|run| *run = Some(piece));
        }
        if self.file.is_none() && !self.runs.is_empty() && self.runs.values().all(Option::is_some) {
            let file = *self.file.insert(spare_parts_of(checkpoint));
            self.runs
                .values()
                .flatten()
                .for_each(|bytes| disk.submit(DiskOp::Chunk { file, bytes: bytes.clone() }));
            disk.submit(DiskOp::Seal { file });
        }
    }
}
