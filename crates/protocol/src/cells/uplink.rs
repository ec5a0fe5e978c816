//! A compute node's one link into the cells.
//!
//! It hands all its letters to the gateway of its own machine. If no node runs there, the epochs spread such compute
//! nodes evenly over the gateways. When that node fails it, it goes on to the next, and comes back when it can.

use std::time::Duration;

use super::grid::{Grid, Place};
use super::links::Links;
use crate::ids::{NodeId, Peer};
use crate::layout::Layout;
use crate::message::{Address, Body, Label, Message, Offer, Parcel};
use crate::orders::Duty;
use crate::time::Now;
use crate::view::View;

/// Each node is tried for at least this long, so that a cluster which is down is not dialled without pause.
const SHORTEST_TRY: Duration = Duration::from_millis(20);
/// The same for a node that answers but cannot help, which while the root is down is every node.
const SHORTEST_STAY: Duration = Duration::from_millis(250);
/// The first choice must have been good for this long to be gone back to: each change may reorder some letters.
const PROBATION: Duration = Duration::from_secs(1);
/// These may share a machine. If the next loses packets too, they probably all do, and going on would not help.
const CHOICES_LEFT_FOR_LOSSES: usize = 2;

#[derive(Debug)]
pub struct Uplink {
    grid: Grid,
    /// This machine, if a node runs on it.
    local: Option<Place>,
    links: Links,
    /// Where the choices start, if no node runs on this machine.
    lot: u64,
    /// The nodes to try, best first. Never empty.
    choices: Vec<NodeId>,
    node: NodeId,
    chosen_at: Now,
    first_failed_at: Now,
}

impl Uplink {
    /// `local` is a node on this machine, and `lot` any number.
    pub fn new(layout: &Layout, view: &View, local: Option<NodeId>, lot: u64, now: Now) -> Option<Uplink> {
        let grid = Grid::of(layout)?;
        let mut uplink = Uplink {
            local: local.and_then(|node| grid.place_of(node)),
            grid,
            links: Links::new(&layout.timing),
            lot,
            choices: Vec::new(),
            node: 0,
            chosen_at: now,
            first_failed_at: now,
        };
        uplink.follow_view(view, now);
        uplink.choose(uplink.choices[0], now);
        Some(uplink)
    }

    pub fn draw(&mut self, lot: u64, view: &View, now: Now) {
        self.lot = lot;
        self.follow_view(view, now);
    }

    /// Ranks the nodes anew. The present one is kept until a better has passed its probation.
    pub fn follow_view(&mut self, view: &View, now: Now) {
        let machines = self.grid.machines();
        let start = self.local.unwrap_or(self.lot as usize % machines.len());
        // The next machines are in other cells. One standby is enough, since each costs a silence if they fail together.
        let own = machines[start].iter().copied().take(if self.local.is_some() { 2 } else { 1 });
        let others = (start + 1..machines.len()).chain(0..start).map(|place| self.grid.gateway(place));
        let added = view.node_ids().filter(|&node| self.grid.place_of(node).is_none());
        let mut choices: Vec<_> =
            own.chain(others).filter(|&node| view.duty(node) != Duty::Removed).chain(added).collect();
        if choices.is_empty() {
            choices.extend(view.node_ids());
        }
        // If all those have gone since, a removed node that still runs knows the way.
        choices.extend(view.duties.iter().filter(|(_, duty)| **duty == Duty::Removed).map(|(node, _)| node));
        let old_first = std::mem::replace(&mut self.choices, choices).first().copied();
        if old_first != Some(self.choices[0]) {
            old_first
                .filter(|&old| old != self.node)
                .into_iter()
                .for_each(|old| self.links.unwatch(Peer::Node(old)));
            self.links.watch(Peer::Node(self.choices[0]), now);
            self.first_failed_at = now;
        }
    }

    fn choose(&mut self, node: NodeId, now: Now) {
        if self.node != self.choices[0] {
            self.links.unwatch(Peer::Node(self.node));
        }
        (self.node, self.chosen_at) = (node, now);
        self.links.watch(Peer::Node(node), now);
    }

    fn will_do(&self, node: NodeId, now: Now) -> bool {
        let minds_losses = || self.choices.iter().take(CHOICES_LEFT_FOR_LOSSES).any(|&it| it == node);
        let offer = self.links.offer(Peer::Node(node), now);
        offer.is_some_and(|offer| offer.gateway && !(offer.lossy && minds_losses()))
    }

    /// Goes on to another node if it is time to.
    pub fn review(&mut self, now: Now) {
        if !self.will_do(self.choices[0], now) {
            self.first_failed_at = now;
        }
        let answers = self.links.offer(Peer::Node(self.node), now).is_some();
        let stay = if answers { SHORTEST_STAY } else { SHORTEST_TRY };
        if self.node != self.choices[0] && now >= self.first_failed_at + PROBATION {
            self.choose(self.choices[0], now);
        } else if !self.will_do(self.node, now) && now >= self.chosen_at + stay {
            let next = self.choices.iter().skip_while(|&&node| node != self.node).nth(1);
            self.choose(*next.unwrap_or(&self.choices[0]), now);
        }
    }

    pub fn hear(&mut self, from: Peer, parcel: &Parcel, now: Now) {
        self.links.hear(from, parcel, now);
    }

    pub fn handle_link_down(&mut self, peer: Peer) {
        self.links.lose(peer);
    }

    /// With no address, to the cell's relay.
    pub fn post(&mut self, to: Option<NodeId>, message: &Message) {
        let label = Label::new(Address::of(self.node), to.map(Address::of));
        self.links.post(Peer::Node(self.node), label, Body::Message(message));
    }

    /// Replaces a round's messages by parcels.
    pub fn pack(&mut self, messages: &mut Vec<(Peer, Message)>, now: Now) {
        for (to, message) in messages.drain(..) {
            if let Peer::Node(node) = to {
                self.post(Some(node), &message);
            }
        }
        self.links.send(Offer::default(), now, messages);
    }
}
