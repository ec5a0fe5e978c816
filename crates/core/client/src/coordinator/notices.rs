//! Asking homes which cached pages have changed.
//!
//! One ask to a home serves all the tries of a round, and later ones whose stamps it reaches. A notice only saves
//! fetching, so none is asked for twice: a try that does not get one in time fetches its pages instead.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{HomeRequest, Notice, RequestId};
use holdfast_wire::time::{Now, Time};
use rustc_hash::FxHashMap;

use super::Coordinator;
use crate::port::Done;

const TIMEOUT: Duration = Duration::from_millis(250);
/// In a cluster with no more homes than this, asking all at once costs less than a second round trip.
const FEW_HOMES: usize = 32;

pub struct Notices<T> {
    asks: BTreeMap<(HomeId, RequestId), Ask>,
    unsent: Vec<(HomeId, RequestId)>,
    waiters: FxHashMap<RequestId, Waiter<T>>,
}

struct Ask {
    at: Time,
    /// When it was sent, and the generation of its route.
    sent: Option<(Now, Option<u32>)>,
    waiters: Vec<RequestId>,
}

struct Waiter<T> {
    ticket: T,
    awaited: usize,
    deadline: Now,
}

impl<T> Notices<T> {
    pub fn new() -> Notices<T> {
        Notices { asks: BTreeMap::new(), unsent: Vec::new(), waiters: FxHashMap::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.asks.is_empty()
    }
}

impl<T> Coordinator<T> {
    pub(super) fn extend_cache(&mut self, ticket: T, deadline: Now, at: Time, homes: &[HomeId], wide: bool) {
        let waiter = self.new_request();
        let mut awaited = 0;
        for &home in homes {
            if let Some(ask) = self.ask_reaching(home, at) {
                ask.waiters.push(waiter);
                awaited += 1;
            }
        }
        if wide || self.view.homes.len() <= FEW_HOMES {
            for home in 0..self.view.homes.len() as HomeId {
                self.ask_reaching(home, at);
            }
        }
        match awaited {
            0 => self.complete(ticket, Ok(Done::Nothing)),
            _ => drop(self.notices.waiters.insert(waiter, Waiter { ticket, awaited, deadline })),
        }
    }

    /// The ask that will extend the home's pages to `at`, if they need one.
    fn ask_reaching(&mut self, home: HomeId, at: Time) -> Option<&mut Ask> {
        self.shared.cache.cursor_if_behind(home, at)?;
        let mut asks = self.notices.asks.range((home, 0)..=(home, RequestId::MAX));
        let key = match asks.find(|(_, ask)| ask.sent.is_none() || ask.at >= at) {
            Some((&key, _)) => key,
            None => {
                let key = (home, self.new_request());
                self.notices.unsent.push(key);
                key
            }
        };
        let ask = self.notices.asks.entry(key).or_insert(Ask { at, sent: None, waiters: Vec::new() });
        ask.at = ask.at.max(at);
        Some(ask)
    }

    pub(super) fn ask_for_notices(&mut self) {
        while let Some(key @ (home, request)) = self.notices.unsent.pop() {
            let Some(at) = self.notices.asks.get(&key).map(|ask| ask.at) else { continue };
            let cursor = self.shared.cache.cursor_if_behind(home, at);
            let sent_on =
                cursor.and_then(|cursor| self.send(home, HomeRequest::AskChanges { request, cursor, at }));
            match self.notices.asks.get_mut(&key) {
                Some(ask) if sent_on.is_some() => ask.sent = Some((self.now, sent_on)),
                _ => self.end_ask(key),
            }
        }
    }

    pub(super) fn handle_notice(&mut self, home: HomeId, request: RequestId, notice: &Notice) {
        self.shared.cache.apply(home, notice);
        self.end_ask((home, request));
    }

    fn end_ask(&mut self, key: (HomeId, RequestId)) {
        for number in self.notices.asks.remove(&key).into_iter().flat_map(|ask| ask.waiters) {
            let Some(waiter) = self.notices.waiters.get_mut(&number) else { continue };
            waiter.awaited -= 1;
            if waiter.awaited == 0 {
                self.release_waiter(number);
            }
        }
    }

    fn release_waiter(&mut self, number: RequestId) {
        if let Some(waiter) = self.notices.waiters.remove(&number) {
            self.complete(waiter.ticket, Ok(Done::Nothing));
        }
    }

    pub(super) fn sweep_notices(&mut self) {
        let is_lost = |&(&(home, _), ask): &(&(HomeId, RequestId), &Ask)| {
            ask.sent.is_some_and(|(at, on)| {
                self.since(at) > TIMEOUT || on != Some(self.routes.get(home).generation)
            })
        };
        let lost: Vec<_> = self.notices.asks.iter().filter(is_lost).map(|(&key, _)| key).collect();
        for key in lost {
            self.probe(key.0);
            self.end_ask(key);
        }
        let expired = self.notices.waiters.iter().filter(|(_, waiter)| self.has_passed(waiter.deadline));
        expired
            .map(|(&number, _)| number)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|number| self.release_waiter(number));
    }
}
