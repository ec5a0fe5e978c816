//! Restarts and old disks in the middle of a move of replicas, where most bugs that lost data have been.
//! `journal/runs/bugs-members.md` tells their stories.

use holdfast_client::{Mode, Try};
use holdfast_sim::world::{Death, Envelope, World};
use holdfast_sim::{MILLI, SECOND, Setup};
use holdfast_storage::MemoryDisk;
use holdfast_wire::disk::Members;
use holdfast_wire::message::{ReplicaBody, RootRequest, decode};
use holdfast_wire::view::orders::{Duty, Step};
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::stage::*;

const HOME: GroupId = GroupId::Home(0);

fn touches(envelope: &Envelope, nodes: &[NodeId]) -> bool {
    nodes.iter().any(|&node| [envelope.from, envelope.to].contains(&Peer::Node(node)))
}

fn is_of_home(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::Replica(it) if it.group == HOME)
}

/// Whether it is an append of home 0 that carries a change to such members.
fn changes_to(envelope: &Envelope, wanted: impl Fn(&Members) -> bool) -> bool {
    let Message::Replica(it) = &envelope.message else { return false };
    let ReplicaBody::Raft(raft) = &it.body else { return false };
    let mut changes = raft.entries.iter().filter(|entry| entry.reconfigures && it.group == HOME);
    changes.any(|entry| wanted(&decode::<Members>(&entry.data).unwrap().0))
}

fn members_at(world: &World, node: NodeId) -> Option<Members> {
    world.replicas().remove(&HOME)?.into_iter().find(|(at, _)| *at == node).map(|(_, it)| it.members)
}

fn restart_with(world: &mut World, node: NodeId, disk: MemoryDisk) {
    world.kill(Peer::Node(node), Death::Killed);
    world.lose_note(node);
    world.drive(node).disk = disk;
    world.start(node);
}

/// X was 1 and is 2. Nobody may read 1 now, and everybody must read 2 once `mend` has brought the others back.
fn blocks_until(world: &mut World, mend: impl FnOnce(&mut World)) {
    world.run_for(3 * SECOND);
    let reader = world.attach();
    assert_ne!(read(world, reader, [X]), Ok([1]));
    mend(world);
    await_whole(world);
    assert_eq!(read(world, reader, [X]), Ok([2]));
}

/// Every node is replaced while node 2 is dead. Then `meanwhile` happens to node 1, which is given its disk of before,
/// and only the former members come back from a power loss, node 0 with its own disk of before.
fn revive_the_former_root(meanwhile: impl FnOnce(&mut World, MemoryDisk)) {
    let (mut world, a, _) = stage_with(Setup::new(3, 1, 3));
    write(&mut world, a, X, 1);
    world.run_for(SECOND);
    let [old_0, old_1] = [0, 1].map(|node| world.drive(node).disk.copy());
    world.kill(Peer::Node(2), Death::Killed);
    resize(&mut world, 3, &[0, 1, 2]);
    await_removal(&mut world, &[0, 1, 2]);
    write(&mut world, a, X, 2);
    meanwhile(&mut world, old_1);
    world.run_for(3 * SECOND);

    lose_all_power(&mut world);
    restart_with(&mut world, 0, old_0);
    start_all(&mut world, [1, 2]);
    // Not even the operator's word on all that they wait for may revive them, since node 1 knows of later members.
    world.run_for(SECOND);
    world.tell_word(&world.word_on(&[1, 3, 4, 5]));
    blocks_until(&mut world, |world| start_all(world, 3..6));
}

#[test]
fn the_former_members_of_the_root_are_not_revived() {
    revive_the_former_root(|_, _| {});
}

#[test]
pub fn nor_if_one_of_them_was_wiped_since() {
    revive_the_former_root(|world, _| restart_with(world, 1, MemoryDisk::new(1)));
}

#[test]
fn nor_if_one_of_them_had_an_old_disk_since() {
    revive_the_former_root(|world, old| restart_with(world, 1, old));
}

/// Home 0 has two replicas, on nodes 0 and 1. The root has five, on those and the next three.
fn stage_a_pair() -> (World, Peer, MemoryDisk) {
    let (mut world, a, _) = stage_with(Setup::new(5, 1, 2));
    write(&mut world, a, X, 1);
    world.run_for(SECOND);
    let old = world.drive(0).disk.copy();
    (world, a, old)
}

