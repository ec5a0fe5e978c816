//! Tries that are open while a home changes its leader. Every replica keeps the old versions and the lines' times for them.

use std::time::Duration;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Limp, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::space::LINE_BYTES;
use holdfast_wire::view::orders::{Duty, Step};
use holdfast_wire::{GroupId, NodeId, Peer};

use crate::stage::*;

#[test]
fn a_reader_outlasts_a_change_of_leader() {
    let (mut world, a, b) = stage();
    let (mut reader, _) = open_and_get(&mut world, a, Mode::ReadOnly, Y);
    write(&mut world, b, Z, 1);
    world.run_for(SECOND);
    fail_over(&mut world, 0);
    let read = world.perform(a, async move |_| get(&mut reader, Z).await);
    assert_eq!(read, Ok(0));
}

#[test]
fn sections_on_different_lines_do_not_conflict_across_a_change_of_leader() {
    let (mut world, a, b) = stage();
    let (mut attempt, value) = open_and_get(&mut world, a, Mode::Writing, X);
    write(&mut world, b, X + LINE_BYTES as u64, 1);
    fail_over(&mut world, 0);
    put(&mut attempt, X, value + 1);
    let result = commit(&mut world, a, attempt);
    assert_eq!(result, Ok(()));
}

#[test]
fn sections_on_the_same_line_still_conflict_across_a_change_of_leader() {
    let (mut world, a, b) = stage();
    let (mut attempt, value) = open_and_get(&mut world, a, Mode::Writing, X);
    write(&mut world, b, X + 8, 1);
    fail_over(&mut world, 0);
    put(&mut attempt, X, value + 1);
    assert!(matches!(commit(&mut world, a, attempt), Err(Failure::Conflict(_))));
}

/// Opens a reader for which each of home 0's first pages holds 1. They all hold 2 by now.
fn open_a_reader_of_the_past(world: &mut World, reads: Peer, writes: Peer) -> Try<Program> {
    (1..16).for_each(|page| write(world, writes, page * Z, 1));
    let (reader, _) = open_and_get(world, reads, Mode::ReadOnly, Y);
    (1..16).for_each(|page| write(world, writes, page * Z, 2));
    reader
}

/// It must be a page that the reader has not read yet.
fn assert_sees_the_past(world: &mut World, peer: Peer, mut reader: Try<Program>, page: u64) -> Try<Program> {
    world.perform(peer, async move |_| {
        assert_eq!(get(&mut reader, page * Z).await, Ok(1), "page {page}");
        reader
    })
}

#[test]
fn a_young_reader_outlasts_a_hand_back() {
    let (mut world, a, b) = stage();
    world.pause(Peer::Node(0));
    world.run_for(SECOND);
    world.intercept(|it| is_raft(it, "take-over"));
    world.resume(Peer::Node(0));
    assert!(world.run_until(30 * SECOND, |world| !world.intercepted().is_empty()));
    // That hand-back fails, and the next comes a second after it.
    world.run_for(500 * MILLI);
    let reader = open_a_reader_of_the_past(&mut world, a, b);
    world.stop_intercepting();
    assert_ne!(world.leader(GroupId::Home(0)), Some(0));
    assert!(world.run_until(SECOND, World::has_preferred_leaders));
    assert_sees_the_past(&mut world, a, reader, 1);
}

#[test]
fn a_leader_that_has_restarted_gets_its_home_back_only_when_the_older_readers_have_ended() {
    let (mut world, a, b) = stage();
    let mut reader = open_a_reader_of_the_past(&mut world, a, b);
    world.run_for(SECOND);
    world.kill(Peer::Node(0), Death::Killed);
    world.start(0);
    for page in 1..10 {
        world.run_for(2 * SECOND);
        reader = assert_sees_the_past(&mut world, a, reader, page);
    }
    // It can serve this one, which holds nothing up.
    let younger = open_a_reader_of_the_past(&mut world, a, b);
    world.run_for(2 * SECOND);
    assert_eq!(commit(&mut world, a, reader), Ok(()));
    assert!(world.run_until(2 * SECOND, World::has_preferred_leaders));
    assert_sees_the_past(&mut world, a, younger, 1);
}

