//! The real cluster refuses every order to force it on, and so keeps its promises. What is left is read from a salvage.
//!
//! Each of these lost a write or gave a wrong answer while a cluster could be forced on. With six nodes, the root and home 0 are on
//! nodes 0 to 2, and home 1 is on nodes 3 to 5.

use holdfast_client::{Failure, Mode, Try};
use holdfast_sim::world::{Death, Program};
use holdfast_sim::{MILLI, SECOND, Setup, World, load};
use holdfast_storage::MemoryDisk;
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::stage::*;

const HOME_1: GroupId = GroupId::Home(1);

/// [`X`] and [`Y`] are 1, on every replica.
fn stage_nodes(nodes: u32) -> (World, Peer) {
    let (mut world, a, _) = stage_with(Setup::new(nodes, 2, 3).on_machines(3));
    [X, Y].into_iter().for_each(|at| write(&mut world, a, at, 1));
    world.run_for(SECOND);
    (world, a)
}

fn kill(world: &mut World, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
}

fn start_the_rest(world: &mut World) {
    let down = Vec::from_iter(world.nodes().filter(|&node| !world.is_up(Peer::Node(node))));
    start_all(world, down);
    await_whole(world);
}

/// The operator gives the orders to the real nodes, past the command's own refusal.
fn order_in_vain(world: &mut World, groups: &[GroupId]) {
    for &group in groups {
        world.run_for(2 * SECOND);
        world.order_force(group, &Vec::from_iter(world.nodes()));
        world.run_for(2 * SECOND);
        world.assert_nothing_is_forced();
        assert!(world.view().is_none_or(|view| view.forcing.pending.is_empty()), "the root took the order");
    }
}

fn fresh_read(world: &mut World) -> Result<[u64; 2], Failure> {
    let reader = world.attach();
    read(world, reader, [X, Y])
}

/// A new program sets both words. Returns whether that was acknowledged.
fn put_both(world: &mut World, value: u64) -> bool {
    let writer = world.attach();
    let body = async move |attempt: &mut Try<Program>| {
        [X, Y].into_iter().for_each(|at| put(attempt, at, value));
        Ok(())
    };
    let result = world.perform(writer, async move |program| run(&program, Mode::Writing, body).await);
    world.kill(writer, Death::Killed);
    result.is_ok()
}

/// Salvages the nodes that are up, as the guide says, and returns what a backup would hold. Every node is stopped afterwards.
fn salvage(world: &mut World) -> [u64; 2] {
    let left = Vec::from_iter(world.nodes().filter(|&node| world.is_up(Peer::Node(node))));
    let originals = world.originals();
    kill(world, left.clone());
    world.begin_salvage();
    start_all(world, left);
    for group in [GroupId::Root, GroupId::Home(0), HOME_1] {
        world.run_for(3 * SECOND);
        if world.leader(group).is_none() {
            world.force(group);
        }
    }
    world.run_for(2 * SECOND);
    [X, Y].into_iter().for_each(|at| assert_salvage_takes_no_write(world, at));
    let values = fresh_read(world).expect("the salvage serves");
    world.end_salvage(originals);
    values
}

#[test]
fn a_salvage_serves_on_a_crowded_machine() {
    let (mut world, _) = stage_nodes(3);
    crate::restaged::starve_all(&mut world, 200 * MILLI);
    kill(&mut world, 0..2);
    assert_eq!(salvage(&mut world), [1, 1]);
}

#[test]
fn a_write_that_disks_acknowledge_after_a_salvage_without_them_stays() {
    let (mut world, _) = stage_nodes(3);
    kill(&mut world, 0..3);
    world.start(2);
    order_in_vain(&mut world, &[GroupId::Root, GroupId::Home(0), HOME_1]);
    assert_eq!(salvage(&mut world), [1, 1]);

    start_all(&mut world, [0, 1]);
    world.run_for(3 * SECOND);
    let expected = if put_both(&mut world, 2) { 2 } else { 1 };
    start_the_rest(&mut world);
    assert_eq!(fresh_read(&mut world), Ok([expected; 2]));
}

