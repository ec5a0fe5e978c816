//! A group that has lost a majority of its incarnations waits for a member that stays away, until that returns or is given up.

use holdfast_sim::world::{Death, Envelope, World};
use holdfast_sim::{MILLI, Micros, SECOND, Setup};
use holdfast_storage::{Disk, MemoryDisk};
use holdfast_wire::message::ReplicaBody;
use holdfast_wire::status::Standing;
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::stage::*;

/// Long enough for every timer to take a node for dead.
const A_FEW_SECONDS: Micros = 5 * SECOND;

/// Each node has a replica of the root and of both homes. X is 1.
fn stage_three() -> (World, Peer) {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    write(&mut world, a, X, 1);
    (world, a)
}

fn restart(world: &mut World, node: NodeId) {
    world.kill(Peer::Node(node), Death::Killed);
    world.start(node);
}

fn put_disk(world: &mut World, node: NodeId, disk: MemoryDisk) {
    world.kill(Peer::Node(node), Death::Killed);
    world.lose_note(node);
    world.drive(node).disk = disk;
}

fn is_led(world: &World) -> bool {
    world.view().is_some_and(|view| view.groups().all(|(group, _)| world.leader(group).is_some()))
}

/// Every group gets a leader, X is `value`, and a write to each home commits.
#[track_caller]
fn assert_serves(world: &mut World, value: u64) {
    world.run_for(SECOND);
    assert!(world.run_until(5 * SECOND, is_led), "{}", world.describe());
    let peer = world.attach();
    assert_eq!(read(world, peer, [X]), Ok([value]));
    write(world, peer, Z, value);
    write(world, peer, Y, value);
}

#[track_caller]
fn assert_blocked(world: &mut World) {
    world.run_for(SECOND);
    let has_a_leader = |world: &World| world.replicas().keys().any(|&group| world.leader(group).is_some());
    assert!(!world.run_until(10 * SECOND, has_a_leader), "{}", world.describe());
}

/// No group has a leader, `status` names these nodes, and the operator's word on them is taken.
#[track_caller]
fn assert_waits_for_the_word(world: &mut World, nodes: &[NodeId]) {
    assert_blocked(world);
    assert_eq!(world.awaited(), nodes);
    assert!(world.give_up(nodes, 5 * SECOND), "{}", world.describe());
}

#[test]
fn with_one_node_dead_a_restart_waits_for_it_or_for_the_word() {
    for (dead, returns) in (0..3).flat_map(|dead| [(dead, false), (dead, true)]) {
        for survivor in (0..3).filter(|&node| node != dead) {
            let (mut world, a) = stage_three();
            world.kill(Peer::Node(dead), Death::PowerLoss);
            world.run_for(A_FEW_SECONDS);
            write(&mut world, a, X, 2);
            restart(&mut world, survivor);
            if returns {
                assert_blocked(&mut world);
                world.start(dead);
            } else {
                assert_waits_for_the_word(&mut world, &[dead]);
            }
            assert_serves(&mut world, 2);
            if !returns {
                world.start(dead);
            }
            await_whole(&mut world);
        }
    }
}

#[test]
fn a_survivor_with_an_old_or_empty_disk_catches_up_once_the_third_is_back() {
    for is_empty in [false, true] {
        let (mut world, a) = stage_three();
        world.kill(Peer::Node(2), Death::PowerLoss);
        world.run_for(A_FEW_SECONDS);
        let disk = if is_empty { MemoryDisk::new(1) } else { world.drive(0).disk.copy() };
        write(&mut world, a, X, 2);
        put_disk(&mut world, 0, disk);
        world.start(0);
        assert_blocked(&mut world);
        world.start(2);
        assert_serves(&mut world, 2);
    }
}

#[test]
fn two_survivors_of_three_outlast_a_power_loss_on_the_operators_word() {
    let (mut world, a) = stage_three();
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    write(&mut world, a, X, 2);
    lose_all_power(&mut world);
    start_all(&mut world, 0..2);
    assert_waits_for_the_word(&mut world, &[2]);
    assert_serves(&mut world, 2);
}

