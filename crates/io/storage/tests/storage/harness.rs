//! Plays the protocol's part, and remembers what each batch should have left on the disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use holdfast_storage::{Config, Disk, Identity, Result, Storage};
use holdfast_wire::disk::{DiskEvent, DiskOp, Entry, Record, Remains, Replay};
use holdfast_wire::ids::Position;
use holdfast_wire::{GroupId, Now};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const IDENTITY: Identity = Identity { cluster: 7, node: 1 };
pub const GROUPS: [GroupId; 4] = [GroupId::Root, GroupId::Home(0), GroupId::Home(1), GroupId::Home(2)];

/// A group's last base, its chunks, and the records after it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Content {
    pub records: Vec<Record>,
    pub chunks: Vec<Bytes>,
}

pub type Contents = BTreeMap<GroupId, Content>;

/// Collects a replay, and checks the order of its calls.
#[derive(Default)]
pub struct Collected {
    pub contents: Contents,
    pub damaged: BTreeSet<GroupId>,
    pub lost_pages: Vec<u64>,
    pub remains: BTreeMap<GroupId, Remains>,
    pub end_is_unknown: bool,
    pub loose: Vec<(GroupId, Entry)>,
}

impl Collected {
    fn begun(&mut self, group: GroupId) -> &mut Content {
        assert!(!self.damaged.contains(&group), "more was said of a damaged group");
        self.contents.get_mut(&group).expect("a group begins with its base")
    }
}

impl Replay for Collected {
    fn record(&mut self, record: Record) {
        if let Record::Base { group, .. } = record {
            assert!(self.contents.insert(group, Content::default()).is_none(), "two bases");
        }
        self.begun(record.group()).records.push(record);
    }

    fn loose_entry(&mut self, group: GroupId, entry: Entry) {
        self.loose.push((group, entry));
    }

    fn chunk(&mut self, group: GroupId, bytes: Bytes) {
        let content = self.begun(group);
        assert_eq!(content.records.len(), 1, "chunks come straight after the base");
        content.chunks.push(bytes);
    }

    fn checkpoint_damaged(&mut self, group: GroupId) {
        self.begun(group);
        self.damaged.insert(group);
    }

    fn pages_lost(&mut self, group: GroupId, pages: Vec<u64>) {
        self.begun(group);
        self.lost_pages.extend(pages);
    }

    fn set_aside(&mut self, group: GroupId, remains: Remains) {
        assert!(self.contents.contains_key(&group), "a group begins with its base");
        assert!(self.remains.insert(group, remains).is_none(), "a group was set aside twice");
        self.damaged.insert(group);
    }

    fn end_is_unknown(&mut self) {
        assert!(self.contents.is_empty(), "an unknown end is said first");
        self.end_is_unknown = true;
    }
}

pub struct Driver {
    pub storage: Storage,
    pub random: SmallRng,
    now: Now,
    /// What the last flushed batch left, then what each later batch would.
    pub outcomes: VecDeque<Contents>,
    flushed: u64,
    pub damaged: BTreeSet<GroupId>,
    pub end_is_unknown: bool,
    /// The size of a checkpoint, and of a usual entry.
    pub checkpoint_bytes: usize,
    pub entry_bytes: usize,
    pub low: bool,
    pub failed_files: u64,
    /// How much log had been written each time that a checkpoint was asked for.
    pub asked_at: Vec<u64>,
}

impl Driver {
    pub fn open(disk: impl Disk + 'static, config: Config, seed: u64) -> Result<Driver> {
        let mut collected = Collected::default();
        Ok(Driver {
            storage: Storage::open(disk, IDENTITY, config, &mut collected)?,
            random: SmallRng::seed_from_u64(seed),
            now: Now::ZERO,
            outcomes: VecDeque::from([collected.contents]),
            flushed: 0,
            damaged: collected.damaged,
            end_is_unknown: collected.end_is_unknown,
            checkpoint_bytes: 3000,
            entry_bytes: 400,
            low: false,
            failed_files: 0,
            asked_at: Vec::new(),
        })
    }

    pub fn contents(&self) -> &Contents {
        self.outcomes.back().unwrap()
    }

    pub fn all_flushed(&self) -> bool {
        self.outcomes.len() == 1
    }

    fn bytes(&mut self, length: usize) -> Bytes {
        let mut bytes = vec![0; length];
        // Zeros are what a lost write most easily passes for.
        if self.random.random_bool(0.8) {
            self.random.fill(&mut bytes[..]);
        }
        bytes.into()
    }

    fn append(&mut self, records: Vec<Record>, chunks: Vec<Bytes>) -> Result<()> {
        let mut contents = self.contents().clone();
        for record in &records {
            let group = record.group();
            match record {
                Record::Base { .. } => {
                    contents.insert(group, Content { records: vec![record.clone()], chunks: chunks.clone() });
                }
                Record::Drop { .. } => drop(contents.remove(&group)),
                _ => contents.get_mut(&group).unwrap().records.push(record.clone()),
            }
        }
        let batch = self.flushed + self.outcomes.len() as u64;
        self.outcomes.push_back(contents);
        self.storage.submit(DiskOp::Append { batch, records }).map(drop)
    }

