//! The steps of a move, one at a time: what is frozen, when a shipment starts over, and where time is cut.

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_storage::MemoryDisk;
use holdfast_wire::ids::SlotId;
use holdfast_wire::message::{Decision, HomeRequest, RootReply, RootRequest, SlotPart};
use holdfast_wire::space::{PAGES_PER_RUN, RUN_BYTES};
use holdfast_wire::{GroupId, HomeId, Message, Peer};

use crate::stage::*;

/// A word of slot 2, which stays on home 0.
const STAYS: u64 = 2 * RUN_BYTES;

fn order_move(world: &mut World, from: Peer, slot: SlotId, to: HomeId) {
    let root = Peer::Node(world.leader(GroupId::Root).expect("the root has a leader"));
    world.deliver(&Envelope { from, to: root, message: Message::ToRoot(RootRequest::MoveSlot { slot, to }) });
}

fn arrives(world: &mut World, slot: SlotId, home: HomeId, within: u64) -> bool {
    world.run_until(within, |world| world.view().is_some_and(|view| view.slots[slot as usize] == home))
}

fn part_in(envelope: &Envelope) -> Option<&SlotPart> {
    if let Message::ToHome(_, HomeRequest::Load(part), _) = &envelope.message { Some(part) } else { None }
}

fn is_loaded(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::ToHome(_, HomeRequest::Loaded { .. }, _))
}

/// Runs one try of `body`.
fn try_once(
    world: &mut World,
    peer: Peer,
    body: impl FnOnce(&mut Try<Program>) + 'static,
) -> Result<(), Failure> {
    world.perform(peer, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        body(&mut attempt);
        attempt.commit().await
    })
}

/// A word on each page of slot 0's first run, and each page makes a part.
fn stage_full_slot(bytes_per_s: u64) -> (World, Peer, [u64; PAGES_PER_RUN as usize]) {
    let setup = Setup { chunk_bytes: 4 << 10, stream_bytes_per_s: bytes_per_s, ..Setup::new(5, 2, 3) };
    let (mut world, a, _) = stage_with(setup);
    let words = std::array::from_fn(|page| page as u64 * Z);
    words.into_iter().for_each(|at| write(&mut world, a, at, 1));
    (world, a, words)
}

#[test]
fn a_try_in_doubt_on_another_slot_does_not_hold_up_a_move() {
    let (mut world, a, b) = stage();
    world.intercept(|envelope| is_decision(envelope, 0) || is_settling(envelope));
    assert_eq!(try_once(&mut world, a, |it| [STAYS, Y].into_iter().for_each(|at| put(it, at, 1))), Ok(()));
    order_move(&mut world, b, 0, 1);
    assert!(arrives(&mut world, 0, 1, SECOND));
}

#[test]
fn a_move_that_is_stuck_closes_its_slot_once_and_the_others_never() {
    let (mut world, a, b) = stage();
    let in_doubt = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 0) || is_settling(envelope));
    assert_eq!(commit(&mut world, a, in_doubt), Ok(()));
    order_move(&mut world, b, 0, 1);
    let mut committed = 0;
    for _ in 0..100 {
        world.run_for(20 * MILLI);
        assert_eq!(try_once(&mut world, b, |it| put(it, STAYS, 1)), Ok(()));
        committed += u32::from(try_once(&mut world, b, |it| put(it, Z, 1)).is_ok());
    }
    assert!((85..100).contains(&committed), "{committed}");
}

