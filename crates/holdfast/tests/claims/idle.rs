//! Many workers of one process, who wait for few jobs.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;

use crate::*;

const WORKERS: u64 = 200;

/// Each worker claims jobs until a flag is set, which it reads first. Pushes `bursts` in turn, and returns the tries for each.
fn tries_for(shards: usize, bursts: &[u64]) -> Vec<u64> {
    let (cluster, space) = start();
    space.set_timeout(PATIENCE);
    let (pusher, queue) = (attach(&cluster), filled(&space, shards, 0));
    let stop = run(&space, |section| section.create(&[0_u64; 64]));
    let (tries, (sender, claimed)) = (AtomicU64::new(0), mpsc::channel());
    let next = |section: &mut Section| {
        tries.fetch_add(1, Relaxed);
        if section.load(stop)?[0] == 1 {
            return Ok(None);
        }
        Ok(Some(queue.claim(section, 2 * PATIENCE, None)?.expect("nothing woke this worker")))
    };
    thread::scope(|scope| {
        for _ in 0..WORKERS {
            scope.spawn(|| {
                std::iter::from_fn(|| run(&space, next)).for_each(|it| sender.send(it.value).unwrap())
            });
        }
        let push = |&jobs: &u64| {
            let before = tries.load(Relaxed);
            run(&pusher, |section| (0..jobs).try_for_each(|job| queue.push(section, job, &job)));
            let taken = BTreeSet::from_iter((0..jobs).map(|_| claimed.recv_timeout(PATIENCE).unwrap()));
            assert_eq!(taken, (0..jobs).collect());
            tries.load(Relaxed) - before
        };
        let counts = bursts.iter().map(push).collect();
        run(&pusher, |section| section.store(stop, &[1; 64]));
        counts
    })
}

#[test]
fn a_push_wakes_few_of_a_process_s_idle_workers() {
    for shards in [1, 1600] {
        let mut counts = tries_for(shards, &[1; 100]);
        counts.sort_unstable();
        println!(
            "{shards} shards: {} tries for a job at the median, and {} in all",
            counts[50],
            counts.iter().sum::<u64>()
        );
        assert!(counts[50] < WORKERS / 10, "{counts:?}");
    }
}

#[test]
fn no_job_of_a_burst_is_left_while_workers_wait() {
    let mut rng = StdRng::seed_from_u64(1);
    let bursts = Vec::from_iter((0..30).map(|_| 1 << rng.random_range(0..8)));
    for shards in [4, 1600] {
        tries_for(shards, &bursts);
    }
}

/// Each takes one job and stays busy, so only being called gets the rest to the queue. They have read nothing before.
#[test]
fn those_in_line_are_called_when_the_sleeper_gives_up_or_takes_a_job() {
    let (_cluster, space) = start();
    let queue = filled(&space, 1, 0);
    let wait = |time| run(&space, |section| queue.pop_wait(section, time)).map(|entry| entry.1);
    thread::scope(|scope| {
        let first = scope.spawn(|| wait(Duration::from_millis(600)));
        thread::sleep(Duration::from_millis(200));
        let rest = Vec::from_iter((0..20).map(|_| scope.spawn(|| wait(Duration::MAX))));
        assert_eq!(wait(Duration::from_millis(100)), None);
        assert_eq!(first.join().unwrap(), None);
        run(&space, |section| (0..20).try_for_each(|job| queue.push(section, job, &job)));
        assert_eq!(
            BTreeSet::from_iter(rest.into_iter().flat_map(|it| it.join().unwrap())),
            (0..20).collect()
        );
    });
}
