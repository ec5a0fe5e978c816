//! Locks and barriers: against models, and through faults.

use holdfast::collections::{Array, Barrier, Lock, Member, Token};

use crate::faults::{Worker, cluster_of_worker, until};
use crate::*;

#[test]
fn a_lock_agrees_with_a_model() {
    let (_cluster, space) = start();
    let before = allocated(&space);
    let lock = run(&space, Lock::create);
    let (mut holder, mut tokens) = (None, Vec::<Token>::new());
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..400 {
        let recent = tokens.len().saturating_sub(2)..tokens.len();
        let token = (!recent.is_empty()).then(|| tokens[rng.random_range(recent)]);
        let expected = if token == holder { Ok(()) } else { Err(Error::Lapsed) };
        match (rng.random_range(0..4), token) {
            (0, Some(token)) => assert_eq!(space.run(|section| lock.validate(section, &token)), expected),
            (1, Some(token)) => {
                assert_eq!(space.run(|section| lock.release(section, &token)), expected);
                holder = holder.filter(|_| expected.is_err());
            }
            (2, _) => {
                let given_up =
                    |section: &mut Section| lock.acquire(section, NOW, None).and(Err(Error::Cancelled));
                assert_eq!(space.run(given_up), Err::<(), _>(Error::Cancelled));
            }
            _ => {
                let acquired = run(&space, |section| lock.acquire(section, NOW, None));
                assert_eq!(acquired.is_some(), holder.is_none());
                holder = holder.or(acquired);
                tokens.extend(acquired);
            }
        }
        assert_eq!(run(&space, |section| lock.is_held(section)), holder.is_some());
    }
    let owned = BTreeSet::from_iter(run(&space, |section| lock.allocations(section)));
    assert_eq!(&allocated(&space) - &before, owned);
    run(&space, |section| lock.destroy(section));
    assert_eq!(allocated(&space), before);
    assert!(is_invalid(space.run(|section| lock.acquire(section, NOW, None)), "destroyed"));
}

#[test]
fn a_lock_goes_to_a_waiter_once_its_time_limit_has_passed() {
    let (_cluster, space) = start();
    let lock = run(&space, Lock::create);
    let late = run(&space, |section| lock.acquire(section, NOW, Some(Duration::from_millis(50)))).unwrap();
    let next = run(&space, |section| lock.acquire(section, PATIENCE, None)).unwrap();
    assert_eq!(space.run_read_only(|section| lock.validate(section, &late)), Err(Error::Lapsed));
    run(&space, |section| lock.release(section, &next));
}

#[derive(Clone, Default)]
struct BarrierModel {
    members: Vec<Member>,
    left: Vec<Member>,
    arrived: BTreeSet<u64>,
    round: u64,
}

#[derive(Debug, PartialEq)]
enum Refusal {
    Lapsed,
    Invalid,
}

fn refusal<T>(result: Result<T>) -> Result<T, Refusal> {
    result.map_err(|error| match error {
        Error::Lapsed => Refusal::Lapsed,
        Error::Invalid(_) => Refusal::Invalid,
        error => panic!("{error}"),
    })
}

impl BarrierModel {
    fn is_member(&self, member: &Member) -> bool {
        self.members.contains(member) && !self.left.contains(member)
    }

    fn arrive(&mut self, member: &Member, round: u64, parties: usize) -> Result<(), Refusal> {
        if !self.is_member(member) || !self.left.is_empty() {
            return Err(Refusal::Lapsed);
        }
        if round != self.round || !self.arrived.insert(member.rank) {
            return Err(Refusal::Invalid);
        }
        if self.arrived.len() == parties {
            self.arrived.clear();
            self.round += 1;
        }
        Ok(())
    }

    fn wait(&self, member: &Member, round: u64) -> Result<bool, Refusal> {
        if !self.is_member(member) || round >= self.round && !self.left.is_empty() {
            return Err(Refusal::Lapsed);
        }
        if round > self.round { Err(Refusal::Invalid) } else { Ok(round < self.round) }
    }
}

