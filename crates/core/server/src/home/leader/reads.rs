//! Answering reads, and keeping those that have to wait.
//!
//! A request is simply tried again whenever something that it waited for may have changed: a lock is freed, a
//! claim ahead of it goes, or the ceiling rises.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ceiling::Promised;
use holdfast_wire::ids::{Age, Peer};
use holdfast_wire::message::{Claim, HomeReply, HomeRequest, MAX_READ_BYTES, Read, Refusal, RequestId, When};
use holdfast_wire::space::{Lines, PageNo};
use holdfast_wire::time::{Now, Span, Time};
use smallvec::{SmallVec, smallvec};

use super::Leader;
use crate::home::claims::Waiter;
use crate::home::locks::{Access, Mode};
use crate::home::state::State;
use crate::home::tenure::Tenure;
use crate::host::Host;

/// After this a read stops waiting for older sections, and any other request is dropped, to be sent again.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// Adds can keep a line locked for ever, and give way only to a read that is in line.
const MAX_WAIT_OUT_OF_LINE: Duration = Duration::from_millis(50);
const MAX_WATCH: Duration = Duration::from_secs(1);
pub(super) const MAX_WAITING_REQUESTS: usize = 1 << 17;

type PageList = SmallVec<[PageNo; 2]>;

struct Parked {
    request: HomeRequest,
    since: Now,
    /// Its entries in [`Waiting::by_page`].
    pages: PageList,
    /// It no longer waits for claims, only for locks.
    dismissed: bool,
}

#[derive(Default)]
pub(super) struct Waiting {
    requests: BTreeMap<Waiter, Parked>,
    /// Who waits for a lock on which page. Those who wait in line are in the claims instead.
    pub by_page: BTreeSet<(PageNo, Waiter)>,
    /// To be tried again in this round.
    stirred: Vec<Waiter>,
}

impl Waiting {
    pub fn holds(&self, waiter: Waiter) -> bool {
        self.requests.contains_key(&waiter)
    }

    pub fn stir_all(&mut self) {
        self.stirred.extend(self.requests.keys());
    }

    fn stir_pages(&mut self, pages: std::ops::Range<PageNo>) {
        const FIRST: Waiter = (Peer::Node(0), 0);
        self.stirred
            .extend(self.by_page.range((pages.start, FIRST)..(pages.end, FIRST)).map(|(_, waiter)| *waiter));
    }

    fn take(&mut self, waiter: Waiter) -> Option<Parked> {
        let mut parked = self.requests.remove(&waiter)?;
        for page in parked.pages.drain(..) {
            self.by_page.remove(&(page, waiter));
        }
        Some(parked)
    }
}

/// Why a request has no answer yet.
pub(super) enum Blocked {
    /// By the ceiling or in a line, if there are no pages; otherwise until one of these is unlocked.
    Wait(PageList),
    Refused(Refusal),
}

impl Leader {
    pub(super) fn handle_read(&mut self, waiter: Waiter, request: HomeRequest, state: &State, cx: &mut Host) {
        let earlier = self.waiting.take(waiter).map(|parked| (parked.since, parked.dismissed));
        let (since, dismissed) = earlier.unwrap_or((cx.clock.now, false));
        self.attempt(waiter, Parked { request, since, pages: PageList::new(), dismissed }, state, cx);
        if earlier.is_some() && self.is_queued(waiter) {
            self.reply(waiter.0, HomeReply::Queued(waiter.1), cx);
        }
    }

    /// A lock may be in doubt at a home that is lost, but a claim's section is alive.
    fn is_queued(&self, waiter: Waiter) -> bool {
        let Some(Parked { request: HomeRequest::Read(_, read), dismissed: false, .. }) =
            self.waiting.requests.get(&waiter)
        else {
            return false;
        };
        let When::Latest { age, claim, .. } = read.when else { return false };
        let all_lines = || read.extents.iter().map(|&extent| Lines::from(extent));
        all_lines().any(|lines| self.claims.must_wait(lines, age, claim))
            && !all_lines().any(|lines| self.locks.blocks(lines, Mode::Write))
    }

    pub(super) fn serve_fresh_reads(&mut self, state: &State, cx: &mut Host) {
        let mut reads = std::mem::take(&mut self.fresh_reads);
        let extents = reads.iter().flat_map(|(_, read)| &read.extents).copied();
        state.pages.warm(extents.filter(|extent| extent.is_valid()), self.versions.horizon());
        for (waiter, read) in reads.drain(..) {
            self.handle_read(waiter, HomeRequest::Read(waiter.1, read), state, cx);
        }
        self.fresh_reads = reads;
    }

