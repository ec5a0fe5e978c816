//! What the nodes have said about themselves.

use std::time::Duration;

use holdfast_transport::Refusal;
use holdfast_wire::reach::Unreachable;
use holdfast_wire::status::NodeStatus;
use holdfast_wire::troubles::{Trouble, Troubles};
use holdfast_wire::view::orders::Duty;
use holdfast_wire::{NodeId, View};

/// What came of asking one node for its status.
#[derive(Clone, Debug)]
pub enum Answer {
    /// It answered.
    Status(Box<NodeStatus>),
    /// Its machine says that nothing listens on the port.
    NotRunning,
    /// Something listens at its address, but will not talk to us.
    Denied(Refusal),
    /// This machine cannot look up its name, for this reason. That says nothing about the node.
    Unresolved(String),
    /// Nothing came in time. It may be dead, paused, cut off or only slow.
    Silent,
}

/// What the nodes said.
#[derive(Clone, Debug)]
pub struct Survey {
    /// The newest that any node has shown.
    pub view: View,
    /// Indexed by [`NodeId`].
    pub answers: Vec<Answer>,
    /// The nodes that have not answered for a while, and that their peers still hear. So they run, and no group waits for them.
    pub heard_by_peers: Vec<NodeId>,
    /// The nodes that run, and give no status until they have replayed their disks. Their answers are [`Answer::Silent`].
    pub replaying: Vec<NodeId>,
}

impl Survey {
    /// None if the node did not answer, or does not exist.
    pub fn status_of(&self, node: NodeId) -> Option<&NodeStatus> {
        match self.answers.get(node as usize)? {
            Answer::Status(status) => Some(status),
            _ => None,
        }
    }

    /// The root's verdict.
    pub fn verdict_on(&self, node: NodeId) -> Option<Unreachable> {
        self.by_the_root(|status| status.suspects.verdict_on(node))
    }

    /// For how long the node has lately been unable to work, by the root's count.
    pub fn downtime_of(&self, node: NodeId) -> Duration {
        self.by_the_root(|status| Some(status.downtime.iter().find(|it| it.0 == node)?.1)).unwrap_or_default()
    }

    /// What has held up named sections since the root's leader was elected, the worst first.
    pub fn troubles(&self) -> Vec<Trouble> {
        let mut all = Troubles::default();
        self.statuses().for_each(|status| all.add(&status.activity.troubles));
        all.worst_first()
    }

    /// Every node has the root's last word, but one that is cut off has an old one.
    fn by_the_root<T>(&self, find: impl Fn(&NodeStatus) -> Option<T>) -> Option<T> {
        match self.view.root.leader.and_then(|(leader, _)| self.status_of(leader)) {
            Some(leader) => find(leader),
            None => self.statuses().find_map(find),
        }
    }

    /// The nodes that did not answer, and that a peer had just heard. They may have died a moment ago.
    pub(crate) fn heard_and_missed(&self) -> impl Iterator<Item = NodeId> {
        let heard = self.statuses().flat_map(|status| &status.heard).copied();
        let is_missed = |node| {
            matches!(self.answers.get(node as usize), Some(Answer::Silent | Answer::NotRunning))
                && !self.replaying.contains(&node)
        };
        heard.filter(move |&node| self.view.duty(node) != Duty::Removed && is_missed(node))
    }

    /// The answers that came, by node number, without those of removed nodes.
    pub fn statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.view.node_ids().filter_map(|node| self.status_of(node))
    }
}
