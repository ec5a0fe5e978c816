//! Writers that are processes, and are killed or paused, as are the nodes.
//!
//! A *lane* owns every key that leaves its number as the remainder, so all lanes share each leaf. A section makes a lane's next step,
//! which follows from the step's number, and counts it. So the counts say what the map must hold, in any snapshot.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use holdfast::collections::Array;

use crate::*;

pub const CLUSTER_FILE: &str = "ORDERED_CLUSTER_FILE";
const TEST: &str = "faults::every_snapshot_agrees_with_a_model_while_writers_and_nodes_are_killed_and_paused";
const LANES: u64 = 16;
const WRITERS: usize = 3;
const THREADS: usize = 4;
const FAULTS: usize = 30;
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Few fit in a node, so splits and merges are frequent at every height.
type Key = [u64; 60];

holdfast::plain! {
    struct Book {
        map: OrderedMap<Key, u64>,
        steps: Array<[u64; 8]>,
    }
}

fn open_book(space: &Space) -> Book {
    space.set_timeout(PATIENCE);
    let create = |section: &mut Section| {
        Ok(Book { map: OrderedMap::create(section)?, steps: Array::create(section, LANES as usize)? })
    };
    run(space, |section| section.root_or_create("book", create).and_then(|book| section.load(book)))
}

/// Some keys, and whether they are to be inserted or removed. The map swells and shrinks by turns.
fn step_of(lane: u64, step: u64) -> (Vec<Key>, bool) {
    let mut rng = StdRng::seed_from_u64(step * LANES + lane);
    let inserts = rng.random_bool(if (step / 40).is_multiple_of(2) { 0.9 } else { 0.05 });
    let first = rng.random_range(0..200);
    let count = rng.random_range(1..if inserts { 12 } else { 40 });
    (Vec::from_iter((first..first + count).map(|nth| [nth % 200 * LANES + lane; 60])), inserts)
}

fn write_for_ever(space: &Space, book: Book, mut rng: StdRng) -> Result<()> {
    loop {
        let lane = rng.random_range(0..LANES);
        space.run(|section| {
            let [step, ..] = book.steps.get(section, lane as usize)?;
            match step_of(lane, step) {
                (keys, true) if step % 2 == 0 => {
                    book.map.insert_many(section, &Vec::from_iter(keys.iter().map(|key| (key, step))))?;
                }
                (keys, true) => {
                    keys.iter().try_for_each(|key| book.map.insert(section, key, &step).map(drop))?
                }
                (keys, false) => keys.iter().try_for_each(|key| book.map.remove(section, key).map(drop))?,
            }
            book.steps.set(section, lane as usize, &[step + 1; 8])
        })?;
    }
}

pub struct Writer(Child);

impl Writer {
    /// Runs that test again, as the writer with this number.
    pub fn start(cluster: &Cluster, test: &str, nth: u64) -> Writer {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", test, "--nocapture"]).env(CLUSTER_FILE, cluster.cluster_file());
        command.env("ORDERED_WRITER", nth.to_string());
        // SAFETY: it only makes a system call.
        unsafe { command.pre_exec(|| Ok(_ = libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))) };
        Writer(command.stdout(Stdio::null()).spawn().unwrap())
    }

    pub fn signal(&mut self, signal: i32) {
        assert!(self.0.try_wait().unwrap().is_none(), "a writer has failed");
        // SAFETY: it is this process's child, and has not been waited for.
        unsafe { libc::kill(self.0.id() as i32, signal) };
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[derive(Default)]
struct Model {
    entries: BTreeMap<Key, u64>,
    steps: [u64; LANES as usize],
}

impl Model {
    /// Catches up with one snapshot, and compares a walk and both scans of it. Returns how many steps have been made.
    fn check(&mut self, space: &Space, Book { map, steps }: Book) -> u64 {
        let read = |it: &mut Section| -> Result<_> {
            Ok((steps.to_vec(it)?, [map.entries(it)?, map.range(it, .., ALL)?, map.range_back(it, .., ALL)?]))
        };
        let (steps, mut found) = space.run_read_only(read).unwrap();
        for (lane, [made, ..]) in steps.into_iter().enumerate() {
            assert!(made >= self.steps[lane], "a step was lost");
            for step in std::mem::replace(&mut self.steps[lane], made)..made {
                match step_of(lane as u64, step) {
                    (keys, true) => self.entries.extend(keys.into_iter().map(|key| (key, step))),
                    (keys, false) => keys.iter().for_each(|key| _ = self.entries.remove(key)),
                }
            }
        }
        found[2].reverse();
        for entries in found {
            assert!(entries.into_iter().eq(self.entries.clone()), "after the steps {:?}", self.steps);
        }
        self.steps.iter().sum()
    }
}

#[test]
fn every_snapshot_agrees_with_a_model_while_writers_and_nodes_are_killed_and_paused() {
    if let Some(file) = std::env::var_os(CLUSTER_FILE) {
        let space = Space::attach(file).unwrap();
        let book = open_book(&space);
        let write = |thread: usize| {
            let seed = u64::from(std::process::id()) << 8 | thread as u64;
            eprintln!("{:?}", write_for_ever(&space, book, StdRng::seed_from_u64(seed)));
            std::process::exit(1)
        };
        return thread::scope(|scope| (0..THREADS).for_each(|thread| _ = scope.spawn(move || write(thread))));
    }
    let mut cluster = Cluster::start(3, 4);
    let space = attach(&cluster);
    let book = open_book(&space);
    let mut not_the_maps = allocated(&space);
    not_the_maps.remove(&book.map.addr());
    let mut writers = Vec::from_iter((0..WRITERS).map(|_| Writer::start(&cluster, TEST, 0)));
    let (mut model, mut rng) = (Model::default(), StdRng::seed_from_u64(1));
    for _ in 0..FAULTS {
        let (began, made) = (Instant::now(), model.check(&space, book));
        while model.check(&space, book) < made + 100 {
            assert!(began.elapsed() < 2 * PATIENCE, "the writers made no progress");
            writers.iter_mut().for_each(|writer| writer.signal(0));
            thread::sleep(Duration::from_millis(20));
        }
        let (victim, pause) = (rng.random_range(0..3), Duration::from_millis(rng.random_range(100..4000)));
        match rng.random_range(0..6) {
            0 => {
                cluster.kill(victim);
                thread::sleep(pause / 4);
                cluster.start_node(victim);
                cluster.wait_healthy();
            }
            1 => {
                cluster.pause(victim);
                thread::sleep(pause / 3);
                cluster.resume(victim);
            }
            2 => {
                writers[victim as usize].signal(libc::SIGSTOP);
                thread::sleep(pause);
                writers[victim as usize].signal(libc::SIGCONT);
            }
            _ => writers[victim as usize] = Writer::start(&cluster, TEST, 0),
        }
    }
    writers.iter_mut().for_each(|writer| writer.signal(libc::SIGKILL));
    println!("{} steps were made", model.check(&space, book));
    run(&space, |section| book.map.destroy(section));
    assert_eq!(allocated(&space), not_the_maps);
    cluster.assert_none_died();
}
