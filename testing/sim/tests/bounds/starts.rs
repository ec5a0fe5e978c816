//! A node that was within its memory limit starts again, catches up and repairs itself within that limit.

use std::ops::Range;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_storage::{Disk, MemoryDisk};
use holdfast_wire::message::{RepairMessage, ReplicaBody};
use holdfast_wire::space::{PAGE_BYTES, PAGES_PER_RUN, PageNo, RUN_BYTES};
use holdfast_wire::status::Setback;
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::{HELD_BYTES, HELD_PAGES, PEAK_PAGES, joined, weigh};

const PAGE: u64 = PAGE_BYTES as u64;
const BUDGET_BYTES: usize = 1 << 20;

/// By the sizing rule.
fn memory_for(pages: u64) -> u64 {
    BUDGET_BYTES as u64 + pages * PAGE * 13 / 10
}

/// Three nodes, whose logs are too long to call for a checkpoint.
fn cluster(homes: u32, most_pages: u64) -> (World, Peer) {
    let mut setup = Setup { stream_bytes_per_s: 4 << 20, chunk_bytes: 64 << 10, ..Setup::new(3, homes, 3) };
    setup.memory_budget_bytes = BUDGET_BYTES;
    setup.memory_limit_bytes = memory_for(most_pages);
    setup.storage.log_limit_bytes = Some(64 << 20);
    let mut world = World::new(setup, 1);
    world.oracle = None;
    await_whole(&mut world);
    let peer = joined(&mut world);
    (world, peer)
}

fn await_whole(world: &mut World) {
    assert!(world.run_until(30 * SECOND, World::is_whole), "{}", world.describe());
}

fn commit(world: &mut World, peer: Peer, body: impl Fn(&mut Try<Program>) -> Result<(), Failure> + 'static) {
    let section = async move |program: Program| {
        let mut attempt = program.begin(Mode::Writing);
        loop {
            body(&mut attempt)?;
            match attempt.commit().await {
                Err(Failure::Conflict(_)) => attempt.retry().await?,
                outcome => return outcome,
            }
        }
    };
    assert_eq!(world.perform(peer, section), Ok(()));
}

/// The runs of pages that the home has, by their order there.
fn runs_of(world: &World, home: u64, nths: Range<u64>) -> Vec<PageNo> {
    nths.map(|nth| (nth * u64::from(world.setup.layout.homes) + home) * PAGES_PER_RUN).collect()
}

/// Writes so many bytes to each page of the runs.
fn touch(world: &mut World, peer: Peer, home: u64, nths: Range<u64>, bytes: usize) {
    for first in runs_of(world, home, nths) {
        let pages = first..first + PAGES_PER_RUN;
        commit(world, peer, move |it| {
            pages.clone().try_for_each(|page| it.write(page * PAGE, &vec![1; bytes]))
        });
    }
}

fn free(world: &mut World, peer: Peer, home: u64, nths: Range<u64>) {
    let runs = runs_of(world, home, nths);
    commit(world, peer, move |it| runs.iter().try_for_each(|&first| it.zero(first, PAGES_PER_RUN)));
}

fn checkpoint(world: &mut World, home: u32) {
    world.nodes().for_each(|node| world.ask_for_checkpoint(node, GroupId::Home(home)));
    world.run_for(6 * SECOND);
}

/// Starts the node with memory for so many pages, and runs until `is_done`. It may go past them only by the margins of the rules.
fn assert_starts_within(world: &mut World, node: NodeId, most_pages: u64, is_done: impl Fn(&World) -> bool) {
    let before = HELD_PAGES.get();
    PEAK_PAGES.set(before);
    world.setup.memory_limit_bytes = memory_for(most_pages);
    world.start(node);
    assert!(world.run_until(30 * SECOND, is_done), "{}", world.describe());
    let pages = (PEAK_PAGES.get() - before) as u64;
    assert!(pages > 0, "no page was counted");
    assert!(pages <= most_pages * 19 / 16, "n{node} held {pages} pages, with memory for {most_pages}");
}

fn flip_a_bit_in_the_largest_checkpoint(world: &World, node: NodeId) {
    let files =
        world.disk(node).list().unwrap().into_iter().filter(|(name, _)| name.starts_with("checkpoint"));
    let (name, bytes) = files.max_by_key(|&(_, bytes)| bytes).unwrap();
    world.disk(node).tamper(&name, |content| content[bytes as usize / 2] ^= 1);
}

