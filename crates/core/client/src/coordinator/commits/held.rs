//! What a try still holds back once its other messages are out. To the homes each [`Wait`] is only a slow or a lost message, so it is
//! always safe to stop waiting.

use std::collections::VecDeque;

use holdfast_wire::ids::{HomeId, NodeId, TryKey};
use holdfast_wire::message::{HomeRequest, Prepare};
use holdfast_wire::time::{Now, Reading, Time};

use super::LARGE_BYTES;
use crate::coordinator::clock::Clock;
use crate::coordinator::membership::Membership;
use crate::coordinator::router::Router;
use crate::coordinator::stamper::Stamper;
use crate::port::Commit;

/// What is held back, and for what. A try has at most one of these reasons.
pub enum Wait {
    /// One prepare *trails* the others, until the stamp of `first_ask`, the first that was asked for after the commit was called.
    ///
    /// No commit may succeed without that stamp. But a try needs every yes, so the other prepares can leave at once under an earlier
    /// one. With cells a stamp takes as long as a read, and the nearest home makes up for much of that. If the prepare never leaves,
    /// the try is settled and not aborted, since a [copy](holdfast_wire::copies) of the program may send it.
    Stamp { home: HomeId, prepare: Prepare, first_ask: u64, began: Now },
    /// The prepare of a home that [votes last](holdfast_wire::message::BatchPart::votes_last) waits until the other votes `are_in`.
    /// A home takes a program's last votes in the order of their keys, so it also waits behind earlier ones for the same home.
    Votes { home: HomeId, prepare: Prepare, are_in: bool },
    /// A large try's echoes wait until all its homes have their prepares.
    ///
    /// Over a narrow link the first share may arrive seconds before the last. Its home would hold locks meanwhile, and then settle the
    /// try for want of the other votes. No timeout suits every link. But a home holds a prepare that echoes no reading of its clock.
    /// So these echo none, and each is followed by a *barrier*. Once all barriers are answered, the small echoes go out together.
    Barriers(Barriers),
}

pub struct Barriers {
    /// Each participant, with the node that has answered the barrier and its latest reading. That means nothing to any other node.
    homes: Vec<(HomeId, Option<(NodeId, Reading)>)>,
    ask_at: Now,
    /// A home that is cut off looks like a narrow link. This leaves the time to have the try settled.
    pub until: Now,
}

/// In the order of the tries' keys, which is how a home takes them.
#[derive(Default)]
pub struct Held(VecDeque<(TryKey, Wait)>);

/// Whether the commit may send its other prepares ahead. They take locks, so the stamp must be about to follow.
pub fn may_trail(commit: &Commit, stamper: &Stamper, clock: &Clock, router: &Router) -> bool {
    router.outbox.uplink.is_some()
        && commit.shares.len() > 1
        && commit.batch.is_empty()
        && commit.ops.len() < LARGE_BYTES
        && stamper.is_prompt(clock)
}

impl Held {
    pub fn hold(&mut self, key: TryKey, wait: Wait) {
        self.0.insert(self.0.partition_point(|it| it.0 <= key), (key, wait));
    }

    #[inline]
    fn place_of(&self, key: TryKey) -> Option<usize> {
        self.0.binary_search_by_key(&key, |it| it.0).ok()
    }

    /// Drops what is held of the try.
    #[inline]
    pub fn discard(&mut self, key: TryKey, clock: &Clock, router: &mut Router) {
        if let Some((_, Wait::Votes { .. })) = self.place_of(key).and_then(|place| self.0.remove(place)) {
            self.release_last_votes(clock, router);
        }
    }

    fn release(&mut self, place: usize, clock: &Clock, router: &mut Router) {
        if let Some((_, Wait::Stamp { home, prepare, .. } | Wait::Votes { home, prepare, .. })) =
            self.0.remove(place)
        {
            router.send(home, HomeRequest::Prepare(prepare), clock);
        }
    }

    /// Sends the trailing prepares whose stamps have come and have spared the epoch, and drops those that may never be sent.
    pub fn release_stamped(
        &mut self,
        member: &Membership,
        stamper: &mut Stamper,
        clock: &Clock,
        router: &mut Router,
    ) {
        self.0.retain(|(key, wait)| {
            let Wait::Stamp { began, .. } = *wait else { return true };
            member.epoch() == Some(key.epoch) && member.failure_if_stale(began).is_none()
        });
        let mut place = 0;
        while let Some((_, wait)) = self.0.get(place) {
            match *wait {
                Wait::Stamp { first_ask, .. } if !stamper.is_spared_since(first_ask, clock) => return,
                Wait::Stamp { .. } => self.release(place, clock, router),
                _ => place += 1,
            }
        }
    }

