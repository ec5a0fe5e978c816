//! The programs that run in the world.
//!
//! `sections` carries out the checker's workload, whose record is checked at the end. `slabs` covers what
//! that workload leaves out (zeroing, whole pages, waiting for a change), and checks itself as it goes. `calls` makes
//! calls of the `procedures`, which `executors` run.

mod bells;
mod calls;
mod executors;
mod procedures;
mod scribbles;
mod sections;
mod slabs;

use holdfast_checker::Shape;
use holdfast_client::{self as client, Failure};
use holdfast_wire::Peer;
use holdfast_wire::ids::{TryId, TryName};
use holdfast_wire::outcome::Outcome;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use self::calls::Calls;
use crate::world::{Job, Program};
use crate::{MILLI, Micros, SECOND, Seen, World, spread};

/// How many threads run which sections, and how hard.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The registers and counters that they work on.
    pub shape: Shape,
    /// How many programs run.
    pub computes: u16,
    /// In each program.
    pub threads: u16,
    /// The mean pause between a thread's bursts of sections.
    pub think: Micros,
    /// The most sections in a burst.
    pub burst: u32,
    /// The share of sections that only read. With many, pages get cached.
    pub readers: f64,
    /// The share of tries that prefetch their reads.
    pub prefetches: f64,
    /// The share of tries whose outcome somebody asks for, perhaps while they are open.
    pub questions: f64,
    /// The longest that one section in twenty stays open between its steps, in all.
    pub dawdling: Micros,
    /// One section in so many dawdles.
    pub dawdlers: u32,
    /// Whether backups are made even without an operator.
    pub backups: bool,
    /// How many threads of each compute node make `scribbles`.
    pub scribblers: u16,
    /// Whether each compute node rings `bells`.
    pub bells: bool,
    /// The size of each compute node's slab, or 0.
    pub slab_pages: u64,
    /// The threads that make calls, if there are any.
    pub calls: Option<Calls>,
}

impl Load {
    /// A small load, whose every trait is drawn at random.
    pub fn draw(rng: &mut SmallRng) -> Load {
        let registers = spread(rng, 1, 48) as u32;
        let (computes, threads) = (rng.random_range(2..=3), rng.random_range(1..=3));
        // A few runs keep the homes busy without a break, which costs too much to do in all.
        let (burst, rest) =
            if rng.random_ratio(1, 16) { (8, MILLI) } else { (spread(rng, 1, 6) as u32, 25 * MILLI) };
        Load {
            shape: Shape::new(registers, rng.random_range(0..4), rng.random_range(2..=6)),
            computes,
            threads,
            think: spread(rng, rest, 4 * rest) * u64::from(computes * threads) * u64::from(burst),
            burst,
            readers: [0.0, 0.0, 0.3, 0.9][rng.random_range(0..4)],
            prefetches: [0.0, 0.5, 1.0][rng.random_range(0..3)],
            questions: [0.0, 0.05, 0.3][rng.random_range(0..3)],
            dawdling: [0, 200 * MILLI, 6 * SECOND][rng.random_range(0..3)],
            dawdlers: 20,
            backups: false,
            scribblers: 0,
            bells: false,
            slab_pages: [0, 0, 2, 6][rng.random_range(0..4)],
            calls: None,
        }
    }

