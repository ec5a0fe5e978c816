//! Damages a sound directory in any way. A start must succeed, replay nothing that was not written, and be
//! able to go on.

#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use holdfast_storage::{Config, Disk, Identity, MemoryDisk, Storage};
use holdfast_wire::GroupId;
use holdfast_wire::disk::{DiskEvent, DiskOp, Entry, Record, Remains, Replay};
use holdfast_wire::ids::Position;

const IDENTITY: Identity = Identity { cluster: 1, node: 0 };
const GROUP: GroupId = GroupId::Root;

fn base(file: Option<u64>) -> Record {
    Record::Base { group: GROUP, file, at: Position::default(), members: Box::default() }
}

/// The `index`-th record after the base, and the `index`-th chunk.
fn entry(index: u64) -> Record {
    Record::Entry {
        group: GROUP,
        entry: Entry { at: Position { term: 1, index }, reconfigures: false, data: data(index) },
    }
}

fn data(index: u64) -> Bytes {
    // No chunk of a home begins so, and storage therefore salvages none of it.
    vec![index as u8 + 2; index as usize * 13].into()
}

static SOUND: LazyLock<MemoryDisk> = LazyLock::new(|| {
    let disk = MemoryDisk::new(0);
    let mut storage = Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut Seen::default()).unwrap();
    let chunks = (0..10).map(|index| DiskOp::Chunk { file: 1, bytes: data(index) });
    let records = [base(Some(1))].into_iter().chain((0..40).map(entry));
    let appends = (1..).zip(records).map(|(batch, record)| DiskOp::Append { batch, records: vec![record] });
    for op in chunks.chain([DiskOp::Seal { file: 1 }]).chain(appends) {
        storage.submit(op).unwrap();
        storage.run(Default::default()).unwrap();
    }
    disk
});

#[derive(Default)]
struct Seen {
    base: Option<Record>,
    chunks: u64,
    entries: u64,
    damaged: bool,
}

impl Replay for Seen {
    fn record(&mut self, record: Record) {
        if self.base.is_none() {
            self.base = Some(record);
            return;
        }
        assert!(record == entry(self.entries) && self.chunks == 10 && !self.damaged);
        self.entries += 1;
    }

    fn chunk(&mut self, _: GroupId, bytes: Bytes) {
        assert_eq!(bytes, data(self.chunks));
        self.chunks += 1;
    }

    fn checkpoint_damaged(&mut self, _: GroupId) {
        self.damaged = true;
    }

    fn pages_lost(&mut self, _: GroupId, _: Vec<u64>) {
        self.damaged = true;
    }

    fn set_aside(&mut self, _: GroupId, _: Remains) {
        self.damaged = true;
    }
}

libfuzzer_sys::fuzz_target!(|edits: Vec<(u8, u8, u16, u16)>| {
    let disk = SOUND.copy();
    let mut files = disk.list().unwrap();
    files.retain(|(name, _)| !name.starts_with("holdfast"));
    for (how, file, at, other) in edits.into_iter().take(8) {
        let (name, _) = &files[usize::from(file) % files.len()];
        match how % 6 {
            0 => drop(disk.remove(name)),
            1 => drop(disk.rename(name, &files[usize::from(other) % files.len()].0)),
            2 => disk.tamper(name, |bytes| bytes.resize(usize::from(at) % 8192, 0)),
            how => disk.tamper(name, |bytes| {
                let [at, other] = [at, other].map(|at| usize::from(at) % (bytes.len() + 1));
                match how {
                    3 => bytes[at..].iter_mut().take(other).for_each(|byte| *byte = 0),
                    4 => bytes[at..].iter_mut().take(1).for_each(|byte| *byte ^= other as u8),
                    _ => bytes.copy_within(at.max(other).., at.min(other)),
                }
            }),
        }
    }

    let mut storage = Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut Seen::default()).unwrap();
    storage.submit(DiskOp::Append { batch: 1, records: vec![base(None)] }).unwrap();
    assert!(storage.run(Default::default()).unwrap().contains(&DiskEvent::Flushed { batch: 1 }));
    let mut healed = Seen::default();
    Storage::open(disk, IDENTITY, Config::tiny(), &mut healed).unwrap();
    assert!(healed.base == Some(base(None)) && !healed.damaged);
});
