//! Damage that takes a log's end away, and leaves something that looks like an earlier one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_storage::{Disk, MemoryDisk, Storage};
use holdfast_wire::GroupId;
use holdfast_wire::disk::{ANY_ENTRY, DiskEvent, DiskOp, Entry, Members, Record};

use crate::harness::{Collected, IDENTITY, names};
use crate::salvage::{
    GROUP, all_files, before_its_record, doubts, entry, flip_in, known_to_lack, logged, lose_the_record,
    open, queue_base, recall, roomy, with_entries,
};

fn starts_of(tag: &[u8], bytes: &[u8]) -> Vec<usize> {
    (0..bytes.len()).filter(|&at| bytes[at..].starts_with(tag)).collect()
}

/// The group's first base has a bad bit, and `harm` befalls all that lies behind its frame.
fn assert_first_base_is_missed(disk: &MemoryDisk, harm: impl Fn(&mut [u8])) {
    disk.tamper(&names(disk, "log")[0], |bytes| {
        let base = starts_of(b"CELL", bytes)[0];
        bytes[base + 26] ^= 1;
        harm(&mut bytes[(base + 60).next_multiple_of(256)..]);
    });
    // A start may write, and the next must be no surer for it.
    for _ in 0..2 {
        assert_eq!(known_to_lack(disk), Some(50));
    }
}

#[test]
fn a_first_base_is_missed_whatever_befalls_the_frame_behind_it() {
    let harms: [fn(&mut [u8]); 2] = [
        |behind| {
            behind[0] ^= 3;
            let catalogue = starts_of(b"CTLG", behind)[0];
            behind[catalogue + 30] ^= 1;
        },
        |behind| behind.fill(0),
    ];
    for harm in harms {
        let disk = MemoryDisk::new(0);
        let (mut storage, _) = open(&disk);
        queue_base(&mut storage, 1);
        storage.run(Default::default()).unwrap();
        storage.log.append(2, Vec::new());
        storage.run(Default::default()).unwrap();
        assert_first_base_is_missed(&disk, harm);
    }
}

#[test]
fn two_bad_bits_in_its_kind_do_not_hide_the_frame_behind_a_base() {
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    queue_base(&mut storage, 1);
    storage.run(Default::default()).unwrap();
    storage.log.append(2, Vec::new());
    storage.run(Default::default()).unwrap();
    disk.tamper(&names(&disk, "log")[0], |bytes| {
        let [base, behind] = [starts_of(b"CELL", bytes)[0], *starts_of(b"RECS", bytes).last().unwrap()];
        bytes[base + 26] ^= 1;
        bytes[behind] ^= 3;
    });
    assert_eq!(doubts(&disk).set_aside, Some(entry(3, 50).at));
}

/// The node stops right after the base's own flush. Its next start vouches for the base.
#[test]
fn a_first_base_that_a_start_has_found_is_missed() {
    let (disk, _) = before_its_record(|| {
        let disk = MemoryDisk::new(0);
        let (mut storage, _) = open(&disk);
        queue_base(&mut storage, 1);
        (disk, storage)
    });
    assert!(open(&disk).1.contents.contains_key(&GROUP));
    assert_first_base_is_missed(&disk, |behind| behind.fill(0));
}

#[test]
fn a_new_log_that_has_vanished_is_missed() {
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    queue_base(&mut storage, 1);
    storage.run(Default::default()).unwrap();
    let earlier = names(&disk, "log");
    disk.fail_reads_after(0);
    let (mut storage, _) = open(&disk);
    disk.read_well();
    queue_base(&mut storage, 2);
    storage.run(Default::default()).unwrap();
    names(&disk, "log").iter().filter(|it| !earlier.contains(it)).for_each(|it| disk.remove(it).unwrap());

    let unrecorded = disk.copy();
    let record = names(&disk, "end").split_off(2);
    record.iter().for_each(|name| unrecorded.tamper(name, Vec::clear));

    // Without the record, the second start finds a third log.
    for (batch, (disk, expected)) in (1..3)
        .flat_map(|batch| [(&disk, entry(3, 51).at), (&unrecorded, ANY_ENTRY)].map(|case| (batch, case)))
    {
        assert_eq!(doubts(disk).set_aside, Some(expected));
        let (mut storage, _) = open(disk);
        storage.log.append(batch, Vec::new());
        storage.run(Default::default()).unwrap();
    }
}