#[test]
fn a_node_that_was_told_to_go_on_as_the_root_and_fell_silent_undoes_nothing() {
    let (mut world, _) = stage_nodes(6);
    let links = world.isolate(&[Peer::Node(2)]);
    world.run_for(2 * SECOND);
    world.order_force(GroupId::Root, &[2]);
    world.run_for(SECOND);
    world.assert_nothing_is_forced();
    kill(&mut world, [2, 5]);
    world.mend(&links);
    assert!(put_both(&mut world, 2));

    kill(&mut world, [3, 4]);
    world.start(5);
    order_in_vain(&mut world, &[HOME_1]);
    lose_all_power(&mut world);
    start_the_rest(&mut world);
    assert_eq!(fresh_read(&mut world), Ok([2, 2]));
}

#[test]
fn no_order_is_there_for_the_root_to_forget() {
    let (mut world, _) = stage_nodes(6);
    kill(&mut world, 2..5);
    order_in_vain(&mut world, &[HOME_1]);
    assert!(!put_both(&mut world, 2), "one disk of three has acknowledged a write");

    lose_all_power(&mut world);
    start_all(&mut world, 2..5);
    order_in_vain(&mut world, &[GroupId::Root]);
    assert_eq!(salvage(&mut world), [1, 1]);
    start_the_rest(&mut world);
    assert_eq!(fresh_read(&mut world), Ok([1, 1]));
}

#[test]
fn the_last_copy_outlasts_an_order_and_a_salvage_that_passed_it_over() {
    let (mut world, _) = stage_nodes(6);
    kill(&mut world, 3..6);
    (3..5).for_each(|node| world.drive(node).disk = MemoryDisk::new(1));
    start_all(&mut world, 3..5);
    order_in_vain(&mut world, &[HOME_1]);
    assert_eq!(salvage(&mut world), [1, 0]);

    start_all(&mut world, 0..6);
    world.run_for(5 * SECOND);
    assert!(matches!(fresh_read(&mut world), Err(Failure::Unavailable(_))));
    assert_eq!(salvage(&mut world), [1, 1]);
}

#[test]
fn only_a_salvage_has_half_a_section() {
    let (mut world, _) = stage_nodes(6);
    kill(&mut world, [5]);
    assert!(put_both(&mut world, 2));
    world.run_for(SECOND);
    kill(&mut world, [3, 4]);
    world.start(5);
    order_in_vain(&mut world, &[HOME_1]);
    assert!(matches!(fresh_read(&mut world), Err(Failure::Unavailable(_))));
    assert_eq!(salvage(&mut world), [2, 1]);
    start_the_rest(&mut world);
    assert_eq!(fresh_read(&mut world), Ok([2, 2]));
}

/// Home 0 still has the try in doubt, and node 5 has missed home 1's vote.
#[test]
fn a_commit_whose_vote_is_away_stays_in_doubt_and_is_never_undone() {
    let (mut world, _) = stage_nodes(6);
    kill(&mut world, [5]);
    world.intercept(|it| {
        is_decision(it, 0)
            || is_decision(it, 1)
            || is_settling(it)
            || matches!(it.message, Message::PassOn(..))
    });
    assert!(put_both(&mut world, 2));
    world.run_for(20 * MILLI);
    kill(&mut world, [3, 4]);
    world.stop_intercepting();
    world.start(5);
    order_in_vain(&mut world, &[HOME_1]);
    assert_eq!(status_of(&world, 0).prepared, 1);
    assert_eq!(salvage(&mut world), [1, 1]);
    start_the_rest(&mut world);
    assert_eq!(fresh_read(&mut world), Ok([2, 2]));
}

