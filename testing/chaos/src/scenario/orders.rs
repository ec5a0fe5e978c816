//! What an operator does to a running cluster. None of it is a fault, so a real one may come on top.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rustix::process::Signal;

use super::trial::{A_WHILE, Trial};
use crate::lab::{Host, Lab, TIMEOUT};

impl Trial<'_, '_> {
    pub(super) fn add_and_remove(&mut self, leaver: Host) -> Result<()> {
        let newcomer = self.lab.spare_node()?;
        self.say(format_args!("{newcomer} added"));
        self.carry_out(&["add", "--nodes", &Lab::address(newcomer)], Some(newcomer), Some(leaver))?;
        self.say(format_args!("{leaver} removed"));
        let bystander = self.pick(&self.all_nodes_but(leaver));
        self.carry_out(&["remove", "--id", &number(leaver)], None, Some(bystander))?;
        // It is left running for a while, as the operator may well do.
        self.hold(A_WHILE)?;
        self.lab.kill(&[leaver])?;
        self.lab.retire(leaver)
    }

    pub(super) fn replace_dead(&mut self, dead: Host) -> Result<()> {
        let newcomer = self.lab.spare_node()?;
        self.say(format_args!("{dead} by {newcomer}"));
        self.lab.kill(&[dead])?;
        self.hold(A_WHILE)?;
        let order = ["replace", "--id", &number(dead), "--with", &Lab::address(newcomer)];
        self.carry_out(&order, Some(newcomer), None)?;
        self.lab.retire(dead)
    }

    pub(super) fn rolling_restart(&mut self) -> Result<()> {
        let starts =
            |lab: &Lab| lab.nodes().into_iter().map(|node| lab.starts(node)).collect::<Result<Vec<_>>>();
        let before = starts(self.lab)?;
        self.carry_out(&["restart"], None, None)?;
        let restarted = starts(self.lab)?.iter().zip(&before).filter(|(now, before)| now > before).count();
        self.say(format_args!("{restarted} nodes"));
        ensure!(restarted == before.len(), "only {restarted} of {} nodes restarted", before.len());
        Ok(())
    }

    /// Gives the order and watches it to its end. Half of the time, `victim` fails just after it was given.
    pub(super) fn carry_out(
        &mut self,
        order: &[&str],
        newcomer: Option<Host>,
        victim: Option<Host>,
    ) -> Result<()> {
        // Asking again would order a second round of restarts, if the first were over by then.
        if newcomer.is_some() || victim.is_some() {
            self.lab.operate(&[order, &["--no-wait"]].concat())?;
        }
        newcomer.into_iter().try_for_each(|node| self.lab.start(node))?;
        if let Some(victim) = victim.filter(|_| self.rng.random()) {
            let into_the_order = Duration::from_millis(self.rng.random_range(0..1000));
            self.hold(into_the_order)?;
            self.say(format_args!("{victim} paused meanwhile"));
            self.lab.signal(victim, Signal::STOP)?;
            self.hold(A_WHILE)?;
            self.lab.signal(victim, Signal::CONT)?;
        }
        let timeout = TIMEOUT * self.lab.nodes().len() as u32 / 3;
        self.lab.operate(&[order, &["--timeout", &timeout.as_secs().to_string()]].concat())?;
        self.lab.check_alive()
    }

    pub(super) fn all_nodes_but(&self, node: Host) -> Vec<Host> {
        self.lab.nodes().into_iter().filter(|&other| other != node).collect()
    }
}

pub(super) fn number(node: Host) -> String {
    node.node().expect("orders are about nodes").to_string()
}