    fn attempt(&mut self, waiter: Waiter, mut parked: Parked, state: &State, cx: &mut Host) {
        let (peer, id) = waiter;
        if let HomeRequest::Read(_, Read { when: When::Latest { claim: claim @ Claim::IfStarved, .. }, .. }) =
            &mut parked.request
            && cx.clock.now > parked.since + MAX_WAIT_OUT_OF_LINE
        {
            *claim = Claim::IfContended;
        }
        let answer = match &parked.request {
            HomeRequest::Read(_, read) => self.read(waiter, read, parked.dismissed, state, cx),
            HomeRequest::Confirm { read_at, at, lines, .. } => {
                self.confirm(id, *read_at, *at, lines, state, cx)
            }
            HomeRequest::Watch { read_at, at, lines, .. } => {
                match self
                    .reach(*at, state, cx)
                    .and_then(|_| self.check_unchanged(*read_at, lines, state, cx))
                {
                    Ok(()) if cx.clock.now >= parked.since + MAX_WATCH => Ok(HomeReply::Confirmed {
                        request: id,
                        until: self.promised(state).at_most(*read_at),
                    }),
                    Ok(()) => Err(Blocked::Wait(lines.iter().map(|lines| lines.page).collect())),
                    Err(blocked) => Err(blocked),
                }
            }
            // A notice vouches for pages as a read does, and their slot may be found elsewhere before this leader hears of it.
            HomeRequest::AskChanges { .. } if self.awaits_map => Err(Blocked::Wait(PageList::new())),
            HomeRequest::AskChanges { cursor, at, .. } => self
                .reach(*at, state, cx)
                .map(|until| HomeReply::Notice(id, self.feed.notice(*cursor, until))),
            HomeRequest::List(_, period) => self.list(id, *period, state, cx),
            HomeRequest::Scan { period, pages, max_bytes, .. } => {
                self.scan(waiter, *period, pages, *max_bytes, state, cx)
            }
            _ => unreachable!("only reads are attempted"),
        };
        match answer {
            Ok(reply) => self.reply(peer, reply, cx),
            Err(Blocked::Refused(refusal)) => self.reply(peer, HomeReply::Failed(id, refusal), cx),
            Err(Blocked::Wait(pages)) if self.waiting.requests.len() < MAX_WAITING_REQUESTS => {
                self.waiting.by_page.extend(pages.iter().map(|&page| (page, waiter)));
                parked.pages = pages;
                // It waits for a moving slot, out of line, so a release would miss it and leave its later claims to lapse.
                if let HomeRequest::Read(_, Read { when: when @ When::Latest { age, .. }, .. }) =
                    parked.request
                {
                    parked.dismissed |= when.claims() && !self.claims.has_holder(age);
                }
                self.waiting.requests.insert(waiter, parked);
            }
            Err(Blocked::Wait(_)) => {}
        }
    }

    /// Raises the clock to `time`, and returns how far this leader may promise, unless that falls short.
    pub(super) fn reach(&mut self, time: Time, state: &State, cx: &Host) -> Result<Promised, Blocked> {
        if cx.shared.lease.is_wild(time, self.clock, &cx.clock) {
            return Err(Blocked::Refused(Refusal::Malformed));
        }
        self.clock = self.clock.max(time);
        Some(self.promised(state)).filter(|until| until.time() >= time).ok_or(Blocked::Wait(PageList::new()))
    }

    /// The times for which this home knows the page. `for_latest`: they must have no end.
    pub(super) fn answers_for(
        &self,
        page: PageNo,
        for_latest: bool,
        state: &State,
        cx: &Host,
    ) -> Result<Span, Blocked> {
        let slot = state.books.tenures.slot_of(page);
        match self.tenure(slot, state) {
            _ if self.awaits_map => Err(Blocked::Wait(PageList::new())),
            Tenure::Held { since, .. } if !(for_latest && self.is_frozen(slot)) => {
                Ok(Span { from: since, until: Time::MAX })
            }
            Tenure::Given { from, since, kept: true, .. } if !for_latest => {
                Ok(Span { from, until: since.previous() })
            }
            // In mid-move nobody else could answer either, so the asker would only spin.
            Tenure::Arriving { .. } | Tenure::Held { .. } => Err(Blocked::Wait(PageList::new())),
            _ if cx.view.slots[slot as usize] == self.home => Err(Blocked::Wait(PageList::new())),
            _ => Err(Blocked::Refused(Refusal::WrongHome)),
        }
    }

