//! Holding back the prepare of a home that [votes last](holdfast_wire::message::BatchPart::votes_last).
//!
//! A home takes a program's last votes in the order of their keys, so later ones for the same home wait behind it. Other prepares
//! have an order of their own, and never wait. To the protocol each is only a slow message, or a lost one.

use holdfast_wire::ids::{HomeId, TryKey};
use holdfast_wire::message::{HomeRequest, Prepare};
use holdfast_wire::time::Time;

use crate::coordinator::clock::Clock;
use crate::coordinator::router::Router;

/// In the order of their keys.
#[derive(Default)]
pub struct HeldBack(Vec<Held>);

struct Held {
    home: HomeId,
    prepare: Prepare,
    awaits_votes: bool,
}

impl HeldBack {
    fn delays(&self, home: HomeId) -> bool {
        self.0.iter().any(|held| held.home == home)
    }

    /// Sends the prepare, now or later. Returns the generation of the route for which it was made.
    #[inline(always)]
    pub fn send(
        &mut self,
        home: HomeId,
        prepare: Prepare,
        clock: &Clock,
        router: &mut Router,
    ) -> Option<u32> {
        let votes_last = prepare.batch.as_ref().is_some_and(|batch| batch.votes_last);
        let awaits_votes = votes_last && prepare.participants.iter().any(|other| other.home != home);
        if !votes_last || (!awaits_votes && !self.delays(home)) {
            return router.send_made(home, || HomeRequest::Prepare(prepare), clock);
        }
        self.0.push(Held { home, prepare, awaits_votes });
        Some(router.generation(home))
    }

    /// All the try's homes but `last` have voted yes, and `time` is their largest proposal. Returns whether that was awaited.
    pub fn note_votes(&mut self, key: TryKey, last: HomeId, time: Time) -> bool {
        let is_meant = |held: &&mut Held| held.awaits_votes && (held.prepare.key, held.home) == (key, last);
        let Some(held) = self.0.iter_mut().find(is_meant) else { return false };
        held.awaits_votes = false;
        held.prepare.after = held.prepare.after.max(time);
        true
    }

    /// The try has ended.
    pub fn discard(&mut self, key: TryKey) {
        self.0.retain(|held| held.prepare.key != key);
    }

    /// Sends those that need wait no longer.
    pub fn release(&mut self, clock: &Clock, router: &mut Router) {
        if self.0.iter().all(|held| held.awaits_votes) {
            return;
        }
        for held in std::mem::take(&mut self.0) {
            if held.awaits_votes || self.delays(held.home) {
                self.0.push(held);
            } else {
                router.send(held.home, HomeRequest::Prepare(held.prepare), clock);
            }
        }
    }
}
