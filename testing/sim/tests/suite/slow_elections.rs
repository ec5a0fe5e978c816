//! Recovery elections whose answers are slow to come.

use holdfast_sim::world::Death;
use holdfast_sim::{MILLI, SECOND, Setup, World};
use holdfast_wire::view::orders::Duty;
use holdfast_wire::{GroupId, Message, Peer};

use crate::stage::*;

fn has_a_root(world: &World) -> bool {
    world.leader(GroupId::Root).is_some()
}

#[test]
fn slow_disks_recover_from_a_power_loss_whether_or_not_they_are_trusted() {
    for (trusts_disks, latency_ms) in [(true, 350), (true, 700), (true, 1_400), (false, 700), (false, 1_400)]
    {
        let (mut world, ..) = stage_with(Setup { trusts_disks, ..Setup::new(3, 2, 3) });
        lose_all_power(&mut world);
        world
            .nodes()
            .for_each(|node| world.drive(node).latency = (latency_ms + 60 * u64::from(node)) * MILLI);
        start_all(&mut world, 0..3);
        let serves = |world: &World| has_a_root(world) && world.leader(GroupId::Home(0)).is_some();
        assert!(
            world.run_until(100 * SECOND, serves),
            "{trusts_disks}, {latency_ms} ms\n{}",
            world.describe()
        );
    }
}

#[test]
fn a_cluster_is_founded_while_its_nodes_stall_in_turn() {
    for nodes in [20, 48] {
        let mut world = World::new(Setup::new(nodes, 1, 3), 1);
        let outsider = |nth: u32| Peer::Node(5 + nth % (nodes - 5));
        (0..2).for_each(|nth| world.pause(outsider(nth)));
        let is_founded = (0..40).any(|nth| {
            let is_founded = world.run_until(700 * MILLI, has_a_root);
            world.pause(outsider(nth + 2));
            world.resume(outsider(nth));
            is_founded
        });
        assert!(is_founded, "{nodes} nodes");
    }
}

#[test]
fn many_nodes_that_wait_for_the_root_ask_ever_more_seldom() {
    let mut world = World::new(Setup::new(48, 1, 3), 1);
    world.kill(Peer::Node(1), Death::PowerLoss);
    world.run_for(10 * SECOND);
    world.intercept(|it| it.to == Peer::Node(0) && matches!(it.message, Message::ToRoot(_)));
    world.run_for(4 * SECOND);
    assert!(!has_a_root(&world));
    let messages = world.stop_intercepting().len();
    assert!(messages < 4 * 48, "{messages} messages in 4 s");
    world.start(1);
    assert!(world.run_until(5 * SECOND, World::is_whole), "{}", world.describe());
}

#[test]
fn no_turn_to_restart_is_taken_back_because_its_hand_over_is_slow() {
    let (mut world, ..) = stage_with(Setup::new(3, 3, 3));
    world.run_for(3 * SECOND);
    world.nodes().for_each(|node| world.drive(node).latency = 400 * MILLI);
    let view = world.view().unwrap().clone();
    world.order_restart(&view);
    for node in world.nodes() {
        let duty = |world: &World| world.view().map(|view| view.duty(node));
        assert!(world.run_until(60 * SECOND, |world| duty(world) == Some(Duty::Resting)));
        assert!(world.run_until(60 * SECOND, |world| duty(world).is_some_and(|it| it != Duty::Resting)));
        assert_ne!(duty(&world), Some(Duty::DueToRestart));
    }
}

#[test]
fn an_ordinary_election_ends_on_slow_disks() {
    for latency_ms in [800, 1_400] {
        let (mut world, ..) = stage_with(Setup::new(3, 2, 3));
        world.nodes().for_each(|node| world.drive(node).latency = latency_ms * MILLI);
        world.kill(Peer::Node(0), Death::Killed);
        assert!(world.run_until(60 * SECOND, has_a_root), "{latency_ms} ms\n{}", world.describe());
    }
}
