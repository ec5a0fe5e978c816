//! Spacing out a loop's rounds, so that its packets stay full.
//!
//! A loop that runs as fast as it can sends nearly empty packets until it is out of CPU, and a packet costs the kernel
//! and the network far more than the messages in it. So a loop has an allowance of packets a second, and sleeps off what
//! it overdraws while the next round's messages pile up. A light load never waits, and the more peers a busy loop has,
//! the longer its rounds.

use std::time::{Duration, Instant};

use crate::Endpoint;

/// How much unused allowance is kept.
const BURST: Duration = Duration::from_millis(20);
/// A round waits no longer, however many peers there are.
const LONGEST_PAUSE: Duration = Duration::from_millis(8);
/// A shorter sleep costs more than it saves.
const SHORTEST_PAUSE: Duration = Duration::from_micros(100);
const DEFAULT_PACKETS_PER_S: u32 = 12_000;

#[derive(Debug)]
pub struct Pacer {
    per_packet: Duration,
    packets_sent: u64,
    /// When the packets sent so far are paid for.
    paid_at: Instant,
}

impl Default for Pacer {
    /// `HOLDFAST_PACKETS_PER_S` changes the allowance; 0 lifts it.
    fn default() -> Pacer {
        let setting = std::env::var("HOLDFAST_PACKETS_PER_S").ok().and_then(|value| value.parse().ok());
        let allowance = setting.unwrap_or(DEFAULT_PACKETS_PER_S);
        Pacer {
            per_packet: Duration::from_secs(1).checked_div(allowance).unwrap_or_default(),
            packets_sent: 0,
            paid_at: Instant::now(),
        }
    }
}

impl Pacer {
    /// Call at the end of each round. Flushes before it sleeps.
    pub fn pause(&mut self, endpoint: &mut Endpoint) {
        let (now, packets_sent) = (Instant::now(), endpoint.counters().packets_sent);
        let new = packets_sent - std::mem::replace(&mut self.packets_sent, packets_sent);
        // With few peers, rounds fill their packets unaided, and a pause only adds latency.
        let new = if endpoint.has_many_peers() { new } else { 0 };
        let owed = self.paid_at.max(now.checked_sub(BURST).unwrap_or(now)) + self.per_packet * new as u32;
        self.paid_at = owed.min(now + LONGEST_PAUSE);
        if self.paid_at >= now + SHORTEST_PAUSE {
            endpoint.flush();
            std::thread::sleep(self.paid_at.saturating_duration_since(Instant::now()));
        }
    }
}