#[test]
fn a_barrier_agrees_with_a_model() {
    let (_cluster, space) = start();
    let before = allocated(&space);
    for parties in [1, 3, 8, 9, 66] {
        let barrier = run(&space, |section| Barrier::create(section, parties));
        let (mut model, mut everyone) = (BarrierModel::default(), Vec::new());
        let mut rng = StdRng::seed_from_u64(parties as u64);
        let (mut rounds, mut restarts) = (0, 0);
        while rounds < 6 || restarts < 2 {
            let is_due = |it: &&Member| !model.arrived.contains(&it.rank);
            let due = Vec::from_iter(model.members.iter().filter(is_due).copied());
            let pool = if rng.random_ratio(1, 4) { &everyone } else { &due };
            if pool.is_empty() || rng.random_ratio(1, 6) {
                let joined = run(&space, |section| barrier.join(section, NOW));
                if !model.left.is_empty() {
                    model = BarrierModel::default();
                    restarts += 1;
                }
                let rank = Some(model.members.len() as u64).filter(|&rank| rank < parties as u64);
                assert_eq!(joined.map(|member| member.rank), rank);
                model.members.extend(joined);
                everyone.extend(joined);
                continue;
            }
            let member = pool[rng.random_range(0..pool.len())];
            let round = model.round.saturating_add_signed([-1, 0, 0, 0, 0, 0, 1][rng.random_range(0..7)]);
            if rng.random_ratio(1, 7 * parties as u32) || !model.left.is_empty() && rng.random() {
                let expected = if model.is_member(&member) { Ok(()) } else { Err(Refusal::Lapsed) };
                assert_eq!(refusal(space.run(|section| barrier.leave(section, &member))), expected);
                model.left.extend(expected.ok().map(|()| member));
            } else if rng.random_ratio(1, 4) {
                let passed = space.run_read_only(|section| barrier.wait(section, &member, round, NOW));
                assert_eq!(refusal(passed), model.wait(&member, round));
            } else {
                let open = model.round;
                let arrived = space.run(|section| barrier.arrive(section, &member, round));
                assert_eq!(refusal(arrived), model.arrive(&member, round, parties));
                rounds += model.round - open;
            }
        }
        let owned = BTreeSet::from_iter(run(&space, |section| barrier.allocations(section)));
        assert_eq!(&allocated(&space) - &before, owned);
        run(&space, |section| barrier.destroy(section));
        assert!(is_invalid(space.run(|section| barrier.join(section, NOW)), "destroyed"));
        assert!(is_invalid(space.run(|section| barrier.arrive(section, &everyone[0], 0)), "destroyed"));
    }
    assert_eq!(allocated(&space), before);
}

#[test]
fn bad_handles_and_tokens_are_refused() {
    use holdfast::bytemuck::{Zeroable, cast};
    let (_cluster, space) = start();
    for parties in [0, 65_537] {
        assert!(is_invalid(space.run(|section| Barrier::create(section, parties)), "1 to 65536 parties"));
    }
    let [lock, other] = [(); 2].map(|()| run(&space, Lock::create));
    let token = run(&space, |section| lock.acquire(section, NOW, None)).unwrap();
    assert!(is_invalid(space.run(|section| other.release(section, &token)), "another"));
    assert!(is_invalid(space.run(|section| lock.release(section, &Token::zeroed())), "no claim"));
    assert!(is_invalid(space.run(|section| cast::<_, Barrier>(lock).join(section, NOW)), "no Barrier"));
    assert!(is_invalid(space.run(|section| cast::<_, Queue<u64>>(lock).pop(section)), "no Queue"));
    assert!(is_invalid(space.run_read_only(|section| other.acquire(section, NOW, None)), "read-only"));
    run(&space, |section| lock.validate(section, &token));
}

const WORKERS: usize = 3;
const THREADS: usize = 4;
const PARTIES: usize = WORKERS * THREADS;

holdfast::plain! {
    struct Plan {
        lock: Lock,
        barrier: Barrier,
        /// What only the lock guards, how often it was raised, and how many rounds rank 0 has passed.
        counts: Array<[u64; 8]>,
        /// The rounds that each rank has arrived in since it joined.
        arrivals: Array<[u64; 8]>,
    }
}

fn open_plan(space: &Space) -> Plan {
    let create = |section: &mut Section| {
        Ok(Plan {
            lock: Lock::create(section)?,
            barrier: Barrier::create(section, PARTIES)?,
            counts: Array::create(section, 3)?,
            arrivals: Array::create(section, PARTIES)?,
        })
    };
    run(space, |section| section.root_or_create("plan", create).and_then(|plan| section.load(plan)))
}

fn raise(section: &mut Section, plan: Plan, index: usize) -> Result<()> {
    let [count, ..] = plan.counts.get(section, index)?;
    plan.counts.set(section, index, &[count + 1; 8])
}

