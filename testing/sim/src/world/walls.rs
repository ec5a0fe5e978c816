//! Firewalls, paths that lose large packets, and the test dials that find them.
//!
//! A test dial sends no simulated packets. It is answered once its round trips would have been made, if nothing is in its way.

use holdfast_wire::Peer;
use holdfast_wire::reach::{DialProgress, TEST_BYTES, TestDial};
use rustc_hash::{FxHashMap, FxHashSet};

use super::World;
use super::trace::Brief;
use crate::{MILLI, Micros};

const LARGE_PACKET_BYTES: usize = 1400;
/// A connection stands still behind a packet that never arrives, until the transport has replaced it.
const REDIAL_AFTER: Micros = 900 * MILLI;
/// TCP's handshake, TLS's, the hellos, the verdict and the bytes.
const ROUND_TRIPS_PER_TEST: Micros = 5;

/// What stands between one process and another, in that direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Wall {
    /// The first cannot dial the second. Connections that exist go on.
    NewConnections,
    /// The same, and the connections that it has dialled stop too.
    ClosedPort,
    /// Packets of over 1,400 bytes are lost.
    LargePackets,
}

type Filter = Box<dyn Fn(Peer, Peer) -> bool>;

#[derive(Default)]
pub(super) struct Walls {
    walls: Vec<(Wall, Filter)>,
    /// The pairs that were connected when the last wall was built, both ways round.
    connected: FxHashSet<(Peer, Peer)>,
    stalled_until: FxHashMap<(Peer, Peer), Micros>,
    /// When each link's last test dial began.
    dialled_at: FxHashMap<(Peer, Peer), Micros>,
}

impl Walls {
    fn has(&self, wall: Wall, from: Peer, to: Peer) -> bool {
        self.walls.iter().any(|(it, applies)| *it == wall && applies(from, to))
    }

    fn may_dial(&self, from: Peer, to: Peer) -> bool {
        !self.has(Wall::NewConnections, from, to) && !self.has(Wall::ClosedPort, from, to)
    }

    pub fn hang_up(&mut self, peer: Peer) {
        self.connected.retain(|&(from, to)| from != peer && to != peer);
    }

    /// Whether a packet gets through. Two nodes need only one of them to dial.
    pub fn pass(&mut self, from: Peer, to: Peer, bytes: usize, now: Micros) -> bool {
        if self.walls.is_empty() {
            return true;
        }
        let is_open = |dialler, listener| {
            let is_kept =
                self.connected.contains(&(from, to)) && !self.has(Wall::ClosedPort, dialler, listener);
            matches!(listener, Peer::Node(_)) && (is_kept || self.may_dial(dialler, listener))
        };
        let is_stalled = self.stalled_until.get(&(from, to)).is_some_and(|&until| now < until);
        if is_stalled || !is_open(from, to) && !is_open(to, from) {
            return false;
        }
        let is_lost = bytes > LARGE_PACKET_BYTES && self.has(Wall::LargePackets, from, to);
        if is_lost {
            self.stalled_until.insert((from, to), now + REDIAL_AFTER);
        }
        !is_lost
    }
}

impl World {
    /// Puts a wall on each link to which it `applies`, from its first process to its second. Later programs meet it too.
    pub fn build_wall(&mut self, wall: Wall, applies: impl Fn(Peer, Peer) -> bool + 'static) {
        let peers = self.peers();
        let pairs = || peers.iter().flat_map(|&from| peers.iter().map(move |&to| (from, to)));
        let walled = Vec::from_iter(pairs().filter(|&(from, to)| from != to && applies(from, to)));
        self.say(format_args!("*** a wall for {wall:?}:{}", Brief(&walled[..])));
        let is_connected =
            |&(a, b): &(Peer, Peer)| self.network.has_dialled(a, b) || self.network.has_dialled(b, a);
        self.walls.connected = pairs().filter(is_connected).collect();
        self.walls.walls.push((wall, Box::new(applies)));
    }

    /// Removes every wall.
    pub fn remove_walls(&mut self) {
        self.say(format_args!("*** the walls are gone"));
        self.walls.walls.clear();
    }

    /// Does for a process what its driver does after each round.
    pub(super) fn advance_test_dials(&mut self, from: Peer) {
        for place in 0..self.test_dials(from).len() {
            let dial = self.test_dials(from)[place];
            self.test_dials(from)[place].progress = self.progress_of(from, dial).max(dial.progress);
        }
    }

    fn test_dials(&mut self, peer: Peer) -> &mut [TestDial] {
        let dials = match peer {
            Peer::Node(node) => self.machines[node as usize].node.as_mut().map(|it| it.test_dials()),
            Peer::Compute(it) => self.computes[it as usize].1.as_mut().map(|it| it.coordinator.test_dials()),
        };
        dials.unwrap_or_default()
    }

    fn progress_of(&mut self, from: Peer, dial: TestDial) -> DialProgress {
        let (to, now) = (Peer::Node(dial.node), self.now);
        if dial.progress == DialProgress::Wanted || !self.walls.dialled_at.contains_key(&(from, to)) {
            self.walls.dialled_at.insert((from, to), now);
        }
        let links = [(from, to), (to, from)];
        let is_cut = links.iter().any(|&(a, b)| self.network.is_cut(a, b));
        if is_cut || !self.nodes().contains(&dial.node) || !self.is_up(to) || !self.walls.may_dial(from, to) {
            return DialProgress::Dialling;
        }
        let bytes_per_trip = TEST_BYTES / ROUND_TRIPS_PER_TEST as usize;
        let trips =
            links.map(|link| self.setup.latency + self.network.limps.usual_delay(link, bytes_per_trip, now));
        let trips_made = (now - self.walls.dialled_at[&(from, to)]) / (trips[0] + trips[1]).max(1);
        let loses_bytes = links.iter().any(|&(a, b)| self.walls.has(Wall::LargePackets, a, b));
        match ROUND_TRIPS_PER_TEST.saturating_sub(trips_made) {
            _ if self.process(to).pauses > 0 => DialProgress::Connected,
            0 if !loses_bytes => DialProgress::Answered,
            0 | 1 => DialProgress::Greeted,
            ROUND_TRIPS_PER_TEST => DialProgress::Dialling,
            _ => DialProgress::Connected,
        }
    }
}
