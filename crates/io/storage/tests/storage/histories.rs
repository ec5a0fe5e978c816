//! Random histories of many starts on one disk, with every kind of fault in between and inside them.
//!
//! The test plays a follower, and knows each entry that it has acknowledged. At every start it demands that
//!
//! - a group that lacks such an entry does not count as whole, and admits that it may have had it
//! - each such entry that no fault has hit is still on the disk, unless an acknowledged base covers it
//! - and that it can be read back, if the disk refuses nothing.
//!
//! `HISTORIES=0..500000` runs those seeds in place of the sample. A single one tells its story.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use holdfast_storage::{Config, Disk, MemoryDisk, Result, Storage};
use holdfast_wire::disk::{DiskEvent, DiskOp, Entry, Members, Record, Remains, Replay};
use holdfast_wire::ids::Position;
use holdfast_wire::{GroupId, Now};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{IDENTITY, names};

const SAMPLE: Range<u64> = 0..3000;
/// These have failed before, and are too rare for the sample.
const REGRESSIONS: [u64; 9] = [
    160_998,
    237_527,
    1_008_078,
    1_157_731,
    2_422_212,
    1_000_117_090,
    2_000_000_930,
    2_000_018_578,
    2_000_144_320,
];
/// From this seed on, segments are also cut short. The earlier ones must keep their stories.
const FIRST_WITH_CUTS: u64 = 1_000_000_000;
/// From this one on, blocks are also zeroed, and all faults also befall the end record.
const FIRST_WITH_ZEROS: u64 = 2_000_000_000;
const THREADS: usize = 4;
const STARTS: usize = 8;
const GROUPS: [GroupId; 2] = [GroupId::Home(0), GroupId::Home(1)];
const HEADER_BYTES: usize = 24;

/// Each group has one history, which its peers can always supply.
fn position(index: u64) -> Position {
    Position { term: index.div_ceil(13), index }
}

fn label(group: usize, index: u64) -> String {
    format!("<{group}/{index:04}>")
}

fn entry(group: usize, index: u64) -> Entry {
    let padding = [0, 30, 0, 200, 10, 700, 60][(index as usize + group) % 7];
    let data = label(group, index) + &".".repeat(padding);
    Entry { at: position(index), reconfigures: false, data: data.into() }
}

/// The entries that begin in these bytes.
fn labels_in(bytes: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    bytes.windows(8).filter(|it| it[0] == b'<' && it[2] == b'/' && it[7] == b'>').filter_map(|it| {
        let text = str::from_utf8(it).ok()?;
        let group = text.get(1..2)?.parse().ok().filter(|&group| group < GROUPS.len())?;
        Some((group, text.get(3..7)?.parse().ok()?))
    })
}

fn number_of(group: GroupId) -> usize {
    GROUPS.iter().position(|&it| it == group).unwrap()
}

/// What a start says of one group.
#[derive(Debug, Default)]
struct Said {
    /// The base's index and the last entry's, if it mentions the group.
    log: Option<(u64, u64)>,
    loose: BTreeSet<u64>,
    remains: Option<Remains>,
}

#[derive(Debug, Default)]
struct Start {
    groups: [Said; 2],
    end_is_unknown: bool,
    may_hide_entries: bool,
}

impl Replay for Start {
    fn end_is_unknown(&mut self) {
        self.end_is_unknown = true;
    }

    fn may_hide_entries(&mut self) {
        self.may_hide_entries = true;
    }

    fn record(&mut self, record: Record) {
        let group = number_of(record.group());
        let log = &mut self.groups[group].log;
        match record {
            Record::Base { at, .. } => *log = Some((at.index, at.index)),
            Record::Entry { entry: found, .. } => {
                let (_, last) = log.as_mut().unwrap();
                *last += 1;
                assert_eq!(found, entry(group, *last));
            }
            _ => {}
        }
    }

    fn loose_entry(&mut self, group: GroupId, found: Entry) {
        assert_eq!(found, entry(number_of(group), found.at.index));
        self.groups[number_of(group)].loose.insert(found.at.index);
    }

    fn chunk(&mut self, _: GroupId, _: Bytes) {}

