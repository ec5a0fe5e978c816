//! The links that message batches travel on: what waits for each, and whether it works.
//!
//! Whoever relies on a link *watches* it: its message batches ask for an answer, which travels with envelopes if some leave soon. Each
//! message batch says how long ago its sender heard from its receiver, so a link counts as up only while it works both ways.
//!
//! A process's only link asks once in each beat, with or without envelopes. A gateway has dozens, and other ways if one fails. So such a link
//! *sleeps* once all has been answered: it counts as up, and carries nothing but a rare check and any change of the [`Offer`].

use std::time::Duration;

use bytes::Bytes;
use holdfast_wire::ids::{NodeId, Peer};
use holdfast_wire::message::{Body, Label, Message, MessageBatch, Offer};
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use rustc_hash::FxHashMap;

use crate::receipts::{ECHO_DELAY, Receipts};
use crate::rounds::Timetable;
use crate::stragglers::Trips;

/// A message batch is closed once it holds this much. It then leaves with the round, so nothing piles up here.
const MESSAGE_BATCH_BYTES: usize = 128 << 10;
/// A message batch waits for one round at its far end, and its echo for another.
const ROUNDS_PER_ECHO: u32 = 2;
/// A gateway with several times so many links checks each that many times less often.
const LINKS_PER_SLEEP: usize = 8;
/// Beyond that the transport would take the connection for unused, and its close for no death.
const MOST_SLEEPS: usize = 3;

#[derive(Debug, Default)]
struct Link {
    watched: bool,
    /// It is up, whatever `up_until` says.
    is_asleep: bool,
    /// It is in [`Links::active`].
    is_active: bool,
    heard_at: Option<Now>,
    up_until: Now,
    offer: Offer,
    /// When the last message batch left, and the last that asked for an answer.
    sent_at: Now,
    asked_at: Option<Now>,
    /// When the last message batch left that must be echoed before it sleeps. A question that is only repeated does not count.
    awaited: Option<Now>,
    /// It is to ask in this round, even if it is asleep.
    is_roused: bool,
    /// When the answer that the other end has asked for stops waiting for envelopes.
    answer_at: Option<Now>,
    envelopes: Vec<u8>,
    /// How much the last message batch held. The next is given room for more, so that it seldom has to grow.
    last_bytes: usize,
    /// Message batches that were closed in this round.
    closed: Vec<Bytes>,
    echo_us: u64,
    trips: Trips,
    /// Kept only for links that envelopes could go round.
    receipts: Option<Receipts>,
    /// Its step of the timetable, if it is a link of the grid.
    step: Option<u32>,
    /// It has been given envelopes in this round.
    has_news: bool,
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

    fn is_up(&self, now: Now) -> bool {
        self.is_asleep || now < self.up_until
    }

    /// An answer that is late because all machines are swamped must not bring ever more questions. So one that `may_sleep` backs off.
    fn is_time_to_ask(&self, may_sleep: bool, timers: &Timers, now: Now) -> bool {
        let Some((asked_at, awaited)) = self.asked_at.zip(self.awaited) else { return true };
        let wait =
            if may_sleep { (asked_at - awaited).clamp(timers.failover, timers.stall) } else { timers.retry };
        !self.is_asleep && now >= asked_at + wait
    }

    fn wake(&mut self, up_until: Now) {
        if std::mem::take(&mut self.is_asleep) {
            self.up_until = up_until;
        }
    }
}

#[derive(Debug)]
pub struct Links {
    links: FxHashMap<Peer, Link>,
    /// Those that a round looks at. The others are asleep, and owe nothing.
    active: Vec<Peer>,
    timers: Timers,
    silence: Duration,
    /// A link that is seldom used gets this much longer to answer.
    pub slack: Duration,
    pub may_sleep: bool,
    pub timetable: Timetable,
    /// What the sleeping links were last told, and when they may be told again.
    offer: Offer,
    announce_at: Now,
    /// When another machine was last heard, and when one last showed that it hears this one.
    listened_at: Now,
    answered_at: Now,
    /// When to look for a link that crawls.
    compare_at: Now,
    next_wake: Option<Now>,
}

