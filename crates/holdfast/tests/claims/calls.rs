//! A queue's own calls. Each attachment is a compute node of its own.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use holdfast::collections::raw;

use crate::*;

const THREADS: usize = 24;

fn exact(space: &Space, jobs: u64) -> Queue<u64> {
    filled(space, 1, jobs).shard(0).unwrap()
}

fn crowd(space: &Space, work: impl Fn(&Space) + Sync) {
    thread::scope(|scope| (0..THREADS).for_each(|_| _ = scope.spawn(|| work(space))));
}

fn await_that(holds: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while !holds() && began.elapsed() < PATIENCE {
        thread::sleep(Duration::from_millis(5));
    }
    holds()
}

#[test]
fn calls_and_sections_share_a_queue_and_its_order() {
    let (_cluster, space) = start();
    let queue = run(&space, Queue::<[u64; 128]>::create);
    assert_eq!(queue.call_pop(&space, Duration::from_millis(50)), Ok(None));
    assert_eq!(queue.call_claim(&space, NOW, None), Ok(None));
    for nth in 0..30 {
        queue.call_push(&space, nth % 3, &[nth; 128]).unwrap();
    }
    assert_eq!(run(&space, |section| queue.pop(section)), Some((0, [0; 128])));
    let claim = queue.call_claim(&space, NOW, None).unwrap().unwrap();
    assert_eq!((claim.priority, claim.value), (0, [3; 128]));
    run(&space, |section| queue.complete(section, &claim));
    let popped = std::iter::from_fn(|| queue.call_pop(&space, NOW).unwrap());
    let expected =
        (0..3).flat_map(|priority| (priority..30).step_by(3).map(move |nth| (priority, [nth; 128])));
    assert!(popped.eq(expected.skip(2)));
}

#[test]
fn a_call_that_cannot_be_made_says_why() {
    let (_cluster, space) = start();
    let queue = run(&space, Queue::<u64>::create);
    assert!(is_invalid(space.run(|_| queue.call_push(&space, 0, &0)), "within a body"));
    assert!(is_invalid(queue.call_claim(&space, NOW, Some(NOW)), "above zero"));
    assert!(is_invalid(raw::queue::call_push(&space, &bytemuck::cast(queue), 0, &[0; 4]), "types"));
    run(&space, |section| queue.destroy(section));
    assert!(is_invalid(queue.call_push(&space, 0, &0), "destroyed"));
    assert!(is_invalid(queue.call_pop(&space, NOW), "destroyed"));
    assert!(is_invalid(queue.call_claim(&space, NOW, None), "destroyed"));
}

#[test]
fn each_push_reaches_one_of_the_workers_that_sleep() {
    let (cluster, space) = start();
    let (queue, producer, taken) = (exact(&space, 0), attach(&cluster), Mutex::new(Vec::new()));
    let jobs = 20 * THREADS as u64;
    thread::scope(|scope| {
        scope.spawn(|| (0..jobs).for_each(|job| queue.call_push(&producer, job, &job).unwrap()));
        crowd(&space, |space| {
            for _ in 0..20 {
                let (_, job) = queue.call_pop(space, PATIENCE).unwrap().expect("no job came");
                taken.lock().unwrap().push(job);
            }
        });
    });
    let mut taken = taken.into_inner().unwrap();
    taken.sort_unstable();
    assert!(taken.into_iter().eq(0..jobs));
}

