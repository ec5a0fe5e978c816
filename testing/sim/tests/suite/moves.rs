//! The last trap: moving a slot, here the one that holds [`X`] and [`Z`], from home 0 to home 1.

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_storage::MemoryDisk;
use holdfast_wire::message::{HomeRequest, RootReply, RootRequest};
use holdfast_wire::space::{PAGE_BYTES, RUN_BYTES};
use holdfast_wire::{Message, Peer};

use crate::stage::*;

fn order_the_move(world: &mut World, from: Peer) {
    order_move(world, from, 0, 1);
}

fn is_load(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::ToHome(_, HomeRequest::Load(_), _))
}

/// All lose power, nodes 0 and 1 come back empty, and the operator forces on what is lost.
fn wipe_two_and_force(world: &mut World) {
    lose_all_power(world);
    world.stop_intercepting();
    (0..2).for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    start_all(world, world.nodes());
    for _ in 0..5 {
        world.run_for(SECOND);
        world.force_a_lost_group();
    }
    await_whole(world);
}

fn has_moved(world: &World) -> bool {
    world.view().is_some_and(|view| view.home_of(0) == 1)
}

#[test]
fn trap_12_a_move_drains_the_slots_prepares() {
    let (mut world, a, b) = stage();
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 0) || is_settling(envelope));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    order_the_move(&mut world, b);
    assert!(!world.run_until(2 * SECOND, has_moved), "the slot left with a try in doubt on it");
    world.stop_intercepting();
    assert!(world.run_until(2 * SECOND, has_moved));
    assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));
}

/// The section is in doubt at home 0 for as long as that hears no decision. It has locked X, and not Z.
#[test]
fn a_slot_that_cannot_leave_for_a_section_in_doubt_goes_on_serving() {
    serves_beside_a_section_in_doubt(Setup::new(5, 2, 3), 0);
}

/// Such a section's locks are kept in a list of their own.
#[test]
fn a_slot_that_cannot_leave_for_a_very_wide_section_in_doubt_goes_on_serving() {
    serves_beside_a_section_in_doubt(Setup { ops_per_step: Some(1), ..Setup::new(5, 2, 3) }, 8);
}

fn serves_beside_a_section_in_doubt(setup: Setup, more_pages: u64) {
    let (mut world, a, b) = stage_with(setup);
    let mut attempt = write_both(&mut world, a);
    (0..more_pages).for_each(|nth| put(&mut attempt, (2 + nth) * PAGE_BYTES as u64, 1));
    world.intercept(|envelope| is_decision(envelope, 0) || is_settling(envelope));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    order_the_move(&mut world, b);
    world.run_for(SECOND);
    for value in 0..100 {
        let began = world.now();
        let (mut attempt, _) = open_and_get(&mut world, b, Mode::Writing, Z);
        put(&mut attempt, Z, value);
        assert_eq!(commit(&mut world, b, attempt), Ok(()));
        assert!(world.now() - began < 50 * MILLI, "a section took {} us", world.now() - began);
        world.run_for(20 * MILLI);
    }
    assert!(!has_moved(&world));
    world.stop_intercepting();
    assert!(world.run_until(2 * SECOND, has_moved));
    assert_eq!(read(&mut world, b, [X, Y, Z]), Ok([1, 1, 99]));
}

#[test]
fn trap_12_readers_keep_their_past_and_caches_lose_their_pages() {
    let (mut world, a, b) = stage();
    write(&mut world, b, X, 1);
    (0..3).for_each(|_| assert_eq!(read(&mut world, a, [X]), Ok([1])));
    let (mut reader, _) = open_and_get(&mut world, a, Mode::ReadOnly, Y);
    write(&mut world, b, Z, 1);
    order_the_move(&mut world, b);
    assert!(world.run_until(SECOND, has_moved));
    write(&mut world, b, X, 2);
    write(&mut world, b, Z, 2);
    world.run_for(2 * SECOND);
    assert_eq!(read(&mut world, a, [X, Z]), Ok([2, 2]));
    let seen = world.perform(a, async move |_| (get(&mut reader, X).await, get(&mut reader, Z).await));
    assert_eq!(seen, (Ok(1), Ok(0)));
}

#[test]
fn a_cached_page_that_has_moved_is_not_fetched_again_and_again() {
    let (mut world, a, b) = stage();
    (0..3).for_each(|_| assert_eq!(read(&mut world, a, [X]), Ok([0])));
    order_the_move(&mut world, b);
    assert!(world.run_until(SECOND, has_moved));
    world.run_for(SECOND);
    // Each reader misses twice, and so also fetches what the cache knows to be stale.
    let read_new_pages = |world: &mut World, nth: u64| {
        let first = Y + 2 * nth * PAGE_BYTES as u64;
        assert_eq!(read(world, a, [Y, first, first + PAGE_BYTES as u64]), Ok([0; 3]));
    };
    (1..3).for_each(|nth| read_new_pages(&mut world, nth));
    world.intercept(|envelope| read_in(envelope).is_some_and(|read| read.extents[0].page == 0));
    (3..6).for_each(|nth| read_new_pages(&mut world, nth));
    assert_eq!(world.intercepted().len(), 0);
}

