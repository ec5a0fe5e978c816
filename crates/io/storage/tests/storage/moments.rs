//! A disk that has room for its data is never called full, at whatever moment the keeper looks, and however slow the other threads are.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use holdfast_storage::disk::File;
use holdfast_storage::{Checkpoints, Config, Disk, Keeper, Log, MemoryDisk, Neighbours, RealDisk, Storage};
use holdfast_wire::GroupId;
use holdfast_wire::disk::{DiskEvent, DiskOp, Entry, Record};
use holdfast_wire::ids::Position;
use holdfast_wire::room::{Demand, Size};

use crate::harness::{Collected, IDENTITY};

const GROUP: GroupId = GroupId::Home(0);
const CHUNK_BYTES: usize = 16 << 10;
const CHUNKS: u64 = 12;
const DATA_BYTES: u64 = CHUNKS * CHUNK_BYTES as u64;

/// One file system, of twice its nodes' data if there are three.
struct Device {
    folder: tempfile::TempDir,
    directories: Vec<MemoryDisk>,
    /// Of files that are deleted, but whose room is not back: the scrubber has them open, or the kernel is still at it.
    lingering_bytes: AtomicU64,
    now_ms: AtomicU64,
}

impl Device {
    fn with_nodes<const N: usize>() -> (Arc<Device>, [Node; N]) {
        let device = Arc::new(Device {
            folder: tempfile::tempdir().unwrap(),
            directories: (0..N).map(|_| MemoryDisk::new(0)).collect(),
            lingering_bytes: AtomicU64::new(0),
            now_ms: AtomicU64::new(0),
        });
        let nodes = std::array::from_fn(|nth| Node::start(&device, nth));
        (device, nodes)
    }

    fn free_bytes(&self) -> u64 {
        let used_bytes: u64 = self.directories.iter().map(MemoryDisk::used_bytes).sum();
        (6 * DATA_BYTES).saturating_sub(used_bytes + self.lingering_bytes.load(Relaxed))
    }

    fn pass(&self, ms: u64) {
        self.now_ms.fetch_add(ms, Relaxed);
    }
}

/// A keeper, and what it has said.
#[derive(Default)]
struct Housekeeping {
    keeper: Option<Keeper>,
    was_low: bool,
    is_asking: bool,
}

#[derive(Clone)]
struct Directory {
    device: Arc<Device>,
    files: MemoryDisk,
    /// Only for its notes and its turn.
    real: Arc<RealDisk>,
    housekeeping: Arc<Mutex<Housekeeping>>,
}

impl Directory {
    /// Does nothing if it is the keeper itself that is using the disk.
    fn tend(&self) {
        let Ok(mut housekeeping) = self.housekeeping.try_lock() else { return };
        let Some(keeper) = &mut housekeeping.keeper else { return };
        for event in keeper.tend(Duration::from_millis(self.device.now_ms.load(Relaxed))).unwrap() {
            housekeeping.was_low |= event == DiskEvent::Room { low: true };
            housekeeping.is_asking |= matches!(event, DiskEvent::CheckpointWanted { .. });
        }
    }

    fn watch(&self, file: Box<dyn File>) -> Box<dyn File> {
        Box::new(Watched { file, directory: self.clone() })
    }

    fn share_room(&self) {
        self.files.set_capacity(self.files.used_bytes() + self.device.free_bytes());
    }
}

impl Disk for Directory {
    fn block_bytes(&self) -> u64 {
        self.files.block_bytes()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.files.list()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.files.create(name).map(|file| self.watch(file))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.files.open(name).map(|file| self.watch(file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.files.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files.remove(name)
    }

    fn flush_names(&self) -> io::Result<()> {
        self.files.flush_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.device.free_bytes())
    }

    fn neighbours(&self) -> Option<&Neighbours> {
        self.real.neighbours()
    }
}

/// The keeper's thread gets to run in the middle of each flush.
struct Watched {
    file: Box<dyn File>,
    directory: Directory,
}

impl File for Watched {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(offset, buffer)
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.directory.share_room();
        self.file.write(offset, bytes)
    }

    fn allocate(&mut self, bytes: u64) -> io::Result<()> {
        self.directory.share_room();
        self.file.allocate(bytes)
    }

    fn truncate(&mut self, bytes: u64) -> io::Result<()> {
        self.file.truncate(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.directory.tend();
        self.file.flush()
    }
}

/// It holds one group, whose data is in no checkpoint at first.
struct Node {
    directory: Directory,
    log: Log,
    checkpoints: Checkpoints,
    batch: u64,
    file: u64,
}

impl Node {
    fn start(device: &Arc<Device>, nth: usize) -> Node {
        let directory = Directory {
            device: device.clone(),
            files: device.directories[nth].clone(),
            real: Arc::new(RealDisk::open(&device.folder.path().join(nth.to_string())).unwrap()),
            housekeeping: Arc::default(),
        };
        let config = Config { least_limit_bytes: 6 * DATA_BYTES, ..Config::tiny() };
        let Storage { log, checkpoints, keeper, meter, .. } =
            Storage::open(directory.clone(), IDENTITY, config, &mut Collected::default()).unwrap();
        let size = Size { now_bytes: DATA_BYTES, claimed_bytes: DATA_BYTES };
        meter.expect(Demand { groups: [(GROUP, size)].into(), ..Demand::default() });
        directory.housekeeping.lock().unwrap().keeper = Some(keeper);
        let mut node = Node { directory, log, checkpoints, batch: 0, file: 1 };
        node.log_base(None);
        node
    }

