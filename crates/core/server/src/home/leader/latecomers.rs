//! Prepares that have been on their way for so long that their program may be dead.
//!
//! A [lease](holdfast_wire::lease) orders such a try before its fence, but a home that cannot hear the root would still accept it
//! minutes after the crash. So each prepare echoes a reading of this node's clock, and one whose echo is old waits here until its
//! coordinator has echoed a young one. A large try on a narrow link pays a round trip for that, and a dead program's is dropped.
//!
//! To the protocol that is only a slow or lost message. So the clock can keep a prepare out, and never lets one in.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::{HomeId, Peer, TryId, TryKey};
use holdfast_wire::message::{HomeReply, Prepare};
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::time::{Now, Reading};

use super::reply;
use crate::host::Host;

/// The echo may be queued behind other large tries.
const MAX_WAIT: Duration = Duration::from_secs(30);
/// For each coordinator. Any more are dropped.
const MAX_PREPARES: usize = 4096;

pub(super) struct Latecomers {
    home: HomeId,
    /// By coordinator. None of these prepares has taken its order.
    held: BTreeMap<Peer, Held>,
}

struct Held {
    /// In the order in which they came.
    prepares: Vec<Prepare>,
    since: Now,
    challenge_at: Now,
}

pub(super) fn is_young(echo: Reading, cx: &Host) -> bool {
    cx.clock.reading.since(echo) <= cx.shared.config.max_echo_age
}

impl Latecomers {
    pub fn new(home: HomeId) -> Latecomers {
        Latecomers { home, held: BTreeMap::new() }
    }

    pub fn keep(&mut self, from: Peer, mut prepare: Prepare, cx: &mut Host) {
        // Small ops would keep a whole chunk of their arena.
        if prepare.ops.len_bytes() < PAGE_BYTES {
            prepare.ops = prepare.ops.borrowed().into();
        }
        let none = Held { prepares: Vec::new(), since: cx.clock.now, challenge_at: cx.clock.now };
        let held = self.held.entry(from).or_insert(none);
        if held.prepares.len() < MAX_PREPARES {
            held.prepares.push(prepare);
        }
        self.challenge(cx);
    }

    pub fn challenge(&mut self, cx: &mut Host) {
        self.held.retain(|_, held| !held.prepares.is_empty() && cx.clock.now < held.since + MAX_WAIT);
        for (&coordinator, held) in &mut self.held {
            if cx.clock.now >= held.challenge_at {
                held.challenge_at = cx.clock.now + cx.timers.failover;
                reply(self.home, coordinator, HomeReply::Challenge(cx.clock.reading), cx);
            }
        }
    }

    /// The coordinator's prepares, in the order in which they came.
    #[inline]
    pub fn take(&mut self, coordinator: Peer) -> Option<Vec<Prepare>> {
        self.held.remove(&coordinator).map(|held| held.prepares)
    }

    /// A coordinator's question is right behind a slow prepare, and answering it would abort the try. It is asked again.
    pub fn has_try(&self, coordinator: Peer, id: TryId) -> bool {
        let has_id = |prepare: &Prepare| {
            prepare.key.epoch == id.epoch && prepare.witness.is_some_and(|it| it.serial == id.serial)
        };
        self.held.get(&coordinator).is_some_and(|held| held.prepares.iter().any(has_id))
    }

    #[inline]
    pub fn discard(&mut self, coordinator: Peer, key: TryKey) {
        if let Some(held) = self.held.get_mut(&coordinator) {
            held.prepares.retain(|prepare| prepare.key != key);
        }
    }
}
