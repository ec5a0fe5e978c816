//! The links that message batches travel on: what waits for each, and whether it works.
//!
//! Whoever relies on a link *watches* it, and then both ends send a message batch at least every heartbeat. Each message batch says
//! how long ago its sender heard from its receiver, so a link counts as up only while it works both ways.

use std::time::Duration;

use bytes::Bytes;
use holdfast_wire::ids::{NodeId, Peer};
use holdfast_wire::message::{Body, Label, Message, MessageBatch, Offer};
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use rustc_hash::FxHashMap;

use crate::receipts::{ECHO_DELAY, Receipts};
use crate::timetable::Timetable;

/// A message batch is closed once it holds this much. It then leaves with the round, so nothing piles up here.
const MESSAGE_BATCH_BYTES: usize = 128 << 10;

#[derive(Debug, Default)]
struct Link {
    watched: bool,
    /// The other end watches it.
    watched_until: Now,
    heard_at: Option<Now>,
    up_until: Now,
    offer: Offer,
    heartbeat_at: Now,
    envelopes: Vec<u8>,
    /// How much the last message batch held. The next is given room for more, so that it seldom has to grow.
    last_bytes: usize,
    /// Message batches that were closed in this round.
    closed: Vec<Bytes>,
    echo_us: u64,
    /// Kept only for links that envelopes could go round.
    receipts: Option<Receipts>,
    /// Its step of the timetable, if it is a link of the grid.
    step: Option<u32>,
    /// A busy gateway's envelopes wait for this.
    departs_at: Now,
}

impl Link {
    fn close_message_batch(&mut self) {
        if !self.envelopes.is_empty() {
            self.last_bytes = self.envelopes.len();
            self.closed.push(std::mem::take(&mut self.envelopes).into());
        }
    }
}

#[derive(Debug)]
pub struct Links {
    links: FxHashMap<Peer, Link>,
    timers: Timers,
    silence: Duration,
    pub timetable: Timetable,
    /// When the first of the envelopes that wait are to leave.
    next_departure: Option<Now>,
}

impl Links {
    pub fn new(timers: &Timers, timetable: Timetable) -> Links {
        Links {
            links: FxHashMap::default(),
            timers: *timers,
            silence: timers.link_silence(),
            timetable,
            next_departure: None,
        }
    }

    /// A link that is newly watched is given the benefit of the doubt.
    pub fn watch(&mut self, peer: Peer, now: Now) {
        let link = self.links.entry(peer).or_default();
        if !std::mem::replace(&mut link.watched, true) && link.up_until <= now {
            link.up_until = now + self.silence;
            link.offer.gateway = true;
        }
    }

    /// Watches a link that counts as down until it has answered.
    pub fn sound_out(&mut self, node: NodeId) {
        self.links.entry(Peer::Node(node)).or_default().watched = true;
    }

    /// Gives a watched link its step of the timetable.
    pub fn schedule(&mut self, node: NodeId, step: Option<u32>) {
        self.links.entry(Peer::Node(node)).and_modify(|link| link.step = step);
    }

    pub fn next_departure(&self) -> Option<Now> {
        self.next_departure
    }

    /// On the timetable, an echo travels with the next period's envelopes.
    fn echo_delay(&self) -> Duration {
        ECHO_DELAY.max(self.timetable.period() * 3 / 2)
    }

    pub fn unwatch(&mut self, peer: Peer) {
        self.links.entry(peer).and_modify(|link| link.watched = false);
    }

    /// What the other end offers, if the link is up.
    pub fn offer(&self, peer: Peer, now: Now) -> Option<Offer> {
        self.links.get(&peer).filter(|link| now < link.up_until).map(|link| link.offer)
    }

    /// Whether a link that is up has more than the benefit of the doubt.
    pub fn has_heard(&self, peer: Peer, now: Now) -> bool {
        self.links.get(&peer).and_then(|link| link.heard_at).is_some_and(|at| now < at + self.silence)
    }

    /// The lowest node whose link is up, watched or not.
    pub fn any_node_up(&self, now: Now) -> Option<NodeId> {
        let up = self.links.iter().filter(|(_, link)| now < link.up_until);
        up.filter_map(|(&peer, _)| if let Peer::Node(node) = peer { Some(node) } else { None }).min()
    }

