//! What is kept of a damaged directory, and what can still be read of it.

use std::collections::BTreeMap;

use bytes::Bytes;
use holdfast_storage::{Config, Disk, MemoryDisk, Storage};
use holdfast_wire::GroupId;
use holdfast_wire::disk::{ANY_ENTRY, DiskEvent, DiskOp, Entry, Members, Record, Remains, Replay};
use holdfast_wire::ids::Position;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::{Collected, Driver, GROUPS, IDENTITY, names};

pub const GROUP: GroupId = GroupId::Home(0);

pub fn entry(term: u64, index: u64) -> Entry {
    Entry {
        at: Position { term, index },
        reconfigures: false,
        data: format!("<{term}/{index}>").repeat(9).into(),
    }
}

pub fn open(disk: &MemoryDisk) -> (Storage, Collected) {
    let mut collected = Collected::default();
    (Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut collected).unwrap(), collected)
}

/// A log of many segments, whose base is in a frame with entries that it restates, and in which a term replaces another's entries.
pub fn logged() -> (MemoryDisk, Vec<Entry>) {
    let record = |term, index| Record::Entry { group: GROUP, entry: entry(term, index) };
    let base = |at| Record::Base { group: GROUP, file: None, at, members: Box::default() };
    let mut batches = vec![vec![base(Position::default()), record(1, 1), record(1, 2)]];
    batches.push(vec![record(1, 3), base(entry(1, 1).at), record(1, 2), record(1, 3)]);
    for (term, indexes) in [(1, 4..22), (3, 16..40)] {
        batches
            .extend(indexes.step_by(3).map(|first| (first..first + 3).map(|it| record(term, it)).collect()));
    }
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    for (batch, records) in (1..).zip(batches) {
        storage.log.append(batch, records);
        storage.run(Default::default()).unwrap();
    }
    (disk, (2..40).map(|index| entry(if index < 16 { 1 } else { 3 }, index)).collect())
}

pub fn recall(storage: &mut Storage, from: u64) -> Vec<Entry> {
    match storage.submit(DiskOp::Read { group: GROUP, from, most_bytes: 1 }).unwrap() {
        Some(DiskEvent::Read { entries, .. }) => entries,
        other => panic!("{other:?} answers no read"),
    }
}

pub fn all_files(disk: &MemoryDisk) -> BTreeMap<String, Vec<u8>> {
    names(disk, "").into_iter().map(|name| (name.clone(), disk.peek(&name))).collect()
}

/// The last entry that a start knows the group to have had, if it takes the group for damaged and is sure of that entry.
pub fn known_to_lack(disk: &MemoryDisk) -> Option<u64> {
    let (_, found) = open(disk);
    let is_sure = |it: &&Remains| it.is_final && it.may_have_held == it.outline.last && !found.end_is_unknown;
    found.remains.get(&GROUP).filter(is_sure).map(|it| it.outline.last.index)
}

pub fn lose_the_record(disk: &MemoryDisk) {
    names(disk, "end").iter().for_each(|name| disk.remove(name).unwrap());
}

/// Stages a log with something queued, whose writer then stops as soon as that frame is flushed, before its end is recorded.
pub fn before_its_record(stage: impl Fn() -> (MemoryDisk, Storage)) -> (MemoryDisk, Storage) {
    let stop_after = |changes| {
        let (disk, mut storage) = stage();
        disk.fail_after(changes);
        let has_stopped = storage.log.flush().is_err();
        disk.mend();
        has_stopped.then_some((disk, storage))
    };
    let all_changes = (0..).find(|&changes| stop_after(changes).is_none()).unwrap();
    // The record is one write and one flush.
    stop_after(all_changes - 2).unwrap()
}

#[test]
fn a_bad_bit_anywhere_in_the_log_costs_at_most_one_entry_and_it_is_known_which() {
    let (original, entries) = logged();
    let mut costly = 0;
    for (name, bytes) in all_files(&original) {
        for at in (0..bytes.len()).step_by(7).filter(|&at| bytes[at] != 0) {
            let disk = original.copy();
            disk.tamper(&name, |bytes| bytes[at] ^= 4);
            let (mut storage, collected) = open(&disk);
            assert!(!collected.end_is_unknown);
            for remains in collected.remains.values() {
                assert!(remains.is_final && remains.outline.last.index == 39);
                assert!(entries.iter().all(|it| remains.outline.position(it.at.index) == Some(it.at)));
            }
            let found: Vec<Entry> = (0..50).flat_map(|index| recall(&mut storage, index)).collect();
            assert!(
                found.iter().all(|it| entries.contains(it)) && found.len() + 1 >= entries.len(),
                "{name} at {at}"
            );
            assert!(found == entries || collected.damaged.contains(&GROUP));
            costly += usize::from(found != entries);
        }
    }
    assert!(costly > 200, "only {costly} flips hit an entry");
}

