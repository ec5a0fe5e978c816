//! Tries that are open while a home changes its leader. Every replica keeps the old versions and the lines' times for them.

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::space::LINE_BYTES;
use holdfast_wire::{GroupId, Peer};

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
    let mut reader = open_a_reader_of_the_past(&mut world, a, b);
    world.run_for(SECOND);
    let view = world.view().unwrap().clone();
    world.order_restart(&view);
    for page in 1..12 {
        world.run_for(2 * SECOND);
        reader = assert_sees_the_past(&mut world, a, reader, page);
    }
    assert_eq!(commit(&mut world, a, reader), Ok(()));
    let is_over = |world: &World| world.view().is_some_and(|view| !(0..3).any(|it| view.duty(it).restarts()));
    assert!(world.run_until(20 * SECOND, is_over), "{}", world.describe());
}

#[test]
fn a_new_leader_hides_from_a_reader_what_it_enacted_in_steps_as_a_follower() {
    let (mut world, a, b) = stage_with(Setup { ops_per_step: Some(2), ..Setup::new(5, 2, 3) });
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
