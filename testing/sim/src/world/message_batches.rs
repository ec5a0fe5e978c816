//! Looking into message batches, so that the wiretap, the ambushes and the trace see the same with cells as without.

use holdfast_wire::message::{Body, Contents, Label, MessageBatch};
use holdfast_wire::{Message, NodeId, Peer};

use super::{Envelope, World};

fn message_in(body: &[u8]) -> Option<Message> {
    match Contents::open(body).expect("what was encoded can be decoded") {
        Contents::Message(message) => Some(message),
        Contents::LinkDown => None,
    }
}

/// The messages in a message batch that are for this node itself, with their senders.
pub(super) fn arriving(
    message_batch: &MessageBatch,
    sender: Peer,
    node: NodeId,
) -> impl Iterator<Item = (Peer, Message)> {
    // A compute node does not label its envelopes with its name. Its gateway does.
    let origin =
        move |label: &Label| if matches!(sender, Peer::Compute(_)) { sender } else { label.from.peer() };
    let is_for_it = move |label: &Label| label.to.is_some_and(|to| to.peer() == Peer::Node(node));
    message_batch
        .envelopes()
        .filter(move |(label, _)| is_for_it(label))
        .filter_map(move |(label, body)| Some((origin(&label), message_in(body)?)))
}

impl World {
    /// Shows the envelopes that begin their way with this message batch, and takes out those that are intercepted.
    pub(super) fn search(&mut self, from: Peer, next: Peer, message_batch: &mut MessageBatch) {
        let mut kept = Vec::with_capacity(message_batch.envelopes.len());
        for (label, body) in message_batch.envelopes() {
            let is_own = matches!(from, Peer::Compute(_)) || label.from.peer() == from;
            let message = is_own.then(|| message_in(body)).flatten();
            let to = label.to.map_or(next, |to| super::names::behind(to.peer()));
            if message.is_none_or(|message| self.lets_pass(&Envelope { from, to, message })) {
                label.write(Body::Sealed(body), &mut kept);
            }
        }
        message_batch.envelopes = kept.into();
    }
}