#[test]
fn a_last_segment_that_has_vanished_is_missed_though_the_frame_before_it_has_bad_bits() {
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    queue_base(&mut storage, 1);
    let first = names(&disk, "log").remove(0);
    let mut last = 50;
    while starts_of(b"NEXT", &disk.peek(&first)).is_empty() {
        last += 1;
        storage.log.append(last, vec![Record::Entry { group: GROUP, entry: entry(3, last) }]);
        storage.run(Default::default()).unwrap();
    }
    disk.tamper(&first, |bytes| {
        let next = starts_of(b"NEXT", bytes)[0];
        bytes[next..next + 24].iter_mut().step_by(2).for_each(|byte| *byte ^= 1);
    });
    disk.remove(&names(&disk, "log")[1]).unwrap();
    assert_eq!(known_to_lack(&disk), Some(last));
}

#[test]
fn a_segment_that_is_cut_short_at_any_byte_may_have_held_what_is_gone() {
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    queue_base(&mut storage, 1);
    storage.run(Default::default()).unwrap();
    for index in 51..=53 {
        storage.log.append(index, vec![Record::Entry { group: GROUP, entry: entry(3, index) }]);
        storage.run(Default::default()).unwrap();
    }
    let name = names(&disk, "log").remove(0);
    let bytes = disk.peek(&name);
    for length in starts_of(b"<3/51>", &bytes)[0]..starts_of(b"<3/53>", &bytes)[0] {
        let disk = disk.copy();
        disk.tamper(&name, |bytes| bytes.truncate(length));
        assert!(doubts(&disk).set_aside >= Some(entry(3, 53).at), "cut at {length}");
    }
}

#[test]
fn a_torn_frame_on_a_full_disk_is_no_damage_and_the_log_goes_on() {
    let (disk, _) = before_its_record(|| {
        let (disk, mut storage) = with_entries(0);
        let long = Entry { data: vec![7; 1900].into(), ..entry(3, 51) };
        storage.log.append(2, [long, entry(3, 52)].map(|entry| Record::Entry { group: GROUP, entry }).into());
        (disk, storage)
    });
    flip_in(&disk, &names(&disk, "log")[0], b"<3/52>");

    disk.set_capacity(0);
    let (mut storage, found) = open(&disk);
    assert!(found.damaged.is_empty() && !found.end_is_unknown && found.loose.is_empty());
    let state = Record::State { group: GROUP, term: 4, vote: None, commit: 50, blank: false };
    storage.log.append(1, vec![state.clone()]);
    assert!(storage.run(Default::default()).unwrap().contains(&DiskEvent::Flushed { batch: 1 }));

    disk.crash();
    let (_, found) = open(&disk);
    assert!(found.damaged.is_empty() && !found.end_is_unknown);
    assert_eq!(found.contents[&GROUP].records[1..], [state]);
}

#[test]
fn a_log_that_reads_as_zeros_from_any_block_on_is_known_to_lack_what_was_there() {
    let (original, _) = logged();
    let mut tried = 0;
    for (name, bytes) in all_files(&original).into_iter().filter(|(name, _)| name.starts_with("log")) {
        for start in (0..bytes.len()).step_by(256).filter(|&at| bytes[at..].iter().any(|&byte| byte != 0)) {
            let disk = original.copy();
            disk.tamper(&name, |bytes| bytes[start..].fill(0));
            let later = names(&disk, "log").into_iter().filter(|other| *other > name);
            later.for_each(|other| disk.tamper(&other, |bytes| bytes.fill(0)));
            assert_eq!(known_to_lack(&disk), Some(39), "{name} from {start}");
            tried += 1;
        }
    }
    assert!(tried > 20);
}

/// The log with its last frame zeroed, and the slot that has its last record.
fn without_its_last_frame(entries: u64) -> (MemoryDisk, String) {
    let before = all_files(&with_entries(entries - 1).0);
    let (disk, _) = with_entries(entries);
    let slot = names(&disk, "end").into_iter().find(|name| disk.peek(name) != before[name]).unwrap();
    for name in names(&disk, "log") {
        disk.tamper(&name, |bytes| match before.get(&name) {
            Some(old) => bytes.clone_from(old),
            None => bytes.fill(0),
        });
    }
    (disk, slot)
}

