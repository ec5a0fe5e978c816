//! A node stays away, and something else happens meanwhile. Neither may wait for the other.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::majorities::hosts;
use super::orders::number;
use super::trial::{A_WHILE, Trial, names};
use crate::lab::status::{Group, Status};
use crate::lab::{Host, Lab, TIMEOUT};

/// Long enough for every timer to take a node for dead.
const A_FEW_SECONDS: Duration = Duration::from_secs(5);
const A_MOMENT: Duration = Duration::from_millis(500);

fn is_rebuilt_without(group: &Group, away: &[usize]) -> bool {
    group.caught_up == group.replicas && group.replicas.iter().all(|node| !away.contains(node))
}

fn does_without(status: &Status, node: Host) -> bool {
    status.groups().all(|group| is_rebuilt_without(group, node.node().as_slice()))
}

impl Trial<'_, '_> {
    pub(super) fn dead_and_restart(&mut self) -> Result<()> {
        let replicas = self.replicas_of_a_home();
        let dead = Host::Node(replicas[0]);
        for (&survivor, is_given_up) in replicas[1..].iter().zip([false, true]) {
            self.say(format_args!("{dead} dead, node{survivor} restarted"));
            self.lab.kill(&[dead])?;
            self.hold(A_FEW_SECONDS)?;
            let blocked =
                self.lab.await_status("led", is_led)?.homes_without_majority(&[replicas[0], survivor]);
            self.with_outage(None, |trial| {
                trial.lab.kill(&hosts(&[survivor]))?;
                trial.restart(&hosts(&[survivor]))?;
                trial.hold_blocked(blocked)?;
                trial
                    .lab
                    .await_status("waiting for the dead node", |status| status.awaited == replicas[..1])?;
                if is_given_up {
                    trial.give_up(dead)?;
                    trial.lab.await_status("served by the survivors", is_led)?;
                    trial.hold(A_WHILE)?;
                }
                trial.restart(&[dead])?;
                trial.lab.await_whole(|_| true).map(drop)
            })?;
        }
        Ok(())
    }

    fn give_up(&mut self, node: Host) -> Result<()> {
        self.say(format_args!("{node} given up"));
        self.lab.operate(&["give-up", "--id", &number(node), "--accept-loss"])
    }

    /// With every node back, and only this one's disk lost, groups may wait for the operator's word on it and on no other.
    pub(super) fn give_up_if_awaited(&mut self, node: Host) -> Result<()> {
        let is_awaited =
            |it: &Status| hosts(&it.awaited) == [node] && it.nodes.iter().all(|it| it.state == "up");
        if !self
            .lab
            .await_status("whole, or waiting for one disk", |it| it.healthy || is_awaited(it))?
            .healthy
        {
            self.give_up(node)?;
        }
        Ok(())
    }

    pub(super) fn dark_machine(&mut self, dark: Host) -> Result<()> {
        let newcomer = self.lab.spare_node()?;
        let nodes = self.all_nodes_but(newcomer);
        let lit: Vec<_> = nodes.iter().copied().filter(|&node| node != dark).collect();
        self.say(format_args!("{dark} by {newcomer}"));
        self.strike(&nodes);
        self.with_outage(None, |trial| {
            trial.lab.kill(&nodes)?;
            trial.restart(&lit)?;
            trial.hold(A_WHILE)?;
            trial.lab.await_status("waiting for the dark machine", |status| !is_led(status))?;
            let order =
                ["replace", "--id", &number(dark), "--with", &Lab::address(newcomer), "--accept-loss"];
            trial.carry_out(&order, Some(newcomer), None)?;
            trial.lab.retire(dark)
        })
    }

    pub(super) fn repair_beside_loss(&mut self) -> Result<()> {
        // The planner looks at the first homes first, and these two may be in more of them.
        let away = self.status.homes[0].replicas[1..].to_vec();
        let lost = self.status.homes_without_majority(&away);
        self.say(format_args!("{} away, blocking homes {lost:?}", names(&hosts(&away))));
        self.with_outage(Some(lost.clone()), |trial| {
            trial.lab.kill(&hosts(&away))?;
            trial.hold(trial.lab.args.repair_after())?;
            trial.lab.await_status("rebuilt", |status| {
                (0..)
                    .zip(&status.homes)
                    .all(|(id, home)| lost.contains(&id) || is_rebuilt_without(home, &away))
            })?;
            trial.restart(&hosts(&away))
        })
    }

