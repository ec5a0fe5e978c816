//! Where the operator has promised honest disks, a majority of whole ones goes on by itself, and nothing less does.

use holdfast_sim::seed::{Options, run_all};
use holdfast_sim::world::{Death, Envelope, World};
use holdfast_sim::{SECOND, Setup};
use holdfast_storage::MemoryDisk;
use holdfast_wire::message::ReplicaBody;
use holdfast_wire::note::Note;
use holdfast_wire::trust::Setting;
use holdfast_wire::view::orders::Step;
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::absentees::{
    assert_blocked, assert_serves, assert_waits_for_the_word, make_unreadable, put_disk, restart,
};
use crate::seeds::{SEEDS, threads};
use crate::stage::*;

const SIZES: [u32; 4] = [3, 4, 5, 12];

fn await_setting(world: &mut World, is_on: bool) {
    let has_it = |world: &World| {
        world.replicas().values().flatten().all(|(_, it)| it.members.disks.are_trusted == is_on)
    };
    assert!(world.run_until(5 * SECOND, has_it), "{}", world.describe());
    world.run_for(SECOND);
}

fn set(world: &mut World, is_on: bool) {
    let view = world.view().unwrap().clone();
    world.order(&view, vec![Step::TrustDisks(is_on)]);
    await_setting(world, is_on);
}

/// Founded with the setting. X is 1.
fn stage_trusting(nodes: u32) -> (World, Peer) {
    let mut setup = Setup { trusts_disks: true, ..Setup::new(nodes, 2, 3) };
    setup.layout.timing.repair_ms = 8000;
    let (mut world, a, _) = stage_with(setup);
    await_setting(&mut world, true);
    write(&mut world, a, X, 1);
    (world, a)
}

fn members_of_x(world: &World) -> [NodeId; 3] {
    world.view().unwrap().homes[0].members.clone().try_into().unwrap()
}

fn start_all_but(world: &mut World, dark: NodeId) {
    world.nodes().filter(|&node| node != dark).for_each(|node| world.start(node));
}

fn is_raft_to(envelope: &Envelope, node: NodeId) -> bool {
    envelope.to == Peer::Node(node)
        && matches!(&envelope.message, Message::Replica(it) if matches!(it.body, ReplicaBody::Raft(_)))
}

/// The last write is on the dark machine and on one other.
#[test]
fn a_power_loss_with_one_machine_dark_needs_no_operator() {
    for (nodes, turn) in SIZES.into_iter().flat_map(|nodes| (0..3).map(move |turn| (nodes, turn))) {
        let (mut world, a) = stage_trusting(nodes);
        let members = members_of_x(&world);
        let (dark, behind) = (members[turn], members[(turn + 1) % 3]);
        world.kill(Peer::Node(behind), Death::PowerLoss);
        write(&mut world, a, X, 2);
        lose_all_power(&mut world);
        start_all_but(&mut world, dark);
        assert_serves(&mut world, 2);
        world.start(dark);
        await_whole(&mut world);
    }
}

#[test]
fn nor_does_a_reboot_beside_a_dead_machine() {
    for (nodes, turn) in SIZES.into_iter().flat_map(|nodes| (0..6).map(move |turn| (nodes, turn))) {
        let (mut world, a) = stage_trusting(nodes);
        let members = members_of_x(&world);
        world.kill(Peer::Node(members[turn % 3]), Death::PowerLoss);
        write(&mut world, a, X, 2);
        restart(&mut world, members[(turn + 1 + turn / 3) % 3]);
        assert_serves(&mut world, 2);
    }
}

/// The power fails after each of the changes of members that put a newcomer in the dead node's place.
#[test]
fn nor_does_a_power_loss_during_a_rebuild() {
    for (nodes, changes) in [4, 5, 12].into_iter().flat_map(|nodes| (1..=3).map(move |it| (nodes, it))) {
        let (mut world, a) = stage_trusting(nodes);
        let [dead, ..] = members_of_x(&world);
        world.kill(Peer::Node(dead), Death::PowerLoss);
        write(&mut world, a, X, 2);
        let last_change = |world: &World| {
            world.replicas()[&GroupId::Home(0)].iter().map(|it| it.1.members.changed_at).max()
        };
        for _ in 0..changes {
            let before = last_change(&world);
            assert!(
                world.run_until(30 * SECOND, |world| last_change(world) > before),
                "{}",
                world.describe()
            );
        }
        lose_all_power(&mut world);
        start_all_but(&mut world, dead);
        assert_serves(&mut world, 2);
    }
}

