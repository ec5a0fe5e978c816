//! A group that has lost a majority of its incarnations waits for a member that stays away, until that returns or is given up.

use std::ops::Range;

use holdfast_client::{Failure, Mode};
use holdfast_known::known_issue;
use holdfast_sim::world::{Death, Envelope, World, raft_kind};
use holdfast_sim::{MILLI, Micros, SECOND, Setup};
use holdfast_storage::{Disk, MemoryDisk};
use holdfast_wire::message::ReplicaBody;
use holdfast_wire::note::Note;
use holdfast_wire::status::Standing;
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::stage::*;

/// Long enough for every timer to take a node for dead.
const A_FEW_SECONDS: Micros = 5 * SECOND;
const STALE: &str = "a stale read";

/// Each node has a replica of the root and of both homes. X is 1.
fn stage_three() -> (World, Peer) {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    write(&mut world, a, X, 1);
    (world, a)
}

pub fn restart(world: &mut World, node: NodeId) {
    world.kill(Peer::Node(node), Death::Killed);
    world.start(node);
}

pub fn put_disk(world: &mut World, node: NodeId, disk: MemoryDisk) {
    world.kill(Peer::Node(node), Death::Killed);
    world.lose_note(node);
    world.drive(node).disk = disk;
}

fn is_led(world: &World) -> bool {
    world.view().is_some_and(|view| view.groups().all(|(group, _)| world.leader(group).is_some()))
}

/// Every group gets a leader, X is `value`, and a write to each home commits.
#[track_caller]
pub fn assert_serves(world: &mut World, value: u64) {
    world.run_for(SECOND);
    assert!(world.run_until(5 * SECOND, is_led), "{}", world.describe());
    let peer = world.attach();
    assert_eq!(read(world, peer, [X]), Ok([value]));
    write(world, peer, Z, value);
    write(world, peer, Y, value);
}

#[track_caller]
pub fn assert_blocked(world: &mut World) {
    world.run_for(SECOND);
    let has_a_leader = |world: &World| world.replicas().keys().any(|&group| world.leader(group).is_some());
    assert!(!world.run_until(10 * SECOND, has_a_leader), "{}", world.describe());
}

