//! What can be done to a process: starting, killing, pausing, cutting off, and setting its clock.

use holdfast_server::node::{Restore, TooLittleMemory};
use holdfast_storage::Storage;
use holdfast_wire::links::LinkSample;
use holdfast_wire::{NodeId, Peer};
use rand::Rng;

use super::trace::Brief;
use super::{Chore, Process, World};
use crate::{Micros, Seen, spread};

/// How far a dying node may still get with the writes that it had queued.
const MAX_LAST_CHANGES: u64 = 6;

/// How a process ends, which decides what its peers and its disk see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// `kill -9`: its connections close, and what it wrote stays readable, though it may not be durable yet.
    Killed,
    /// It falls silent, and unflushed writes are dropped or torn.
    PowerLoss,
}

impl World {
    /// Starts a node that is down, from whatever its disk holds.
    pub fn start(&mut self, id: NodeId) {
        self.try_start(id).unwrap_or_else(|lack| panic!("n{id} cannot start: {lack:?}"));
    }

    /// The same, for a node that may have too little memory. It then stays down.
    pub fn try_start(&mut self, id: NodeId) -> Result<(), TooLittleMemory> {
        assert!(!self.is_up(Peer::Node(id)), "node {id} is up already");
        self.say(format_args!("*** n{id} starts"));
        let machine = &mut self.machines[id as usize];
        let former = std::mem::replace(&mut machine.process, Process::new(&self.setup, &mut self.rng));
        machine.boots += u32::from(machine.process.clock.read(self.now) != former.clock.read(self.now));
        let mut config = self.setup.node_config(id, self.rng.random());
        config.boot = self.machines[id as usize].boots;
        self.recall_note(&mut config);
        config.may_found = !self.has_markers && !self.is_salvage;
        let identity = self.identity(id);
        let (machine, mut restore) = (&mut self.machines[id as usize], Restore::new(config));
        let may_defer = !std::mem::take(&mut machine.drive.replays_first) && !self.is_salvage;
        let mut most_bytes = u64::MAX;
        if let Some(longest) = self.setup.replay_step.filter(|_| may_defer) {
            machine.drive.replay_step = spread(&mut self.rng, longest.div_ceil(32), longest);
            machine.drive.replay_from = self.now + self.rng.random_range(0..=self.setup.replay_delay);
            most_bytes = 0;
        }
        let disk = machine.drive.disk.clone();
        let storage = Storage::open_within(disk, identity, self.setup.storage, most_bytes, &mut restore);
        let storage = storage.unwrap_or_else(|error| panic!("n{id} cannot start: {error}"));
        restore.name_directory(|fresh| storage.directory_id(fresh));
        let node = machine.node.insert(restore.finish(machine.process.clock.read(self.now))?);
        if self.is_salvage {
            node.begin_salvage();
        }
        machine.drive.storage = Some(storage);
        self.begin_chore(id, Chore::Tend);
        self.wake(Peer::Node(id), self.now);
        Ok(())
    }

    /// A machine whose node is down already can still lose power.
    pub fn kill(&mut self, peer: Peer, death: Death) {
        self.say(format_args!("*** {} dies: {death:?}", Brief(peer)));
        match peer {
            Peer::Node(node) => {
                let machine = &mut self.machines[node as usize];
                machine.node = None;
                machine.refuses = death == Death::Killed;
                let changes =
                    self.rng.random_range(0..=MAX_LAST_CHANGES).saturating_sub(MAX_LAST_CHANGES / 3);
                if machine.drive.stop(machine.process.clock.read(self.now), changes) && changes > 0 {
                    self.coverage.note(Seen::CrashInMidWrite);
                }
                if death == Death::PowerLoss {
                    machine.drive.disk.crash();
                }
                self.coverage.note(if machine.refuses { Seen::NodeKilled } else { Seen::PowerLoss });
            }
            Peer::Compute(compute) => {
                self.computes[compute as usize].1 = None;
                self.coverage.note(Seen::ComputeKilled);
            }
        }
        self.walls.hang_up(peer);
        for other in self.network.hang_up(peer) {
            if death == Death::Killed {
                self.tell_link_down(other, peer);
            }
        }
    }