#[test]
fn a_slot_that_is_logged_as_given_takes_no_writes_though_another_arrives_meanwhile() {
    let (mut world, a, b) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    // Home 0 logs that it holds slot 1, and later that it has given slot 0. Only the first is applied.
    let mut has_given = false;
    world.intercept(move |envelope| {
        if let Message::ToRoot(RootRequest::Report(report)) = &envelope.message {
            has_given |= report.led.iter().any(|led| !led.given.is_empty());
        }
        has_given && is_raft(envelope, "appended")
    });
    order_move(&mut world, b, 1, 0);
    assert!(arrives(&mut world, 1, 0, SECOND));
    world.run_for(20 * MILLI);
    let of_the_arrival = world.intercepted().to_vec();
    order_move(&mut world, b, 0, 1);
    assert!(world.run_until_sent(SECOND, is_loaded).is_some());
    world.run_for(20 * MILLI);
    of_the_arrival.iter().for_each(|envelope| world.deliver(envelope));
    world.run_for(MILLI);

    assert_eq!(try_once(&mut world, a, |it| put(it, X, 1)), Err(Failure::Conflict(None)));
    let began = world.now();
    open_and_get(&mut world, a, Mode::Writing, STAYS);
    assert!(world.now() - began < 100 * MILLI && world.view().unwrap().slots[0] == 0);
}

#[test]
fn a_shipment_that_starts_over_sends_everything_again() {
    let (mut world, a, words) = stage_full_slot(10 << 20);
    world.intercept(|envelope| part_in(envelope).is_some_and(|it| it.part > 2));
    order_move(&mut world, a, 0, 1);
    world.run_for(SECOND);
    write(&mut world, a, X, 2);
    let starts_over = |envelope: &Envelope| part_in(envelope).is_some_and(|it| it.part == 0);
    assert!(world.run_until_sent(10 * SECOND, starts_over).is_some());
    world.stop_intercepting();
    assert!(arrives(&mut world, 0, 1, SECOND));
    assert_eq!(read(&mut world, a, words), Ok(words.map(|at| if at == X { 2 } else { 1 })));
}

#[test]
fn a_slow_shipment_does_not_start_over() {
    // It keeps to its throttle.
    let (mut world, a, _) = stage_full_slot(8 << 10);
    order_move(&mut world, a, 0, 1);
    assert!(!arrives(&mut world, 0, 1, 6 * SECOND));
    assert!(arrives(&mut world, 0, 1, 4 * SECOND));

    // The new home is slow, so some part is always on its way.
    let (mut world, a, _) = stage_full_slot(10 << 20);
    order_move(&mut world, a, 0, 1);
    for _ in 0..20 {
        world.intercept(is_loaded);
        world.run_for(SECOND);
        world.stop_intercepting().iter().take(3).for_each(|envelope| world.deliver(envelope));
    }
    assert!(arrives(&mut world, 0, 1, 0));
}

#[test]
fn no_slot_moves_into_a_home_without_room() {
    let (mut world, a, _) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    write(&mut world, a, X, 1);
    for node in 3..6 {
        let disk = &world.drive(node).disk;
        disk.set_capacity(disk.used_bytes());
    }
    world.run_for(5 * SECOND);
    order_move(&mut world, a, 0, 1);
    assert!(world.run_until_sent(2 * SECOND, is_loaded).is_none());
    write(&mut world, a, X, 2);
    assert_eq!(try_once(&mut world, a, |it| it.zero(0, 1).unwrap()), Ok(()));
}

#[test]
fn time_is_cut_after_the_old_homes_last_commit() {
    // So small a step adds nothing to the cut.
    let (mut world, a, _) = stage_with(Setup { ceiling_step: 8, ..Setup::new(5, 2, 3) });
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 0));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    let decision = world.stop_intercepting().remove(0);
    let Some((_, Decision::Commit(time))) = decision_in(&decision) else { unreachable!() };
    world.deliver(&decision);
    order_move(&mut world, a, 0, 1);
    assert!(arrives(&mut world, 0, 1, SECOND));
    assert!(world.view().unwrap().moved[&0].since > time);
}

