//! Workers that are processes, and are killed or paused.

use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};
use std::time::Instant;

use holdfast::collections::Array;

use crate::*;

const CLUSTER_FILE: &str = "CLAIMS_CLUSTER_FILE";
const THREADS: usize = 8;
const WORKERS: usize = 4;
const FAULTS: usize = 100;

holdfast::plain! {
    struct Depot {
        queue: ShardedQueue<u64>,
        /// How often each job has been completed, each in a line of its own.
        counts: Array<[u64; 8]>,
    }
}

fn open_depot(space: &Space, jobs: usize) -> Depot {
    let create = |section: &mut Section| {
        Ok(Depot { queue: ShardedQueue::create(section, 64)?, counts: Array::create(section, jobs)? })
    };
    run(space, |section| section.root_or_create("depot", create).and_then(|depot| section.load(depot)))
}

pub struct Worker(Child);

impl Worker {
    pub fn start(cluster: &Cluster, test: &str) -> Worker {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", test, "--nocapture"]).env(CLUSTER_FILE, cluster.cluster_file());
        // SAFETY: it only makes a system call.
        unsafe { command.pre_exec(|| Ok(_ = libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))) };
        Worker(command.stdout(Stdio::null()).spawn().unwrap())
    }

    pub fn signal(&mut self, signal: i32) {
        assert!(self.0.try_wait().unwrap().is_none(), "a worker has failed");
        // SAFETY: it is this process's child, and has not been waited for.
        unsafe { libc::kill(self.0.id() as i32, signal) };
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// An attachment, if this process is a worker.
pub fn cluster_of_worker() -> Option<Space> {
    std::env::var_os(CLUSTER_FILE).map(|file| Space::attach(file).unwrap())
}

/// In a worker's process, runs `step` on each thread for ever.
fn be_worker(step: fn(&Space, Depot, &mut StdRng) -> Result<()>) {
    let Some(space) = cluster_of_worker() else { return };
    let depot = open_depot(&space, 0);
    thread::scope(|scope| {
        for seed in 0..THREADS as u64 {
            let (space, mut rng) = (&space, StdRng::seed_from_u64(seed));
            scope.spawn(move || {
                loop {
                    match step(space, depot, &mut rng) {
                        Ok(()) | Err(Error::Lapsed | Error::Unavailable(_) | Error::Unknown) => {}
                        Err(error) => std::process::exit((eprintln!("{error}"), 1).1),
                    }
                }
            });
        }
    });
}

pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < 2 * PATIENCE, "{what}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn the_jobs_of_a_killed_or_paused_worker_go_to_those_who_wait() {
    be_worker(|space, depot, _| space.run(|section| depot.queue.claim(section, PATIENCE, None)).map(drop));
    let cluster = Cluster::start(3, 4);
    let space = attach(&cluster);
    let queue = open_depot(&space, 1).queue;
    for signal in [libc::SIGKILL, libc::SIGSTOP] {
        let mut hoarder =
            Worker::start(&cluster, "faults::the_jobs_of_a_killed_or_paused_worker_go_to_those_who_wait");
        run(&space, |section| (0..256).try_for_each(|job| queue.push(section, job, &job)));
        let claimed = || space.run_read_only(|section| queue.claimed(section)).unwrap().len();
        until("the worker claimed too little", || claimed() == 256);
        hoarder.signal(signal);
        let began = Instant::now();
        let first = take(&space, queue);
        until("the jobs did not come back", || claimed() == 1);
        println!("after signal {signal}, 256 jobs were back in {:.2?}", began.elapsed());
        run(&space, |section| queue.complete(section, &first));
        let rest = run(&space, |section| queue.pop_many(section, 1000, NOW));
        assert_eq!(BTreeSet::from_iter(rest.iter().map(|it| it.1).chain([first.value])), (0..256).collect());
        assert_eq!(rest.len(), 255);
    }
}

