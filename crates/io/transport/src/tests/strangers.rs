use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use holdfast_wire::{Peer, Role};

use super::{Process, cluster, deliver, numbered, run};
use crate::{ClusterFile, Endpoint, EndpointError, Event, Refusal};

fn connect(cluster: &ClusterFile) -> TcpStream {
    let stream = TcpStream::connect(&cluster.layout.nodes[0].address).unwrap();
    stream.set_nonblocking(true).unwrap();
    stream
}

fn is_closed(mut stream: &TcpStream) -> bool {
    stream.read(&mut [0; 1024]).map_or_else(|error| error.kind() != ErrorKind::WouldBlock, |len| len == 0)
}

fn assert_denied(node: &mut Process, file: &ClusterFile, dialled: u32, why: Refusal) {
    let mut compute = Process::compute(file);
    compute.endpoint.send(Peer::Node(dialled), &numbered(0, 1));
    run([node, &mut compute], |[node, compute]| {
        !compute.heard.is_empty() && node.endpoint.counters().strangers_refused > 0
    });
    assert_eq!(compute.heard, [Event::Denied(dialled, why)]);
    assert_eq!(node.heard, []);
}

#[test]
fn another_cluster_is_denied() {
    let ours = cluster(1);
    let mut theirs = ClusterFile::create(ours.layout.clone()).unwrap();
    theirs.id = ours.id;
    assert_denied(&mut Process::node(&ours, 0), &theirs, 0, Refusal::OtherCluster);
}

#[test]
fn the_wrong_node_is_denied() {
    let ours = cluster(2);
    let mut muddled = ours.clone();
    muddled.layout.nodes.swap(0, 1);
    assert_denied(&mut Process::node(&ours, 0), &muddled, 1, Refusal::OtherNode(0));
}

#[test]
fn garbage_is_refused() {
    let cluster = cluster(1);
    let mut node = Process::node(&cluster, 0);
    let noise: Vec<u8> = (0..20_000).map(|_| rand::random()).collect();
    // A handshake message that announces 60 KB and keeps coming, in well-formed records.
    let endless = [&[22, 3, 1, 0, 4, 1, 0, 240, 0][..], &[22, 3, 1, 0, 3, 0, 0, 0].repeat(2_000)].concat();
    for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[22, 3, 3, 255, 255], &[0; 5_000], &noise, &endless] {
        let mut stream = connect(&cluster);
        stream.write_all(garbage).unwrap();
        run([&mut node], |_| is_closed(&stream));
    }
    deliver(&mut Process::compute(&cluster), &mut node);
}

#[test]
fn a_flood_of_idle_connections_is_bounded_and_keeps_nobody_out() {
    const FLOOD: usize = 3_000;
    let cluster = cluster(1);
    let (mut node, mut early) = (Process::node(&cluster, 0), Process::compute(&cluster));
    deliver(&mut early, &mut node);
    let mut flood = Vec::new();
    for count in 0..FLOOD {
        let mut stream = connect(&cluster);
        if count % 2 == 0 {
            stream.write_all(&[22]).unwrap();
        }
        flood.push(stream);
        node.poll();
    }
    deliver(&mut Process::compute(&cluster), &mut node);
    assert!(flood.iter().filter(|stream| !is_closed(stream)).count() <= 2_048);
    run([&mut node], |[node]| matches!(node.heard[..], [Event::LinkDown(_)]));
    node.heard.clear();
    deliver(&mut early, &mut node);
    assert_eq!(early.endpoint.counters().links_made, 1);
}

#[test]
fn a_node_that_is_full_of_programs_keeps_a_few_places_for_commands() {
    let cluster = cluster(1);
    let mut node = Process::node(&cluster, 0);
    node.endpoint.set_max_connections(48);
    let mut linked = Vec::new();
    let mut admit_until_full = |start: fn(&ClusterFile) -> Result<Endpoint, EndpointError>| loop {
        let mut newcomer = Process { endpoint: start(&cluster).unwrap(), heard: Vec::new() };
        newcomer.endpoint.send(Peer::Node(0), &numbered(0, 1));
        run([&mut node, &mut newcomer], |[_, it]| {
            it.endpoint.is_linked(Peer::Node(0)) || !it.heard.is_empty()
        });
        if newcomer.heard == [Event::Denied(0, Refusal::Full)] {
            return linked.len();
        }
        linked.push(newcomer);
    };
    assert_eq!(admit_until_full(Endpoint::dial_only), 32);
    assert_eq!(admit_until_full(Endpoint::for_command), 34);
}