/// Its entries are 40 to 43 of one group, one of another, and two of a new term in a third.
#[test]
fn a_bad_bit_in_the_last_frame_costs_no_other_entry_and_it_is_known_what_the_frame_held() {
    let (original, _) = logged();
    let (mut storage, _) = open(&original);
    let others = [GroupId::Home(1), GroupId::Home(2)];
    let base = |group| Record::Base { group, file: None, at: entry(3, 49).at, members: Box::default() };
    storage.log.append(1, others.map(base).into());
    storage.run(Default::default()).unwrap();
    let own = (40..44).map(|index| (GROUP, entry(3, index)));
    let rest = [(others[0], entry(3, 50)), (others[1], entry(4, 50)), (others[1], entry(4, 51))];
    let entries: Vec<(GroupId, Entry)> = own.chain(rest).collect();
    storage
        .log
        .append(2, entries.iter().cloned().map(|(group, entry)| Record::Entry { group, entry }).collect());
    assert_eq!(storage.log.flush().unwrap(), Some(DiskEvent::Flushed { batch: 2 }));

    let find = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).position(|it| it == part);
    let (name, bytes) =
        all_files(&original).into_iter().find(|(_, it)| find(it, b"<3/40>").is_some()).unwrap();
    let place = |nth: usize| (find(&bytes, &entries[nth].1.data).unwrap(), Some(nth));
    let header = bytes[..place(0).0].windows(4).rposition(|tag| tag == b"RECS").unwrap();
    for (at, lost) in [(header + 5, None), (header + 60, None), place(0), place(2), place(5)] {
        for changes in 0.. {
            let disk = original.copy();
            disk.tamper(&name, |bytes| bytes[at] ^= 1);
            // The first start is killed at some point.
            disk.fail_after(changes);
            let has_started =
                Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut Collected::default()).is_ok();
            if has_started {
                disk.crash()
            } else {
                disk.mend()
            }
            let (mut storage, found) = open(&disk);
            assert!(!found.end_is_unknown);
            for (nth, (group, entry)) in entries.iter().enumerate() {
                let remains = &found.remains[group];
                assert!(remains.is_final && remains.outline.position(entry.at.index) == Some(entry.at));
                let read = storage.recall.read(*group, entry.at.index, 1);
                let is_read =
                    matches!(read, DiskEvent::Read { entries, .. } if entries.first() == Some(entry));
                assert_eq!(is_read, lost != Some(nth), "entry {nth}, at {at}");
            }
            if has_started {
                break;
            }
        }
    }
}

/// The catalogue names the entry, whether the bad bit is in its frame or in the next.
#[test]
fn a_terms_first_entry_that_was_reported_as_flushed_never_passes_for_torn() {
    let (original, _) = logged();
    let (mut storage, _) = open(&original);
    let before = all_files(&original);
    let first = entry(4, 40);
    storage.log.append(1, vec![Record::Entry { group: GROUP, entry: first.clone() }]);
    assert!(storage.run(Default::default()).unwrap().contains(&DiskEvent::Flushed { batch: 1 }));
    let mut set_aside = 0;
    for (name, bytes) in all_files(&original) {
        let old = |at: usize| before.get(&name).and_then(|it| it.get(at)).copied().unwrap_or(0);
        for at in (0..bytes.len()).filter(|&at| bytes[at] != old(at)) {
            let disk = original.copy();
            disk.tamper(&name, |bytes| bytes[at] ^= 1);
            let (_, found) = open(&disk);
            assert!(!found.end_is_unknown);
            if let Some(remains) = found.remains.get(&GROUP) {
                assert_eq!(remains.outline.last, first.at, "{name} at {at}");
                set_aside += 1;
            } else {
                let expected = Record::Entry { group: GROUP, entry: first.clone() };
                assert_eq!(found.contents[&GROUP].records.last(), Some(&expected), "{name} at {at}");
            }
        }
    }
    assert!(set_aside > 50, "only {set_aside} flips hit the entry's frame");
}

#[test]
fn read_errors_are_never_the_end_and_destroy_nothing() {
    let original = MemoryDisk::new(0);
    let mut driver = Driver::open(original.clone(), Config::tiny(), 0).unwrap();
    driver.checkpoint_all().unwrap();
    driver.load(60).unwrap();
    let expected = driver.contents().clone();
    for reads in 0.. {
        let disk = original.copy();
        disk.fail_reads_after(reads);
        let (mut storage, collected) = open(&disk);
        let is_whole = |group| collected.contents.get(group) == expected.get(group);
        let is_reported = |group| collected.damaged.contains(group) || collected.end_is_unknown;
        assert!(GROUPS.iter().all(|group| is_whole(group) || is_reported(group)), "after {reads} reads");
        storage.run(Default::default()).unwrap();

        disk.read_well();
        let (_, again) = open(&disk);
        assert!(again.contents == expected && again.damaged.is_empty() && !again.end_is_unknown);
        if !GROUPS.iter().any(is_reported) {
            assert!(reads > 20, "the start read too little to show much");
            break;
        }
    }
}

#[test]
fn a_last_segment_that_is_cut_short_or_unreadable_at_its_end_is_known_to_lack_its_entries() {
    let (original, _) = logged();
    let last = |disk: &MemoryDisk| {
        let mut finds = all_files(disk)
            .into_iter()
            .filter_map(|(name, bytes)| Some((name, bytes.windows(6).position(|it| it == b"<3/39>")?)));
        finds.next_back().unwrap()
    };
    let (name, at) = last(&original);
    let cut = original.copy();
    cut.tamper(&name, |bytes| bytes.truncate(at));
    assert_eq!(known_to_lack(&cut), Some(39));

    let unreadable = original.copy();
    (at..unreadable.peek(&name).len()).for_each(|at| unreadable.refuse_block(&name, at));
    assert_eq!(known_to_lack(&unreadable), Some(39));
}

