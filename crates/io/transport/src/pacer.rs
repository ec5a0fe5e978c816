//! Spacing out a loop's rounds, so that its packets stay full.
//!
//! A loop that runs as fast as it can sends nearly empty packets until it is out of CPU, and a packet costs the kernel
//! and the network far more than the messages in it. So a loop has an allowance of packets a second, and sleeps off what
//! it overdraws while the next round's messages pile up. A light load never waits, and the more peers a busy loop has,
//! the longer its rounds. A round has a cost of its own too, in waking the threads at both ends, so a busy loop with one
//! peer, such as a compute node's in a cell, is paced as if it had several.

use std::time::{Duration, Instant};

use holdfast_wire::layout::Layout;

use crate::{Counters, Endpoint};

/// How much unused allowance is kept.
const BURST: Duration = Duration::from_millis(20);
/// A round waits for no more packets than this, however many peers there are: 8 ms with four cores.
const MOST_PACKETS_OWED: u32 = 96;
/// A shorter sleep costs more than it saves.
const SHORTEST_PAUSE: Duration = Duration::from_micros(100);
/// For one core, two, three, and more. Beyond the last, packets queue in the network's own threads whatever cores there are.
const PACKETS_PER_S: [u32; 4] = [2_000, 4_000, 8_000, 12_000];
/// A round counts as at least this many packets...
const PACKETS_PER_ROUND: u32 = 8;
/// ...unless its loop sends under a megabyte a second. Then latency matters more.
const TIME_PER_BYTE: Duration = Duration::from_micros(1);

/// Tells a loop how long to sleep after a round, from what the round sent.
#[derive(Debug)]
pub struct Pacer {
    per_packet: Duration,
    has_cells: bool,
    /// Trial.
    pub knob: usize,
    counted: Counters,
    /// When the packets sent so far are paid for.
    paid_at: Instant,
}

impl Pacer {
    /// The allowance follows the machine's cores. `HOLDFAST_PACKETS_PER_S` sets it instead, and 0 lifts it.
    pub fn new(layout: &Layout) -> Pacer {
        let setting = std::env::var("HOLDFAST_PACKETS_PER_S").ok().and_then(|value| value.parse().ok());
        let cores = std::thread::available_parallelism().map_or(1, usize::from).min(PACKETS_PER_S.len());
        let allowance = setting.unwrap_or(PACKETS_PER_S[cores - 1]);
        Pacer {
            per_packet: Duration::from_secs(1).checked_div(allowance).unwrap_or_default(),
            has_cells: layout.cells > 0,
            knob: { holdfast_wire::knobs::start(); holdfast_wire::knobs::LANE_US },
            counted: Counters::default(),
            paid_at: Instant::now(),
        }
    }

    /// Call at the end of each round, after the flush.
    pub fn pause(&mut self, endpoint: &Endpoint) {
        let before = std::mem::replace(&mut self.counted, endpoint.counters());
        // In a small cluster rounds fill their packets unaided, and a pause only adds latency.
        if !self.has_cells && !endpoint.has_many_peers() {
            return;
        }
        if self.has_cells {
            self.per_packet = Duration::from_micros(holdfast_wire::knobs::get(self.knob));
        }
        let packets = self.counted.packets_sent - before.packets_sent;
        let cost = self.cost(packets as u32, (self.counted.bytes_sent - before.bytes_sent) as u32);
        let now = Instant::now();
        let owed = self.paid_at.max(now.checked_sub(BURST).unwrap_or(now)) + cost;
        self.paid_at = owed.min(now + self.per_packet * MOST_PACKETS_OWED);
        if self.paid_at >= now + SHORTEST_PAUSE {
            std::thread::sleep(self.paid_at - now);
        }
    }

    fn cost(&self, packets: u32, bytes: u32) -> Duration {
        (self.per_packet * PACKETS_PER_ROUND).min(TIME_PER_BYTE * bytes).max(self.per_packet * packets)
    }
}
