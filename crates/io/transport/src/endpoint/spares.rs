//! Further connections beside a link that loses packets.
//!
//! A few losses in a row stop one connection for a second, and nothing can hurry the kernel. But connections stop
//! independently. So while a link is lossy, its stream also goes by *spares*, as [excerpts](crate::excerpts). A message is
//! delivered from whichever brings it first, once, and in order. A spare may be closed at any time.
//!
//! A spare speaks under its link's name, which a [copy](holdfast_wire::copies) of a program knows too. So a compute node
//! uses one only if it has heard the node on the link since the spare was connected.

use std::time::Instant;

use holdfast_wire::{NodeId, Peer};

use super::{Endpoint, Event, Key};
use crate::connection::{Connection, Failure, Spare, Stage};
use crate::excerpts::Excerpt;
use crate::frames::Splitter;
use crate::greeting::{Hello, Mark};
use crate::socket;

const SPARES_PER_LINK: usize = 2;
/// Both ends may dial at once.
const MAX_SPARES_PER_LINK: usize = 2 * SPARES_PER_LINK;
/// For all of a process's links.
const MAX_SPARES: usize = 256;
/// The losses may come from congestion, which excerpts must not make much worse. This is for all of a process's links.
pub const EXCERPT_BYTES_PER_CHECK: usize = 2 << 20;
/// A small excerpt counts as this much, since a packet has its own cost.
const LEAST_EXCERPT_BYTES: usize = 1 << 10;

impl Endpoint {
    pub(super) fn needs_tending(&self, link: &Connection) -> bool {
        matches!(link.stage, Stage::Link(peer, _) if link.is_lossy() || !self.routes[&peer].spares.is_empty())
    }

    /// Dials spares for a link that is lossy, and closes those that we dialled once it is not.
    pub(super) fn tend_spares(&mut self, peer: Peer, now: Instant) {
        self.feed_spares(peer);
        let (Peer::Node(node), Some(route)) = (peer, self.routes.get(&peer)) else { return };
        let is_lossy = route.link.is_some_and(|key| self.connections[key].is_lossy());
        for key in route.spares.clone() {
            match self.connections[key].stage {
                Stage::Spare(_, Spare::Accepted) => {}
                // The kernel would wait a second to repeat a lost SYN.
                Stage::Spare(_, Spare::Connecting) => self.close_spare(peer, key),
                _ if !is_lossy => self.close_spare(peer, key),
                _ => {}
            }
        }
        while is_lossy && self.routes[&peer].spares.len() < SPARES_PER_LINK && self.has_room_for_spare() {
            let Some(key) = self.dial_spare(node, now) else { return };
            self.routes.entry(peer).or_default().spares.push(key);
        }
    }

    fn has_room_for_spare(&self) -> bool {
        self.routes.values().map(|route| route.spares.len()).sum::<usize>() < MAX_SPARES
    }

    fn dial_spare(&mut self, node: NodeId, now: Instant) -> Option<Key> {
        let stream = socket::dial(self.resolver.address(node, now)?).ok()?;
        socket::set_haste(&stream, true);
        self.add_connection(stream, Stage::Spare(Peer::Node(node), Spare::Connecting)).ok()
    }

    /// A spare's socket has news.
    pub(super) fn spare_connected(&mut self, key: Key, peer: Peer) -> Result<(), Failure> {
        if self.connections[key].begin_handshake(&self.credentials, &mut self.counters)? {
            self.connections[key].stage = Stage::Spare(peer, Spare::AwaitingHello);
            if matches!(self.me(), Peer::Compute(_)) {
                self.connections[key].link_heard = Some(self.connections[self.link_of(peer)].heard());
            }
        }
        Ok(())
    }

    pub(super) fn close_spare(&mut self, peer: Peer, key: Key) {
        let written = self.connections[self.link_of(peer)].offsets.written;
        let route = self.routes.get_mut(&peer).expect("it has a link");
        route.spares.retain(|&other| other != key);
        if route.spares.is_empty() && written == route.tail.end() {
            route.tail.pass(0);
        }
        socket::discard_on_close(&self.remove_connection(key).stream);
    }

    fn link_of(&self, peer: Peer) -> Key {
        self.routes[&peer].link.expect("spares end with their link")
    }

    /// Takes the listener's hello on a spare that we dialled.
    pub(super) fn greet_as_spare(&mut self, key: Key, peer: Peer, body: &[u8]) -> Result<(), Failure> {
        if self.hello.read_other(body)?.from != peer {
            return Err(Failure::Redundant);
        }
        self.connections[key].stage = Stage::Spare(peer, Spare::AwaitingLink);
        self.feed_spares(peer);
        Ok(())
    }

