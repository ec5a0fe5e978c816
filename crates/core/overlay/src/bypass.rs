//! A program's way to a node that it cannot dial, in a cluster without cells.
//!
//! It hands its messages for that node to another, in envelopes, and the answers come back the same way. In a sound cluster both
//! parts below are empty, and each costs a round one look at that.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::{NodeId, Peer};
use holdfast_wire::message::{Address, Body, Label, Message, Offer};
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

use crate::links::Links;
use crate::rounds::Timetable;

/// The program's part.
#[derive(Debug)]
pub struct Bypasses {
    /// Each node that it cannot dial, and the one to go through.
    pub ways: BTreeMap<NodeId, NodeId>,
    links: Links,
}

impl Bypasses {
    /// With every node reached directly.
    pub fn new(timers: &Timers) -> Bypasses {
        Bypasses { ways: BTreeMap::new(), links: Links::new(timers, Timetable::default()) }
    }

    /// Replaces those of a round's messages that cannot go directly.
    #[inline]
    pub fn pack(&mut self, messages: &mut Vec<(Peer, Message)>, now: Now) {
        if self.ways.is_empty() {
            return;
        }
        divert(&mut self.links, messages, now, |to| {
            let Peer::Node(node) = to else { return None };
            let &way = self.ways.get(&node)?;
            Some((way, Label::new(Address::of(way), Some(Address::of(node)))))
        });
    }
}

/// The part of the node in between, and of the one at the end.
#[derive(Debug)]
pub struct Forwarder {
    me: NodeId,
    /// The node that each program's last envelope came through, and when.
    ways_back: BTreeMap<u64, (NodeId, Now)>,
    /// Longer than any request waits.
    keeps_ways_for: Duration,
    links: Links,
}

impl Forwarder {
    /// For the node `me`.
    pub fn new(me: NodeId, timers: &Timers) -> Forwarder {
        Forwarder {
            me,
            ways_back: BTreeMap::new(),
            keeps_ways_for: timers.memory * 3,
            links: Links::new(timers, Timetable::default()),
        }
    }

    /// Sends an envelope on that came from `sender`. If it is a program's message for this node, returns that program.
    pub fn sort(&mut self, sender: Peer, mut label: Label, body: &[u8], now: Now) -> Option<Peer> {
        let to = label.to?;
        match (sender, to.peer()) {
            (Peer::Compute(program), next @ Peer::Node(node)) if node != self.me => {
                label.from = Address { node: self.me, compute: Some(program) };
                self.links.post(next, label, Body::Sealed(body));
            }
            (Peer::Node(_), program @ Peer::Compute(_)) => {
                self.links.post(program, label, Body::Sealed(body))
            }
            (Peer::Node(way), Peer::Node(_)) => {
                self.ways_back.insert(label.from.compute?, (way, now));
                return Some(label.from.peer());
            }
            (Peer::Compute(_), _) => {}
        }
        None
    }

    /// Ends a round: answers each program the way that it asked, and adds the envelopes that are passing through.
    #[inline]
    pub fn pack(&mut self, messages: &mut Vec<(Peer, Message)>, now: Now) {
        if self.ways_back.is_empty() && self.links.is_empty() {
            return;
        }
        self.ways_back.retain(|_, (_, at)| now < *at + self.keeps_ways_for);
        divert(&mut self.links, messages, now, |to| {
            let Peer::Compute(program) = to else { return None };
            let &(way, _) = self.ways_back.get(&program)?;
            let address = Address { node: way, compute: Some(program) };
            Some((way, Label::new(Address::of(self.me), Some(address))))
        });
    }
}

/// Puts each message in an envelope if `way_to` has a next node and a label for its receiver.
#[cold]
fn divert(
    links: &mut Links,
    messages: &mut Vec<(Peer, Message)>,
    now: Now,
    way_to: impl Fn(Peer) -> Option<(NodeId, Label)>,
) {
    messages.retain(|(to, message)| {
        let Some((way, label)) = way_to(*to) else { return true };
        links.post(Peer::Node(way), label, Body::Message(message));
        false
    });
    links.send(Offer::default(), now, messages);
}
