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
use crate::time::Now;

/// Each node is tried for at least this long, so that a cluster which is down is not dialled without pause.
const SHORTEST_TRY: Duration = Duration::from_millis(20);
/// The same for a node that answers but cannot help, which while the root is down is every node.
const SHORTEST_STAY: Duration = Duration::from_millis(250);
/// The first choice must have been good for this long to be gone back to: each change may reorder some letters.
const PROBATION: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Uplink {
    grid: Grid,
    /// This machine, if a node runs on it.
    local: Option<Place>,
    links: Links,
    /// The nodes of the grid to try, best first.
    choices: Vec<NodeId>,
    /// Counts on past `choices`, into the nodes that were added later.
    choice: usize,
    node: NodeId,
    chosen_at: Now,
    first_failed_at: Now,
}

impl Uplink {
    /// `local` is a node on this machine, and `lot` any number.
    pub fn new(layout: &Layout, local: Option<NodeId>, lot: u64, now: Now) -> Option<Uplink> {
        let grid = Grid::of(layout)?;
        let mut uplink = Uplink {
            local: local.and_then(|node| grid.place_of(node)),
            grid,
            links: Links::new(&layout.timing),
            choices: Vec::new(),
            choice: 0,
            node: 0,
            chosen_at: now,
            first_failed_at: now,
        };
        uplink.draw(lot, now);
        Some(uplink)
    }

    /// Takes the choices for this lot. A node that works is kept until the first has proved good: going through dead
    /// ones again could take long enough to be fenced, which would start it all over.
    pub fn draw(&mut self, lot: u64, now: Now) {
        let works = !self.choices.is_empty() && self.will_do(self.node, now);
        self.choices.iter().take(1).for_each(|&first| self.links.unwatch(Peer::Node(first)));
        let machines = self.grid.machines();
        let start = self.local.unwrap_or(lot as usize % machines.len());
        // The next machines are in other cells, and a machine that is not ours may well be lost whole.
        self.choices = (start..machines.len()).chain(0..start).map(|it| self.grid.gateway(it)).collect();
        if let Some(&standby) = self.local.and_then(|local| machines[local].get(1)) {
            self.choices.insert(1, standby);
        }
        let present = self.choices.iter().position(|&node| node == self.node).unwrap_or(self.choice);
        self.links.watch(Peer::Node(self.choices[0]), now);
        self.first_failed_at = now;
        self.choose(if works { present } else { 0 }, now);
    }

    fn choose(&mut self, choice: usize, now: Now) {
        if self.node != self.choices[0] {
            self.links.unwatch(Peer::Node(self.node));
        }
        let added = || (self.grid.node_count() + choice - self.choices.len()) as NodeId;
        (self.node, self.choice) = (self.choices.get(choice).copied().unwrap_or_else(added), choice);
        self.chosen_at = now;
        self.links.watch(Peer::Node(self.node), now);
    }

    fn will_do(&self, node: NodeId, now: Now) -> bool {
        self.links.offer(Peer::Node(node), now).is_some_and(|offer| offer.gateway)
    }

    /// Goes on to another node if it is time to. `nodes` counts those of the view.
    pub fn review(&mut self, nodes: usize, now: Now) {
        if !self.will_do(self.choices[0], now) {
            self.first_failed_at = now;
        }
        let answers = self.links.offer(Peer::Node(self.node), now).is_some();
        let stay = if answers { SHORTEST_STAY } else { SHORTEST_TRY };
        if self.choice > 0 && now >= self.first_failed_at + PROBATION {
            self.choose(0, now);
        } else if !self.will_do(self.node, now) && now >= self.chosen_at + stay {
            let added = nodes.saturating_sub(self.grid.node_count());
            self.choose((self.choice + 1) % (self.choices.len() + added), now);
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