    pub fn hear(&mut self, from: Peer, message_batch: &MessageBatch, now: Now) {
        let echo_delay = self.echo_delay();
        if matches!(from, Peer::Node(_)) {
            self.timetable.hear(message_batch.clock_us, now);
        }
        let link = self.links.entry(from).or_default();
        if link.heard_at.replace(now).is_none_or(|at| now > at + self.silence) {
            link.heartbeat_at = now;
        }
        if message_batch.watches {
            link.watched_until = now + self.silence;
        }
        if let Some(ago) = message_batch.heard_ms_ago.map(|ms| Duration::from_millis(ms.into())) {
            link.up_until = link.up_until.max((now + self.silence).saturating_sub(ago));
        }
        link.offer = message_batch.offer;
        link.echo_us = message_batch.sent_at_us;
        if message_batch.wants_echo {
            link.heartbeat_at = link.heartbeat_at.min(now + echo_delay);
        }
        link.receipts.iter_mut().for_each(|it| it.note_echo(Now::from_micros(message_batch.echo_us), now));
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    /// The connection has closed.
    pub fn lose(&mut self, peer: Peer) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.up_until = Now::ZERO;
            link.watched_until = Now::ZERO;
            link.heard_at = None;
        }
    }

    pub fn post(&mut self, to: Peer, label: Label, body: Body) {
        let link = self.links.entry(to).or_default();
        if link.envelopes.is_empty() {
            link.envelopes.reserve(MESSAGE_BATCH_BYTES.min(link.last_bytes * 2));
        }
        label.write(body, &mut link.envelopes);
        if link.envelopes.len() >= MESSAGE_BATCH_BYTES {
            link.close_message_batch();
        }
    }

    /// What waits for this link leaves with the round, whatever the timetable says.
    pub fn hurry(&mut self, to: Peer) {
        self.links.entry(to).and_modify(|link| link.departs_at = Now::ZERO);
    }

    fn receipts(&self, node: NodeId) -> Option<&Receipts> {
        self.links.get(&Peer::Node(node))?.receipts.as_ref()
    }

    pub fn is_stalled(&self, node: NodeId) -> bool {
        self.receipts(node).is_some_and(Receipts::is_stalled)
    }

    pub fn has_stalled_lately(&self, node: NodeId, now: Now) -> bool {
        self.receipts(node).is_some_and(|receipts| receipts.has_stalled_lately(&self.timers, now))
    }

    /// From those of these links that have just stalled, takes the envelopes that may not have arrived or have yet to leave.
    pub fn take_overdue(&mut self, nodes: &[NodeId]) -> Vec<Bytes> {
        let heard = nodes.iter().filter_map(|&node| self.links.get(&Peer::Node(node))?.heard_at);
        let listened_at = heard.max().unwrap_or_default();
        let mut overdue = Vec::new();
        let echo_delay = self.echo_delay();
        for &node in nodes {
            if let Some(link) = self.links.get_mut(&Peer::Node(node))
                && let Some(sent) =
                    link.receipts.get_or_insert_default().take_overdue(listened_at, echo_delay, &self.timers)
            {
                link.close_message_batch();
                overdue.extend(sent.into_iter().chain(link.closed.drain(..)));
            }
        }
        overdue
    }

    /// Makes message batches of all that may leave, and of the heartbeats that are due.
    pub fn send(&mut self, offer: Offer, now: Now, out: &mut Vec<(Peer, Message)>) {
        let echo_delay = self.echo_delay();
        let is_quiet = self.timetable.is_quiet(now);
        self.next_departure = None;
        self.links.retain(|&to, link| {
            let is_watched = link.watched || now < link.watched_until;
            if !link.envelopes.is_empty() && !is_quiet && now < link.departs_at {
                self.next_departure =
                    Some(self.next_departure.map_or(link.departs_at, |at| at.min(link.departs_at)));
            } else if !link.envelopes.is_empty() {
                link.close_message_batch();
                let departures = match link.step {
                    Some(step) => {
                        self.timetable.note_packet(now);
                        self.timetable.departures(step)
                    }
                    None => self.timetable.every_step(),
                };
                link.departs_at = departures.map_or(now, |it| it.after(now));
            } else if link.closed.is_empty() && is_watched && now >= link.heartbeat_at {
                link.closed.push(Bytes::new());
            }
            for envelopes in link.closed.drain(..) {
                link.heartbeat_at = now + self.timers.heartbeat * 3 / 2;
                let receipts = link.receipts.as_mut().filter(|_| !envelopes.is_empty());
                let message_batch = MessageBatch {
                    heard_ms_ago: link
                        .heard_at
                        .and_then(|at| now.saturating_sub(at).as_millis().try_into().ok()),
                    watches: link.watched,
                    // Rounded up, so that its echo covers this message batch.
                    sent_at_us: now.as_nanos().div_ceil(1000) as u64,
                    echo_us: link.echo_us,
                    wants_echo: receipts.is_some_and(|it| it.note_sent(&envelopes, echo_delay, now)),
                    clock_us: self.timetable.clock_us(now),
                    offer,
                    envelopes,
                };
                out.push((to, Message::MessageBatch(message_batch)));
            }
            is_watched
                || !link.envelopes.is_empty()
                || link.heard_at.is_some_and(|at| now < at + self.silence)
        });
    }
}
