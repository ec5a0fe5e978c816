use std::time::{Duration, Instant};

use holdfast_wire::Peer;
use holdfast_wire::message::MAX_MESSAGE_BYTES;

use super::{Process, TIMEOUT, cluster, deliver, numbered, run, run_for};
use crate::{Endpoint, EndpointError, Event};

#[test]
fn messages_of_every_size_arrive_in_order_both_ways() {
    let cluster = cluster(1);
    let (mut node, mut compute) = (Process::node(&cluster, 0), Process::compute(&cluster));
    deliver(&mut compute, &mut node);
    let sizes = (0..40).chain(16_340..16_400).chain([262_100, 3, 600_000, 5_000_000, 0]);
    let messages: Vec<_> = sizes.enumerate().map(|(number, len)| numbered(number as u64, len)).collect();
    for message in &messages {
        compute.endpoint.send(Peer::Node(0), message);
        node.endpoint.send(compute.endpoint.name_at(0), message);
    }
    run([&mut node, &mut compute], |all| all.iter().all(|process| process.heard.len() == messages.len()));
    let from =
        |peer| messages.iter().map(|message| Event::Message(peer, message.clone())).collect::<Vec<_>>();
    assert!(node.heard == from(compute.endpoint.name_at(0)) && compute.heard == from(Peer::Node(0)));
}

#[test]
fn a_round_is_one_write() {
    let cluster = cluster(1);
    let (mut node, mut compute) = (Process::node(&cluster, 0), Process::compute(&cluster));
    deliver(&mut compute, &mut node);
    let before = compute.endpoint.counters().packets_sent;
    (0..100).for_each(|number| compute.endpoint.send(Peer::Node(0), &numbered(number, 200)));
    run([&mut node, &mut compute], |[node, _]| node.heard.len() == 100);
    assert_eq!(compute.endpoint.counters().packets_sent, before + 1);
}

#[test]
fn the_largest_message_passes_and_a_larger_one_is_dropped() {
    let cluster = cluster(1);
    let (mut node, mut compute) = (Process::node(&cluster, 0), Process::compute(&cluster));
    let largest = numbered(1, MAX_MESSAGE_BYTES - 32);
    compute.endpoint.send(Peer::Node(0), &numbered(0, MAX_MESSAGE_BYTES));
    deliver(&mut compute, &mut node);
    compute.endpoint.send(Peer::Node(0), &largest);
    run([&mut node, &mut compute], |[node, _]| !node.heard.is_empty());
    assert!(node.heard == [Event::Message(compute.endpoint.name_at(0), largest)]);
    assert_eq!(compute.endpoint.counters().messages_dropped, 1);
}

#[test]
fn dials_that_cross_lose_nothing_and_leave_one_link() {
    for _ in 0..100 {
        let cluster = cluster(2);
        let mut pair = [Process::node(&cluster, 0), Process::node(&cluster, 1)];
        let (mut sent, deadline) = ([0; 2], Instant::now() + TIMEOUT);
        // A random schedule, so that the two greetings meet at every stage.
        while pair.iter().any(|process| process.heard.len() < 20) {
            assert!(Instant::now() < deadline, "timed out");
            let turn = rand::random_range(0..2);
            if sent[turn] < 20 {
                pair[turn].endpoint.send(Peer::Node(1 - turn as u32), &numbered(sent[turn], 1));
                sent[turn] += 1;
            }
            pair[turn].poll();
        }
        for (process, other) in pair.iter().zip([1, 0]) {
            let all: Vec<_> = (0..20).map(|n| Event::Message(Peer::Node(other), numbered(n, 1))).collect();
            assert_eq!(process.heard, all);
            assert_eq!(process.endpoint.counters().links_made, 1);
        }
    }
}

#[test]
fn a_dead_node_is_reported_and_its_next_incarnation_is_reached() {
    let cluster = cluster(1);
    let (mut node, mut compute) = (Process::node(&cluster, 0), Process::compute(&cluster));
    deliver(&mut compute, &mut node);
    node.endpoint.send(compute.endpoint.name_at(0), &numbered(1, 1));
    node.endpoint.flush();
    drop(node);
    run([&mut compute], |[compute]| compute.heard.len() == 2);
    assert_eq!(
        compute.heard,
        [Event::Message(Peer::Node(0), numbered(1, 1)), Event::LinkDown(Peer::Node(0))]
    );

    compute.endpoint.send(Peer::Node(0), &numbered(2, 1));
    run([&mut compute], |[compute]| compute.heard.len() == 3);
    assert_eq!(compute.heard[2], Event::LinkDown(Peer::Node(0)), "the dial was refused");

    let mut node = Process::node(&cluster, 0);
    deliver(&mut compute, &mut node);
    let peer = compute.endpoint.name_at(0);
    drop(compute);
    run([&mut node], |[node]| node.heard == [Event::LinkDown(peer)]);
}

#[test]
fn a_paused_peer_keeps_its_link_and_costs_bounded_memory() {
    let cluster = cluster(2);
    let (mut paused, mut healthy) = (Process::node(&cluster, 0), Process::node(&cluster, 1));
    let mut compute = Process::compute(&cluster);
    deliver(&mut compute, &mut paused);
    let message = numbered(0, 1 << 20);
    for _ in 0..200 {
        compute.endpoint.send(Peer::Node(0), &message);
        compute.poll();
    }
    assert!(compute.endpoint.waiting_bytes(Peer::Node(0)) <= 66 << 20);
    run_for([&mut compute], Duration::from_secs(3));
    deliver(&mut compute, &mut healthy);

    let queued = 200 - compute.endpoint.counters().messages_dropped as usize;
    run([&mut compute, &mut paused], |[_, paused]| paused.heard.len() == queued);
    assert_eq!((paused.endpoint.counters().links_made, compute.heard.len()), (1, 0));
}

