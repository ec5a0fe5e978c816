//! Messages on their way to the cluster.
//!
//! The coordinator does no I/O: a round's messages gather here until its owner drains them. In a cluster with cells they
//! are then packed into message batches for a gateway, so that a compute node needs a few connections and not one to each node.

use holdfast_overlay::Uplink;
use holdfast_wire::ids::{NodeId, Peer};
use holdfast_wire::message::{Message, RequestId};
use holdfast_wire::time::Now;

use crate::port::MAX_QUESTIONS;

pub struct Outbox {
    /// In the order of sending.
    messages: Vec<(Peer, Message)>,
    /// These bypass the cells, whose gateways may all be gone.
    direct_messages: Vec<(Peer, Message)>,
    /// There is one exactly if the cluster has cells.
    pub uplink: Option<Uplink>,
    /// Never reset, so an answer that outlives an epoch matches no later request.
    requests: u64,
    /// Drawn for this round. A [copy](holdfast_wire::copies) of the process counts alike, but draws other bits.
    pub random: u64,
}

impl Outbox {
    pub fn new(uplink: Option<Uplink>) -> Outbox {
        Outbox { messages: Vec::new(), direct_messages: Vec::new(), uplink, requests: 0, random: 0 }
    }

    /// A request id, with room in its low bits for the place of a question.
    #[inline]
    pub fn new_request(&mut self) -> RequestId {
        self.requests += 1;
        RequestId::from(self.random) << u64::BITS | RequestId::from(self.requests * MAX_QUESTIONS as u64)
    }

    #[inline]
    pub fn send(&mut self, to: NodeId, message: Message) {
        self.messages.push((Peer::Node(to), message));
    }

    pub fn send_past_cells(&mut self, to: NodeId, message: Message) {
        self.direct_messages.push((Peer::Node(to), message));
    }

    pub fn drain(&mut self, now: Now) -> impl Iterator<Item = (Peer, Message)> {
        if let Some(uplink) = &mut self.uplink {
            uplink.pack(&mut self.messages, now);
        }
        self.messages.append(&mut self.direct_messages);
        self.messages.drain(..)
    }
}
