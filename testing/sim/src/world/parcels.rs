//! Looking into parcels, so that the wiretap, the ambushes and the trace see the same with cells as without.

use holdfast_wire::message::{Body, Contents, Label, Parcel};
use holdfast_wire::{Message, NodeId, Peer};

use super::{Letter, World};

fn message_in(body: &[u8]) -> Option<Message> {
    match Contents::open(body).expect("what was encoded can be decoded") {
        Contents::Message(message) => Some(message),
        Contents::LinkDown => None,
    }
}

/// The messages in a parcel that are for this node itself.
pub(super) fn arriving(parcel: &Parcel, node: NodeId) -> impl Iterator<Item = Message> {
    let is_for_it = move |label: &Label| label.to.is_some_and(|to| to.peer() == Peer::Node(node));
    parcel.letters().filter(move |(label, _)| is_for_it(label)).filter_map(|(_, body)| message_in(body))
}

impl World {
    /// Shows the letters that begin their way with this parcel, and takes out those that are intercepted.
    pub(super) fn search(&mut self, from: Peer, next: Peer, parcel: &mut Parcel) {
        let mut kept = Vec::with_capacity(parcel.letters.len());
        for (label, body) in parcel.letters() {
            let is_own = matches!(from, Peer::Compute(_)) || label.from.peer() == from;
            let message = is_own.then(|| message_in(body)).flatten();
            let to = label.to.map_or(next, |to| super::names::behind(to.peer()));
            if message.is_none_or(|message| self.lets_pass(&Letter { from, to, message })) {
                label.write(Body::Sealed(body), &mut kept);
            }
        }
        parcel.letters = kept.into();
    }
}