#[test]
fn one_survivor_of_five_that_kept_running_confirms_the_other_two_on_the_operators_word() {
    for running in 0..3 {
        let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
        (3..5).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
        world.run_for(A_FEW_SECONDS);
        write(&mut world, a, X, 2);
        (0..3).filter(|&node| node != running).for_each(|node| restart(&mut world, node));
        assert_waits_for_the_word(&mut world, &[3, 4]);
        assert_serves(&mut world, 2);
    }
}

/// Nodes 0 and 1 come back with disks from when node 2 was down. It has returned since, and alone has the last write.
#[test]
fn two_old_disks_wait_for_the_third() {
    let (mut world, a) = stage_three();
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    let old = [0, 1].map(|node| (node, world.drive(node).disk.copy()));
    world.start(2);
    await_whole(&mut world);
    write(&mut world, a, X, 2);
    world.run_for(SECOND);

    lose_all_power(&mut world);
    old.into_iter().for_each(|(node, disk)| put_disk(&mut world, node, disk));
    start_all(&mut world, 0..2);
    assert_blocked(&mut world);
    world.start(2);
    assert_serves(&mut world, 2);
}

/// Node 0 hangs while node 2 is down, and is replaced. It wakes beside node 1, whose disk knows nothing of that.
#[test]
fn a_woken_twin_and_an_empty_or_old_disk_wait_for_the_third() {
    for is_empty in [false, true] {
        let (mut world, a) = stage_three();
        world.kill(Peer::Node(2), Death::PowerLoss);
        world.run_for(A_FEW_SECONDS);
        let disk = if is_empty { MemoryDisk::new(1) } else { world.drive(1).disk.copy() };
        world.replace_hung(0, MemoryDisk::new(1));
        start_all(&mut world, [0, 2]);
        await_whole(&mut world);
        write(&mut world, a, X, 2);
        world.run_for(SECOND);

        world.kill(Peer::Node(2), Death::PowerLoss);
        put_disk(&mut world, 1, disk);
        world.swap_twins(0);
        world.start(1);
        assert_blocked(&mut world);
        world.swap_twins(0);
        world.start(2);
        assert_serves(&mut world, 2);
    }
}

/// Nodes 0, 1 and 2 come back with disks from when node 4 was down. It has returned since, and alone has the last write.
#[test]
fn five_voters_bear_three_old_disks() {
    let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
    (3..5).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(A_FEW_SECONDS);
    let old = [0, 1, 2].map(|node| (node, world.drive(node).disk.copy()));
    world.start(4);
    world.run_for(2 * SECOND);
    write(&mut world, a, X, 2);
    world.run_for(SECOND);

    lose_all_power(&mut world);
    old.into_iter().for_each(|(node, disk)| put_disk(&mut world, node, disk));
    start_all(&mut world, 0..3);
    assert_blocked(&mut world);
    start_all(&mut world, 3..5);
    assert_serves(&mut world, 2);
}

/// They cannot tell this from the case above.
#[test]
fn three_survivors_of_five_outlast_a_power_loss_on_the_operators_word() {
    let (mut world, _, _) = stage_with(Setup::new(5, 2, 5));
    (3..5).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(A_FEW_SECONDS);
    let peer = world.attach();
    write(&mut world, peer, X, 2);
    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    assert_blocked(&mut world);
    assert_eq!(world.awaited(), [3, 4]);
    assert!(world.give_up(&[3, 4], 5 * SECOND));
    assert_serves(&mut world, 2);
}

#[test]
fn a_member_that_was_only_cut_off_counts_again_at_once() {
    let (mut world, a) = stage_three();
    let links = world.isolate(&[Peer::Node(2)]);
    world.run_for(A_FEW_SECONDS);
    write(&mut world, a, X, 2);
    world.mend(&links);
    world.run_for(200 * MILLI);
    world.kill(Peer::Node(0), Death::PowerLoss);
    assert_serves(&mut world, 2);
}