/// The disk refuses all the frames behind the damaged one.
#[test]
fn a_damaged_frame_before_unreadable_blocks_is_not_taken_for_a_torn_one() {
    let (original, _) = logged();
    let expected = open(&original.copy()).1.contents;
    let files = all_files(&original);
    let mut frames = Vec::new();
    for (name, bytes) in &files {
        let begins_frame = |&at: &usize| [b"RECS", b"NEXT"].iter().any(|it| bytes[at..].starts_with(*it));
        frames.extend((0..bytes.len()).step_by(256).filter(begins_frame).map(|at| (name, at)));
    }
    assert!(frames.len() > 10);
    for (&(name, start), &next) in frames.iter().zip(&frames[1..]) {
        // In the header, and behind it.
        for at in [start + 5, start + 30] {
            let disk = original.copy();
            disk.tamper(name, |bytes| bytes[at] ^= 1);
            for (other, bytes) in files.iter().filter(|(other, _)| other.starts_with("log")) {
                let hidden = (0..bytes.len()).step_by(256).filter(|&block| (other, block) >= next);
                hidden.for_each(|block| disk.refuse_block(other, block));
            }
            assert_eq!(known_to_lack(&disk), Some(39), "{name} at {at}");
            disk.read_well();
            disk.tamper(name, |bytes| bytes[at] ^= 1);
            assert!(open(&disk).1.contents == expected, "{name} at {at}");
        }
    }
}

#[test]
fn checkpoints_are_kept_when_the_log_that_names_them_is_gone() {
    let disk = MemoryDisk::new(0);
    Driver::open(disk.clone(), Config::tiny(), 0).unwrap().checkpoint_all().unwrap();
    let before = names(&disk, "checkpoint");
    names(&disk, "log").iter().for_each(|name| disk.remove(name).unwrap());
    let recorded = disk.copy();
    let (mut storage, collected) = open(&recorded);
    storage.run(Default::default()).unwrap();
    assert_eq!(collected.damaged, GROUPS.into());
    assert_eq!(names(&recorded, "checkpoint"), before);

    lose_the_record(&disk);
    for _ in 0..2 {
        let (mut storage, collected) = open(&disk);
        assert!(collected.end_is_unknown);
        storage.log.append(1, vec![Record::Drop { group: GROUP }]);
        storage.run(Default::default()).unwrap();
        assert_eq!(names(&disk, "checkpoint"), before);
    }
    let (mut storage, _) = open(&disk);
    storage.submit(DiskOp::ForgetUnreadable).unwrap();
    storage.run(Default::default()).unwrap();
    assert!(names(&disk, "checkpoint").is_empty());
}

#[test]
fn a_large_catalogue_is_not_in_every_frame() {
    let disk = MemoryDisk::new(0);
    let config = Config { min_segment_bytes: 1 << 20, max_segment_bytes: 1 << 20, ..Config::default() };
    let mut storage = Storage::open(disk.clone(), IDENTITY, config, &mut Collected::default()).unwrap();
    let base = |home| Record::Base {
        group: GroupId::Home(home),
        file: None,
        at: Position::default(),
        members: Box::default(),
    };
    let entries = (1..=500).map(|index| vec![Record::Entry { group: GROUP, entry: entry(1, index) }]);
    for (batch, records) in (1..).zip([(0..1000).map(base).collect()].into_iter().chain(entries)) {
        storage.log.append(batch, records);
        storage.run(Default::default()).unwrap();
    }
    assert!(storage.meter.usage().log_written_bytes < 500 * 1024);
    disk.crash();
    let (_, collected) = open(&disk);
    assert!(collected.damaged.is_empty() && collected.contents.len() == 1000);
    assert_eq!(collected.contents[&GROUP].records.len(), 501);
}

/// The last frame is whole, and the log's end lies beyond the file's.
#[test]
fn a_segment_that_is_cut_short_in_a_frames_padding_and_has_a_bad_block_is_known_to_lack_it() {
    let (original, _) = logged();
    let holds_last = |bytes: &[u8]| bytes.windows(6).any(|it| it == b"<3/39>");
    let (name, bytes) = all_files(&original).into_iter().rfind(|(_, bytes)| holds_last(bytes)).unwrap();
    let end = bytes.iter().rposition(|&byte| byte != 0).unwrap().next_multiple_of(256);
    assert_eq!(bytes[end - 1], 0, "the frame has no padding");
    for refused in (0..end).step_by(256) {
        let disk = original.copy();
        disk.tamper(&name, |bytes| bytes.truncate(end - 1));
        disk.refuse_block(&name, refused);
        assert_eq!(known_to_lack(&disk), Some(39));
    }
}

/// Unlike those of the other tests of power losses, these entries follow each other, so a start could keep some of a torn frame.
#[test]
fn power_losses_leave_every_flushed_entry_and_then_only_whole_batches() {
    let mut unreported = 0;
    for seed in 0..300 {
        let disk = MemoryDisk::new(seed);
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut storage, _) = open(&disk);
        let base = |group| Record::Base { group, file: None, at: entry(1, 0).at, members: Box::default() };
        storage.log.append(1, GROUPS.map(base).into());
        storage.run(Default::default()).unwrap();
        let mut flushed = 0;
        let mut written = 0;
        for _ in 0..12 {
            disk.fail_after(random.random_range(0..12));
            let mut found = Collected::default();
            if let Ok(mut storage) = Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut found) {
                assert!(found.damaged.is_empty() && !found.end_is_unknown, "a crash was taken for damage");
                let mut lasts = GROUPS.map(|group| found.contents[&group].records.len() as u64 - 1);
                for (group, last) in GROUPS.into_iter().zip(lasts) {
                    let expected = (1..=last).map(|index| Record::Entry { group, entry: entry(1, index) });
                    assert!(expected.eq(found.contents[&group].records[1..].iter().cloned()), "seed {seed}");
                    assert!((flushed..=written).contains(&last), "seed {seed}");
                }
                assert_eq!(lasts, [lasts[0]; 4], "seed {seed}");
                unreported += usize::from(lasts[0] > flushed);
                flushed = lasts.into_iter().min().unwrap();
                for batch in 1.. {
                    written = written.max(flushed + random.random_range(1..4));
                    let mut records = Vec::new();
                    for (group, last) in GROUPS.into_iter().zip(&mut lasts) {
                        let indexes = *last + 1..=written;
                        records.extend(indexes.map(|index| Record::Entry { group, entry: entry(1, index) }));
                        *last = written;
                    }
                    storage.log.append(batch, records);
                    if storage.run(Default::default()).is_err() || !storage.log.is_idle() {
                        break;
                    }
                    flushed = written;
                }
            }
            if random.random_bool(0.8) { disk.crash() } else { disk.mend() }
        }
    }
    assert!(unreported > 20, "only {unreported} starts kept a batch that was not reported");
}

