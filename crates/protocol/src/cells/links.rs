//! The links that parcels travel on: what waits for each, and whether it works.
//!
//! Whoever relies on a link *watches* it, and then both ends send a parcel at least every heartbeat. Each parcel says
//! how long ago its sender heard from its receiver, so a link counts as up only while it works both ways.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::ids::{NodeId, Peer};
use crate::layout::Timing;
use crate::message::{Body, Label, Message, Offer, Parcel};
use crate::time::Now;

/// A parcel is closed once it holds this much. All leave with the round, so nothing piles up here.
const PARCEL_BYTES: usize = 128 << 10;

#[derive(Debug, Default)]
struct Link {
    watched: bool,
    /// The other end watches it.
    watched_until: Now,
    heard_at: Option<Now>,
    up_until: Now,
    offer: Offer,
    heartbeat_at: Now,
    letters: Vec<u8>,
    /// How much the last parcel held. The next is given room for more, so that it seldom has to grow.
    last_bytes: usize,
}

#[derive(Debug)]
pub struct Links {
    links: FxHashMap<Peer, Link>,
    closed: Vec<(Peer, Vec<u8>)>,
    heartbeat: Duration,
    silence: Duration,
}

impl Links {
    pub fn new(timing: &Timing) -> Links {
        Links {
            links: FxHashMap::default(),
            closed: Vec::new(),
            heartbeat: timing.failover() * 3 / 20,
            silence: timing.link_silence(),
        }
    }

    /// A link that is newly watched is given the benefit of the doubt.
    pub fn watch(&mut self, peer: Peer, now: Now) {
        let link = self.links.entry(peer).or_default();
        if !std::mem::replace(&mut link.watched, true) && link.up_until <= now {
            (link.up_until, link.offer.gateway) = (now + self.silence, true);
        }
    }

    pub fn unwatch(&mut self, peer: Peer) {
        self.links.entry(peer).and_modify(|link| link.watched = false);
    }

    /// What the other end offers, if the link is up.
    pub fn offer(&self, peer: Peer, now: Now) -> Option<Offer> {
        self.links.get(&peer).filter(|link| now < link.up_until).map(|link| link.offer)
    }

    /// The lowest node whose link is up, watched or not.
    pub fn any_node_up(&self, now: Now) -> Option<NodeId> {
        let up = self.links.iter().filter(|(_, link)| now < link.up_until);
        up.filter_map(|(&peer, _)| if let Peer::Node(node) = peer { Some(node) } else { None }).min()
    }

    pub fn hear(&mut self, from: Peer, parcel: &Parcel, now: Now) {
        let link = self.links.entry(from).or_default();
        if link.heard_at.replace(now).is_none_or(|at| now > at + self.silence) {
            link.heartbeat_at = now;
        }
        if parcel.watches {
            link.watched_until = now + self.silence;
        }
        if let Some(ago) = parcel.heard_ms_ago.map(|ms| Duration::from_millis(ms.into())) {
            link.up_until = link.up_until.max((now + self.silence).saturating_sub(ago));
        }
        link.offer = parcel.offer;
    }

    /// The connection has closed.
    pub fn lose(&mut self, peer: Peer) {
        if let Some(link) = self.links.get_mut(&peer) {
            (link.up_until, link.watched_until, link.heard_at) = (Now::ZERO, Now::ZERO, None);
        }
    }

    pub fn post(&mut self, to: Peer, label: Label, body: Body) {
        let link = self.links.entry(to).or_default();
        if link.letters.is_empty() {
            link.letters.reserve(PARCEL_BYTES.min(link.last_bytes * 2));
        }
        label.write(body, &mut link.letters);
        if link.letters.len() >= PARCEL_BYTES {
            self.closed.push((to, std::mem::take(&mut link.letters)));
        }
    }

    /// Makes parcels of all that waits, and of the heartbeats that are due.
    pub fn send(&mut self, offer: Offer, now: Now, out: &mut Vec<(Peer, Message)>) {
        let parcel = |link: &Link, letters: Vec<u8>| {
            let ago = link.heard_at.and_then(|at| now.saturating_sub(at).as_millis().try_into().ok());
            Message::Parcel(Parcel {
                heard_ms_ago: ago,
                watches: link.watched,
                offer,
                letters: letters.into(),
            })
        };
        out.extend(self.closed.drain(..).map(|(to, letters)| (to, parcel(&self.links[&to], letters))));
        self.links.retain(|&to, link| {
            let is_watched = link.watched || now < link.watched_until;
            if !link.letters.is_empty() || (is_watched && now >= link.heartbeat_at) {
                (link.heartbeat_at, link.last_bytes) = (now + self.heartbeat, link.letters.len());
                let letters = std::mem::take(&mut link.letters);
                out.push((to, parcel(link, letters)));
            }
            is_watched || link.heard_at.is_some_and(|at| now < at + self.silence)
        });
    }
}