    /// Waits until the replicas of a node that cannot work are rebuilt.
    pub(super) fn outlast(&mut self, node: Host) -> Result<()> {
        // Earlier downtime counts too. And a disk that has lost its replicas has room, so it soon gets some back.
        let status = self.lab.await_status("answering", |_| true)?;
        let downtime_ms = node.node().and_then(|id| status.node(id)).map_or(0, |it| it.downtime_ms);
        self.hold(self.lab.args.repair_after().saturating_sub(Duration::from_millis(downtime_ms)))?;
        self.lab.await_status("rebuilt", |status| does_without(status, node))?;
        self.restart_a_neighbour(node)
    }

    pub(super) fn up_for_moments(&mut self, node: Host) -> Result<()> {
        self.say(node);
        let ends_at = Instant::now() + self.lab.args.repair_after() + TIMEOUT;
        self.lab.signal(node, Signal::STOP)?;
        while !does_without(&self.lab.await_status("answering", |_| true)?, node) {
            ensure!(Instant::now() < ends_at, "the replicas of {node} were not rebuilt");
            self.hold(A_WHILE)?;
            self.lab.signal(node, Signal::CONT)?;
            self.hold(A_MOMENT)?;
            self.lab.signal(node, Signal::STOP)?;
        }
        self.restart_a_neighbour(node)?;
        self.lab.signal(node, Signal::CONT)
    }

    /// Their common home would wait for `node`, if that were still a member.
    fn restart_a_neighbour(&mut self, node: Host) -> Result<()> {
        let homes = self.status.homes.iter().map(|home| hosts(&home.replicas));
        let neighbours = homes.filter(|hosts| hosts.contains(&node)).flatten().filter(|&it| it != node);
        let neighbour = self.pick(&Vec::from_iter(neighbours));
        self.say(format_args!("rebuilt, then {neighbour} restarted"));
        self.lab.kill(&[neighbour])?;
        self.restart(&[neighbour])?;
        self.hold(A_WHILE)?;
        self.lab.await_whole(|_| true).map(drop)
    }

    pub(super) fn death_in_restart(&mut self) -> Result<()> {
        // The dead node's heir in the root can only be the node that has no replica of it. While one moves, every node has one.
        let nodes = self.lab.nodes().len();
        self.status = self.lab.await_whole(|status| status.root.replicas.len() < nodes)?;
        let is_outside = |node: &Host| !hosts(&self.status.root.replicas).contains(node);
        let resting = self.pick(&self.lab.nodes().into_iter().filter(is_outside).collect::<Vec<_>>());
        let dead = self.pick(&self.status.root.replicas.clone());
        self.say(format_args!("{resting} to restart, node{dead} dead"));
        let starts = self.lab.starts(resting)?;
        // The two faults may meet, and then some home has one replica of three for a moment.
        self.with_outage(None, |trial| {
            let order = ["restart", "--id", &number(resting)];
            trial.lab.operate(&[&order[..], &["--no-wait"]].concat())?;
            trial.lab.await_status("at that node's turn", |status| {
                status.nodes.iter().all(|node| node.duty.as_deref() != Some("due to restart"))
            })?;
            trial.lab.kill(&[Host::Node(dead)])?;
            trial.hold(trial.lab.args.repair_after())?;
            // If the node had gone down before the other died, their homes wait for the dead one.
            if trial.lab.starts(resting)? == starts {
                trial.lab.await_whole(|status| {
                    status.groups().all(|group| is_rebuilt_without(group, &[dead]))
                        && status.nodes.iter().all(|node| node.duty.is_none())
                })?;
            }
            ensure!(trial.lab.starts(resting)? > starts, "{resting} did not restart");
            trial.restart(&[Host::Node(dead)])
        })
    }
}

fn is_led(status: &Status) -> bool {
    status.groups().all(|group| group.leader.is_some())
}
