//! Nodes that run and dial out, and that those who need them cannot get at.

use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast_checker::{Anomaly, Event, Outage};

use super::networks::Way;
use super::trial::{SILENCE, Trial, now};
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

    fn hold_wall(&mut self, node: Host, directions: &[Direction], packets: &str) -> Result<()> {
        let (id, from, began) = (node.node().expect("it is a node"), now(), Instant::now());
        let to = from + TIME_TO_NOTICE.as_micros() as u64;
        self.events.push(Event::Outage(Outage { homes: None, from, to }));
        network::drop_matching(directions, packets)?;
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
