//! The rules that commits rest on, each staged so that the test fails without it. `planted.rs` shows that they do.

use std::time::Duration;

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Envelope, Program};
use holdfast_sim::{MILLI, SECOND, Setup, load};
use holdfast_wire::message::{RaftMessage, ReplicaBody, RootReply, RootRequest};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::{PAGE_BYTES, RUN_BYTES};
use holdfast_wire::status::Standing;
use holdfast_wire::{GroupId, Message, Peer};

use crate::stage::*;

/// Raft's message in the envelope, if it is about home 0.
fn raft_of(envelope: &Envelope) -> Option<&RaftMessage> {
    let Message::Replica(message) = &envelope.message else { return None };
    let ReplicaBody::Raft(raft) = &message.body else { return None };
    (message.group == GroupId::Home(0)).then_some(raft)
}

/// Whether it is Raft's message about home 0, from or to this node.
fn involves(envelope: &Envelope, node: Peer) -> bool {
    raft_of(envelope).is_some() && (envelope.from == node || envelope.to == node)
}

/// Figure 8 of the Raft paper, with the coordinator counting the copies.
#[test]
pub fn a_follower_does_not_report_a_yes_from_an_earlier_term() {
    let (mut world, a, b) = stage();
    let [first, second, follower] = [0, 1, 2].map(Peer::Node);
    let mut attempt = write_both(&mut world, a);
    // Only the first leader has the yes, and reports it. The second is elected, and keeps its entry to itself.
    world.intercept(move |envelope| {
        involves(envelope, first) || is_raft(envelope, "append") || is_settling(envelope)
    });
    let job = world.spawn(a, async move |_| attempt.commit().await);
    let leads = move |envelope: &Envelope| envelope.from == second && is_raft(envelope, "append");
    assert!(world.run_until_sent(2 * SECOND, leads).is_some());

    // The first is elected again, and sends the follower its old yes.
    let has_commands = |envelope: &Envelope| {
        raft_of(envelope).is_some_and(|raft| raft.entries.iter().any(|entry| !entry.data.is_empty()))
    };
    world.intercept(move |envelope| {
        involves(envelope, second) || has_commands(envelope) || is_settling(envelope)
    });
    let resends = move |envelope: &Envelope| {
        envelope.from == first && envelope.to == follower && has_commands(envelope)
    };
    let term_of = |envelope: &Envelope| raft_of(envelope).map(|raft| raft.term);
    let second_term = world.intercepted().iter().filter(|envelope| leads(envelope)).find_map(term_of);
    let mut append = world
        .run_until_sent(4 * SECOND, move |envelope| resends(envelope) && term_of(envelope) > second_term)
        .expect("the first leader is elected again");
    world.intercept(move |envelope| involves(envelope, first) || is_settling(envelope));
    // A long log goes in parts, and only the first arrives: the one with no entry of the present term.
    let Message::Replica(message) = &mut append.message else { unreachable!() };
    let ReplicaBody::Raft(raft) = &mut message.body else { unreachable!() };
    raft.entries.retain(|entry| entry.at.term < raft.term);
    world.deliver(&append);
    assert!(world.run_until_sent(SECOND, |envelope| is_raft(envelope, "appended")).is_some());

    // The yes is on two disks of three. Yet the second leader's log is the newer, and replaces it.
    assert!(world.run_until(4 * SECOND, |world| world.leader(GroupId::Home(0)) == Some(1)));
    world.stop_intercepting();
    assert_eq!(world.finish(job), Err(Failure::Conflict(None)));
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
}

#[test]
pub fn a_deposed_leader_does_not_deny_its_successors_yes() {
    let (mut world, a, b) = stage();
    let deposed = Peer::Node(0);
    world.isolate(&[deposed]);
    world.pause(deposed);
    write(&mut world, a, Z, 1);
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 1) || is_settling(envelope));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));

    // Home 1 asks every replica of home 0, and the sleeper is the first to answer.
    let inquiry =
        world.run_until_sent(SECOND, move |envelope| is_settling(envelope) && envelope.to == deposed);
    let sleeper = world.node(0).unwrap().status(false).replicas;
    assert!(sleeper.iter().any(|it| it.group == GroupId::Home(0) && it.standing == Standing::Leading));
    world.deliver(&inquiry.expect("home 1 settles the try"));
    world.resume(deposed);
    let testimony = world.run_until_sent(100 * MILLI, is_testimony);
    assert!(testimony.is_none(), "it cannot know: {testimony:?}");
    world.stop_intercepting();
    assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));
}

