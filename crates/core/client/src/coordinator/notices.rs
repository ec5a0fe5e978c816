//! Keeping the cache coherent, by asking homes which cached pages have changed.
//!
//! A cached page is known to be good only up to some time. To read at a later stamp, a try needs the home's *notice*: the
//! list of pages that were written in between, which extends all the others. This is invalidation by pull, so a writer
//! never waits for a reader's cache.
//!
//! One ask to a home serves all the tries of a round, and later ones whose stamps it reaches. A notice only saves
//! fetching, so none is asked for twice: a try that does not get one in time fetches its pages instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{HomeRequest, Notice, RequestId};
use holdfast_wire::time::{Now, Time};
use rustc_hash::FxHashMap;

use super::clock::Clock;
use super::completions::Completions;
use super::router::Router;
use crate::Cache;
use crate::port::Done;

const TIMEOUT: Duration = Duration::from_millis(250);
/// In a cluster with no more homes than this, asking all at once costs less than a second round trip.
const FEW_HOMES: usize = 32;

pub struct Notices<T> {
    /// At most one for each home is unsent.
    asks: BTreeMap<(HomeId, RequestId), Ask>,
    /// The keys of the asks that have not been sent.
    unsent: Vec<(HomeId, RequestId)>,
    waiters: FxHashMap<RequestId, Waiter<T>>,
    cache: Arc<Cache>,
}

struct Ask {
    /// Fixed once it is sent.
    at: Time,
    /// When it was sent, and the generation of its route.
    sent: Option<(Now, Option<u32>)>,
    waiters: Vec<RequestId>,
}

struct Waiter<T> {
    ticket: T,
    /// How many open asks list this waiter. Never 0.
    awaited: usize,
    deadline: Now,
}

/// A try's [request](crate::port::Task::Extend) to have the cache extended.
pub struct Extension<T> {
    pub ticket: T,
    pub deadline: Now,
    pub at: Time,
    pub homes: Vec<HomeId>,
    pub wide: bool,
}

impl<T> Notices<T> {
    pub fn new(cache: Arc<Cache>) -> Notices<T> {
        Notices { asks: BTreeMap::new(), unsent: Vec::new(), waiters: FxHashMap::default(), cache }
    }

    pub fn is_idle(&self) -> bool {
        self.asks.is_empty()
    }

    pub fn extend(&mut self, extension: Extension<T>, router: &mut Router, completions: &mut Completions<T>) {
        let Extension { ticket, deadline, at, homes, wide } = extension;
        let waiter = router.outbox.new_request();
        let mut awaited = 0;
        for home in homes {
            if let Some(ask) = self.ask_reaching(home, at, router) {
                ask.waiters.push(waiter);
                awaited += 1;
            }
        }
        if wide || router.view().homes.len() <= FEW_HOMES {
            for home in 0..router.view().homes.len() as HomeId {
                self.ask_reaching(home, at, router);
            }
        }
        match awaited {
            0 => completions.push(ticket, Ok(Done::Nothing)),
            _ => drop(self.waiters.insert(waiter, Waiter { ticket, awaited, deadline })),
        }
    }

    /// The ask that will extend the home's pages to `at`, if they need one.
    fn ask_reaching(&mut self, home: HomeId, at: Time, router: &mut Router) -> Option<&mut Ask> {
        self.cache.cursor_if_behind(home, at)?;
        let mut asks = self.asks.range((home, 0)..=(home, RequestId::MAX));
        let key = match asks.find(|(_, ask)| ask.sent.is_none() || ask.at >= at) {
            Some((&key, _)) => key,
            None => {
                let key = (home, router.outbox.new_request());
                self.unsent.push(key);
                key
            }
        };
        let ask = self.asks.entry(key).or_insert(Ask { at, sent: None, waiters: Vec::new() });
        ask.at = ask.at.max(at);
        Some(ask)
    }

    /// Sends the round's asks, each for the latest stamp that any try needs.
    #[inline]
    pub fn send(&mut self, clock: &Clock, router: &mut Router, completions: &mut Completions<T>) {
        while let Some(key @ (home, request)) = self.unsent.pop() {
            let Some(at) = self.asks.get(&key).map(|ask| ask.at) else { continue };
            let cursor = self.cache.cursor_if_behind(home, at);
            let sent_on = cursor
                .and_then(|cursor| router.send(home, HomeRequest::AskChanges { request, cursor, at }, clock));
            match self.asks.get_mut(&key) {
                Some(ask) if sent_on.is_some() => ask.sent = Some((clock.now(), sent_on)),
                _ => self.end_ask(key, completions),
            }
        }
    }

    pub fn handle_notice(
        &mut self,
        home: HomeId,
        request: RequestId,
        notice: &Notice,
        completions: &mut Completions<T>,
    ) {
        self.cache.apply(home, notice);
        self.end_ask((home, request), completions);
    }

    fn end_ask(&mut self, key: (HomeId, RequestId), completions: &mut Completions<T>) {
        for number in self.asks.remove(&key).into_iter().flat_map(|ask| ask.waiters) {
            let Some(waiter) = self.waiters.get_mut(&number) else { continue };
            waiter.awaited -= 1;
            if waiter.awaited == 0 {
                self.release_waiter(number, completions);
            }
        }
    }

    fn release_waiter(&mut self, number: RequestId, completions: &mut Completions<T>) {
        if let Some(waiter) = self.waiters.remove(&number) {
            completions.push(waiter.ticket, Ok(Done::Nothing));
        }
    }

    pub fn sweep(&mut self, clock: &Clock, router: &mut Router, completions: &mut Completions<T>) {
        let is_lost = |&(&(home, _), ask): &(&(HomeId, RequestId), &Ask)| {
            ask.sent.is_some_and(|(at, on)| clock.since(at) > TIMEOUT || on != Some(router.generation(home)))
        };
        let lost: Vec<_> = self.asks.iter().filter(is_lost).map(|(&key, _)| key).collect();
        for key in lost {
            router.probe(key.0, clock);
            self.end_ask(key, completions);
        }
        let expired = self.waiters.iter().filter(|(_, waiter)| clock.has_passed(waiter.deadline));
        expired
            .map(|(&number, _)| number)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|number| self.release_waiter(number, completions));
    }
}
