//! The operator's orders, at the moments that chance seldom finds.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_server::node::Readiness;
use holdfast_sim::world::Death;
use holdfast_sim::{SECOND, Seen, Setup, World};
use holdfast_storage::MemoryDisk;
use holdfast_wire::view::orders::{Duty, Step};
use holdfast_wire::{GroupId, NodeId, Peer};

use crate::stage::*;

fn count(world: &World, duty: Duty) -> usize {
    world.view().unwrap().duties.values().filter(|&&it| it == duty).count()
}

#[test]
fn founders_that_have_all_left_do_not_start_a_second_root() {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    write(&mut world, a, X, 7);
    write(&mut world, a, Y, 8);
    let view = world.view().unwrap().clone();
    world.order_resize(&view, 3, &[0, 1, 2]);
    assert!(world.run_until(60 * SECOND, |world| count(world, Duty::Removed) == 3), "{}", world.describe());
    world.run_for(2 * SECOND);

    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    world.run_for(5 * SECOND);
    let replicas = world.replicas();
    assert!(
        replicas[&GroupId::Root].iter().all(|(_, it)| !it.standing.is_confirmed()),
        "{}",
        world.describe()
    );

    // The compute node's cluster file lists only the founders.
    start_all(&mut world, 3..6);
    await_whole(&mut world);
    let late = world.attach();
    world.perform(late, async |program| holdfast_sim::load::join(&program).await);
    assert_eq!(read(&mut world, late, [X, Y]), Ok([7, 8]));
}

/// It knows only the other founders, and so does the program.
#[test]
fn a_program_finds_the_cluster_through_a_removed_node_that_has_lost_its_disk() {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    write(&mut world, a, X, 7);
    resize(&mut world, 3, &[0, 1, 2]);
    await_removal(&mut world, &[0, 1, 2]);
    (0..3).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(5 * SECOND);
    world.drive(1).disk = MemoryDisk::new(1);
    world.lose_note(1);
    world.start(1);

    let late = world.attach();
    assert_eq!(read(&mut world, late, [X]), Ok([7]));
}