#[test]
fn a_last_frame_that_is_gone_with_its_record_does_not_pass_for_unwritten() {
    for entries in 1..30 {
        let (disk, slot) = without_its_last_frame(entries);
        assert_eq!(known_to_lack(&disk.copy()), Some(50 + entries));
        disk.tamper(&slot, |bytes| bytes.fill(0));
        assert_eq!(doubts(&disk).set_aside, Some(ANY_ENTRY));
    }
}

#[test]
fn one_bad_block_in_each_slot_costs_nothing_and_the_record_is_healed() {
    let (original, _) = with_entries(3);
    let slots = names(&original, "end");
    for (at, is_running) in
        (0..original.peek(&slots[0]).len()).step_by(256).flat_map(|at| [(at, true), (at, false)])
    {
        let (disk, mut storage) = with_entries(3);
        let mut spoil = |at: usize| {
            slots.iter().for_each(|slot| disk.tamper(slot, |bytes| bytes[at..][..256].fill(0xa5)));
            assert!(holdfast_storage::inspect(disk.copy()).unwrap().is_sound(), "at {at}");
            if is_running {
                (1..4).for_each(|step| drop(storage.scrubber.step(Duration::from_secs(1000 * step))));
            } else {
                storage = open(&disk).0;
            }
            storage.run(Default::default()).unwrap();
        };
        let half = original.peek(&slots[0]).len() / 2;
        spoil(at);
        // The other copy.
        spoil((at + half) % (2 * half));
    }
}

#[test]
fn any_one_file_of_a_log_shows_that_the_disk_was_not_empty() {
    let (original, _) = logged();
    let files = [names(&original, "end"), names(&original, "log")].concat();
    for kept in &files {
        let disk = original.copy();
        files.iter().filter(|&name| name != kept).for_each(|name| disk.remove(name).unwrap());
        assert!(doubts(&disk).may_hide_entries, "{kept}");
    }
}

#[test]
fn a_record_that_vanishes_while_the_node_runs_is_written_again() {
    let (disk, mut storage) = with_entries(3);
    lose_the_record(&disk);
    storage.scrubber.step(Duration::ZERO);
    storage.run(Default::default()).unwrap();
    disk.crash();
    assert_eq!(doubts(&disk).set_aside, None);
}

/// Other files use up the disk, and entries the log, until the base's frame is the last that fits. The power fails at any point.
#[test]
fn a_base_on_a_full_disk_that_goes_bad_has_not_cost_what_it_replaces() {
    let mut unrecorded = 0;
    for (entries, changes) in (1..50).flat_map(|entries| (0..10).map(move |changes| (entries, changes))) {
        let (disk, mut storage) = with_entries(0);
        disk.set_capacity(0);
        let mut last = 50;
        while last < 50 + entries && storage.log.is_idle() {
            last += 1;
            storage.log.append(last, vec![Record::Entry { group: GROUP, entry: entry(3, last) }]);
            storage.run(Default::default()).unwrap();
        }
        if !storage.log.is_idle() {
            continue;
        }
        let before = all_files(&disk);
        storage.log.append(100, vec![empty_base(last)]);
        disk.fail_after(changes);
        _ = storage.run(Default::default());
        disk.crash();
        for name in names(&disk, "log").into_iter().filter(|name| before.contains_key(name)) {
            disk.tamper(&name, |bytes| bytes.clone_from(&before[&name]));
        }

        let (mut storage, found) = open(&disk);
        if found.contents[&GROUP].records[0] == empty_base(last) {
            continue;
        }
        unrecorded += 1;
        assert_eq!(found.contents[&GROUP].chunks, [vec![1; 100]], "{entries} entries, {changes} changes");
        assert!((51..=last).all(|index| recall(&mut storage, index) == [entry(3, index)]));
    }
    assert!(unrecorded > 20, "only {unrecorded} bases were lost");
}

fn empty_base(index: u64) -> Record {
    Record::Base { group: GROUP, file: None, at: entry(3, index).at, members: Box::default() }
}