#[test]
fn a_try_that_zeroes_outlasts_a_move() {
    let (mut world, a, b) = stage();
    write(&mut world, b, X, 1);
    let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, Y);
    attempt.zero(0, 1).unwrap();
    order_the_move(&mut world, b);
    assert!(world.run_until(SECOND, has_moved));
    world.run_for(SECOND / 2);
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    assert_eq!(read(&mut world, b, [X]), Ok([0]));
}

#[test]
fn an_old_map_may_zero_only_what_has_not_moved() {
    let (mut world, a, b) = stage();
    let unmoved = 2 * RUN_BYTES;
    [X, unmoved].into_iter().for_each(|at| write(&mut world, b, at, 1));
    world.intercept(move |envelope| {
        envelope.to == a && matches!(envelope.message, Message::FromRoot(RootReply::Beaten { .. }))
    });
    order_the_move(&mut world, b);
    assert!(world.run_until(SECOND, has_moved));
    world.run_for(SECOND / 2);
    let outcomes = [X, unmoved].map(|at| {
        let (mut attempt, _) = open_and_get(&mut world, a, Mode::Writing, Y);
        attempt.zero(at / PAGE_BYTES as u64, 1).unwrap();
        commit(&mut world, a, attempt)
    });
    assert_eq!(outcomes, [Err(Failure::Conflict(None)), Ok(())]);
    assert_eq!(read(&mut world, b, [X, unmoved]), Ok([1, 0]));
}

#[test]
fn trap_12_the_old_home_refuses_the_slot_even_under_its_next_leader() {
    let (mut world, a, b) = stage();
    world.intercept(move |envelope| {
        envelope.to == a && matches!(envelope.message, Message::FromRoot(RootReply::Beaten { .. }))
    });
    let attempts = [(); 2].map(|()| write_both(&mut world, a));
    order_the_move(&mut world, b);
    assert!(world.run_until(SECOND, has_moved));
    for attempt in attempts {
        assert!(matches!(commit(&mut world, a, attempt), Err(Failure::Conflict(_))));
        fail_over(&mut world, 0);
        await_whole(&mut world);
    }
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
}

#[test]
fn trap_12_a_move_survives_the_loss_of_both_leaders() {
    let (mut world, a, b) = stage();
    write(&mut world, a, X, 1);
    order_the_move(&mut world, b);
    for home in [0, 1] {
        assert!(world.run_until_sent(2 * SECOND, is_load).is_some());
        // Or the next leader might finish the move before the next failure.
        world.intercept(is_load);
        fail_over(&mut world, home);
        world.stop_intercepting();
    }
    assert!(world.run_until(5 * SECOND, has_moved));
    assert_eq!(read(&mut world, b, [X]), Ok([1]));
}

#[test]
fn trap_12_a_reader_whose_stamp_is_ahead_of_the_map_waits_for_it() {
    let (mut world, a, b) = stage();
    write(&mut world, a, Y, 1);
    // Home 1 gives its slot away as of a stamp, and the root issues that stamp before it hears so.
    world.intercept(|envelope| {
        matches!(&envelope.message, Message::ToRoot(RootRequest::Report(report)) if report.led.iter().any(|led| !led.given.is_empty()))
    });
    order_move(&mut world, b, 1, 0);
    assert!(world.run_until(SECOND, |world| !world.intercepted().is_empty()));
    (0..100).for_each(|_| assert_eq!(read(&mut world, b, [Z]), Ok([0])));
    let reader = world.spawn(a, async |program| get(&mut program.begin(Mode::ReadOnly), Y).await);
    world.run_for(SECOND / 50);
    assert!(!reader.is_done());
    world.stop_intercepting();
    assert_eq!(world.finish(reader), Ok(1));
}

#[test]
fn a_root_that_is_forced_on_without_a_move_finds_the_slot() {
    // Either the new home has written to the slot, or it never learnt that the slot is its own.
    for arrives in [true, false] {
        // The root is on nodes 0 to 2, and homes 1 and 2 on nodes 3 to 5 and 6 to 8.
        let (mut world, a, _) = stage_with(Setup::new(9, 3, 3).on_machines(3));
        write(&mut world, a, Y, 1);
        world.kill(Peer::Node(2), Death::Killed);
        let mut has_shipped = false;
        world.intercept(move |envelope| {
            has_shipped |= is_load(envelope);
            !arrives
                && has_shipped
                && matches!((envelope.to, &envelope.message), (Peer::Node(6..), Message::FromRoot(_)))
        });
        order_move(&mut world, a, 1, 2);
        assert!(world.run_until(SECOND, |world| world.view().is_some_and(|view| view.slots[1] == 2)));
        if arrives {
            write(&mut world, a, Y, 2);
        }
        wipe_two_and_force(&mut world);
        let newcomer = world.attach();
        assert_eq!(read(&mut world, newcomer, [Y]), Ok([1 + u64::from(arrives)]));
        assert_salvage_takes_no_write(&mut world, Y);
    }
}