    /// How long these lines are sure to stay as they are, unless a prepared write may fall at or before `time`.
    pub(super) fn holds_until(&self, lines: Lines, time: Time, until: Promised) -> Result<Promised, Blocked> {
        match self.locks.earliest_write(lines) {
            Some(_) if planted(Bug::ReadIgnoresPreparedWrite) => Ok(until),
            Some(proposal) if proposal <= time => Err(Blocked::Wait(smallvec![lines.page])),
            Some(proposal) => Ok(until.at_most(proposal.previous())),
            None => Ok(until),
        }
    }

    pub(super) fn read(
        &mut self,
        waiter: Waiter,
        read: &Read,
        dismissed: bool,
        state: &State,
        cx: &Host,
    ) -> Result<HomeReply, Blocked> {
        let len: usize = read.extents.iter().map(|extent| usize::from(extent.len)).sum();
        if len > MAX_READ_BYTES || !read.extents.iter().all(|extent| extent.is_valid()) {
            return Err(Blocked::Refused(Refusal::Malformed));
        }
        let (When::Snapshot(mut time) | When::Latest { at_least: mut time, .. }) = read.when else {
            return self.peek(waiter, read, state, cx);
        };
        let is_latest = matches!(read.when, When::Latest { .. });
        let mut held = Span { from: Time::ZERO, until: Time::MAX };
        for extent in &read.extents {
            let Span { from, until } = self.answers_for(extent.page, is_latest, state, cx)?;
            held = Span { from: held.from.max(from), until: held.until.min(until) };
        }
        if is_latest {
            time = time.max(held.from);
        } else if !(held.from..=held.until).contains(&time) {
            return Err(Blocked::Refused(Refusal::WrongHome));
        }
        let mut span = Span { from: held.from, until: self.reach(time, state, cx)?.at_most(held.until) };
        if let When::Latest { age, claim: Claim::IfStarved, .. } = read.when {
            self.take_turn(waiter, read, age, Claim::IfContended, true, cx.clock.now)?;
        } else if let When::Latest { age, claim, .. } = read.when {
            self.take_turn(waiter, read, age, claim, dismissed, cx.clock.now)?;
        } else {
            for &extent in &read.extents {
                span.until = self.holds_until(extent.into(), time, span.until)?;
            }
        }

        let (mut bytes, mut is_current) = (Vec::with_capacity(len), true);
        for &extent in &read.extents {
            let page = state.pages.get(extent.page);
            let changed_at = page.changed_at(extent.lines(), time.min(self.versions.horizon()));
            if changed_at <= time || is_latest {
                span.from = span.from.max(changed_at);
                bytes.extend_from_slice(page.read(extent));
            } else if self.versions.read_past(extent, time, &state.pages, &mut bytes) {
                is_current = false;
            } else {
                return Err(Blocked::Refused(Refusal::Stale));
            }
        }
        if !is_current {
            span = Span { from: time, until: span.until.at_most(time) };
        } else if span.from > span.until.time() {
            return Err(Blocked::Wait(PageList::new()));
        }
        let pages = || read.extents.iter().map(|extent| extent.page);
        let is_quiet = |page| self.locks.earliest_write(Lines { page, mask: u64::MAX }).is_none();
        let subscribes = read.subscribe && is_current && held.until == Time::MAX && pages().all(is_quiet);
        let cursor = subscribes.then(|| self.feed.subscribe(pages()));
        Ok(HomeReply::Data { request: waiter.1, bytes: bytes.into(), span, cursor })
    }

    fn peek(&mut self, waiter: Waiter, read: &Read, state: &State, cx: &Host) -> Result<HomeReply, Blocked> {
        let mut bytes = Vec::new();
        for &extent in &read.extents {
            self.answers_for(extent.page, true, state, cx)?;
            bytes.extend_from_slice(state.pages.read(extent));
        }
        let span = Span { from: Time::ZERO, until: Promised::NOTHING };
        Ok(HomeReply::Data { request: waiter.1, bytes: bytes.into(), span, cursor: None })
    }