    /// Returns false if it has to wait for room.
    fn append(&mut self, record: Record) -> bool {
        self.batch += 1;
        self.log.append(self.batch, vec![record]);
        loop {
            let has_flushed = self.log.flush().unwrap().is_some();
            let is_waiting = !has_flushed && !self.log.needs_keeper();
            self.directory.tend();
            if is_waiting {
                return self.log.is_idle();
            }
        }
    }

    fn log_entry(&mut self) -> bool {
        let at = Position { term: 1, index: self.batch };
        let entry = Entry { at, reconfigures: false, data: vec![1; 2000].into() };
        self.append(Record::Entry { group: GROUP, entry })
    }

    fn log_base(&mut self, file: Option<u64>) {
        let at = Position { term: 1, index: self.batch };
        assert!(self.append(Record::Base { group: GROUP, file, at, members: Box::default() }));
    }

    fn write_chunk(&mut self) {
        let chunk = DiskOp::Chunk { file: self.file, bytes: vec![0xff; CHUNK_BYTES].into() };
        assert_eq!(
            self.checkpoints.perform(chunk).unwrap(),
            Some(DiskEvent::ChunkWritten { file: self.file })
        );
    }

    fn finish_checkpoint(&mut self) {
        self.checkpoints.perform(DiskOp::Seal { file: self.file }).unwrap();
        self.log_base(Some(self.file));
        self.file += 1;
        self.directory.housekeeping.lock().unwrap().is_asking = false;
    }

    fn checkpoint(&mut self) {
        (0..CHUNKS).for_each(|_| self.write_chunk());
        self.finish_checkpoint();
    }

    fn was_low(&self) -> bool {
        self.directory.housekeeping.lock().unwrap().was_low
    }

    fn is_asking(&self) -> bool {
        self.directory.housekeeping.lock().unwrap().is_asking
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        // It refers to the directory that holds it.
        self.directory.housekeeping.lock().unwrap().keeper = None;
    }
}

/// What the base replaces goes only after the second. The first checkpoint replaces no other, so no file shows that room is coming.
#[test]
fn between_the_two_flushes_of_a_base() {
    let (_, [mut node]) = Device::with_nodes();
    let most_entries = (0..).take_while(|_| node.log_entry()).count();
    for entries in (most_entries - 30..most_entries).step_by(3) {
        let (_, [mut node]) = Device::with_nodes();
        (0..entries).for_each(|_| assert!(node.log_entry()));
        node.checkpoint();
        assert!(!node.was_low(), "after {entries} entries, of the {most_entries} that fit");
    }
}

#[test]
fn while_a_slow_checkpoint_gets_on_but_not_once_it_has_stopped() {
    let (device, [mut node]) = Device::with_nodes();
    while node.log_entry() {}
    for _ in 0..CHUNKS {
        node.write_chunk();
        for _ in 0..10 {
            device.pass(200);
            node.directory.tend();
        }
    }
    node.finish_checkpoint();
    assert!(!node.was_low());

    while node.log_entry() {}
    node.write_chunk();
    for _ in 0..100 {
        device.pass(200);
        node.directory.tend();
    }
    assert!(node.was_low());
}

/// Three nodes whose data is checkpointed, and whose logs are then due to be trimmed.
fn crowded() -> (Arc<Device>, [Node; 3]) {
    let (device, mut nodes) = Device::with_nodes();
    nodes.iter_mut().for_each(Node::checkpoint);
    device.pass(2000);
    let log_at_all = |nodes: &mut [Node; 3]| nodes.iter_mut().for_each(|node| assert!(node.log_entry()));
    while !nodes.iter().any(Node::is_asking) {
        log_at_all(&mut nodes);
    }
    (0..4).for_each(|_| log_at_all(&mut nodes));
    (device, nodes)
}

#[test]
fn while_the_room_of_a_deleted_checkpoint_is_on_its_way_back() {
    let (device, mut nodes) = crowded();
    let first = nodes.iter_mut().find(|node| node.is_asking()).unwrap();
    first.checkpoint();
    device.lingering_bytes.store(DATA_BYTES, Relaxed);
    for _ in 0..3 {
        device.pass(200);
        nodes.iter().for_each(|node| node.directory.tend());
    }
    assert!(!nodes.iter().any(Node::was_low));
}

/// Each would find room for its checkpoint, and both would run out of it.
#[test]
fn a_turn_that_lapses_goes_to_one_neighbour() {
    let (device, nodes) = crowded();
    let (paused, waiting): (Vec<&Node>, Vec<&Node>) = nodes.iter().partition(|node| node.is_asking());
    assert_eq!(paused.len(), 1);
    for _ in 0..15 {
        device.pass(200);
        waiting.iter().for_each(|node| node.directory.tend());
    }
    assert_eq!(waiting.iter().filter(|node| node.is_asking()).count(), 1);
}