    /// Starts one more compute node, with all its threads.
    pub fn attach(self, world: &mut World) -> Peer {
        let peer = world.attach();
        for thread in 0..self.threads {
            let rng = SmallRng::from_rng(&mut world.rng);
            world.spawn(peer, async move |program| sections::work(program, self, thread, rng).await);
        }
        let [asking, owning, visiting] = [(); 3].map(|()| SmallRng::from_rng(&mut world.rng));
        if self.questions > 0.0 {
            world.spawn(peer, async move |program| sections::ask_around(program, self, asking).await);
        }
        for _ in 0..self.scribblers {
            let rng = SmallRng::from_rng(&mut world.rng);
            world.spawn(peer, async move |program| scribbles::scribble(program, self, rng).await);
        }
        if self.bells {
            let [(heard, listening), (told, ringing)] = {
                let word = std::rc::Rc::<std::cell::Cell<u64>>::default();
                [word.clone(), word].map(|word| (word, SmallRng::from_rng(&mut world.rng)))
            };
            world.spawn(peer, async move |program| bells::listen(program, heard, listening).await);
            world.spawn(peer, async move |program| bells::ring(program, self, told, ringing).await);
        }
        let copying = visiting.clone();
        if self.slab_pages > 0 {
            world.spawn(peer, async move |program| slabs::own(program, self, owning).await);
            world.spawn(peer, async move |program| slabs::visit(program, self, visiting).await);
        }
        if self.slab_pages > 0 && (self.backups || world.operator.is_some()) {
            world.spawn(peer, async move |program| slabs::back_up(program, self, copying).await);
        }
        if let Some(calls) = self.calls {
            let Peer::Compute(process) = peer else { unreachable!("a compute node has attached") };
            let library = calls::Library::new(calls, process as u16);
            for thread in 0..calls.threads {
                let rng = SmallRng::from_rng(&mut world.rng);
                let library = library.clone();
                world
                    .spawn(peer, async move |program| calls::work(program, library, self, thread, rng).await);
            }
        }
        peer
    }

    /// Reads everything in one section.
    pub fn sweep(self, world: &mut World, peer: Peer) -> Job<bool> {
        self.run_once(world, peer, holdfast_checker::Plan::sweep(&self.shape))
    }

    /// Writes to every page in one section.
    pub fn touch_all(self, world: &mut World, peer: Peer) -> Job<bool> {
        let pages = (0..self.shape.pages())
            .flat_map(|page| holdfast_checker::Plan::local(&self.shape, page, 0).steps);
        self.run_once(world, peer, holdfast_checker::Plan { steps: pages.collect(), ..Default::default() })
    }

    fn run_once(self, world: &mut World, peer: Peer, plan: holdfast_checker::Plan) -> Job<bool> {
        let rng = SmallRng::from_rng(&mut world.rng);
        let load = Load { prefetches: 1.0, questions: 0.0, dawdling: 0, ..self };
        world.books.borrow_mut().extra_threads += 1;
        let thread = self.threads + world.books.borrow().extra_threads;
        world.spawn(peer, async move |program| {
            join(&program).await;
            sections::Worker::new(program, load, thread, rng).section(&plan).await
        })
    }
}

/// Waits for an epoch.
pub async fn join(program: &Program) {
    while client::joined(&mut program.clone()).await.is_err() && !is_closing(program) {}
}

/// Asks until there is an answer, or the load is closing.
pub async fn outcome(program: &Program, id: TryId) -> Option<Outcome> {
    ask_until_answered(program, async || client::outcome(&mut program.clone(), id).await).await
}

/// Like [`outcome`], by the try's name, as programs ask.
pub async fn outcome_of(program: &Program, name: TryName) -> Option<Outcome> {
    ask_until_answered(program, async || client::outcome_of(&mut program.clone(), name).await).await
}

async fn ask_until_answered(
    program: &Program,
    ask: impl AsyncFn() -> Result<Outcome, Failure>,
) -> Option<Outcome> {
    loop {
        match ask().await {
            Ok(outcome) => return Some(outcome),
            Err(_) if is_closing(program) => return None,
            Err(_) => program.sleep(10 * MILLI).await,
        }
    }
}

fn is_closing(program: &Program) -> bool {
    program.books.borrow().closing
}

fn note_failure(program: &Program, failure: Failure) {
    program.note(match failure {
        Failure::Conflict(_) | Failure::Busy(_) | Failure::CallerFenced(_) => Seen::Conflict,
        Failure::Fenced => Seen::Fenced,
        Failure::Unavailable(_) | Failure::Overloaded | Failure::NoSpace | Failure::OtherHistory => {
            Seen::Unavailable
        }
        Failure::Unknown | Failure::Forgotten => Seen::Unknown,
        Failure::Invalid(why) => panic!("the load does nothing invalid, yet: {why}"),
    });
}
