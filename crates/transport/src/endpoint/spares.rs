//! Further connections beside a link that loses packets.
//!
//! A few losses in a row stop one connection for a second, and nothing can hurry the kernel. But connections stop
//! independently. So while a link is lossy, each batch also goes by its *spares*, as a copy that says where in the link's
//! stream it belongs. A message is delivered from whichever brings it first, once, and in order.
//!
//! The link alone carries everything. A copy may be left out at any time, and one that comes after a gap is dropped.

use std::time::Instant;

use holdfast_protocol::{NodeId, Peer};

use super::{Endpoint, Event, Key};
use crate::connection::{Failure, Spare, Stage};
use crate::frames::{self, FrameError, Splitter};
use crate::greeting::{Hello, Mark};
use crate::socket;

const SPARES_PER_LINK: usize = 2;
/// Both ends may dial at once.
const MAX_SPARES_PER_LINK: usize = 2 * SPARES_PER_LINK;
/// The losses may come from congestion, which copies must not make much worse. This is for all of a process's links.
pub const COPY_BYTES_PER_CHECK: usize = 2 << 20;
/// A small copy counts as this much, since a packet has its own cost.
const LEAST_COPY_BYTES: usize = 1 << 10;
/// How far a link may fall behind its spares, on top of what its socket holds.
pub const MAX_LAG_BYTES: usize = 1 << 20;

impl Endpoint {
    /// Dials spares for a link that is lossy, and closes those that we dialled once it is not.
    pub(super) fn tend_spares(&mut self, peer: Peer, now: Instant) {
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
        while is_lossy && self.routes[&peer].spares.len() < SPARES_PER_LINK {
            let Some(key) = self.dial_spare(node, now) else { return };
            self.routes.entry(peer).or_default().spares.push(key);
        }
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
        }
        Ok(())
    }

    pub(super) fn close_spare(&mut self, peer: Peer, key: Key) {
        self.routes.entry(peer).and_modify(|route| route.spares.retain(|&other| other != key));
        socket::discard_on_close(&self.remove_connection(key).stream);
    }

    fn link_of(&self, peer: Peer) -> Key {
        self.routes[&peer].link.expect("spares end with their link")
    }

    /// Answers the listener's hello on a spare that we dialled. Copies may follow at once.
    pub(super) fn greet_as_spare(&mut self, key: Key, peer: Peer, body: &[u8]) -> Result<(), Failure> {
        if self.hello.read_other(body)?.from != peer {
            return Err(Failure::Redundant);
        }
        let spare_for = Some(self.connections[self.link_of(peer)].name);
        self.connections[key].say(&Hello { spare_for, ..self.hello });
        self.connections[key].stage = Stage::Spare(peer, Spare::Dialled);
        Ok(())
    }

    /// Refuses a spare of an earlier link, whose places in the stream would mean other messages.
    pub(super) fn accept_spare(&mut self, key: Key, peer: Peer, name: Mark) -> Result<(), Failure> {
        let is_named = |link: Key| self.connections[link].name == name;
        let route = self.routes.get_mut(&peer).filter(|route| route.link.is_some_and(is_named));
        let spares = &mut route.ok_or(Failure::Redundant)?.spares;
        spares.push(key);
        if spares.len() > MAX_SPARES_PER_LINK {
            let oldest = spares[0];
            self.close_spare(peer, oldest);
        }
        self.forget_stranger(key);
        self.connections[key].stage = Stage::Spare(peer, Spare::Accepted);
        socket::set_haste(&self.connections[key].stream, true);
        Ok(())
    }

    /// Sends a copy by each spare that has room.
    pub(super) fn send_copy(&mut self, peer: Peer, copy: &[u8]) {
        for &key in &self.routes[&peer].spares {
            let spare = &mut self.connections[key];
            if spare.stage.carries_messages()
                && spare.write_unsent(&mut self.counters)
                && let Some(left) = self.copy_bytes_left.checked_sub(copy.len().max(LEAST_COPY_BYTES))
            {
                self.copy_bytes_left = left;
                spare.write_plain(copy, &mut self.write_buffer, &mut self.counters);
            }
        }
    }

    pub(super) fn handle_copy(
        &mut self,
        peer: Peer,
        body: &[u8],
        deliver: &mut impl FnMut(Event),
    ) -> Result<(), Failure> {
        let (offset, batch) = body.split_first_chunk().ok_or(FrameError::Short)?;
        let (mut offset, link) = (u64::from_le_bytes(*offset), self.link_of(peer));
        Splitter::default().feed(batch, |body| {
            self.deliver_if_next(link, peer, offset, body, deliver)?;
            offset = offset.saturating_add(frames::size_of(body));
            Ok(())
        })
    }
}

/// The frame that carries whole frames, which begin at `offset` in their link's stream.
pub fn copy_of(batch: &[u8], offset: u64) -> Vec<u8> {
    let len = (size_of_val(&offset) + batch.len()) as u32;
    [&len.to_le_bytes()[..], &offset.to_le_bytes(), batch].concat()
}

#[cfg(test)]
impl Endpoint {
    pub(crate) fn link_socket(&self, peer: Peer) -> socket2::SockRef<'_> {
        (&self.connections[self.link_of(peer)].stream).into()
    }

    pub(crate) fn working_spares(&self) -> usize {
        let spares = self.routes.values().flat_map(|route| &route.spares);
        spares.filter(|&&key| self.connections[key].stage.carries_messages()).count()
    }
}