impl Links {
    pub fn new(timers: &Timers, timetable: Timetable) -> Links {
        Links {
            links: FxHashMap::default(),
            active: Vec::new(),
            timers: *timers,
            silence: timers.link_silence(),
            slack: Duration::ZERO,
            may_sleep: false,
            timetable,
            offer: Offer::default(),
            announce_at: Now::ZERO,
            listened_at: Now::ZERO,
            answered_at: Now::ZERO,
            compare_at: Now::ZERO,
            next_wake: None,
        }
    }

    #[inline]
    fn activate(&mut self, peer: Peer) -> &mut Link {
        let link = self.links.entry(peer).or_default();
        if !link.is_active {
            link.is_active = true;
            self.active.push(peer);
        }
        link
    }

    fn is_watched(&self, peer: Peer) -> bool {
        self.links.get(&peer).is_some_and(|link| link.watched)
    }

    /// A link that is newly watched is given the benefit of the doubt.
    pub fn watch(&mut self, peer: Peer, now: Now) {
        if self.is_watched(peer) {
            return;
        }
        let up_until = now + self.silence;
        let link = self.activate(peer);
        link.watched = true;
        if link.up_until <= now {
            link.up_until = up_until;
            link.offer.gateway = true;
        }
    }

    /// Watches a link that counts as down until it has answered.
    pub fn sound_out(&mut self, node: NodeId) {
        if !self.is_watched(Peer::Node(node)) {
            self.activate(Peer::Node(node)).watched = true;
        }
    }

    /// Wakes the links that are due for a check. That is sooner while nobody answers, since this node may be cut off.
    pub fn check_sleepers(&mut self, now: Now) {
        let is_in_doubt = |link: &Link| link.watched && !link.is_up(now + self.silence / 2);
        let has_doubts = now >= self.answered_at + self.silence / 2
            && self.active.iter().any(|peer| is_in_doubt(&self.links[peer]));
        let sleeps = (self.links.len() / LINKS_PER_SLEEP).clamp(1, MOST_SLEEPS) as u32;
        let longest_sleep = if has_doubts { self.timers.stall } else { self.timers.give_up * sleeps };
        self.rouse(|link| link.is_asleep && link.heard_at.is_none_or(|at| now >= at + longest_sleep));
    }

    /// Has these links ask in this round.
    fn rouse(&mut self, is_meant: impl Fn(&Link) -> bool) {
        let meant = self.links.iter().filter(|(_, link)| is_meant(link)).map(|(&peer, _)| peer);
        for peer in Vec::from_iter(meant) {
            self.activate(peer).is_roused = true;
        }
    }

    /// Gives a neighbour's link its step of the timetable, and keeps its envelopes until they are echoed.
    pub fn schedule(&mut self, node: NodeId, step: Option<u32>) {
        if let Some(link) = self.links.get_mut(&Peer::Node(node)) {
            link.step = step;
            link.receipts.get_or_insert_default();
        }
    }

    /// When the first envelopes or answers that wait are to leave.
    pub fn next_wake(&self) -> Option<Now> {
        self.next_wake
    }

    /// On the timetable, an echo travels with the next period's envelopes.
    fn echo_delay(&self) -> Duration {
        ECHO_DELAY.max(self.timetable.period() * 3 / 2)
    }

    pub fn unwatch(&mut self, peer: Peer) {
        if self.is_watched(peer) {
            let link = self.activate(peer);
            link.watched = false;
            link.is_asleep = false;
        }
    }

    /// What the other end offers, if the link is up.
    pub fn offer(&self, peer: Peer, now: Now) -> Option<Offer> {
        self.links.get(&peer).filter(|link| link.is_up(now)).map(|link| link.offer)
    }

    /// Its usual round trip, if the link is up.
    pub fn round_trip(&self, node: NodeId, now: Now) -> Option<Duration> {
        self.links.get(&Peer::Node(node)).filter(|link| link.is_up(now)).map(|link| link.trips.mean)
    }

    /// Whether a link that is up has more than the benefit of the doubt.
    pub fn has_heard(&self, peer: Peer, now: Now) -> bool {
        self.links.get(&peer).and_then(|link| link.heard_at).is_some_and(|at| now < at + self.silence)
    }

    /// The lowest node whose link is up, watched or not.
    pub fn any_node_up(&self, now: Now) -> Option<NodeId> {
        let up = self.links.iter().filter(|(_, link)| link.is_up(now));
        up.filter_map(|(&peer, _)| if let Peer::Node(node) = peer { Some(node) } else { None }).min()
    }

