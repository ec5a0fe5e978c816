//! Damage that takes a log's end away, and leaves something that looks like an earlier one.

use holdfast_storage::{Disk, MemoryDisk};
use holdfast_wire::disk::{ANY_ENTRY, DiskEvent, Entry, Record};

use crate::harness::names;
use crate::salvage::{GROUP, doubts, entry, open, queue_base};

fn starts_of(tag: &[u8], bytes: &[u8]) -> Vec<usize> {
    (0..bytes.len()).filter(|&at| bytes[at..].starts_with(tag)).collect()
}

/// The group's first base has a bad bit, and `harm` befalls all that lies behind its frame.
fn assert_first_base_is_missed(disk: &MemoryDisk, harm: impl Fn(&mut [u8])) {
    disk.tamper(&names(disk, "log")[0], |bytes| {
        let base = starts_of(b"CELL", bytes)[0];
        bytes[base + 26] ^= 1;
        let behind = starts_of(b"MFST", bytes).into_iter().find(|&at| at > base).unwrap() + 40;
        harm(&mut bytes[behind.next_multiple_of(256)..]);
    });
    // A start may write, and the next must be no surer for it.
    for _ in 0..2 {
        assert!(doubts(disk).may_hide_entries);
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
        assert_first_base_is_missed(&disk, harm);
    }
}

#[test]
fn two_bad_bits_in_its_kind_do_not_hide_the_frame_behind_a_base() {
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    queue_base(&mut storage, 1);
    storage.run(Default::default()).unwrap();
    disk.tamper(&names(&disk, "log")[0], |bytes| {
        let [base, behind] = [starts_of(b"CELL", bytes)[0], *starts_of(b"RECS", bytes).last().unwrap()];
        bytes[base + 26] ^= 1;
        bytes[behind] ^= 3;
    });
    assert_eq!(doubts(&disk).set_aside, Some(entry(3, 50).at));
}

/// The node stops right after the base's own flush. Its next start may have no room for another frame, and vouches for the base.
#[test]
fn a_first_base_that_a_start_has_found_is_missed() {
    let stop_after = |changes| {
        let disk = MemoryDisk::new(0);
        let (mut storage, _) = open(&disk);
        queue_base(&mut storage, 1);
        let flushes = storage.meter.usage().flushes;
        disk.fail_after(changes);
        assert!(storage.log.flush().is_err());
        disk.mend();
        (storage.meter.usage().flushes > flushes).then_some(disk)
    };
    let disk = (0..).find_map(stop_after).unwrap();
    assert!(open(&disk).1.contents.contains_key(&GROUP));
    assert_first_base_is_missed(&disk, |behind| behind.fill(0));
}

#[test]
fn a_new_log_that_has_vanished_is_missed() {
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    queue_base(&mut storage, 1);
    storage.run(Default::default()).unwrap();
    storage.log.mark_end().unwrap();
    let earlier = names(&disk, "log");
    disk.fail_reads_after(0);
    let (mut storage, _) = open(&disk);
    disk.read_well();
    queue_base(&mut storage, 2);
    storage.run(Default::default()).unwrap();
    names(&disk, "log").iter().filter(|it| !earlier.contains(it)).for_each(|it| disk.remove(it).unwrap());

    // The second start finds a third log, and the floor in that.
    for batch in 1..3 {
        assert_eq!(doubts(&disk).set_aside, Some(ANY_ENTRY));
        let (mut storage, _) = open(&disk);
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
    assert_eq!(doubts(&disk).set_aside, Some(ANY_ENTRY));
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

/// The last frame is so near the segment's end that no copy of it fits behind it.
#[test]
fn a_torn_frame_on_a_full_disk_is_no_damage_and_is_rescued_once_there_is_room() {
    let disk = MemoryDisk::new(0);
    let (mut storage, _) = open(&disk);
    queue_base(&mut storage, 1);
    storage.run(Default::default()).unwrap();
    let long = Entry { data: vec![7; 1900].into(), ..entry(3, 51) };
    storage
        .log
        .append(2, [long.clone(), entry(3, 52)].map(|entry| Record::Entry { group: GROUP, entry }).into());
    storage.run(Default::default()).unwrap();
    disk.tamper(&names(&disk, "log")[0], |bytes| {
        let last = starts_of(b"<3/52>", bytes)[0];
        bytes[last] ^= 1;
    });

    disk.set_capacity(0);
    let (mut storage, found) = open(&disk);
    assert!(found.damaged.is_empty() && !found.end_is_unknown);
    assert_eq!(found.loose, [(GROUP, long.clone())]);
    storage
        .log
        .append(1, vec![Record::State { group: GROUP, term: 4, vote: None, commit: 50, blank: false }]);
    let flushed = DiskEvent::Flushed { batch: 1 };
    assert!(!storage.run(Default::default()).unwrap().contains(&flushed));
    disk.set_capacity(u64::MAX);
    assert!(storage.run(Default::default()).unwrap().contains(&flushed));

    disk.crash();
    let (_, found) = open(&disk);
    assert!(found.damaged.is_empty() && !found.end_is_unknown);
    assert_eq!(found.loose, [(GROUP, long)]);
    assert_eq!(doubts(&disk).torn, Some(entry(3, 52).at));
}
