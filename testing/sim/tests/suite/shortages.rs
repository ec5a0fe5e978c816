//! Every shortage ends, or is refused: with no rival and no fault, a section commits or gets `NoSpace`, and a full node serves on.

use std::ops::Range;

use holdfast_client::{Failure, Mode, Try, joined, outcome};
use holdfast_sim::world::{Death, Job, Program};
use holdfast_sim::{SECOND, Setup, World, spread};
use holdfast_wire::ids::TryId;
use holdfast_wire::outcome::Outcome;
use holdfast_wire::room::Fullness;
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN, PageNo};
use holdfast_wire::view::orders::Step;
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{NodeId, Peer};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::stage::*;

const PAGE: u64 = PAGE_BYTES as u64;

/// Each node could hold so many pages warm, and may have cold ones.
fn setup(homes: u32, warm_pages: u64) -> Setup {
    let mut setup = Setup::new(3, homes, 3);
    setup.memory_limit_bytes = setup.memory_budget_bytes as u64 + warm_pages * PAGE * 13 / 10;
    setup.storage.log_limit_bytes = Some(64 << 20);
    Setup { page_in_delay: Some(200), cache_bytes: 0, ..setup }
}

fn fullness(world: &World, node: NodeId) -> Fullness {
    world.node(node).unwrap().status(false).fullness
}

fn spawn_stores(world: &mut World, peer: Peer, pages: Vec<PageNo>) -> Job<Result<(), Failure>> {
    let body =
        async move |it: &mut Try<Program>| pages.iter().try_for_each(|page| it.write(page * PAGE, &[1]));
    world.spawn(peer, async move |program| run(&program, Mode::Writing, body).await)
}

/// Whether it has committed. Otherwise it must be refused for want of room, and soon.
#[track_caller]
fn await_end(world: &mut World, section: Job<Result<(), Failure>>) -> bool {
    assert!(world.run_until(20 * SECOND, |_| section.is_done()), "it neither commits nor is refused");
    world.finish(section).inspect_err(|failure| assert_eq!(*failure, Failure::NoSpace)).is_ok()
}

#[track_caller]
fn stores(world: &mut World, peer: Peer, pages: impl IntoIterator<Item = PageNo>) -> bool {
    let section = spawn_stores(world, peer, Vec::from_iter(pages));
    await_end(world, section)
}

#[track_caller]
fn frees(world: &mut World, peer: Peer, pages: Range<PageNo>) -> bool {
    let body = async move |it: &mut Try<Program>| it.zero(pages.start, pages.end - pages.start);
    let section = world.spawn(peer, async move |program| run(&program, Mode::Writing, body).await);
    await_end(world, section)
}

#[test]
fn new_pages_that_fit_each_home_and_not_the_node_are_refused() {
    let (mut world, peer, _) = stage_with(setup(6, 200));
    assert!(!stores(&mut world, peer, 0..18 * PAGES_PER_RUN));
    assert!(stores(&mut world, peer, 0..6 * PAGES_PER_RUN));
}

#[test]
fn sections_whose_new_pages_fit_only_one_after_the_other_all_commit() {
    let (mut world, a, b) = stage_with(setup(6, 200));
    let pages_of =
        |home| (0..5 * PAGES_PER_RUN).map(move |nth| nth + (nth / PAGES_PER_RUN * 5 + home) * PAGES_PER_RUN);
    let sections =
        (0..6).map(|home| spawn_stores(&mut world, [a, b][home as usize % 2], pages_of(home).collect()));
    for section in Vec::from_iter(sections) {
        assert!(await_end(&mut world, section));
    }
}

/// One program stores, overwrites and frees at random, on nodes of random sizes. Now and then it fills the books, or the space grows.
fn run_alone(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let warm_pages = spread(rng, 60, 400);
    let mut setup = setup(rng.random_range(1..=8), warm_pages);
    setup.page_in_delay = setup.page_in_delay.filter(|_| rng.random_ratio(3, 4));
    let (mut world, peer, _) = stage_with_seed(setup, seed);
    world.oracle = None;
    if rng.random_ratio(1, 3) {
        let disk_bytes = spread(rng, 2 * warm_pages, 12 * warm_pages) * PAGE + (1 << 20);
        world.nodes().for_each(|node| world.disk(node).set_capacity(disk_bytes));
    }
    let fills_books_at = rng.random_range(0..72);
    for step in 0..24 {
        if step == fills_books_at {
            take_ids(&mut world, peer, 300);
        } else if rng.random_ratio(1, 24) {
            let view = world.view().unwrap().clone();
            world.order(&view, vec![Step::Grow((2 + step) << 40)]);
        }
        let (first, count) = (rng.random_range(0..8 * warm_pages), spread(rng, 4, 3 * warm_pages));
        let stride = [1, 1, 1, 3, PAGES_PER_RUN][rng.random_range(0..5)];
        if rng.random_ratio(1, 5) {
            assert!(frees(&mut world, peer, first..first + count * stride), "a free is refused");
        } else {
            stores(&mut world, peer, (0..count).map(|nth| first + nth * stride));
        }
    }
    assert!(frees(&mut world, peer, 0..64 * warm_pages));
    world.run_for(6 * SECOND);
    assert!(
        stores(&mut world, peer, 0..warm_pages / if fills_books_at < 24 { 16 } else { 4 }),
        "an empty cluster has no room"
    );
}