#[test]
fn a_power_loss_during_a_start_with_a_damaged_last_frame_costs_no_entry() {
    for seed in 0..40 {
        for changes in 0.. {
            let disk = MemoryDisk::new(seed);
            let (mut storage, _) = open(&disk);
            let base = Record::Base { group: GROUP, file: None, at: entry(1, 0).at, members: Box::default() };
            let entries: Vec<Record> =
                (1..=5).map(|index| Record::Entry { group: GROUP, entry: entry(1, index) }).collect();
            for (batch, records) in [(1, vec![base]), (2, entries.clone())] {
                storage.log.append(batch, records);
                storage.run(Default::default()).unwrap();
            }
            let find = |bytes: &[u8]| bytes.windows(5).position(|it| it == b"<1/5>");
            let (name, bytes) = all_files(&disk).into_iter().find(|(_, it)| find(it).is_some()).unwrap();
            disk.tamper(&name, |damaged| damaged[find(&bytes).unwrap()] ^= 1);

            disk.fail_after(changes);
            let has_started =
                Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut Collected::default()).is_ok();
            disk.crash();
            assert_eq!(known_to_lack(&disk), Some(5), "seed {seed}, {changes} changes");
            let (mut storage, _) = open(&disk);
            assert!((1..5).all(|index| recall(&mut storage, index) == [entry(1, index)]));
            if has_started {
                break;
            }
        }
    }
}

pub fn flip_in(disk: &MemoryDisk, name: &str, part: &[u8]) {
    disk.tamper(name, |bytes| {
        let at = bytes.windows(part.len()).position(|it| it == part).unwrap();
        bytes[at] ^= 1;
    });
}

pub fn roomy() -> Config {
    Config { min_segment_bytes: 1 << 20, ..Config::default() }
}

fn large_base(home: u32) -> Record {
    let members = Box::new(Members { voters: (0..200).collect(), ..Members::default() });
    Record::Base { group: GroupId::Home(home), file: None, at: entry(3, 50).at, members }
}

/// With so many groups, few frames have a catalogue. So the bad bit in entry 53 leaves whole frames that none accounts for.
fn with_a_hole_that_no_catalogue_follows() -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    let mut storage = Storage::open(disk.clone(), IDENTITY, roomy(), &mut Collected::default()).unwrap();
    storage.log.append(1, (0..200).map(large_base).collect());
    storage.run(Default::default()).unwrap();
    for index in 51..56 {
        storage.log.append(index, vec![Record::Entry { group: GROUP, entry: entry(3, index) }]);
        storage.run(Default::default()).unwrap();
    }
    drop(storage);
    flip_in(&disk, &names(&disk, "log")[0], &entry(3, 53).data);
    disk
}

#[test]
fn with_very_many_groups_a_bad_bit_still_harms_only_those_in_its_frame() {
    let disk = with_a_hole_that_no_catalogue_follows();
    assert_eq!(open(&disk).1.damaged, [GROUP].into());
    assert_eq!(known_to_lack(&disk), Some(55));
}

#[test]
fn whole_frames_behind_a_hole_that_no_catalogue_follows_give_loose_entries() {
    let disk = with_a_hole_that_no_catalogue_follows();
    lose_the_record(&disk);
    // The second start finds a new log behind the old one.
    for _ in 0..2 {
        let mut found = Collected::default();
        let mut storage = Storage::open(disk.clone(), IDENTITY, roomy(), &mut found).unwrap();
        assert!(found.end_is_unknown);
        assert_eq!(found.remains[&GROUP].outline.last.index, 52);
        assert_eq!(found.loose, [54, 55].map(|index| (GROUP, entry(3, index))));
        storage.log.append(1, vec![large_base(1)]);
        storage.run(Default::default()).unwrap();
    }
}

/// Once a base is flushed, the checkpoint before it is deleted. So there is no going back to that one.
#[test]
fn a_base_that_was_reported_as_flushed_never_passes_for_torn() {
    let original = MemoryDisk::new(0);
    let (mut storage, _) = open(&original);
    let mut before = BTreeMap::new();
    for file in [1, 2, 3] {
        before = all_files(&original);
        storage.submit(DiskOp::Chunk { file, bytes: vec![file as u8; 100].into() }).unwrap();
        storage.submit(DiskOp::Seal { file }).unwrap();
        let at = entry(3, 50 + file).at;
        let base = Record::Base { group: GROUP, file: Some(file), at, members: Box::default() };
        storage.log.append(file, vec![base]);
        assert!(storage.run(Default::default()).unwrap().contains(&DiskEvent::Flushed { batch: file }));
    }
    let mut flips = 0;
    for (name, old) in before.iter().filter(|(name, _)| name.starts_with("log")) {
        let bytes = original.peek(name);
        for at in (0..old.len()).filter(|&at| bytes[at] != old[at]) {
            let disk = original.copy();
            disk.tamper(name, |bytes| bytes[at] ^= 1);
            assert_eq!(open(&disk).1.contents[&GROUP].chunks, [vec![3; 100]], "{name} at {at}");
            flips += 1;
        }
    }
    assert!(flips > 50, "only {flips} flips hit the base's frame");
}