#[test]
fn a_reader_outlasts_the_replacement_of_all_its_homes_nodes() {
    let (mut world, a, b) = stage_with(Setup::new(3, 2, 3));
    let mut reader = open_a_reader_of_the_past(&mut world, a, b);
    world.run_for(SECOND);
    resize(&mut world, 3, &[0, 1, 2]);
    for page in 1..12 {
        world.run_for(2 * SECOND);
        reader = assert_sees_the_past(&mut world, a, reader, page);
    }
    assert_eq!(commit(&mut world, a, reader), Ok(()));
    await_removal(&mut world, &[0, 1, 2]);
}

#[test]
fn a_reader_outlasts_a_rolling_restart() {
    let (mut world, a, b) = stage_with(Setup::new(3, 2, 3));
    // In a cluster that is hardly older than the reader, even the first node would wait.
    world.run_for(5 * SECOND);
    let mut reader = open_a_reader_of_the_past(&mut world, a, b);
    world.run_for(SECOND);
    let view = world.view().unwrap().clone();
    world.order_restart(&view);
    for page in 1..12 {
        world.run_for(2 * SECOND);
        reader = assert_sees_the_past(&mut world, a, reader, page);
    }
    assert_eq!(world.view().unwrap().duty(0), Duty::Serving);
    assert_eq!(commit(&mut world, a, reader), Ok(()));
    let is_over = |world: &World| world.view().is_some_and(|view| !(0..3).any(|it| view.duty(it).restarts()));
    assert!(world.run_until(20 * SECOND, is_over), "{}", world.describe());
}

#[test]
fn a_new_leader_hides_from_a_reader_what_it_enacted_in_steps_as_a_follower() {
    let (mut world, a, b) = stage_with(Setup { ops_per_step: Some(2), ..Setup::new(5, 2, 3) });
    // A new replica keeps versions from its first pulse on.
    world.run_for(SECOND);
    let write_all = |world: &mut World, value: u64| {
        let body = async move |attempt: &mut Try<Program>| {
            (1..16).try_for_each(|page| attempt.write(page * Z, &value.to_le_bytes()))
        };
        assert_eq!(world.perform(b, async move |it| run(&it, Mode::Writing, body).await), Ok(()));
    };
    write_all(&mut world, 1);
    let (mut reader, _) = open_and_get(&mut world, a, Mode::ReadOnly, Y);
    write_all(&mut world, 2);
    world.run_for(SECOND);
    fail_over(&mut world, 0);
    for page in 1..16 {
        reader = assert_sees_the_past(&mut world, a, reader, page);
    }
}

fn order_restart_of(world: &mut World, node: NodeId) {
    let view = world.view().unwrap().clone();
    world.order(&view, vec![Step::Assign(node, Duty::DueToRestart)]);
}

/// Node 1 is the last that has the reader's versions. It must know that the reader is older than its own lead, and than node 2.
#[test]
fn a_leader_waits_for_a_reader_that_began_under_its_predecessor() {
    let (mut world, a, b) = stage_with(Setup::new(3, 1, 3));
    world.run_for(5 * SECOND);
    let mut reader = open_a_reader_of_the_past(&mut world, a, b);
    world.run_for(SECOND);
    for (page, node, ends_as) in [(1, 2, Duty::Serving), (2, 0, Duty::Serving), (3, 1, Duty::Resting)] {
        order_restart_of(&mut world, node);
        world.run_for(6 * SECOND);
        reader = assert_sees_the_past(&mut world, a, reader, page);
        assert_eq!(world.view().unwrap().duty(node), ends_as);
    }
}

/// Nodes 1 and 2 have restarted since the reader began. It is node 0's turn, and it keeps home 0 for the reader's sake.
fn keep_node_0_waiting(world: &mut World, reads: Peer) {
    for pause in [0, 10 * SECOND] {
        world.spawn(reads, async move |program| {
            program.sleep(pause).await;
            loop {
                let mut reader = program.begin(Mode::ReadOnly);
                _ = get(&mut reader, Y).await;
                program.sleep(25 * SECOND).await;
                _ = reader.commit().await;
            }
        });
    }
    world.run_for(SECOND);
    write(world, reads, X, 1);
    world.run_for(SECOND);
    for node in [1, 2] {
        world.kill(Peer::Node(node), Death::Killed);
        world.start(node);
        world.run_for(2 * SECOND);
    }
    order_restart_of(world, 0);
    world.run_for(3 * SECOND);
    assert_eq!((world.view().unwrap().duty(0), world.leader(GroupId::Home(0))), (Duty::Resting, Some(0)));
}

