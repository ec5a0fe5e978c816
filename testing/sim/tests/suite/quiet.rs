//! What a cluster sends while it has no work, no root, or only programs that attach. And that its silence delays no failover.

use holdfast_sim::load;
use holdfast_sim::world::{Death, Traffic};
use holdfast_sim::{MILLI, Micros, SECOND, Setup, World};
use holdfast_wire::{GroupId, Message, Peer};

use crate::scale::large;
use crate::stage::{Y, await_whole, stage, write};

/// By then the nodes have forgotten how late all was at their start.
const SETTLED: Micros = 41 * SECOND;

fn idle(setup: Setup, seed: u64, duration: Micros) -> World {
    let mut world = World::new(setup, seed);
    await_whole(&mut world);
    world.run_for(duration);
    world
}

fn traffic_in(world: &mut World, duration: Micros) -> Traffic {
    world.traffic = Some(Traffic::default());
    world.run_for(duration);
    world.traffic.take().unwrap()
}

#[test]
fn an_idle_node_among_many_sends_few_packets() {
    let mut world = idle(large(125, 1, 125), 1, 3 * SECOND);
    let packets = traffic_in(&mut world, 5 * SECOND).total(|_, _| true).packets / 125 / 5;
    println!("{packets} packets a second");
    assert!(packets < 90, "{packets}");
}

#[test]
fn among_over_128_machines_a_node_sends_fewer_still_and_is_missed_within_a_second() {
    let mut world = idle(large(130, 1, 130), 1, 3 * SECOND);
    let packets = traffic_in(&mut world, 3 * SECOND).total(|_, _| true).packets / 130 / 3;
    println!("{packets} packets a second");
    assert!(packets < 55, "{packets}");
    let home = GroupId::Home(70);
    let leader = world.leader(home).unwrap();
    world.kill(Peer::Node(leader), Death::PowerLoss);
    assert!(world.run_until(700 * MILLI, |world| world.leader(home).is_some_and(|heir| heir != leader)));
}

#[test]
fn an_idle_home_sends_only_its_comparisons() {
    let [few, many] = [12, 132].map(|homes| {
        let mut world = idle(large(12, 1, homes), 1, 3 * SECOND);
        // Its leader's node also names it in each report.
        let root = Peer::Node(world.leader(GroupId::Root).unwrap());
        traffic_in(&mut world, 4 * SECOND).total(|_, to| to != root).bytes / 4
    });
    let bytes = (many - few) / 120;
    println!("{bytes} bytes a second");
    // Two questions and two answers.
    assert!((100..500).contains(&bytes), "{bytes}");
}

/// The root is never dormant.
#[test]
fn a_dormant_home_fails_over_as_soon_as_the_root() {
    let failover = |group: GroupId, seed: u64| {
        let mut world = idle(large(12, 1, 12), seed, SETTLED + seed * 325 * MILLI);
        let (leader, began) = (world.leader(group).unwrap(), world.now());
        if seed.is_multiple_of(2) {
            world.kill(Peer::Node(leader), Death::PowerLoss);
        } else {
            world.cut(&world.links_from(&[Peer::Node(leader)]));
        }
        while world.leader(group).is_none_or(|heir| heir == leader) && world.now() < began + SECOND {
            world.run_for(MILLI);
        }
        (world.now() - began) / MILLI
    };
    let [dormant, awake] = [GroupId::Home(8), GroupId::Root]
        .map(|group| Vec::from_iter((0..4).map(|seed| failover(group, seed))));
    println!("{dormant:?} ms, against {awake:?}");
    assert!(dormant.iter().sum::<u64>() <= awake.iter().sum(), "{dormant:?} against {awake:?}");
    // The failover time, and one election.
    assert!(dormant.iter().all(|&ms| ms < 240), "{dormant:?}");
}

#[test]
fn so_does_one_whose_leader_falls_silent_on_a_node_that_goes_on() {
    let home = GroupId::Home(1);
    for phase in 0..4 {
        let (mut world, a, _) = stage();
        world.run_for(SETTLED + phase * 250 * MILLI);
        let (leader, began) = (Peer::Node(world.leader(home).unwrap()), world.now());
        world.intercept(move |it| match &it.message {
            Message::Replica(message) => message.group == home && [it.from, it.to].contains(&leader),
            Message::ToHome(1, ..) | Message::WhoLeads(GroupId::Home(1)) => it.to == leader,
            _ => false,
        });
        write(&mut world, a, Y, 1);
        assert!(world.now() < began + SECOND, "{} us", world.now() - began);
    }
}

#[test]
fn without_a_root_nodes_neither_dial_everybody_nor_flood_its_replicas() {
    let mut world = idle(large(64, 1, 64), 1, 2 * SECOND);
    (0..3).for_each(|node| world.kill(Peer::Node(node), Death::PowerLoss));
    world.run_for(2 * SECOND);
    let traffic = traffic_in(&mut world, 10 * SECOND);
    let (links, packets) = (traffic.links.len() / 2, traffic.total(|_, to| to == Peer::Node(4)).packets / 10);
    println!("{links} of 2,016 links, and {packets} packets a second at a replica");
    assert!(links < 900 && packets < 800, "{links} and {packets}");
}

#[test]
fn programs_that_attach_together_get_their_views_from_their_gateways() {
    const PROGRAMS: u64 = 400;
    let mut world = idle(large(64, 1, 64), 1, SECOND);
    let root = Peer::Node(world.leader(GroupId::Root).unwrap());
    world.traffic = Some(Traffic::default());
    let joins = Vec::from_iter((0..PROGRAMS).map(|_| {
        let peer = world.attach();
        world.spawn(peer, async |program| load::join(&program).await)
    }));
    assert!(world.run_until(SECOND, |_| joins.iter().all(|join| join.is_done())));
    let traffic = world.traffic.take().unwrap();
    let bytes = traffic.total(|from, to| from == root && matches!(to, Peer::Node(_))).bytes / PROGRAMS;
    println!("{bytes} bytes for each from the root's leader");
    assert!(bytes < 2_000, "{bytes}");
}
