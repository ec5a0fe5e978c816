//! Hundreds of programs, whose sections each need a few of the same twenty lines. None is overtaken for long.

use holdfast_client::{Failure, Mode, Try};
use holdfast_known::known_issue;
use holdfast_sim::world::{Death, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::message::scheduling_home;
use holdfast_wire::space::{LINE_BYTES, RUN_BYTES};
use holdfast_wire::{GroupId, Peer};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::stage::await_whole;

const OBJECTS: u64 = 400;
const BUSY_OBJECTS: u64 = 20;
const COUNTERS: u64 = 6;

/// What one section does.
struct Plan {
    mode: Mode,
    /// Each object that it reads, and whether it writes that too.
    steps: Vec<(u64, bool)>,
    prefetches: bool,
    adds_to: Vec<u64>,
    sums: bool,
}

impl Plan {
    /// One object in twenty gets three accesses in five.
    fn draw(rng: &mut SmallRng) -> Plan {
        let writes = rng.random_ratio(65, 100);
        let count = if rng.random_ratio(4, 100) { rng.random_range(8..=20) } else { rng.random_range(1..=5) };
        let mut steps = Vec::from_iter((0..count).map(|nth| {
            let objects = if rng.random_ratio(3, 5) { BUSY_OBJECTS } else { OBJECTS };
            (rng.random_range(0..objects), writes && (nth == 0 || rng.random_ratio(55, 100)))
        }));
        match rng.random() {
            true => steps.sort_by_key(|&(_, writes)| writes),
            false => steps.shuffle(rng),
        }
        let adds = if writes && rng.random_ratio(1, 5) { 2 } else { 0 };
        Plan {
            mode: if writes { Mode::Writing } else { Mode::ReadOnly },
            steps,
            prefetches: rng.random_ratio(3, 10),
            adds_to: Vec::from_iter((0..adds).map(|_| OBJECTS + rng.random_range(0..COUNTERS))),
            sums: rng.random_ratio(3, 100),
        }
    }

    async fn run(&self, attempt: &mut Try<Program>) -> Result<(), Failure> {
        let mut bytes = [0; 2 * LINE_BYTES];
        if self.prefetches {
            let ranges = self.steps.iter().map(|&(object, _)| (object * RUN_BYTES, bytes.len()));
            attempt.prefetch(&Vec::from_iter(ranges)).await?;
        }
        for &(object, writes) in &self.steps {
            attempt.read(object * RUN_BYTES, &mut bytes).await?;
            if writes {
                attempt.write(object * RUN_BYTES, &bytes.map(|byte| byte.wrapping_add(1)))?;
            }
        }
        self.adds_to.iter().try_for_each(|counter| attempt.add(counter * RUN_BYTES, 1))?;
        for counter in (OBJECTS..OBJECTS + COUNTERS).filter(|_| self.sums) {
            attempt.read(counter * RUN_BYTES, &mut [0; 8]).await?;
        }
        attempt.commit().await
    }
}

/// Runs 200 programs on 12 homes for so long, or until a section has taken over 2 s.
fn demand_bound(latency: Micros, disk_latency: Micros, lasts: Micros) {
    demand_bound_through(latency, disk_latency, lasts, |_| {});
}

/// The same, with a fault after a third of that time.
fn demand_bound_through(latency: Micros, disk_latency: Micros, lasts: Micros, fault: fn(&mut World)) {
    let mut setup = Setup { latency, disk_latency, ceiling_step: 1 << 20, ..Setup::new(12, 12, 3) };
    setup.storage.log_limit_bytes = Some(1 << 30);
    let mut world = World::new(setup, 1);
    world.oracle = None;
    await_whole(&mut world);
    let open = crate::open::OpenSections::default();
    for _ in 0..200 {
        let (peer, mut rng) = (world.attach(), SmallRng::from_rng(&mut world.rng));
        let began = open.add_thread(world.now());
        world.spawn(peer, async move |program| {
            load::join(&program).await;
            loop {
                began.set(program.true_time());
                let plan = Plan::draw(&mut rng);
                let mut attempt = program.begin(plan.mode);
                while plan.run(&mut attempt).await.is_err() {
                    attempt.retry().await.expect("nothing fails");
                }
            }
        });
    }
    open.demand_bound(&mut world, lasts / 3);
    fault(&mut world);
    open.demand_bound(&mut world, lasts - lasts / 3);
}

/// A commit takes about 16 ms.
#[test]
fn two_hundred_programs_on_twenty_busy_lines_keep_the_bound() {
    demand_bound(5 * MILLI / 4, 4 * MILLI, 8 * SECOND);
}

/// A commit takes about 22 ms. In the order of their ages they would not.
#[test]
fn and_so_they_do_on_somewhat_slower_machines() {
    demand_bound(7 * MILLI / 4, 11 * MILLI / 2, 6 * SECOND);
}

#[test]
fn and_when_their_scheduler_dies() {
    demand_bound_through(MILLI, 3 * MILLI, 4 * SECOND, |world| {
        let leader = world.leader(GroupId::Home(scheduling_home(12))).expect("nothing has failed");
        world.kill(Peer::Node(leader), Death::Killed);
    });
}

/// A commit takes about 60 ms.
#[test]
fn and_so_they_do_on_slow_machines() {
    known_issue("few-busy-lines", "over 2 s", || demand_bound(4 * MILLI, 16 * MILLI, 8 * SECOND));
}
