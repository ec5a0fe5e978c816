//! A node's fair share for each read-only key, since such a key is not trusted.
//!
//! One key may have all the readers' places and all the node's time while nobody else wants them.

use std::collections::BTreeMap;

use holdfast_wire::keys::KeyId;
use holdfast_wire::{Peer, Role};

use super::{Endpoint, Event, Key};
use crate::connection::Connection;
use crate::greeting::Hello;

/// What a poll reads from all the connections of one key, and then one batch more at most. That is about a thousand requests.
const BYTES_PER_POLL: u64 = 32 << 10;

/// The bytes that each key has been read for in one poll.
#[derive(Default)]
pub struct Turns(BTreeMap<KeyId, u64>);

impl Turns {
    pub fn is_used_up(&self, reader: KeyId) -> bool {
        self.0.get(&reader).is_some_and(|&bytes| bytes >= BYTES_PER_POLL)
    }

    pub fn charge(&mut self, reader: KeyId, bytes: u64) {
        *self.0.entry(reader).or_default() += bytes;
    }
}

impl Connection {
    /// Its key, if that has attached only to read.
    #[inline]
    pub(super) fn reader(&self) -> Option<KeyId> {
        let peer = self.stage.peer()?;
        (peer.role() == Role::ReadOnly).then(|| self.proved_key().id)
    }
}

impl Endpoint {
    /// For a reader that finds no place: ends links of the keys that have more than it would, the greediest first.
    pub(super) fn make_place_for_reader(&mut self, newcomer: Key, hello: &Hello) {
        if hello.from.role() != Role::ReadOnly {
            return;
        }
        let own = self.connections[newcomer].proved_key().id;
        while !self.has_room_for_link(hello) {
            let mut held: BTreeMap<KeyId, (usize, Peer)> = BTreeMap::new();
            for (_, connection) in &self.connections {
                if let Some((reader, peer)) = connection.reader().zip(connection.stage.peer()) {
                    held.entry(reader).or_insert((0, peer)).0 += 1;
                }
            }
            let own_places = held.get(&own).map_or(0, |&(places, _)| places);
            let greediest = held.into_values().max().filter(|&(places, _)| places > own_places + 1);
            let Some((_, peer)) = greediest else { return };
            self.end_link(peer);
            self.notices.push(Event::LinkDown(peer));
        }
    }
}