    fn pages_lost(&mut self, _: GroupId, _: Vec<u64>) {}

    fn checkpoint_damaged(&mut self, _: GroupId) {}

    fn set_aside(&mut self, group: GroupId, remains: Remains) {
        self.groups[number_of(group)].remains = Some(remains);
    }
}

/// What the node has vouched for, of one group.
#[derive(Debug, Default)]
struct Promised {
    /// The last entry.
    last: u64,
    /// The entries that no base covers and that no fault has hit.
    intact: BTreeSet<u64>,
}

/// The faults of one history. Most have only some, so that one kind does not hide another.
#[derive(Debug)]
struct Faults {
    refusals: bool,
    /// Reads begin or cease to fail in the middle of a start.
    flickers: bool,
    flips: bool,
    full: bool,
    lost_files: bool,
    cuts: bool,
    zeros: bool,
    /// No fault, but the catalogue is too large to be in every frame, as on a node with very many groups.
    crowded: bool,
}

struct History {
    disk: MemoryDisk,
    random: SmallRng,
    faults: Faults,
    promised: [Promised; 2],
    is_refusing: bool,
    has_flipped: bool,
    has_lost_a_segment: bool,
    story: Vec<String>,
}

/// One run of the node.
struct Life {
    storage: Storage,
    now: Now,
    /// The base and the last entry of each group that may log.
    logs: [Option<(u64, u64)>; 2],
    is_in_doubt: bool,
    batches: u64,
    unflushed: VecDeque<(u64, Vec<Record>)>,
}

impl Life {
    fn append(&mut self, records: Vec<Record>) {
        self.batches += 1;
        self.unflushed.push_back((self.batches, records.clone()));
        self.storage.log.append(self.batches, records);
    }
}

type Verdict = std::result::Result<(), &'static str>;

impl History {
    fn new(seed: u64) -> History {
        let mut random = SmallRng::seed_from_u64(seed);
        let [refusals, flickers, flips, full, lost_files, crowded] =
            [0.6, 0.3, 0.6, 0.4, 0.2, 0.15].map(|odds| random.random_bool(odds));
        History {
            disk: MemoryDisk::new(seed),
            random,
            faults: Faults {
                refusals,
                flickers,
                flips,
                full,
                lost_files,
                cuts: seed >= FIRST_WITH_CUTS,
                zeros: seed >= FIRST_WITH_ZEROS,
                crowded,
            },
            promised: Default::default(),
            is_refusing: false,
            has_flipped: false,
            has_lost_a_segment: false,
            story: Vec::new(),
        }
    }

    fn chance(&mut self, odds: f64) -> bool {
        self.random.random_bool(odds)
    }

    fn run(&mut self) -> Verdict {
        let mut newest_log = None;
        for _ in 0..STARTS {
            if self.chance(0.25) {
                self.disk.fail_after(self.random.random_range(0..12));
            }
            if let Some(mut life) = self.start()? {
                self.disk.mend();
                if self.chance(0.6) {
                    self.disk.fail_after(self.random.random_range(0..40));
                }
                let _stopped = self.live(&mut life);
            }
            if self.chance(0.7) {
                self.story.push("power loss".into());
                self.disk.crash();
            }
            self.disk.mend();
            newest_log = newest_log.max(self.newest_log());
            self.harm();
            // With the last of that log's files the disk has become an old or an empty one, which no storage can see.
            let newest_segment = names(&self.disk, "log").last().map(|name| name[4..].to_owned());
            if self.newest_log().max(newest_segment) < newest_log {
                return Ok(());
            }
        }
        self.disk.read_well();
        self.is_refusing = false;
        self.disk.set_capacity(u64::MAX);
        self.start()?.map(drop).ok_or("a sound disk does not start")
    }

    /// The number of the first segment, as in the names, of the last log that has begun and that has a slot left.
    fn newest_log(&self) -> Option<String> {
        let slots = names(&self.disk, "end");
        let mut logs = slots.iter().map(|name| name[4..16].to_owned());
        logs.rfind(|log| !slots.contains(&format!("end-{log}-2")))
    }