    /// What is sent to it meanwhile waits for it. Pauses nest, and end with the process.
    pub fn pause(&mut self, peer: Peer) {
        self.say(format_args!("*** {} is paused", Brief(peer)));
        self.coverage.note(if matches!(peer, Peer::Node(_)) {
            Seen::NodePaused
        } else {
            Seen::ComputePaused
        });
        self.process(peer).pauses += 1;
    }

    /// Undoes one pause. The process runs again once all are undone.
    pub fn resume(&mut self, peer: Peer) {
        self.say(format_args!("*** {} is resumed", Brief(peer)));
        let process = self.process(peer);
        process.pauses = process.pauses.saturating_sub(1);
        self.wake(peer, self.now);
    }

    /// Like [`World::resume`] for a suspended machine, whose clock has stood still since `paused_at`.
    pub fn thaw(&mut self, peer: Peer, paused_at: Micros) {
        self.say(format_args!("*** {}'s clock has stood still", Brief(peer)));
        let now = self.now;
        let process = self.process(peer);
        process.clock = process.clock.resumed(paused_at, now);
        self.resume(peer);
    }

    /// Tells a node what its kernel has had to send again. The simulated network has no kernel.
    pub fn report_links(&mut self, node: NodeId, samples: impl Iterator<Item = LinkSample>) {
        let machine = &mut self.machines[node as usize];
        let now = machine.process.clock.read(self.now);
        machine.node.as_mut().expect("it is up").handle_link_samples(now, samples);
    }

    /// Sets the process's clock forward. Nobody else's moves.
    pub fn jump_clock(&mut self, peer: Peer, ahead: Micros) {
        self.say(format_args!("*** {}'s clock jumps {ahead} us", Brief(peer)));
        self.coverage.note(Seen::ClockJump);
        self.process(peer).clock.jump(ahead);
        self.wake(peer, self.now);
    }

    /// Every node, and every compute node that is alive.
    pub fn peers(&self) -> Vec<Peer> {
        self.nodes().map(Peer::Node).chain(self.computes()).collect()
    }

    /// The links from `side` to everyone else.
    pub fn links_from(&self, side: &[Peer]) -> Vec<(Peer, Peer)> {
        let others = self.peers().into_iter().filter(|peer| !side.contains(peer));
        others.flat_map(|other| side.iter().map(move |&peer| (peer, other))).collect()
    }

    /// Cuts `side` off from everyone else, both ways. Returns the links, to mend them by.
    pub fn isolate(&mut self, side: &[Peer]) -> Vec<(Peer, Peer)> {
        let links: Vec<_> = self.links_from(side).into_iter().flat_map(|(a, b)| [(a, b), (b, a)]).collect();
        self.cut(&links);
        links
    }

    /// Both ends live, and are told that their connection has closed.
    pub fn reset(&mut self, one: Peer, other: Peer) {
        self.say(format_args!("*** reset: {} and {}", Brief(one), Brief(other)));
        self.network.held.retain(|&(from, to, _)| (from, to) != (one, other) && (from, to) != (other, one));
        for (to, gone) in [(one, other), (other, one)] {
            self.schedule(
                self.now + self.setup.latency,
                super::Event::Arrive(to, super::Input::LinkDown(gone)),
            );
        }
    }

    /// Cuts each link from its first process to its second. Cuts add up, so each needs its own mending.
    pub fn cut(&mut self, links: &[(Peer, Peer)]) {
        self.say(format_args!("*** cut:{}", Brief(links)));
        let all: rustc_hash::FxHashSet<_> = links.iter().collect();
        let two_way = links.iter().all(|&(from, to)| all.contains(&(to, from)));
        self.coverage.note(if two_way { Seen::Cut } else { Seen::OneWayCut });
        links.iter().for_each(|&(from, to)| self.network.cut(from, to));
    }

    /// Undoes one cut of each link, and sends on the packets that were held back.
    pub fn mend(&mut self, links: &[(Peer, Peer)]) {
        self.say(format_args!("*** mended:{}", Brief(links)));
        links.iter().for_each(|&(from, to)| self.network.mend(from, to));
        for (from, to, packet) in std::mem::take(&mut self.network.held) {
            self.post(from, to, packet);
        }
    }
}