/// Queues a base for a checkpoint that is made of its own number.
pub fn queue_base(storage: &mut Storage, file: u64) {
    storage.submit(DiskOp::Chunk { file, bytes: vec![file as u8; 100].into() }).unwrap();
    storage.submit(DiskOp::Seal { file }).unwrap();
    let at = entry(3, 49 + file).at;
    let base = Record::Base { group: GROUP, file: Some(file), at, members: Box::default() };
    storage.log.append(file, vec![base]);
}

/// A log with a base and that many entries.
pub fn with_entries(entries: u64) -> (MemoryDisk, Storage) {
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    queue_base(&mut storage, 1);
    storage.run(Default::default()).unwrap();
    for index in 51..51 + entries {
        storage.log.append(1, vec![Record::Entry { group: GROUP, entry: entry(3, index) }]);
        storage.run(Default::default()).unwrap();
    }
    (disk, storage)
}

/// The same, whose writer has stopped between the flush of a second base and that of its record.
fn between_two_flushes(entries: u64) -> (MemoryDisk, Storage) {
    before_its_record(|| {
        let (disk, mut storage) = with_entries(entries);
        queue_base(&mut storage, 2);
        (disk, storage)
    })
}

/// Flips a bit in the header of the frame that was the last in `before`. One of the two bases must come back, with all that follows it.
fn assert_survives_a_bad_bit(disk: &MemoryDisk, before: &BTreeMap<String, Vec<u8>>, entries: u64) {
    let last_frame = |bytes: &[u8]| bytes.windows(4).rposition(|tag| tag == b"RECS");
    let (name, at) = before.iter().rev().find_map(|(name, bytes)| Some((name, last_frame(bytes)?))).unwrap();
    disk.tamper(name, |bytes| bytes[at + 20] ^= 1);
    let (_, found) = open(disk);
    let content = found.contents.get(&GROUP).unwrap_or_else(|| panic!("no base, after {entries} entries"));
    let is_old = content.chunks == [vec![1; 100]] && content.records.len() as u64 == 1 + entries;
    assert!(is_old || content.chunks == [vec![2; 100]], "after {entries} entries: {content:?}");
}

/// The keeper has a thread of its own. The entries move the base to every place in a segment.
#[test]
fn the_keeper_deletes_nothing_that_a_base_replaces_until_it_is_recorded() {
    for entries in 0..40 {
        let (disk, mut storage) = between_two_flushes(entries);
        let before = all_files(&disk);
        storage.keeper.tend(Default::default()).unwrap();
        assert_survives_a_bad_bit(&disk.copy(), &before, entries);

        let (disk, mut storage) = with_entries(entries);
        queue_base(&mut storage, 2);
        storage.run(Default::default()).unwrap();
        assert_eq!(names(&disk, "checkpoint").len(), 1);
    }
}

#[test]
fn a_start_deletes_nothing_that_a_base_replaces_until_it_is_recorded() {
    for entries in 0..40 {
        let (disk, _) = between_two_flushes(entries);
        let before = all_files(&disk);
        open(&disk).0.run(Default::default()).unwrap();
        assert_eq!(names(&disk, "checkpoint").len(), 1);
        assert_survives_a_bad_bit(&disk, &before, entries);
    }
}

/// The node vouches for the entry once it has started.
#[test]
fn a_start_records_a_frame_that_it_finds_behind_the_recorded_end() {
    for entries in 0..40 {
        let first = entry(4, 51 + entries);
        let (disk, _) = before_its_record(|| {
            let (disk, mut storage) = with_entries(entries);
            storage.log.append(2, vec![Record::Entry { group: GROUP, entry: first.clone() }]);
            (disk, storage)
        });
        let before = all_files(&disk);
        drop(open(&disk));
        disk.crash();
        let last_frame = |bytes: &[u8]| bytes.windows(4).rposition(|tag| tag == b"RECS");
        let (name, at) =
            before.iter().rev().find_map(|(name, bytes)| Some((name, last_frame(bytes)?))).unwrap();
        disk.tamper(name, |bytes| bytes[at + 20] ^= 1);

        let mut found = Collected::default();
        Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut found).unwrap();
        let is_known = found.remains.get(&GROUP).is_some_and(|it| it.outline.last == first.at);
        let record = Record::Entry { group: GROUP, entry: first };
        assert!(is_known || found.contents[&GROUP].records.contains(&record), "after {entries} entries");
    }
}

/// To the header that ends a segment.
const HARMS: [fn(&mut [u8]); 2] = [|header| header[0] ^= 1, wipe];

fn wipe(header: &mut [u8]) {
    header.fill(0);
}

/// Nothing intact shows that the log went on in the next segment, except the entry there. Returns its index.
fn with_damage_on_both_sides_of_a_segments_end(harm: fn(&mut [u8])) -> (MemoryDisk, u64) {
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    queue_base(&mut storage, 1);
    let mut last = 50;
    let first_segment = || names(&disk, "log").remove(0);
    let find_next = || disk.peek(&first_segment()).windows(4).position(|tag| tag == b"NEXT");
    while find_next().is_none() {
        last += 1;
        storage.log.append(last, vec![Record::Entry { group: GROUP, entry: entry(3, last) }]);
        storage.run(Default::default()).unwrap();
    }
    let next = find_next().unwrap();
    disk.tamper(&first_segment(), |bytes| harm(&mut bytes[next..next + 24]));
    disk.tamper(&names(&disk, "log")[1], |bytes| bytes[..64].fill(0));
    (disk, last)
}