    fn start(&mut self) -> std::result::Result<Option<Life>, &'static str> {
        let mut start = Start::default();
        self.story.push(format!("files {:?}", self.disk.list().unwrap()));
        let opened = Storage::open(self.disk.clone(), IDENTITY, Config::tiny(), &mut start);
        let promised = self.promised.each_ref().map(|it| (it.intact.first(), it.intact.len(), it.last));
        self.story.push(format!("start {:?}: {start:?}\n  promised {promised:?}", opened.as_ref().err()));
        let Ok(mut storage) = opened else { return Ok(None) };
        // A base may have become durable without being acknowledged.
        for (said, promised) in start.groups.iter().zip(&mut self.promised) {
            promised.intact.retain(|&index| index > said.log.map_or(0, |(base, _)| base));
        }
        self.check_files()?;
        let mut logs = [None; 2];
        for (group, said) in start.groups.iter().enumerate() {
            self.check_claims(group, &start)?;
            self.check_reads(group, said, &mut storage)?;
            logs[group] = said.log.filter(|_| said.remains.is_none());
            // It vouches for what it has found, too.
            if let Some((_, last)) = logs[group] {
                self.promised[group].last = last.max(self.promised[group].last);
            }
        }
        Ok(Some(Life {
            storage,
            now: Now::ZERO,
            logs,
            is_in_doubt: start.end_is_unknown,
            batches: 0,
            unflushed: VecDeque::new(),
        }))
    }

    fn check_claims(&self, group: usize, start: &Start) -> Verdict {
        let said = &start.groups[group];
        let is_whole = said.log.is_some() && said.remains.is_none();
        let admitted = match (said.log, &said.remains) {
            (_, Some(remains)) => remains.may_have_held.index,
            (Some((_, last)), None) => last,
            (None, None) if start.may_hide_entries => u64::MAX,
            (None, None) => 0,
        };
        if admitted >= self.promised[group].last {
            return Ok(());
        }
        Err(if is_whole { "whole without an entry" } else { "an entry is denied" })
    }

    fn check_files(&self) -> Verdict {
        let files: Vec<_> = names(&self.disk, "log").iter().map(|name| self.disk.peek(name)).collect();
        let found: BTreeSet<_> = files.iter().flat_map(|bytes| labels_in(bytes)).collect();
        let is_kept =
            |group: usize| self.promised[group].intact.iter().all(|&it| found.contains(&(group, it)));
        if (0..GROUPS.len()).all(is_kept) { Ok(()) } else { Err("an intact entry is deleted") }
    }

    fn check_reads(&self, group: usize, said: &Said, storage: &mut Storage) -> Verdict {
        // An entry is of no use without a catalogue that knows its group.
        let is_unknown = said.log.is_none() && (self.has_flipped || self.has_lost_a_segment);
        if self.is_refusing || is_unknown {
            return Ok(());
        }
        for &index in &self.promised[group].intact {
            if said.log.is_some_and(|(_, last)| index <= last) || said.loose.contains(&index) {
                continue;
            }
            let read = storage.recall.read(GROUPS[group], index, 1);
            if !matches!(read, DiskEvent::Read { entries, .. } if entries == [entry(group, index)]) {
                return Err("an intact entry cannot be read");
            }
        }
        Ok(())
    }

    fn live(&mut self, life: &mut Life) -> Result<()> {
        let steps = *[0, 2, 6, 12, 40].choose(&mut self.random).unwrap();
        for _ in 0..steps {
            let group = self.random.random_range(0..GROUPS.len());
            match (self.random.random_range(0..100), life.logs[group]) {
                (0..12, _) => drop(life.storage.scrubber.step(life.now)),
                (12..22, _) | (22..50, None) => self.rebase(life, group)?,
                (_, Some((base, last))) => {
                    let next = last + self.random.random_range(1..4);
                    self.story.push(format!("append {group}: {}..={next}", last + 1));
                    life.logs[group] = Some((base, next));
                    life.append(records(group, last, next).collect());
                }
                (_, None) => {}
            }
            if self.chance(0.7) {
                self.flush(life)?;
            }
        }
        Ok(())
    }

    /// A checkpoint, or the good copy that ends a repair. Either has all that was promised, in the base or behind it.
    fn rebase(&mut self, life: &mut Life, group: usize) -> Result<()> {
        let (base, last) = life.logs[group].unwrap_or_default();
        let last = last.max(self.promised[group].last);
        let at = last.saturating_sub(self.random.random_range(0..3)).max(base);
        let file = self.chance(0.5).then(|| self.random.random());
        if let Some(file) = file {
            life.storage.submit(DiskOp::Chunk { file, bytes: vec![1; 100].into() })?;
            if life.storage.submit(DiskOp::Seal { file })? != Some(DiskEvent::Sealed { file }) {
                return Ok(());
            }
        }
        self.story.push(format!("base {group}: {at}, to {last}"));
        let voters = vec![1; if self.faults.crowded { 2100 } else { 0 }];
        let members = Box::new(Members { voters, ..Members::default() });
        let base = Record::Base { group: GROUPS[group], file, at: position(at), members };
        life.logs[group] = Some((at, last));
        life.append([base].into_iter().chain(records(group, at, last)).collect());
        Ok(())
    }

    fn flush(&mut self, life: &mut Life) -> Result<()> {
        for _ in 0..2 {
            life.now += Duration::from_millis(300);
            life.storage.keeper.tend(life.now)?;
            while let Some(DiskEvent::Flushed { batch }) = life.storage.log.flush()? {
                self.story.push(format!("flushed {batch}"));
                let flushed = life.unflushed.partition_point(|&(it, _)| it <= batch);
                for (_, records) in life.unflushed.drain(..flushed) {
                    records.iter().for_each(|record| self.acknowledge(record));
                }
            }
        }
        if !life.unflushed.is_empty() {
            return Ok(());
        }
        if life.is_in_doubt && life.logs.iter().all(Option::is_some) && self.chance(0.3) {
            self.story.push("forget".into());
            life.is_in_doubt = false;
            life.storage.submit(DiskOp::ForgetUnreadable)?;
        }
        Ok(())
    }

    fn acknowledge(&mut self, record: &Record) {
        let promised = &mut self.promised[number_of(record.group())];
        match record {
            Record::Base { at, .. } => promised.intact.retain(|&index| index > at.index),
            Record::Entry { entry, .. } => {
                promised.intact.insert(entry.at.index);
                promised.last = promised.last.max(entry.at.index);
            }
            _ => {}
        }
    }

    /// What befalls the disk between two starts.
    fn harm(&mut self) {
        if self.chance(0.6) {
            self.story.push("reads well".into());
            self.disk.read_well();
            self.is_refusing = false;
        }
        if self.faults.full {
            let room = *[0, 256, 600, 5000, 1 << 30, 1 << 30].choose(&mut self.random).unwrap();
            self.story.push(format!("room {room}"));
            self.disk.set_capacity(self.disk.used_bytes() + room);
        }
        while self.faults.flips && self.chance(0.4) {
            self.flip();
        }
        while self.faults.refusals && self.chance(0.4) {
            self.refuse();
        }
        if self.faults.flickers && self.chance(0.4) {
            let first = self.random.random_range(0..40);
            let reads = first..first + *[2, 5, 20, 60, 1 << 40].choose(&mut self.random).unwrap();
            self.story.push(format!("reads {reads:?} fail"));
            self.disk.fail_reads(reads);
            self.is_refusing = true;
        }
        if self.faults.lost_files && self.chance(0.2) {
            self.lose_a_file();
        }
        if self.faults.cuts && self.chance(0.2) {
            self.cut();
        }
        while self.faults.zeros && self.chance(0.3) {
            self.zero();
        }
        while self.faults.zeros && self.chance(0.4) {
            self.harm_the_record();
        }
    }

    /// Mostly near the last thing that was written to a segment, and mostly in the newest ones.
    fn pick_place(&mut self) -> Option<(String, Vec<u8>, usize)> {
        let files: BTreeMap<_, _> =
            names(&self.disk, "log").into_iter().map(|name| (name.clone(), self.disk.peek(&name))).collect();
        let (name, bytes) = files.into_iter().rev().find(|(_, bytes)| {
            let is_used = bytes.iter().any(|&byte| byte != 0);
            !bytes.is_empty() && self.chance(if is_used { 0.6 } else { 0.1 })
        })?;
        let end = bytes.iter().rposition(|&byte| byte != 0).map_or(1, |last| last + 1);
        let reach = *[200, 600, 1500, end].choose(&mut self.random).unwrap();
        let at = self.random.random_range(end.saturating_sub(reach)..end);
        Some((name, bytes, at))
    }

    fn flip(&mut self) {
        let Some((name, bytes, mut at)) = self.pick_place() else { return };
        // It takes several in one frame to hide what the frame held.
        let count = *[1, 1, 1, 3].choose(&mut self.random).unwrap();
        for _ in 0..count {
            self.flip_near(&name, &bytes, at);
            at = at.saturating_sub(self.random.random_range(0..200));
        }
    }

    fn flip_near(&mut self, name: &str, bytes: &[u8], mut at: usize) {
        let is_header =
            |&at: &usize| [b"RECS", b"NEXT", b"CTLG"].iter().any(|it| bytes[at..].starts_with(*it));
        if self.chance(0.5) {
            at = (0..=at).rfind(is_header).map_or(at, |start| (start + 10).min(bytes.len() - 1));
        }
        self.spoil_cell_at(bytes, at);
        self.story.push(format!("flip {name} at {at}"));
        self.has_flipped = true;
        let bit = 1 << self.random.random_range(0..8);
        self.disk.tamper(name, |bytes| bytes[at] ^= bit);
    }

    fn refuse(&mut self) {
        let Some((name, bytes, at)) = self.pick_place() else { return };
        let refused = match self.random.random_range(0..5) {
            0 => 0..bytes.len(),
            1 => at..bytes.len(),
            2 => at + 256..at + 257,
            _ => at..at + 1,
        };
        self.story.push(format!("refuse {name} at {refused:?}"));
        self.is_refusing = true;
        refused.step_by(128).for_each(|at| self.disk.refuse_block(&name, at));
    }

    fn lose_a_file(&mut self) {
        let files = [names(&self.disk, "log"), names(&self.disk, "checkpoint")].concat();
        let Some(name) = files.choose(&mut self.random) else { return };
        self.spoil(&self.disk.peek(name));
        self.has_lost_a_segment |= name.starts_with("log");
        if self.chance(0.5) {
            self.story.push(format!("empty {name}"));
            self.disk.tamper(name, Vec::clear);
        } else {
            self.story.push(format!("remove {name}"));
            self.disk.remove(name).unwrap();
            self.disk.flush_names().unwrap();
        }
    }

    fn cut(&mut self) {
        let Some((name, bytes, at)) = self.pick_place() else { return };
        self.spoil_cell_at(&bytes, at);
        self.spoil(&bytes[at..]);
        self.story.push(format!("cut {name} at {at}"));
        self.has_lost_a_segment = true;
        self.disk.tamper(&name, |bytes| bytes.truncate(at));
    }

    /// One block, a few, or all the rest of the segment.
    fn zero(&mut self) {
        let Some((name, bytes, at)) = self.pick_place() else { return };
        let start = at - at % 256;
        let end = bytes.len().min(start + 256 * *[1, 1, 3, 1000].choose(&mut self.random).unwrap());
        self.spoil_cell_at(&bytes, start);
        self.spoil_cell_at(&bytes, end - 1);
        self.spoil(&bytes[start..end]);
        self.story.push(format!("zero {name} at {start}..{end}"));
        self.has_flipped = true;
        self.disk.tamper(&name, |bytes| bytes[start..end].fill(0));
    }

    fn harm_the_record(&mut self) {
        let Some(name) = names(&self.disk, "end").choose(&mut self.random).cloned() else { return };
        let length = self.disk.peek(&name).len();
        let at = self.random.random_range(0..length.max(1));
        let how = self.random.random_range(0..6);
        self.story.push(format!("harm {how} to {name} at {at}"));
        self.has_flipped |= how > 1;
        self.is_refusing |= how <= 1;
        match how {
            0 => self.disk.refuse_block(&name, at),
            1 => (0..length).step_by(256).for_each(|at| self.disk.refuse_block(&name, at)),
            2 => {
                self.disk.tamper(&name, |bytes| bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1))
            }
            3 => self.disk.tamper(&name, |bytes| bytes.fill(0)),
            4 => self.disk.tamper(&name, |bytes| bytes.truncate(at)),
            _ => self.disk.remove(&name).and_then(|()| self.disk.flush_names()).unwrap(),
        }
    }

    fn spoil_cell_at(&mut self, bytes: &[u8], at: usize) {
        for cell in (0..=at).filter(|&start| bytes[start..].starts_with(b"CELL")) {
            let length = bytes[cell + 4..].first_chunk().map_or(0, |&length| u32::from_le_bytes(length));
            let end = (cell + HEADER_BYTES + length as usize).min(bytes.len());
            if at < end {
                self.spoil(&bytes[cell..end]);
            }
        }
    }

    fn spoil(&mut self, bytes: &[u8]) {
        labels_in(bytes).for_each(|(group, index)| _ = self.promised[group].intact.remove(&index));
    }
}

