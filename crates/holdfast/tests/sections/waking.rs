//! Hundreds of sleepers on several lanes, beside futures that are woken and never polled, and so wake nobody in turn.

use std::pin::pin;
use std::sync::atomic::AtomicI64;
use std::task::{Context, Waker};
use std::time::Duration;

use holdfast::Options;

use super::*;

const THREADS: u64 = 200;
const PAIRS: u64 = 512;

/// Two counts on different homes, which only ever rise together.
fn pair(nth: u64) -> [Addr; 2] {
    [0, 1].map(|side| at((nth % 4 + side) * STRIPE + (nth / 4 * 2 + side) * 64))
}

fn read_pair(section: &mut Section, nth: u64, at_least: i64) -> Result<i64> {
    let [left, right] = pair(nth);
    let count = get(section, left)?;
    assert!(count >= at_least, "a try has missed a commit that returned before it began");
    assert_eq!(get(section, right)?, count, "a try has seen half of a section");
    Ok(count)
}

#[test]
fn every_sleeper_wakes_with_its_own_answer_while_a_leader_dies() {
    let mut cluster = Cluster::start(3, HOMES);
    let mut options = Options::default();
    (options.lanes, options.sections_per_lane) = (2, THREADS as usize / 2);
    let space = Space::attach_with(cluster.cluster_file(), options).unwrap();
    space.set_timeout(Duration::from_secs(120));
    let acknowledged = Vec::from_iter((0..PAIRS).map(|_| AtomicI64::new(0)));
    let total = || acknowledged.iter().map(|count| count.load(Ordering::SeqCst)).sum::<i64>();
    let step = |thread: u64, turn: u64| {
        let nth = (thread * 31 + turn * (2 * thread + 1)) % PAIRS;
        let ranges = pair(nth).map(|addr| (addr, 8));
        let at_least = acknowledged[nth as usize].load(Ordering::SeqCst);
        let mut abandoned = space.begin_async();
        let mut unheeded = pin!(abandoned.prefetch(&ranges));
        if turn % 4 == 3 {
            let _ = unheeded.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            space.run_read_only(|section| read_pair(section, nth, at_least)).unwrap();
            return;
        }
        let raise = |section: &mut Section| {
            section.prefetch(&ranges[..(turn % 4) as usize])?;
            let count = read_pair(section, nth, at_least)?;
            pair(nth).into_iter().try_for_each(|addr| put(section, addr, count + 1))
        };
        space.run(raise).unwrap();
        acknowledged[nth as usize].fetch_add(1, Ordering::SeqCst);
    };
    let await_commits = || {
        let goal = total() + 10 * THREADS as i64;
        while total() < goal {
            thread::sleep(Duration::from_millis(10));
        }
    };
    meanwhile(THREADS, step, || {
        await_commits();
        let leader = cluster.leader_of(0);
        cluster.kill(leader);
        await_commits();
    });
    for (nth, count) in (0..).zip(&acknowledged) {
        let found = space.run_read_only(|section| read_pair(section, nth, 0)).unwrap();
        assert_eq!(found, count.load(Ordering::SeqCst));
    }
}