/// Each answer costs the node a key exchange and a signature. The message is made without the cluster's secret.
#[test]
fn a_strangers_first_message_is_not_answered_however_often_it_comes() {
    const REPEATS: usize = 200;
    const HANDSHAKE_RECORD: u8 = 22;
    let ours = cluster(1);
    let mut node = Process::node(&ours, 0);
    let config = ClusterFile::create(ours.layout.clone()).unwrap().credentials(Role::Program).unwrap().client;
    let mut first_message = Vec::new();
    let mut tls = rustls::ClientConnection::new(config, "holdfast".try_into().unwrap()).unwrap();
    tls.write_tls(&mut first_message).unwrap();
    let is_answered = |_: &usize| {
        let (mut stream, mut first_byte) = (connect(&ours), [0]);
        stream.write_all(&first_message).unwrap();
        run([&mut node], |_| {
            !stream.read(&mut first_byte).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        });
        first_byte == [HANDSHAKE_RECORD]
    };
    let answers = (0..REPEATS).filter(is_answered).count();
    holdfast_known::known_issue("handshake-cpu", "were answered", || {
        assert!(answers < REPEATS / 2, "{answers} of {REPEATS} repeats were answered");
    });
}

/// After as many programs with one read-only key as the node has places for programs.
fn is_let_in_after_a_flood_of_readers(role: holdfast_wire::Role) -> bool {
    let cluster = cluster(1);
    let mut node = Process::node(&cluster, 0);
    node.endpoint.set_max_connections(48);
    let mut dial = |file: &ClusterFile| {
        let mut program = Process::compute(file);
        program.endpoint.send(Peer::Node(0), &numbered(0, 1));
        run([&mut node, &mut program], |[_, it]| {
            it.endpoint.is_linked(Peer::Node(0)) || !it.heard.is_empty()
        });
        program
    };
    let read_only = cluster.grant(&[holdfast_wire::Role::ReadOnly]).unwrap();
    let readers = Vec::from_iter((0..32).map(|_| dial(&read_only)));
    assert!(readers[..24].iter().all(|it| it.endpoint.is_linked(Peer::Node(0))));
    dial(&cluster.grant(&[role]).unwrap()).endpoint.is_linked(Peer::Node(0))
}

#[test]
fn read_only_programs_leave_room_for_one_that_writes() {
    assert!(is_let_in_after_a_flood_of_readers(holdfast_wire::Role::Program));
}

#[test]
fn a_flood_of_readers_leaves_room_for_one_with_another_read_only_key() {
    assert!(is_let_in_after_a_flood_of_readers(holdfast_wire::Role::ReadOnly));
}

#[test]
fn read_only_keys_that_all_want_more_places_get_equal_shares() {
    let cluster = cluster(1);
    let mut node = Process::node(&cluster, 0);
    node.endpoint.set_max_connections(48);
    let mut programs = [(); 3].map(|()| (cluster.grant(&[Role::ReadOnly]).unwrap(), Vec::new()));
    for nth in [0, 1, 2, 0] {
        let (file, its_programs) = &mut programs[nth];
        for _ in 0..30 {
            let mut program = Process::compute(file);
            program.endpoint.send(Peer::Node(0), &numbered(0, 1));
            run([&mut node, &mut program], |[_, it]| {
                it.endpoint.is_linked(Peer::Node(0)) || !it.heard.is_empty()
            });
            its_programs.push(program);
        }
    }
    for (_, its_programs) in &programs {
        assert_eq!(its_programs.iter().filter(|it| node.endpoint.is_linked(it.name_for(&node))).count(), 8);
    }
}

#[test]
fn the_links_of_one_read_only_key_share_one_turn() {
    const LINKS: usize = 8;
    const REQUESTS: usize = 40;
    let cluster = cluster(1);
    let mut node = Process::node(&cluster, 0);
    let [flooding, modest] = [(); 2].map(|()| cluster.grant(&[Role::ReadOnly]).unwrap());
    let mut programs = Vec::from_iter([&flooding; LINKS].into_iter().chain([&modest]).map(Process::compute));
    programs.iter_mut().for_each(|program| deliver(program, &mut node));
    for program in &mut programs {
        (0..REQUESTS).for_each(|_| program.endpoint.send(Peer::Node(0), &numbered(0, 1000)));
        program.endpoint.flush();
    }
    let modest = programs[LINKS].name_for(&node);
    let mut counts = Vec::new();
    run([&mut node], |[node]| {
        let is_flood = |event: &Event| !matches!(event, Event::Message(from, _) if *from == modest);
        let (flood, others): (Vec<_>, Vec<_>) = node.heard.drain(..).partition(is_flood);
        counts.push((flood.len(), others.len()));
        counts.iter().map(|(flood, others)| flood + others).sum::<usize>() == (LINKS + 1) * REQUESTS
    });
    assert!(counts.iter().all(|&(flood, _)| flood <= 2 * REQUESTS), "each poll's messages: {counts:?}");
    assert_eq!(counts.last().unwrap().1, 0, "the other key had to wait for the flood: {counts:?}");
}