#[test]
fn a_node_with_many_homes_replays_their_logs_within_one_budget() {
    const HOMES: u64 = 48;
    let most_pages = 2 * HOMES;
    let (mut world, peer) = cluster(HOMES as u32, most_pages);
    for _ in 0..20 {
        commit(&mut world, peer, |it| {
            (0..HOMES).try_for_each(|home| it.write(home * RUN_BYTES, &[1; PAGE_BYTES]))
        });
    }
    world.run_for(SECOND);
    world.kill(Peer::Node(2), Death::Killed);
    let before = HELD_BYTES.get();
    world.start(2);
    let bytes = (HELD_BYTES.get() - before) as u64;
    assert!(bytes <= memory_for(most_pages), "{bytes} bytes, with a limit of {}", memory_for(most_pages));
}

/// Less than half of the first home is freed, and the power goes as soon as the second has taken that room.
#[test]
fn room_that_a_home_has_freed_goes_to_another_only_once_a_start_would_not_need_it() {
    let most_pages = 256 * PAGES_PER_RUN;
    let (mut world, peer) = cluster(2, most_pages);
    touch(&mut world, peer, 0, 0..248, 8);
    checkpoint(&mut world, 0);
    free(&mut world, peer, 0, 0..120);
    world.run_for(500 * MILLI);
    touch(&mut world, peer, 1, 0..120, 8);
    world.nodes().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    let has_applied_all = |world: &World| (0..2).all(|home| world.node(0).unwrap().digest(home).is_some());
    assert_starts_within(&mut world, 0, most_pages, has_applied_all);
    (1..3).for_each(|node| world.start(node));
    await_whole(&mut world);
}

/// No home frees enough to call for a checkpoint by itself, and memory is not short until the node is given less.
#[test]
fn a_node_whose_homes_have_each_freed_a_little_starts_in_the_memory_for_what_is_left() {
    const HOMES: u32 = 12;
    let (mut world, peer) = cluster(HOMES, 1000 * PAGES_PER_RUN);
    (0..HOMES).for_each(|home| touch(&mut world, peer, home.into(), 0..2, 8));
    touch(&mut world, peer, 0, 2..7, 8);
    (0..HOMES).for_each(|home| world.ask_for_checkpoint(2, GroupId::Home(home)));
    world.run_for(6 * SECOND);
    // This one frees the most, but too small a part of itself to be written again.
    free(&mut world, peer, 0, 0..3);
    (1..HOMES).for_each(|home| free(&mut world, peer, home.into(), 0..2));
    world.run_for(10 * SECOND);
    world.kill(Peer::Node(2), Death::Killed);
    assert_starts_within(&mut world, 2, 10 * PAGES_PER_RUN, World::is_whole);
    world.demand_agreement(5 * SECOND);
}

/// Every page has times for its lines, and an open reader wants all the old bytes.
#[test]
fn old_versions_take_no_follower_past_its_limit() {
    let most_pages = 256 * PAGES_PER_RUN;
    let (mut world, peer) = cluster(2, most_pages);
    (0..2).for_each(|home| touch(&mut world, peer, home, 0..124, 8));
    let _reader = world.perform(peer, async |program| {
        let mut attempt = program.begin(Mode::ReadOnly);
        attempt.read(0, &mut [0; 8]).await.unwrap();
        attempt
    });
    for bytes in [PAGE_BYTES, 8] {
        (0..2).for_each(|home| touch(&mut world, peer, home, 0..124, bytes));
    }
    for node in [2, 1] {
        let bytes = weigh(&mut world, Peer::Node(node)) as u64;
        assert!(bytes <= memory_for(most_pages), "n{node}: {bytes} of {} bytes", memory_for(most_pages));
    }
}

/// Node 2 leads neither home, and its log is written as ever.
#[test]
fn a_followers_checkpoint_that_hangs_keeps_no_freed_room_from_another_home() {
    let mut world = grow_into_freed_room_while_checkpoints_hang_at(2);
    // It has had the time to take all that it will, and its checkpoint is still the large one.
    world.run_for(20 * SECOND);
    world.kill(Peer::Node(2), Death::PowerLoss);
    assert_starts_within(&mut world, 2, 256 * PAGES_PER_RUN, World::is_whole);
    world.demand_agreement(5 * SECOND);
}

