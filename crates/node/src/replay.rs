//! A start on two threads: one reads and checks the directory, while the caller's applies what was read.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};

use bytes::Bytes;
use holdfast_wire::GroupId;
use holdfast_wire::comparison::Divergence;
use holdfast_wire::disk::{Entry, FileId, LentDisk, Record, Remains, Replay};
use holdfast_wire::space::PageNo;

/// Steps are handed over in parcels of about this size. The parcels in between outlast one read of the disk.
const PARCEL_BYTES: usize = 1 << 20;
const PARCELS_IN_BETWEEN: usize = 4;
/// What a step takes beside its data, at most.
const STEP_BYTES: usize = 256;

type Step = Box<dyn FnOnce(&mut dyn Replay) + Send>;

/// Runs `read` on a thread of its own. All that it replays reaches `into`, in order, before this returns.
pub(crate) fn read_ahead<T: Send>(
    into: &mut dyn Replay,
    read_bytes: &AtomicU64,
    read: impl FnOnce(&mut dyn Replay) -> T + Send,
) -> std::io::Result<T> {
    std::thread::scope(|scope| {
        let (sender, parcels) = sync_channel(PARCELS_IN_BETWEEN);
        let reader = std::thread::Builder::new().name("replay".into()).spawn_scoped(scope, || {
            let mut relay = Relay { sender, parcel: Vec::new(), parcel_bytes: 0, read_bytes };
            let result = read(&mut relay);
            relay.hand_over();
            result
        })?;
        parcels.into_iter().flatten().for_each(|step| step(into));
        Ok(reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

struct Relay<'a> {
    sender: SyncSender<Vec<Step>>,
    parcel: Vec<Step>,
    parcel_bytes: usize,
    read_bytes: &'a AtomicU64,
}

impl Relay<'_> {
    fn pass(&mut self, data_bytes: usize, step: impl FnOnce(&mut dyn Replay) + Send + 'static) {
        self.parcel.push(Box::new(step));
        self.parcel_bytes += STEP_BYTES + data_bytes;
        if self.parcel_bytes >= PARCEL_BYTES {
            self.hand_over();
        }
    }

    /// A large parcel is followed by empty ones, so that it counts for its size.
    fn hand_over(&mut self) {
        self.read_bytes.fetch_add(self.parcel_bytes as u64, Ordering::Relaxed);
        let weight = std::mem::take(&mut self.parcel_bytes) / PARCEL_BYTES;
        for _ in 0..weight.max(1) {
            // The other end is gone only if it has panicked.
            let _ = self.sender.send(std::mem::take(&mut self.parcel));
        }
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would keep something from the node")]
impl Replay for Relay<'_> {
    fn lend_disk(&mut self, disk: LentDisk) {
        self.pass(0, move |into| into.lend_disk(disk));
    }

    fn end_is_unknown(&mut self) {
        self.pass(0, |into| into.end_is_unknown());
    }

    fn may_hide_entries(&mut self) {
        self.pass(0, |into| into.may_hide_entries());
    }

    fn record(&mut self, record: Record) {
        let data_bytes = if let Record::Entry { entry, .. } = &record { entry.data.len() } else { 0 };
        self.pass(data_bytes, |into| into.record(record));
    }

    fn halted(&mut self, group: GroupId, divergence: Divergence) {
        self.pass(0, move |into| into.halted(group, divergence));
    }

    fn is_spoilt(&self, entry: &Entry) -> bool {
        entry.is_spoilt()
    }

    fn loose_entry(&mut self, group: GroupId, entry: Entry) {
        self.pass(entry.data.len(), move |into| into.loose_entry(group, entry));
    }

    fn chunk(&mut self, group: GroupId, bytes: Bytes) {
        self.pass(bytes.len(), move |into| into.chunk(group, bytes));
    }

    fn stored_chunk(&mut self, group: GroupId, file: FileId, offset: u64, bytes: Bytes) {
        self.pass(bytes.len(), move |into| into.stored_chunk(group, file, offset, bytes));
    }

    fn pages_lost(&mut self, group: GroupId, pages: Vec<PageNo>) {
        self.pass(size_of_val(&pages[..]), move |into| into.pages_lost(group, pages));
    }

    fn checkpoint_damaged(&mut self, group: GroupId) {
        self.pass(0, move |into| into.checkpoint_damaged(group));
    }

    fn deferred(&mut self, group: GroupId, remains: Remains) {
        self.pass(0, move |into| into.deferred(group, remains));
    }

    fn set_aside(&mut self, group: GroupId, remains: Remains) {
        self.pass(0, move |into| into.set_aside(group, remains));
    }
}