#[test]
pub fn a_new_home_does_not_vouch_for_a_read_from_before_the_move() {
    let age_step = Some(Duration::from_millis(100));
    let (mut world, a, b) = stage_with(Setup { age_step, ..Setup::new(5, 2, 3) });
    write(&mut world, b, X, 1);
    let (mut attempt, x) = open_and_get(&mut world, a, Mode::Writing, X);
    put(&mut attempt, Y, x);
    // A try that zeroes commits by the newest map, so its read of X will go to the new home.
    attempt.zero(2 * RUN_BYTES / PAGE_BYTES as u64, 1).unwrap();

    // The page is emptied and its record swept away, so nothing that is shipped says that it has changed.
    let wipe = async |attempt: &mut Try<Program>| attempt.zero(0, 1);
    assert_eq!(world.perform(b, async move |program| run(&program, Mode::Writing, wipe).await), Ok(()));
    fail_over(&mut world, 0);
    world.run_for(5 * SECOND);
    let root = Peer::Node(world.leader(GroupId::Root).unwrap());
    let order = Message::ToRoot(RootRequest::MoveSlot { slot: 0, to: 1 });
    world.deliver(&Envelope { from: b, to: root, message: order });
    assert!(world.run_until(SECOND, |world| world.view().is_some_and(|view| view.home_of(0) == 1)));
    world.run_for(SECOND / 2);
    let committed = commit(&mut world, a, attempt);
    assert!(matches!(committed, Err(Failure::Conflict(_))), "{committed:?}");
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
}

#[test]
pub fn no_commit_returns_while_every_disk_stalls() {
    let (mut world, a, _) = stage();
    let mut attempt = write_both(&mut world, a);
    let until = world.now() + 200 * MILLI;
    world.nodes().for_each(|node| world.drive(node).stalled_until = until);
    let job = world.spawn(a, async move |_| attempt.commit().await);
    world.run_for(150 * MILLI);
    assert!(!job.is_done(), "a loss of power would now lose a commit that has returned");
    assert_eq!(world.finish(job), Ok(()));
}

#[test]
pub fn a_try_that_was_said_to_have_aborted_cannot_commit() {
    let (mut world, a, b) = stage();
    let mut attempt = write_both(&mut world, a);
    let id = attempt.id();
    let outcome = world.perform(b, async move |program| load::outcome(&program, id).await);
    assert_eq!(outcome, Some(Outcome::Aborted));
    assert_eq!(commit(&mut world, a, attempt), Err(Failure::Conflict(None)));
    assert_eq!(read(&mut world, b, [X, Y]), Ok([0, 0]));
}

#[test]
pub fn a_reader_waits_for_a_commit_that_has_returned_and_is_not_enacted() {
    let (mut world, a, b) = stage();
    let attempt = write_both(&mut world, a);
    world.intercept(|envelope| is_decision(envelope, 0));
    assert_eq!(commit(&mut world, a, attempt), Ok(()));
    assert_eq!(read(&mut world, b, [X, Y]), Ok([1, 1]));
}

#[test]
pub fn a_write_comes_after_the_commit_that_read_what_it_overwrites() {
    // Home 1 is on other nodes than the root, so without pulses its clock moves only with what it is asked.
    let (mut world, a, b) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    let c = world.attach();
    assert_eq!(read(&mut world, c, [Z]), Ok([0]));
    let is_pulse = |message: &Message| matches!(message, Message::FromRoot(RootReply::Pulse(_)));
    world.intercept(move |it| is_pulse(&it.message) || is_prepare(it, 0) || is_prepare(it, 1));
    let (mut first, _) = open_and_get(&mut world, a, Mode::Writing, Y);
    put(&mut first, X, 1);
    let (mut second, _) = open_and_get(&mut world, b, Mode::Writing, Y + Z);
    put(&mut second, Y, 1);
    let commits = [(a, first), (b, second)]
        .map(|(peer, mut attempt)| (peer, world.spawn(peer, async move |_| attempt.commit().await)));
    world.run_for(5 * MILLI);

    // The reader's stamp is newer than all of theirs, and makes home 0 propose a later time for the first.
    let (mut reader, _) = open_and_get(&mut world, c, Mode::ReadOnly, Z);
    let held = world.stop_intercepting();
    world.intercept(move |it| is_pulse(&it.message));
    for (peer, commit) in commits {
        held.iter().filter(|it| it.from == peer).for_each(|prepare| world.deliver(prepare));
        assert_eq!(world.finish(commit), Ok(()));
        world.run_for(5 * MILLI);
    }
    let seen = world.perform(c, async move |_| (get(&mut reader, X).await, get(&mut reader, Y).await));
    assert_eq!(seen, (Ok(0), Ok(0)), "the second must not be seen without the first");
}

#[test]
pub fn a_cache_learns_of_a_write() {
    let (mut world, a, b) = stage();
    (0..3).for_each(|_| assert_eq!(read(&mut world, a, [X]), Ok([0])));
    write(&mut world, b, X, 1);
    assert_eq!(read(&mut world, a, [X]), Ok([1]));
}