/// A few claims have a limit that is too short for them, and a few are released.
fn dispatch(space: &Space, depot: Depot, rng: &mut StdRng) -> Result<()> {
    let is_hasty = rng.random_ratio(1, 50);
    let limit = Duration::from_millis(if is_hasty { 10 } else { 20_000 });
    let Some(claim) = space.run(|section| depot.queue.claim(section, PATIENCE, Some(limit)))? else {
        return Ok(());
    };
    thread::sleep(Duration::from_millis(rng.random_range(0..if is_hasty { 600 } else { 60 })));
    if rng.random_ratio(1, 10) {
        return space.run(|section| depot.queue.release(section, &claim));
    }
    space.run(|section| {
        let [count, ..] = depot.counts.get(section, claim.value as usize)?;
        depot.counts.set(section, claim.value as usize, &[count + 1; 8])?;
        depot.queue.complete(section, &claim)
    })
}

#[test]
fn each_job_is_completed_once_while_workers_and_nodes_are_killed_and_paused() {
    const JOBS_PER_FAULT: usize = 100;
    be_worker(dispatch);
    let mut cluster = Cluster::start(3, 4);
    let space = attach(&cluster);
    space.set_timeout(PATIENCE);
    let depot = open_depot(&space, FAULTS * JOBS_PER_FAULT);
    let mut not_the_queues = allocated(&space);
    not_the_queues.remove(&depot.queue.addr());
    let test = "faults::each_job_is_completed_once_while_workers_and_nodes_are_killed_and_paused";
    let mut workers = Vec::from_iter((0..WORKERS).map(|_| Worker::start(&cluster, test)));
    // Each with the fault at which it wakes, which may be after its fence.
    let mut sleepers: Vec<(usize, Worker)> = Vec::new();
    let mut rng = StdRng::seed_from_u64(1);
    for fault in 0..FAULTS {
        let jobs = fault * JOBS_PER_FAULT..(fault + 1) * JOBS_PER_FAULT;
        run(&space, |section| {
            jobs.clone().try_for_each(|job| depot.queue.push(section, job as u64, &(job as u64)))
        });
        thread::sleep(Duration::from_millis(rng.random_range(20..200)));
        let node = rng.random_range(0..3);
        match rng.random_range(0..12) {
            0 => {
                cluster.kill(node);
                thread::sleep(Duration::from_millis(500));
                cluster.start_node(node);
                cluster.wait_healthy();
            }
            1 => {
                cluster.pause(node);
                thread::sleep(Duration::from_millis(rng.random_range(100..1500)));
                cluster.resume(node);
            }
            kind => {
                let mut victim = workers.swap_remove(rng.random_range(0..workers.len()));
                victim.signal(libc::SIGSTOP);
                if kind < 6 {
                    sleepers.push((fault + rng.random_range(1..20), victim));
                }
            }
        }
        for (_, mut sleeper) in sleepers.extract_if(.., |it| it.0 <= fault || fault == FAULTS - 1) {
            sleeper.signal(libc::SIGCONT);
            workers.push(sleeper);
        }
        workers.extend((workers.len()..WORKERS).map(|_| Worker::start(&cluster, test)));
    }
    let is_done = |section: &mut Section| -> Result<bool> {
        Ok(depot.queue.peek(section)?.is_none() && depot.queue.claimed(section)?.is_empty())
    };
    until("some jobs were never completed", || space.run_read_only(is_done).unwrap());
    workers.iter_mut().for_each(|worker| worker.signal(libc::SIGKILL));
    let counts = space.run_read_only(|section| depot.counts.to_vec(section)).unwrap();
    let wrong = Vec::from_iter(counts.iter().map(|count| count[0]).enumerate().filter(|it| it.1 != 1));
    assert_eq!(wrong, [], "these jobs were completed so many times");

    run(&space, |section| depot.queue.destroy(section));
    assert_eq!(allocated(&space), not_the_queues);
    cluster.assert_none_died();
}
