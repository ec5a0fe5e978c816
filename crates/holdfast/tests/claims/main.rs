//! Claims on a queue's jobs, on a real cluster: against a model, and through faults.

mod calls;
mod faults;
mod full;
mod idle;
mod searches;
mod sync;
mod time_limits;

use std::collections::BTreeSet;
use std::process::Command;
use std::thread;
use std::time::Duration;

use holdfast::collections::{Claim, Queue, ShardedQueue};
use holdfast::{Addr, Error, Result, Section, Space};
use holdfast_testbed::{Cluster, binary};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const NOW: Duration = Duration::ZERO;
/// Far longer than any job takes to come back, even on a busy machine.
const PATIENCE: Duration = Duration::from_secs(60);

fn start() -> (Cluster, Space) {
    let cluster = Cluster::start(1, 4);
    let space = attach(&cluster);
    (cluster, space)
}

fn attach(cluster: &Cluster) -> Space {
    Space::attach(cluster.cluster_file()).unwrap()
}

fn run<T>(space: &Space, body: impl FnMut(&mut Section) -> Result<T>) -> T {
    space.run(body).unwrap()
}

fn allocated(space: &Space) -> BTreeSet<Addr> {
    space.run_read_only(Section::allocations).unwrap().into_iter().map(|block| block.addr).collect()
}

/// Its jobs are the numbers below `jobs`, each with itself for a priority.
fn filled(space: &Space, shards: usize, jobs: u64) -> ShardedQueue<u64> {
    run(space, |section| {
        let queue = ShardedQueue::create(section, shards)?;
        (0..jobs).try_for_each(|job| queue.push(section, job, &job)).map(|()| queue)
    })
}

fn take(space: &Space, queue: ShardedQueue<u64>) -> Claim<u64> {
    run(space, |section| queue.claim(section, PATIENCE, None)).expect("no job came")
}

fn is_invalid<T>(result: Result<T>, words: &str) -> bool {
    matches!(result, Err(Error::Invalid(why)) if why.contains(words))
}

#[derive(Clone, Default)]
struct Model<const WORDS: usize> {
    waiting: BTreeSet<(u64, [u64; WORDS])>,
    held: Vec<Claim<[u64; WORDS]>>,
    ended: Vec<Claim<[u64; WORDS]>>,
}

impl<const WORDS: usize> Model<WORDS> {
    fn step(
        &mut self,
        section: &mut Section,
        queue: ShardedQueue<[u64; WORDS]>,
        rng: &mut StdRng,
        ending_chance: f64,
    ) -> Result<()> {
        if rng.random_bool(ending_chance) && !self.held.is_empty() {
            let claim = self.held.swap_remove(rng.random_range(0..self.held.len()));
            self.ended.push(claim);
            if rng.random() {
                return queue.complete(section, &claim);
            }
            self.waiting.insert((claim.priority, claim.value));
            return queue.release(section, &claim);
        }
        let least = self.waiting.first().map(|entry| entry.0);
        let taken = match rng.random_range(0..10) {
            0..5 => {
                let entry = (rng.random_range(0..200), [rng.random(); WORDS]);
                self.waiting.insert(entry);
                return queue.push(section, entry.0, &entry.1);
            }
            5 => queue.pop(section)?,
            _ => {
                let claim = queue.claim(section, NOW, rng.random::<bool>().then_some(Duration::MAX))?;
                self.held.extend(claim);
                claim.map(|claim| (claim.priority, claim.value))
            }
        };
        assert_eq!(taken.is_some(), least.is_some());
        assert!(queue.shard_count() > 1 || taken.map(|entry| entry.0) == least);
        assert!(taken.is_none_or(|entry| self.waiting.remove(&entry)));
        Ok(())
    }
}