#[test]
fn nor_does_an_empty_disk_after_a_power_loss() {
    let (mut world, _) = stage_trusting(3);
    lose_all_power(&mut world);
    put_disk(&mut world, 0, MemoryDisk::new(1));
    start_all(&mut world, 0..3);
    assert_serves(&mut world, 1);
    await_whole(&mut world);
    // It counts once it has caught up.
    lose_all_power(&mut world);
    start_all_but(&mut world, 1);
    assert_serves(&mut world, 1);
}

#[test]
fn a_machine_that_was_dark_makes_the_next_majority() {
    let (mut world, _) = stage_trusting(3);
    for value in 1..=4 {
        lose_all_power(&mut world);
        start_all_but(&mut world, value as NodeId % 3);
        assert_serves(&mut world, value);
        let peer = world.attach();
        write(&mut world, peer, X, value + 1);
    }
}

/// Nodes 0 and 1 have the last write. Node 0 loses it, and node 1 is dark.
#[test]
fn an_empty_or_damaged_disk_makes_no_majority() {
    for is_empty in [true, false] {
        let (mut world, a) = stage_trusting(3);
        world.kill(Peer::Node(2), Death::PowerLoss);
        write(&mut world, a, X, 2);
        lose_all_power(&mut world);
        match is_empty {
            true => put_disk(&mut world, 0, MemoryDisk::new(1)),
            false => make_unreadable(&mut world, 0),
        }
        start_all_but(&mut world, 1);
        assert_blocked(&mut world);
        world.start(1);
        assert_serves(&mut world, 2);
    }
}

/// Node 0 hangs, and an empty machine takes its number. That one and node 1 confirm a write. The power fails, and only the first
/// machine and node 2 return.
#[test]
pub fn a_replaced_directory_makes_no_majority() {
    for has_kept_running in [true, false] {
        let (mut world, a) = stage_trusting(3);
        world.replace_hung(0, MemoryDisk::new(1));
        world.start(0);
        world.run_for(SECOND);
        await_whole(&mut world);
        world.kill(Peer::Node(2), Death::PowerLoss);
        write(&mut world, a, X, 2);
        lose_all_power(&mut world);
        world.swap_twins(0);
        if !has_kept_running {
            restart(&mut world, 0);
        }
        world.start(2);
        assert_blocked(&mut world);
        world.start(1);
        assert_serves(&mut world, 2);
    }
}

/// The same, but node 2 only votes, and gets no entry. So its log still names the first directory, and the two go on.
#[test]
fn an_empty_directory_confirms_nothing_until_the_others_have_committed_its_admission() {
    let (mut world, _) = stage_trusting(3);
    world.replace_hung(0, MemoryDisk::new(1));
    world.intercept(|envelope| is_raft_to(envelope, 2));
    (0..3).for_each(|node| restart(&mut world, node));
    assert_blocked(&mut world);

    lose_all_power(&mut world);
    world.stop_intercepting();
    world.swap_twins(0);
    restart(&mut world, 0);
    world.start(2);
    assert_serves(&mut world, 1);
}

#[test]
fn a_start_without_the_volume_beside_a_dead_machine_costs_no_trust() {
    let (mut world, _) = stage_trusting(5);
    let [_, bare, dead] = members_of_x(&world);
    [bare, dead].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::Killed));
    let volume = world.drive(bare).disk.copy();
    put_disk(&mut world, bare, MemoryDisk::new(1));
    world.start(bare);
    world.run_for(3 * SECOND);
    put_disk(&mut world, bare, volume);
    world.start(bare);
    assert_serves(&mut world, 1);
}

#[test]
fn the_setting_is_given_and_withdrawn_on_a_running_cluster() {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    write(&mut world, a, X, 1);
    set(&mut world, true);
    lose_all_power(&mut world);
    start_all_but(&mut world, 2);
    assert_serves(&mut world, 1);
    world.start(2);
    await_whole(&mut world);

    set(&mut world, false);
    lose_all_power(&mut world);
    start_all_but(&mut world, 2);
    assert_waits_for_the_word(&mut world, &[2]);
    assert_serves(&mut world, 1);
}

