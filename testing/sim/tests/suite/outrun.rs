//! Checkpoints and copies end, whatever is written meanwhile.

use std::cell::Cell;
use std::rc::Rc;

use holdfast_client::{Mode, Try};
use holdfast_sim::world::{Death, Envelope, Limp, Program};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World};
use holdfast_storage::{MemoryDisk, inspect};
use holdfast_wire::message::{Message, ReplicaBody};
use holdfast_wire::space::{LINE_BYTES, PAGE_BYTES};
use holdfast_wire::status::Setback;
use holdfast_wire::{GroupId, NodeId, Peer};

use crate::stage::*;

const HOME: GroupId = GroupId::Home(0);
const PAGES: u64 = 512;
const DATA_BYTES: u64 = PAGES * PAGE_BYTES as u64;

/// A stream of the home takes two seconds, and may gather half of its size in patches.
fn loaded(memory_budget_bytes: usize) -> (World, Peer, Peer) {
    loaded_with(Setup { memory_budget_bytes, ..Setup::new(3, 1, 3) })
}

fn loaded_with(mut setup: Setup) -> (World, Peer, Peer) {
    setup.stream_bytes_per_s = 1 << 20;
    let (mut world, a, b) = stage_for_bulk(setup);
    (0..PAGES).for_each(|page| write(&mut world, a, page * PAGE_BYTES as u64, 1));
    (world, a, b)
}

/// Commits the section again and again. Returns the count of its commits.
fn repeat(world: &mut World, peer: Peer, rest: Micros, body: fn(&mut Try<Program>)) -> Rc<Cell<u64>> {
    let commits = Rc::new(Cell::new(0));
    let counted = commits.clone();
    world.spawn(peer, async move |program| {
        loop {
            let section = async |it: &mut Try<Program>| {
                body(it);
                Ok(())
            };
            let outcome = run(&program, Mode::Writing, section).await;
            counted.set(counted.get() + u64::from(outcome.is_ok()));
            program.sleep(rest).await;
        }
    });
    commits
}

/// A small entry, whose patches are the whole data.
fn touch_every_line(attempt: &mut Try<Program>) {
    (0..DATA_BYTES).step_by(LINE_BYTES).for_each(|at| attempt.write(at, &[2]).unwrap());
}

fn has_setback(world: &World, node: NodeId, setback: Setback) -> bool {
    world.node(node).unwrap().status(false).setbacks.iter().any(|it| (it.0, it.1) == (HOME, setback))
}

/// The large writer goes on once the step has ended, and `status` no longer names it.
fn assert_released(world: &mut World, commits: &Cell<u64>) {
    let before = commits.get();
    assert!(world.run_until(10 * SECOND, |_| commits.get() > before + 2));
    assert!(world.nodes().all(|node| world.node(node).unwrap().status(false).setbacks.is_empty()));
}

pub fn return_with_an_empty_disk(world: &mut World, node: NodeId) {
    world.kill(Peer::Node(node), Death::Killed);
    world.drive(node).disk = MemoryDisk::new(1);
    world.start(node);
}

#[test]
fn a_copy_that_large_sections_have_outrun_ends_while_small_ones_go_on() {
    let (mut world, a, b) = loaded(1 << 20);
    let large = repeat(&mut world, a, 300 * MILLI, touch_every_line);
    let small = repeat(&mut world, b, 10 * MILLI, |it| it.add(DATA_BYTES, 1).unwrap());
    return_with_an_empty_disk(&mut world, 2);
    assert!(world.run_until(5 * SECOND, |world| has_setback(world, 0, Setback::CopyOutrun(2))));
    let before = small.get();
    await_whole(&mut world);
    assert!(small.get() > before + 100);
    assert_released(&mut world, &large);
}

fn subtract(attempt: &mut Try<Program>) {
    (0..DATA_BYTES).step_by(16).for_each(|at| attempt.add(at, -1).unwrap());
}

/// Such a section counts as a free, which needs no room. Its patches are as large as any. To outrun the copy they must come at once,
/// or in large steps.
#[test]
fn a_section_that_only_subtracts_is_held_back_like_any_other() {
    for ops_per_step in [Some(u32::MAX), Some(120_000)] {
        let (mut world, a, b) =
            loaded_with(Setup { memory_budget_bytes: 1 << 20, ops_per_step, ..Setup::new(3, 1, 3) });
        let large = repeat(&mut world, a, 300 * MILLI, subtract);
        let small = repeat(&mut world, b, 10 * MILLI, |it| it.add(DATA_BYTES, 1).unwrap());
        return_with_an_empty_disk(&mut world, 2);
        assert!(world.run_until(5 * SECOND, |world| has_setback(world, 0, Setback::CopyOutrun(2))));
        let before = small.get();
        await_whole(&mut world);
        assert!(small.get() > before + 100);
        assert_released(&mut world, &large);
    }
}

#[test]
fn a_copy_ends_beside_such_sections_when_they_are_enacted_in_steps() {
    let (mut world, a, b) = loaded(1 << 20);
    let large = repeat(&mut world, a, 300 * MILLI, subtract);
    let small = repeat(&mut world, b, 10 * MILLI, |it| it.add(DATA_BYTES, 1).unwrap());
    return_with_an_empty_disk(&mut world, 2);
    world.run_for(500 * MILLI);
    let before = small.get();
    await_whole(&mut world);
    assert!(small.get() > before + 100);
    assert_released(&mut world, &large);
    assert!(world.run_until(5 * SECOND, |world| {
        world.nodes().all(|node| world.node(node).unwrap().digest(0) == world.node(0).unwrap().digest(0))
    }));
}

