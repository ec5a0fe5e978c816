//! Damage is reported, never replayed, and a new base heals it.

use holdfast_storage::{Condition, Config, Disk, MemoryDisk, inspect};
use holdfast_wire::disk::{DiskEvent, DiskOp};
use proptest::prelude::*;

use crate::harness::{Contents, Driver, GROUPS, names};

/// The disk of a node that stopped cleanly, with several segments and a checkpoint for every group.
fn stopped(seed: u64) -> (MemoryDisk, Contents) {
    let disk = MemoryDisk::new(seed);
    let mut driver = Driver::open(disk.clone(), Config::tiny(), seed).unwrap();
    driver.checkpoint_all().unwrap();
    driver.load(20 + seed as usize % 120).unwrap();
    (disk, driver.contents().clone())
}

/// Checks that every group comes back whole, absent, or reported. Returns how many were whole.
fn restart_and_heal(disk: &MemoryDisk, expected: &Contents) -> usize {
    let report = inspect(disk.clone()).unwrap();
    let whole = |driver: &Driver| {
        let mut whole = driver.contents().clone();
        whole.retain(|group, _| !driver.damaged.contains(group));
        whole
    };
    let first = Driver::open(disk.clone(), Config::tiny(), 1).unwrap();
    for (group, content) in first.contents() {
        assert!(expected[group] == *content || first.damaged.contains(group), "{group} lost data in silence");
    }
    let reported_whole = report.groups.iter().filter(|group| group.condition == Condition::Whole);
    assert!(reported_whole.map(|group| &group.group).eq(whole(&first).keys()));

    // The damage is not forgotten by a start that wrote no new base.
    disk.crash();
    let mut second = Driver::open(disk.clone(), Config::tiny(), 2).unwrap();
    assert!(whole(&second) == whole(&first));

    // One group is healed, and the others stay as they were.
    second.checkpoint(GROUPS[0]).unwrap();
    second.storage.run(Default::default()).unwrap();
    disk.crash();
    let mut third = Driver::open(disk.clone(), Config::tiny(), 3).unwrap();
    let mut healed = whole(&first);
    healed.insert(GROUPS[0], second.contents()[&GROUPS[0]].clone());
    assert!(whole(&third) == healed);

    third.checkpoint_all().unwrap();
    third.load(100).unwrap();
    disk.crash();
    let last = Driver::open(disk.clone(), Config::tiny(), 4).unwrap();
    assert!(last.damaged.is_empty() && last.contents() == third.contents());
    assert!(inspect(disk.clone()).unwrap().is_sound());
    whole(&first).len()
}

#[test]
fn every_block_of_every_file_is_checked() {
    let (original, expected) = stopped(15);
    let mut noticed = 0;
    for (name, length) in original.list().unwrap() {
        for block in (0..length as usize).step_by(256) {
            // Once in a header, if the block has one, and once behind it.
            for at in [block + 5, block + 24] {
                let disk = original.copy();
                disk.tamper(&name, |bytes| bytes[at] ^= 1);
                noticed += usize::from(restart_and_heal(&disk, &expected) < GROUPS.len());
            }
        }
    }
    assert!(noticed > 200, "only {noticed} flips hit data");
}

#[test]
fn any_missing_file_is_noticed_or_was_not_needed() {
    for seed in 0..40 {
        let (original, expected) = stopped(seed * 7);
        let whole_without = |name: &String| {
            let disk = original.copy();
            disk.remove(name).unwrap();
            restart_and_heal(&disk, &expected)
        };
        for name in names(&original, "checkpoint") {
            assert_eq!(whole_without(&name), GROUPS.len() - 1, "a checkpoint concerns one group");
        }
        let spare: Vec<_> =
            names(&original, "log").iter().map(|name| whole_without(name) == GROUPS.len()).collect();
        assert!(!spare[0] && spare.is_sorted(), "only the spares, which come last, may go: {spare:?}");
    }
}

#[test]
fn checkpoints_cut_short_or_swapped_are_damaged() {
    let (disk, expected) = stopped(3);
    let files = names(&disk, "checkpoint");
    disk.tamper(&files[0], |bytes| bytes.truncate(bytes.len() - 256));
    disk.rename(&files[1], "aside").unwrap();
    disk.rename(&files[2], &files[1]).unwrap();
    disk.rename("aside", &files[2]).unwrap();
    assert_eq!(restart_and_heal(&disk, &expected), 1);
}

#[test]
fn a_disk_full_of_noise_starts_empty() {
    let (disk, expected) = stopped(5);
    for name in names(&disk, "") {
        disk.tamper(&name, |bytes| bytes.fill(0xa5));
    }
    assert_eq!(restart_and_heal(&disk, &expected), 0);
}

proptest! {
    #[test]
    fn scattered_flips_never_lose_data_in_silence(seed: u64, flips in 1..6) {
        let (disk, expected) = stopped(seed);
        (0..flips).for_each(|_| drop(disk.flip_random_byte()));
        restart_and_heal(&disk, &expected);
    }
}

#[test]
fn a_read_of_pages_gives_no_bytes_that_the_disk_did_not_give() {
    let (disk, _) = stopped(1);
    let mut driver = Driver::open(disk.clone(), Config::tiny(), 1).unwrap();
    let name = names(&disk, "checkpoint-").into_iter().max_by_key(|name| disk.peek(name).len()).unwrap();
    let file = u64::from_str_radix(&name["checkpoint-".len()..], 16).unwrap();
    let mut read = |offset, bytes| {
        let op = DiskOp::ReadPages { ticket: 0, file, offset, bytes };
        let Ok(Some(DiskEvent::PagesRead { bytes, .. })) = driver.storage.submit(op) else { panic!() };
        bytes
    };
    let whole = disk.peek(&name);
    assert_eq!(read(30, 1000).unwrap(), whole[30..1030]);
    assert_eq!(read(whole.len() as u64 - 10, 11), None);
    disk.refuse_block(&name, 1029);
    assert_eq!(read(30, 1000), None);
}