#[test]
fn intact_entries_are_kept_when_all_that_leads_to_their_segment_is_damaged() {
    for (disk, last) in HARMS.map(with_damage_on_both_sides_of_a_segments_end) {
        assert_eq!(known_to_lack(&disk), Some(last));
        assert_eq!(recall(&mut open(&disk).0, last), [entry(3, last)]);
    }
}

#[test]
fn a_bad_block_that_the_log_has_yet_to_reach_is_no_damage() {
    let loaded = || {
        let disk = MemoryDisk::new(0);
        let mut driver = Driver::open(disk.clone(), Config::tiny(), 1).unwrap();
        driver.entry_bytes = 20;
        driver.checkpoint_all().unwrap();
        driver.load(40).unwrap();
        driver.checkpoint_all().unwrap();
        driver.load(1).unwrap();
        (disk, driver)
    };
    let (disk, _) = loaded();
    let segments = names(&disk, "log");
    let mut ahead = 0;
    for (name, is_first_block) in segments.iter().flat_map(|name| [(name, true), (name, false)]) {
        let (disk, driver) = loaded();
        let before = holdfast_storage::inspect(disk.copy()).unwrap().holes;
        disk.refuse_block(name, if is_first_block { 0 } else { disk.peek(name).len() - 1 });
        disk.crash();
        let report = holdfast_storage::inspect(disk.copy()).unwrap();
        assert!(!report.end_is_unknown, "{name}, in its first block: {is_first_block}");
        if report.holes != before {
            continue;
        }
        ahead += 1;
        let mut next = Driver::open(disk.clone(), Config::tiny(), 0).unwrap();
        assert!(next.damaged.is_empty() && next.contents() == driver.contents());
        next.load(40).unwrap();
        disk.crash();
        assert!(Driver::open(disk, Config::tiny(), 0).unwrap().contents() == next.contents());
    }
    assert!(ahead >= 4, "the head segment and three spares should each have been hit, and {ahead} were");
}

/// What a start takes the group's log to have held, beyond what it has.
#[derive(Default)]
pub struct Doubts {
    pub set_aside: Option<Position>,
    pub may_hide_entries: bool,
}

impl Replay for Doubts {
    fn may_hide_entries(&mut self) {
        self.may_hide_entries = true;
    }

    fn record(&mut self, _: Record) {}

    fn chunk(&mut self, _: GroupId, _: Bytes) {}

    fn pages_lost(&mut self, _: GroupId, _: Vec<u64>) {}

    fn checkpoint_damaged(&mut self, _: GroupId) {}

    fn set_aside(&mut self, _: GroupId, remains: Remains) {
        self.set_aside = Some(remains.may_have_held);
    }
}

pub fn doubts(disk: &MemoryDisk) -> Doubts {
    let mut doubts = Doubts::default();
    Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut doubts).unwrap();
    doubts
}

/// A log that ends with a frame of entries 51 and 52, and that many empty frames. The parts are the header, the
/// catalogue and the entries, and then those of each empty frame. A bit flips in each that is `bad`.
fn with_bad_parts(empty_frames: u64, bad: &[usize]) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    queue_base(&mut storage, 1);
    storage.run(Default::default()).unwrap();
    storage
        .log
        .append(2, [51, 52].map(|index| Record::Entry { group: GROUP, entry: entry(3, index) }).into());
    storage.run(Default::default()).unwrap();
    for batch in 3..3 + empty_frames {
        storage.log.append(batch, Vec::new());
        storage.run(Default::default()).unwrap();
    }
    disk.tamper(&names(&disk, "log")[0], |bytes| {
        let first = bytes.windows(6).position(|it| it == b"<3/51>").unwrap();
        let frame = bytes[..first].windows(4).rposition(|tag| tag == b"RECS").unwrap();
        let is_part = |&at: &usize| [b"RECS", b"CTLG", b"CELL"].iter().any(|it| bytes[at..].starts_with(*it));
        let parts: Vec<usize> = (frame..bytes.len()).filter(is_part).collect();
        bad.iter().for_each(|&part| bytes[parts[part] + 10] ^= 1);
    });
    disk
}

#[test]
fn it_is_known_what_a_last_frame_has_lost_whichever_parts_of_it_are_bad() {
    for pattern in 1..16 {
        let bad: Vec<usize> = (0..4).filter(|part| pattern >> part & 1 == 1).collect();
        let disk = with_bad_parts(0, &bad);
        for _ in 0..2 {
            assert_eq!(known_to_lack(&disk), Some(52), "{bad:?}");
        }
    }
}

#[test]
fn a_hole_that_no_catalogue_follows_has_held_what_the_record_names_or_else_anything() {
    let later_catalogue = 5;
    for bad in [&[3][..], &[1, 3], &[0, 2, 3], &[0, 1, 2, 3, 4]] {
        for (has_record, expected) in [(true, entry(3, 52).at), (false, ANY_ENTRY)] {
            let disk = with_bad_parts(1, &[bad, &[later_catalogue]].concat());
            if !has_record {
                lose_the_record(&disk);
            }
            for _ in 0..2 {
                assert_eq!(doubts(&disk).set_aside, Some(expected), "{bad:?}");
            }
        }
    }
}

#[test]
fn a_damaged_last_frame_is_remembered_until_the_replica_has_a_new_base() {
    let disk = with_bad_parts(0, &[3]);
    let (mut storage, _) = open(&disk);
    storage.log.append(1, vec![large_base(1)]);
    storage.run(Default::default()).unwrap();
    assert_eq!(known_to_lack(&disk.copy()), Some(52));
    queue_base(&mut storage, 2);
    storage.run(Default::default()).unwrap();
    assert_eq!(doubts(&disk).set_aside, None);
}