fn records(group: usize, after: u64, last: u64) -> impl Iterator<Item = Record> {
    (after + 1..=last).map(move |index| Record::Entry { group: GROUPS[group], entry: entry(group, index) })
}

fn headers_in(bytes: &[u8]) -> Vec<String> {
    let tags = ["RECS", "NEXT", "CTLG", "CELL"];
    let tag_at = |at: usize| tags.iter().find(|tag| bytes[at..].starts_with(tag.as_bytes()));
    (0..bytes.len()).filter_map(|at| Some(format!("{}@{at}", tag_at(at)?))).collect()
}

/// What went wrong, and with which faults.
fn fault_of(seed: u64, tells_story: bool) -> Option<String> {
    let mut history = History::new(seed);
    let verdict = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| history.run()));
    if tells_story {
        println!("{}", history.story.join("\n"));
        for name in names(&history.disk, "log") {
            println!("{name}: {}", headers_in(&history.disk.peek(&name)).join(" "));
        }
    }
    verdict.unwrap_or(Err("a panic")).err().map(|fault| format!("{fault}, with {:?}", history.faults))
}

#[test]
fn histories_that_once_failed_pass() {
    assert_eq!(REGRESSIONS.map(|seed| fault_of(seed, false)), REGRESSIONS.map(|_| None));
}