/// The cluster has grown and shrunk again, and the machines that it has given up are switched off.
#[test]
fn programs_with_the_current_file_wait_for_no_removed_node() {
    let mut setup = Setup::new(6, 2, 3);
    setup.layout.cells = 2;
    let (mut world, ..) = stage_with(setup);
    let added = Vec::from_iter(6..46);
    resize(&mut world, added.len(), &[]);
    assert!(world.run_until(10 * SECOND, |world| world.view().is_some_and(|view| view.nodes.len() == 46)));
    world.run_for(SECOND);
    resize(&mut world, 0, &added);
    await_removal(&mut world, &added);
    added.iter().for_each(|&node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(2 * SECOND);
    world.renew_cluster_file();
    for _ in 0..12 {
        let peer = world.attach();
        assert!(world.run_until(SECOND / 2, |world| world.epoch_of(peer).is_some()), "it has not attached");
    }
}

fn assert_one_away_at_most(world: &World) {
    for (group, replicas) in world.replicas() {
        let members = replicas[0].1.members.voters.len();
        let confirmed = replicas.iter().filter(|(_, it)| it.standing.is_confirmed()).count();
        assert!(confirmed + 1 >= members, "two replicas of {group} are away\n{}", world.describe());
    }
}

#[test]
fn nodes_that_share_no_group_restart_together_after_one_has_come_back() {
    for cells in [0, 8] {
        let mut setup = Setup::new(64, 64, 3);
        setup.layout.cells = cells;
        let (mut world, a, _) = stage_with(setup);
        write(&mut world, a, X, 7);
        let (view, began) = (world.view().unwrap().clone(), world.now());
        world.order_restart(&view);
        let mut waves = BTreeMap::<u64, BTreeSet<_>>::new();
        let is_done = world.run_until(120 * SECOND, |world| {
            assert_one_away_at_most(world);
            for (&node, &duty) in &world.view().unwrap().duties {
                if let Duty::Restarting { since } = duty {
                    waves.entry(since).or_default().insert(node);
                }
            }
            world.coverage[Seen::RestartedInTurn] == 64 && world.view().unwrap().duties.is_empty()
        });
        let sizes: Vec<usize> = waves.values().map(BTreeSet::len).collect();
        println!("{cells} cells: {} ms, waves of {sizes:?}", (world.now() - began) / 1000);
        assert!(
            is_done && sizes.starts_with(&[1, 1]) && sizes.len() <= 20,
            "{sizes:?}\n{}",
            world.describe()
        );
        assert_eq!(read(&mut world, a, [X]), Ok([7]));
    }
}

#[test]
fn a_restart_waits_while_any_replica_is_away() {
    let (mut world, ..) = stage();
    world.kill(Peer::Node(4), Death::PowerLoss);
    let view = world.view().unwrap().clone();
    world.order_restart(&view);
    world.run_for(20 * SECOND);
    assert_eq!((count(&world, Duty::DueToRestart), world.coverage[Seen::RestartedInTurn]), (5, 0));

    world.start(4);
    let is_done = world.run_until(60 * SECOND, |world| {
        assert_one_away_at_most(world);
        world.view().unwrap().duties.is_empty()
    });
    assert!(is_done && world.coverage[Seen::RestartedInTurn] == 5, "{}", world.describe());
}

#[test]
fn the_root_is_repaired_after_the_operator_has_removed_some_founders() {
    let mut setup = Setup::new(8, 2, 3);
    setup.layout.timing.repair_ms = 1_000;
    let (mut world, ..) = stage_with(setup);
    resize(&mut world, 0, &[0, 3]);
    await_removal(&mut world, &[0, 3]);
    world.kill(Peer::Node(1), Death::PowerLoss);
    world.run_for(SECOND);
    await_whole(&mut world);
}

/// Returns a node that holds nothing, and has been down while all the others were replaced.
fn stage_a_forgotten_node(cells: u32) -> (World, NodeId) {
    let mut setup = Setup::new(6, 1, 3);
    setup.layout.cells = cells;
    let (mut world, ..) = stage_with(setup);
    let is_idle = |node: &u32| world.view().unwrap().groups().all(|(_, it)| !it.members.contains(node));
    let idle = world.nodes().find(is_idle).unwrap();
    let others: Vec<_> = world.nodes().filter(|&node| node != idle).collect();
    world.kill(Peer::Node(idle), Death::PowerLoss);
    world.run_for(2 * SECOND);
    resize(&mut world, 5, &others);
    await_removal(&mut world, &others);
    others.iter().for_each(|&node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(2 * SECOND);
    (world, idle)
}

#[track_caller]
fn assert_learns_the_view(world: &mut World, idle: NodeId) {
    world.start(idle);
    assert!(world.run_until(5 * SECOND, |world| world.node(idle).unwrap().view().nodes.len() == 11));
}

#[test]
fn a_node_that_holds_nothing_and_knows_only_nodes_that_have_left_is_called_by_the_root() {
    for cells in [0, 2] {
        let (mut world, idle) = stage_a_forgotten_node(cells);
        assert_learns_the_view(&mut world, idle);
    }
}

/// The call comes through gateways, so the node has neither the leader's address nor a connection from it.
#[test]
fn such_a_node_answers_a_root_that_is_not_its_neighbour() {
    let (mut world, idle) = stage_a_forgotten_node(2);
    let leader = world.leader(GroupId::Root).unwrap();
    world.cut(&[(Peer::Node(leader), Peer::Node(idle))]);
    assert_learns_the_view(&mut world, idle);
}

#[test]
fn a_node_that_becomes_ready_late_restarts_only_if_it_can_still_be_spared() {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 3));
    world.set_readiness(2, Readiness::Refused("its file is damaged".into()));
    let view = world.view().unwrap().clone();
    world.order(&view, vec![Step::Assign(2, Duty::DueToRestart)]);
    world.run_for(6 * SECOND);
    assert!(matches!(world.view().unwrap().duty(2), Duty::Restarting { .. }));
    world.kill(Peer::Node(1), Death::Killed);
    world.run_for(SECOND);
    world.set_readiness(2, Readiness::Ready);
    world.run_for(10 * SECOND);
    assert_eq!(world.coverage[Seen::RestartedInTurn], 0);
    write(&mut world, a, X, 1);

    world.start(1);
    assert!(world.run_until(20 * SECOND, |world| world.view().unwrap().duties.is_empty()));
    assert_eq!(world.coverage[Seen::RestartedInTurn], 1);
}

#[test]
fn a_restart_halts_while_a_node_that_has_had_its_turn_is_down() {
    let mut setup = Setup::new(6, 6, 3);
    setup.layout.timing.repair_ms = 4_000;
    let (mut world, ..) = stage_with(setup);
    let view = world.view().unwrap().clone();
    world.order_restart(&view);
    assert!(world.run_until(5 * SECOND, |world| world.view().unwrap().duties.len() == 6));
    assert!(world.run_until(20 * SECOND, |world| world.view().unwrap().duty(0) == Duty::Serving));
    world.kill(Peer::Node(0), Death::Killed);
    world.run_for(40 * SECOND);
    assert_eq!(world.coverage[Seen::RestartedInTurn], 1);

    resize(&mut world, 0, &[0]);
    assert!(world.run_until(90 * SECOND, |world| world.coverage[Seen::RestartedInTurn] == 6));
}
