//! Bugs that random runs reach too seldom, staged on purpose. `journal/bugs-simulator.md` tells their stories.

use holdfast_protocol::disk::Members;
use holdfast_protocol::message::{ReplicaBody, decode};
use holdfast_protocol::status::Standing;
use holdfast_protocol::{GroupId, Message, Peer};
use holdfast_sim::world::{Death, Letter};
use holdfast_sim::{MILLI, SECOND, Setup};

use crate::stage::*;

#[test]
fn the_first_hosts_of_the_root_never_found_a_second_one() {
    let mut setup = Setup::new(6, 2, 3).on_machines(3);
    setup.layout.timing.repair_ms = 1_000;
    let (mut world, a, _) = stage_with(setup);
    write(&mut world, a, X, 1);
    for founder in 0..3 {
        world.kill(Peer::Node(founder), Death::Killed);
        world.run_for(8 * SECOND);
        world.start(founder);
        world.run_for(8 * SECOND);
    }
    await_whole(&mut world);
    lose_all_power(&mut world);
    start_all(&mut world, 0..3);
    world.run_for(3 * SECOND);
    let newcomer = world.attach();
    assert_ne!(read(&mut world, newcomer, [X]), Ok([0]));
    start_all(&mut world, 3..6);
    await_whole(&mut world);
    assert!(world.leader(GroupId::Root).is_some());
    assert_eq!(read(&mut world, newcomer, [X]), Ok([1]));
}

#[test]
fn a_leader_that_its_predecessors_entry_removes_steps_down() {
    let mut setup = Setup::new(5, 2, 3);
    setup.layout.timing.repair_ms = 1_000;
    let (mut world, a, _) = stage_with(setup);
    // Node 1 is silent only to the root, which has its replica of home 0 rebuilt elsewhere.
    let is_report =
        |letter: &Letter| letter.from == Peer::Node(1) && matches!(letter.message, Message::ToRoot(_));
    world.intercept(is_report);
    let removes_node_1 = |letter: &Letter| {
        let Message::Replica(it) = &letter.message else { return false };
        let ReplicaBody::Raft(raft) = &it.body else { return false };
        let mut changes =
            raft.entries.iter().filter(|entry| entry.reconfigures && it.group == GroupId::Home(0));
        changes.any(|entry| !decode::<Members>(&entry.data).unwrap().0.voters.contains(&1))
    };
    assert!(world.run_until_sent(10 * SECOND, removes_node_1).is_some());
    // The leader dies with the removal uncommitted, and only node 1 gets to stand.
    world.kill(Peer::Node(0), Death::Killed);
    // Its first entry commits, and the removal with it, before its own flush is done.
    world.drive(1).latency = 5 * MILLI;
    world.intercept(move |letter| {
        is_report(letter)
            || is_raft(letter, "take-over")
            || letter.from != Peer::Node(1) && is_raft(letter, "ask-pre-vote")
    });
    assert!(
        world
            .run_until_sent(2 * SECOND, |letter| letter.from == Peer::Node(1) && is_raft(letter, "append"))
            .is_some()
    );

    world.run_for(SECOND);
    assert!(
        world.replicas()[&GroupId::Home(0)]
            .iter()
            .all(|(node, it)| *node != 1 || it.standing == Standing::Following)
    );
    world.stop_intercepting();
    write(&mut world, a, X, 1);
}