/// Node 0's disk goes back to before the promise, and node 2 lacks the last write.
#[test]
fn a_copy_from_before_the_promise_makes_no_majority() {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    let old = world.drive(0).disk.copy();
    set(&mut world, true);
    world.kill(Peer::Node(2), Death::PowerLoss);
    write(&mut world, a, X, 2);
    lose_all_power(&mut world);
    put_disk(&mut world, 0, old);
    start_all_but(&mut world, 1);
    assert_blocked(&mut world);
    world.start(1);
    assert_serves(&mut world, 2);
}

fn withdraw_and_write_without(world: &mut World, writer: Peer, behind: NodeId) {
    world.kill(Peer::Node(behind), Death::PowerLoss);
    let view = world.view().unwrap().clone();
    world.order(&view, vec![Step::TrustDisks(false)]);
    world.run_for(2 * SECOND);
    write(world, writer, X, 2);
}

/// Node 0's directory goes back to before the withdrawal, which node 2 has missed. Its marker stays.
#[test]
fn nor_does_a_copy_from_before_the_withdrawal() {
    let (mut world, a) = stage_trusting(3);
    let (old, mut note) = (world.drive(0).disk.copy(), world.note(0).clone());
    withdraw_and_write_without(&mut world, a, 2);
    lose_all_power(&mut world);
    note.learn_from(world.note(0));
    put_disk(&mut world, 0, old);
    world.set_note(0, note);
    start_all_but(&mut world, 1);
    assert_blocked(&mut world);
    world.start(1);
    assert_serves(&mut world, 2);

    set(&mut world, true);
    lose_all_power(&mut world);
    start_all_but(&mut world, 1);
    assert_serves(&mut world, 2);
}

/// The nodes ran a release that keeps no setting until after the withdrawal.
#[test]
fn nor_does_one_whose_node_was_upgraded_since() {
    put_back_after_an_upgrade(Setting::default());
}

/// The nodes went back to that release before the promise, so they last saw the setting off.
#[test]
fn nor_does_one_whose_node_has_seen_neither_the_promise_nor_its_withdrawal() {
    let mut last_seen = Setting::default();
    last_seen.follow(false, 1, 1);
    put_back_after_an_upgrade(last_seen);
}

fn put_back_after_an_upgrade(trust: Setting) {
    let (mut world, a) = stage_trusting(5);
    let [upgraded, dark, behind] = members_of_x(&world);
    let old = world.drive(upgraded).disk.copy();
    withdraw_and_write_without(&mut world, a, behind);
    let upgrade = |world: &mut World, node| {
        world.set_note(node, Note { trust, ..world.note(node).clone() });
        world.start(node);
        world.run_for(2 * SECOND);
    };
    world.kill(Peer::Node(upgraded), Death::Killed);
    upgrade(&mut world, upgraded);
    world.kill(Peer::Node(dark), Death::PowerLoss);
    upgrade(&mut world, behind);
    let marker = world.note(upgraded).clone();
    put_disk(&mut world, upgraded, old);
    world.set_note(upgraded, marker);
    world.start(upgraded);
    world.run_for(3 * SECOND);
    world.start(dark);
    assert_serves(&mut world, 2);
}

#[test]
fn a_restarted_node_that_cannot_reach_the_leader_does_not_depose_it() {
    let (mut world, _) = stage_trusting(3);
    let leader = world.leader(GroupId::Home(0)).unwrap();
    let term = status_of(&world, 0).term;
    for node in (0..3).filter(|&node| node != leader) {
        world.intercept(move |it| {
            [it.from, it.to] == [node, leader].map(Peer::Node)
                && matches!(&it.message, Message::Replica(it) if it.group == GroupId::Home(0))
        });
        restart(&mut world, node);
        world.run_for(3 * SECOND);
        world.stop_intercepting();
        await_whole(&mut world);
        assert_eq!(status_of(&world, 0).term, term);
    }
}

#[test]
fn storms_with_trusted_disks_pass() {
    let summary = run_all(0..SEEDS / 5, threads(), 3, Options { trusted: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--trusted`: {:#?}", summary.failures);
}
