//! A compute node's one link into the cells.
//!
//! It hands all its envelopes to the gateway of its own machine. If no node runs there, the epochs spread such compute
//! nodes evenly over the gateways. When that node fails it, it goes on to the next, and comes back when it can. A node that
//! still answers is left only for one that has answered too, since envelopes to a dead one would be lost.

use holdfast_wire::ids::{NodeId, Peer};
use holdfast_wire::layout::{Grid, Layout};
use holdfast_wire::message::{Address, Body, Label, Message, MessageBatch, Offer};
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use holdfast_wire::view::View;
use holdfast_wire::view::orders::Duty;

use crate::links::Links;
use crate::rounds::Timetable;

/// The first two may share a machine. If the next two limp as well, they probably all do.
const CHOICES_WHEN_LIMPING: usize = 4;

/// What a node is worth as a gateway, the best last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    Silent,
    Useless,
    Limping,
    Sound,
}

/// Chooses the node that carries all of a compute node's envelopes, and watches the link to it.
#[derive(Debug)]
pub struct Uplink {
    timers: Timers,
    grid: Grid,
    /// A node on this machine, if there is one.
    local: Option<NodeId>,
    links: Links,
    /// Where the choices start, if no node runs on this machine.
    lot: u64,
    /// The nodes to try, best first. Never empty.
    choices: Vec<NodeId>,
    node: NodeId,
    chosen_at: Now,
    first_failed_at: Now,
    /// Who is being sounded out while `node` answers but is not sound, and since when.
    candidate: Option<(NodeId, Now)>,
}

impl Uplink {
    /// `local` is a node on this machine, and `lot` any number.
    pub fn new(layout: &Layout, view: &View, local: Option<NodeId>, lot: u64, now: Now) -> Option<Uplink> {
        let grid = Grid::of(layout)?;
        let mut uplink = Uplink {
            local,
            timers: layout.timing.timers(),
            grid,
            links: Links::new(&layout.timing.timers(), Timetable::default()),
            lot,
            choices: Vec::new(),
            node: 0,
            chosen_at: now,
            first_failed_at: now,
            candidate: None,
        };
        uplink.follow_view(view, now);
        uplink.choose(uplink.choices[0], now);
        Some(uplink)
    }

    /// Sets where the choices start on a machine that runs no node. Different lots spread compute nodes over
    /// the gateways.
    pub fn draw(&mut self, lot: u64, view: &View, now: Now) {
        self.lot = lot;
        self.follow_view(view, now);
    }

    /// Ranks the nodes anew. The present one is kept until a better has passed its probation.
    pub fn follow_view(&mut self, view: &View, now: Now) {
        self.grid.follow(&view.nodes);
        let machines = self.grid.machines();
        let local = self.local.and_then(|node| self.grid.place_of(node));
        let start = local.unwrap_or(self.lot as usize % machines.len());
        // The next machines are in other cells. One standby is enough, since each costs a silence if they fail together.
        let own = machines[start].iter().copied().take(if local.is_some() { 2 } else { 1 });
        let others = (start + 1..machines.len()).chain(0..start).map(|place| self.grid.gateway(place));
        // A machine whose gateway was removed may have other nodes, each its own gateway.
        let orphans = machines.iter().filter(|nodes| view.duty(nodes[0]) == Duty::Removed).flatten();
        let mut choices = Vec::from_iter(own.chain(others));
        choices.extend(Vec::from_iter(orphans.filter(|node| !choices.contains(node))));
        choices.retain(|&node| view.duty(node) != Duty::Removed);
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
        let old = std::mem::replace(&mut self.node, node);
        self.chosen_at = now;
        self.release(old);
        self.links.watch(Peer::Node(node), now);
    }

    fn release(&mut self, node: NodeId) {
        if node != self.choices[0] && node != self.node {
            self.links.unwatch(Peer::Node(node));
        }
    }

    /// The next in turn among the first `among` choices.
    fn after(&self, node: NodeId, among: usize) -> NodeId {
        *self.choices.iter().take(among).skip_while(|&&it| it != node).nth(1).unwrap_or(&self.choices[0])
    }

    fn worth(&self, node: NodeId, now: Now) -> Worth {
        match self.links.offer(Peer::Node(node), now) {
            None => Worth::Silent,
            Some(Offer { gateway: false, .. }) => Worth::Useless,
            Some(Offer { shunned: true, .. }) => Worth::Limping,
            Some(_) => Worth::Sound,
        }
    }

    /// Goes on to another node if it is time to.
    pub fn review(&mut self, now: Now) {
        let first = self.choices[0];
        let worth = self.worth(self.node, now);
        let candidate = self.candidate.take();
        if self.worth(first, now) < worth.max(Worth::Limping) {
            self.first_failed_at = now;
        }
        let is_better = |&node: &NodeId| {
            self.worth(node, now) > worth.max(Worth::Useless) && self.links.has_heard(Peer::Node(node), now)
        };
        if let Some(better) = [first].into_iter().chain(candidate.map(|it| it.0)).find(is_better) {
            self.choose(better, now);
        } else if self.node != first && now >= self.first_failed_at + self.timers.outage {
            // Not sooner, since each change may reorder some envelopes.
            self.choose(first, now);
        } else {
            match worth {
                // A cluster that is down must not be dialled without pause.
                Worth::Silent if now >= self.chosen_at + self.timers.tick => {
                    self.choose(self.after(self.node, usize::MAX), now)
                }
                Worth::Useless => self.sound_out(candidate, usize::MAX, now),
                Worth::Limping => self.sound_out(candidate, CHOICES_WHEN_LIMPING, now),
                Worth::Silent | Worth::Sound => {}
            }
        }
        if let Some((old, _)) = candidate.filter(|old| self.candidate.is_none_or(|new| new.0 != old.0)) {
            self.release(old);
        }
    }

