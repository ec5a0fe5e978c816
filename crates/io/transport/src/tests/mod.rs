//! Endpoints on real sockets, all driven by the test's own thread.

mod cluster_file;
mod faults;
mod identity;
mod keys;
mod levels;
mod links;
mod narrow;
mod records;
mod relayed;
mod stock;
mod strangers;
mod wire;
mod witnesses;

use std::net::TcpListener;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use holdfast_wire::layout::NodeInfo;
use holdfast_wire::message::RootRequest;
use holdfast_wire::{Layout, Message, Peer};

use crate::{ClusterFile, Endpoint, Event};

/// Generous, since it only bounds a test that is failing.
const TIMEOUT: Duration = Duration::from_secs(30);

/// Counts up, so that no two tests get the same port. Local clusters reserve those below, and the kernel hands out those above.
static NEXT_PORT: LazyLock<AtomicU16> = LazyLock::new(|| rand::random_range(30_000..32_000).into());

fn cluster(nodes: usize) -> ClusterFile {
    let free = |_| loop {
        let address = format!("127.0.0.1:{}", NEXT_PORT.fetch_add(1, Ordering::Relaxed));
        if TcpListener::bind(&address).is_ok() {
            break NodeInfo { address, domain: String::new() };
        }
    };
    let nodes = (0..nodes).map(free).collect();
    ClusterFile::create(Layout {
        nodes,
        homes: 1,
        replicas: 1,
        space_bytes: 1 << 20,
        timing: Default::default(),
        cells: Default::default(),
    })
    .unwrap()
}

/// A message that carries `number`, and `len` bytes that depend on it.
fn numbered(number: u64, len: usize) -> Message {
    let name = (0..len as u64).map(|at| char::from(((at + number) % 127) as u8)).collect();
    Message::ToRoot(RootRequest::Join {
        name,
        history: Default::default(),
        view_version: number,
        purpose: Default::default(),
    })
}

/// An endpoint, and all that it has heard.
struct Process {
    endpoint: Endpoint,
    heard: Vec<Event>,
}

impl Process {
    fn node(cluster: &ClusterFile, id: u32) -> Process {
        Process { endpoint: Endpoint::listen(cluster, id).unwrap(), heard: Vec::new() }
    }

    fn compute(cluster: &ClusterFile) -> Process {
        Process { endpoint: Endpoint::dial_only(cluster).unwrap(), heard: Vec::new() }
    }

    /// What the other calls this one.
    fn name_for(&self, other: &Process) -> Peer {
        match other.endpoint.me() {
            Peer::Node(node) => self.endpoint.name_at(node),
            Peer::Compute(_) => self.endpoint.me(),
        }
    }

    fn poll(&mut self) {
        self.endpoint.poll(Duration::ZERO, |event| self.heard.push(event));
    }
}

/// Polls them all in turn until `done`.
fn run<const N: usize>(mut all: [&mut Process; N], mut done: impl FnMut(&mut [&mut Process; N]) -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !done(&mut all) {
        assert!(Instant::now() < deadline, "timed out");
        all.iter_mut().for_each(|process| process.poll());
        std::thread::sleep(Duration::from_micros(100));
    }
}

fn run_for<const N: usize>(all: [&mut Process; N], time: Duration) {
    let end = Instant::now() + time;
    run(all, |_| Instant::now() >= end);
}

/// Sends one message, and checks that it is the next thing that `to` hears.
fn deliver(from: &mut Process, to: &mut Process) {
    from.endpoint.send(to.name_for(from), &numbered(7, 10));
    run([from, to], |[_, to]| !to.heard.is_empty());
    assert_eq!(std::mem::take(&mut to.heard), [Event::Message(from.name_for(to), numbered(7, 10))]);
}