    /// Passes once no prepared write covers the extents and nobody is ahead in line for them.
    fn take_turn(
        &mut self,
        waiter: Waiter,
        read: &Read,
        age: Age,
        claim: Claim,
        dismissed: bool,
        now: Now,
    ) -> Result<(), Blocked> {
        let all_lines = || read.extents.iter().map(|&extent| Lines::from(extent));
        let mode = if claim == Claim::Exclusive && !dismissed { Mode::Write } else { Mode::Read };
        let blocker = all_lines().find(|&lines| {
            self.locks.blocks(lines, mode) || (!dismissed && self.claims.must_wait(lines, age, claim))
        });
        match (claim, blocker) {
            (Claim::IfContended, None) if self.claims.is_empty() => {}
            (Claim::IfContended, None) => {
                all_lines().for_each(|lines| self.claims.grant_turn(lines, age, now))
            }
            (Claim::IfContended, Some(_)) if dismissed => {}
            (Claim::IfContended, Some(lines)) => self.claims.place(lines, age, claim, Some(waiter), now),
            // Its claims were released or have lapsed, and nobody would release new ones.
            _ if dismissed && !self.claims.has_holder(age) => {}
            _ => {
                all_lines()
                    .for_each(|lines| self.claims.place(lines, age, claim, blocker.and(Some(waiter)), now));
                self.claims.attribute(age, waiter.0);
            }
        }
        blocker
            .map_or(Ok(()), |lines| Err(Blocked::Wait(dismissed.then_some(lines.page).into_iter().collect())))
    }

    fn check_unchanged(
        &self,
        read_at: Time,
        lines: &[Lines],
        state: &State,
        cx: &Host,
    ) -> Result<(), Blocked> {
        for &lines in lines {
            if read_at < self.answers_for(lines.page, true, state, cx)?.from {
                return Err(Blocked::Refused(Refusal::Stale));
            }
            if state.pages.get(lines.page).changed_at(lines.mask, read_at) > read_at {
                return Err(Blocked::Refused(Refusal::Conflict(lines.offset())));
            }
        }
        Ok(())
    }

    fn confirm(
        &mut self,
        request: RequestId,
        read_at: Time,
        at: Time,
        lines: &[Lines],
        state: &State,
        cx: &Host,
    ) -> Result<HomeReply, Blocked> {
        self.check_unchanged(read_at, lines, state, cx)?;
        let until = self.reach(at, state, cx)?;
        let until = lines.iter().try_fold(until, |until, &lines| self.holds_until(lines, at, until))?;
        Ok(HomeReply::Confirmed { request, until })
    }

    /// A try has freed these lines.
    pub(super) fn stir(&mut self, access: Access) {
        if self.waiting.requests.is_empty() {
            return;
        }
        let pages = match access {
            Access::Lines { lines, .. } => lines.page..lines.page + 1,
            Access::Zero(range) => range,
        };
        self.claims.stir(pages.clone());
        self.waiting.stir_pages(pages);
    }

    pub(super) fn serve_waiting(&mut self, state: &State, cx: &mut Host) {
        for waiter in std::mem::take(&mut self.claims.dismissed) {
            if let Some(parked) = self.waiting.requests.get_mut(&waiter) {
                parked.dismissed = true;
                self.waiting.stirred.push(waiter);
            }
        }
        let mut pages = std::mem::take(&mut self.claims.stirred);
        pages.sort_unstable();
        pages.dedup();
        let mut waiters = std::mem::take(&mut self.waiting.stirred);
        waiters.extend(pages.into_iter().flat_map(|page| self.claims.at_front(page)));
        waiters.sort_unstable();
        waiters.dedup();
        for waiter in waiters {
            if let Some(parked) = self.waiting.take(waiter) {
                self.attempt(waiter, parked, state, cx);
            }
        }
    }

    pub(super) fn expire_waiting(&mut self, state: &State, cx: &mut Host) {
        let is_due = |parked: &Parked| match parked.request {
            HomeRequest::Watch { .. } => cx.clock.now >= parked.since + MAX_WATCH,
            _ => cx.clock.now >= parked.since + MAX_WAIT,
        };
        let due: Vec<Waiter> =
            self.waiting.requests.iter().filter(|(_, p)| is_due(p)).map(|(&w, _)| w).collect();
        for waiter in due {
            let Some(parked) = self.waiting.take(waiter) else { continue };
            self.attempt(waiter, Parked { dismissed: true, ..parked }, state, cx);
            self.waiting.take(waiter);
        }
    }
}