    /// Gives each candidate a while to show that it is better. While the root is down, none is.
    fn sound_out(&mut self, last: Option<(NodeId, Now)>, among: usize, now: Now) {
        let (node, since) = match last {
            Some((node, since)) if now < since + self.timers.stall / 2 => (node, since),
            _ => {
                let next = self.after(last.map_or(self.node, |it| it.0), among);
                (if next == self.node { self.after(next, among) } else { next }, now)
            }
        };
        self.links.watch(Peer::Node(node), now);
        self.candidate = Some((node, since));
    }

    /// Notes what a message batch says about its link. Its envelopes are the caller's to handle.
    pub fn hear(&mut self, from: Peer, message_batch: &MessageBatch, now: Now) {
        self.links.hear(from, message_batch, now);
    }

    /// The connection has closed, so the link counts as down without waiting for its silence.
    pub fn handle_link_down(&mut self, peer: Peer) {
        self.links.lose(peer);
    }

    /// The node that carries the envelopes just now.
    pub fn gateway(&self) -> NodeId {
        self.node
    }

    /// How many links of the grid lie between the gateway and the node, if both have a place there.
    pub fn hops_to(&self, node: NodeId) -> Option<usize> {
        Some(self.grid.hops_between(self.grid.place_of(self.node)?, self.grid.place_of(node)?))
    }

    /// With no address, to the cell's relay.
    pub fn post(&mut self, to: Option<NodeId>, message: &Message) {
        let label = Label::new(Address::of(self.node), to.map(Address::of));
        self.links.post(Peer::Node(self.node), label, Body::Message(message));
    }

    /// Replaces a round's messages by message batches.
    pub fn pack(&mut self, messages: &mut Vec<(Peer, Message)>, now: Now) {
        for (to, message) in messages.drain(..) {
            if let Peer::Node(node) = to {
                self.post(Some(node), &message);
            }
        }
        self.links.send(Offer::default(), now, messages);
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::layout::NodeInfo;

    use super::*;

    /// The nodes that are used over five seconds, if each of three answers heartbeats with this offer, or is dead.
    fn used(offers: [Option<Offer>; 3]) -> Vec<NodeId> {
        let mut used = used_every_10_ms(|_| offers);
        used.dedup();
        used
    }

    fn used_every_10_ms(offers_at: impl Fn(Now) -> [Option<Offer>; 3]) -> Vec<NodeId> {
        let node = |id| NodeInfo { address: format!("m{id}:1"), domain: String::new() };
        let layout = Layout { cells: 2, ..Layout::new((0..3).map(node).collect(), 3, 3, 1 << 30) };
        let mut uplink = Uplink::new(&layout, &View::initial(&layout), Some(0), 0, Now::ZERO).unwrap();
        let mut used = Vec::new();
        for now in (0..500).map(|tick| Now::from_millis(10 * tick)) {
            let mut sent = Vec::new();
            uplink.pack(&mut sent, now);
            for (to, message) in sent {
                if let (Peer::Node(node), Message::MessageBatch(message_batch)) = (to, message)
                    && let Some(offer) = offers_at(now)[node as usize]
                {
                    uplink.hear(
                        to,
                        &MessageBatch { heard_ms_ago: Some(0), watches: false, offer, ..message_batch },
                        now,
                    );
                }
            }
            used.push(uplink.node);
            uplink.review(now);
        }
        used
    }

    #[test]
    fn a_useless_gateway_gets_no_turn_among_those_that_might_replace_it() {
        let offer = |gateway| Some(Offer { gateway, ..Offer::default() });
        for sound_from in (100..200).step_by(3) {
            let is_sound = |now| now >= Now::from_millis(10 * sound_from as u64);
            let used = used_every_10_ms(|now| [offer(false), offer(false), offer(is_sound(now))]);
            // The other candidate's turn, and the heartbeats before and after it.
            assert_eq!(used[sound_from + 40], 2, "from {sound_from}");
        }
    }

    #[test]
    fn a_gateway_that_answers_is_left_only_for_a_better_one_that_does() {
        let [useless, lossy, sound] = [(false, false), (true, true), (true, false)]
            .map(|(gateway, lossy)| Some(Offer { gateway, shunned: lossy, ..Offer::default() }));
        assert_eq!(used([lossy, lossy, None]), [0]);
        assert_eq!(used([useless, None, useless]), [0]);
        assert_eq!(used([useless, None, lossy]), [0, 2]);
        assert_eq!(used([lossy, None, sound]), [0, 2]);
        assert_eq!(used([None, None, sound]), [0, 1, 2]);
    }
}
