//! Thousands of threads make calls on skewed, linked queues, flat out, from machines that are milliseconds apart. One call in five
//! joins two queues. All rates are in simulated time. See journal/decisions/calls-on-linked-data.md.

mod library;
mod queues;
mod trees;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use holdfast_client::Mode;
use holdfast_known::known_issue;
use holdfast_sim::world::{Death, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::Peer;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::library::Library;
use self::queues::QUEUES;

const P6_BOUND: Micros = 2 * SECOND;
const PROGRAMS: u64 = 4;
const THREADS: u64 = 5_000;

/// What the callers have seen.
#[derive(Default)]
struct Tally {
    /// Each queue's pops are numbered, so no two calls may return the same.
    pops: RefCell<BTreeSet<(u64, u64)>>,
    /// When each call that is under way began, with its thread.
    open: RefCell<BTreeSet<(Micros, u64)>>,
    /// Of the calls that began at `counts_from` or later.
    slowest: Cell<Micros>,
    counts_from: Cell<Micros>,
}

struct Scene {
    world: World,
    programs: Vec<(Peer, Rc<Library>)>,
    tally: Rc<Tally>,
}

async fn keep_calling(
    program: Program,
    library: Rc<Library>,
    tally: Rc<Tally>,
    popularity: Rc<WeightedIndex<f64>>,
    thread: u64,
) {
    let mut rng = SmallRng::seed_from_u64(thread);
    program.sleep(rng.random_range(0..SECOND)).await;
    loop {
        let from = rng.sample(&*popularity) as u64;
        let to = if rng.random_ratio(1, 5) { rng.sample(&*popularity) as u64 } else { from };
        let began = program.true_time();
        tally.open.borrow_mut().insert((began, thread));
        let pops = library.call(&program, [from, to, queues::draw_delay(&mut rng)]).await.unwrap();
        assert!(tally.pops.borrow_mut().insert((from, pops)), "two calls have made one pop");
        tally.open.borrow_mut().remove(&(began, thread));
        let took = program.true_time() - began;
        if began >= tally.counts_from.get() {
            tally.slowest.update(|slowest| slowest.max(took));
        } else {
            assert!(took < 3 * SECOND, "a call of the cold start took {took} µs");
        }
    }
}

impl Scene {
    /// A hop takes from `hop` to twice that. The threads start within a second.
    fn new(hop: Micros, seed: u64) -> Scene {
        let mut setup = Setup { latency: hop, cache_bytes: 16 << 20, ..Setup::new(5, 16, 3) };
        setup.storage.log_limit_bytes = Some(1 << 30);
        setup.storage.max_segment_bytes = 1 << 20;
        let mut world = World::new(setup, seed);
        assert!(world.run_until(20 * SECOND, World::is_whole));
        world.oracle = None;
        let programs = Vec::from_iter((0..PROGRAMS).map(|_| (world.attach(), Rc::<Library>::default())));
        for &(peer, _) in &programs {
            world.perform(peer, async |program| load::join(&program).await);
        }
        let fills = Vec::from_iter((0..QUEUES).map(|queue| {
            world.spawn(programs[0].0, async move |program| {
                let mut attempt = program.begin(Mode::Writing);
                queues::fill(&mut attempt, queue, &mut SmallRng::seed_from_u64(queue)).await.unwrap();
                attempt.commit().await.unwrap();
            })
        }));
        fills.into_iter().for_each(|fill| world.finish(fill));
        let popularity = Rc::new(WeightedIndex::new((1..=QUEUES).map(|rank| 1.0 / rank as f64)).unwrap());
        let tally = Rc::<Tally>::default();
        for (thread, (peer, library)) in (0..THREADS).zip(programs.iter().cycle()) {
            let (library, tally, popularity) = (library.clone(), tally.clone(), popularity.clone());
            world.spawn(*peer, async move |program| {
                keep_calling(program, library, tally, popularity, thread).await
            });
        }
        Scene { world, programs, tally }
    }

    /// Returns how many calls have ended in each of those seconds.
    fn run<const SECONDS: usize>(&mut self) -> [usize; SECONDS] {
        std::array::from_fn(|_| {
            let before = self.tally.pops.borrow().len();
            self.world.run_for(SECOND);
            let rate = self.tally.pops.borrow().len() - before;
            println!(
                "{rate} calls; so far {} declined, and the slowest took {} ms",
                self.declined(),
                self.slowest() / MILLI
            );
            rate
        })
    }

    fn kill_executor(&mut self) {
        let nth =
            self.programs.iter().position(|(_, library)| library.is_executing.get()).expect("there is one");
        self.world.kill(self.programs[nth].0, Death::PowerLoss);
        self.tally.open.borrow_mut().retain(|(_, thread)| thread % PROGRAMS != nth as u64);
    }

    fn declined(&self) -> u64 {
        self.programs.iter().map(|(_, library)| library.declined.get()).sum()
    }

    /// Those that have not ended count too.
    fn slowest(&self) -> Micros {
        let oldest = self.tally.open.borrow().first().map_or(0, |(began, _)| self.world.now() - began);
        oldest.max(self.tally.slowest.get())
    }

    #[track_caller]
    fn demand_bound(&self) {
        assert!(self.slowest() < P6_BOUND, "the slowest call took {} µs", self.slowest());
    }
}

#[test]
fn calls_keep_their_rate_and_the_bound_through_the_death_of_an_executor_and_of_a_node() {
    let mut scene = Scene::new(2 * MILLI, 1);
    let [_, rates @ ..] = scene.run::<4>();
    assert!(rates.iter().all(|&rate| rate >= 20_000), "{rates:?}");
    scene.kill_executor();
    scene.run::<2>();
    scene.world.kill(Peer::Node(1), Death::PowerLoss);
    let [_, rate] = scene.run();
    assert!(rate >= 15_000, "three quarters of the threads make {rate} calls a second");
    scene.demand_bound();
    assert_eq!(scene.declined(), 0);
}

#[test]
fn a_warm_executor_keeps_the_bound_over_hops_of_ten_milliseconds() {
    let mut scene = Scene::new(7 * MILLI, 1);
    scene.run::<3>();
    assert!(scene.slowest() < 3 * SECOND, "a call of the cold start took {} µs", scene.slowest());
    scene.tally.slowest.set(0);
    scene.tally.counts_from.set(scene.world.now());
    let rates = scene.run::<3>();
    assert!(rates.iter().sum::<usize>() >= 3 * 10_000, "{rates:?}");
    scene.demand_bound();
}

/// A single run may keep it.
#[test]
fn a_cold_executor_keeps_the_bound_over_hops_of_ten_milliseconds() {
    known_issue("cold-executor-far-away", "the slowest call took", || {
        for seed in 1..=6 {
            let mut scene = Scene::new(7 * MILLI, seed);
            scene.run::<3>();
            scene.demand_bound();
            scene.kill_executor();
            scene.run::<3>();
            scene.demand_bound();
        }
    });
}

/// Over hops of 30 ms a cold executor takes seconds to get its lines.
#[test]
fn no_call_is_declined_for_being_late() {
    let mut scene = Scene::new(20 * MILLI, 1);
    scene.run::<5>();
    assert!(scene.slowest() > P6_BOUND, "no call is late");
    assert_eq!(scene.declined(), 0);
}
