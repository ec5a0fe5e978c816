//! Snapshots and recent sections: one state, no older than was allowed, and no round trips for what is cached.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use crate::*;

const LONG: Duration = Duration::from_secs(300);

/// Each home has one counter.
fn counters(section: &mut Section) -> Result<Vec<i64>> {
    (0..HOMES.into()).map(|home| get(section, at(home * STRIPE))).collect()
}

fn bump_all(space: &Space) {
    space.run(|section| (0..HOMES.into()).try_for_each(|home| bump(section, at(home * STRIPE), 1))).unwrap();
}

#[test]
fn cached_reads_take_no_round_trip_and_need_no_cluster() {
    let (cluster, space) = start();
    bump_all(&space);
    let snapshot = space.snapshot(LONG).unwrap();
    let read_both = || [snapshot.run(counters).unwrap(), space.run_recent(LONG, counters).unwrap()];
    assert_eq!(read_both(), [[1; 4]; 2]);
    bump_all(&space);
    let before = space.stats();
    (0..3).for_each(|node| cluster.pause(node));
    assert_eq!(read_both(), [[1; 4]; 2]);
    (0..3).for_each(|node| cluster.resume(node));
    assert_eq!(
        (space.stats().round_trips, space.stats().sections),
        (before.round_trips, before.sections + 2)
    );
    assert_eq!(space.run_read_only(counters).unwrap(), [2; 4]);
    assert_eq!(space.run_recent(Duration::ZERO, counters).unwrap(), [2; 4]);
}

#[test]
fn homes_keep_a_snapshots_state_until_it_is_read() {
    let (_cluster, space) = start();
    bump_all(&space);
    let snapshot = space.snapshot(LONG).unwrap();
    space.run_recent(LONG, |_| Ok::<_, Error>(())).unwrap();
    while snapshot.age() < Duration::from_secs(3) {
        bump_all(&space);
    }
    assert_eq!(snapshot.run(counters).unwrap(), [1; 4]);
    let recent = space.run_recent(LONG, counters).unwrap();
    assert_eq!(recent, [recent[0]; 4]);
}

#[test]
fn expiry_is_an_error_before_a_body_and_after_it() {
    let (_cluster, space) = start();
    let max_age = Duration::from_millis(300);
    for result in [Ok(()), Err(Error::Cancelled)] {
        let snapshot = space.snapshot(max_age).unwrap();
        let linger = |section: &mut Section| {
            counters(section)?;
            thread::sleep(max_age);
            result.clone()
        };
        assert_eq!(snapshot.run(linger), Err(Error::Expired));
        assert_eq!(snapshot.begin().err(), Some(Error::Expired));
    }
    let snapshot = space.snapshot(LONG).unwrap();
    assert!(matches!(snapshot.run(|section| put(section, at(0), 1)), Err(Error::Invalid(_))));
}

#[test]
fn the_wait_for_the_stamp_counts_toward_the_age() {
    let (cluster, space) = start();
    let max_age = Duration::from_millis(300);
    (0..3).for_each(|node| cluster.pause(node));
    thread::sleep(max_age);
    let mut taking = std::pin::pin!(space.snapshot_async(max_age));
    assert!(taking.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop())).is_pending());
    thread::sleep(max_age);
    (0..3).for_each(|node| cluster.resume(node));
    assert_eq!(holdfast::block_on(taking).unwrap().run(counters), Err(Error::Expired));
}

#[test]
fn no_read_is_torn_or_too_old_while_nodes_are_killed_and_paused() {
    const MAX_AGE: Duration = Duration::from_millis(100);
    let (mut cluster, writer) = start();
    let reader = attach(&cluster);
    let returned_at = Mutex::new(Vec::<Instant>::new());
    let snapshot_reads = AtomicU64::new(0);
    let check = |counters: &[i64], now: Instant| {
        let due = returned_at.lock().unwrap().partition_point(|&at| at + MAX_AGE < now);
        assert!(counters == [counters[0]; 4] && counters[0] >= due as i64, "{counters:?}, with {due} due");
    };
    let step = |thread, _| match thread {
        0 => {
            bump_all(&writer);
            returned_at.lock().unwrap().push(Instant::now());
        }
        1 => {
            let began = Instant::now();
            let [first, second] = [(); 2].map(|()| reader.run_recent(MAX_AGE, counters).unwrap());
            check(&first, began);
            assert!(first <= second);
            thread::sleep(MAX_AGE / 50);
        }
        _ => {
            let snapshot = reader.snapshot(MAX_AGE).unwrap();
            let mut first = None;
            loop {
                let (seen, at) = match snapshot.run(|section| Ok((counters(section)?, Instant::now()))) {
                    Err(Error::Expired) => break,
                    result => result.unwrap(),
                };
                check(&seen, at);
                assert_eq!(*first.get_or_insert(seen[0]), seen[0]);
                snapshot_reads.fetch_add(1, Ordering::Relaxed);
                thread::sleep(MAX_AGE / 50);
            }
        }
    };
    let steps = meanwhile(3, step, || {
        for node in 0..3 {
            cluster.kill(node);
            cluster.start_node(node);
            cluster.wait_healthy();
            cluster.pause(node);
            thread::sleep(Duration::from_secs(1));
            cluster.resume(node);
            cluster.wait_healthy();
        }
    });
    assert!(steps.iter().all(|&steps| steps > 3) && snapshot_reads.into_inner() > 0, "{steps:?}");
}

/// Several tries share such a read.
#[test]
fn a_long_read_sees_its_sections_state_and_can_be_waited_on() {
    const LEN: u64 = 9 << 20;
    let (_cluster, space) = start();
    let mark_all = |value| {
        space.run(|section| {
            (0..LEN)
                .step_by(STRIPE as usize)
                .try_for_each(|offset| put(section, at(offset), offset as i64 + value))
        })
    };
    mark_all(1).unwrap();
    let mut section = space.begin_read_only().unwrap();
    assert_eq!(get(&mut section, at(2 * LEN)), Ok(0));
    mark_all(2).unwrap();
    let mut words = vec![0u64; LEN as usize / 8 - 1];
    section.read(at(8), holdfast::bytemuck::cast_slice_mut(&mut words)).unwrap();
    let expected = (8..LEN).step_by(8).map(|offset| if offset % STRIPE == 0 { offset + 1 } else { 0 });
    assert!(words.into_iter().eq(expected));
    assert_eq!(section.wait_for_change(LONG), Ok(true));
}

#[test]
fn a_long_read_fills_the_cache_only_when_it_is_repeated() {
    let (_cluster, space) = start();
    let mut bytes = vec![0; 9 << 20];
    let mut section = space.begin_read_only().unwrap();
    section.read(at(0), &mut bytes).unwrap();
    section.read(at(0), &mut bytes).unwrap();
    drop(section);
    assert_eq!(space.stats().cache_hits, 0);
    let mut section = space.begin_read_only().unwrap();
    section.read(at(0), &mut bytes).unwrap();
    section.read(at(0), &mut bytes).unwrap();
    drop(section);
    assert!(space.stats().cache_hits >= bytes.len() as u64 / 64);
}