#[test]
fn a_leader_that_waits_for_readers_hands_over_at_once_when_it_begins_to_limp() {
    let (mut world, a, _) = stage();
    keep_node_0_waiting(&mut world, a);
    world.limp(&[Peer::Node(0)], Limp::Lossy(20));
    assert!(world.run_until(3 * SECOND, |world| world.leader(GroupId::Home(0)).is_some_and(|it| it != 0)));
}

#[test]
fn a_leader_that_waits_for_readers_hands_over_at_once_when_its_disk_hangs() {
    let (mut world, a, b) = stage();
    keep_node_0_waiting(&mut world, a);
    world.drive(0).stalled_until = world.now() + 60 * SECOND;
    write(&mut world, b, X, 1);
    assert!(world.run_until(3 * SECOND, |world| world.leader(GroupId::Home(0)).is_some_and(|it| it != 0)));
}

/// Readers overlap without end, and each follower's disk hiccups too often for it ever to have been well for longer than those.
#[test]
fn readers_hold_up_a_restart_for_a_minute_at_most() {
    let (mut world, a, b) = stage();
    keep_node_0_waiting(&mut world, a);
    for node in [1, 2].repeat(7) {
        world.drive(node).stalled_until = world.now() + 700 * MILLI;
        write(&mut world, b, X, 1);
        world.run_for(5 * SECOND);
    }
    assert_eq!(world.view().unwrap().duty(0), Duty::Serving);
}

#[test]
fn a_reader_that_stays_holds_up_a_whole_restart_for_a_minute_at_most_and_the_next_not_at_all() {
    let (mut world, a, b) = stage_with(Setup::new(5, 10, 3));
    let _reader = open_a_reader_of_the_past(&mut world, a, b);
    for seconds in [80, 25] {
        let view = world.view().unwrap().clone();
        world.order_restart(&view);
        world.run_for(SECOND);
        let is_over = |world: &World| world.view().is_some_and(|view| view.duties.is_empty());
        assert!(world.run_until(seconds * SECOND, is_over), "{seconds} s\n{}", world.describe());
    }
}

/// So many read-only tries of one program stay open, each with a stamp of its own. A later reader then outlasts far more writes than
/// the undo records hold.
fn read_beside_idle_readers(do_they_wait: bool, is_same_program: bool) {
    let (mut world, idle, writer) = stage_with(Setup { memory_budget_bytes: 1 << 20, ..Setup::new(3, 2, 3) });
    let mut snapshots = Vec::new();
    for _ in 0..600 {
        let (mut attempt, _) = open_and_get(&mut world, idle, Mode::ReadOnly, Y);
        match do_they_wait {
            true => {
                _ = world.spawn(idle, async move |_| attempt.wait_for_change(Duration::from_secs(300)).await)
            }
            false => snapshots.push(attempt),
        }
    }
    let reads = if is_same_program { idle } else { writer };
    let reader = open_a_reader_of_the_past(&mut world, reads, writer);
    world.run_for(SECOND);
    for nth in 0..200 {
        let body = async move |attempt: &mut Try<Program>| attempt.write(Z, &[nth; Z as usize]);
        assert_eq!(world.perform(writer, async move |it| run(&it, Mode::Writing, body).await), Ok(()));
    }
    assert_sees_the_past(&mut world, reads, reader, 1);
}

#[test]
fn hundreds_of_snapshots_cost_no_other_programs_reader_its_versions() {
    read_beside_idle_readers(false, false);
}

#[test]
fn hundreds_of_idle_waiters_cost_no_reader_its_versions() {
    [false, true].into_iter().for_each(|is_same_program| read_beside_idle_readers(true, is_same_program));
}
