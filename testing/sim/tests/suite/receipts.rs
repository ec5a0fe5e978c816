//! What a witness is told to keep or forget, and when.
//!
//! An outcome that is never acknowledged is kept for ever, and a program may exit at any moment. So an acknowledgement
//! that is merely late is a leak.

use holdfast_client::{Mode, Try};
use holdfast_sim::world::{Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World, load};
use holdfast_wire::ids::TryId;
use holdfast_wire::message::{Decision, HomeRequest, RootReply};
use holdfast_wire::ops::{Op, OpsBuilder};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::view::Moved;
use holdfast_wire::{Message, Peer, Time};

use crate::stage::*;

fn open_write(world: &mut World, peer: Peer, at: u64) -> (Try<Program>, TryId) {
    world.perform(peer, async move |program| {
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, at, 1);
        let id = attempt.id();
        (attempt, id)
    })
}

fn commit_write(world: &mut World, peer: Peer, at: u64) -> TryId {
    let (attempt, id) = open_write(world, peer, at);
    assert_eq!(commit(world, peer, attempt), Ok(()));
    world.run_for(2 * MILLI);
    id
}

fn was_acknowledged(world: &World, id: TryId) -> bool {
    world.intercepted().iter().any(|envelope| {
        is_to_home(envelope, id.witness)
            && acks_in(envelope).is_some_and(|acks| acks.ended.contains(id.serial))
    })
}

#[test]
fn a_quiet_program_acknowledges_each_commit_at_once() {
    let (mut world, a, _) = stage();
    world.intercept(is_acknowledgement);
    for _ in 0..3 {
        let id = commit_write(&mut world, a, X);
        assert!(was_acknowledged(&world, id));
    }
}

#[test]
fn a_busy_program_is_never_more_than_a_batch_behind() {
    let (mut world, a, _) = stage();
    world.intercept(|envelope| {
        is_acknowledgement(envelope) || is_prepare(envelope, 1) || is_settling(envelope)
    });
    for _ in 0..8 {
        let (mut stuck, _) = open_write(&mut world, a, Y);
        world.spawn(a, async move |_| stuck.commit().await);
    }
    let ids: Vec<_> = (0..100).map(|_| commit_write(&mut world, a, X)).collect();
    let untold = ids.iter().filter(|&&id| !was_acknowledged(&world, id)).count();
    assert!((1..32).contains(&untold), "{untold}");
}

/// The witness may not have heard of the fence, and must keep the epoch's last tries for a day.
#[test]
fn a_program_that_knows_of_its_fence_lets_no_outcome_of_that_epoch_expire() {
    let (mut world, a, _) = stage();
    let id = commit_write(&mut world, a, X);
    world.pause(a);
    assert!(world.run_until(30 * SECOND, |world| world.view().unwrap().is_fenced(id.epoch)));
    world.resume(a);
    world.intercept(is_acknowledgement);
    world.run_for(200 * SECOND);
    assert!(was_acknowledged(&world, id));
    for envelope in world.intercepted() {
        let acks = acks_in(envelope).unwrap();
        assert!(acks.epoch != id.epoch || !acks.expired.contains(id.serial));
    }
}

#[test]
fn a_fence_that_only_the_owner_has_heard_of_lets_nothing_be_forgotten() {
    // The root is on nodes 0 to 2, and home 1 on the other three.
    let (mut world, a, b) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    let id = commit_write(&mut world, a, Y);
    world.intercept(|envelope| {
        matches!((envelope.to, &envelope.message), (Peer::Node(3..6), Message::FromRoot(_)))
    });
    world.pause(a);
    assert!(world.run_until(30 * SECOND, |world| world.view().unwrap().is_fenced(id.epoch)));
    world.resume(a);
    world.run_for(200 * SECOND);
    world.stop_intercepting();
    await_whole(&mut world);
    let outcome = world.perform(b, async move |program| load::outcome(&program, id).await);
    assert_eq!(outcome, Some(Outcome::Committed));
}

/// An id that was closed unasked would not be barred meanwhile, so the closing could overtake a copy's commit.
#[test]
fn an_abort_does_not_deny_a_copy_that_commits_under_the_same_id() {
    let (mut world, a, b) = stage();
    world.dismiss_oracle();
    let mut attempt = write_both(&mut world, a);
    let id = attempt.id();
    world.intercept(|envelope| is_prepare(envelope, 1));
    world.spawn(a, async move |_| attempt.commit().await);
    let first = world.run_until_sent(SECOND, |envelope| is_prepare(envelope, 0)).unwrap();
    world.run_for(10 * MILLI);
    world.pause(a);
    world.stop_intercepting();
    let mut prepare = prepare_in(&first).unwrap().clone();
    let to_witness = |message| Envelope { from: a, to: first.to, message };

    world.intercept(is_settling);
    let asking = world.spawn(b, async move |program| load::outcome(&program, id).await);
    let question = world.run_until_sent(SECOND, is_settling).unwrap();
    world.stop_intercepting();

    world.intercept(|envelope| is_raft(envelope, "appended") || is_settling(envelope));
    world.deliver(&to_witness(forged_decision(0, prepare.key, Decision::Abort)));
    world.run_for(10 * MILLI);
    world.intercepted().to_vec().iter().for_each(|envelope| world.deliver(envelope));
    world.run_for(10 * MILLI);
    prepare.key.order += 1;
    prepare.participants = prepare.participants.iter().filter(|it| it.home == 0).collect();
    world.deliver(&to_witness(forged_prepare(0, prepare)));
    world.deliver(&question);
    world.run_for(10 * MILLI);
    world.stop_intercepting().iter().for_each(|envelope| world.deliver(envelope));
    assert_eq!(world.finish(asking), Some(Outcome::Committed));
    assert_eq!(read(&mut world, b, [X]), Ok([1]));
}

/// A forced root can call a move off, and later send the slot from the same home to a third.
#[test]
fn a_shipment_that_was_called_off_is_not_taken_for_a_later_move() {
    let (mut world, a, _) = stage_with(Setup::new(5, 3, 3));
    world.dismiss_oracle();
    let (mut attempt, _) = open_write(&mut world, a, Y);
    world.intercept(|envelope| {
        is_prepare(envelope, 1)
            || is_settling(envelope)
            || matches!(envelope.message, Message::ToHome(_, HomeRequest::Loaded { .. }, _))
    });
    world.spawn(a, async move |_| attempt.commit().await);
    let mut envelope = world.run_until_sent(SECOND, |envelope| is_prepare(envelope, 1)).unwrap();
    world.order_move(0, 1);
    let is_loaded =
        |envelope: &Envelope| matches!(envelope.message, Message::ToHome(_, HomeRequest::Loaded { .. }, _));
    assert!(world.run_until_sent(SECOND, is_loaded).is_some());

    let mut view = world.view().unwrap().clone();
    view.version += 2;
    view.map_version += 1;
    view.moves.clear();
    view.slots[0] = 2;
    view.moved.insert(0, Moved { number: view.version - 1, from: 0, since: Time::ZERO });
    let message = Message::FromRoot(RootReply::Hearsay(Box::new(view)));
    world.deliver(&Envelope { from: Peer::Node(0), to: envelope.to, message });
    world.run_for(50 * MILLI);
    let prepare = prepare_mut(&mut envelope);
    let mut ops = OpsBuilder::default();
    ops.push(Op::Add { page: 0, start: 0, delta: 1 });
    prepare.ops = ops.finish();
    prepare.checksum = prepare.ops.checksum();
    assert_refused(&mut world, &[envelope]);
}