#[test]
fn a_slot_arrives_though_the_root_and_its_old_home_are_forced_on_in_mid_move() {
    // The root and home 0 are on nodes 0 to 2, and home 1 on nodes 3 to 5.
    let (mut world, a, _) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    write(&mut world, a, X, 1);
    world.intercept(is_load);
    order_the_move(&mut world, a);
    world.run_for(SECOND);
    world.kill(Peer::Node(2), Death::Killed);
    world.stop_intercepting();
    assert!(world.run_until(SECOND, |world| world.view().is_some_and(|view| view.slots[0] == 1)));
    write(&mut world, a, X, 2);
    wipe_two_and_force(&mut world);
    world.demand_agreement(10 * SECOND);
    let newcomer = world.attach();
    assert_eq!(read(&mut world, newcomer, [X]), Ok([2]));
}

#[test]
fn a_slot_does_not_wait_long_for_a_new_home_that_the_root_cannot_hear() {
    let (mut world, a, _) = stage_with(Setup::new(3, 3, 3));
    world.run_for(3 * SECOND);
    world.cut(&[(Peer::Node(2), Peer::Node(0))]);
    order_move(&mut world, a, 1, 2);
    assert!(world.run_until(SECOND, |world| world.view().is_some_and(|view| view.slots[1] == 2)));
    let began = world.now();
    assert_eq!(read(&mut world, a, [Y]), Ok([0]));
    assert!(world.now() - began < 2 * SECOND, "it took {} us", world.now() - began);
}

/// Loses to a write of `at`, so that the next try claims what it reads.
fn beaten_try(world: &mut World, loser: Peer, winner: Peer, at: u64) -> Try<Program> {
    let (mut attempt, value) = open_and_get(world, loser, Mode::Writing, at);
    write(world, winner, at, value + 1);
    world.perform(loser, async move |_| {
        put(&mut attempt, at, value + 1);
        assert_eq!(attempt.commit().await, Err(Failure::Conflict(Some(at))));
        attempt.retry().await.expect("it has an epoch");
        attempt
    })
}

#[test]
fn a_read_that_waits_for_a_frozen_slot_leaves_no_claim_behind() {
    let (mut world, a, b) = stage();
    let mut retry = beaten_try(&mut world, a, b, Z);
    let gone = 3 * RUN_BYTES;
    order_move(&mut world, b, 3, 0);
    world.run_for(SECOND);
    // A try in doubt keeps the slot frozen, until the home gives up waiting and thaws it.
    let in_doubt = write_both(&mut world, b);
    world.intercept(|envelope| is_decision(envelope, 0) || is_settling(envelope));
    assert_eq!(commit(&mut world, b, in_doubt), Ok(()));
    order_the_move(&mut world, b);
    assert!(world.run_until_sent(SECOND, is_load).is_some());
    world.run_for(20 * MILLI);
    // The retry's map is old, so it fails and releases its claims while its read of the frozen slot still waits.
    let fetched = world.perform(a, async move |_| retry.prefetch(&[(gone, 8), (Z, 8)]).await);
    assert_eq!(fetched, Err(Failure::Conflict(None)));
    let is_thawed = |envelope: &Envelope| is_data(envelope) && is_from_home(envelope, 0);
    assert!(world.run_until_sent(SECOND, is_thawed).is_some());

    let written = world.perform(b, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, Z, 7);
        attempt.commit().await
    });
    assert_eq!(written, Ok(()), "it lost to a section that is over");
}

#[test]
fn a_section_that_lost_to_one_move_commits_before_the_next() {
    let (mut world, a, b) = stage();
    let slots = [0, 2, 4, 6, 8, 10];
    slots.into_iter().for_each(|slot| order_move(&mut world, b, slot, 1));
    let tries = world.perform(a, async move |program| {
        let mut tries = 0;
        let body = async |attempt: &mut Try<Program>| {
            tries += 1;
            for slot in slots {
                get(attempt, u64::from(slot) * RUN_BYTES).await?;
            }
            program.sleep(150 * MILLI).await;
            attempt.write(Y, &[1])
        };
        run(&program, Mode::Writing, body).await.map(|()| tries)
    });
    let moved = |world: &World| world.view().map_or(0, |view| view.moved.len());
    assert!(tries.is_ok_and(|tries| tries > 1), "{tries:?}");
    assert_eq!(moved(&world), 1);
    assert!(world.run_until(5 * SECOND, |world| moved(world) == slots.len()));
}
