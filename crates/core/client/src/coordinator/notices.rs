//! Keeping the cache coherent, by asking homes what has changed.
//!
//! A cached page is known to be good only up to some time. To read at a later stamp, a try needs the home's *notice*: the
//! list of pages that were written in between, which extends all the others. This is invalidation by pull, so a writer
//! never waits for a reader's cache.
//!
//! One ask to a home serves all the tries of a round, and later ones whose stamps it reaches. A notice only saves
//! fetching, so none is asked for twice: a try that does not get one in time fetches its pages instead.
//!
//! A writing try seldom waits for a notice. It says that it wants one, and meanwhile uses the last or goes to the home.
//! So notices flow from the homes whose lines are in use, for as long as they are, beside traffic that goes there anyway.
//! Lines that were in use and have changed are fetched again in the same way.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{HomeRequest, Notice, RequestId, Subscription};
use holdfast_wire::space::Lines;
use holdfast_wire::time::{Now, Time};
use rustc_hash::FxHashMap;

use super::clock::Clock;
use super::completions::Completions;
use super::router::Router;
use crate::port::Done;
use crate::{Cache, Shared};

/// In a cluster with no more homes than this, asking all at once costs less than a second round trip.
const FEW_HOMES: usize = 32;
/// The most pieces of changed lines that wait to be fetched again, over all homes.
const MAX_REFETCHES: usize = 1 << 14;
/// A notice lists a write when it is prepared. After so many commits' time, its locks are probably gone.
const LAGS_BEFORE_REFETCH: u32 = 2;

pub struct Notices<T> {
    /// At most one for each home is unsent.
    asks: BTreeMap<(HomeId, RequestId), Ask>,
    /// The keys of the asks that have not been sent.
    unsent: Vec<(HomeId, RequestId)>,
    waiters: FxHashMap<RequestId, Waiter<T>>,
    /// For each home, lines to fetch again and when, soonest first.
    refetches: FxHashMap<HomeId, VecDeque<(Now, Lines)>>,
    cache: Arc<Cache>,
    shared: Arc<Shared>,
}

struct Ask {
    /// Fixed once it is sent.
    at: Time,
    /// When it was sent, and the generation of its route.
    sent: Option<(Now, Option<u32>)>,
    /// Writing tries want it even if the cache has reached `at`.
    is_for_lines: bool,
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
    pub fn new(shared: Arc<Shared>) -> Notices<T> {
        Notices {
            asks: BTreeMap::new(),
            unsent: Vec::new(),
            waiters: FxHashMap::default(),
            refetches: FxHashMap::default(),
            cache: shared.cache(),
            shared,
        }
    }

    /// Begins anew, with the cache of another timeline.
    pub fn restart(&mut self, completions: &mut Completions<T>) {
        for waiter in std::mem::replace(self, Notices::new(self.shared.clone())).waiters.into_values() {
            completions.push(waiter.ticket, Ok(Done::Nothing));
        }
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
        self.add_waiter(waiter, Waiter { ticket, awaited, deadline }, completions);
    }

    /// See [`Task::Notices`](crate::port::Task::Notices).
    pub fn await_all(
        &mut self,
        ticket: T,
        deadline: Now,
        at: Time,
        clock: &Clock,
        router: &mut Router,
        completions: &mut Completions<T>,
    ) {
        let waiter = router.outbox.new_request();
        let mut awaited = 0;
        for home in 0..router.view().homes.len() as HomeId {
            if let Some(ask) = self.ask_for_lines(home, Now::ZERO, at, clock, router) {
                ask.waiters.push(waiter);
                awaited += 1;
            }
        }
        self.add_waiter(waiter, Waiter { ticket, awaited, deadline }, completions);
    }

    fn add_waiter(&mut self, number: RequestId, waiter: Waiter<T>, completions: &mut Completions<T>) {
        match waiter.awaited {
            0 => completions.push(waiter.ticket, Ok(Done::Nothing)),
            _ => drop(self.waiters.insert(number, waiter)),
        }
    }

    /// The ask that will extend the home's pages to `at`, if they need one.
    fn ask_reaching(&mut self, home: HomeId, at: Time, router: &mut Router) -> Option<&mut Ask> {
        self.cache.cursor_if_behind(home, at)?;
        Some(self.find_or_add_ask(home, at, Now::ZERO, router))
    }

    /// An ask that reaches `at`, and is sent at or after `since`.
    fn find_or_add_ask(&mut self, home: HomeId, at: Time, since: Now, router: &mut Router) -> &mut Ask {
        let will_do = |ask: &Ask| ask.sent.is_none_or(|(sent_at, _)| ask.at >= at && sent_at >= since);
        let key = match self.asks.range((home, 0)..=(home, RequestId::MAX)).find(|(_, ask)| will_do(ask)) {
            Some((&key, _)) => key,
            None => {
                let key = (home, router.outbox.new_request());
                self.unsent.push(key);
                key
            }
        };
        let new = || Ask { at, sent: None, is_for_lines: false, waiters: Vec::new() };
        let ask = self.asks.entry(key).or_insert_with(new);
        ask.at = ask.at.max(at);
        ask
    }

