//! A crash at any moment leaves all flushed batches, then whole later ones in order, and never looks like damage.

use std::collections::VecDeque;

use holdfast_storage::{Config, MemoryDisk};
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::{Contents, Driver, names};

fn config() -> Config {
    Config { log_limit_bytes: Some(24 << 10), ..Config::tiny() }
}

/// Starts, checks that one of `allowed` came back, and works until the disk fails. Returns what may come back
/// next time, and whether the work was finished.
fn live(
    disk: &MemoryDisk,
    allowed: VecDeque<Contents>,
    seed: u64,
    steps: usize,
) -> (VecDeque<Contents>, bool) {
    let Ok(mut driver) = Driver::open(disk.clone(), config(), seed) else { return (allowed, false) };
    assert!(driver.damaged.is_empty() && !driver.end_is_unknown, "a crash was taken for damage");
    assert!(allowed.contains(driver.contents()), "a flushed batch is lost, or a batch came back in part");
    let with_files = driver.contents().values().filter(|content| !content.chunks.is_empty()).count();
    assert_eq!(names(disk, "checkpoint").len(), with_files, "orphans are removed");
    let finished = driver.wander(steps).is_ok();
    (driver.outcomes, finished)
}

fn nothing() -> VecDeque<Contents> {
    VecDeque::from([Contents::new()])
}

#[test]
fn power_fails_at_every_step() {
    for seed in 0..4 {
        for step in 0.. {
            let disk = MemoryDisk::new(seed << 32 | step);
            disk.fail_after(step);
            let (allowed, finished) = live(&disk, nothing(), seed, 250);
            disk.crash();
            let (allowed, _) = live(&disk, allowed, !seed, 20);
            disk.crash();
            assert!(live(&disk, allowed, 0, 0).1);
            if finished {
                assert!(step > 200, "the run was too short to show much");
                break;
            }
        }
    }
}

#[test]
fn power_fails_at_every_step_of_overwriting_a_spare_checkpoint() {
    for step in 0.. {
        let disk = MemoryDisk::new(step);
        let mut driver = Driver::open(disk.clone(), config(), step).unwrap();
        driver.checkpoint_bytes = 40_000;
        (0..2).for_each(|_| driver.checkpoint_all().unwrap());
        assert_eq!(names(&disk, "checkpoint").len(), driver.contents().len() + 1, "one is spare");
        disk.fail_after(step);
        let finished = [25_000, 50_000].into_iter().all(|bytes| {
            driver.checkpoint_bytes = bytes;
            driver.checkpoint_all().is_ok()
        });
        disk.crash();
        assert!(live(&disk, driver.outcomes, 0, 0).1);
        if finished {
            assert!(step > 40, "the run was too short to show much");
            break;
        }
    }
}

/// Most incarnations end within their start or their first frames, while they mend what the last one left.
#[test]
fn starts_end_by_kill_or_crash_on_a_disk_that_may_refuse_to_overwrite() {
    for seed in 0..300 {
        let disk = MemoryDisk::new(seed);
        let mut random = SmallRng::seed_from_u64(seed);
        let mut allowed = live(&disk, nothing(), seed, 0).0;
        for _ in 0..30 {
            let most_changes = if random.random_bool(0.7) { 25 } else { 150 };
            disk.fail_after(random.random_range(0..most_changes));
            if random.random_bool(0.2) {
                disk.fill_up_after(random.random_range(0..20));
            }
            allowed = live(&disk, allowed, random.random(), 60).0;
            if random.random() { disk.crash() } else { disk.mend() }
        }
        assert!(live(&disk, allowed, 0, 0).1, "seed {seed}");
    }
}

#[test]
fn a_failed_flush_is_an_error_and_is_not_acknowledged() {
    for seed in 0..50 {
        let disk = MemoryDisk::new(seed);
        let mut driver = Driver::open(disk.clone(), config(), seed).unwrap();
        driver.wander(50).unwrap();
        disk.fail_next_flush();
        driver.entries(400).unwrap();
        assert!(driver.run().unwrap_err().to_string().contains("cannot flush"));
        assert!(!driver.all_flushed());
        assert!(live(&disk, driver.outcomes, 0, 0).1);
    }
}

proptest! {
    /// A kill leaves unflushed writes readable, and what the next incarnation has read must survive a later crash.
    /// Short incarnations end during the start itself.
    #[test]
    fn incarnations_end_by_kill_or_crash_on_a_disk_that_may_be_full(
        seed: u64,
        incarnations in prop::collection::vec((prop_oneof![0..12u64, 0..200u64], any::<bool>(), 20..200u64), 1..12),
    ) {
        let disk = MemoryDisk::new(seed);
        let mut allowed = nothing();
        for (incarnation, (changes, crash, capacity_kib)) in (0..).zip(incarnations) {
            disk.set_capacity(capacity_kib << 10);
            disk.fail_after(changes);
            allowed = live(&disk, allowed, seed.wrapping_add(incarnation), 150).0;
            if crash { disk.crash() } else { disk.mend() }
        }
        prop_assert!(live(&disk, allowed, 0, 0).1);
    }
}
