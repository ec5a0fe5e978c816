//! Repairs, restarts and moves that once waited for each other for ever, or left a group open to one machine's loss.

use holdfast_client::{Failure, Mode};
use holdfast_sim::world::{Death, Envelope, World};
use holdfast_sim::{MILLI, SECOND, Setup};
use holdfast_wire::message::RootRequest;
use holdfast_wire::space::{PAGE_BYTES, RUN_BYTES};
use holdfast_wire::view::orders::{Duty, Step};
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::stage::*;

fn quick_to_repair(mut setup: Setup) -> Setup {
    setup.layout.timing.repair_ms = 2_000;
    setup
}

/// Whether the group's leader has three voters, all in step, and no other member.
fn is_rebuilt(world: &World, group: GroupId) -> bool {
    let leader = world.leader(group);
    let replicas = world.replicas().remove(&group).unwrap_or_default();
    replicas
        .iter()
        .any(|(node, it)| Some(*node) == leader && it.in_step.len() == 3 && it.members.all().count() == 3)
}

fn homes(world: &World) -> Vec<(GroupId, Vec<NodeId>)> {
    world.view().unwrap().groups().skip(1).map(|(id, group)| (id, group.members.clone())).collect()
}

#[test]
fn the_root_is_spread_over_added_machines() {
    for (nodes, machines) in [(3, 1), (4, 2)] {
        let (mut world, a, _) = stage_with(Setup::new(nodes, 2, 3).on_machines(machines));
        write(&mut world, a, X, 1);
        resize(&mut world, 3 - machines, &[]);
        world.run_for(20 * SECOND);
        (0..nodes).step_by(machines).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
        assert_eq!(read(&mut world, a, [X, Y]), Ok([1, 0]), "{}", world.describe());
    }
}

/// Three machines have two nodes each, so a replica can move only within its machine. Any machine may hang at any step.
#[test]
fn a_move_within_a_machine_bears_the_loss_of_any_machine() {
    for (group, leaver) in [(GroupId::Root, 2), (GroupId::Home(1), 5), (GroupId::Home(1), 3)] {
        for (steps, machine) in (1..=3).flat_map(|steps| (0..3).map(move |machine| (steps, machine))) {
            let (mut world, a, _) = stage_with(Setup::new(6, 2, 3).on_machines(3));
            write(&mut world, a, Y, 1);
            resize(&mut world, 0, &[leaver]);
            let changed_at =
                |world: &World| world.replicas()[&group].iter().map(|(_, it)| it.members.changed_at).max();
            for _ in 0..steps {
                let before = changed_at(&world);
                assert!(world.run_until(10 * SECOND, |world| changed_at(world) > before));
            }
            [machine, machine + 3].into_iter().for_each(|node| world.pause(Peer::Node(node)));
            let from = world.now();
            let values = read(&mut world, a, [X, Y]);
            let story = format!("{group}, step {steps}, machine {machine}\n{}", world.describe());
            assert_eq!(values, Ok([0, 1]), "{story}");
            write(&mut world, a, Y, 2);
            assert!(world.now() < from + 2 * SECOND, "{story}");
        }
    }
}

#[test]
fn homes_that_have_lost_their_majority_hold_up_no_repair() {
    let (mut world, ..) = stage_with(quick_to_repair(Setup::new(6, 12, 3)));
    let losses = |members: &[NodeId]| members.iter().filter(|node| [1, 2].contains(node)).count();
    let curable: Vec<_> = homes(&world).into_iter().filter(|(_, members)| losses(members) == 1).collect();
    assert!(!curable.is_empty() && homes(&world).iter().any(|(_, members)| losses(members) == 2));
    (1..3).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(SECOND);
    let are_rebuilt = |world: &World| curable.iter().all(|&(home, _)| is_rebuilt(world, home));
    assert!(world.run_until(20 * SECOND, are_rebuilt), "{}", world.describe());
}

#[test]
fn a_node_whose_turn_to_restart_is_stuck_takes_the_replicas_of_a_dead_one() {
    let (mut world, ..) = stage_with(quick_to_repair(Setup::new(4, 8, 3)));
    let view = world.view().unwrap().clone();
    world.order(&view, vec![Step::Assign(3, Duty::DueToRestart)]);
    assert!(world.run_until(10 * SECOND, |world| world.view().unwrap().duty(3) == Duty::Resting));
    world.kill(Peer::Node(1), Death::PowerLoss);
    world.run_for(SECOND);
    let are_rebuilt = |world: &World| homes(world).into_iter().all(|(home, _)| is_rebuilt(world, home));
    assert!(world.run_until(20 * SECOND, are_rebuilt), "{}", world.describe());
}

#[test]
fn a_restart_waits_only_for_the_groups_of_its_own_node() {
    // Home 2 is on nodes 6 to 8, which hold nothing else.
    let (mut world, ..) = stage_with(Setup::new(9, 3, 3));
    (7..9).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(SECOND);
    let before = world.node(0).unwrap().process();
    let view = world.view().unwrap().clone();
    world.order(&view, vec![Step::Assign(0, Duty::DueToRestart), Step::Assign(6, Duty::DueToRestart)]);
    let has_restarted = |world: &World| world.node(0).unwrap().process() != before;
    assert!(world.run_until(10 * SECOND, has_restarted), "{}", world.describe());
    world.run_for(10 * SECOND);
    assert_eq!(world.view().unwrap().duty(6), Duty::DueToRestart);
}

