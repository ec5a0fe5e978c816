//! Times storage alone: writes GIB of checkpoints and GIB of log into an empty DIR, then replays them.
//!
//!     cargo run --release -p holdfast-storage --example restart -- DIR GIB

use std::path::PathBuf;
use std::time::Instant;

use bytes::Bytes;
use holdfast_storage::{Config, Identity, RealDisk, Storage};
use holdfast_wire::GroupId;
use holdfast_wire::disk::{DiskOp, Entry, Members, Record, Remains, Replay};
use holdfast_wire::ids::Position;

const GROUPS: u32 = 4;
const CHUNK_BYTES: u64 = 1 << 20;
const ENTRY_BYTES: u64 = 4000;
const ENTRIES_PER_FLUSH: u64 = 32;

struct Count(u64);

impl Replay for Count {
    fn record(&mut self, record: Record) {
        if let Record::Entry { entry, .. } = record {
            self.0 += entry.data.len() as u64;
        }
    }

    fn chunk(&mut self, _: GroupId, bytes: Bytes) {
        self.0 += bytes.len() as u64;
    }

    fn checkpoint_damaged(&mut self, group: GroupId) {
        panic!("the checkpoint of {group} is damaged");
    }

    fn pages_lost(&mut self, group: GroupId, _: Vec<u64>) {
        self.checkpoint_damaged(group);
    }

    fn set_aside(&mut self, group: GroupId, _: Remains) {
        panic!("{group} is damaged");
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let (Some(dir), Some(gib)) = (arguments.next().map(PathBuf::from), arguments.next()) else {
        return Err("usage: restart DIR GIB".into());
    };
    let bytes = gib.parse::<u64>()? << 30;
    let identity = Identity { cluster: 0, node: 0 };
    let open = |count: &mut Count| Storage::open(RealDisk::open(&dir)?, identity, Config::default(), count);
    let mut began = Instant::now();
    let mut report =
        |what: &str| println!("{what}: {:.3?}", std::mem::replace(&mut began, Instant::now()).elapsed());
    let noise: Bytes = (0..CHUNK_BYTES).map(|_| rand::random::<u8>()).collect();

    let mut storage = open(&mut Count(0))?;
    storage.run(Default::default())?;
    report("first start");

    let mut batches = 1..;
    for (home, batch) in (0..GROUPS).zip(&mut batches) {
        let file = home.into();
        for _ in 0..bytes / u64::from(GROUPS) / CHUNK_BYTES {
            storage.submit(DiskOp::Chunk { file, bytes: noise.clone() })?;
        }
        report("a checkpoint's chunks");
        storage.submit(DiskOp::Seal { file })?;
        report("its seal");
        let (at, members) = (Position::default(), Members::default());
        let records = vec![Record::Base {
            group: GroupId::Home(home),
            file: Some(file),
            at,
            members: Box::new(members),
        }];
        storage.submit(DiskOp::Append { batch, records })?;
    }
    for batch in batches.take((bytes / ENTRY_BYTES / ENTRIES_PER_FLUSH) as usize) {
        let entry =
            Entry { at: Position::default(), reconfigures: false, data: noise.slice(..ENTRY_BYTES as usize) };
        let record = Record::Entry { group: GroupId::Home(batch as u32 % GROUPS), entry };
        storage.submit(DiskOp::Append { batch, records: vec![record; ENTRIES_PER_FLUSH as usize] })?;
        storage.run(Default::default())?;
    }
    report("the log");
    println!("{:#?}", storage.meter.usage());

    drop(storage);
    let mut count = Count(0);
    open(&mut count)?;
    report(&format!("a replay of {} MiB", count.0 >> 20));
    Ok(())
}
