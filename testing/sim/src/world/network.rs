//! What becomes of a packet: when it arrives, how often, and whether at all.

use holdfast_wire::Peer;
use rand::Rng;
use rand::rngs::SmallRng;
use rustc_hash::{FxHashMap, FxHashSet};

use super::limps::Limps;
use crate::coverage::{Coverage, Seen};
use crate::{Micros, SECOND};

/// The longest that a late or repeated packet is on its way: longer than a failover, a settling or a fence.
const LATEST: Micros = 8 * SECOND;

/// How badly the network behaves, everywhere at once. The chances are per packet.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weather {
    /// That it never arrives.
    pub loss: f64,
    /// That it arrives again later.
    pub repeats: f64,
    /// That it is held up, for as much as several seconds.
    pub lateness: f64,
    /// Each message travels alone, and may overtake others.
    pub reorders: bool,
}

/// The links between all processes.
#[derive(Debug, Default)]
pub struct Network {
    /// As in the [`Setup`](crate::Setup).
    latency: Micros,
    jitter: bool,
    /// May be changed at any time, for the packets that are sent from then on.
    pub weather: Weather,
    /// A cut holds packets back until it is mended, as TCP does, instead of losing them.
    pub cuts_delay: bool,
    /// The packets that cuts are holding back, oldest first.
    pub(super) held: Vec<(Peer, Peer, Vec<u8>)>,
    /// When the last late or repeated packet arrives.
    pub last_straggler: Micros,
    pub(super) limps: Limps,
    /// How many cuts lie between a sender and a receiver.
    cuts: FxHashMap<(Peer, Peer), u32>,
    /// When the last packet on each link arrives, so that the next does not overtake it.
    last_arrivals: FxHashMap<(Peer, Peer), Micros>,
    /// Nodes cannot dial compute nodes: they answer on connections that the compute nodes made.
    dialled: FxHashSet<(Peer, Peer)>,
}

impl Network {
    /// With no cuts, and fair weather.
    pub fn new(latency: Micros, jitter: bool) -> Network {
        Network { latency, jitter, ..Network::default() }
    }

    /// Loses what `from` sends to `to`, and not the other way round.
    pub fn cut(&mut self, from: Peer, to: Peer) {
        *self.cuts.entry((from, to)).or_default() += 1;
    }

    /// Undoes one [`Network::cut`].
    pub fn mend(&mut self, from: Peer, to: Peer) {
        match self.cuts.get_mut(&(from, to)) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = self.cuts.remove(&(from, to)),
        }
    }

    /// Whether a cut lies in this direction. The other may be open.
    pub fn is_cut(&self, from: Peer, to: Peer) -> bool {
        self.cuts.contains_key(&(from, to))
    }

    pub(super) fn has_dialled(&self, from: Peer, to: Peer) -> bool {
        self.dialled.contains(&(from, to))
    }

    pub(super) fn note_dialled(&mut self, from: Peer, to: Peer) {
        self.dialled.insert((from, to));
    }

    /// Ends a process's connections, and returns who was at their other ends.
    pub(super) fn hang_up(&mut self, peer: Peer) -> Vec<Peer> {
        self.held.retain(|&(from, to, _)| from != peer && to != peer);
        let ended = self.dialled.extract_if(|&(from, to)| from == peer || to == peer);
        let mut others: Vec<_> = ended.map(|(from, to)| if from == peer { to } else { from }).collect();
        others.sort_unstable();
        others.dedup();
        others
    }

    /// When a packet that is sent now arrives, and when a second copy does.
    pub(super) fn arrivals(
        &mut self,
        link: (Peer, Peer),
        bytes: usize,
        now: Micros,
        rng: &mut SmallRng,
        coverage: &mut Coverage,
    ) -> [Option<Micros>; 2] {
        let Weather { loss, repeats, lateness, reorders } = self.weather;
        let mut happens = |chance: f64, seen| {
            let happens = chance > 0.0 && rng.random_bool(chance);
            happens.then(|| coverage.note(seen)).is_some()
        };
        if self.is_cut(link.0, link.1) || happens(loss, Seen::PacketLost) {
            return [None, None];
        }
        let (late, repeated) = (happens(lateness, Seen::PacketLate), happens(repeats, Seen::PacketRepeated));
        let mut arrival =
            now + self.latency + if self.jitter { rng.random_range(0..=self.latency) } else { 0 };
        arrival += self.limps.delay(link, bytes, now, rng);
        if late {
            arrival += crate::spread(rng, 1, LATEST);
        } else if !reorders {
            let last = self.last_arrivals.entry(link).or_default();
            arrival = arrival.max(*last);
            *last = arrival;
        }
        let again = repeated.then(|| arrival + crate::spread(rng, 1, LATEST));
        self.last_straggler = self.last_straggler.max(again.unwrap_or(arrival));
        [Some(arrival), again]
    }
}