    pub fn hear(&mut self, from: Peer, message_batch: &MessageBatch, now: Now) {
        let echo_delay = self.echo_delay();
        if matches!(from, Peer::Node(_)) {
            self.timetable.hear(message_batch.clock_us, now);
        }
        let Links { timers, may_sleep, .. } = *self;
        let silence = self.silence + self.slack;
        let link = self.activate(from);
        link.heard_at = Some(now);
        // The other end is back, so the answer may as well ask.
        link.is_roused |=
            may_sleep && !link.is_up(now) && link.asked_at.is_some_and(|at| now >= at + timers.retry);
        let echo = Now::from_micros(message_batch.echo_us);
        if let Some(ago) = message_batch.heard_ms_ago.map(|ms| Duration::from_millis(ms.into())) {
            link.up_until = link.up_until.max((now + silence).saturating_sub(ago));
            link.trips.note_echo(echo, ago, &timers, now);
            let is_answered = ago < silence && link.awaited.is_some_and(|at| echo >= at);
            link.is_asleep |= may_sleep && link.watched && is_answered;
        }
        link.offer = message_batch.offer;
        link.echo_us = message_batch.sent_at_us;
        if message_batch.watches {
            let answer_at = if message_batch.envelopes.is_empty() {
                now
            } else if message_batch.wants_echo {
                now + echo_delay
            } else {
                // A link that sends in every beat will soon have envelopes to carry it. One that has been silent for longer will not.
                let wait = timers.heartbeat * 3 / 2;
                let next_beat = link.sent_at + timers.retry;
                let delay = if matches!(from, Peer::Node(_)) { timers.quiet_delay() } else { Duration::ZERO };
                (now + wait).clamp(next_beat, next_beat + wait) + delay
            };
            link.answer_at = Some(link.answer_at.map_or(answer_at, |at| at.min(answer_at)));
        }
        link.receipts.iter_mut().for_each(|it| it.note_echo(echo, now));
        if link.receipts.is_some() {
            self.note_listening(!message_batch.watches, now);
        }
    }