/// Node 0 has applied the change that leaves two voters of three. The others have not, elect one of themselves, and are emptied.
/// Nobody is left who knows of that term, so it gets a second leader.
#[test]
fn a_term_that_is_forgotten_with_its_voters_disks_loses_no_write() {
    let (mut world, a, _) = stage_a_pair();
    let term_at = |world: &World, node| {
        world.replicas()[&HOME].iter().find(|(at, _)| *at == node).map(|(_, it)| it.term)
    };
    resize(&mut world, 0, &[1]);
    let demotes = |new: &Members| new.voters.len() == 2 && new.learners == [1];
    assert!(world.run_until_sent(10 * SECOND, move |it| changes_to(it, demotes)).is_some());
    world.intercept(|envelope| is_of_home(envelope) && envelope.from == Peer::Node(0));
    assert!(world.run_until(SECOND, |world| demotes(&members_at(world, 0).unwrap())));
    world.intercept(|envelope| is_of_home(envelope) && touches(envelope, &[0]));
    let newcomer = members_at(&world, 0).unwrap().voters[1];
    assert!([1, newcomer].iter().all(|&node| members_at(&world, node).unwrap().voters.len() == 3));

    // It applies the change only if it has been elected, and has committed an entry of its own term.
    assert!(world.run_until(5 * SECOND, |world| demotes(&members_at(world, newcomer).unwrap())));
    let forgotten = term_at(&world, newcomer);
    assert!(forgotten > term_at(&world, 0));
    let doomed = world.spawn(a, async |program| {
        run(&program, Mode::Writing, async |it| it.write(Z, &7u64.to_le_bytes())).await
    });
    world.run_for(SECOND);
    assert!(!doomed.is_done(), "a write was confirmed without node 0");
    [1, newcomer].into_iter().for_each(|node| restart_with(&mut world, node, MemoryDisk::new(1)));
    let late = world.stop_intercepting();
    // The simulator itself allows a term only one leader.
    world.forget_the_past();
    world.tell_word(&world.word_on(&[newcomer]));

    assert!(
        world.run_until(20 * SECOND, |world| world.leader(HOME) == Some(0) && term_at(world, 0) >= forgotten),
        "{}",
        world.describe()
    );
    assert_eq!(term_at(&world, 0), forgotten);
    late.iter().for_each(|envelope| world.deliver(envelope));
    assert_eq!(world.finish(doomed), Ok(()));
    await_whole(&mut world);
    world.demand_agreement(20 * SECOND);
    let reader = world.attach();
    assert_eq!(read(&mut world, reader, [X, Z]), Ok([1, 7]));
}

#[test]
fn a_pair_waits_for_a_newcomer_that_may_have_become_a_voter() {
    let (mut world, a, old) = stage_a_pair();
    resize(&mut world, 0, &[1]);
    assert!(world.run_until_sent(10 * SECOND, |it| changes_to(it, |new| new.voters.len() == 3)).is_some());
    // Node 1 takes the promotion, and never hears that it is committed. The leader goes on with the newcomer.
    world.intercept(|envelope| is_of_home(envelope) && envelope.to == Peer::Node(1));
    write(&mut world, a, X, 2);
    let newcomer = members_at(&world, 1).unwrap().learners[0];
    world.intercept(move |envelope| is_of_home(envelope) && touches(envelope, &[newcomer]));
    restart_with(&mut world, 0, old);
    blocks_until(&mut world, |world| drop(world.stop_intercepting()));
}

#[test]
fn a_pair_elects_a_learner_that_alone_has_the_last_entries() {
    let (mut world, a, old) = stage_a_pair();
    resize(&mut world, 0, &[1]);
    assert!(world.run_until_sent(10 * SECOND, |it| changes_to(it, |new| new.voters.len() == 3)).is_some());
    // Node 1's answer is kept until the newcomer has a later entry, which thus brings no news of the promotion.
    world.intercept(|it| is_of_home(it) && (it.to == Peer::Node(1) || it.from == Peer::Node(1)));
    world.spawn(a, async |program| run(&program, Mode::Writing, async |it| it.write(Z, &[1])).await);
    world.run_for(10 * MILLI);
    world.stop_intercepting();
    restart_with(&mut world, 0, old);
    await_whole(&mut world);
    write(&mut world, a, X, 2);
}

