//! Rounds that take time. A process has none of those until it is [given a core](World::share_core).

use std::ops::Range;
use std::time::Duration;

use holdfast_wire::Peer;
use holdfast_wire::links::{CoreUse, LinkSample};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

use super::World;
use crate::{Micros, SECOND};

/// What a core spends on all that its processes take in or send.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// Whatever its size.
    pub per_packet: Micros,
    /// It stands for all the work that the messages cause.
    pub per_kilobyte: Micros,
}

/// How a machine's host takes its core away, again and again.
#[derive(Clone, Copy, Debug)]
pub struct Theft {
    /// Of all the time.
    pub percent: u64,
    /// The mean length of a stop. Most are shorter, and a few are many times as long.
    pub stop: Micros,
}

struct Thief {
    theft: Theft,
    rng: SmallRng,
    next_stop: Range<Micros>,
}

impl Thief {
    fn plan_next_stop(&mut self) {
        let Theft { percent, stop } = self.theft;
        let mut draw = |mean: Micros| (mean as f64 * -(1.0 - self.rng.random::<f64>()).ln()) as Micros;
        let begins = self.next_stop.end + draw(stop * (100 - percent) / percent);
        self.next_stop = begins..begins + draw(stop);
    }

    /// When work ends that could begin `at` that time.
    fn delay(&mut self, mut at: Micros, mut work: Micros) -> Micros {
        while at + work >= self.next_stop.start {
            work -= self.next_stop.start.saturating_sub(at);
            at = at.max(self.next_stop.end);
            self.plan_next_stop();
        }
        at + work
    }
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
    thief: Option<Thief>,
    /// How long it has had work, and been stopped.
    stolen: Micros,
}

impl Core {
    fn work(&mut self, cost: Micros, now: Micros) {
        let begins = now.max(self.busy_until);
        self.busy_until = self.thief.as_mut().map_or(begins + cost, |thief| thief.delay(begins, cost));
        self.stolen += self.busy_until - begins - cost;
    }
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
    /// When it was last told of its core's stolen time, and that time then.
    theft_sampled: (Micros, Micros),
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
        let core = &mut self.cores[seat.core];
        let cost = work.packets * core.costs.per_packet + work.bytes * core.costs.per_kilobyte / 1000;
        core.work(cost, now);
        seat.wanted += core.busy_until - seat.ends.max(now);
        seat.got += cost;
        seat.rounds += u32::from(seat.began != now);
        (seat.began, seat.ends) = (now, core.busy_until);
    }

    /// Until when a round that is due now must wait, if the process's host steals time. It sees that wait on its clock.
    pub fn wait_for_turn(&mut self, process: Peer, now: Micros) -> Option<Micros> {
        let seat = self.seats.get_mut(&process)?;
        let core = Some(&mut self.cores[seat.core]).filter(|core| core.thief.is_some())?;
        core.work(0, now);
        seat.wanted += core.busy_until - now;
        Some(core.busy_until).filter(|&free_at| free_at > now)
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

    /// The percentage of the time that was stolen from the process's core, if a node's driver is due to tell it.
    pub fn sample_theft(&mut self, process: Peer, now: Micros) -> Option<u8> {
        let seat = self.seats.get_mut(&process).filter(|seat| now >= seat.theft_sampled.0 + SECOND)?;
        let stolen = self.cores[seat.core].stolen;
        let (since, before) = std::mem::replace(&mut seat.theft_sampled, (now, stolen));
        Some(((stolen - before) * 100 / (now - since)).min(100) as u8)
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
        self.cores.cores.push(Core { costs, busy_until: 0, thief: None, stolen: 0 });
        self.cores.seats.extend(processes.iter().map(|&it| (it, Seat { core, ..Seat::default() })));
    }

    /// From now on the host takes time from the core that this process [shares](World::share_core).
    pub fn steal(&mut self, process: Peer, theft: Theft) {
        let mut thief =
            Thief { theft, rng: SmallRng::from_rng(&mut self.rng), next_stop: self.now..self.now };
        thief.plan_next_stop();
        self.cores.cores[self.cores.seats[&process].core].thief = Some(thief);
    }
}