/// Node 1 leads the home that grows. Once it has been started again, it catches up.
#[test]
fn nor_does_a_leaders() {
    let mut world = grow_into_freed_room_while_checkpoints_hang_at(1);
    assert!(world.node(1).unwrap().status(false).checkpoints_hang);
    world.run_for(6 * SECOND);
    let setbacks = world.node(1).unwrap().status(false).setbacks;
    assert!(matches!(setbacks[..], [(GroupId::Home(1), Setback::AwaitsCheckpoint, _)]), "{setbacks:?}");
    world.kill(Peer::Node(1), Death::Killed);
    assert_starts_within(&mut world, 1, 256 * PAGES_PER_RUN, World::is_whole);
    world.demand_agreement(5 * SECOND);
}

fn grow_into_freed_room_while_checkpoints_hang_at(node: NodeId) -> World {
    let (mut world, peer) = cluster(2, 256 * PAGES_PER_RUN);
    touch(&mut world, peer, 0, 0..248, 8);
    checkpoint(&mut world, 0);
    world.stall_checkpoints(node);
    free(&mut world, peer, 0, 0..120);
    world.run_for(6 * SECOND);
    let runs = runs_of(&world, 1, 0..120);
    world.spawn(peer, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        loop {
            let mut pages = runs.iter().flat_map(|&first| first..first + PAGES_PER_RUN);
            pages.try_for_each(|page| attempt.write(page * PAGE, &[1])).unwrap();
            if attempt.commit().await.is_ok() || attempt.retry().await.is_err() {
                return;
            }
        }
    });
    let has_grown = world.run_until(30 * SECOND, |world| {
        let replicas = world.node(3 - node).unwrap().status(false).replicas;
        replicas.iter().any(|it| it.group == GroupId::Home(1) && it.pages > 0)
    });
    assert!(has_grown, "the write still waits: {}", world.describe());
    world
}

#[test]
fn a_replica_with_a_bad_bit_is_repaired_within_its_memory() {
    let most_pages = 64 * PAGES_PER_RUN;
    let (mut world, peer) = cluster(1, most_pages);
    touch(&mut world, peer, 0, 0..62, 8);
    checkpoint(&mut world, 0);
    world.kill(Peer::Node(2), Death::Killed);
    flip_a_bit_in_the_largest_checkpoint(&world, 2);
    assert_starts_within(&mut world, 2, most_pages, World::is_whole);
    world.demand_agreement(5 * SECOND);
}

/// Node 2 has a bad bit, and lacks the entries up to the others' checkpoints. They cannot lead before it has answered them.
#[test]
fn a_replica_that_is_mended_from_a_peers_whole_state_does_not_hold_its_own_beside_that() {
    let most_pages = 64 * PAGES_PER_RUN;
    let (mut world, peer) = cluster(1, most_pages);
    touch(&mut world, peer, 0, 0..62, 8);
    checkpoint(&mut world, 0);
    world.kill(Peer::Node(2), Death::Killed);
    flip_a_bit_in_the_largest_checkpoint(&world, 2);
    touch(&mut world, peer, 0, 0..62, 16);
    checkpoint(&mut world, 0);
    (0..2).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    (0..2).for_each(|node| world.start(node));
    world.run_for(SECOND);
    assert_starts_within(&mut world, 2, most_pages, World::is_whole);
    world.demand_agreement(5 * SECOND);
}