#[test]
fn a_record_that_has_lost_a_header_still_shows_that_the_last_frame_was_flushed() {
    let (disk, _) = logged();
    let holds_last = |bytes: &[u8]| bytes.windows(6).any(|it| it == b"<3/39>");
    let (name, _) = all_files(&disk).into_iter().rfind(|(_, bytes)| holds_last(bytes)).unwrap();
    names(&disk, "end").iter().for_each(|slot| disk.tamper(slot, |bytes| bytes[..24].fill(0)));
    flip_in(&disk, &name, b"<3/39>");
    assert_eq!(known_to_lack(&disk), Some(39));
}

/// A power loss keeps only the end of a long frame, and a short one with entries 51 and 52 takes its place. Returns where that is,
/// and the segment as the power loss left it.
fn with_a_short_frame_over_a_torn_one() -> (MemoryDisk, String, usize, Vec<u8>) {
    with_a_short_frame_after(|_, _| {})
}

/// The same, where something befalls the segment for the start in between.
fn with_a_short_frame_after(harm: impl Fn(&MemoryDisk, &str)) -> (MemoryDisk, String, usize, Vec<u8>) {
    let (disk, _) = before_its_record(|| {
        let (disk, mut storage) = with_entries(0);
        let long = [(51, 1000), (53, 10)]
            .map(|(index, bytes)| Entry { data: vec![7; bytes].into(), ..entry(3, index) });
        storage.log.append(2, long.map(|entry| Record::Entry { group: GROUP, entry }).into());
        (disk, storage)
    });
    let segment = names(&disk, "log").remove(0);
    let place = disk.peek(&segment).windows(4).rposition(|tag| tag == b"RECS").unwrap();
    disk.tamper(&segment, |bytes| bytes[place..][..512].fill(0));
    let torn = disk.peek(&segment);

    harm(&disk, &segment);
    let (mut storage, _) = open(&disk);
    disk.read_well();
    storage
        .log
        .append(1, [51, 52].map(|index| Record::Entry { group: GROUP, entry: entry(3, index) }).into());
    storage.run(Default::default()).unwrap();
    (disk, segment, place, torn)
}

/// The end of the torn frame is still there, and the short one loses an entry.
#[test]
fn what_is_left_of_a_torn_frame_does_not_speak_for_the_frame_that_took_its_place() {
    let (disk, segment, _, torn) = with_a_short_frame_over_a_torn_one();
    let leftover = torn.windows(4).rposition(|tag| tag == b"CELL").unwrap();
    disk.tamper(&segment, |bytes| bytes[leftover..torn.len()].copy_from_slice(&torn[leftover..]));
    flip_in(&disk, &segment, b"<3/52>");
    assert_eq!(known_to_lack(&disk), Some(52));
    assert_eq!(open(&disk).1.loose, []);
}

#[test]
fn a_start_on_a_full_disk_deletes_no_entry_behind_damage() {
    for (disk, last) in HARMS.map(with_damage_on_both_sides_of_a_segments_end) {
        disk.set_capacity(disk.used_bytes());
        open(&disk);
        disk.set_capacity(u64::MAX);
        assert_eq!(known_to_lack(&disk), Some(last));
        assert_eq!(recall(&mut open(&disk).0, last), [entry(3, last)]);
    }
}

#[test]
fn a_start_on_a_full_disk_finds_all_that_there_is_and_asks_for_no_other() {
    let (disk, last) = with_damage_on_both_sides_of_a_segments_end(wipe);
    disk.set_capacity(disk.used_bytes());
    let (mut storage, _) = open(&disk);
    assert_eq!(recall(&mut storage, last), [entry(3, last)]);
    disk.set_capacity(1 << 30);
    // Other groups go on before the node starts again.
    storage.log.append(1, vec![large_base(1)]);
    let events = storage.run(Default::default()).unwrap();
    assert!(events.contains(&DiskEvent::Flushed { batch: 1 }) && !events.contains(&DiskEvent::Readable));
    let (mut storage, found) = open(&disk);
    assert_eq!(found.damaged, [GROUP].into());
    assert_eq!(recall(&mut storage, last), [entry(3, last)]);
}

#[test]
fn a_log_that_is_refused_altogether_may_hide_any_entry_also_once_it_is_trimmed() {
    let disk = MemoryDisk::new(0);
    let mut driver = Driver::open(disk.clone(), Config::tiny(), 1).unwrap();
    driver.checkpoint_all().unwrap();
    let first = names(&disk, "log").remove(0);
    while names(&disk, "log").contains(&first) {
        driver.load(10).unwrap();
        driver.checkpoint_all().unwrap();
    }
    disk.fail_reads_after(0);
    assert!(doubts(&disk).may_hide_entries);
    disk.read_well();
    assert!(!doubts(&disk).may_hide_entries);
}

#[test]
fn what_is_left_of_a_torn_frame_does_not_speak_for_a_refused_one() {
    let (disk, segment, place, _) = with_a_short_frame_over_a_torn_one();
    let last = disk.peek(&segment).windows(6).rposition(|it| it == b"<3/52>").unwrap();
    (place..last + 100).for_each(|at| disk.refuse_block(&segment, at));
    assert_eq!(known_to_lack(&disk), Some(52));
}

