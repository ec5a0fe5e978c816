//! A program that has the cluster's key may write what it likes. But nonsense from it must not stop the others.

use holdfast_client::{self as client, Failure, Mode};
use holdfast_sim::world::{Death, Envelope};
use holdfast_sim::{MILLI, SECOND, World, load};
use holdfast_wire::ids::TryId;
use holdfast_wire::message::{
    Decision, FeedCursor, HomeRequest, Participant, Prepare, RootReply, RootRequest, Shipment, SlotPart,
};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::{GroupId, Message, Peer, Time};

use crate::stage::*;

fn tell_all(world: &mut World, from: Peer, message: &Message) {
    for node in world.nodes() {
        world.deliver(&Envelope { from, to: Peer::Node(node), message: message.clone() });
    }
    world.run_for(10 * MILLI);
}

/// What is written is then read by a newcomer, also after a failover.
fn assert_serves(world: &mut World, peer: Peer) {
    for value in [7, 8] {
        world.run_for(SECOND);
        write(world, peer, X, value);
        let newcomer = world.attach();
        assert_eq!(read(world, newcomer, [X]), Ok([value]));
        fail_over(world, 0);
    }
}

/// A real prepare for home 0, which no node has seen and whose coordinator is dead.
fn stolen_prepare(world: &mut World, peer: Peer) -> Prepare {
    let mut attempt = write_both(world, peer);
    world.intercept(|envelope| is_prepare(envelope, 0));
    world.spawn(peer, async move |_| attempt.commit().await);
    world.run_for(10 * MILLI);
    world.kill(peer, Death::PowerLoss);
    match world.stop_intercepting().remove(0).message {
        Message::ToHome(_, HomeRequest::Prepare(prepare)) => prepare,
        other => unreachable!("{other:?}"),
    }
}

const WILD: Time = Time(u64::MAX - 9);

#[test]
fn no_home_stays_ahead_of_the_root_for_a_time_that_was_never_issued() {
    for at in [WILD, Time::of_stamp(5_000), Time::of_stamp(1 << 30)] {
        let (mut world, a, b) = stage();
        let cursor = FeedCursor { term: 1, sequence: u64::MAX };
        tell_all(
            &mut world,
            a,
            &Message::ToHome(
                0,
                HomeRequest::AskChanges {
                    request: 1,
                    cursor,
                    at,
                    subscriber: holdfast_wire::message::Subscriber::of(1),
                },
            ),
        );
        assert_serves(&mut world, b);
    }
}

#[test]
fn a_wild_time_does_not_use_up_the_stamps() {
    let (mut world, a, b) = stage();
    (0..4).for_each(|_| fail_over_the_root(&mut world));
    let before = next_stamp(&mut world, b);
    tell_all(&mut world, a, &Message::ToRoot(RootRequest::AskStamp { ask: 1, epoch: None, above: WILD }));
    fail_over_the_root(&mut world);
    assert!(next_stamp(&mut world, b) > before);
    assert_serves(&mut world, b);
}

fn next_stamp(world: &mut World, peer: Peer) -> Time {
    world.spawn(peer, async |program| get(&mut program.begin(Mode::ReadOnly), X).await);
    let stamp = |envelope: &Envelope| match &envelope.message {
        Message::FromRoot(RootReply::Stamp { grant, .. }) => grant.as_ref().map(|grant| grant.stamp),
        _ => None,
    };
    let envelope = world.run_until_sent(SECOND, move |envelope| stamp(envelope).is_some());
    envelope.as_ref().and_then(stamp).expect("the root grants a stamp").time()
}

/// The stamps leap with each new leader.
fn fail_over_the_root(world: &mut World) {
    let leader = world.leader(GroupId::Root).expect("the root has a leader");
    world.kill(Peer::Node(leader), Death::Killed);
    world.run_for(SECOND);
    world.start(leader);
    await_whole(world);
}

#[test]
fn a_wild_prepare_locks_nothing() {
    let spoilers: [fn(&mut Prepare); 2] = [
        |prepare| prepare.after = WILD,
        |prepare| {
            let stranger = Participant { home: 99, term: 1 };
            prepare.participants = prepare.participants.iter().chain([stranger]).collect();
        },
    ];
    for spoil in spoilers {
        let (mut world, a, b) = stage();
        let mut prepare = stolen_prepare(&mut world, a);
        spoil(&mut prepare);
        tell_all(&mut world, a, &Message::ToHome(0, HomeRequest::Prepare(prepare)));
        assert_serves(&mut world, b);
    }
}

#[test]
fn a_commit_at_an_impossible_time_is_left_to_be_settled() {
    for time in [Time::ZERO, WILD] {
        let (mut world, a, b) = stage();
        let (mut reader, _) = open_and_get(&mut world, b, Mode::ReadOnly, Z);
        let prepare = stolen_prepare(&mut world, a);
        let decide = HomeRequest::Decide(prepare.key, Decision::Commit(time));
        tell_all(&mut world, a, &Message::ToHome(0, HomeRequest::Prepare(prepare)));
        tell_all(&mut world, a, &Message::ToHome(0, decide));
        assert_eq!(world.perform(b, async move |_| get(&mut reader, X).await), Ok(0));
        assert_serves(&mut world, b);
    }
}

#[test]
fn only_a_node_may_ship_a_slot() {
    let (mut world, a, b) = stage();
    let shipment = Shipment { by_move: 1, from: 1, term: 1, attempt: 1 };
    let load = HomeRequest::Load(SlotPart { slot: 1, shipment, part: 0, bytes: vec![0xff; 9].into() });
    tell_all(&mut world, a, &Message::ToHome(0, load));
    assert_serves(&mut world, b);
}

#[test]
fn a_compute_node_cannot_end_the_epoch_of_another() {
    let (mut world, a, _) = stage();
    (1..=2).for_each(|epoch| tell_all(&mut world, a, &Message::ToRoot(RootRequest::Leave(epoch))));
    world.run_for(SECOND);
    assert!(world.view().is_some_and(|view| view.is_fenced(1) && !view.is_fenced(2)));
}

#[test]
fn an_id_of_an_epoch_that_has_not_begun_is_refused_and_leaves_no_record() {
    let (mut world, a, _) = stage();
    let id = TryId { epoch: 3, witness: 0, serial: 0 };
    let ask = async move |mut program| client::outcome(&mut program, id).await;
    assert!(matches!(world.perform(a, ask), Err(Failure::Invalid(_))));

    // The same id, once it is real.
    let newcomer = world.attach();
    world.perform(newcomer, async |program| load::join(&program).await);
    let mut attempt = write_both(&mut world, newcomer);
    assert_eq!(world.perform(newcomer, async move |_| (attempt.id(), attempt.commit().await)), (id, Ok(())));
}

#[test]
fn an_id_of_an_epoch_that_its_witness_has_not_heard_of_is_answered() {
    let (mut world, a, _) = stage();
    world.intercept(|envelope| matches!(envelope.message, Message::FromRoot(RootReply::Pulse(_))));
    let newcomer = world.attach();
    world.perform(newcomer, async |program| load::join(&program).await);
    let id = TryId { epoch: 3, witness: 1, serial: 0 };
    let job = world.spawn(a, async move |mut program| client::outcome(&mut program, id).await);
    world.run_for(200 * MILLI);
    world.stop_intercepting();
    assert_eq!(world.finish(job), Ok(Outcome::Aborted));
}