fn compare<const WORDS: usize>(space: &Space, shards: usize) {
    let queue = run(space, |section| ShardedQueue::<[u64; WORDS]>::create(section, shards));
    let mut model = Model { waiting: BTreeSet::new(), held: Vec::new(), ended: Vec::new() };
    let mut most_held = 0;
    for seed in 0..60 {
        let is_dropped = seed % 7 == 3;
        let mut next = model.clone();
        let ran = space.run(|section| {
            let mut rng = StdRng::seed_from_u64(seed);
            next = model.clone();
            let ending_chance = [0.05, 0.6, 0.25][seed as usize / 20];
            (0..60).try_for_each(|_| next.step(section, queue, &mut rng, ending_chance))?;
            if is_dropped { Err(Error::Cancelled) } else { Ok(()) }
        });
        assert_eq!(ran.is_err(), is_dropped, "{ran:?}");
        let never_made = next.held.iter().filter(|it| is_dropped && !model.held.contains(it));
        let stale = Vec::from_iter(never_made.take(2).chain(model.ended.iter().rev().step_by(40)).copied());
        if !is_dropped {
            model = next;
        }
        run(space, |section| model.held.iter().try_for_each(|claim| queue.validate(section, claim)));
        for claim in stale {
            assert_eq!(space.run(|section| queue.validate(section, &claim)), Err(Error::Lapsed));
            assert_eq!(space.run(|section| queue.complete(section, &claim)), Err(Error::Lapsed));
            assert_eq!(space.run(|section| queue.release(section, &claim)), Err(Error::Lapsed));
        }
        most_held = most_held.max(model.held.len());
        let sorted = |mut entries: Vec<_>| (entries.sort_unstable(), entries).1;
        let held = sorted(model.held.iter().map(|claim| (claim.priority, claim.value)).collect());
        assert_eq!(sorted(run(space, |section| queue.claimed(section))), held, "seed {seed}");
        assert!(
            sorted(run(space, |section| queue.entries(section))).iter().eq(&model.waiting),
            "seed {seed}"
        );
        assert_eq!(BTreeSet::from_iter(run(space, |section| queue.allocations(section))), allocated(space));
    }
    assert!(most_held > 200 && !model.held.is_empty(), "{most_held} claims fill too few tables");
    run(space, |section| queue.destroy(section));
    assert_eq!(allocated(space), BTreeSet::new());
    for claim in &model.held {
        assert!(is_invalid(space.run(|section| queue.complete(section, claim)), "was destroyed"));
    }
}

#[test]
fn random_operations_agree_with_a_model() {
    let (_cluster, space) = start();
    compare::<1>(&space, 1);
    compare::<1>(&space, 40);
    compare::<128>(&space, 3);
}

#[test]
fn a_claim_lapses_at_its_time_limit_and_a_late_completion_saves_nothing() {
    let (cluster, space) = start();
    let queue = filled(&space, 64, 2);
    let result = run(&space, |section| section.create(&0_u64));
    let kept = run(&space, |section| queue.claim(section, NOW, Some(PATIENCE * 10))).unwrap();
    let late = run(&space, |section| queue.claim(section, NOW, Some(Duration::from_millis(300)))).unwrap();
    let other = attach(&cluster);
    let again = take(&other, queue);
    assert_eq!((again.priority, again.value), (late.priority, late.value));

    // Even a body that ignores the error commits nothing.
    let ignore =
        |section: &mut Section| section.store(result, &1).map(|()| drop(queue.complete(section, &late)));
    assert_eq!(space.run(ignore), Err(Error::Lapsed));
    assert_eq!(run(&space, |section| section.load(result)), 0);
    run(&other, |section| queue.complete(section, &again));
    run(&space, |section| queue.complete(section, &kept));
    assert_eq!(run(&space, |section| Ok((queue.peek(section)?, queue.claimed(section)?))), (None, vec![]));
}

#[test]
fn a_completion_that_was_open_while_its_job_went_back_does_not_commit() {
    let (cluster, space) = start();
    let queue = filled(&space, 1, 1);
    let claim = take(&space, queue);
    let mut slow = space.begin().unwrap();
    queue.complete(&mut slow, &claim).unwrap();
    run(&attach(&cluster), |section| queue.release(section, &claim));
    assert!(matches!(slow.commit(), Err(Error::Conflict(_))));
    assert_eq!(run(&space, |section| queue.entries(section)), [(0, 0)]);
}