/// Node 0's disk is from when node 2 was down. Since then node 2 has come back, and it alone has the last write.
#[test]
fn an_old_disk_does_not_excuse_a_member_that_has_returned() {
    let (mut world, a) = stage_three();
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    let old = world.drive(0).disk.copy();
    world.start(2);
    await_whole(&mut world);
    world.kill(Peer::Node(1), Death::PowerLoss);
    write(&mut world, a, X, 2);

    lose_all_power(&mut world);
    put_disk(&mut world, 0, old);
    start_all(&mut world, [0, 1]);
    assert_blocked(&mut world);
    world.start(2);
    assert_serves(&mut world, 2);
}

/// Node 0's disk is from when node 2 was down, and node 1's can no longer show that it has returned.
#[test]
fn nor_does_it_beside_a_disk_that_may_hide_the_return() {
    let (mut world, a) = stage_three();
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    let old = world.drive(0).disk.copy();
    world.start(2);
    await_whole(&mut world);
    write(&mut world, a, X, 2);
    world.run_for(SECOND);

    lose_all_power(&mut world);
    put_disk(&mut world, 0, old);
    make_unreadable(&mut world, 1);
    start_all(&mut world, [0, 1]);
    assert_blocked(&mut world);
    world.start(2);
    assert_serves(&mut world, 2);
}

/// Node 2 was down when node 0 went dark for good. The others cannot tell node 0 that it has been removed since.
#[test]
fn a_node_that_was_given_up_makes_no_second_root_with_an_empty_one() {
    let (mut world, _) = stage_three();
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    world.kill(Peer::Node(0), Death::PowerLoss);
    world.start(2);
    assert_blocked(&mut world);
    assert!(world.give_up(&[0], 5 * SECOND));
    resize(&mut world, 1, &[0]);
    await_removal(&mut world, &[0]);
    await_whole(&mut world);
    let peer = world.attach();
    write(&mut world, peer, X, 2);

    lose_all_power(&mut world);
    put_disk(&mut world, 1, MemoryDisk::new(1));
    start_all(&mut world, [0, 1]);
    assert_blocked(&mut world);
    start_all(&mut world, [2, 3]);
    assert_serves(&mut world, 2);
}

/// Nodes 0, 1 and 2 admit node 4 again while node 3 is away. Then two of them have old disks, and the third none.
#[test]
fn five_voters_bear_two_old_disks_beside_a_lost_one() {
    for is_empty in [false, true] {
        let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
        world.kill(Peer::Node(4), Death::PowerLoss);
        world.run_for(A_FEW_SECONDS);
        let old = [0, 1].map(|node| (node, world.drive(node).disk.copy()));
        world.kill(Peer::Node(3), Death::PowerLoss);
        world.start(4);
        world.run_for(2 * SECOND);
        write(&mut world, a, X, 2);
        world.run_for(SECOND);

        lose_all_power(&mut world);
        old.into_iter().for_each(|(node, disk)| put_disk(&mut world, node, disk));
        match is_empty {
            true => put_disk(&mut world, 2, MemoryDisk::new(1)),
            false => make_unreadable(&mut world, 2),
        }
        start_all(&mut world, 0..4);
        assert_blocked(&mut world);
        assert_eq!(world.awaited(), [4]);
        world.start(4);
        assert_serves(&mut world, 2);
    }
}

