//! What the nodes have said about themselves.

use holdfast_transport::Refusal;
use holdfast_wire::status::NodeStatus;
use holdfast_wire::{NodeId, View};

#[derive(Clone, Debug)]
pub enum Answer {
    Status(Box<NodeStatus>),
    /// Its machine says that nothing listens on the port.
    NotRunning,
    Denied(Refusal),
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
    pub fn status_of(&self, node: NodeId) -> Option<&NodeStatus> {
        match self.answers.get(node as usize)? {
            Answer::Status(status) => Some(status),
            _ => None,
        }
    }

    pub fn statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.view.node_ids().filter_map(|node| self.status_of(node))
    }
}