    /// Queues one batch with an entry for each of some groups.
    pub fn entries(&mut self, bytes: usize) -> Result<()> {
        let mut records = Vec::new();
        for group in self.contents().keys().copied().collect::<Vec<_>>() {
            if self.random.random_bool(0.6) {
                let at = Position { term: 1, index: self.random.random() };
                let length = self.random.random_range(0..=bytes);
                records.push(Record::Entry {
                    group,
                    entry: Entry { at, reconfigures: false, data: self.bytes(length) },
                });
                records.push(Record::State { group, term: 1, vote: None, commit: at.index, blank: false });
            }
        }
        self.append(records, Vec::new())
    }

    fn base(&mut self, group: GroupId, file: Option<u64>, chunks: Vec<Bytes>) -> Result<()> {
        let at = Position { term: 1, index: self.random.random() };
        self.append(vec![Record::Base { group, file, at, members: Box::default() }], chunks)
    }

    /// Writes a checkpoint and queues its base, unless there is no room for it.
    pub fn checkpoint(&mut self, group: GroupId) -> Result<()> {
        let file = self.random.random();
        let (mut chunks, mut left) = (Vec::new(), self.checkpoint_bytes);
        while left > 0 {
            let length = self.random.random_range(0..=left.min(self.checkpoint_bytes / 2));
            chunks.push(self.bytes(length));
            left -= length;
        }
        let ops = chunks.iter().map(|bytes| DiskOp::Chunk { file, bytes: bytes.clone() });
        let mut failed = false;
        for op in ops.chain([DiskOp::Seal { file }]) {
            let event = self.storage.submit(op)?;
            assert_eq!(event.is_none(), failed, "ops are answered until the file fails");
            failed |= event == Some(DiskEvent::FileFailed { file });
        }
        self.failed_files += u64::from(failed);
        if failed { Ok(()) } else { self.base(group, Some(file), chunks) }
    }

    pub fn checkpoint_all(&mut self) -> Result<()> {
        GROUPS.into_iter().try_for_each(|group| self.checkpoint(group))?;
        self.run()
    }

    /// Lets storage work, and gives it the checkpoints that it asks for.
    pub fn run(&mut self) -> Result<()> {
        self.now += Duration::from_millis(300);
        // Flushes are taken one by one first, so that one that precedes a failure is not overlooked.
        while let Some(event) = self.storage.log.flush()? {
            self.handle(event)?;
        }
        let events = self.storage.run(self.now)?;
        let mut wanted = None;
        for event in events {
            match event {
                DiskEvent::CheckpointWanted { .. } => wanted = Some(event),
                _ => self.handle(event)?,
            }
        }
        wanted.map_or(Ok(()), |event| self.handle(event).and_then(|()| self.run()))
    }

    fn handle(&mut self, event: DiskEvent) -> Result<()> {
        match event {
            DiskEvent::Flushed { batch } => {
                assert!(batch > self.flushed);
                self.outcomes.drain(..(batch - self.flushed) as usize);
                self.flushed = batch;
            }
            DiskEvent::CheckpointWanted { group, .. } => {
                self.asked_at.push(self.storage.meter.usage().log_written_bytes);
                self.checkpoint(group)?;
            }
            DiskEvent::Room { low } => assert_ne!(std::mem::replace(&mut self.low, low), low),
            _ => panic!("{event:?} answers nothing"),
        }
        Ok(())
    }

    /// Steady load: a batch and a flush at a time.
    pub fn load(&mut self, flushes: usize) -> Result<()> {
        (0..flushes).try_for_each(|_| self.entries(self.entry_bytes).and_then(|()| self.run()))
    }

    /// Any of the things that the protocol may do.
    pub fn wander(&mut self, steps: usize) -> Result<()> {
        for _ in 0..steps {
            let group = GROUPS[self.random.random_range(0..GROUPS.len())];
            match self.random.random_range(0..100) {
                0..50 => self.entries(self.entry_bytes)?,
                // Larger than a segment.
                50..52 => self.entries(20 * self.entry_bytes)?,
                52..58 => self.checkpoint(group)?,
                58..62 => self.base(group, None, Vec::new())?,
                62..64 => self.append(vec![Record::Drop { group }], Vec::new())?,
                64..66 => {
                    let (file, bytes) = (self.random.random(), self.bytes(100));
                    self.storage.submit(DiskOp::Chunk { file, bytes })?;
                    self.storage.submit(DiskOp::Discard { file })?;
                }
                66..68 => drop(self.storage.scrubber.step(self.now)),
                _ => self.run()?,
            }
        }
        self.run()
    }
}

pub fn names(disk: &impl Disk, prefix: &str) -> Vec<String> {
    let mut names: Vec<_> = disk.list().unwrap().into_iter().map(|(name, _)| name).collect();
    names.retain(|name| name.starts_with(prefix));
    names.sort();
    names
}
