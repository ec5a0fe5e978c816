//! Spacing out a loop's rounds, so that its packets stay full.
//!
//! A loop that runs as fast as it can sends nearly empty packets until it is out of CPU, and a packet costs the kernel
//! and the network far more than the messages in it. So a loop has an allowance of packets a second, and sleeps off what
//! it overdraws while the next round's messages pile up. A light load never waits, and the more peers a busy loop has,
//! the longer its rounds. A round has a cost of its own too, in waking the threads at both ends, so a busy loop with one
//! peer, such as a compute node's in a cell, is paced as if it had several.
//!
//! A node in a cluster with cells is not paced. It passes on others' messages, so it always listens, and keeps to a timetable instead.

use std::time::{Duration, Instant};

use holdfast_wire::layout::Layout;

use crate::{Counters, Endpoint};

/// How much unused allowance is kept.
const BURST: Duration = Duration::from_millis(20);
/// A round waits for no more packets than this, however many peers there are.
const MOST_PACKETS_OWED: u32 = 96;
/// A shorter sleep costs more than it saves.
const SHORTEST_PAUSE: Duration = Duration::from_micros(100);
/// A round counts as at least this many packets...
const PACKETS_PER_ROUND: u32 = 8;
/// ...unless its loop sends under a megabyte a second. Then latency matters more.
const TIME_PER_BYTE: Duration = Duration::from_micros(1);

/// Tells a loop how long to sleep after a round, from what the round sent.
#[derive(Debug)]
pub struct Pacer {
    has_cells: bool,
    counted: Counters,
    /// When the packets sent so far are paid for.
    paid_at: Instant,
}

impl Pacer {
    /// The allowance follows from the endpoint's [packet interval](Endpoint::packet_interval).
    pub fn new(layout: &Layout) -> Pacer {
        Pacer { has_cells: layout.cells > 0, counted: Counters::default(), paid_at: Instant::now() }
    }

    /// Call at the end of each round, after the flush.
    pub fn pause(&mut self, endpoint: &Endpoint) {
        let before = std::mem::replace(&mut self.counted, endpoint.counters());
        // In a small cluster rounds fill their packets unaided, and a pause only adds latency.
        if !self.has_cells && !endpoint.has_many_peers() {
            return;
        }
        let packets = self.counted.packets_sent - before.packets_sent;
        let per_packet = endpoint.packet_interval().unwrap_or_default();
        let cost = cost(per_packet, packets as u32, (self.counted.bytes_sent - before.bytes_sent) as u32);
        let now = Instant::now();
        let owed = self.paid_at.max(now.checked_sub(BURST).unwrap_or(now)) + cost;
        self.paid_at = owed.min(now + per_packet * MOST_PACKETS_OWED);
        if self.paid_at >= now + SHORTEST_PAUSE {
            std::thread::sleep(self.paid_at - now);
        }
    }
}

fn cost(per_packet: Duration, packets: u32, bytes: u32) -> Duration {
    (per_packet * PACKETS_PER_ROUND).min(TIME_PER_BYTE * bytes).max(per_packet * packets)
}