    /// Answers that hello on each spare that the link has vouched for. Excerpts may follow at once.
    fn begin_spares(&mut self, peer: Peer) {
        let Peer::Node(node) = peer else { return };
        for &key in &self.routes[&peer].spares {
            let (spare, link) = (&self.connections[key], &self.connections[self.link_of(peer)]);
            if spare.stage == Stage::Spare(peer, Spare::AwaitingLink)
                && spare.link_heard != Some(link.heard())
            {
                let hello =
                    Hello { from: self.name_at(node), spare_for: Some(link.name), ..self.hello.clone() };
                self.connections[key].say(&hello);
                self.connections[key].stage = Stage::Spare(peer, Spare::Dialled);
            }
        }
    }

    /// Refuses a spare of an earlier link, whose places in the stream would mean other messages.
    pub(super) fn accept_spare(&mut self, key: Key, peer: Peer, name: Mark) -> Result<(), Failure> {
        let (is_named, has_room) =
            (|link: Key| self.connections[link].name == name, self.has_room_for_spare());
        let route = self.routes.get_mut(&peer).filter(|route| has_room && route.link.is_some_and(is_named));
        let spares = &mut route.ok_or(Failure::Redundant)?.spares;
        spares.push(key);
        if spares.len() > MAX_SPARES_PER_LINK {
            let oldest = spares[0];
            self.close_spare(peer, oldest);
        }
        self.forget_stranger(key);
        self.connections[key].stage = Stage::Spare(peer, Spare::Accepted);
        socket::set_haste(&self.connections[key].stream, true);
        self.feed_spares(peer);
        Ok(())
    }

    /// Gives each spare as much as it will take, or at least word of what has been delivered here.
    pub(super) fn feed_spares(&mut self, peer: Peer) {
        if self.routes[&peer].spares.is_empty() {
            return;
        }
        self.begin_spares(peer);
        let route = &self.routes[&peer];
        for &key in &route.spares {
            let spare = &mut self.connections[key];
            while spare.stage.carries_messages()
                && spare.write_unsent(&mut self.counters)
                && self.excerpt_bytes_left > 0
            {
                let mut excerpts = Vec::new();
                if route.tail.follows_on() && spare.offsets.written < route.tail.end() {
                    excerpts = route.tail.excerpts(&mut spare.offsets.written, route.delivered);
                } else if spare.offsets.told < route.delivered {
                    Excerpt { delivered: route.delivered, offset: 0, frames: &[] }.encode(&mut excerpts);
                } else {
                    break;
                }
                spare.offsets.told = route.delivered;
                self.excerpt_bytes_left =
                    self.excerpt_bytes_left.saturating_sub(excerpts.len().max(LEAST_EXCERPT_BYTES));
                spare.write_plain(&excerpts, &mut self.write_buffer, &mut self.counters);
            }
        }
    }

    pub(super) fn handle_excerpt(
        &mut self,
        key: Key,
        peer: Peer,
        body: &[u8],
        deliver: &mut impl FnMut(Event),
    ) -> Result<(), Failure> {
        let Excerpt { delivered, offset, frames } = Excerpt::decode(body)?;
        let route = self.routes.get_mut(&peer).expect("it has a link");
        route.tail.note_delivered(delivered);
        if !route.outbox.is_empty() && !std::mem::replace(&mut route.unflushed, true) {
            self.unflushed.push(peer);
        }
        self.connections[key].offsets.read = offset;
        Splitter::default().feed(frames, |body| self.handle_message(key, peer, body, deliver))
    }
}

#[cfg(test)]
impl Endpoint {
    pub(crate) fn link_socket(&self, peer: Peer) -> socket2::SockRef<'_> {
        (&self.connections[self.link_of(peer)].stream).into()
    }

    pub(crate) fn has_links(&self) -> bool {
        self.routes.values().any(|route| route.link.is_some())
    }

    pub(crate) fn close_a_spare(&mut self, peer: Peer) {
        if let Some(&key) = self.routes[&peer].spares.first() {
            self.close_spare(peer, key);
        }
    }

    pub(crate) fn working_spares(&self) -> usize {
        let spares = self.routes.values().flat_map(|route| &route.spares);
        spares.filter(|&&key| self.connections[key].stage.carries_messages()).count()
    }
}
