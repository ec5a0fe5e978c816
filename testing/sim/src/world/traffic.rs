//! Counting what is sent, for tests of how traffic grows.

use holdfast_wire::{Message, Peer};
use rustc_hash::FxHashMap;

use super::Envelope;

#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    pub packets: u64,
    pub bytes: u64,
}

/// What was sent while [`World::traffic`](super::World::traffic) was set.
#[derive(Debug, Default)]
pub struct Traffic {
    /// By sender and receiver.
    pub links: FxHashMap<(Peer, Peer), Flow>,
    /// The messages between homes and compute nodes.
    pub section_messages: u64,
    /// The stamps, pulses and the like that each node has sent in its own name.
    pub root_replies: FxHashMap<Peer, u64>,
}

impl Traffic {
    pub(super) fn count_message(&mut self, envelope: &Envelope) {
        match envelope.message {
            Message::ToHome(..) | Message::FromHome(..) => self.section_messages += 1,
            Message::FromRoot(_) => *self.root_replies.entry(envelope.from).or_default() += 1,
            _ => {}
        }
    }

    pub(super) fn count_packet(&mut self, from: Peer, to: Peer, bytes: usize) {
        let flow = self.links.entry((from, to)).or_default();
        (flow.packets, flow.bytes) = (flow.packets + 1, flow.bytes + bytes as u64);
    }

    /// The sum over the links that are `wanted`.
    pub fn total(&self, wanted: impl Fn(Peer, Peer) -> bool) -> Flow {
        let flows = self.links.iter().filter(|((from, to), _)| wanted(*from, *to));
        flows.fold(Flow::default(), |sum, (_, it)| Flow {
            packets: sum.packets + it.packets,
            bytes: sum.bytes + it.bytes,
        })
    }
}