#[test]
fn a_restart_that_never_ends_holds_up_no_spreading() {
    let (mut world, ..) = stage_with(Setup::new(5, 10, 3));
    world.intercept(|it| {
        it.from == Peer::Node(4) && matches!(it.message, Message::ToRoot(RootRequest::Order(_)))
    });
    let view = world.view().unwrap().clone();
    world.order(&view, vec![Step::Assign(4, Duty::DueToRestart)]);
    let is_restarting = |world: &World| matches!(world.view().unwrap().duty(4), Duty::Restarting { .. });
    assert!(world.run_until(10 * SECOND, is_restarting));
    world.kill(Peer::Node(4), Death::PowerLoss);
    resize(&mut world, 1, &[]);
    let has_some = |world: &World| homes(world).iter().any(|(_, members)| members.contains(&5));
    assert!(world.run_until(20 * SECOND, has_some), "{}", world.describe());
}

/// The first choice of heir is up, but no leader reaches it.
#[test]
fn moves_to_a_node_that_their_leaders_cannot_reach_end_elsewhere() {
    let (mut world, ..) = stage_with(quick_to_repair(Setup::new(6, 12, 3)));
    world.intercept(|it| {
        let is_of_a_home = matches!(&it.message, Message::Replica(it) if it.group != GroupId::Root);
        is_of_a_home && [it.from, it.to].contains(&Peer::Node(6))
    });
    resize(&mut world, 1, &[5]);
    await_removal(&mut world, &[5]);
}

/// The root hears nodes 3 and 4, and home 0 does not. They come before node 5 among its choices.
#[test]
fn a_replica_is_not_offered_to_unreachable_nodes_by_turns_while_another_could_take_it() {
    let (mut world, ..) = stage_with(quick_to_repair(Setup::new(6, 2, 3)));
    assert_eq!(world.view().unwrap().homes[0].members, [0, 1, 2]);
    world.intercept(|it| {
        let is_of_the_home = matches!(&it.message, Message::Replica(it) if it.group == GroupId::Home(0));
        is_of_the_home && [3, 4].iter().any(|&node| [it.from, it.to].contains(&Peer::Node(node)))
    });
    world.kill(Peer::Node(2), Death::PowerLoss);
    let is_rebuilt = |world: &World| {
        world.whole_groups().contains(&GroupId::Home(0))
            && world.view().unwrap().homes[0].members.contains(&5)
    };
    assert!(world.run_until(60 * SECOND, is_rebuilt), "{}", world.describe());
}

#[test]
fn a_slot_arrives_though_a_zero_in_another_slot_is_in_doubt() {
    // Home 2 is on nodes 6 to 8. Slot 0 moves from home 0 to home 1, which has Y's slot too.
    let (mut world, a, b) = stage_with(Setup::new(9, 3, 3));
    write(&mut world, a, X, 1);
    write(&mut world, a, 2 * RUN_BYTES, 1);
    (7..9).for_each(|node| world.pause(Peer::Node(node)));
    let outcome = world.perform(a, async |program| {
        let mut attempt = program.begin(Mode::Writing);
        attempt.zero(Y / PAGE_BYTES as u64, 1).unwrap();
        put(&mut attempt, 2 * RUN_BYTES, 2);
        attempt.commit().await
    });
    assert_eq!(outcome, Err(Failure::Unknown));
    for (to, value) in [(1, 2), (0, 3)] {
        let root = Peer::Node(world.leader(GroupId::Root).unwrap());
        let message = Message::ToRoot(RootRequest::MoveSlot { slot: 0, to });
        world.deliver(&Envelope { from: b, to: root, message });
        assert!(world.run_until(5 * SECOND, |world| world.view().unwrap().home_of(0) == to));
        world.run_for(100 * MILLI);
        assert_eq!(read(&mut world, b, [X]), Ok([value - 1]));
        write(&mut world, b, X, value);
    }
    assert_eq!(status_of(&world, 1).prepared, 1);
}

#[test]
fn a_full_disk_is_given_no_replica() {
    let (mut world, ..) = stage_with(Setup::new(7, 14, 3));
    // The node may have spare segments, which are room too. So the disk shrinks until the node finds it full.
    let mut capacity = world.disk(2).used_bytes() + (1 << 10);
    assert!(world.run_until(5 * SECOND, |world| {
        world.disk(2).set_capacity(capacity);
        capacity = capacity.saturating_sub(1 << 10);
        world.node(2).unwrap().status(false).disk_low
    }));
    let homes_given_to_it = |world: &World| {
        Vec::from_iter(world.view().unwrap().homes.iter().map(|home| home.wanted.contains(&2)))
    };
    let before = homes_given_to_it(&world);
    resize(&mut world, 0, &[5]);
    await_removal(&mut world, &[5]);
    assert!(world.node(2).unwrap().status(false).disk_low, "the disk has not stayed full");
    assert!(homes_given_to_it(&world).into_iter().zip(before).all(|(is, was)| was || !is));
}

#[test]
fn moves_to_a_node_whose_disk_hangs_end_elsewhere() {
    let (mut world, ..) = stage_with(quick_to_repair(Setup::new(6, 12, 3)));
    resize(&mut world, 1, &[5]);
    assert!(world.run_until(SECOND, |world| world.nodes().len() == 7));
    world.drive(6).stalled_until = world.now() + 600 * SECOND;
    await_removal(&mut world, &[5]);
}