#[test]
fn a_locks_former_holder_commits_nothing_once_another_has_it() {
    let (cluster, space) = start();
    let lock = filled(&space, 1, 1);
    let guarded = run(&space, |section| section.create(&0_u64));
    let leaver = attach(&cluster);
    let token = take(&leaver, lock);
    let write = |section: &mut Section, value| {
        lock.validate(section, &token)?;
        section.store(guarded, &value)
    };
    let mut slow = space.begin().unwrap();
    write(&mut slow, 2).unwrap();
    run(&leaver, |section| write(section, 1));
    drop(leaver);
    take(&attach(&cluster), lock);
    assert!(matches!(slow.commit(), Err(Error::Conflict(_))));
    assert_eq!(space.run(|section| write(section, 3)), Err(Error::Lapsed));
    assert_eq!(run(&space, |section| section.load(guarded)), 1);
}

#[test]
fn completions_conflict_neither_with_each_other_nor_with_claims() {
    let (_cluster, space) = start();
    let queue = filled(&space, 1, 500);
    let claims = Vec::from_iter((0..30).map(|_| take(&space, queue)));
    let mut sections = Vec::from_iter((0..=claims.len()).map(|_| space.begin().unwrap()));
    for (section, claim) in sections.iter_mut().zip(&claims) {
        queue.complete(section, claim).unwrap();
    }
    queue.claim(sections.last_mut().unwrap(), NOW, None).unwrap().unwrap();
    for mut section in sections {
        section.commit().unwrap();
    }
}

#[test]
fn misuse_is_refused_and_changes_nothing() {
    let (_cluster, space) = start();
    let (queue, other) = (filled(&space, 2, 3), filled(&space, 2, 3));
    let claim = take(&space, queue);
    assert!(is_invalid(space.run(|section| other.complete(section, &claim)), "another queue"));
    assert!(is_invalid(space.run(|section| other.release(section, &claim)), "another queue"));
    assert!(is_invalid(space.run(|section| queue.claim(section, NOW, Some(NOW))), "above zero"));
    assert!(is_invalid(space.run_read_only(|section| queue.claim(section, NOW, None)), "read-only"));
    assert!(is_invalid(space.load(|section| queue.claim(section, NOW, None)), "a load"));
    assert!(space.run_read_only(|section| queue.complete(section, &claim)).is_err());
    assert_eq!(run(&space, |section| queue.claimed(section)), [(claim.priority, claim.value)]);
    assert_eq!(run(&space, |section| queue.entries(section)).len(), 2);
}

#[test]
fn a_program_that_starts_after_a_restore_finds_the_claimed_jobs_at_once() {
    let (cluster, space) = start();
    let queue = filled(&space, 8, 20);
    let claims = Vec::from_iter((0..20).map(|_| take(&space, queue)));
    let (file, next) = (cluster.folder().join("claims.backup"), Cluster::start(1, 2));
    for (order, cluster, option) in [("backup", &cluster, "--out"), ("restore", &next, "--from")] {
        let mut command = Command::new(binary());
        command.args([order, "--cluster"]).arg(cluster.cluster_file()).arg(option).arg(&file);
        assert!(command.output().unwrap().status.success());
    }
    let restored = attach(&next);
    restored.set_timeout(PATIENCE);
    let claim = || run(&restored, |section| queue.claim(section, NOW, None)).map(|claim| claim.value);
    assert_eq!(BTreeSet::from_iter(std::iter::from_fn(claim)), BTreeSet::from_iter(0..20));
    assert_eq!(restored.run(|section| queue.complete(section, &claims[0])), Err(Error::Lapsed));
    run(&space, |section| queue.complete(section, &claims[0]));
}

#[test]
fn idle_workers_get_the_jobs_of_a_program_that_has_left() {
    let (cluster, space) = start();
    let queue: Queue<u64> = filled(&space, 1, 8).shard(0).unwrap();
    let leaver = attach(&cluster);
    assert!((0..8).all(|_| run(&leaver, |section| queue.claim(section, NOW, None)).is_some()));
    let wait = || run(&space, |section| queue.claim(section, PATIENCE, None)).unwrap().value;
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..8).map(|_| scope.spawn(wait)));
        drop(leaver);
        assert_eq!(BTreeSet::from_iter(workers.into_iter().map(|it| it.join().unwrap())), (0..8).collect());
    });
}