/// Images that were made a moment apart. Every group elects a leader, so nothing is forced.
#[test]
fn a_salvage_ends_a_doubt_whose_commit_the_other_home_has_forgotten() {
    let (mut world, a) = stage_nodes(6);
    world.intercept(|it| is_decision(it, 1) || is_settling(it) || matches!(it.message, Message::PassOn(..)));
    assert!(put_both(&mut world, 2));
    world.run_for(20 * MILLI);
    assert_eq!(status_of(&world, 1).prepared, 1);
    let images = Vec::from_iter((3..6).map(|node| (node, world.drive(node).disk.copy())));
    world.stop_intercepting();
    for value in 3..9 {
        [X, Y].into_iter().for_each(|at| write(&mut world, a, at, value));
        world.run_for(SECOND);
    }

    let _ = world.originals();
    kill(&mut world, 0..6);
    world.run_for(SECOND);
    world.forget_the_past();
    for (node, disk) in images {
        disk.crash();
        world.drive(node).disk = disk;
    }
    world.begin_salvage();
    start_all(&mut world, 0..6);
    world.run_for(5 * SECOND);
    world.assert_nothing_is_forced();
    assert_eq!(fresh_read(&mut world), Ok([8, 1]));
}

/// The one disk that is left is a deposed leader's, whose log ends in a yes that its successor has denied.
#[test]
fn a_try_that_failed_takes_no_effect_though_only_a_deposed_leader_is_left() {
    let (mut world, a) = stage_nodes(6);
    let deposed = world.leader(HOME_1).expect("it serves");
    let others = Vec::from_iter((3..6).filter(|&node| node != deposed));
    let apart = others.iter().flat_map(|&other| [(deposed, other), (other, deposed)]);
    let apart = Vec::from_iter(apart.map(|(from, to)| (Peer::Node(from), Peer::Node(to))));
    world.cut(&apart);
    let commit = world.spawn(a, async |program| {
        load::join(&program).await;
        let mut attempt = program.begin(Mode::Writing);
        put(&mut attempt, Y, 7);
        attempt.commit_and_settle().await
    });
    world.run_for(5 * MILLI);
    let links = world.isolate(&[Peer::Node(deposed)]);
    assert_eq!(world.finish(commit), Err(Failure::Conflict(None)));
    kill(&mut world, others);
    [links, apart].iter().for_each(|links| world.mend(links));
    order_in_vain(&mut world, &[HOME_1]);
    assert!(matches!(fresh_read(&mut world), Err(Failure::Unavailable(_))));
    assert_eq!(salvage(&mut world), [1, 7], "which is why its backup is marked");
    start_the_rest(&mut world);
    assert_eq!(fresh_read(&mut world), Ok([1, 1]));
}

/// The order goes to a replica that knows of neither of node 5's last two processes, and the former of those is the first to report.
#[test]
fn an_order_to_force_the_root_on_does_not_bring_a_twin_back() {
    let (mut world, _) = stage_nodes(6);
    let links = world.isolate(&[Peer::Node(2)]);
    kill(&mut world, [5]);
    world.start(5);
    world.run_for(2 * SECOND);
    let copy = world.drive(5).disk.copy();
    world.replace_hung(5, copy);
    world.start(5);
    world.run_for(2 * SECOND);
    assert!(put_both(&mut world, 2));
    let successor = world.node(5).unwrap().process();

    kill(&mut world, [0, 1, 3, 4]);
    world.order_force(GroupId::Root, &[2]);
    world.run_for(SECOND);
    world.swap_twins(5);
    world.mend(&links);
    world.run_for(5 * SECOND);
    start_all(&mut world, [0, 1, 3, 4]);
    world.run_for(5 * SECOND);
    assert!(!world.is_up(Peer::Node(5)), "the twin has taken its successor's place");
    world.swap_twins(5);
    await_whole(&mut world);
    assert_eq!(world.view().unwrap().processes[&5].process, successor);
    assert_eq!(fresh_read(&mut world), Ok([2, 2]));
}

