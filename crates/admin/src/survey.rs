//! What the nodes have said about themselves.

use holdfast_transport::Refusal;
use holdfast_wire::status::NodeStatus;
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
}

impl Survey {
    /// None if the node did not answer, or does not exist.
    pub fn status_of(&self, node: NodeId) -> Option<&NodeStatus> {
        match self.answers.get(node as usize)? {
            Answer::Status(status) => Some(status),
            _ => None,
        }
    }

    /// The answers that came, by node number, without those of removed nodes.
    pub fn statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.view.node_ids().filter_map(|node| self.status_of(node))
    }
}
