//! Links that stand still although each kernel is answered, made by a relay that stops passing bytes on.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use holdfast_wire::Peer;

use super::{Process, cluster, deliver, numbered, run, run_for};
use crate::{ClusterFile, Event};

const NODE: Peer = Peer::Node(0);
const TO_NODE: usize = 0;
const FROM_NODE: usize = 1;

#[derive(Default)]
struct Valve {
    /// Its bytes are held back.
    is_shut: AtomicBool,
    /// They pass one at a time, too often for the link to be mute.
    drips: AtomicBool,
}

/// For each direction of the relay's first connection.
type Valves = [Arc<Valve>; 2];

fn pump(mut from: TcpStream, mut to: TcpStream, Valve { is_shut, drips }: &Valve) {
    let mut bytes = [0; 4096];
    to.set_nodelay(true).unwrap();
    'open: while let Ok(len @ 1..) = from.read(&mut bytes) {
        let drips = drips.load(Relaxed);
        for piece in bytes[..len].chunks(if drips { 1 } else { len }) {
            if !is_shut.load(Relaxed) && to.write_all(piece).is_err() {
                break 'open;
            }
            if drips {
                thread::sleep(Duration::from_millis(50));
            }
        }
    }
    if !is_shut.load(Relaxed) {
        let _ = to.shutdown(Shutdown::Both);
    }
}

/// A node, and a process whose link to it leads through a relay.
fn relayed_pair(start: fn(&ClusterFile) -> Process) -> (Process, Process, Valves) {
    let mut cluster = cluster(2);
    let mut node = Process::node(&cluster, 0);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let relay_address = listener.local_addr().unwrap().to_string();
    let address = std::mem::replace(&mut cluster.layout.nodes[0].address, relay_address);
    let valves = Valves::default();
    let mut first_valves = Some(valves.clone());
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            // A dial's spare attempts say nothing.
            let (Ok(1), Ok(far)) = (near.peek(&mut [0]), TcpStream::connect(&address)) else { continue };
            let [to_node, from_node] = first_valves.take().unwrap_or_default();
            let (near_too, far_too) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            thread::spawn(move || pump(near, far, &to_node));
            thread::spawn(move || pump(far_too, near_too, &from_node));
        }
    });
    let mut dialler = start(&cluster);
    deliver(&mut dialler, &mut node);
    (node, dialler, valves)
}

fn is_answered_with_a_mute(direction: usize, start: fn(&ClusterFile) -> Process) {
    let (node, dialler, valves) = relayed_pair(start);
    valves[direction].is_shut.store(true, Relaxed);
    ask_until_answered(node, dialler, 1);
}

/// The dialler asks again and again, as a coordinator does, until it has an answer.
fn ask_until_answered(mut node: Process, mut dialler: Process, len: usize) {
    run([&mut node, &mut dialler], |[node, dialler]| {
        dialler.endpoint.send(NODE, &numbered(1, len));
        for event in node.heard.drain(..) {
            if let Event::Message(from, message) = event {
                node.endpoint.send(from, &message);
            }
        }
        dialler.heard.contains(&Event::Message(NODE, numbered(1, len)))
    });
}

#[test]
fn a_link_that_brings_no_answers_is_replaced() {
    is_answered_with_a_mute(FROM_NODE, Process::compute);
}

#[test]
fn so_is_one_that_takes_no_questions() {
    is_answered_with_a_mute(TO_NODE, Process::compute);
}

#[test]
fn so_is_one_between_two_nodes() {
    is_answered_with_a_mute(FROM_NODE, |cluster| Process::node(cluster, 1));
}

/// The message would take minutes.
#[test]
fn so_is_one_that_crawls_either_way() {
    for direction in [TO_NODE, FROM_NODE] {
        let (node, dialler, valves) = relayed_pair(Process::compute);
        valves[direction].drips.store(true, Relaxed);
        ask_until_answered(node, dialler, 3000);
    }
}

#[test]
fn a_node_that_has_nothing_to_say_or_is_paused_keeps_its_link() {
    let cluster = cluster(1);
    let (mut node, mut compute) = (Process::node(&cluster, 0), Process::compute(&cluster));
    deliver(&mut compute, &mut node);
    for number in 0..10 {
        compute.endpoint.send(NODE, &numbered(number, 1));
        match number {
            4..8 => run_for([&mut compute], Duration::from_millis(350)),
            _ => run_for([&mut node, &mut compute], Duration::from_millis(350)),
        }
    }
    run([&mut node, &mut compute], |[node, _]| node.heard.len() == 10);
    assert_eq!((compute.endpoint.counters().links_made, compute.heard), (1, vec![]));
}
