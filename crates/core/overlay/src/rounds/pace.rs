//! What a process does between two rounds, which follows from how many packets it has been sending.
//!
//! A round takes all that has arrived, and sends and logs all that comes of it. So rounds grow with the load by themselves, and with
//! few peers nothing waits. But a loop with many peers would send nearly empty packets until it is out of CPU. So each process has an
//! *allowance* of packets, by its driver's measure of what one costs. One that overdraws it *rests*, while the next round's messages
//! pile up. A node in a cell passes on others' messages and must always listen, so it keeps to the [timetable](super::Timetable) instead.
//!
//! Waking a core takes longer than a light round. So where cores are spare, a loop with steady traffic *polls* before it sleeps.

use std::time::Duration;

use holdfast_wire::links::Sent;
use holdfast_wire::time::Now;

use super::BEAT;

/// For how long unused allowance is kept, and traffic is remembered.
const BEATS_REMEMBERED: u32 = 20;
/// Signs of life stay well below this.
const STEADY_PACKETS_PER_BEAT: u32 = 2;
/// A rest that is shorter than one in so many of a beat costs more than it saves.
const RESTS_PER_BEAT: u32 = 10;
/// With so few peers, rounds fill their packets unaided. A packet counts in full with twice as many.
const FEW_PEERS: u32 = 12;
/// A rest makes up for no more packets than this, however many peers there are.
const MOST_PACKETS_OWED: u32 = 96;
/// A round wakes threads at both ends, so it counts as at least this many packets, unless its loop sends under a byte in a microsecond.
const PACKETS_PER_ROUND: u32 = 8;
/// A smaller packet counts for less. Those come of peers that each wait for one answer, so a rest would only delay them, and fill no packet.
const FULL_PACKET_BYTES: u32 = 1000;
/// But so many of the smallest count as one, since the network's own threads pay for each.
const TINY_PACKETS_PER_FULL: u32 = 4;

/// What a driver does before its next round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pause {
    /// It takes no input for this long.
    pub rest: Duration,
    /// Then it keeps its core for this much of its wait.
    pub poll: Duration,
}

/// A debt of time, which grows with each packet and which the clock pays off.
#[derive(Debug, Default)]
pub(super) struct Debt {
    paid_at: Now,
}

impl Debt {
    /// Up to `most_saved` of the time since it was paid counts towards the cost.
    pub fn add(&mut self, cost: Duration, most_saved: Duration, most_owed: Duration, now: Now) {
        self.paid_at = (self.paid_at.max(now.saturating_sub(most_saved)) + cost).min(now + most_owed);
    }

    pub fn left(&self, now: Now) -> Duration {
        self.paid_at.saturating_sub(now)
    }
}

/// Chooses a loop's pauses.
#[derive(Debug, Default)]
pub struct Pace {
    /// Its one link carries the messages of many peers, and a gateway pays for each packet.
    has_uplink: bool,
    has_spare_core: bool,
    allowance: Debt,
    /// It is in debt here while its traffic is steady.
    traffic: Debt,
}

impl Pace {
    /// For a loop that is linked to each of its peers.
    pub fn direct(has_spare_core: bool) -> Pace {
        Pace { has_spare_core, ..Pace::default() }
    }

    /// For a compute node in a cluster with cells.
    pub fn of_uplink() -> Pace {
        Pace { has_uplink: true, ..Pace::default() }
    }

    /// Call at the end of each round.
    pub fn pause_after(&mut self, sent: Sent, now: Now) -> Pause {
        let memory = BEAT * BEATS_REMEMBERED;
        let excess_peers = if self.has_uplink { FEW_PEERS } else { sent.peers.saturating_sub(FEW_PEERS) };
        let per_packet = sent.packet_interval * excess_peers.min(FEW_PEERS) / FEW_PEERS;
        let of_round = (per_packet * PACKETS_PER_ROUND).min(Duration::from_micros(sent.bytes));
        let counted_bytes = sent.bytes.min((sent.packets * FULL_PACKET_BYTES).into()) as u32;
        let discount = if self.has_uplink { 1 } else { TINY_PACKETS_PER_FULL };
        let least = of_round.max(per_packet * sent.packets) / discount;
        self.allowance.add(
            least.max(per_packet * counted_bytes / FULL_PACKET_BYTES),
            memory,
            per_packet * MOST_PACKETS_OWED,
            now,
        );
        self.traffic.add(BEAT / STEADY_PACKETS_PER_BEAT * sent.packets, memory, memory, now);

        let rest = self.allowance.left(now);
        if rest >= BEAT / RESTS_PER_BEAT {
            Pause { rest, poll: Duration::ZERO }
        } else if self.has_spare_core && excess_peers < FEW_PEERS {
            Pause { rest: Duration::ZERO, poll: self.traffic.left(now).min(BEAT) }
        } else {
            Pause::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_micros(100);

    /// Rounds with a packet for each peer, every `gap_us` unless it rests. Returns the packets in ten seconds, and the last pause.
    fn run(mut pace: Pace, peers: u32, gap_us: u64) -> (u32, Pause) {
        let sent = Sent { packets: peers, bytes: 1000 * u64::from(peers), peers, packet_interval: INTERVAL };
        let (mut now, mut packets, mut pause) = (Now::from_secs(1), 0, Pause::default());
        while now < Now::from_secs(11) {
            pause = pace.pause_after(sent, now);
            packets += peers;
            now += pause.rest.max(Duration::from_micros(gap_us));
        }
        (packets, pause)
    }

    #[test]
    fn a_loop_with_many_peers_keeps_to_its_allowance_and_a_light_one_never_rests() {
        assert!((100_000..101_000).contains(&run(Pace::direct(true), 30, 100).0));
        assert_eq!(run(Pace::direct(true), 30, 4_000), (75_000, Pause::default()));
        assert!((12_500..12_600).contains(&run(Pace::of_uplink(), 1, 100).0));
    }

    #[test]
    fn small_answers_to_a_crowd_rest_only_at_four_times_the_allowance() {
        let rests = |packets_per_ms| {
            let mut pace = Pace::direct(false);
            let sent = Sent {
                packets: packets_per_ms,
                bytes: 100 * u64::from(packets_per_ms),
                peers: 200,
                packet_interval: INTERVAL,
            };
            (1000..2000).any(|ms| !pace.pause_after(sent, Now::from_millis(ms)).rest.is_zero())
        };
        assert_eq!([38, 42].map(rests), [false, true]);
    }

    #[test]
    fn no_single_peer_more_makes_a_round_much_longer() {
        let rests = Vec::from_iter((1..40).map(|peers| run(Pace::direct(false), peers, 10).1.rest));
        assert_eq!(rests[..12], [Duration::ZERO; 12]);
        assert!(rests.windows(2).all(|pair| pair[1] <= pair[0] + INTERVAL * 3), "{rests:?}");
    }

    #[test]
    fn only_steady_traffic_on_a_spare_core_is_polled_for() {
        assert_eq!(run(Pace::direct(true), 5, 2_000).1.poll, BEAT);
        assert_eq!(run(Pace::direct(true), 5, 3_000).1, Pause::default());
        assert_eq!(run(Pace::direct(false), 5, 2_000).1, Pause::default());
    }
}