    /// Something has come from another machine, so this node is not the one that is late.
    pub fn note_listening(&mut self, is_answer: bool, now: Now) {
        self.listened_at = now;
        if is_answer {
            self.answered_at = now;
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    /// The connection has closed.
    pub fn lose(&mut self, peer: Peer) {
        if self.links.contains_key(&peer) {
            let link = self.activate(peer);
            link.up_until = Now::ZERO;
            link.is_asleep = false;
            link.answer_at = None;
            link.heard_at = None;
        }
    }

    pub fn post(&mut self, to: Peer, label: Label, body: Body) {
        let link = self.activate(to);
        if link.envelopes.is_empty() {
            link.envelopes.reserve(MESSAGE_BATCH_BYTES.min(link.last_bytes * 2));
        }
        label.write(body, &mut link.envelopes);
        link.has_news = true;
        if link.envelopes.len() >= MESSAGE_BATCH_BYTES {
            link.close_message_batch();
        }
    }

    /// When an envelope that is posted now would leave a busy gateway.
    #[inline]
    pub fn departs_at(&self, to: NodeId, now: Now) -> Now {
        self.links.get(&Peer::Node(to)).map_or(now, |link| link.departs_at.max(now))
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

    /// A link that is far behind this node's others, if long rounds at its far end do not explain that.
    fn find_crawler(&self) -> Option<Peer> {
        let now = self.listened_at;
        let links = || self.active.iter().map(|peer| (*peer, &self.links[peer]));
        let of_grid = || links().filter_map(|(peer, link)| Some((peer, link.offer, link.receipts.as_ref()?)));
        let mut slow = of_grid().filter(|(.., receipts)| receipts.crawls(Duration::ZERO, &self.timers, now));
        let crawler = slow.find(|&(peer, offer, receipts)| {
            let mut waits = Vec::from_iter(of_grid().filter(|it| it.0 != peer).map(|it| it.2.wait(now)));
            waits.sort_unstable();
            let of_rounds = Duration::from_micros(offer.lag_us.into()) * ROUNDS_PER_ECHO;
            waits
                .get(waits.len() / 2)
                .is_some_and(|&usual| receipts.crawls(usual + of_rounds, &self.timers, now))
        });
        crawler.map(|(peer, ..)| peer)
    }

    fn take_from_crawler(&mut self) -> Vec<Bytes> {
        let Some(link) = self.find_crawler().and_then(|peer| self.links.get_mut(&peer)) else {
            return Vec::new();
        };
        link.close_message_batch();
        let until = self.listened_at + self.timers.probation;
        link.receipts.iter_mut().flat_map(|it| it.give_up(until)).chain(link.closed.drain(..)).collect()
    }

    /// From the links that have just stalled, takes the envelopes that may not have arrived or have yet to leave.
    pub fn take_overdue(&mut self) -> Vec<Bytes> {
        let mut overdue = Vec::new();
        if self.listened_at >= self.compare_at {
            self.compare_at = self.listened_at + self.timers.tick;
            overdue = self.take_from_crawler();
        }
        let echo_delay = self.echo_delay();
        for peer in &self.active {
            if let Some(link) = self.links.get_mut(peer).filter(|link| link.watched)
                && let Some(receipts) = &mut link.receipts
                && let Some(sent) = receipts.take_overdue(
                    self.listened_at.saturating_sub(receipts.share_of(self.slack)),
                    echo_delay,
                    &self.timers,
                )
            {
                link.close_message_batch();
                overdue.extend(sent.into_iter().chain(link.closed.drain(..)));
            }
        }
        overdue
    }

    /// Makes message batches of all that may leave, and of the questions and answers that are due.
    pub fn send(&mut self, offer: Offer, now: Now, out: &mut Vec<(Peer, Message)>) {
        let services = |it: Offer| (it.relay, it.shunned);
        if self.may_sleep && services(offer) != services(self.offer) && now >= self.announce_at {
            self.rouse(|link| link.watched);
            self.offer = offer;
            self.announce_at = now + self.timers.failover;
        }
        let echo_delay = self.echo_delay();
        let is_quiet = self.timetable.is_quiet(now);
        let mut next_wake = Now::MAX;
        self.active.retain(|&to| {
            let link = self.links.get_mut(&to).expect("an active link is kept");
            // A busy gateway counts the packets that it would send if it were quiet, or it would keep changing between the two.
            if std::mem::take(&mut link.has_news) && link.step.is_some() {
                self.timetable.note_packet(now);
            }
            if !link.envelopes.is_empty() && !is_quiet && now < link.departs_at {
                next_wake = next_wake.min(link.departs_at);
            } else if !link.envelopes.is_empty() {
                link.close_message_batch();
                let departures = match link.step {
                    Some(step) => self.timetable.departures(step),
                    None => self.timetable.every_step(),
                };
                link.departs_at = departures.map_or(now, |it| it.after(now));
            }
            let is_time_to_ask = link.is_time_to_ask(self.may_sleep, &self.timers, now);
            let asks = link.watched && (is_time_to_ask || link.is_roused || !link.closed.is_empty());
            let answers = link.answer_at.is_some_and(|at| now >= at);
            if (asks || answers) && link.closed.is_empty() && link.envelopes.is_empty() {
                link.closed.push(Bytes::new());
            }
            if asks && !link.closed.is_empty() {
                if link.is_asleep || link.is_roused || link.awaited.is_none() || !link.closed[0].is_empty() {
                    link.awaited = Some(now);
                }
                link.wake(now + self.silence + self.slack);
                link.asked_at = Some(now);
                link.is_roused = false;
            }
            for envelopes in link.closed.drain(..) {
                link.sent_at = now;
                link.answer_at = None;
                let receipts = link.receipts.as_mut().filter(|_| asks && !envelopes.is_empty());
                let message_batch = MessageBatch {
                    heard_ms_ago: link
                        .heard_at
                        .and_then(|at| now.saturating_sub(at).as_millis().try_into().ok()),
                    watches: asks,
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
            // Most answers find an earlier round.
            next_wake = link.answer_at.map_or(next_wake, |at| next_wake.min(at + self.timers.tick));
            let has_work = !link.envelopes.is_empty() || link.answer_at.is_some();
            let is_known = link.watched || link.heard_at.is_some_and(|at| now < at + self.silence);
            let is_active = has_work || is_known && !link.is_asleep;
            link.is_active = is_active;
            if !has_work && !is_known {
                self.links.remove(&to);
            }
            is_active
        });
        self.next_wake = Some(next_wake).filter(|&at| at < Now::MAX);
    }
}