/// A power loss tears a long frame, whose last entry is of a term that nothing else records. The start has no room to erase that.
#[test]
fn nothing_is_logged_until_what_a_torn_frame_has_left_is_erased() {
    for writes in 0..4 {
        let (disk, _) = before_its_record(|| {
            let (disk, mut storage) = with_entries(0);
            let long = Entry { data: vec![7; 1000].into(), ..entry(4, 51) };
            storage
                .log
                .append(2, [long, entry(4, 52)].map(|entry| Record::Entry { group: GROUP, entry }).into());
            (disk, storage)
        });
        let segment = names(&disk, "log").remove(0);
        let frame = *starts_of(b"RECS", &disk.peek(&segment)).last().unwrap();
        disk.tamper(&segment, |bytes| bytes[frame..][..256].fill(0));

        disk.fill_up_after(0);
        let (mut storage, _) = open(&disk);
        disk.fill_up_after(writes);
        // The term is used again.
        let other = Entry { data: vec![8].into(), ..entry(4, 51) };
        storage.log.append(1, vec![Record::Entry { group: GROUP, entry: other.clone() }]);
        let flushed = DiskEvent::Flushed { batch: 1 };
        let is_flushed = storage.run(Default::default()).unwrap().contains(&flushed);
        assert_eq!(is_flushed, writes == 3, "the erasure, the frame and its record are one write each");
        disk.mend();
        assert_eq!(storage.run(Default::default()).unwrap().contains(&flushed), !is_flushed);

        disk.crash();
        assert_eq!(recall(&mut open(&disk.copy()).0, 51), [other]);
        lose_the_record(&disk);
        assert_eq!(open(&disk).1.loose, []);
    }
}

/// So a term that anybody has heard of is never used again, and no loose entry passes for another of the same term.
#[test]
fn a_vote_is_remembered_though_its_frame_is_gone() {
    let (disk, mut storage) = with_entries(1);
    let before = all_files(&disk);
    let vote = Record::State { group: GROUP, term: 4, vote: Some(1), commit: 50, blank: false };
    storage.log.append(2, vec![vote.clone()]);
    storage.run(Default::default()).unwrap();
    names(&disk, "log").iter().for_each(|name| disk.tamper(name, |bytes| bytes.clone_from(&before[name])));
    assert_eq!(open(&disk).1.remains.get(&GROUP).and_then(|it| it.state.clone()), Some(vote));
}

/// Puts back those of the files in `earlier` whose names begin so.
fn put_back(disk: &MemoryDisk, earlier: &BTreeMap<String, Vec<u8>>, prefix: &str) {
    names(disk, prefix).iter().for_each(|name| disk.tamper(name, |bytes| bytes.clone_from(&earlier[name])));
}

#[test]
fn slots_that_are_old_or_swapped_do_not_pass_for_an_earlier_end() {
    const ENTRIES: u64 = 24;
    let (original, _) = with_entries(ENTRIES);
    let slots = names(&original, "end");
    let versions: Vec<Vec<u8>> = (0..=ENTRIES)
        .map(|entries| with_entries(entries).0)
        .flat_map(|disk| slots.iter().map(move |slot| disk.peek(slot)))
        .collect::<BTreeSet<_>>()
        .into_iter()
        .collect();
    for pair in versions.iter().flat_map(|first| versions.iter().map(move |second| [first, second])) {
        let disk = original.copy();
        slots.iter().zip(pair).for_each(|(slot, old)| disk.tamper(slot, |bytes| bytes.clone_from(old)));
        let (mut storage, found) = open(&disk);
        assert_eq!(found.end_is_unknown, !found.damaged.is_empty());
        assert_eq!(recall(&mut storage, 50 + ENTRIES), [entry(3, 50 + ENTRIES)]);
    }
}

/// Each frame behind the old record has a bad bit. The one that ends their segment shows that they were recorded.
#[test]
fn an_old_record_does_not_pass_for_the_last_if_a_segment_ends_behind_it() {
    let has_next = |disk: &MemoryDisk| !starts_of(b"NEXT", &disk.peek(&names(disk, "log")[0])).is_empty();
    let entries = (0..).find(|&entries| has_next(&with_entries(entries).0)).unwrap();
    let (disk, _) = with_entries(entries);
    put_back(&disk, &all_files(&with_entries(entries - 2).0), "end");
    for (segment, index) in names(&disk, "log").iter().zip([49 + entries, 50 + entries]) {
        flip_in(&disk, segment, &entry(3, index).data);
    }
    assert_eq!(doubts(&disk).set_aside, Some(ANY_ENTRY));
}

/// The disk has dropped the last write of the record. Much later, a bit flips in the last frame.
#[test]
fn a_record_that_goes_back_while_the_node_runs_is_written_again() {
    let (disk, mut storage) = with_entries(3);
    put_back(&disk, &all_files(&with_entries(2).0), "end");
    storage.scrubber.step(Duration::ZERO);
    storage.run(Default::default()).unwrap();
    disk.crash();
    flip_in(&disk, &names(&disk, "log")[0], &entry(3, 53).data);
    assert_eq!(known_to_lack(&disk), Some(53));
}