#[test]
fn a_program_that_attaches_as_a_node_with_an_order_to_force_returns_is_served() {
    let (mut world, _) = stage_nodes(6);
    let links = world.isolate(&[Peer::Node(2)]);
    world.run_for(2 * SECOND);
    world.order_force(GroupId::Root, &[2]);
    world.run_for(SECOND);
    kill(&mut world, [2]);
    world.mend(&links);
    let program = world.attach();
    assert_eq!(read(&mut world, program, [X, Y]), Ok([1, 1]));
    world.start(2);
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, program, [X, Y]), Ok([1, 1]), "the program is refused for good");
    write(&mut world, program, X, 2);
}

/// Node 2 restarts behind a cut, and gets the first order in node 3's sight. It then has its former disk back, and gets a second order with node 3's
/// view. Had the first been obeyed, that view would list the earlier process at a higher version, as if it were the successor.
#[test]
fn a_node_that_is_told_twice_to_go_on_as_the_root_does_not_end() {
    let (mut world, _) = stage_nodes(6);
    let links = world.isolate(&[2, 3].map(Peer::Node));
    world.run_for(2 * SECOND);
    let (disk, note) = (world.drive(2).disk.copy(), world.note(2).clone());
    kill(&mut world, [2]);
    world.start(2);
    world.run_for(2 * SECOND);
    world.order_force(GroupId::Root, &[2, 3]);
    world.run_for(2 * SECOND);

    kill(&mut world, [2]);
    // What it has sent into the cut is lost with it.
    [0, 1, 4, 5].into_iter().for_each(|node| world.reset(Peer::Node(2), Peer::Node(node)));
    let around_node_3 = world.isolate(&[Peer::Node(3)]);
    world.mend(&links);
    world.drive(2).disk = disk;
    world.set_note(2, note);
    world.start(2);
    world.run_for(5 * SECOND);
    kill(&mut world, [0, 1]);
    world.run_for(2 * SECOND);
    world.order_force(GroupId::Root, &[2, 3]);
    world.run_for(5 * SECOND);
    assert!(world.is_up(Peer::Node(2)), "the survivor has ended");
    world.mend(&around_node_3);
    start_the_rest(&mut world);
    assert_eq!(fresh_read(&mut world), Ok([1, 1]));
}

#[test]
fn a_salvage_does_not_carry_on_a_restart() {
    let (mut world, _) = stage_nodes(3);
    let view = world.view().unwrap().clone();
    world.order_restart(&view);
    let is_restarting = |world: &World| world.view().is_some_and(|view| !view.restart_roll.is_empty());
    assert!(world.run_until(SECOND, is_restarting));
    kill(&mut world, 0..3);
    world.begin_salvage();
    start_all(&mut world, 0..3);
    let processes = |world: &World| [0, 1, 2].map(|node| world.node(node).map(|it| it.process()));
    let started = processes(&world);
    assert!(
        world.run_until(5 * SECOND, is_restarting),
        "the scenario needs an order that has outlasted the cluster"
    );
    world.run_for(15 * SECOND);
    assert_eq!(processes(&world), started, "a node has restarted");
}

#[test]
fn a_home_that_is_led_from_an_old_disk_answers_the_census() {
    let (mut world, a, _) = stage_with(Setup::new(3, 2, 1));
    write(&mut world, a, Y, 7);
    let host = world.leader(GroupId::Home(1)).unwrap();
    let image = world.disk(host).copy();
    for _ in 0..4 {
        lose_all_power(&mut world);
        start_all(&mut world, 0..3);
        await_whole(&mut world);
        world.run_for(SECOND);
    }
    world.dismiss_oracle();
    world.kill(a, Death::Killed);
    lose_all_power(&mut world);
    world.drive(host).disk = image;
    world.forget_the_past();
    world.begin_salvage();
    let other = world.nodes().find(|&node| node != host).unwrap();
    start_all(&mut world, [host, other]);
    world.run_for(2 * SECOND);
    world.force(GroupId::Root);
    let has_a_map = |world: &World| {
        world.view().is_some_and(|it| it.history.generation() > 0 && !it.forcing.is_in_census)
    };
    assert!(world.run_until(20 * SECOND, has_a_map), "{}", world.describe());
}
