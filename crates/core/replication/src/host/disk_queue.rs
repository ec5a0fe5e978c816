//! What a round has for the disk. The records of all replicas become one batch, and so one flush.

use holdfast_wire::disk::{DiskOp, Record};
use holdfast_wire::ids::GroupId;

/// Group commit: records gather in the open batch until the node cuts it.
#[derive(Debug)]
pub struct DiskQueue {
    batch: u64,
    records: Vec<Record>,
    logged_bytes: u64,
    ops: Vec<DiskOp>,
}

impl DiskQueue {
    pub(super) fn new() -> DiskQueue {
        DiskQueue { batch: 1, records: Vec::new(), logged_bytes: 0, ops: Vec::new() }
    }

    /// The number of the open batch, which the next record joins.
    #[inline]
    pub fn batch(&self) -> u64 {
        self.batch
    }

    /// How many records the open batch has.
    #[inline]
    pub fn open_records(&self) -> usize {
        self.records.len()
    }

    /// The size of its entries.
    #[inline]
    pub fn open_bytes(&self) -> usize {
        let size =
            |record: &Record| if let Record::Entry { entry, .. } = record { entry.data.len() } else { 0 };
        self.records.iter().map(size).sum()
    }

    /// The group of each record in the open batch.
    #[inline]
    pub fn open_groups(&self) -> impl Iterator<Item = GroupId> {
        self.records.iter().map(Record::group)
    }

    /// The entries of all the batches that were cut.
    #[inline]
    pub(crate) fn logged_bytes(&self) -> u64 {
        self.logged_bytes
    }

    /// Adds a record to the open batch.
    #[inline]
    pub fn log(&mut self, record: Record) {
        self.records.push(record);
    }

    /// Queues an op for the disk, ahead of the open batch.
    #[inline]
    pub fn submit(&mut self, op: DiskOp) {
        self.ops.push(op);
    }

    /// Submits the open batch, unless it is empty. Returns its number and the size of its entries.
    #[inline]
    pub fn cut_batch(&mut self) -> Option<(u64, usize)> {
        if self.records.is_empty() {
            return None;
        }
        let bytes = self.open_bytes();
        let batch = self.batch;
        self.ops.push(DiskOp::Append { batch, records: std::mem::take(&mut self.records) });
        self.logged_bytes += bytes as u64;
        self.batch += 1;
        Some((batch, bytes))
    }

    /// The ops for the driver, in the order of their submission.
    #[inline]
    pub fn drain(&mut self) -> impl Iterator<Item = DiskOp> + '_ {
        self.ops.drain(..)
    }

    /// Gives up what was submitted and not drained.
    pub fn discard(&mut self) {
        self.ops.clear();
    }
}
