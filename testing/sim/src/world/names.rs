//! The names that a node gives to compute nodes' connections, as the transport does.
//!
//! Everywhere outside a node, a compute node goes by its number. That is what all its names have in common.

use holdfast_wire::copies::{connection_name, process_of};
use holdfast_wire::message::HomeReply;
use holdfast_wire::{Message, NodeId, Peer, Role};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Names {
    /// How many of each compute node's connections to each node have closed.
    closed: FxHashMap<(u64, NodeId), u64>,
    /// The role of each compute node that does not have the operator's key.
    pub roles: FxHashMap<u64, Role>,
}

/// The process behind a name.
pub(super) fn behind(name: Peer) -> Peer {
    match name {
        Peer::Compute(name) => Peer::Compute(process_of(name)),
        node => node,
    }
}

impl Names {
    pub fn at(&self, node: NodeId, peer: Peer) -> Peer {
        let Peer::Compute(number) = peer else { return peer };
        let closed = self.closed.get(&(number, node)).copied().unwrap_or(0);
        let name = connection_name(number, closed << 16 | u64::from(node));
        Peer::Compute(self.roles.get(&number).map_or(name, |role| role.mark(name)))
    }

    /// Returns the name that has ended.
    pub fn close(&mut self, node: NodeId, peer: Peer) -> Peer {
        let name = self.at(node, peer);
        if let Peer::Compute(number) = peer {
            *self.closed.entry((number, node)).or_default() += 1;
        }
        name
    }

    /// None if the message is for a connection that the node does not have.
    pub fn address(&self, node: NodeId, (to, message): (Peer, Message)) -> Option<(Peer, Message)> {
        let is_report = matches!(message, Message::FromHome(_, HomeReply::Held { .. }, _));
        (is_report || self.at(node, behind(to)) == to).then_some((behind(to), message))
    }
}