#[test]
fn no_history_of_starts_denies_or_deletes_an_acknowledged_entry() {
    assert_all_pass(std::env::var("HISTORIES").map_or(SAMPLE, |text| {
        let (first, end) = text.split_once("..").expect("a range of seeds");
        first.parse().unwrap()..end.parse().unwrap()
    }));
}

#[test]
fn nor_does_one_in_which_segments_are_cut_short() {
    assert_all_pass(FIRST_WITH_CUTS..FIRST_WITH_CUTS + SAMPLE.end);
}

#[test]
fn nor_does_one_in_which_blocks_are_zeroed_and_the_end_record_is_damaged() {
    assert_all_pass(FIRST_WITH_ZEROS..FIRST_WITH_ZEROS + SAMPLE.end);
}

fn assert_all_pass(seeds: Range<u64>) {
    let tells_story = seeds.end == seeds.start + 1;
    let mut failures = BTreeMap::<String, Vec<u64>>::new();
    std::thread::scope(|scope| {
        let threads: [_; THREADS] = std::array::from_fn(|thread| {
            let share = seeds.clone().skip(thread).step_by(THREADS);
            scope.spawn(move || Vec::from_iter(share.filter_map(|it| Some((fault_of(it, tells_story)?, it)))))
        });
        for (fault, seed) in threads.into_iter().flat_map(|thread| thread.join().unwrap()) {
            failures.entry(fault).or_default().push(seed);
        }
    });
    for (fault, seeds) in &failures {
        println!("{} times: {fault}: {:?}", seeds.len(), &seeds[..seeds.len().min(4)]);
    }
    assert!(failures.is_empty());
}