/// The executor's program lives on, so a claim that had its epoch would never come back.
#[test]
fn a_claim_that_an_executor_has_made_ends_with_its_caller() {
    const JOBS: u64 = 2_000;
    let (cluster, space) = start();
    let (queue, worker, is_done) = (exact(&space, JOBS + 1_000), attach(&cluster), AtomicBool::new(false));
    let claims = Mutex::new(Vec::new());
    thread::scope(|scope| {
        scope.spawn(|| {
            crowd(&space, |space| {
                while !is_done.load(Relaxed) {
                    let (priority, job) = queue.call_pop(space, PATIENCE).unwrap().expect("no job came");
                    queue.call_push(space, priority, &job).unwrap();
                }
            });
        });
        let is_busy = await_that(|| space.stats().calls_sent > 1_000);
        crowd(&worker, |worker| {
            while claims.lock().unwrap().len() < JOBS as usize {
                let claim = queue.call_claim(worker, PATIENCE, None).unwrap().expect("no job came");
                claims.lock().unwrap().push(claim);
            }
        });
        is_done.store(true, Relaxed);
        assert!(is_busy);
    });
    let claims = claims.into_inner().unwrap();
    assert!(worker.stats().calls_sent > JOBS / 2, "{:?}", worker.stats());
    let claimed = BTreeSet::from_iter(run(&space, |section| queue.claimed(section)));
    assert_eq!(claimed.len(), claims.len());
    assert_eq!(claimed, claims.iter().map(|claim| (claim.priority, claim.value)).collect());
    drop(worker);
    let own = queue.call_claim(&space, NOW, None).unwrap().unwrap();
    assert!(await_that(|| run(&space, |section| queue.claimed(section)) == [(own.priority, own.value)]));
    assert_eq!(space.run(|section| queue.complete(section, &claims[0])), Err(Error::Lapsed));
    run(&space, |section| queue.release(section, &own));
    let entries = run(&space, |section| queue.entries(section));
    assert!(entries.into_iter().eq((0..JOBS + 1_000).map(|job| (job, job))));
}

#[test]
fn no_entry_is_lost_or_doubled_and_no_block_leaks_while_nodes_die_and_executors_detach() {
    const JOBS: u64 = 2_000;
    let mut cluster = Cluster::start(3, 4);
    let (space, file) = (attach(&cluster), cluster.cluster_file().to_owned());
    let before = allocated(&space);
    let whole = filled(&space, 1, JOBS);
    let queue = whole.shard(0).unwrap();
    let (next, taken, sent) = (AtomicU64::new(JOBS), Mutex::new(Vec::new()), AtomicU64::new(0));
    let is_done = AtomicBool::new(false);
    let step = |visitor: &Space| {
        let job = next.fetch_add(1, Relaxed);
        queue.call_push(visitor, job.wrapping_mul(0x9e37_79b9) % 4096 + job, &job).unwrap();
        let (_, job) = queue.call_pop(visitor, NOW).unwrap().expect("the queue is never empty");
        taken.lock().unwrap().push(job);
    };
    let makes_progress = || {
        let enough = sent.load(Relaxed) + 1_000;
        await_that(|| sent.load(Relaxed) > enough)
    };
    thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    let visitor = Space::attach(&file).unwrap();
                    visitor.set_timeout(PATIENCE);
                    let leaves_at = Instant::now() + Duration::from_millis(900);
                    crowd(&visitor, |visitor| {
                        while Instant::now() < leaves_at {
                            step(visitor);
                        }
                    });
                    sent.fetch_add(visitor.stats().calls_sent, Relaxed);
                }
            });
        }
        let has_progressed = (0..2).all(|_| {
            let leader = cluster.leader_of(space.home_of(queue.addr()).unwrap());
            let before = makes_progress();
            cluster.kill(leader);
            let after = makes_progress();
            cluster.start_node(leader);
            cluster.wait_healthy();
            before && after
        });
        is_done.store(true, Relaxed);
        assert!(has_progressed);
    });
    let mut jobs = taken.into_inner().unwrap();
    jobs.extend(run(&space, |section| queue.entries(section)).into_iter().map(|(_, job)| job));
    jobs.sort_unstable();
    assert!(jobs.into_iter().eq(0..next.into_inner()), "a job was lost or doubled");
    run(&space, |section| whole.destroy(section));
    assert_eq!(allocated(&space), before);
}