    /// Sends the prepare, unless it is a last vote that must wait. Returns the generation of the route for which it was made.
    #[inline(always)]
    pub fn send(
        &mut self,
        home: HomeId,
        prepare: Prepare,
        clock: &Clock,
        router: &mut Router,
    ) -> Option<u32> {
        if prepare.batch.as_ref().is_some_and(|batch| batch.votes_last) {
            let are_in = prepare.participants.iter().all(|other| other.home == home);
            if !are_in || self.has_last_vote_before(self.0.len(), home) {
                self.hold(prepare.key, Wait::Votes { home, prepare, are_in });
                return Some(router.generation(home));
            }
        }
        router.send_made(home, || HomeRequest::Prepare(prepare), clock)
    }

    /// All the try's homes but `last` have voted yes, and `time` is their largest proposal. Returns whether that was awaited.
    pub fn note_votes(&mut self, key: TryKey, last: HomeId, time: Time) -> bool {
        match self.place_of(key).map(|place| &mut self.0[place].1) {
            Some(Wait::Votes { home, prepare, are_in }) if *home == last && !*are_in => {
                *are_in = true;
                prepare.after = prepare.after.max(time);
                true
            }
            _ => false,
        }
    }

    pub fn release_last_votes(&mut self, clock: &Clock, router: &mut Router) {
        let mut place = 0;
        while let Some((_, wait)) = self.0.get(place) {
            match *wait {
                Wait::Votes { home, are_in: true, .. } if !self.has_last_vote_before(place, home) => {
                    self.release(place, clock, router)
                }
                _ => place += 1,
            }
        }
    }

    fn has_last_vote_before(&self, place: usize, last: HomeId) -> bool {
        self.0.range(..place).any(|(_, wait)| matches!(*wait, Wait::Votes { home, .. } if home == last))
    }

    pub fn barriers_of(&mut self, key: TryKey) -> Option<&mut Barriers> {
        let place = self.place_of(key)?;
        if let Wait::Barriers(barriers) = &mut self.0[place].1 { Some(barriers) } else { None }
    }

    pub fn end_barriers(&mut self, key: TryKey) {
        self.0.retain(|(of, wait)| *of != key || !matches!(wait, Wait::Barriers(_)));
    }

    pub fn all_barriers(&mut self) -> impl Iterator<Item = (TryKey, &mut Barriers)> {
        self.0
            .iter_mut()
            .filter_map(|(key, wait)| if let Wait::Barriers(it) = wait { Some((*key, it)) } else { None })
    }
}

impl Barriers {
    pub fn new(homes: impl Iterator<Item = HomeId>, deadline: Now, now: Now) -> Barriers {
        let homes = homes.map(|home| (home, None)).collect();
        Barriers { homes, ask_at: now, until: now + deadline.saturating_sub(now) * 3 / 4 }
    }

    /// Sends those that have not been answered, if it is time to.
    pub fn ask(&mut self, key: TryKey, clock: &Clock, router: &mut Router) {
        if clock.now() >= self.ask_at {
            self.ask_at = clock.now() + clock.timeouts.ask_witness_again();
            for &(home, _) in self.homes.iter().filter(|(_, reading)| reading.is_none()) {
                router.send(home, HomeRequest::Barrier(key), clock);
            }
        }
    }

    pub fn note_arrival(&mut self, home: HomeId, node: NodeId, reading: Reading) {
        self.homes.iter_mut().filter(|it| it.0 == home).for_each(|it| it.1 = Some((node, reading)));
    }

    /// Keeps the reading for later. Returns whether the home is a participant, and must not have its echo yet.
    pub fn defers_echo(&mut self, home: HomeId, node: NodeId, reading: Reading) -> bool {
        let Some((_, latest)) = self.homes.iter_mut().find(|it| it.0 == home) else { return false };
        latest.iter_mut().filter(|it| it.0 == node).for_each(|it| it.1 = reading);
        true
    }

    /// None until all are answered.
    pub fn echoes(&self) -> Option<Vec<(NodeId, HomeId, Reading)>> {
        self.homes.iter().map(|&(home, latest)| latest.map(|(node, reading)| (node, home, reading))).collect()
    }
}
