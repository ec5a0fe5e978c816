//! Sections walk down a tree from its root, and each writes one line. See journal/bugs/long-walks-convoy.md.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use holdfast_client::{Failure, Mode, Try};
use holdfast_known::known_issue;
use holdfast_sim::world::{Costs, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World, load};
use holdfast_wire::Peer;
use holdfast_wire::space::{LINE_BYTES, RUN_BYTES};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{P6_BOUND, PROGRAMS};

const DEPTH: u32 = 7;
/// Node 1 is the root, and node `n` has the children `2n` and `2n + 1`.
const LEAVES: u64 = 1 << DEPTH;
const NEAR_ROOT: Range<u64> = 2..32;
const WALKS: usize = 10;
const WALKERS: u64 = 400;
const WRITERS: u64 = 4;

async fn walk_and_write(attempt: &mut Try<Program>, mut rng: SmallRng, node: u64) -> Result<(), Failure> {
    let place = |node: u64| node * (RUN_BYTES + LINE_BYTES as u64);
    for _ in 0..WALKS {
        let leaf = rng.random_range(LEAVES..2 * LEAVES);
        for height in (0..=DEPTH).rev() {
            attempt.read(place(leaf >> height), &mut [0; 8]).await?;
        }
    }
    attempt.read(place(node), &mut [0; 8]).await?;
    attempt.write(place(node), &rng.random::<[u8; 8]>())?;
    attempt.commit().await
}

async fn run_section(program: &Program, rng: &mut SmallRng, node: u64) {
    let walks = SmallRng::from_rng(rng);
    let mut attempt = program.begin(Mode::Writing);
    while walk_and_write(&mut attempt, walks.clone(), node).await.is_err() {
        attempt.retry().await.unwrap();
    }
}

/// The walkers never pause, fill the nodes' cores, and write lines of their own. Each writer changes a node near the root about once a second.
fn demand_bound(seed: u64) {
    let mut setup = Setup { latency: 5 * MILLI, cache_bytes: 16 << 20, ..Setup::new(4, 4, 3) };
    setup.storage.log_limit_bytes = Some(1 << 30);
    let mut world = World::new(setup, seed);
    assert!(world.run_until(20 * SECOND, World::is_whole));
    world.oracle = None;
    let programs = Vec::from_iter((0..PROGRAMS).map(|_| world.attach()));
    for node in world.nodes() {
        world.share_core(&[Peer::Node(node)], Costs { per_packet: 87, per_kilobyte: 350 });
    }
    let began = Rc::new(RefCell::new(vec![Micros::MAX; WALKERS as usize]));
    for (thread, &peer) in (0..WALKERS).zip(programs.iter().cycle()) {
        let began = began.clone();
        world.spawn(peer, async move |program| {
            let mut rng = SmallRng::seed_from_u64(thread);
            load::join(&program).await;
            program.sleep(rng.random_range(0..SECOND)).await;
            loop {
                began.borrow_mut()[thread as usize] = program.true_time();
                run_section(&program, &mut rng, 4 * LEAVES + thread).await;
            }
        });
    }
    for _ in 0..WRITERS {
        let mut rng = SmallRng::from_rng(&mut world.rng);
        world.spawn(programs[0], async move |program| {
            program.sleep(SECOND).await;
            loop {
                program.sleep(rng.random_range(0..2 * SECOND)).await;
                let node = rng.random_range(NEAR_ROOT);
                run_section(&program, &mut rng, node).await;
            }
        });
    }
    let until = world.now() + 7 * SECOND;
    while world.now() < until {
        world.run_for(100 * MILLI);
        let slowest = world.now().saturating_sub(*began.borrow().iter().min().unwrap());
        assert!(slowest < P6_BOUND, "the slowest section took over {slowest} µs");
    }
}

/// A single run may keep it.
#[test]
fn long_walks_keep_the_bound_beside_a_few_writes_near_the_root() {
    known_issue("long-walks-convoy", "the slowest section took", || {
        (1..=8).for_each(demand_bound);
    });
}