/// No group has a leader, `status` names these nodes, and the operator's word on them is taken.
#[track_caller]
pub fn assert_waits_for_the_word(world: &mut World, nodes: &[NodeId]) {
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
        if is_empty {
            give_the_word(&mut world, &[0]);
        }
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
    for death in [Death::PowerLoss, Death::Killed] {
        let (mut world, a) = stage_three();
        world.kill(Peer::Node(2), death);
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
        give_the_word(&mut world, &[0]);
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
        if is_empty {
            give_the_word(&mut world, &[1]);
        }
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
    give_the_word(&mut world, &[1]);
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
    give_the_word(&mut world, &[1]);
    assert_serves(&mut world, 2);
}

/// Nodes 0, 1 and 2 admit node 4 again while node 3 is away. Then two of them have old disks, and the third none.
#[test]
fn five_voters_bear_two_old_disks_beside_a_lost_one() {
    let mut silent_runs = 0;
    for (is_empty, seed) in (1..=8).map(|seed| (false, seed)).chain([(true, 1)]) {
        let (mut world, a, _) = stage_with_seed(Setup::new(5, 2, 5), seed);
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
        // A damaged replica says nothing while a peer that might mend it is away, unless it knows of nothing that it lacks.
        let misses_nothing = world.replicas()[&GroupId::Root]
            .iter()
            .any(|(node, it)| *node == 2 && it.repair == Some(Default::default()));
        assert_eq!(
            world.awaited(),
            if is_empty || misses_nothing { &[2, 4][..] } else { &[4] },
            "{}",
            world.describe()
        );
        silent_runs += u32::from(world.awaited() == [4]);
        world.start(4);
        give_the_word(&mut world, &[2]);
        assert_serves(&mut world, 2);
    }
    assert!(silent_runs > 0, "the damaged replica spoke in every run");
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
    give_the_word(&mut world, &[3, 4]);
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
    give_the_word(&mut world, &[0]);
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
    give_the_word(&mut world, &[0]);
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
    spoil_the_checkpoints(&mut world, 0);
    put_disk(&mut world, 1, MemoryDisk::new(1));
    start_all(&mut world, 0..3);
    give_the_word(&mut world, &[1]);
    assert_serves(&mut world, 1);
}

/// All of them, since a file's name does not tell its group, or whether it is still in use.
fn spoil_the_checkpoints(world: &mut World, node: NodeId) {
    let disk = world.disk(node);
    let mut files = disk.list().unwrap();
    files.retain(|(name, _)| name.starts_with("checkpoint"));
    assert!(!files.is_empty());
    files.iter().for_each(|(name, _)| disk.tamper(name, |bytes| bytes.fill(7)));
}

/// The disk refuses every block that it has, until that is written again.
pub fn make_unreadable(world: &mut World, node: NodeId) {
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
fn the_word_on_one_node_does_not_cover_another_that_is_empty() {
    let (mut world, ..) = stage_with(Setup::new(5, 2, 5));
    lose_all_power(&mut world);
    put_disk(&mut world, 3, MemoryDisk::new(1));
    start_all(&mut world, 0..4);
    world.run_for(SECOND);
    assert!(!world.give_up(&[4], 5 * SECOND));
    assert_blocked(&mut world);
    world.start(4);
    give_the_word(&mut world, &[3]);
    await_whole(&mut world);
}

/// Only node 2 could mend the other two, so the word on it would end no wait.
#[test]
fn a_dark_node_beside_two_unreadable_disks_is_needed_and_not_to_be_given_up() {
    let (mut world, _) = stage_three();
    world.run_for(SECOND);
    lose_all_power(&mut world);
    (0..2).for_each(|node| make_unreadable(&mut world, node));
    start_all(&mut world, 0..2);
    assert_blocked(&mut world);
    assert_eq!((world.awaited(), world.waits().missing), (vec![], [2].into()), "{}", world.describe());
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

/// X is 2 on nodes 0 and 2. All lose power, and node 0 comes back with a disk from before if `is_old`. Returns node 2's disk.
fn stage_a_write_that_node_1_lacks(is_old: bool) -> (World, MemoryDisk) {
    let (mut world, a) = stage_three();
    let old = world.drive(0).disk.copy();
    world.kill(Peer::Node(1), Death::PowerLoss);
    write(&mut world, a, X, 2);
    world.run_for(SECOND);
    lose_all_power(&mut world);
    if is_old {
        put_disk(&mut world, 0, old);
    }
    let real = world.drive(2).disk.copy();
    (world, real)
}

#[test]
pub fn an_old_disk_and_one_that_was_behind_do_not_go_on_beside_a_lost_one() {
    for is_empty in [true, false] {
        let (mut world, real) = stage_a_write_that_node_1_lacks(true);
        match is_empty {
            true => put_disk(&mut world, 2, MemoryDisk::new(1)),
            false => make_unreadable(&mut world, 2),
        }
        start_all(&mut world, 0..3);
        assert_blocked(&mut world);
        assert_eq!(world.awaited(), [2]);
        put_disk(&mut world, 2, real);
        world.start(2);
        assert_serves(&mut world, 2);
    }
}

/// They cannot tell this from the case above.
#[test]
fn two_good_disks_go_on_beside_an_empty_one_on_the_operators_word() {
    let (mut world, _) = stage_a_write_that_node_1_lacks(false);
    put_disk(&mut world, 2, MemoryDisk::new(1));
    start_all(&mut world, 0..3);
    assert_waits_for_the_word(&mut world, &[2]);
    assert_serves(&mut world, 2);
    await_whole(&mut world);
}

/// Node 2 is away, and then node 0 comes back empty. Node 1 has kept running, but may have been replaced while it was cut off.
#[test]
fn a_replica_that_kept_running_goes_on_beside_an_empty_disk_and_a_restart_on_the_operators_word() {
    for death in [Death::Killed, Death::PowerLoss] {
        let (mut world, a) = stage_three();
        world.kill(Peer::Node(2), death);
        world.run_for(A_FEW_SECONDS);
        write(&mut world, a, X, 2);
        world.run_for(SECOND);
        put_disk(&mut world, 0, MemoryDisk::new(1));
        world.start(0);
        assert_blocked(&mut world);
        world.start(2);
        assert_waits_for_the_word(&mut world, &[0]);
        assert_serves(&mut world, 2);
    }
}

/// Node 1 keeps running, cut off. The other two acknowledge a write, and then one comes back empty and one with an old disk.
#[test]
fn a_replica_that_was_cut_off_vouches_for_nothing() {
    let (mut world, a) = stage_three();
    let old = world.drive(2).disk.copy();
    let links = world.isolate(&[Peer::Node(1)]);
    world.run_for(A_FEW_SECONDS);
    write(&mut world, a, X, 2);
    let real = world.drive(0).disk.copy();
    put_disk(&mut world, 0, MemoryDisk::new(1));
    put_disk(&mut world, 2, old);
    start_all(&mut world, [0, 2]);
    world.mend(&links);
    assert_blocked(&mut world);
    put_disk(&mut world, 0, real);
    world.start(0);
    assert_serves(&mut world, 2);
}

/// Node 2's volume did not mount, twice. The word about the first time is held up until the second.
#[test]
fn the_word_on_a_running_node_names_one_process() {
    let (mut world, real) = stage_a_write_that_node_1_lacks(true);
    put_disk(&mut world, 2, MemoryDisk::new(1));
    start_all(&mut world, 0..3);
    world.run_for(SECOND);
    let word = world.word_on(&[2]);
    restart(&mut world, 2);
    world.tell_word(&word);
    assert_blocked(&mut world);
    put_disk(&mut world, 2, real);
    world.start(2);
    assert_serves(&mut world, 2);
}

#[test]
fn a_pair_goes_on_from_one_restarted_disk_only_on_the_operators_word() {
    let (mut world, a, _) = stage_with(Setup::new(2, 2, 2));
    write(&mut world, a, X, 1);
    lose_all_power(&mut world);
    world.start(0);
    assert_blocked(&mut world);
    assert_eq!((world.awaited(), world.waits().missing), (vec![], [1].into()));
    put_disk(&mut world, 1, MemoryDisk::new(1));
    world.start(1);
    assert_waits_for_the_word(&mut world, &[1]);
    assert_serves(&mut world, 1);
}

/// Node 2 votes at each founding, and hears of no entry before the power fails. No disk has lost anything.
#[test]
fn a_founder_that_missed_the_first_entry_is_no_empty_disk() {
    let mut world = World::new(Setup::new(3, 2, 3), 1);
    world.intercept(|envelope| {
        envelope.to == Peer::Node(2)
            && matches!(&envelope.message, Message::Replica(it) if matches!(it.body, ReplicaBody::Raft(_)))
    });
    assert!(world.run_until(20 * SECOND, is_led), "{}", world.describe());
    let peer = world.attach();
    write(&mut world, peer, X, 1);
    lose_all_power(&mut world);
    world.stop_intercepting();
    start_all(&mut world, 0..3);
    assert_serves(&mut world, 1);
}

/// The root is on nodes 0, 1 and 2 of four. X is 1.
fn stage_four() -> (World, Peer) {
    let mut setup = Setup::new(4, 2, 3);
    setup.layout.timing.repair_ms = 2000;
    let (mut world, a, _) = stage_with(setup);
    assert_eq!(world.view().unwrap().root.members, [0, 1, 2]);
    write(&mut world, a, X, 1);
    world.run_for(SECOND);
    (world, a)
}

fn await_rebuilt_without(world: &mut World, dead: NodeId) {
    let is_rebuilt = |world: &World| {
        world.is_whole() && world.view().unwrap().groups().all(|(_, it)| !it.members.contains(&dead))
    };
    assert!(world.run_until(60 * SECOND, is_rebuilt), "{}", world.describe());
}

/// Node 2 dies, and its replicas are rebuilt on node 3. Then the former three return, two of them with disks from before.
#[test]
pub fn former_members_with_old_disks_wait_for_the_other_nodes() {
    let (mut world, a) = stage_four();
    let old = [0, 1].map(|node| (node, world.drive(node).disk.copy()));
    world.kill(Peer::Node(2), Death::PowerLoss);
    await_rebuilt_without(&mut world, 2);
    write(&mut world, a, X, 2);
    write(&mut world, a, Y, 2);
    world.run_for(SECOND);

    lose_all_power(&mut world);
    old.into_iter().for_each(|(node, disk)| put_disk(&mut world, node, disk));
    start_all(&mut world, 0..3);
    assert_blocked(&mut world);
    assert_eq!(world.awaited(), [3]);
    world.start(3);
    // Home 1 has had two bad disks, and stays blocked.
    let peer = world.attach();
    assert_eq!(read(&mut world, peer, [X]), Ok([2]));
    assert_ne!(read(&mut world, peer, [Y]), Ok([0]));
}

/// They cannot tell this from the case above.
#[test]
fn the_root_goes_on_without_half_of_the_other_nodes_on_the_operators_word() {
    let (mut world, _) = stage_four();
    world.kill(Peer::Node(3), Death::PowerLoss);
    await_rebuilt_without(&mut world, 3);
    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    assert_waits_for_the_word(&mut world, &[3]);
    assert_serves(&mut world, 1);
}

/// Node 3 has taken node 2's place in the root. Node 2's files are damaged, and mending them gives it the members' log.
#[test]
fn a_former_member_with_the_same_log_does_not_hide_whom_the_root_waits_for() {
    let (mut world, a) = stage_four();
    // So that the checkpoint frees the file with the root's first entries, or node 2 would mend itself from those.
    (0..20).for_each(|_| write(&mut world, a, X, 1));
    world.ask_for_checkpoint(2, GroupId::Root);
    world.run_for(SECOND);
    resize(&mut world, 0, &[2]);
    assert!(world.run_until(20 * SECOND, |world| world.view().unwrap().root.members == [0, 1, 3]));
    world.run_for(SECOND);
    // So that their disks show all that is committed.
    (0..2).for_each(|node| world.ask_for_checkpoint(node, GroupId::Root));
    world.run_for(SECOND);
    lose_all_power(&mut world);
    spoil_the_checkpoints(&mut world, 2);
    put_disk(&mut world, 3, MemoryDisk::new(1));
    start_all(&mut world, 0..4);
    assert_blocked(&mut world);
    let logs = Vec::from_iter(world.replicas()[&GroupId::Root].iter().map(|(_, it)| (it.last, it.applied)));
    assert_eq!(logs.iter().max(), Some(&logs[2]), "{}", world.describe());
    give_the_word(&mut world, &[3]);
    assert_serves(&mut world, 1);
}

/// The root's three nodes are removed. Later they all start with disks from before, and cannot reach the cluster.
#[test]
fn removed_nodes_with_old_disks_make_no_second_root() {
    let (mut world, a, _) = stage_with(Setup::new(6, 2, 3).on_machines(3));
    write(&mut world, a, X, 1);
    world.run_for(SECOND);
    let old = [0, 1, 2].map(|node| (node, world.drive(node).disk.copy()));
    resize(&mut world, 0, &[0, 1, 2]);
    await_removal(&mut world, &[0, 1, 2]);
    write(&mut world, a, X, 2);

    lose_all_power(&mut world);
    old.into_iter().for_each(|(node, disk)| put_disk(&mut world, node, disk));
    start_all(&mut world, 0..3);
    assert_blocked(&mut world);
    start_all(&mut world, 3..6);
    assert_serves(&mut world, 2);
}

/// The root grows from three to five while node 2 sleeps. Then nodes 0 and 1 come back with disks from before.
#[test]
fn two_old_disks_and_one_that_slept_through_a_growth_wait_for_the_newcomers() {
    let (mut world, _) = stage_three();
    world.run_for(SECOND);
    let old = [0, 1].map(|node| (node, world.drive(node).disk.copy()));
    resize(&mut world, 2, &[]);
    let has_noted = |world: &World| (0..3).all(|node| world.note(node).added.len() == 2);
    assert!(world.run_until(SECOND, has_noted));
    let notes = [0, 1].map(|node| world.note(node).clone());
    assert!(notes.iter().all(|note| note.root_members.is_empty()));
    world.kill(Peer::Node(2), Death::PowerLoss);
    let has_grown = |world: &World| world.replicas()[&GroupId::Root][0].1.members.voters.len() == 5;
    assert!(world.run_until(20 * SECOND, has_grown), "{}", world.describe());
    let joined = world.attach();
    world.perform(joined, async |program| holdfast_sim::load::join(&program).await);
    world.run_for(SECOND);
    let next_epoch = world.view().unwrap().next_epoch;

    lose_all_power(&mut world);
    for ((node, disk), note) in old.into_iter().zip(notes) {
        put_disk(&mut world, node, disk);
        world.set_note(node, note);
    }
    start_all(&mut world, 0..3);
    assert_blocked(&mut world);
    assert_eq!(world.awaited(), [3, 4]);
    start_all(&mut world, 3..5);
    assert_serves(&mut world, 1);
    world.run_for(SECOND);
    assert!(world.view().unwrap().next_epoch > next_epoch, "an epoch was given twice");
}

#[test]
fn the_root_needs_no_word_while_most_of_the_other_nodes_answer() {
    let (mut world, a, _) = stage_with(Setup::new(8, 2, 3));
    write(&mut world, a, X, 1);
    assert!(world.view().unwrap().groups().all(|(_, it)| !it.members.contains(&7)));
    lose_all_power(&mut world);
    start_all(&mut world, 0..7);
    assert_serves(&mut world, 1);
}

/// A vote would end their admissions, and the election could not be won without node 3.
#[test]
fn members_that_kept_running_outlast_an_outage_beside_a_dead_node_that_is_no_member() {
    let (mut world, _) = stage_four();
    world.kill(Peer::Node(3), Death::PowerLoss);
    await_rebuilt_without(&mut world, 3);
    let links = [0, 1].map(|node| world.isolate(&[Peer::Node(node)]));
    restart(&mut world, 2);
    world.run_for(12 * SECOND);
    // The two that count are the last to meet.
    let (between, rest): (Vec<_>, Vec<_>) =
        links.concat().into_iter().partition(|&(from, to)| from != Peer::Node(2) && to != Peer::Node(2));
    world.mend(&rest);
    world.run_for(SECOND);
    world.mend(&between);
    assert_serves(&mut world, 1);
}

/// A node is added, and all lose power before the `deaf` ones have noted it.
fn stage_an_unheard_newcomer(mut world: World, deaf: &'static [NodeId]) -> World {
    let nodes = world.nodes().len();
    let is_view = |it: &Envelope| matches!(it.message, Message::FromRoot(_));
    deaf.iter().for_each(|&node| world.set_note_stuck(node, true));
    world.intercept(move |it| is_view(it) && deaf.iter().any(|&node| it.to == Peer::Node(node)));
    resize(&mut world, 1, &[]);
    assert!(world.run_until(SECOND, |world| world.nodes().len() > nodes));
    world.run_for(100 * MILLI);
    lose_all_power(&mut world);
    world.stop_intercepting();
    deaf.iter().for_each(|&node| world.set_note_stuck(node, false));
    world
}

/// The newcomer, node 3, is the only node that is no member. Node 0 stands, and has to learn where it is.
#[test]
fn the_root_recovers_just_after_a_node_was_added_that_its_candidate_has_not_noted() {
    for cells in [0, 2] {
        let mut setup = Setup::new(3, 2, 3);
        setup.layout.cells = cells;
        let (mut world, a, _) = stage_with(setup);
        write(&mut world, a, X, 1);
        let mut world = stage_an_unheard_newcomer(world, &[0]);
        // So that the newcomer dials nobody.
        world.intercept(|it| it.from == Peer::Node(3) && !matches!(it.message, Message::Replica(_)));
        start_all(&mut world, 0..4);
        let is_root_led = |world: &World| world.leader(GroupId::Root).is_some();
        assert!(world.run_until(5 * SECOND, is_root_led), "{}", world.describe());
        world.stop_intercepting();
        assert_serves(&mut world, 1);
    }
}

/// Only node 3, which is no member, has noted node 4. So only the candidate is told of it.
#[test]
fn the_operator_is_told_of_a_new_node_that_died_before_the_root_recovered() {
    let mut world = stage_an_unheard_newcomer(stage_four().0, &[0, 1, 2]);
    start_all(&mut world, 0..4);
    assert_blocked(&mut world);
    for node in 0..3 {
        let shown = world.node(node).unwrap().status(true).view.unwrap();
        assert_eq!((world.awaited(), shown.nodes.len()), (vec![4], 5));
    }
    assert!(world.give_up(&[4], 5 * SECOND), "{}", world.describe());
    assert_serves(&mut world, 1);
}

#[test]
fn words_on_two_nodes_add_up() {
    let (mut world, a, _) = stage_with(Setup::new(5, 2, 5));
    write(&mut world, a, X, 1);
    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    world.run_for(SECOND);
    assert!(!world.give_up(&[3], 3 * SECOND));
    assert!(world.give_up(&[4], 5 * SECOND));
    world.run_for(SECOND);
    // The homes could not be told without the root.
    assert!(world.awaited().contains(&3));
    assert!(world.give_up(&[3], 5 * SECOND));
    assert_serves(&mut world, 1);
}

/// Of eight nodes, the three that are no members of the root cannot write their notes.
#[test]
fn the_root_promotes_a_learner_only_once_half_of_the_other_nodes_have_noted_it() {
    let mut setup = Setup::new(8, 2, 3);
    setup.layout.timing.repair_ms = 2000;
    let (mut world, ..) = stage_with(setup);
    let voters = |world: &World| world.replicas()[&GroupId::Root][0].1.members.voters.clone();
    let first = voters(&world);
    let others = Vec::from_iter(world.nodes().filter(|node| !first.contains(node)));
    others.iter().for_each(|&node| world.set_note_stuck(node, true));
    world.kill(Peer::Node(first[4]), Death::PowerLoss);
    for &node in &others[..2] {
        world.run_for(10 * SECOND);
        assert_eq!(voters(&world), first);
        world.set_note_stuck(node, false);
    }
    await_rebuilt_without(&mut world, first[4]);
}

#[test]
fn the_operator_is_told_of_dead_nodes_that_keep_the_root_from_being_rebuilt() {
    let mut setup = Setup::new(8, 2, 3);
    setup.layout.timing.repair_ms = 2000;
    let (mut world, ..) = stage_with(setup);
    assert_eq!(world.view().unwrap().root.members, [0, 1, 2, 3, 4]);
    [0, 6, 7].into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(20 * SECOND);
    assert!(!world.whole_groups().contains(&GroupId::Root));
    assert_eq!(world.waits().delaying, [6, 7].into());
    assert!(world.give_up(&[6, 7], 5 * SECOND));
    await_rebuilt_without(&mut world, 0);
}

/// The cluster shrinks to nodes 2 and 3. Node 3, which the cluster file does not name for the root, then loses its disk.
#[test]
fn a_partner_that_has_lost_its_replica_is_probed() {
    let (mut world, a, _) = stage_with(Setup::new(4, 2, 2));
    write(&mut world, a, X, 1);
    resize(&mut world, 0, &[0, 1]);
    await_removal(&mut world, &[0, 1]);
    await_whole(&mut world);
    (0..2).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(2 * SECOND);
    put_disk(&mut world, 3, MemoryDisk::new(1));
    world.run_for(2 * SECOND);
    world.start(3);
    give_the_word(&mut world, &[3]);
    await_whole(&mut world);
    assert_serves(&mut world, 1);
}

/// Only the root's log knows that node 0 was given up, since all the others have restarted again.
#[test]
fn a_process_that_was_given_up_ends_though_the_root_has_no_leader() {
    let (mut world, _) = stage_three();
    world.pause(Peer::Node(0));
    (1..3).for_each(|node| restart(&mut world, node));
    world.run_for(SECOND);
    assert!(world.give_up(&[0], 5 * SECOND));
    world.run_for(SECOND);
    (1..3).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    start_all(&mut world, 1..3);
    world.run_for(SECOND);
    world.resume(Peer::Node(0));
    assert!(world.run_until(5 * SECOND, |world| !world.is_up(Peer::Node(0))), "{}", world.describe());
    assert_waits_for_the_word(&mut world, &[0]);
    assert_serves(&mut world, 1);
}

/// Node 0 is only cut off when it is given up and replaced. Then node 1 loses its disk, and finds itself beside node 0.
#[test]
fn a_node_that_was_given_up_and_never_stopped_makes_no_second_root_with_an_empty_one() {
    for death in [Death::PowerLoss, Death::Killed] {
        let (mut world, a) = stage_three();
        world.kill(Peer::Node(2), death);
        world.run_for(A_FEW_SECONDS);
        world.pause(Peer::Node(0));
        let _ = world.isolate(&[Peer::Node(0)]);
        world.start(2);
        world.run_for(SECOND);
        assert!(world.give_up(&[0], 5 * SECOND));
        world.run_for(SECOND);
        write(&mut world, a, X, 2);

        world.kill(Peer::Node(2), Death::PowerLoss);
        put_disk(&mut world, 1, MemoryDisk::new(1));
        world.start(1);
        world.mend(&[(Peer::Node(0), Peer::Node(1)), (Peer::Node(1), Peer::Node(0))]);
        world.resume(Peer::Node(0));
        assert_blocked(&mut world);
    }
}

/// What becomes of node 1's disk while node 0 sleeps.
#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Emptied,
    /// It is as it was when node 0 fell asleep.
    Old,
    /// Only the directory is emptied, or goes back, and the marker beside the cluster file stays.
    DirectoryEmptied,
    DirectoryOld,
}

/// What node 0 makes of its sleep.
#[derive(Clone, Copy, PartialEq)]
enum Sleep {
    Noticed,
    /// Its clock stands still. If nothing is to happen meanwhile, it does not sleep at all.
    Unnoticed,
}

/// Node 0 sleeps while the other nodes restart. If it `is_replaced` meanwhile, node 1 and the successor make X 2 first. The third node,
/// if there is one, was killed earlier, and is given up for that. Nobody reaches the successor afterwards.
///
/// Either way the nodes that are left have the same disks and memories, and node 0's clock shows the same.
fn node_0_sleeps(nodes: u32, loss: Loss, sleep: Sleep, is_replaced: bool) -> World {
    node_0_sleeps_and_is_alone_for(SECOND, nodes, loss, sleep, is_replaced)
}

/// The others start so long after it has woken. For the first half second it takes itself for the leader.
fn node_0_sleeps_and_is_alone_for(
    alone: Micros,
    nodes: u32,
    loss: Loss,
    sleep: Sleep,
    is_replaced: bool,
) -> World {
    let (mut world, a, _) = stage_with(Setup::new(nodes, 2, nodes));
    write(&mut world, a, X, 1);
    (2..nodes).for_each(|node| world.kill(Peer::Node(node), Death::Killed));
    world.run_for(A_FEW_SECONDS);
    let is_emptied = matches!(loss, Loss::Emptied | Loss::DirectoryEmptied);
    let disk = if is_emptied { MemoryDisk::new(1) } else { world.drive(1).disk.copy() };
    let copy = world.drive(0).disk.copy();
    world.replace_hung(0, copy);
    let hung_at = world.now();
    if is_replaced {
        world.start(0);
        if nodes > 2 {
            give_the_word(&mut world, &[2]);
        }
        assert_serves(&mut world, 1);
        write(&mut world, a, X, 2);
    }
    if is_replaced || sleep == Sleep::Noticed {
        world.run_for(hung_at + 4 * A_FEW_SECONDS - world.now());
    }
    let mut marker = Note::default();
    if matches!(loss, Loss::DirectoryEmptied | Loss::DirectoryOld) {
        marker.learn_from(world.note(1));
    }
    put_disk(&mut world, 1, disk);
    world.set_note(1, marker);
    wake_the_twin(&mut world, (sleep == Sleep::Unnoticed).then_some(hung_at), alone, 1..nodes);
    world
}

const SLEEPS: [Sleep; 2] = [Sleep::Noticed, Sleep::Unnoticed];

/// The other run of the two pairs below, in which no disk is bad at all.
#[test]
fn a_node_that_only_slept_goes_on_with_those_that_restarted_meanwhile() {
    for (nodes, sleep) in [2, 3].into_iter().flat_map(|nodes| SLEEPS.map(|it| (nodes, it))) {
        assert_eq!(read_anew(&mut node_0_sleeps(nodes, Loss::Old, sleep, false)), Ok([1]));
    }
}

#[test]
fn a_woken_twin_and_an_old_machine_in_a_pair_give_no_stale_answer() {
    for sleep in SLEEPS {
        let read = read_anew(&mut node_0_sleeps(2, Loss::Old, sleep, true));
        known_issue("twin-in-a-pair", STALE, || assert_ne!(read, Ok([1]), "{STALE}"));
    }
}

#[test]
fn a_woken_twin_an_old_machine_and_a_given_up_one_that_returns_give_no_stale_answer() {
    for sleep in SLEEPS {
        let read = read_anew(&mut node_0_sleeps(3, Loss::Old, sleep, true));
        known_issue("twin-beside-old-disks", STALE, || assert_ne!(read, Ok([1]), "{STALE}"));
    }
}

#[test]
fn a_twin_does_not_vouch_beside_an_empty_disk() {
    for (nodes, sleep) in [2, 3].into_iter().flat_map(|nodes| SLEEPS.map(|it| (nodes, it))) {
        let mut world = node_0_sleeps(nodes, Loss::Emptied, sleep, true);
        assert_ne!(read_anew(&mut world), Ok([1]), "{STALE}");
        assert_blocked(&mut world);
        // The successor has the write, and has hung meanwhile in its turn.
        world.swap_twins(0);
        give_the_word(&mut world, &[1]);
        assert_serves(&mut world, 2);
    }
}

/// It cannot tell this from the case above.
#[test]
fn a_node_that_has_slept_goes_on_beside_an_empty_disk_on_the_operators_word() {
    for (nodes, sleep) in [2, 3].into_iter().flat_map(|nodes| SLEEPS.map(|it| (nodes, it))) {
        let mut world = node_0_sleeps(nodes, Loss::Emptied, sleep, false);
        assert_waits_for_the_word(&mut world, &[1]);
        assert_serves(&mut world, 1);
    }
}

/// X is 1 if node 0 was not replaced. An empty directory takes the operator's word.
#[track_caller]
fn assert_goes_on(mut world: World, loss: Loss) {
    if loss == Loss::DirectoryEmptied {
        give_the_word(&mut world, &[1]);
    }
    assert_eq!(read_anew(&mut world), Ok([1]));
}

#[test]
fn a_marker_that_has_outlasted_its_directory_exposes_a_twin() {
    for nodes in [2, 3] {
        for loss in [Loss::DirectoryEmptied, Loss::DirectoryOld] {
            assert_goes_on(node_0_sleeps(nodes, loss, Sleep::Unnoticed, false), loss);
            let mut world = node_0_sleeps(nodes, loss, Sleep::Unnoticed, true);
            assert_ne!(read_anew(&mut world), Ok([1]), "{STALE}");
            world.swap_twins(0);
            assert!(world.await_whole_giving_up(20 * SECOND, |node| node == 1), "{}", world.describe());
            assert_serves(&mut world, 2);
        }
    }
}

/// It gives node 1 its own old view, which must not wipe out what the marker knew.
#[test]
fn a_twin_that_still_takes_itself_for_the_leader_is_exposed_by_a_marker() {
    for nodes in [2, 3] {
        for loss in [Loss::DirectoryEmptied, Loss::DirectoryOld] {
            for sleep in [Sleep::Unnoticed, Sleep::Noticed] {
                let mut world = node_0_sleeps_and_is_alone_for(0, nodes, loss, sleep, true);
                assert_ne!(read_anew(&mut world), Ok([1]), "{STALE}");
            }
            assert_goes_on(node_0_sleeps_and_is_alone_for(0, nodes, loss, Sleep::Unnoticed, false), loss);
        }
    }
}

#[test]
fn a_twin_that_has_slept_and_still_takes_itself_for_the_leader_does_not_vouch() {
    for nodes in [2, 3] {
        let mut world = node_0_sleeps_and_is_alone_for(0, nodes, Loss::Emptied, Sleep::Noticed, true);
        assert_ne!(read_anew(&mut world), Ok([1]), "{STALE}");
    }
}

/// Their markers know of a later start, and must not hold them up, then or at the next restart.
#[test]
fn directories_that_are_all_put_back_on_purpose_go_on() {
    let (mut world, a, _) = stage_with(Setup::new(2, 2, 2));
    write(&mut world, a, X, 1);
    world.run_for(SECOND);
    let old = [0, 1].map(|node| (node, world.drive(node).disk.copy()));
    for _ in 0..5 {
        restart(&mut world, 1);
        world.run_for(SECOND);
    }
    world.peers().into_iter().for_each(|peer| world.kill(peer, Death::Killed));
    world.run_for(SECOND);
    world.forget_the_past();
    old.into_iter().for_each(|(node, disk)| world.drive(node).disk = disk);
    start_all(&mut world, 0..2);
    assert_serves(&mut world, 1);
    restart(&mut world, 1);
    assert_serves(&mut world, 1);
}

#[test]
fn a_pair_refills_an_empty_disk_on_the_operators_word() {
    let (mut world, a, _) = stage_with(Setup::new(2, 2, 2));
    write(&mut world, a, X, 1);
    world.pause(Peer::Node(0));
    world.run_for(A_FEW_SECONDS);
    world.resume(Peer::Node(0));
    world.run_for(A_FEW_SECONDS);
    put_disk(&mut world, 1, MemoryDisk::new(1));
    world.start(1);
    assert_waits_for_the_word(&mut world, &[1]);
    assert_serves(&mut world, 1);
}

/// Node 0 hangs. Node 2 votes in the next election, and dies before it has an entry of the winner's. If node 0 `is_replaced`, that election
/// admits the successor, and X becomes 2. Later node 0 wakes beside node 2 and an old disk of node 1's.
fn node_0_hangs_and_node_2_only_votes(is_replaced: bool, hears_the_view: bool) -> World {
    let (mut world, a) = stage_three();
    world.run_for(SECOND);
    let old = world.drive(1).disk.copy();
    let copy = world.drive(0).disk.copy();
    world.replace_hung(0, copy);
    world.intercept(move |envelope| {
        let is_withheld = match &envelope.message {
            Message::Replica(it) => {
                matches!(&it.body, ReplicaBody::Raft(raft) if !raft_kind(raft).contains("vote"))
            }
            message => matches!(message, Message::FromRoot(_)) && !hears_the_view,
        };
        // Or node 2 might be the winner.
        let stands = matches!(&envelope.message, Message::Replica(it)
            if matches!(&it.body, ReplicaBody::Raft(raft) if raft_kind(raft) == "ask-pre-vote"));
        (envelope.to == Peer::Node(2) && is_withheld) || (envelope.from == Peer::Node(2) && stands)
    });
    if is_replaced {
        restart(&mut world, 1);
        world.start(0);
    }
    world.run_for(3 * SECOND);
    if is_replaced {
        write(&mut world, a, X, 2);
    }
    let (_, behind) = world.replicas().remove(&GroupId::Root).unwrap().pop().unwrap();
    assert!(behind.term > behind.last.term, "{}", world.describe());
    world.kill(Peer::Node(2), Death::PowerLoss);
    world.stop_intercepting();
    put_disk(&mut world, 1, old);
    wake_the_twin(&mut world, None, SECOND, 1..3);
    world
}

/// Node 2 has voted for node 1, whose disk has forgotten that it stood. They cannot tell this from the case below.
#[test]
fn a_node_that_only_slept_goes_on_with_an_old_disk_and_one_that_was_behind() {
    let mut world = node_0_hangs_and_node_2_only_votes(false, false);
    give_the_word(&mut world, &[1]);
    assert_eq!(read_anew(&mut world), Ok([1]));
}

#[test]
fn a_woken_twin_an_old_disk_and_one_that_was_behind_give_no_stale_answer() {
    assert_ne!(read_anew(&mut node_0_hangs_and_node_2_only_votes(true, false)), Ok([1]), "{STALE}");
}

#[test]
fn a_member_that_has_heard_of_the_successor_only_from_the_view_exposes_a_twin() {
    assert_ne!(read_anew(&mut node_0_hangs_and_node_2_only_votes(true, true)), Ok([1]), "{STALE}");
}

/// The same beside an empty disk, if node 2 has kept running. Its vote has let the others go on without it.
#[test]
fn a_replica_that_has_voted_among_other_processes_does_not_vouch_beside_an_empty_disk() {
    let (mut world, a) = stage_three();
    let copy = world.drive(0).disk.copy();
    world.replace_hung(0, copy);
    let is_of_raft = |envelope: &Envelope| matches!(&envelope.message, Message::Replica(it) if matches!(it.body, ReplicaBody::Raft(_)));
    let is_from_root = |envelope: &Envelope| matches!(envelope.message, Message::FromRoot(_));
    world.intercept(move |it| it.to == Peer::Node(2) && (is_of_raft(it) || is_from_root(it)));
    restart(&mut world, 1);
    world.start(0);
    world.run_for(3 * SECOND);
    world.perform(a, async |program| holdfast_sim::load::join(&program).await);
    let term = world.replicas()[&GroupId::Root][1].1.term;
    assert!(world.leader(GroupId::Root).is_some_and(|leader| leader != 2), "{}", world.describe());

    world.computes().into_iter().for_each(|peer| world.kill(peer, Death::Killed));
    put_disk(&mut world, 1, MemoryDisk::new(1));
    world.swap_twins(0);
    world.stop_intercepting();
    world.start(1);
    let is_led_anew =
        |world: &World| world.replicas()[&GroupId::Root].iter().any(|(_, it)| it.last.term > term);
    assert!(!world.run_until(10 * SECOND, is_led_anew), "{}", world.describe());
    // The twin is doubted too, if node 2 has voted for its successor.
    assert_eq!(world.awaited(), [0, 1]);
}

/// The twin has seen node 2's process die. Node 2 has come back since, by an election of which only node 1's term tells.
#[test]
fn a_voter_without_an_admission_may_have_been_admitted_by_an_election_that_no_log_shows() {
    let (mut world, a) = stage_three();
    world.kill(Peer::Node(2), Death::Killed);
    world.run_for(A_FEW_SECONDS);
    world.kill(Peer::Node(1), Death::Killed);
    let copy = world.drive(0).disk.copy();
    world.replace_hung(0, copy);
    world.intercept(|envelope| {
        envelope.to == Peer::Node(1)
            && match &envelope.message {
                Message::Replica(it) => matches!(it.body, ReplicaBody::Raft(_)),
                message => matches!(message, Message::FromRoot(_)),
            }
    });
    start_all(&mut world, 0..3);
    world.run_for(3 * SECOND);
    world.perform(a, async |program| holdfast_sim::load::join(&program).await);
    let term = world.replicas()[&GroupId::Root][2].1.term;
    assert!(world.leader(GroupId::Root).is_some_and(|leader| leader != 1), "{}", world.describe());

    world.computes().into_iter().for_each(|peer| world.kill(peer, Death::Killed));
    put_disk(&mut world, 2, MemoryDisk::new(1));
    world.swap_twins(0);
    world.stop_intercepting();
    world.start(2);
    let is_led_anew =
        |world: &World| world.replicas()[&GroupId::Root].iter().any(|(_, it)| it.last.term > term);
    assert!(!world.run_until(10 * SECOND, is_led_anew), "{}", world.describe());
    assert_eq!(world.awaited(), [0, 2]);
}

/// Nobody reaches node 0's successor from now on. The twin's clock may have stood still since `stopped_at`.
fn wake_the_twin(world: &mut World, stopped_at: Option<Micros>, alone: Micros, others: Range<NodeId>) {
    world.computes().into_iter().for_each(|peer| world.kill(peer, Death::Killed));
    world.forget_the_past();
    world.swap_twins(0);
    stopped_at.into_iter().for_each(|at| world.thaw(Peer::Node(0), at));
    world.run_for(alone);
    start_all(world, others);
    world.run_for(A_FEW_SECONDS);
}

fn read_anew(world: &mut World) -> Result<[u64; 1], Failure> {
    let peer = world.attach();
    read(world, peer, [X])
}

/// For some seconds a firewall rejects whatever goes between node 2 and the others. X is 2. Returns the links, which are still cut.
fn stage_a_rejected_node() -> (World, Vec<(Peer, Peer)>) {
    let (mut world, a) = stage_three();
    let links = world.isolate(&[Peer::Node(2)]);
    for _ in 0..50 {
        (0..2).for_each(|node| world.reset(Peer::Node(node), Peer::Node(2)));
        world.run_for(A_FEW_SECONDS / 50);
    }
    write(&mut world, a, X, 2);
    let replicas = &world.replicas()[&GroupId::Home(0)];
    assert!(replicas[2].1.last < replicas[0].1.last, "node 2 has missed the write");
    (world, links)
}

#[test]
fn a_member_that_a_firewall_rejected_catches_up() {
    let (mut world, links) = stage_a_rejected_node();
    world.mend(&links);
    await_whole(&mut world);
    world.kill(Peer::Node(0), Death::PowerLoss);
    assert_serves(&mut world, 2);
}

/// Node 0 dies before node 2 has caught up. Two of three were up at every moment, and neither has restarted.
#[test]
fn a_member_that_a_firewall_rejected_makes_up_the_quorum() {
    let (mut world, links) = stage_a_rejected_node();
    world.kill(Peer::Node(0), Death::PowerLoss);
    world.mend(&links);
    assert_serves(&mut world, 2);
}

/// To nodes 1 and 2 this is the run above, but node 0 is only cut off. Then node 1 comes back empty, and node 2 with a disk from
/// when it was rejected. Node 0 has kept running, and to it node 2 has only crashed.
#[test]
fn what_a_rejected_member_commits_is_not_lost_to_one_that_kept_running() {
    let (mut world, links) = stage_a_rejected_node();
    world.run_for(SECOND);
    let old = world.drive(2).disk.copy();
    let around_node_0 = world.isolate(&[Peer::Node(0)]);
    world.mend(&links);
    world.run_for(10 * SECOND);
    let writer = world.attach();
    world.cut(&[(writer, Peer::Node(0))]);
    let written = world.perform(writer, async |program| {
        run(&program, Mode::Writing, async |it| it.write(X, &3u64.to_le_bytes())).await
    });
    assert_eq!(written, Ok(()));
    let real = world.drive(1).disk.copy();

    world.computes().into_iter().for_each(|peer| world.kill(peer, Death::Killed));
    put_disk(&mut world, 1, MemoryDisk::new(1));
    put_disk(&mut world, 2, old);
    // What was sent into the cut is lost with its connections.
    (1..3).for_each(|node| world.reset(Peer::Node(0), Peer::Node(node)));
    world.forget_the_past();
    world.mend(&around_node_0);
    start_all(&mut world, 1..3);
    world.run_for(A_FEW_SECONDS);
    assert_blocked(&mut world);
    put_disk(&mut world, 1, real);
    world.start(1);
    assert_serves(&mut world, 3);
}
