//! The log stays bounded, fits its disk, and outlasts a full one.

use holdfast_storage::{Config, MemoryDisk};

use crate::harness::{Driver, GROUPS, names};

fn start(disk: &MemoryDisk, config: Config, checkpoint_bytes: usize) -> Driver {
    let mut driver = Driver::open(disk.clone(), config, 1).unwrap();
    driver.checkpoint_bytes = checkpoint_bytes;
    driver.checkpoint_all().unwrap();
    driver
}

#[test]
fn the_log_stays_under_its_limit_and_checkpoints_are_evenly_spread() {
    const LIMIT: u64 = 256 << 10;
    let disk = MemoryDisk::new(0);
    let mut driver = start(&disk, Config { log_limit_bytes: Some(LIMIT), ..Config::tiny() }, 10_000);
    for _ in 0..3000 {
        driver.load(1).unwrap();
        assert!(driver.storage.meter.usage().log_bytes <= LIMIT);
        assert_eq!(names(&disk, "checkpoint").len(), GROUPS.len());
    }
    let step = LIMIT * 3 / 4 / GROUPS.len() as u64;
    assert!(driver.asked_at.len() > 30);
    for pair in driver.asked_at.windows(2) {
        assert!((step * 2 / 3..step * 4 / 3).contains(&(pair[1] - pair[0])), "{:?}", driver.asked_at);
    }
    let usage = driver.storage.meter.usage();
    assert!(usage.prewritten_bytes < 2 * LIMIT, "segments are recycled");
}

#[test]
fn a_checkpoint_overwrites_the_spare_one_which_goes_when_room_is_short() {
    let disk = MemoryDisk::new(0);
    let mut driver = start(&disk, Config::tiny(), 50_000);
    for checkpoint_bytes in [40_000, 60_000, 30_000] {
        driver.checkpoint_bytes = checkpoint_bytes;
        driver.checkpoint(GROUPS[0]).unwrap();
        let has_taken_over = names(&disk, "checkpoint").len() == GROUPS.len() + 1;
        driver.run().unwrap();
        assert!(has_taken_over && names(&disk, "checkpoint").len() == GROUPS.len() + 1);
        let usage = driver.storage.meter.usage();
        let end_bytes: usize = names(&disk, "end").iter().map(|name| disk.peek(name).len()).sum();
        assert_eq!(usage.checkpoint_bytes + usage.log_bytes + end_bytes as u64, disk.used_bytes());
        let crashed = disk.copy();
        crashed.crash();
        assert!(Driver::open(crashed, Config::tiny(), 0).unwrap().contents() == driver.contents());
    }
    disk.set_capacity(2 * disk.used_bytes());
    driver.run().unwrap();
    assert_eq!(names(&disk, "checkpoint").len(), GROUPS.len());
}

#[test]
fn the_limit_follows_the_data() {
    let mut driver = start(&MemoryDisk::new(0), Config::tiny(), 1000);
    assert_eq!(driver.storage.meter.usage().log_limit_bytes, Config::tiny().least_limit_bytes);
    driver.checkpoint_bytes = 50_000;
    driver.load(2000).unwrap();
    assert!((800_000..850_000).contains(&driver.storage.meter.usage().log_limit_bytes));
}

#[test]
fn data_of_three_eighths_of_the_disk_never_runs_short() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(8 * 100_000);
    let mut driver = start(&disk, Config::tiny(), 1000);
    for round in 1..3000 {
        // The data grows as fast as it is logged, as in a first load.
        driver.checkpoint_bytes = (1000 + round * 120).min(75_000);
        driver.load(1).unwrap();
        assert!(driver.all_flushed() && !driver.low && driver.failed_files == 0);
    }
    assert!(driver.storage.meter.usage().log_limit_bytes > 250_000);
}

#[test]
fn a_disk_that_others_fill_delays_batches_until_there_is_room() {
    let disk = MemoryDisk::new(0);
    let mut driver = start(&disk, Config::tiny(), 10_000);
    driver.load(100).unwrap();
    disk.set_capacity(0);
    driver.checkpoint(GROUPS[0]).unwrap();
    assert_eq!(driver.failed_files, 1);
    assert_eq!(names(&disk, "checkpoint").len(), GROUPS.len());
    driver.load(200).unwrap();
    assert!(driver.low && !driver.all_flushed());

    disk.set_capacity(1 << 20);
    driver.run().unwrap();
    assert!(!driver.low && driver.all_flushed());
    disk.crash();
    assert!(Driver::open(disk, Config::tiny(), 0).unwrap().contents() == driver.contents());
}

#[test]
fn a_log_that_fills_the_disk_leaves_room_to_trim_itself() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(300_000);
    let mut driver = start(&disk, Config::tiny(), 20_000);
    // Nobody answers the requests for checkpoints, until the log is stuck.
    let mut driver = loop {
        driver.entries(400).unwrap();
        driver.storage.run(Default::default()).unwrap();
        if !driver.storage.log.is_idle() {
            break Driver::open(disk.clone(), Config::tiny(), 2).unwrap();
        }
    };
    driver.checkpoint_bytes = 20_000;
    driver.load(500).unwrap();
    assert!(driver.all_flushed() && !driver.low);
}

#[test]
fn a_new_node_waits_on_a_full_disk() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(0);
    let mut driver = Driver::open(disk.clone(), Config::tiny(), 0).unwrap();
    driver.load(1).unwrap();
    assert!(driver.low && !driver.all_flushed());
    disk.set_capacity(1 << 20);
    driver.run().unwrap();
    assert!(!driver.low && driver.all_flushed());
}