#[test]
fn a_pair_does_not_forget_a_vote_for_the_member_that_is_leaving() {
    let (mut world, a, _) = stage_a_pair();
    resize(&mut world, 0, &[1]);
    let drops_node_1 = |new: &Members| new.voters.len() == 2 && !new.voters.contains(&1);
    assert!(world.run_until_sent(10 * SECOND, move |it| changes_to(it, drops_node_1)).is_some());
    // Both followers take the change, and neither hears that it is committed. Node 1 stands, and gets the newcomer's vote.
    let is_muted = |envelope: &Envelope| {
        is_of_home(envelope) && envelope.from == Peer::Node(0)
            || is_raft(envelope, "ask-pre-vote") && envelope.from != Peer::Node(1)
            || is_raft(envelope, "ask-pre-vote") && envelope.to == Peer::Node(0)
            || is_raft(envelope, "ask-vote") && envelope.to == Peer::Node(0)
    };
    world.intercept(is_muted);
    world.run_for(10 * MILLI);
    let voter = members_at(&world, 0).unwrap().voters[1];
    let old = world.drive(voter).disk.copy();
    // The leader sleeps, so that it still leads afterwards.
    world.pause(Peer::Node(0));
    assert!(world.run_until_sent(5 * SECOND, |envelope| is_raft(envelope, "vote")).is_some());
    world.pause(Peer::Node(1));
    world.run_for(10 * MILLI);
    world.stop_intercepting();
    restart_with(&mut world, voter, old);
    world.resume(Peer::Node(0));

    world.run_for(SECOND);
    let body = async |it: &mut Try<_>| it.write(X, &2u64.to_le_bytes());
    let was_written = world.perform(a, async move |program| run(&program, Mode::Writing, body).await).is_ok();
    world.resume(Peer::Node(1));
    await_whole(&mut world);
    assert_eq!(read(&mut world, a, [X]), Ok([if was_written { 2 } else { 1 }]));
}

#[test]
fn replicas_do_not_move_further_than_the_root_has_heard() {
    // The root and home 0 are on nodes 0 to 2, and home 1 on nodes 3 to 5.
    let (mut world, a, _) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    write(&mut world, a, Y, 2);
    world.intercept(|envelope| {
        envelope.to == Peer::Node(3) && matches!(envelope.message, Message::FromRoot(_))
    });
    resize(&mut world, 0, &[4, 5]);
    let is_ordered = |world: &World| world.view().unwrap().homes[1].hosts().count() == 5;
    assert!(world.run_until(SECOND, is_ordered), "{}", world.describe());
    // The root hears nothing of the newcomers, and then no longer wants them.
    world.intercept(|envelope| {
        let Message::ToRoot(RootRequest::Report(report)) = &envelope.message else { return false };
        report.led.iter().any(|led| led.group == GroupId::Home(1) && led.members != [3, 4, 5])
    });
    world.run_for(500 * MILLI);
    let view = world.view().unwrap().clone();
    let stay = [4, 5].map(|node| Step::Assign(node, Duty::Serving));
    let go = view.homes[1].wanted[1..].iter().map(|&node| Step::Assign(node, Duty::Draining));
    world.order(&view, go.chain(stay).collect());
    world.run_for(3 * SECOND);
    world.stop_intercepting();
    await_whole(&mut world);
    assert_eq!(read(&mut world, a, [Y]), Ok([2]));
}

#[test]
fn a_late_report_does_not_bring_back_the_former_members() {
    let (mut world, ..) = stage_with(Setup::new(5, 2, 3));
    let is_report = |it: &Envelope| it.from == Peer::Node(2) && matches!(it.message, Message::ToRoot(_));
    let late = world.run_until_sent(SECOND, is_report).unwrap();
    resize(&mut world, 0, &[3]);
    await_removal(&mut world, &[3]);
    world.deliver(&late);
    let names_node_3 = |world: &World| world.view().unwrap().homes[1].members.contains(&3);
    assert!(!world.run_until(SECOND, names_node_3));
}