#[test]
fn so_does_one_whose_buffer_fills_with_small_packets() {
    let cluster = cluster(1);
    let (mut paused, mut compute) = (Process::node(&cluster, 0), Process::compute(&cluster));
    deliver(&mut compute, &mut paused);
    let (message, mut sent) = (numbered(0, 100), 0);
    while compute.endpoint.waiting_bytes(Peer::Node(0)) == 0 {
        compute.endpoint.send(Peer::Node(0), &message);
        compute.poll();
        sent += 1;
    }
    run_for([&mut compute], Duration::from_secs(4));
    assert!(compute.endpoint.is_linked(Peer::Node(0)));
    run([&mut compute, &mut paused], |[_, paused]| paused.heard.len() == sent);
}

#[test]
fn a_host_name_is_resolved() {
    let mut cluster = cluster(1);
    cluster.layout.nodes[0].address = cluster.layout.nodes[0].address.replace("127.0.0.1", "localhost");
    deliver(&mut Process::compute(&cluster), &mut Process::node(&cluster, 0));
}

#[test]
fn a_port_in_use_and_a_missing_node_are_errors() {
    let cluster = cluster(1);
    let _first = Process::node(&cluster, 0);
    assert!(matches!(Endpoint::listen(&cluster, 0), Err(EndpointError::PortInUse(_))));
    assert!(matches!(Endpoint::listen(&cluster, 1), Err(EndpointError::NoSuchNode(1, 1))));
}

#[test]
fn the_waker_ends_a_poll() {
    let mut endpoint = Endpoint::dial_only(&cluster(1)).unwrap();
    let (waker, start) = (endpoint.waker(), Instant::now());
    std::thread::spawn(move || waker.wake());
    endpoint.poll(TIMEOUT, |_| {});
    assert!(start.elapsed() < TIMEOUT);
}

#[test]
fn only_a_followers_report_finds_a_process_by_the_name_that_it_has_elsewhere() {
    use holdfast_wire::ids::TryKey;
    use holdfast_wire::message::HomeReply;
    use holdfast_wire::{Message, Time};

    let cluster = cluster(2);
    let (mut leader, mut follower) = (Process::node(&cluster, 0), Process::node(&cluster, 1));
    let mut compute = Process::compute(&cluster);
    deliver(&mut compute, &mut leader);
    deliver(&mut compute, &mut follower);
    let held =
        HomeReply::Held { key: TryKey { epoch: 1, order: 1, tag: 1 }, proposal: Time::ZERO, quorum: 2 };
    let report = Message::from_home(0, held);
    follower.endpoint.send(compute.endpoint.name_at(0), &numbered(1, 1));
    follower.endpoint.send(compute.endpoint.name_at(0), &report);
    run([&mut follower, &mut compute], |[_, compute]| !compute.heard.is_empty());
    assert_eq!(compute.heard, [Event::Message(Peer::Node(1), report)]);
}

#[test]
fn an_unused_link_closes_without_passing_for_a_death() {
    let cluster = cluster(3);
    let [mut a, mut unused, mut used] = [0, 1, 2].map(|id| Process::node(&cluster, id));
    let mut program = Process::compute(&cluster);
    for other in [&mut unused, &mut program] {
        deliver(other, &mut a);
    }
    for sweep in 0..7 {
        deliver(&mut used, &mut a);
        a.endpoint.sweep_links();
        if sweep > 0 {
            unused.endpoint.sweep_links();
        }
    }
    run([&mut a, &mut unused], |[_, unused]| !unused.endpoint.has_links());
    assert_eq!((&a.heard, &unused.heard), (&vec![], &vec![]));
    assert!(a.endpoint.is_linked(Peer::Node(2)) && a.endpoint.is_linked(program.name_for(&a)));

    deliver(&mut unused, &mut a);
    drop(unused);
    run([&mut a], |[a]| !a.heard.is_empty());
    assert_eq!(a.heard, [Event::LinkDown(Peer::Node(1))]);
}

#[test]
fn a_death_is_reported_on_a_link_that_has_just_come_back_into_use() {
    let cluster = cluster(2);
    let [mut a, mut b] = [0, 1].map(|id| Process::node(&cluster, id));
    deliver(&mut b, &mut a);
    (0..5).for_each(|_| a.endpoint.sweep_links());
    deliver(&mut b, &mut a);
    drop(b);
    run([&mut a], |[a]| !a.endpoint.has_links());
    assert_eq!(a.heard, [Event::LinkDown(Peer::Node(1))]);
}

#[test]
fn a_link_that_is_closed_under_a_message_is_dialled_again_for_the_next() {
    let cluster = cluster(2);
    let [mut a, mut b] = [0, 1].map(|id| Process::node(&cluster, id));
    deliver(&mut b, &mut a);
    (0..5).for_each(|_| b.endpoint.sweep_links());
    (0..7).for_each(|_| a.endpoint.sweep_links());
    b.endpoint.send(Peer::Node(0), &numbered(1, 1));
    run([&mut b], |[b]| !b.endpoint.has_links());
    assert_eq!(b.heard, []);
    deliver(&mut b, &mut a);
}
