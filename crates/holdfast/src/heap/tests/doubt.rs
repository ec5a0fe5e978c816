//! Allocating while a home is lost, and a try that is in doubt there has locked some of the books.

use super::{Cluster, MIB};
use crate::block_on;

const HOMES: u64 = 4;
const GIB: u64 = 1 << 30;
const LARGE: u64 = 128 << 10;

/// The block covers a whole band, so it locks a line of marks that speaks for the first gibibyte of each home.
fn with_a_huge_block_in_doubt(space_bytes: u64) -> Cluster {
    let cluster = Cluster::new(space_bytes, HOMES);
    let mut doubter = cluster.begin(&cluster.process());
    assert_eq!(doubter.alloc(HOMES * 16 * MIB, None), Some(0));
    doubter.memory.leave_in_doubt(HOMES - 1);
    cluster
}

/// Each wait takes 0.6 s, and the default timeout is 10 s.
#[test]
fn a_large_block_gets_past_a_huge_one_in_doubt_in_a_few_waits() {
    for space_bytes in [4 * GIB + 16 * MIB, 8 * GIB, 64 * GIB] {
        let cluster = with_a_huge_block_in_doubt(space_bytes);
        let process = cluster.process();
        for most_waits in [5, 0] {
            cluster.run(&process, |attempt| {
                assert!(attempt.alloc(LARGE, None).is_some());
                let waits = attempt.memory.vain_waits;
                assert!(waits <= most_waits, "it waited {waits} times");
            });
        }
    }
}

#[test]
fn its_growing_steps_do_not_miss_the_last_district() {
    let district = Cluster::new(GIB, HOMES).books.district_bytes();
    let cluster = Cluster::new(3 * district, HOMES);
    for start in [0, district] {
        let mut doubter = cluster.begin(&cluster.process());
        assert!(block_on(doubter.allocator.alloc_at(&mut doubter.memory, start, LARGE)).unwrap());
        doubter.memory.leave_in_doubt(HOMES - 1);
    }
    assert_eq!(cluster.begin(&cluster.process()).alloc(LARGE, None), Some(2 * district));
}

#[test]
fn a_small_space_has_room_beside_a_huge_block_in_doubt() {
    let cluster = with_a_huge_block_in_doubt(4 * GIB);
    let mut attempt = cluster.begin(&cluster.process());
    holdfast_known::known_issue("huge-block-in-doubt", "a line is in doubt", || {
        assert!(attempt.alloc(64, None).is_some());
    });
}

/// The block fits between the lost home's runs, but only with the help of a home that has been silent for a moment.
#[test]
fn a_block_goes_round_a_lost_home_although_another_is_late() {
    let alloc_beside = |late| {
        let cluster = Cluster::new(GIB, HOMES);
        cluster.store.borrow_mut().down = Some(1);
        cluster.store.borrow_mut().late = late;
        let mut attempt = cluster.begin(&cluster.process());
        block_on(attempt.allocator.alloc(&mut attempt.memory, LARGE, None))
    };
    assert!(alloc_beside(None).unwrap().is_some());
    assert!(alloc_beside(Some(3)).unwrap().is_some());
}

#[test]
fn a_peek_that_sees_half_of_the_last_block_leaves_no_hole() {
    let cluster = Cluster::new(24 * MIB, 3);
    let process = cluster.process();
    let alloc = || cluster.run(&process, |attempt| attempt.alloc(2 * MIB, None).unwrap());
    assert_eq!(alloc(), 0);
    let page = cluster.books.mark(cluster.books.leaf(2 * MIB - 1)) / 4096;
    cluster.store.borrow_mut().stale.insert(page, vec![0; 4096]);
    assert_eq!(alloc(), 2 * MIB);
}