#[test]
fn what_is_left_of_a_torn_frame_does_not_speak_for_one_that_has_lost_its_header_too() {
    let (disk, segment, place, _) = with_a_short_frame_over_a_torn_one();
    disk.tamper(&segment, |bytes| {
        let starts = |tag: &[u8]| (place..bytes.len()).filter(|&at| bytes[at..].starts_with(tag)).collect();
        let cells: Vec<usize> = starts(b"CELL");
        [place, cells[1]].into_iter().for_each(|part| bytes[part + 10] ^= 1);
    });
    assert_eq!(known_to_lack(&disk), Some(52));
}

/// One start can read nothing, and begins a new log. The next reads the earlier log, and only the first few blocks of the new one.
#[test]
fn the_end_of_an_earlier_log_does_not_hide_a_later_one_that_is_refused() {
    for (refuses_record, given_blocks) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let disk = MemoryDisk::new(0);
        let (mut storage, _) = open(&disk);
        queue_base(&mut storage, 1);
        storage.run(Default::default()).unwrap();
        let earlier = names(&disk, "");
        disk.fail_reads_after(0);
        let (mut storage, _) = open(&disk);
        disk.read_well();
        queue_base(&mut storage, 2);
        storage.run(Default::default()).unwrap();
        let record = Record::Entry { group: GROUP, entry: entry(3, 52) };
        storage.log.append(3, vec![record.clone()]);
        storage.run(Default::default()).unwrap();

        for name in names(&disk, "").into_iter().filter(|name| !earlier.contains(name)) {
            let given_blocks = match name.split('-').next() {
                Some("log") => given_blocks,
                Some("end") if refuses_record => 0,
                _ => continue,
            };
            let refused = given_blocks * disk.block_bytes() as usize..disk.peek(&name).len();
            refused.for_each(|at| disk.refuse_block(&name, at));
        }
        let expected = if refuses_record { ANY_ENTRY } else { entry(3, 52).at };
        assert_eq!(doubts(&disk).set_aside, Some(expected), "{refuses_record}, {given_blocks}");
        disk.read_well();
        assert_eq!(open(&disk).1.contents[&GROUP].records.last(), Some(&record));
    }
}

#[test]
fn a_log_that_is_refused_behind_an_emptied_first_segment_does_not_pass_for_unused() {
    let (disk, entries) = logged();
    disk.tamper(&names(&disk, "log")[0], Vec::clear);
    disk.fail_reads_after(0);
    assert!(doubts(&disk).may_hide_entries);
    disk.read_well();
    assert_eq!(recall(&mut open(&disk).0, 39).first(), entries.last());
}

#[test]
fn a_leftover_that_was_refused_when_it_should_be_erased_does_not_speak_for_a_later_frame() {
    let (disk, segment, place, _) = with_a_short_frame_after(|disk, segment| {
        disk.refuse_block(segment, disk.peek(segment).windows(4).rposition(|tag| tag == b"CELL").unwrap());
    });
    let unrecorded = disk.copy();
    lose_the_record(&unrecorded);
    assert_eq!(open(&unrecorded).1.loose, []);

    let last = disk.peek(&segment).windows(6).rposition(|it| it == b"<3/52>").unwrap();
    (place..last + 100).for_each(|at| disk.refuse_block(&segment, at));
    assert_eq!(known_to_lack(&disk), Some(52));
}

#[test]
fn a_start_on_a_full_disk_with_a_damaged_last_frame_loses_no_entry_to_a_power_loss() {
    for (seed, changes) in (0..20).flat_map(|seed| (0..6).map(move |changes| (seed, changes))) {
        let disk = MemoryDisk::new(seed);
        let (mut storage, _) = open(&disk);
        queue_base(&mut storage, 1);
        storage.run(Default::default()).unwrap();
        let long = Entry { data: vec![7; 1900].into(), ..entry(3, 51) };
        let entries = [long.clone(), entry(3, 52)].map(|entry| Record::Entry { group: GROUP, entry });
        storage.log.append(2, entries.to_vec());
        storage.run(Default::default()).unwrap();
        flip_in(&disk, &names(&disk, "log")[0], b"<3/52>");

        disk.set_capacity(disk.used_bytes());
        disk.fail_after(changes);
        _ = Storage::open(disk.clone(), IDENTITY, Config::tiny(), &mut Collected::default());
        disk.crash();
        disk.set_capacity(u64::MAX);
        assert_eq!(recall(&mut open(&disk).0, 51), [long], "{seed}, {changes}");
    }
}

/// One start sets the group aside and logs for another. The next finds it whole, and the catalogue goes bad beside its next entry.
#[test]
fn a_group_that_is_whole_again_does_not_depend_on_the_catalogue_beside_its_entry() {
    for starts in 1..3 {
        let disk = MemoryDisk::new(0);
        let (mut storage, _) = open(&disk);
        queue_base(&mut storage, 1);
        storage.run(Default::default()).unwrap();
        disk.fail_reads_after(0);
        let (mut storage, _) = open(&disk);
        disk.read_well();
        let at = Position::default();
        storage
            .log
            .append(1, vec![Record::Base { group: GroupId::Root, file: None, at, members: Box::default() }]);
        storage.run(Default::default()).unwrap();

        (0..starts).for_each(|_| storage = open(&disk).0);
        storage
            .log
            .append(1, [51, 52].map(|index| Record::Entry { group: GROUP, entry: entry(3, index) }).into());
        storage.run(Default::default()).unwrap();
        for name in names(&disk, "log") {
            disk.tamper(&name, |bytes| {
                let Some(place) = bytes.windows(6).position(|it| it == b"<3/52>") else { return };
                let catalogue = bytes[..place].windows(4).rposition(|tag| tag == b"CTLG").unwrap();
                bytes[catalogue + 10] ^= 1;
            });
        }
        assert_eq!(recall(&mut open(&disk).0, 52), [entry(3, 52)], "{starts}");
    }
}
