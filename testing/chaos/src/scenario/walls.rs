//! Nodes that run and dial out, and that those who need them cannot get at.

use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast_checker::{Anomaly, Event, Outage};

use super::majorities::hosts;
use super::networks::Way;
use super::trial::{A_WHILE, SILENCE, Trial, now};
use crate::lab::network::{self, Direction};
use crate::lab::status::Status;
use crate::lab::{Host, PORT};

/// A section that begins this long after the wall is built has the usual bound of 2 s.
const TIME_TO_NOTICE: Duration = Duration::from_secs(3);
/// By then all its groups must have other leaders.
const TIME_TO_RELIEVE: Duration = Duration::from_secs(5);

impl Trial<'_, '_> {
    /// `diallers` lose their connections to the node's port, and get no new ones.
    pub(super) fn close_port(&mut self, node: Host, diallers: &[Host]) -> Result<()> {
        self.say(node);
        self.hold_wall(node, &[(diallers, &[node])], &format!("tcp dport {PORT}"))
    }

    pub(super) fn refuse_new_connections(&mut self, node: Host) -> Result<()> {
        self.say(node);
        self.hold_wall(node, &[(&self.all_but(&[node]), &[node])], "tcp flags & (syn | ack) == syn")
    }

    pub(super) fn lose_large_packets(&mut self, node: Host, way: Way) -> Result<()> {
        self.say(node);
        self.hold_wall(node, &way.between(&[node], &self.all_but(&[node])).1, "meta length > 1400")
    }

    /// The sections must go on, whoever leads.
    pub(super) fn close_port_for_a_while(&mut self, node: Host, diallers: &[Host]) -> Result<()> {
        self.say(node);
        self.build_wall(&[(diallers, &[node])], &format!("tcp dport {PORT}"))?;
        self.hold(TIME_TO_NOTICE + SILENCE)?;
        self.heal_network()
    }

    pub(super) fn close_port_beside_dead(&mut self) -> Result<()> {
        let mut voters = hosts(&self.status.root.replicas);
        let dead = self.pick(&voters);
        voters.retain(|&it| it != dead);
        let walled = self.pick(&voters);
        self.say(format_args!("{dead} killed"));
        self.lab.kill(&[dead])?;
        self.hold(A_WHILE)?;
        self.close_port_for_a_while(walled, &self.all_but(&[walled]))?;
        self.restart(&[dead])
    }

    fn build_wall(&mut self, directions: &[Direction], packets: &str) -> Result<()> {
        let from = now();
        let to = from + TIME_TO_NOTICE.as_micros() as u64;
        // A wall that stops only programs is no excuse for the others.
        let senders = directions.iter().flat_map(|(senders, _)| *senders);
        let processes = senders.map(|&host| self.lab.process_on(host)).collect();
        self.events.push(Event::Outage(Outage { homes: None, processes, from, to }));
        network::drop_matching(directions, packets)
    }

    fn hold_wall(&mut self, node: Host, directions: &[Direction], packets: &str) -> Result<()> {
        let (id, began) = (node.node().expect("it is a node"), Instant::now());
        self.build_wall(directions, packets)?;
        let is_relieved = |status: &Status| {
            status.node(id).is_some_and(|node| node.out_of_reach)
                && status.groups().all(|group| group.leader.is_some_and(|leader| leader != id))
        };
        self.lab.await_status("a verdict on the node, and other leaders", is_relieved)?;
        let took = began.elapsed();
        self.say(format_args!("relieved after {took:.1?}"));
        if took > TIME_TO_RELIEVE {
            self.findings.push((Anomaly::NoRecovery, format!("{node} was relieved only after {took:.1?}")));
        }
        self.hold(SILENCE)?;
        let status = self.lab.await_status("an answer", |_| true)?;
        if status.groups().any(|group| group.leader == Some(id)) {
            self.findings
                .push((Anomaly::NoRecovery, format!("{node} leads again, and is still out of reach")));
        }
        self.heal_network()
    }
}
