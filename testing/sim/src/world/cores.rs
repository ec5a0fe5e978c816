//! Rounds that take time. A process has none of those until it is [given a core](World::share_core).

use std::time::Duration;

use holdfast_wire::Peer;
use holdfast_wire::links::{CoreUse, LinkSample};
use rustc_hash::FxHashMap;

use super::World;
use crate::Micros;

/// What a core spends on all that its processes take in or send.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// Whatever its size.
    pub per_packet: Micros,
    /// It stands for all the work that the messages cause.
    pub per_kilobyte: Micros,
}

#[derive(Clone, Copy)]
pub(super) struct Work {
    packets: u64,
    bytes: u64,
}

impl Work {
    pub fn of<'a>(packets: impl Iterator<Item = &'a Vec<u8>>) -> Work {
        let (packets, bytes) =
            packets.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.len() as u64));
        Work { packets, bytes }
    }
}

struct Core {
    costs: Costs,
    busy_until: Micros,
}

/// A process's core, and its last round there.
#[derive(Default)]
struct Seat {
    core: usize,
    began: Micros,
    ends: Micros,
    /// When its use of the core was last sampled, and that use since.
    sampled_at: Micros,
    wanted: Micros,
    got: Micros,
    rounds: u32,
}

#[derive(Default)]
pub(super) struct Cores {
    cores: Vec<Core>,
    seats: FxHashMap<Peer, Seat>,
}

impl Cores {
    /// Adds to the round that begins now. A core serves rounds in the order in which they begin.
    pub fn charge(&mut self, process: Peer, work: Work, now: Micros) {
        let Some(seat) = self.seats.get_mut(&process) else { return };
        let Core { costs, busy_until } = &mut self.cores[seat.core];
        let cost = work.packets * costs.per_packet + work.bytes * costs.per_kilobyte / 1000;
        *busy_until = now.max(*busy_until) + cost;
        seat.wanted += *busy_until - seat.ends.max(now);
        seat.got += cost;
        seat.rounds += u32::from(seat.began != now);
        (seat.began, seat.ends) = (now, *busy_until);
    }

    /// When the process's packets leave, and its next round may begin.
    pub fn round_ends(&self, process: Peer, now: Micros) -> Micros {
        self.seats.get(&process).map_or(now, |seat| seat.ends.max(now))
    }

    /// What a node's driver would tell it, if that is due.
    pub fn sample(&mut self, process: Peer, now: Micros) -> Option<CoreUse> {
        let seat = self.seats.get_mut(&process)?;
        let [wanted, got, period] = [seat.wanted, seat.got, now - seat.sampled_at].map(Duration::from_micros);
        if period < LinkSample::INTERVAL {
            return None;
        }
        (seat.sampled_at, seat.wanted, seat.got) = (now, 0, 0);
        Some(CoreUse::new(wanted, got, std::mem::take(&mut seat.rounds), period))
    }

    /// How long it took, with the wait for the core.
    pub fn last_round(&self, process: Peer) -> Option<Micros> {
        self.seats.get(&process).map(|seat| seat.ends - seat.began)
    }
}

impl World {
    /// From now on these processes take turns on one core of their own.
    pub fn share_core(&mut self, processes: &[Peer], costs: Costs) {
        let core = self.cores.cores.len();
        self.cores.cores.push(Core { costs, busy_until: 0 });
        self.cores.seats.extend(processes.iter().map(|&it| (it, Seat { core, ..Seat::default() })));
    }
}