/// The new home's clock must rise to the cut, and must not fall back to it.
#[test]
fn the_new_home_commits_after_all_that_either_home_has_promised() {
    for reads_at_new_home in [false, true] {
        let (mut world, a, b) = stage_with(Setup::new(6, 2, 3).on_machines(3));
        let (first, second) = (if reads_at_new_home { Y + Z } else { Z }, Y + 2 * Z);
        // A pulse would set the clock by itself.
        world.intercept(|envelope| matches!(envelope.message, Message::FromRoot(RootReply::Pulse(_))));
        let (mut writer, _) = open_and_get(&mut world, a, Mode::Writing, Y + 3 * Z);
        [first, second].into_iter().for_each(|at| put(&mut writer, at, 1));
        // With a zero it commits by the newest map, though its stamp is old.
        writer.zero(5, 1).unwrap();
        world.run_for(5 * MILLI);
        let early_reader = (!reads_at_new_home).then(|| open_and_get(&mut world, b, Mode::ReadOnly, first));
        order_move(&mut world, b, 0, 1);
        assert!(arrives(&mut world, 0, 1, SECOND));
        world.run_for(200 * MILLI);
        assert_eq!(read(&mut world, b, [STAYS]), Ok([0]));
        let (mut reader, _) =
            early_reader.unwrap_or_else(|| open_and_get(&mut world, b, Mode::ReadOnly, first));

        let view = Message::FromRoot(RootReply::Hearsay(Box::new(world.view().unwrap().clone())));
        world.deliver(&Envelope { from: Peer::Node(0), to: Peer::Node(3), message: view });
        world.run_for(10 * MILLI);
        assert_eq!(commit(&mut world, a, writer), Ok(()));
        assert_eq!(world.perform(b, async move |_| get(&mut reader, second).await), Ok(0));
    }
}

#[test]
fn a_zero_that_was_prepared_before_a_slot_came_does_not_wipe_it() {
    let (mut world, a, b) = stage();
    world.intercept(|envelope| is_decision(envelope, 1) || is_settling(envelope));
    assert_eq!(try_once(&mut world, a, |it| it.zero(0, 2 * PAGES_PER_RUN).unwrap()), Ok(()));
    write(&mut world, b, X, 1);
    order_move(&mut world, b, 0, 1);
    assert!(arrives(&mut world, 0, 1, SECOND));
    world.run_for(SECOND);
    world.stop_intercepting();
    assert_eq!(read(&mut world, b, [X]), Ok([1]));
}

#[test]
fn after_a_move_the_old_home_frees_the_slot_and_a_zero_may_span_it() {
    let (mut world, a, b) = stage();
    [X, STAYS].into_iter().for_each(|at| write(&mut world, a, at, 1));
    order_move(&mut world, b, 0, 1);
    assert!(arrives(&mut world, 0, 1, SECOND));
    assert_eq!(read(&mut world, b, [X]), Ok([1]));
    world.run_for(5 * SECOND);
    assert_eq!(status_of(&world, 0).pages, 1);
    assert_eq!(try_once(&mut world, a, |it| it.zero(0, 3 * PAGES_PER_RUN).unwrap()), Ok(()));
    assert_eq!(read(&mut world, b, [X, STAYS]), Ok([0, 0]));
}

#[test]
fn a_home_that_is_forced_on_without_its_moves_follows_the_map() {
    // Home 1 is on nodes 3 to 5.
    let (mut world, a, _) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    write(&mut world, a, Y, 1);
    world.run_for(SECOND);
    world.kill(Peer::Node(5), Death::Killed);
    for (slot, home) in [(0, 1), (1, 0)] {
        order_move(&mut world, a, slot, home);
        assert!(arrives(&mut world, slot, home, 2 * SECOND));
    }
    for node in [3, 4] {
        world.kill(Peer::Node(node), Death::Killed);
        world.drive(node).disk = MemoryDisk::new(1);
    }
    start_all(&mut world, 3..6);
    for _ in 0..5 {
        world.run_for(SECOND);
        world.force_a_lost_group();
    }
    await_whole(&mut world);

    // It serves the slot that came, drops the one that left, and does that only once.
    let newcomer = world.attach();
    assert_eq!(read(&mut world, newcomer, [X, Y]), Ok([0, 1]));
    world.run_for(5 * SECOND);
    let before = status_of(&world, 1);
    world.run_for(SECOND);
    assert_eq!((before.pages, before.last), (0, status_of(&world, 1).last));
}