/// A power loss has kept one copy of the last record, and the start has vouched for its frame. Then both go bad.
#[test]
fn the_outdated_copy_in_a_torn_slot_does_not_outlast_a_start() {
    let before = all_files(&with_entries(2).0);
    let (disk, _) = with_entries(3);
    let slot = names(&disk, "end").into_iter().find(|name| disk.peek(name) != before[name]).unwrap();
    let half = before[&slot].len() / 2;
    disk.tamper(&slot, |bytes| bytes[half..].copy_from_slice(&before[&slot][half..]));
    assert_eq!(doubts(&disk).set_aside, None);

    disk.tamper(&slot, |bytes| bytes[..half].fill(0));
    flip_in(&disk, &names(&disk, "log")[0], &entry(3, 53).data);
    assert_eq!(doubts(&disk).set_aside, Some(ANY_ENTRY));
}

/// One start could read nothing, and has begun a new log. Returns the files from before that too.
fn with_a_new_log() -> (MemoryDisk, Storage, Vec<String>) {
    let (disk, _) = with_entries(1);
    let earlier = names(&disk, "");
    disk.fail_reads_after(0);
    let (mut storage, _) = open(&disk);
    disk.read_well();
    storage.run(Default::default()).unwrap();
    (disk, storage, earlier)
}

#[test]
fn a_new_log_that_is_refused_and_has_no_record_does_not_pass_for_the_old_ones_spares() {
    let (disk, mut storage, earlier) = with_a_new_log();
    queue_base(&mut storage, 2);
    storage.run(Default::default()).unwrap();
    for name in names(&disk, "").iter().filter(|name| !earlier.contains(name)) {
        (0..disk.peek(name).len()).for_each(|at| disk.refuse_block(name, at));
        if name.starts_with("end") {
            disk.remove(name).unwrap();
        }
    }
    let segments = names(&disk, "log");
    assert_eq!(doubts(&disk).set_aside, Some(ANY_ENTRY));
    assert_eq!(names(&disk, "log"), segments);
}

/// The second start reads the earlier log after all. Its keeper runs before its first frame.
#[test]
fn an_earlier_logs_record_stays_while_the_last_record_refers_to_it() {
    let (disk, ..) = with_a_new_log();
    open(&disk).0.keeper.tend(Default::default()).unwrap();
    let (mut storage, found) = open(&disk);
    assert!(found.damaged.is_empty() && !found.end_is_unknown);
    storage.run(Default::default()).unwrap();
    assert_eq!(names(&disk, "end").len(), 2);
}

#[test]
fn a_doubt_that_has_ended_does_not_come_back_though_nothing_more_is_logged() {
    let (disk, mut storage, _) = with_a_new_log();
    queue_base(&mut storage, 2);
    storage.run(Default::default()).unwrap();
    storage.submit(DiskOp::ForgetUnreadable).unwrap();
    storage.run(Default::default()).unwrap();
    assert!(!open(&disk).1.end_is_unknown);
}

/// The groups bring the record to every distance from its slots' ends. Only a record that grows by much has to wait.
#[test]
fn a_full_disk_has_room_to_record_a_base() {
    let base = |home, voters| {
        let members = Box::new(Members { voters: (0..voters).collect(), ..Members::default() });
        Record::Base { group: GroupId::Home(home), file: None, at: entry(3, 50).at, members }
    };
    for homes in 1..20 {
        let disk = MemoryDisk::new(0);
        let mut storage = Storage::open(disk.clone(), IDENTITY, roomy(), &mut Collected::default()).unwrap();
        let mut is_flushed = |batch, records: Option<Vec<Record>>| {
            records.into_iter().for_each(|records| storage.log.append(batch, records));
            storage.run(Default::default()).unwrap().contains(&DiskEvent::Flushed { batch })
        };
        assert!(is_flushed(1, Some((0..homes).map(|home| base(home, 3)).collect())));
        disk.set_capacity(0);
        assert!(is_flushed(2, Some(vec![base(0, 100)])), "{homes} homes");
        assert!(!is_flushed(3, Some(vec![base(0, 1000)])), "{homes} homes");
        disk.set_capacity(1 << 30);
        assert!(is_flushed(3, None), "{homes} homes");
    }
}
