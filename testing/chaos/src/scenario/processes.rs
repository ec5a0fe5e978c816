//! Processes that die, stand still or lose track of time; and the case where none does.

use std::time::Duration;

use anyhow::{Context, Result};
use holdfast_checker::{Anomaly, Event, Outage};
use rand::Rng;
use rustix::process::Signal;

use super::trial::{A_WHILE, SILENCE, Trial, now};
use crate::lab::shim::Knob;
use crate::lab::status::Status;
use crate::lab::{Host, TIMEOUT, poll};

/// Just over the time within which a silent compute node's sections must be settled.
const DEAD_COMPUTE: Duration = Duration::from_millis(5500);
const HOUR_S: i64 = 3600;

impl Trial<'_, '_> {
    pub(super) fn calm(&mut self) -> Result<()> {
        let terms = self.await_quiet()?;
        self.fault.to = now();
        self.say("full load");
        self.hold(SILENCE)?;
        self.require_terms(&terms)
    }

    /// Returns every group's term, once no more hand-overs are to come.
    pub(super) fn await_quiet(&mut self) -> Result<Vec<u64>> {
        // A node that has lost its replicas to downtime gets them back when that has run off.
        let repair_ms = self.lab.args.repair_after().as_millis() as u64;
        let is_rested = |status: &Status| status.nodes.iter().all(|node| node.downtime_ms < repair_ms);
        if !is_rested(&self.status) {
            self.lab.await_whole(is_rested)?;
            self.hold(A_WHILE)?;
            // That was no fault, so it excuses no try that failed.
            self.fault.from = now();
        }
        // Leaders may still be moving back after the last fault, some only after a probation of several seconds.
        let mut mover = self.lab.mover()?;
        poll(TIMEOUT, || Ok(mover.has_preferred_leaders().then_some(())))?
            .context("the preferred leaders did not get their places back")?;
        let mut terms = self.status.terms();
        poll(TIMEOUT, || {
            self.hold(A_WHILE)?;
            let before = std::mem::replace(&mut terms, self.lab.await_whole(|_| true)?.terms());
            Ok((before == terms).then_some(()))
        })?;
        Ok(terms)
    }

    pub(super) fn require_terms(&mut self, terms: &[u64]) -> Result<()> {
        let after = self.lab.await_whole(|_| true)?.terms();
        if after != terms {
            let explanation = format!(
                "with no leader worse off than the rest, the homes' and the root's terms went from {terms:?} to {after:?}"
            );
            self.findings.push((Anomaly::FailureWithoutFault, explanation));
        }
        Ok(())
    }

    pub(super) fn kill_one(&mut self, host: Host) -> Result<()> {
        // A node may be back before anybody has missed it.
        let away = match host {
            Host::Node(_) | Host::Twin(_) => self.pick(&[Duration::ZERO, A_WHILE, A_WHILE]),
            Host::Compute(_) => DEAD_COMPUTE,
        };
        self.say(format_args!("{host} for {away:?}"));
        self.lab.kill(&[host])?;
        self.hold_silent(&[host], away)?;
        self.restart(&[host])
    }

    pub(super) fn kill_together(&mut self, hosts: &[Host]) -> Result<()> {
        self.say(format_args!("{} processes", hosts.len()));
        self.strike(hosts);
        let (nodes, computes) = hosts.split_at(self.lab.nodes().len());
        self.with_outage(None, |trial| {
            trial.lab.kill(hosts)?;
            trial.restart(nodes)
        })?;
        self.restart(computes)
    }

    pub(super) fn pause(&mut self, host: Host) -> Result<()> {
        self.say(host);
        self.lab.signal(host, Signal::STOP)?;
        self.hold_silent(&[host], SILENCE)?;
        self.lab.signal(host, Signal::CONT)
    }

    pub(super) fn jump_clocks(&mut self) -> Result<()> {
        self.say("all, by up to 12 h");
        for host in self.lab.hosts() {
            self.lab.shim(host).set(Knob::WallShiftS, self.rng.random_range(-12..=12) * HOUR_S)?;
        }
        self.hold(A_WHILE)?;
        // A second jump, after which the hosts' logs can be read side by side again.
        self.lab.hosts().into_iter().try_for_each(|host| self.lab.shim(host).set(Knob::WallShiftS, 0))?;
        self.hold(A_WHILE)
    }

    /// As after a virtual machine was suspended. Such a clock never goes back.
    pub(super) fn jump_timer(&mut self, among: &[Host]) -> Result<()> {
        let host = self.pick(among);
        self.say(host);
        let shim = self.lab.shim(host);
        shim.set(Knob::MonotonicShiftS, shim.get(Knob::MonotonicShiftS)? + HOUR_S)?;
        self.hold(A_WHILE)
    }

    pub(super) fn restart(&mut self, hosts: &[Host]) -> Result<()> {
        hosts.iter().try_for_each(|&host| self.lab.start(host))?;
        let mut computes = hosts.iter().filter(|host| matches!(host, Host::Compute(_)));
        computes.try_for_each(|&compute| self.lab.await_recorder(compute))
    }

    /// Excuses the sections that need `homes`, or with `None` all, from before `harm` until the cluster is whole.
    pub(super) fn with_outage(
        &mut self,
        homes: Option<Vec<u32>>,
        harm: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let from = now();
        let outcome = harm(self).and_then(|()| self.recover());
        self.events.push(Event::Outage(Outage { homes, processes: None, from, to: now() }));
        outcome
    }
}