/// Each copy ends, but the entries that follow it are gone before the follower has loaded it.
#[test]
fn a_follower_that_the_log_outruns_after_each_copy_catches_up() {
    let (mut world, a, _) = loaded(64 << 10);
    world.run_for(SECOND);
    world.kill(Peer::Node(2), Death::Killed);
    // The last pages are the last that a stream passes, so these make few patches.
    let overwrite = |it: &mut Try<Program>| it.write(DATA_BYTES - (16 << 10), &[3; 16 << 10]).unwrap();
    let commits = repeat(&mut world, a, 5 * MILLI, overwrite);
    world.run_for(SECOND);
    world.drive(2).latency = 10 * MILLI;
    world.start(2);
    assert!(world.run_until(20 * SECOND, |world| has_setback(world, 0, Setback::CopyOutrun(2))));
    await_whole(&mut world);
    world.drive(2).latency = world.setup.disk_latency;
    assert_released(&mut world, &commits);
}

#[test]
fn a_checkpoint_that_large_sections_have_outrun_ends_at_a_leader_and_at_a_follower() {
    for node in [0, 2] {
        let (mut world, a, _) = loaded(1 << 20);
        let large = repeat(&mut world, a, 300 * MILLI, touch_every_line);
        world.ask_for_checkpoint(node, HOME);
        assert!(world.run_until(5 * SECOND, |world| has_setback(world, node, Setback::CheckpointOutrun)));
        world.ask_for_checkpoint(node, HOME);
        world.run_for(4 * SECOND);
        let groups = inspect(world.disk(node).copy()).unwrap().groups;
        assert!(groups.iter().any(|group| group.checkpoint_bytes > DATA_BYTES), "n{node} has no checkpoint");
        assert_released(&mut world, &large);
    }
}

#[test]
fn a_checkpoint_that_stands_still_holds_nobody_back_for_long() {
    let (mut world, a, _) = loaded(1 << 20);
    let large = repeat(&mut world, a, 300 * MILLI, touch_every_line);
    world.ask_for_checkpoint(2, HOME);
    assert!(world.run_until(5 * SECOND, |world| has_setback(world, 2, Setback::CheckpointOutrun)));
    world.stall_checkpoints(2);
    world.ask_for_checkpoint(2, HOME);
    let before = large.get();
    assert!(world.run_until(15 * SECOND, |_| large.get() > before + 2));
}

#[test]
fn status_names_a_checkpoint_that_does_not_fit() {
    let (mut world, ..) = loaded(1 << 20);
    world.disk(2).set_capacity(world.disk(2).used_bytes() + DATA_BYTES / 2);
    world.ask_for_checkpoint(2, HOME);
    assert!(world.run_until(5 * SECOND, |world| has_setback(world, 2, Setback::CheckpointLacksRoom)));
    world.disk(2).set_capacity(10 * DATA_BYTES);
    world.ask_for_checkpoint(2, HOME);
    assert!(world.run_until(5 * SECOND, |world| !has_setback(world, 2, Setback::CheckpointLacksRoom)));
}

/// Node 2 returns empty behind a link of so many bytes a second, and is sent chunks of the real size. All homes must be whole within
/// one and a half times what the link needs for the data.
fn catch_up_over_a_narrow_link(homes: u32, mibs: u64, bytes_per_s: u64) {
    let mut setup = Setup { chunk_bytes: 256 << 10, stream_bytes_per_s: 70 << 20, ..Setup::new(3, homes, 3) };
    setup.storage.log_limit_bytes = Some(1 << 30);
    setup.storage.max_segment_bytes = 1 << 20;
    let (mut world, a, _) = stage_with(setup);
    world.oracle = None;
    for at in (0..mibs << 20).step_by(64 << 10) {
        let body = async move |it: &mut Try<Program>| it.write(at, &[1; 64 << 10]);
        assert_eq!(world.perform(a, async move |program| run(&program, Mode::Writing, body).await), Ok(()));
    }
    world.limp(&[Peer::Node(2)], Limp::Narrow(bytes_per_s));
    return_with_an_empty_disk(&mut world, 2);
    let least = (mibs << 20) * SECOND / bytes_per_s;
    assert!(!world.run_until(least * 9 / 10, World::is_whole), "the data must cross the link");
    assert!(world.run_until(least * 6 / 10, World::is_whole), "{}", world.describe());
}

/// Each part takes the link longer than the leader waits for an acknowledgement.
#[test]
fn parts_that_queue_for_a_narrow_link_are_not_sent_again() {
    catch_up_over_a_narrow_link(1, 6, 450_000);
}

#[test]
fn homes_that_wait_for_their_turn_leave_a_narrow_link_to_the_copy() {
    catch_up_over_a_narrow_link(12, 24, 2_500_000);
}

#[test]
fn parts_that_are_lost_are_sent_again_within_the_same_copy() {
    let (mut world, _, _) = loaded(1 << 20);
    let is_part = |number| {
        move |envelope: &Envelope| {
            matches!(&envelope.message, Message::Replica(it)
                if it.group == HOME && matches!(it.body, ReplicaBody::Copy { part, .. } if part == number))
        }
    };
    return_with_an_empty_disk(&mut world, 2);
    assert!(world.run_until_sent(5 * SECOND, is_part(100)).is_some());
    let leader = Peer::Node(world.leader(HOME).unwrap());
    world.network.cut(leader, Peer::Node(2));
    world.run_for(50 * MILLI);
    world.network.mend(leader, Peer::Node(2));
    assert!(world.run_until_sent(3 * SECOND, is_part(0)).is_none());
    assert!(world.is_whole(), "{}", world.describe());
}
