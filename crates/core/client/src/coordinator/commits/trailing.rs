//! Overlapping a commit's stamp with its prepares.
//!
//! No commit may succeed without a stamp that was asked for after it was called. But a try needs every participant's yes, so it is enough
//! that one prepare waits for that stamp. It *trails* the others, which leave at once under an earlier stamp. To the homes it is only a
//! slow message, or a lost one. With cells, a stamp takes as long as a read, and the nearest home makes up for much of that.
//!
//! A try whose prepare never leaves is not aborted here, since a [copy](holdfast_wire::copies) of the program may send it. It is settled.

use std::collections::VecDeque;

use holdfast_wire::ids::{HomeId, TryKey};
use holdfast_wire::message::{HomeRequest, Prepare};
use holdfast_wire::time::Now;

use super::LARGE_BYTES;
use crate::coordinator::clock::Clock;
use crate::coordinator::membership::Membership;
use crate::coordinator::router::Router;
use crate::coordinator::stamper::Stamper;
use crate::port::Commit;

/// In the order of their keys, which is how a home takes them.
#[derive(Default)]
pub struct Trailing(VecDeque<Trailer>);

pub struct Trailer {
    pub home: HomeId,
    pub prepare: Prepare,
    /// The first ask that was sent after the commit was called.
    pub first_ask: u64,
    /// When the try began.
    pub began: Now,
}

/// Whether the commit may send its other prepares ahead. They take locks, so the stamp must be about to follow.
pub fn may_trail(commit: &Commit, stamper: &Stamper, clock: &Clock, router: &Router) -> bool {
    let is_overdue = |asked_at| clock.since(asked_at) > clock.timers().retry;
    router.outbox.uplink.is_some()
        && commit.shares.len() > 1
        && commit.batch.is_empty()
        && commit.ops.len() < LARGE_BYTES
        && stamper.last_round_trip() <= clock.timers().retry
        && !stamper.asking_since().is_some_and(is_overdue)
}

impl Trailing {
    pub fn hold(&mut self, trailer: Trailer) {
        self.0.push_back(trailer);
    }

    /// The try has ended.
    pub fn discard(&mut self, key: TryKey) {
        if let Ok(place) = self.0.binary_search_by_key(&key, |it| it.prepare.key) {
            self.0.remove(place);
        }
    }

    /// Sends those whose stamps have come and have spared the epoch, and drops those that may never be sent.
    pub fn release(
        &mut self,
        membership: &Membership,
        stamper: &mut Stamper,
        clock: &Clock,
        router: &mut Router,
    ) {
        self.0.retain(|it| {
            membership.epoch() == Some(it.prepare.key.epoch)
                && membership.failure_if_stale(it.began).is_none()
        });
        let count = self.0.iter().take_while(|it| stamper.is_spared_since(it.first_ask, clock)).count();
        for due in self.0.drain(..count) {
            router.send(due.home, HomeRequest::Prepare(due.prepare), clock);
        }
    }
}