/// Node 2 drops its draft for node 0's state, and node 0 is cut off while it sends that. Node 1 offers what its new disk has.
#[test]
fn a_draft_that_was_dropped_for_a_state_that_never_came_is_read_again() {
    let most_pages = 64 * PAGES_PER_RUN;
    let (mut world, peer) = cluster(1, most_pages);
    touch(&mut world, peer, 0, 0..62, 8);
    checkpoint(&mut world, 0);
    world.kill(Peer::Node(2), Death::Killed);
    flip_a_bit_in_the_largest_checkpoint(&world, 2);
    touch(&mut world, peer, 0, 0..62, 16);
    checkpoint(&mut world, 0);
    world.kill(Peer::Node(1), Death::PowerLoss);
    world.drive(1).disk = MemoryDisk::new(1);
    world.run_for(5 * SECOND);
    world.intercept(|envelope| {
        let Message::Replica(message) = &envelope.message else { return false };
        matches!(message.body, ReplicaBody::Repair(RepairMessage::Part { part: 20.., .. }))
    });
    (1..3).for_each(|node| world.start(node));
    let salvaged_pages = |world: &World| {
        let replicas = world.node(2).map_or(Vec::new(), |node| node.status(false).replicas);
        replicas.iter().find(|it| it.group == GroupId::Home(0)).map_or(0, |it| it.pages)
    };
    assert!(salvaged_pages(&world) > 60 * PAGES_PER_RUN);
    // An empty disk beside a second restart holds recovery up until the operator has given it up.
    assert!(world.run_until(30 * SECOND, |world| world.awaited() == [1]), "{}", world.describe());
    assert!(world.give_up(&[1], 10 * SECOND));
    assert!(world.run_until(30 * SECOND, |world| salvaged_pages(world) == 0), "{}", world.describe());
    let links = world.isolate(&[Peer::Node(0)]);
    world.stop_intercepting();
    let is_read_again = world.run_until(30 * SECOND, |world| salvaged_pages(world) > 60 * PAGES_PER_RUN);
    assert!(is_read_again, "{}", world.describe());
    world.mend(&links);
    await_whole(&mut world);
    world.demand_agreement(5 * SECOND);
}

/// The entries that it has missed are small, so its leader still has them all.
#[test]
fn a_follower_that_has_no_room_for_a_peak_that_it_missed_skips_it() {
    let (mut world, peer) = cluster(1, 1000 * PAGES_PER_RUN);
    world.kill(Peer::Node(2), Death::Killed);
    world.run_for(3 * SECOND);
    touch(&mut world, peer, 0, 0..100, 8);
    free(&mut world, peer, 0, 1..100);
    world.run_for(3 * SECOND);
    assert_starts_within(&mut world, 2, 10 * PAGES_PER_RUN, World::is_whole);
    world.demand_agreement(5 * SECOND);
}

/// Each home's peak would fit by itself.
#[test]
fn a_follower_does_not_pass_through_one_homes_peak_beside_anothers() {
    let most_pages = 100 * PAGES_PER_RUN;
    let (mut world, peer) = cluster(2, most_pages);
    world.kill(Peer::Node(2), Death::Killed);
    world.run_for(3 * SECOND);
    touch(&mut world, peer, 0, 0..95, 8);
    free(&mut world, peer, 0, 1..95);
    world.run_for(3 * SECOND);
    touch(&mut world, peer, 1, 0..95, 8);
    world.run_for(SECOND);
    assert_starts_within(&mut world, 2, most_pages, World::is_whole);
    world.demand_agreement(5 * SECOND);
    world.kill(Peer::Node(2), Death::Killed);
    assert_starts_within(&mut world, 2, most_pages, World::is_whole);
}

/// One try has written all the pages, so no look between entries could have stopped in time.
#[test]
fn a_node_whose_data_cannot_fit_says_how_much_it_needs_and_starts_with_that() {
    const PAGES: u64 = 2000;
    for has_checkpoint in [false, true] {
        let (mut world, peer) = cluster(2, 2 * PAGES);
        commit(&mut world, peer, |it| (0..PAGES).try_for_each(|page| it.write(page * PAGE, &[1])));
        (0..2).filter(|_| has_checkpoint).for_each(|home| checkpoint(&mut world, home));
        commit(&mut world, peer, |it| it.write(0, &[2]).and(it.write(RUN_BYTES, &[2])));
        world.run_for(SECOND);
        world.kill(Peer::Node(2), Death::Killed);

        world.setup.memory_limit_bytes = memory_for(PAGES / 4);
        let before = HELD_PAGES.get();
        PEAK_PAGES.set(before);
        let lack = world.try_start(2).expect_err("it started");
        assert!((PEAK_PAGES.get() - before) as u64 * PAGE < lack.limit_bytes);
        assert!((memory_for(PAGES - 1)..=memory_for(PAGES)).contains(&lack.needed_bytes), "{lack:?}");

        world.setup.memory_limit_bytes = lack.needed_bytes;
        world.start(2);
        await_whole(&mut world);
        world.demand_agreement(5 * SECOND);
    }
}