#[test]
fn with_no_rival_and_no_fault_a_section_commits_or_is_refused() {
    let seeds = std::env::var("HOLDFAST_SIM_ALONE").map_or(12, |count| count.parse().unwrap());
    let failed = (0..seeds).filter(|&seed| std::panic::catch_unwind(|| run_alone(seed)).is_err());
    assert_eq!(Vec::from_iter(failed), [0; 0]);
}

/// Each of three homes has its first page.
const HELD: [PageNo; 3] = [0, PAGES_PER_RUN, 2 * PAGES_PER_RUN];

/// Thirty threads each commit so many sections that take their ids, or until one is refused. Returns the ids of each thread.
fn take_ids(world: &mut World, peer: Peer, most: usize) -> Vec<Vec<TryId>> {
    let threads = (0..30).map(|nth: u64| {
        world.spawn(peer, async move |program| {
            let mut ids = Vec::new();
            let add = async |it: &mut Try<Program>| {
                it.add(HELD[nth as usize % 3] * PAGE + 64 * nth, 1).map(|()| it.id())
            };
            while ids.len() < most {
                match run(&program, Mode::Writing, add).await {
                    Ok(id) => ids.push(id),
                    Err(Failure::NoSpace) => break,
                    Err(failure) => panic!("{failure:?}"),
                }
            }
            ids
        })
    });
    let threads = Vec::from_iter(threads);
    assert!(
        world.run_until(20 * SECOND, |_| threads.iter().all(Job::is_done)),
        "they neither commit nor are refused"
    );
    threads.into_iter().map(|thread| world.finish(thread)).collect()
}

/// Returns the first id.
fn take_ids_until_refused(world: &mut World, peer: Peer) -> TryId {
    let ids = take_ids(world, peer, 1000);
    assert!(ids.iter().all(|ids| (1..1000).contains(&ids.len())), "some are never refused, or always");
    ids[0][0]
}

fn assert_serves(world: &mut World, resident: Peer) {
    // More than is kept for dirt.
    for _ in 0..20 {
        let body = async |it: &mut Try<Program>| {
            HELD.iter().try_for_each(|page| it.write(page * PAGE, &[1; PAGE_BYTES]))
        };
        let section = world.spawn(resident, async move |program| run(&program, Mode::Writing, body).await);
        assert!(await_end(world, section), "an overwrite is refused");
    }
    assert_eq!(read(world, resident, HELD.map(|page| page * PAGE)), Ok([u64::from_le_bytes([1; 8]); 3]));
    let backup = world.attach_for(Purpose::Backup);
    assert!(world.run_until(3 * SECOND, |world| world.epoch_of(backup).is_some()), "a backup is refused");
    world.detach(backup);
}

#[test]
fn sections_that_take_their_ids_are_refused_while_pages_still_have_room() {
    let (mut world, taker, resident) = stage_with(setup(3, 64));
    assert!(stores(&mut world, resident, HELD));
    let first = take_ids_until_refused(&mut world, taker);
    world.detach(taker);
    world.run_for(5 * SECOND);
    assert!(fullness(&world, 0).is_full_of_outcomes);
    assert_serves(&mut world, resident);
    assert!(stores(&mut world, resident, [1]));

    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    await_whole(&mut world);
    assert_serves(&mut world, resident);
    let told = world.perform(resident, async move |mut program| outcome(&mut program, first).await);
    assert_eq!(told, Ok(Outcome::Committed));
}

