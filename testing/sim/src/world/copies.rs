//! Snapshots of a program's memory, from which copies of it resume.
//!
//! A thread cannot be copied here, so a program that is to be has **mirrors** from its start. They do all that it does,
//! unheard, and a snapshot takes one of them away.

use std::sync::Arc;

use holdfast_client::Cache;
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{Epoch, Peer};

use super::clock::Clock;
use super::compute::Compute;
use super::trace::Brief;
use super::{Input, Process, Program, World};
use crate::Micros;

/// A program at one moment, from which a copy can resume later.
pub struct Snapshot {
    compute: Compute,
    clock: Clock,
    /// What had reached its sockets.
    inbox: Vec<Input>,
    taken_at: Micros,
}

impl World {
    /// Starts a compute node with these threads, of which so many snapshots can be taken.
    pub fn attach_copyable(
        &mut self,
        snapshots: usize,
        threads: u64,
        body: impl AsyncFnOnce(Program, u64) + Clone + 'static,
    ) -> Peer {
        assert!(!self.setup.shares_cache, "a mirror needs a cache like the original's");
        self.wiretap.has_copies = true;
        let (peer, number) = (self.attach(), self.computes.len() - 1);
        let clock = self.computes[number].0.clock;
        let cache = || {
            Arc::new(Cache::new(self.setup.layout.homes, self.setup.layout.border(), self.setup.cache_bytes))
        };
        let mirrors =
            (0..snapshots).map(|_| self.new_compute(number as u64, Purpose::Program, cache(), clock));
        let mut mirrors: Vec<Compute> = mirrors.collect();
        let original = self.computes[number].1.as_mut().expect("it has just started");
        for compute in mirrors.iter_mut().chain([&mut *original]) {
            for (thread, body) in (0..threads).zip(std::iter::repeat(body.clone())) {
                compute.spawn(self.now, async move |program| body(program, thread).await);
            }
        }
        original.mirrors = mirrors;
        peer
    }

    /// The program runs on. Panics unless it has a mirror left.
    pub fn take_snapshot(&mut self, peer: Peer) -> Snapshot {
        self.say(format_args!("*** a snapshot of {} is taken", Brief(peer)));
        let Peer::Compute(number) = peer else { panic!("only programs are copied") };
        let (process, compute) = &mut self.computes[number as usize];
        let compute = compute.as_mut().and_then(|it| it.mirrors.pop()).expect("it has a mirror left");
        Snapshot { compute, clock: process.clock, inbox: process.inbox.clone(), taken_at: self.now }
    }

    /// Starts the copy. It writes into connections that are dead, and finds that out only after `deaf_for`.
    pub fn resume_copy(&mut self, snapshot: Snapshot, deaf_for: Micros) -> Peer {
        let Snapshot { compute, clock, inbox, taken_at } = snapshot;
        let number = self.computes.len();
        let peer = Peer::Compute(number as u64);
        self.say(format_args!("*** {} resumes from a snapshot", Brief(peer)));
        compute.program.desk.borrow_mut().copy = number as u64;
        let clock = clock.resumed(taken_at, self.now);
        self.computes
            .push((Process { clock, inbox, ..Process::new(&self.setup, &mut self.rng) }, Some(compute)));
        let links = self.isolate(&[peer]);
        self.wake(peer, self.now);
        self.run_for(deaf_for);
        self.network.hang_up(peer);
        self.mend(&links);
        for node in self.nodes() {
            self.arrive(peer, Input::LinkDown(Peer::Node(node)));
        }
        let compute = self.computes[number].1.as_mut().expect("it has just started");
        compute.coordinator.set_newest_name(number as u64);
        peer
    }

    /// The program makes a new connection, as it does when a node restarts.
    pub fn rename(&mut self, peer: Peer, name: u64) {
        let Peer::Compute(number) = peer else { panic!("only programs are given names") };
        let compute = self.computes[number as usize].1.as_mut().expect("it is running");
        compute.coordinator.set_newest_name(name);
    }

    /// None for a node, for a program that is dead, and for one that has no epoch just now.
    pub fn epoch_of(&self, peer: Peer) -> Option<Epoch> {
        let Peer::Compute(number) = peer else { return None };
        self.computes[number as usize].1.as_ref()?.program.epoch()
    }
}