    /// See [`WantsNotice`](crate::port::News::WantsNotice).
    pub fn refresh(
        &mut self,
        home: Option<HomeId>,
        since: Now,
        at: Time,
        clock: &Clock,
        router: &mut Router,
    ) {
        for home in home.map_or(0..router.view().homes.len() as HomeId, |home| home..home + 1) {
            self.ask_for_lines(home, since, at, clock, router);
        }
    }

    /// The ask that will bring the home's lines up to `at`, if they need one.
    fn ask_for_lines(
        &mut self,
        home: HomeId,
        since: Now,
        at: Time,
        clock: &Clock,
        router: &mut Router,
    ) -> Option<&mut Ask> {
        let lines = &self.cache.lines;
        let is_needless =
            lines.noticed(home) >= at && self.shared.freshness.is_fresh(home, since, clock.now());
        if !lines.is_in_use(home) || is_needless || !self.shared.is_reachable(home) {
            return None;
        }
        let ask = self.find_or_add_ask(home, at, since, router);
        ask.is_for_lines = true;
        Some(ask)
    }

    /// Nobody waits for the answer, so it is asked for once.
    pub fn fetch_ahead(&mut self, home: HomeId, lines: Vec<Lines>, clock: &Clock, router: &mut Router) {
        if let Some(subscriber) = self.cache.subscriber().filter(|_| !lines.is_empty()) {
            // The answer goes into this cache, but the try that asked may have had an earlier timeline's.
            lines.iter().for_each(|lines| router.cache.lines.policy.expect(lines.page));
            router.send(home, HomeRequest::FetchAhead(Subscription { subscriber, lines }), clock);
        }
    }

    fn refetch(&mut self, home: HomeId, clock: &Clock, router: &mut Router) {
        let Some(queue) = self.refetches.get_mut(&home) else { return };
        let due = queue.iter().take_while(|&&(at, _)| clock.has_passed(at)).count();
        let cached = &self.cache.lines;
        let lines = queue
            .drain(..due)
            .map(|(_, lines)| Lines { mask: cached.worth_fetching_again(home, lines), ..lines });
        let lines = lines.filter(|lines| lines.mask != 0).collect();
        self.fetch_ahead(home, lines, clock, router);
    }

    /// Sends the round's asks, each for the latest time that any try needs.
    pub fn send(&mut self, clock: &Clock, router: &mut Router, completions: &mut Completions<T>) {
        while let Some(key @ (home, request)) = self.unsent.pop() {
            let Some(ask) = self.asks.get_mut(&key) else { continue };
            let cache = &self.cache;
            let mut cursor = cache.cursor_if_behind(home, ask.at);
            if ask.is_for_lines {
                ask.at = ask.at.max(self.shared.latest_seen(cache));
                cursor = cache.cursor(home);
            }
            let at = ask.at;
            let sent_on = cursor.zip(cache.subscriber()).and_then(|(cursor, subscriber)| {
                router.send(home, HomeRequest::AskChanges { request, cursor, at, subscriber }, clock)
            });
            if sent_on.is_none() {
                self.end_ask(key, completions);
                continue;
            }
            ask.sent = Some((clock.now(), sent_on));
            if ask.is_for_lines {
                self.shared.freshness.note_ask(home, clock.now());
                self.refetch(home, clock, router);
            }
        }
    }

    pub fn handle_notice(
        &mut self,
        home: HomeId,
        request: RequestId,
        notice: &Notice,
        clock: &Clock,
        completions: &mut Completions<T>,
    ) {
        let missed = self.cache.apply(home, notice);
        if !missed.is_empty() {
            let due_at = clock.now() + clock.timeouts.lag() * LAGS_BEFORE_REFETCH;
            let queue = self.refetches.entry(home).or_default();
            let room = MAX_REFETCHES.div_ceil(self.shared.home_count()) - queue.len();
            queue.extend(missed.into_iter().take(room).map(|lines| (due_at, lines)));
        }
        if let Some(&Ask { sent: Some((sent_at, _)), .. }) = self.asks.get(&(home, request)) {
            self.shared.freshness.note_notice(home, sent_at, clock.now());
        }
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
        let timeout = clock.timers().stall / 2;
        let is_lost = |&(&(home, _), ask): &(&(HomeId, RequestId), &Ask)| {
            ask.sent.is_some_and(|(at, on)| clock.since(at) > timeout || on != Some(router.generation(home)))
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
