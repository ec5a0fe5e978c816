//! What a round has for the network.

use holdfast_wire::{Message, NodeId, Peer};

/// Messages wait here until the round ends.
#[derive(Debug)]
pub struct Outbox {
    me: Peer,
    /// For other processes, in order.
    pub messages: Vec<(Peer, Message)>,
    loopback: Vec<Message>,
}

impl Outbox {
    pub(super) fn new(me: NodeId) -> Outbox {
        Outbox { me: Peer::Node(me), messages: Vec::new(), loopback: Vec::new() }
    }

    /// A message to this node itself never reaches the network.
    #[inline(always)]
    pub fn send(&mut self, to: Peer, message: Message) {
        if to == self.me {
            self.loopback.push(message);
        } else {
            self.messages.push((to, message));
        }
    }

    /// The messages from this node to itself, which it handles within the same round.
    #[inline]
    pub fn take_loopback(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.loopback)
    }
}
