//! The searches for lapsed claims: beside a lost home, in a full space, and in a program that has used many locks.

use holdfast::collections::{Barrier, Lock};

use crate::faults::until;
use crate::*;

const HOUR: Duration = Duration::from_secs(3600);

/// Each node has one home, and the first has the root too.
fn unreplicated() -> (Cluster, Space) {
    let cluster = Cluster::start_with(3, 3, |layout| layout.replicas = 1);
    let space = attach(&cluster);
    (cluster, space)
}

/// An empty queue that lies on this home, or else on any other, with its first slots.
fn queue_on(space: &Space, home: u32, is_there: bool) -> ShardedQueue<u64> {
    let homes = |queue: &ShardedQueue<u64>| {
        let claim = take(space, *queue);
        run(space, |section| queue.complete(section, &claim));
        run(space, |section| queue.allocations(section)).into_iter().map(|addr| space.home_of(addr))
    };
    let queues = (0..100).map(|_| filled(space, 1, 1));
    { queues }.find(|queue| homes(queue).all(|its| (its == Some(home)) == is_there)).unwrap()
}

/// A search of the lost queue lasts for the whole timeout, which is an hour.
#[test]
fn a_queue_on_a_lost_home_holds_up_no_other_queues_jobs() {
    let (mut cluster, maker) = unreplicated();
    let [doomed, healthy] = [true, false].map(|is_there| queue_on(&maker, 2, is_there));
    drop(maker);
    let space = attach(&cluster);
    space.set_timeout(HOUR);
    for queue in [doomed, healthy] {
        assert!(run(&space, |section| queue.claim(section, NOW, None)).is_none());
    }
    let leader = cluster.leader_of(2);
    cluster.kill(leader);
    // The first fence sets off the search that hangs.
    for job in 0..2 {
        let leaver = attach(&cluster);
        run(&leaver, |section| healthy.push(section, job, &job));
        take(&leaver, healthy);
        drop(leaver);
        until("the job did not come back", || {
            run(&space, |section| healthy.pop(section)) == Some((job, job))
        });
    }
}

#[test]
fn a_queue_whose_lapsed_claims_are_out_of_reach_is_not_called_empty() {
    // Their slots lie on every home.
    const JOBS: u64 = 4000;
    let (mut cluster, leaver) = unreplicated();
    let queue = queue_on(&leaver, 2, false);
    run(&leaver, |section| {
        (0..JOBS).try_for_each(|job| queue.push(section, job, &job))?;
        (0..JOBS).try_for_each(|_| queue.claim(section, NOW, None).map(drop))
    });
    drop(leaver);
    let leader = cluster.leader_of(2);
    cluster.kill(leader);
    let space = attach(&cluster);
    space.set_timeout(Duration::from_secs(2));
    let claimed = space.run(|section| queue.claim(section, NOW, None));
    assert!(matches!(claimed, Err(Error::Unavailable(_))), "{:?}", claimed.map(|it| it.is_some()));

    cluster.start_node(leader);
    space.set_timeout(PATIENCE);
    take(&space, queue);
}

#[test]
fn in_a_full_space_a_lost_workers_jobs_come_back_as_far_as_they_fit_and_its_barrier_breaks() {
    const JOBS: u64 = 100;
    let (cluster, space) = full::small();
    space.set_timeout(PATIENCE);
    let (leaver, queue) = (attach(&cluster), filled(&space, 1, JOBS));
    let barrier = run(&space, |section| Barrier::create(section, 65));
    (0..JOBS).for_each(|_| _ = take(&leaver, queue));
    (0..64).for_each(|_| assert!(run(&leaver, |section| barrier.join(section, NOW)).is_some()));
    let member = run(&space, |section| barrier.join(section, NOW)).unwrap();
    full::fill(&space);
    drop(leaver);

    assert_eq!(space.run(|section| barrier.wait(section, &member, 0, PATIENCE)), Err(Error::Lapsed));
    let work = |_| {
        let claim = take(&space, queue);
        run(&space, |section| queue.complete(section, &claim));
        claim.value
    };
    assert_eq!(BTreeSet::from_iter((0..JOBS).map(work)), (0..JOBS).collect());
}

#[test]
fn a_program_that_has_used_many_locks_is_idle_and_still_gets_them_back() {
    const LOCKS: usize = 3000;
    // Every search then takes messages.
    let (cluster, mut options) = (Cluster::start(1, 4), holdfast::Options::default());
    options.cache_mib = 0;
    let space = Space::attach_with(cluster.cluster_file(), options).unwrap();
    let locks = run(&space, |section| (0..LOCKS).map(|_| Lock::create(section)).collect::<Result<Vec<_>>>());
    let acquire = |space: &Space, lock: Lock, limit| {
        run(space, |section| lock.acquire(section, PATIENCE, limit)).unwrap()
    };
    // This one's limit passes when it is no longer among the last to be used.
    acquire(&space, locks[0], Some(Duration::from_secs(3)));
    for (nth, some) in locks[1..].chunks(100).enumerate() {
        let limit = (nth % 2 == 0).then_some(HOUR);
        let use_each = |section: &mut Section| {
            some.iter().try_for_each(|lock| {
                let token = lock.acquire(section, NOW, limit)?.unwrap();
                lock.release(section, &token)
            })
        };
        run(&space, use_each);
    }
    until("the limit did not pass", || !space.run_read_only(|section| locks[0].is_held(section)).unwrap());

    let sent = || space.traffic().iter().map(|counters| counters.messages_sent).sum::<u64>();
    until("it keeps searching", || {
        let before = sent();
        thread::sleep(Duration::from_secs(2));
        sent() - before < 100
    });
    let leaver = attach(&cluster);
    acquire(&leaver, locks[150], None);
    drop(leaver);
    acquire(&space, locks[150], None);
}

/// Every search takes messages here, so these count them.
#[test]
fn a_lock_comes_back_with_no_search_of_the_100_000_that_were_used_before() {
    const LOCKS: u64 = 100_000;
    const THREADS: u64 = 8;
    const PER_SECTION: u64 = 100;
    let cluster = Cluster::start_with(1, 4, |layout| layout.space_bytes = 8 << 30);
    let (watcher, mut options) = (attach(&cluster), holdfast::Options::default());
    options.cache_mib = 0;
    let space = Space::attach_with(cluster.cluster_file(), options).unwrap();
    space.set_timeout(PATIENCE);
    let use_some = || {
        let locks: Vec<Lock> =
            run(&space, |section| (0..PER_SECTION).map(|_| Lock::create(section)).collect());
        run(&space, |section| {
            locks.iter().try_for_each(|lock| {
                let token = lock.acquire(section, NOW, Some(HOUR))?.unwrap();
                lock.release(section, &token)
            })
        });
    };
    thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| (0..LOCKS / THREADS / PER_SECTION).for_each(|_| use_some()));
        }
    });
    let sent = || space.traffic().iter().map(|counters| counters.messages_sent).sum::<u64>();
    let before = sent();
    thread::sleep(Duration::from_secs(5));
    for _ in 0..5 {
        let lock = run(&space, Lock::create);
        run(&space, |section| lock.acquire(section, NOW, Some(Duration::from_secs(1)))).unwrap();
        until("the limit did not pass", || !watcher.run_read_only(|section| lock.is_held(section)).unwrap());
    }
    println!("SENT {}", sent() - before);
    assert!(sent() - before < LOCKS / 10, "it has sent {} messages", sent() - before);
}