/// The four cannot tell this from the case above. An empty node in the dead one's place says that it has nothing more.
#[test]
fn a_majority_of_restarted_disks_goes_on_beside_a_lost_one_once_all_answer() {
    let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
    world.kill(Peer::Node(4), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    write(&mut world, a, X, 2);
    lose_all_power(&mut world);
    make_unreadable(&mut world, 3);
    start_all(&mut world, 0..4);
    assert_blocked(&mut world);
    put_disk(&mut world, 4, MemoryDisk::new(1));
    world.start(4);
    assert_serves(&mut world, 2);
}

#[test]
fn two_of_five_that_kept_running_go_on_beside_an_empty_disk_once_all_answer() {
    let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
    world.kill(Peer::Node(4), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    write(&mut world, a, X, 2);
    put_disk(&mut world, 0, MemoryDisk::new(1));
    restart(&mut world, 1);
    world.start(0);
    assert_blocked(&mut world);
    world.start(4);
    assert_serves(&mut world, 2);
}

/// Node 0's process hangs while node 2 is down, and wakes when all who knew of its successor are away or unreadable.
#[test]
fn a_woken_twin_excuses_nobody_beside_a_disk_that_may_hide_the_return() {
    let (mut world, a) = stage_three();
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    world.replace_hung(0, MemoryDisk::new(1));
    world.start(0);
    assert_blocked(&mut world);
    world.start(2);
    assert_serves(&mut world, 1);
    await_whole(&mut world);
    write(&mut world, a, X, 2);

    (1..3).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.swap_twins(0);
    make_unreadable(&mut world, 1);
    world.start(1);
    assert_blocked(&mut world);
}

/// Node 0 was down, and is mended with node 2's state. So it is the first of those with the best log.
#[test]
fn a_member_that_was_behind_and_is_mended_makes_up_the_whole_disks() {
    let (mut world, _) = stage_three();
    world.ask_for_checkpoint(0, GroupId::Home(0));
    world.run_for(SECOND);
    world.kill(Peer::Node(0), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    lose_all_power(&mut world);
    let disk = world.disk(0);
    let (checkpoint, _) =
        disk.list().unwrap().into_iter().find(|(name, _)| name.starts_with("checkpoint")).unwrap();
    disk.tamper(&checkpoint, |bytes| bytes.fill(7));
    put_disk(&mut world, 1, MemoryDisk::new(1));
    start_all(&mut world, 0..3);
    assert_serves(&mut world, 1);
}

/// The disk refuses every block that it has, until that is written again.
fn make_unreadable(world: &mut World, node: NodeId) {
    world.lose_note(node);
    let disk = world.disk(node);
    for (name, bytes) in disk.list().unwrap() {
        (0..bytes as usize).step_by(512).for_each(|at| disk.refuse_block(&name, at));
    }
}

/// Node 0 led alone for a while after node 2 had died.
#[test]
fn an_old_disk_and_one_that_was_behind_wait_for_the_third() {
    let (mut world, a) = stage_three();
    let old = world.drive(0).disk.copy();
    world.kill(Peer::Node(1), Death::PowerLoss);
    write(&mut world, a, X, 2);
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    put_disk(&mut world, 0, old);
    start_all(&mut world, [0, 1]);
    assert_blocked(&mut world);
    world.start(2);
    assert_serves(&mut world, 2);
}

/// Whether it carries an entry of the root's that admits somebody.
fn readmits(envelope: &Envelope) -> bool {
    let Message::Replica(it) = &envelope.message else { return false };
    let ReplicaBody::Raft(raft) = &it.body else { return false };
    it.group == GroupId::Root && raft.entries.iter().any(|entry| entry.reconfigures)
}

/// Node 1 has the entry by which node 2 returns to the root, and never hears that it is committed.
#[test]
fn a_member_whose_return_is_only_logged_is_waited_for() {
    let (mut world, _) = stage_three();
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    let old = world.drive(0).disk.copy();
    world.start(2);
    assert!(world.run_until_sent(5 * SECOND, readmits).is_some());
    world.intercept(|envelope| envelope.to == Peer::Node(1));
    world.run_for(300 * MILLI);
    let joined = world.attach();
    world.perform(joined, async |program| holdfast_sim::load::join(&program).await);
    let next_epoch = world.view().unwrap().next_epoch;

    lose_all_power(&mut world);
    world.stop_intercepting();
    put_disk(&mut world, 0, old);
    start_all(&mut world, [0, 1]);
    assert_blocked(&mut world);
    world.start(2);
    await_whole(&mut world);
    assert!(world.view().unwrap().next_epoch >= next_epoch);
}

/// Node 0 logs its return to the root in a frame that is torn before the commit index. No other disk has that index either.
#[test]
fn a_member_with_the_best_log_stands_though_nobody_knows_its_return_to_be_committed() {
    let (mut world, _) = stage_three();
    world.kill(Peer::Node(0), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    let leader = world.leader(GroupId::Root).unwrap();
    let old = world.drive(leader).disk.copy();
    world.start(0);
    assert!(world.run_until_sent(5 * SECOND, readmits).is_some());
    for _ in 0..100 {
        world.intercept(move |envelope| envelope.to != Peer::Node(leader));
        world.run_for(MILLI);
        // Only the root's replicas hear anything, and nothing of what is committed.
        for mut envelope in world.stop_intercepting() {
            let Message::Replica(it) = &mut envelope.message else { continue };
            if let (GroupId::Root, ReplicaBody::Raft(raft)) = (it.group, &mut it.body) {
                raft.commit = Default::default();
                world.deliver(&envelope);
            }
        }
    }
    assert_eq!(world.replicas()[&GroupId::Root][0].1.standing, Standing::Following);

    lose_all_power(&mut world);
    put_disk(&mut world, leader, old);
    start_all(&mut world, 0..3);
    assert_serves(&mut world, 1);
    await_whole(&mut world);
}

/// X is 2 on the disks of `dark` and of one other node. All lose power, and the other two come back.
fn stage_a_dark_node(dark: NodeId) -> World {
    let (mut world, a) = stage_three();
    world.pause(Peer::Node((dark + 1) % 3));
    write(&mut world, a, X, 2);
    lose_all_power(&mut world);
    start_all(&mut world, (0..3).filter(|&node| node != dark));
    assert_blocked(&mut world);
    assert_eq!(world.awaited(), [dark]);
    world
}

#[test]
fn on_the_operators_word_a_node_that_stays_dark_is_replaced() {
    for dark in 0..3 {
        let mut world = stage_a_dark_node(dark);
        assert!(world.give_up(&[dark], 5 * SECOND));
        assert_serves(&mut world, 2);
        resize(&mut world, 1, &[dark]);
        await_removal(&mut world, &[dark]);
        await_whole(&mut world);
        // It comes back after all, and does no harm.
        world.start(dark);
        world.kill(Peer::Node((dark + 2) % 3), Death::PowerLoss);
        assert_serves(&mut world, 2);
    }
}

/// The power fails just as node 2 comes back, and this time it is gone for good.
#[test]
fn the_operator_is_told_of_a_node_whose_return_was_cut_short() {
    let (mut world, _) = stage_three();
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.run_for(A_FEW_SECONDS);
    world.start(2);
    let greets_a_home = |envelope: &Envelope| {
        envelope.from == Peer::Node(2)
            && matches!(&envelope.message, Message::Replica(it) if it.group != GroupId::Root)
    };
    world.intercept(move |envelope| readmits(envelope) || greets_a_home(envelope));
    world.run_for(300 * MILLI);
    lose_all_power(&mut world);
    assert!(world.stop_intercepting().iter().any(readmits));
    start_all(&mut world, [0, 1]);
    assert_blocked(&mut world);
    assert_eq!(world.awaited(), [2]);
    assert!(world.give_up(&[2], 5 * SECOND));
    assert_serves(&mut world, 1);
}

#[test]
fn the_word_needs_every_other_disk_whole() {
    let (mut world, ..) = stage_with(Setup::new(5, 2, 5));
    lose_all_power(&mut world);
    put_disk(&mut world, 3, MemoryDisk::new(1));
    start_all(&mut world, 0..4);
    world.run_for(SECOND);
    assert!(!world.give_up(&[4], 5 * SECOND));
    assert_blocked(&mut world);
    world.start(4);
    await_whole(&mut world);
}

#[test]
fn the_word_does_nothing_without_a_majority() {
    let (mut world, _) = stage_three();
    lose_all_power(&mut world);
    world.start(0);
    world.run_for(SECOND);
    assert_eq!(world.awaited(), []);
    assert!(!world.give_up(&[1, 2], 5 * SECOND));
    assert_blocked(&mut world);
}

#[test]
fn a_process_that_was_given_up_ends_when_it_wakes() {
    let (mut world, a) = stage_three();
    world.pause(Peer::Node(0));
    restart(&mut world, 1);
    assert_blocked_without(&mut world, 0);
    assert!(world.give_up(&[0], 5 * SECOND));
    world.run_for(SECOND);
    write(&mut world, a, X, 2);
    world.resume(Peer::Node(0));
    assert!(world.run_until(5 * SECOND, |world| !world.is_up(Peer::Node(0))));
    assert_serves(&mut world, 2);
}

/// A paused node goes on saying that it leads.
fn assert_blocked_without(world: &mut World, paused: NodeId) {
    let is_led_by_another = |world: &World| world.leader(GroupId::Root).is_some_and(|node| node != paused);
    assert!(!world.run_until(10 * SECOND, is_led_by_another), "{}", world.describe());
}

/// Node 2 is cut off for long, and node 0 dies for good just as that heals. Two of three were up at every moment.
#[test]
fn a_member_that_was_long_away_makes_up_the_quorum_unless_it_has_restarted() {
    for is_restarted in [false, true] {
        let (mut world, a) = stage_three();
        let links = world.isolate(&[Peer::Node(2)]);
        world.run_for(A_FEW_SECONDS);
        write(&mut world, a, X, 2);
        world.kill(Peer::Node(0), Death::PowerLoss);
        world.mend(&links);
        if is_restarted {
            restart(&mut world, 2);
            assert_waits_for_the_word(&mut world, &[0]);
        }
        assert_serves(&mut world, 2);
    }
}

/// The leader sends a whole window of appends into the cut.
#[test]
fn a_follower_that_lost_every_append_in_flight_is_sent_more_at_once() {
    let (mut world, a) = stage_three();
    let leader = world.leader(GroupId::Home(0)).unwrap();
    let [first, second] = [1, 2].map(|step| (leader + step) % 3);
    world.intercept(move |envelope| envelope.to == Peer::Node(first) && is_raft(envelope, "append"));
    let links = [(Peer::Node(first), Peer::Node(leader))];
    world.cut(&links);
    (0..400).for_each(|value| write(&mut world, a, X, value));
    assert!(world.stop_intercepting().len() > 200);
    world.mend(&links);
    world.run_for(SECOND);

    world.kill(Peer::Node(second), Death::Killed);
    let began = world.now();
    write(&mut world, a, X, 2);
    assert!(world.now() - began < 2 * SECOND, "a section took {} us", world.now() - began);
}

/// Nodes 3 and 4 have restarted after a long absence, so only two of five count.
#[test]
fn members_that_return_make_up_the_quorum_on_the_word_about_the_one_that_died() {
    let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
    (3..5).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(A_FEW_SECONDS);
    write(&mut world, a, X, 2);
    world.kill(Peer::Node(1), Death::PowerLoss);
    start_all(&mut world, 3..5);
    assert_waits_for_the_word(&mut world, &[1]);
    assert_serves(&mut world, 2);
    world.start(1);
    await_whole(&mut world);
}

/// Nodes 3 and 4 are long dead, and only one of them comes back.
#[test]
fn the_word_is_needed_on_every_dead_member_however_long_it_has_been_away() {
    for back in 3..5 {
        let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
        (3..5).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
        world.run_for(A_FEW_SECONDS);
        write(&mut world, a, X, 2);
        world.kill(Peer::Node(1), Death::PowerLoss);
        world.start(back);
        assert_blocked(&mut world);
        assert!(!world.give_up(&[1], 3 * SECOND));
        assert_waits_for_the_word(&mut world, &[1, 7 - back]);
        assert_serves(&mut world, 2);
    }
}

/// Nodes 3 and 4 go dark in the middle of an election, and are given up one after the other. Node 1 has voted with an old disk.
#[test]
fn votes_from_before_a_word_do_not_count_after_it() {
    let asks_a_vote_of = |envelope: &Envelope, nodes: &[NodeId]| {
        nodes.iter().any(|&node| envelope.to == Peer::Node(node))
            && matches!(&envelope.message, Message::Replica(it)
                if matches!(it.body, ReplicaBody::Probe { candidacy: Some(_), .. }))
    };
    let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
    let old = world.drive(1).disk.copy();
    write(&mut world, a, X, 2);
    world.run_for(SECOND);
    lose_all_power(&mut world);
    put_disk(&mut world, 1, old);
    world.intercept(move |envelope| asks_a_vote_of(envelope, &[3, 4]));
    start_all(&mut world, 0..5);
    world.run_for(SECOND);
    let terms = |world: &World| Vec::from_iter(world.replicas()[&GroupId::Root].iter().map(|it| it.1.term));
    let before = terms(&world);
    assert!(before[..3].iter().all(|&term| term > before[3]), "three have voted: {before:?}");

    (3..5).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    assert!(!world.give_up(&[3], 3 * SECOND));
    assert!(world.give_up(&[3, 4], 5 * SECOND));
    assert!(terms(&world).iter().all(|&term| term > before[0]));
    world.stop_intercepting();
    assert_serves(&mut world, 2);
}

/// The word is held up on its way. Meanwhile node 2 comes back, and later it alone has the last write.
#[test]
pub fn a_late_word_trusts_no_disk_that_it_was_not_shown() {
    let mut world = stage_a_dark_node(2);
    let word = world.word_on(&[2]);
    world.start(2);
    await_whole(&mut world);
    lose_the_last_write_but_on_node_2(&mut world);
    for _ in 0..10 {
        world.run_for(100 * MILLI);
        world.tell_word(&word);
    }
    assert_blocked(&mut world);
    world.start(2);
    assert_serves(&mut world, 3);
}

#[test]
fn the_word_to_the_homes_ends_when_the_node_starts_again() {
    // The root can spare node 2, and home 0 cannot.
    let (mut world, ..) = stage();
    lose_all_power(&mut world);
    start_all(&mut world, [0, 1, 3, 4]);
    world.run_for(SECOND);
    let before = world.view().unwrap().clone();
    assert!(world.give_up(&[2], 5 * SECOND));
    world.start(2);
    await_whole(&mut world);
    // Nor does it take effect again if it is repeated.
    let view = world.view().unwrap().clone();
    world.order(&view, Vec::from_iter(before.step_to_give_up(2)));
    world.run_for(SECOND);

    let old = world.drive(0).disk.copy();
    let peer = world.attach();
    world.kill(Peer::Node(1), Death::PowerLoss);
    write(&mut world, peer, X, 3);
    world.pause(Peer::Node(2));
    put_disk(&mut world, 0, old);
    start_all(&mut world, [0, 1]);
    world.run_for(10 * SECOND);
    assert!(world.leader(GroupId::Home(0)).is_none_or(|node| node == 2), "{}", world.describe());
    world.resume(Peer::Node(2));
    assert_serves(&mut world, 3);
}

/// X becomes 3 on nodes 0 and 2. Then node 2 stays dark, and node 0 comes back with a disk from before.
fn lose_the_last_write_but_on_node_2(world: &mut World) {
    let old = world.drive(0).disk.copy();
    let peer = world.attach();
    world.kill(Peer::Node(1), Death::PowerLoss);
    write(world, peer, X, 3);
    lose_all_power(world);
    put_disk(world, 0, old);
    start_all(world, [0, 1]);
}