/// Reads in one section and writes in another, so without the lock it would lose updates.
fn count_under_lock(space: &Space, plan: Plan, rng: &mut StdRng) -> Result<()> {
    let limit = Duration::from_millis(if rng.random_ratio(1, 100) { 1 } else { 20_000 });
    let Some(token) = space.run(|section| plan.lock.acquire(section, PATIENCE, Some(limit)))? else {
        return Ok(());
    };
    let [count, ..] = space.run_read_only(|section| plan.counts.get(section, 0))?;
    thread::sleep(Duration::from_millis(if limit.as_millis() == 1 { 700 } else { rng.random_range(0..10) }));
    space.run(|section| {
        plan.lock.validate(section, &token)?;
        plan.counts.set(section, 0, &[count + 1; 8])?;
        raise(section, plan, 1)
    })?;
    space.run(|section| plan.lock.release(section, &token))
}

fn pass_rounds(space: &Space, plan: Plan, _: &mut StdRng) -> Result<()> {
    let member = space.run(|section| {
        let Some(member) = plan.barrier.join(section, PATIENCE)? else { return Ok(None) };
        plan.arrivals.set(section, member.rank as usize, &[0; 8]).map(|()| Some(member))
    })?;
    let Some(member) = member else { return Ok(()) };
    for round in 0.. {
        space.run(|section| {
            plan.arrivals.set(section, member.rank as usize, &[round + 1; 8])?;
            plan.barrier.arrive(section, &member, round)
        })?;
        let wait = |section: &mut Section| match plan.barrier.wait(section, &member, round, PATIENCE)? {
            true => plan.arrivals.to_vec(section).map(Some),
            false => Ok(None),
        };
        let arrivals = space.run_read_only(wait)?.expect("the round neither ended nor broke");
        assert!(arrivals.iter().all(|it| (round + 1..=round + 2).contains(&it[0])), "{round}: {arrivals:?}");
        if member.rank == 0 {
            space.run(|section| raise(section, plan, 2))?;
        }
    }
    Ok(())
}

/// Kills and pauses nodes, and workers that run `step`. After each fault, this count must go on rising.
fn run_through_faults(
    test: &str,
    step: fn(&Space, Plan, &mut StdRng) -> Result<()>,
    count: usize,
) -> Vec<u64> {
    if let Some(space) = cluster_of_worker() {
        space.set_timeout(PATIENCE);
        let plan = open_plan(&space);
        thread::scope(|scope| {
            for seed in 0..THREADS as u64 {
                let (space, mut rng) = (&space, StdRng::seed_from_u64(seed));
                scope.spawn(move || {
                    let mut steps = || {
                        while let Ok(()) | Err(Error::Lapsed) = step(space, plan, &mut rng).inspect_err(note)
                        {
                        }
                    };
                    let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(&mut steps));
                    std::process::exit(1)
                });
            }
        });
    }
    let mut cluster = Cluster::start(3, 4);
    let space = attach(&cluster);
    space.set_timeout(PATIENCE);
    let plan = open_plan(&space);
    let counts =
        || Vec::from_iter(space.run_read_only(|it| plan.counts.to_vec(it)).unwrap().iter().map(|it| it[0]));
    let mut workers = Vec::from_iter((0..WORKERS).map(|_| Worker::start(&cluster, test)));
    let mut rng = StdRng::seed_from_u64(1);
    for fault in 0..=16 {
        let before = counts()[count];
        until("the workers made no progress", || {
            workers.iter_mut().for_each(|worker| worker.signal(0));
            counts()[count] > before + 5
        });
        let victim = rng.random_range(0..3);
        match fault % 4 {
            0 => workers[victim] = Worker::start(&cluster, test),
            1 => {
                workers[victim].signal(libc::SIGSTOP);
                thread::sleep(Duration::from_millis(rng.random_range(2000..5000)));
                workers[victim].signal(libc::SIGCONT);
            }
            2 => {
                cluster.kill(victim as u32);
                thread::sleep(Duration::from_millis(500));
                cluster.start_node(victim as u32);
                cluster.wait_healthy();
            }
            _ => {
                cluster.pause(victim as u32);
                thread::sleep(Duration::from_millis(rng.random_range(100..1500)));
                cluster.resume(victim as u32);
            }
        }
    }
    cluster.assert_none_died();
    counts()
}

fn note(error: &Error) {
    if *error != Error::Lapsed {
        eprintln!("a worker has failed: {error}");
    }
}

#[test]
fn no_update_under_a_lock_is_lost_while_holders_and_nodes_are_killed_and_paused() {
    let test = "sync::no_update_under_a_lock_is_lost_while_holders_and_nodes_are_killed_and_paused";
    let counts = run_through_faults(test, count_under_lock, 1);
    assert_eq!(counts[0], counts[1]);
}

#[test]
fn nobody_passes_a_barrier_early_while_members_and_nodes_are_killed_and_paused() {
    let test = "sync::nobody_passes_a_barrier_early_while_members_and_nodes_are_killed_and_paused";
    run_through_faults(test, pass_rounds, 2);
}