#[test]
fn a_follower_with_less_memory_than_its_leaders_has_ids_refused() {
    let (mut world, taker, resident) = stage_with(Setup { memory_limit_bytes: u64::MAX, ..setup(3, 0) });
    world.setup.memory_limit_bytes = setup(3, 64).memory_limit_bytes;
    world.kill(Peer::Node(2), Death::Killed);
    world.start(2);
    await_whole(&mut world);
    assert!(stores(&mut world, resident, HELD));
    take_ids_until_refused(&mut world, taker);
    assert!(fullness(&world, 2).memory_percent < 100);
}

#[test]
fn the_ids_of_a_live_program_are_taken_again_once_its_outcomes_have_expired() {
    let (mut world, taker, _) = stage_with(setup(3, 64));
    assert!(stores(&mut world, taker, HELD));
    take_ids_until_refused(&mut world, taker);
    world.run_for(200 * SECOND);
    assert!(fullness(&world, 0).memory_percent < 10, "{:?}", fullness(&world, 0));
    take_ids_until_refused(&mut world, taker);
}

#[test]
fn nodes_that_may_have_cold_pages_serve_on_once_short_programs_have_filled_them() {
    let (mut world, resident, _) = stage_with(setup(3, 32));
    world.oracle = None;
    assert!(stores(&mut world, resident, HELD));
    let is_refused = |_| {
        let peer = world.attach();
        let has_joined = world.run_until(3 * SECOND, |world| world.epoch_of(peer).is_some())
            && world.perform(peer, async |mut program| joined(&mut program).await).is_ok();
        assert!(!has_joined || HELD.into_iter().all(|page| stores(&mut world, peer, [page])));
        world.detach(peer);
        world.run_for(SECOND / 10);
        !has_joined
    };
    assert!((0..100).any(is_refused));
    assert_serves(&mut world, resident);
    assert!(frees(&mut world, resident, 0..1));
}

#[test]
fn pages_that_were_freed_leave_no_marks_that_fill_the_memory() {
    let (mut world, peer, _) = stage_with(setup(3, 100));
    for first in (0..8000).step_by(40) {
        assert!(stores(&mut world, peer, first..first + 40), "an empty space is full after {first} pages");
        assert!(frees(&mut world, peer, first..first + 40));
        world.run_for(SECOND / 10);
    }
}

/// Node 2 has cold pages, and a disk of so many times its data. Its replay stands still while more is written than that disk holds.
/// Returns how much of the disk was free then, in hundredths of the data.
fn rejoin_after_a_long_replay(disk_per_byte: u8) -> u64 {
    const PAGES: u64 = 40 * PAGES_PER_RUN;
    let mut setup = Setup { replay_step: Some(5000), memory_budget_bytes: 256 << 10, ..setup(6, 0) };
    setup.memory_limit_bytes = (256 << 10) + PAGES / 3 * PAGE * 13 / 10;
    setup.storage.log_limit_bytes = None;
    let (mut world, peer, _) = stage_with(setup);
    world.oracle = None;
    let disk_bytes = u64::from(disk_per_byte) * PAGES * PAGE;
    world.disk(2).set_capacity(disk_bytes);
    let overwrite = |world: &mut World, times: u8| {
        for (byte, first) in
            (1..=times).flat_map(|byte| (0..PAGES).step_by(4).map(move |first| (byte, first)))
        {
            let body = async move |it: &mut Try<Program>| it.write(first * PAGE, &[byte; 4 * PAGE_BYTES]);
            let section = world.spawn(peer, async move |program| run(&program, Mode::Writing, body).await);
            assert!(await_end(world, section));
        }
    };
    overwrite(&mut world, 5);
    world.kill(Peer::Node(2), Death::Killed);
    world.drive(2).stalls_replay = true;
    world.start(2);
    overwrite(&mut world, 5);
    let free_bytes = disk_bytes - world.disk(2).used_bytes();
    world.drive(2).stalls_replay = false;
    overwrite(&mut world, 1);
    assert!(world.run_until(60 * SECOND, World::is_whole), "{}", world.describe());
    world.demand_agreement(20 * SECOND);
    assert!(stores(&mut world, peer, [PAGES]));
    100 * free_bytes / (PAGES * PAGE)
}

#[test]
fn a_cold_node_that_logs_during_its_replay_leaves_room_for_its_spills() {
    let free_percent = rejoin_after_a_long_replay(6);
    assert!(
        free_percent > 100 + 100 / 6,
        "{free_percent}% of the data is no room for all spills and a checkpoint"
    );
}

#[test]
fn a_cold_node_on_a_small_disk_rejoins_after_a_long_replay() {
    for disk_per_byte in [2, 3, 4] {
        rejoin_after_a_long_replay(disk_per_byte);
    }
}
