//! Misses of the time bounds that real runs have shown, each staged in its own conditions.

use holdfast_client::{Failure, Mode, Try};
use holdfast_known::known_issue;
use holdfast_sim::world::{Costs, Limp, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World};
use holdfast_wire::space::{LINE_BYTES, RUN_BYTES};
use holdfast_wire::{GroupId, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::open::{OpenSections, TOO_SLOW};
use crate::stage::*;
use crate::timeouts::{TIMEOUT, hurried_read};

/// Starts threads that run one section after another. The time of one that fails counts toward the next.
fn keep_running(
    world: &mut World,
    peers: &[Peer],
    threads: usize,
    body: impl AsyncFn(&mut Try<Program>, &mut SmallRng) -> Result<(), Failure> + Copy + 'static,
) -> OpenSections {
    let open = OpenSections::default();
    for &peer in peers.iter().cycle().take(threads) {
        let (began, mut rng) = (open.add_thread(world.now()), SmallRng::from_rng(&mut world.rng));
        world.spawn(peer, async move |program| {
            loop {
                let choices = SmallRng::from_rng(&mut rng);
                if run(&program, Mode::Writing, async |it| body(it, &mut choices.clone()).await).await.is_ok()
                {
                    began.set(program.true_time());
                }
            }
        });
    }
    open
}

async fn count_up(attempt: &mut Try<Program>, at: u64) -> Result<(), Failure> {
    let value = get(attempt, at).await?;
    attempt.write(at, &value.wrapping_add(1).to_le_bytes())
}

async fn use_busy_lines(attempt: &mut Try<Program>, _: &mut SmallRng) -> Result<(), Failure> {
    count_up(attempt, X).await?;
    count_up(attempt, Y).await
}

async fn use_any_line(attempt: &mut Try<Program>, rng: &mut SmallRng) -> Result<(), Failure> {
    count_up(attempt, rng.random_range(0..1 << 17) * LINE_BYTES as u64).await
}

fn stage_for_load(setup: Setup) -> (World, Peer, Peer) {
    stage_for_bulk(Setup { ceiling_step: 1 << 20, ..setup })
}

/// After each round, every process waits up to so long for a core.
pub fn starve_all(world: &mut World, wait: Micros) {
    world.peers().into_iter().for_each(|peer| world.limp(&[peer], Limp::Starved(wait)));
}

#[test]
fn on_a_crowded_machine_a_cut_off_programs_lines_are_soon_free() {
    let (mut world, a, b) = stage();
    starve_all(&mut world, 20 * MILLI);
    keep_running(&mut world, &[b], 4, use_busy_lines);
    let others = keep_running(&mut world, &[a], 2, use_busy_lines);
    for _ in 0..5 {
        others.demand_bound(&mut world, 5 * SECOND);
        let links = world.isolate(&[b]);
        others.demand_bound(&mut world, 10 * SECOND);
        world.mend(&links);
    }
}

#[test]
fn and_its_own_call_passes_its_timeout_only_by_its_waits_for_a_core() {
    const WAIT: Micros = 100 * MILLI;
    let (mut world, a, _) = stage();
    starve_all(&mut world, WAIT);
    world.isolate(&[a]);
    let began = world.now();
    let (result, ended) = world.perform(a, hurried_read);
    assert!(result.is_err() && ended - began < TIMEOUT + 3 * WAIT, "{result:?} after {} us", ended - began);
}

#[test]
fn and_a_node_that_restarts_gets_its_homes_back() {
    for wait in [20, 100, 400] {
        let (mut world, a, _) = stage_for_load(Setup::new(5, 10, 3));
        starve_all(&mut world, wait * MILLI);
        keep_running(&mut world, &[a], 8, use_any_line);
        fail_over(&mut world, 0);
        assert!(world.run_until(60 * SECOND, World::has_preferred_leaders), "with waits of {wait} ms");
    }
}

/// As if all nodes queued for one disk. A program that took those waits for congestion would hold its sections back.
#[test]
fn many_threads_keep_the_bound_where_every_flush_is_slow() {
    let (mut world, a, _) = stage_for_load(Setup::new(6, 12, 3));
    world.nodes().for_each(|node| world.drive(node).latency = 100 * MILLI);
    keep_running(&mut world, &[a], 500, use_any_line).demand_bound(&mut world, 6 * SECOND);
}

#[test]
fn many_nodes_on_slow_machines_of_one_core_elect_a_root() {
    const MACHINES: u32 = 60;
    let mut world = World::new(crate::scale::large(MACHINES, 4, MACHINES), 1);
    for machine in 0..MACHINES {
        let nodes = [0, 1, 2, 3].map(|nth| Peer::Node(machine + nth * MACHINES));
        world.share_core(&nodes, Costs { per_packet: 200, per_kilobyte: 0 });
    }
    assert!(world.run_until(10 * SECOND, |world| world.leader(GroupId::Root).is_some()));
}

/// Twelve walks from the root. One in four changes a node, each level half as often as the one below.
async fn walk_a_tree(attempt: &mut Try<Program>, rng: &mut SmallRng) -> Result<(), Failure> {
    const DEPTH: u32 = 15;
    for _ in 0..12 {
        let leaf: u64 = rng.random_range(1 << DEPTH..2 << DEPTH);
        let place = |height: u32| (leaf >> height) * (RUN_BYTES + LINE_BYTES as u64) % (64 << 20);
        for height in (0..=DEPTH).rev() {
            get(attempt, place(height)).await?;
        }
        if rng.random_ratio(1, 4) {
            count_up(attempt, place(rng.random::<u32>().trailing_zeros().min(DEPTH))).await?;
        }
    }
    Ok(())
}

#[test]
fn hundreds_of_walks_of_a_small_tree_keep_the_bound() {
    let (mut world, a, b) = stage_for_load(Setup { cache_bytes: 64 << 20, ..Setup::new(3, 6, 3) });
    starve_all(&mut world, 10 * MILLI);
    keep_running(&mut world, &[a, b], 256, walk_a_tree).demand_bound(&mut world, 6 * SECOND);
}

/// Beside sections on busy lines, a node loses its disk and takes copies of so much data, over links of this width.
fn refill_under_load(data_bytes: u64, bytes_per_s: u64) {
    let setup =
        Setup { latency: MILLI, chunk_bytes: 256 << 10, ceiling_step: 1 << 20, ..Setup::new(3, 6, 3) };
    let mut world = crate::refills::filled(setup, data_bytes);
    for node in world.nodes() {
        world.drive(node).latency = 5 * MILLI;
        world.limp(&[Peer::Node(node)], Limp::Narrow(bytes_per_s));
    }
    starve_all(&mut world, 10 * MILLI);
    let programs = world.computes();
    let open = keep_running(&mut world, &programs, 4, use_busy_lines);
    open.demand_bound(&mut world, 3 * SECOND);
    crate::outrun::return_with_an_empty_disk(&mut world, 2);
    open.demand_bound(&mut world, 40 * SECOND);
    await_whole(&mut world);
}

#[test]
fn sections_keep_the_bound_while_a_node_takes_its_copies() {
    refill_under_load(16 << 20, 100 << 20);
}

#[test]
fn so_they_do_if_the_copies_fill_the_links() {
    refill_under_load(0, 1 << 20);
    known_issue("copies-fill-links", TOO_SLOW, || refill_under_load(16 << 20, 1 << 20));
}

#[test]
fn a_pair_keeps_the_bound_while_one_node_loses_a_fifth_of_its_packets() {
    let (mut world, a, _) = stage_with(Setup::new(2, 2, 2));
    let open = keep_running(&mut world, &[a], 8, use_busy_lines);
    open.demand_bound(&mut world, 3 * SECOND);
    world.limp(&[Peer::Node(0)], Limp::Lossy(20));
    known_issue("loss-has-no-way-round", TOO_SLOW, || open.demand_bound(&mut world, 30 * SECOND));
}
