//! One playing of a scenario, and what it tells the checker.
//!
//! A fault lasts until the next one starts, so that leaders moving back count towards it. Only `calm` leaves a gap.

use std::fmt::{Display, Write};
use std::time::Duration;

use anyhow::Result;
use holdfast_checker::{Anomaly, Event, Fault, Micros};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::Scenario;
use crate::clock::Clock;
use crate::lab::status::Status;
use crate::lab::{Host, Lab, poll};

/// How long a pause or a cut lasts.
pub const SILENCE: Duration = Duration::from_secs(10);
/// Long enough for a fault's bound of 2 s, or for some hundred commits, to pass.
pub const A_WHILE: Duration = Duration::from_secs(3);

pub struct Trial<'a, 'lab> {
    pub(super) lab: &'a mut Lab<'lab>,
    pub(super) rng: SmallRng,
    /// From just before the fault.
    pub(super) status: Status,
    pub(super) fault: Fault,
    /// Outages and times of blocking.
    pub(super) events: Vec<Event>,
    /// Broken promises that only the lab can see.
    pub findings: Vec<(Anomaly, String)>,
    scenario: Scenario,
    recovery: Option<Duration>,
}

pub fn now() -> Micros {
    Clock::MACHINE.now()
}

impl<'a, 'lab> Trial<'a, 'lab> {
    pub fn new(lab: &'a mut Lab<'lab>, scenario: Scenario, rng: SmallRng) -> Result<Self> {
        if scenario.needs_rested_nodes() {
            let downtime_ms = lab.await_whole(|_| true)?.nodes.iter().map(|node| node.downtime_ms).max();
            let downtime = Duration::from_millis(downtime_ms.unwrap_or(0));
            poll(downtime, || lab.check_alive().map(|()| None::<()>))?;
        }
        let (from, kind, detail) = (now(), scenario.to_string(), String::new());
        let fault = Fault { kind, detail, from, healed: 0, to: 0, victims: Vec::new(), silenced: None };
        let status = lab.await_whole(|_| true)?;
        Ok(Trial {
            lab,
            rng,
            status,
            fault,
            events: Vec::new(),
            findings: Vec::new(),
            scenario,
            recovery: None,
        })
    }

    pub fn run(&mut self) -> Result<()> {
        let outcome = self.play_and_rest();
        if let Some(stall) = self.lab.probe.take_stall() {
            self.say(format_args!("and the whole machine stalled for {stall:?}"));
        }
        outcome
    }

    fn play_and_rest(&mut self) -> Result<()> {
        self.play(self.scenario)?;
        self.recover()?;
        // Sometimes the next fault strikes as soon as the cluster calls itself healthy.
        let rest = Duration::from_millis(self.rng.random_range(-1000..2000_i64).max(0) as u64);
        self.hold(if self.fault.victims.is_empty() { rest } else { A_WHILE })
    }

    pub fn summary(&self) -> String {
        let recovery =
            self.recovery.map_or("never whole again".to_owned(), |took| format!("whole after {took:.1?}"));
        format!("{}; {recovery}", self.fault.detail)
    }

    pub fn into_events(mut self) -> Vec<Event> {
        if self.fault.to == 0 {
            self.fault.to = now();
        }
        self.note_healed();
        self.events.push(Event::Fault(self.fault));
        self.events
    }

    /// Call when the harm is undone.
    pub(super) fn recover(&mut self) -> Result<()> {
        if self.recovery.is_none() {
            self.note_healed();
            self.lab.await_whole(|_| true)?;
            self.recovery = Some(Duration::from_micros(now() - self.fault.healed));
        }
        Ok(())
    }

    fn note_healed(&mut self) {
        if self.fault.healed == 0 {
            self.fault.healed = now();
        }
    }

    /// Lets the load run.
    pub(super) fn hold(&mut self, time: Duration) -> Result<()> {
        poll(time, || self.lab.check_alive().map(|()| None::<()>)).map(drop)
    }

    /// Lets the load run while `hosts` are silent, and holds their recorders to the promises about that.
    pub(super) fn hold_silent(&mut self, hosts: &[Host], time: Duration) -> Result<()> {
        let from = now();
        self.strike(hosts);
        self.hold(time)?;
        self.fault.silenced = Some((from, now()));
        Ok(())
    }

    /// Frees the recorders on `hosts` from the time bound until the fault is undone.
    pub(super) fn strike(&mut self, hosts: &[Host]) {
        self.fault.victims.extend(hosts.iter().filter_map(|&host| self.lab.process_on(host)));
    }

    pub(super) fn say(&mut self, words: impl Display) {
        let separator = if self.fault.detail.is_empty() { "" } else { ", " };
        let _ = write!(self.fault.detail, "{separator}{words}");
    }

    /// A fault that touched nothing tests nothing.
    pub(super) fn require_effect(&mut self, affected: u64, what: &str) {
        self.say(format_args!("{affected} {what}"));
        if affected == 0 {
            self.findings
                .push((Anomaly::EmptyRun, format!("{} had no effect: {}", self.scenario, self.fault.detail)));
        }
    }

    pub(super) fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among.choose(&mut self.rng).expect("there is something to pick").clone()
    }

    pub(super) fn home_leader(&mut self) -> Host {
        let leaders: Vec<_> = self.status.homes.iter().filter_map(|home| home.leader).collect();
        Host::Node(self.pick(&leaders))
    }

    pub(super) fn root_leader(&self) -> Host {
        Host::Node(self.status.root.leader.expect("the cluster is whole"))
    }

    pub(super) fn compute(&mut self) -> Host {
        self.pick(&self.lab.computes())
    }
}

pub fn names(hosts: &[Host]) -> String {
    hosts.iter().map(Host::to_string).collect::<Vec<_>>().join("+")
}
