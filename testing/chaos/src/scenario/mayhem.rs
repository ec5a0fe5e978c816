//! Faults that overlap, and strike in the middle of the recovery from others.
//!
//! Only one node's disk ever goes bad, and only once, so no acknowledged section may be lost.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use holdfast_checker::Micros;
use rand::Rng;
use rustix::process::Signal;

use super::trial::{Trial, now};
use crate::lab::mover::Mover;
use crate::lab::shim::Knob;
use crate::lab::{Host, disk, network};

const DURATION: Micros = 20_000_000;
/// With more, too little commits for the record to show anything.
const MOST_HURT_AT_ONCE: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Harm {
    Killed,
    Paused,
    SlowDisk,
    /// From that host's packets, or with `None` from everybody in both directions.
    Cut(Option<Host>),
}

/// Each hurt host, and when it is to be mended.
type Hurt = BTreeMap<Host, (Harm, Micros)>;

impl Trial<'_, '_> {
    pub(super) fn mayhem(&mut self) -> Result<()> {
        let unlucky = self.pick(&self.lab.nodes());
        self.copy_disk(unlucky)?;
        self.with_mover(|trial, mover| trial.with_outage(None, |trial| trial.rampage(unlucky, mover)))?;
        self.lab.computes().into_iter().try_for_each(|compute| self.lab.await_recorder(compute))
    }

    fn rampage(&mut self, unlucky: Host, mover: &mut Mover) -> Result<()> {
        let (end, hosts) = (now() + DURATION, self.lab.hosts());
        let (mut hurt, mut faults, mut disk_is_sound) = (Hurt::new(), 0, true);
        while now() < end || !hurt.is_empty() {
            for (host, (harm, _)) in
                hurt.clone().into_iter().filter(|&(_, (_, until))| until.min(end) <= now())
            {
                hurt.remove(&host);
                self.mend(host, harm, &hurt)?;
            }
            mover.order(1, &mut self.rng);
            let host = self.pick(&hosts);
            if now() < end && hurt.len() < MOST_HURT_AT_ONCE && !hurt.contains_key(&host) {
                let other = self.pick(&hosts);
                let harm = self.pick(&[
                    Harm::Killed,
                    Harm::Killed,
                    Harm::Paused,
                    Harm::SlowDisk,
                    Harm::Cut(None),
                    Harm::Cut(Some(other)),
                ]);
                // Around each of the cluster's timeouts: under all, past a failover, past a fence.
                let longest = self.pick(&[100_000, 1_000_000, 1_000_000, 5_000_000]);
                hurt.insert(host, (harm, now() + self.rng.random_range(0..longest)));
                self.harm(host, harm, &hurt)?;
                faults += 1;
                if host == unlucky && harm == Harm::Killed && std::mem::take(&mut disk_is_sound) {
                    self.spoil_disk(host)?;
                }
            }
            let gap = Duration::from_millis(self.rng.random_range(0..400));
            self.hold(gap)?;
        }
        self.say(format_args!("{faults} faults"));
        if disk_is_sound { Ok(()) } else { self.give_up_if_awaited(unlucky) }
    }

    fn harm(&mut self, host: Host, harm: Harm, hurt: &Hurt) -> Result<()> {
        match harm {
            Harm::Killed => self.lab.kill(&[host]),
            Harm::Paused => self.lab.signal(host, Signal::STOP),
            Harm::SlowDisk => self.lab.shim(host).set(Knob::FlushDelayMs, 700),
            Harm::Cut(_) => self.apply_cuts(hurt),
        }
    }

    fn mend(&mut self, host: Host, harm: Harm, still_hurt: &Hurt) -> Result<()> {
        match harm {
            Harm::Killed => self.lab.start(host),
            Harm::Paused => self.lab.signal(host, Signal::CONT),
            Harm::SlowDisk => self.lab.shim(host).set(Knob::FlushDelayMs, 0),
            Harm::Cut(_) => self.apply_cuts(still_hurt),
        }
    }

    fn apply_cuts(&self, hurt: &Hurt) -> Result<()> {
        let everybody = self.lab.hosts();
        let mut directions = Vec::new();
        for (host, (harm, _)) in hurt {
            let host = std::slice::from_ref(host);
            match harm {
                Harm::Cut(Some(other)) => directions.push((std::slice::from_ref(other), host)),
                Harm::Cut(None) => directions.extend([(host, &everybody[..]), (&everybody[..], host)]),
                _ => {}
            }
        }
        network::drop_packets(&directions, 100)
    }

    fn spoil_disk(&mut self, node: Host) -> Result<()> {
        let dir = self.lab.disk(node);
        let (words, outcome) = match self.rng.random_range(0..3) {
            0 => ("empty", disk::wipe(&dir)),
            1 => ("old", disk::go_back_to_copy(&dir)),
            _ => ("damaged", disk::damage(&dir, &mut self.rng).map(drop)),
        };
        self.say(format_args!("{node}'s disk {words}"));
        outcome
    }
}
