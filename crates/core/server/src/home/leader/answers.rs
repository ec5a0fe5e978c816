//! What a read is told: multi-version reads that take no locks.
//!
//! An answer carries the span of time over which its bytes hold, and the reader checks that all its spans share a moment. That gives
//! opacity. A span's end is a promise, so it stops short of every prepared write to those lines, and of the clock and the ceiling.
//! If the time asked for lies beyond that, there is no answer yet, and the request is [`Blocked`].

use bytes::Bytes;
use holdfast_pages::Pending;
use holdfast_planted::{Bug, planted};
use holdfast_wire::arena::Arena;
use holdfast_wire::ceiling::Promised;
use holdfast_wire::ids::{Age, HomeId};
use holdfast_wire::message::{
    Claim, Extras, FeedCursor, HomeReply, IdleLines, LinesAhead, MAX_READ_BYTES, Read, ReadAhead, Refusal,
    RequestId, Subscription, When,
};
use holdfast_wire::space::{Extent, LineMask, Lines, PAGE_BYTES, PageNo, each_line};
use holdfast_wire::time::{Now, Span, Time};
use smallvec::{SmallVec, smallvec};

use super::clock::Clock;
use super::interests::Interests;
use super::moves::Moves;
use crate::home::claims::Waiter;
use crate::home::locks::{Locks, Mode};
use crate::home::ownership::Ownership;
use crate::home::pointers;
use crate::home::state::State;
use crate::host::Host;

pub(super) type PageList = SmallVec<[PageNo; 2]>;

/// Why a request has no answer yet.
pub(super) enum Blocked {
    /// By the ceiling or in a line, if there are no pages; otherwise until one of these is unlocked or paged in.
    Wait(PageList),
    Refused(Refusal),
}

impl From<Pending> for Blocked {
    fn from(Pending(page): Pending) -> Blocked {
        Blocked::Wait(smallvec![page])
    }
}

/// The leader's parts that an answer is made from. A read may raise the clock and register an interest, and changes nothing else.
pub(super) struct Source<'a> {
    pub home: HomeId,
    pub clock: &'a mut Clock,
    pub interests: &'a mut Interests,
    pub locks: &'a Locks,
    pub moves: &'a Moves,
    pub buffer: &'a mut Arena,
}

/// Raises the clock to `time`, and returns how far this leader may promise, unless that falls short.
#[inline(always)]
pub(super) fn reach(clock: &mut Clock, time: Time, state: &State, cx: &Host) -> Result<Promised, Blocked> {
    if clock.is_wild(time, cx) {
        return Err(Blocked::Refused(Refusal::Malformed));
    }
    clock.raise(time);
    Some(clock.promised(state)).filter(|until| until.time() >= time).ok_or(Blocked::Wait(PageList::new()))
}

/// The times for which this home knows the page. `for_latest`: they must have no end.
#[inline(always)]
pub(super) fn answers_for(
    home: HomeId,
    moves: &Moves,
    page: PageNo,
    for_latest: bool,
    state: &State,
    cx: &Host,
) -> Result<Span, Blocked> {
    let slot = state.books.ownership_table.slot_of(page);
    match moves.ownership(slot, state) {
        _ if moves.awaits_map() => Err(Blocked::Wait(PageList::new())),
        Ownership::Held { since, .. } if !(for_latest && moves.is_frozen(slot)) => {
            Ok(Span { from: since, until: Time::MAX })
        }
        Ownership::Given { from, since, kept: true, .. } if !for_latest => {
            Ok(Span { from, until: since.previous() })
        }
        // In mid-move nobody else could answer either, so the asker would only spin.
        Ownership::Arriving { .. } | Ownership::Held { .. } => Err(Blocked::Wait(PageList::new())),
        _ if cx.view.slots[slot as usize] == home => Err(Blocked::Wait(PageList::new())),
        _ => Err(Blocked::Refused(Refusal::WrongHome)),
    }
}

impl Source<'_> {
    pub fn reach(&mut self, time: Time, state: &State, cx: &Host) -> Result<Promised, Blocked> {
        reach(self.clock, time, state, cx)
    }

    pub fn answers_for(
        &self,
        page: PageNo,
        for_latest: bool,
        state: &State,
        cx: &Host,
    ) -> Result<Span, Blocked> {
        answers_for(self.home, self.moves, page, for_latest, state, cx)
    }

    /// How long these lines are sure to stay as they are, unless a prepared write may fall at or before `time`.
    pub fn holds_until(&self, lines: Lines, time: Time, until: Promised) -> Result<Promised, Blocked> {
        match self.locks.earliest_write(lines) {
            Some(_) if planted(Bug::ReadIgnoresPreparedWrite) => Ok(until),
            Some(proposal) if proposal <= time => Err(Blocked::Wait(smallvec![lines.page])),
            Some(proposal) => Ok(until.at_most(proposal.previous())),
            None => Ok(until),
        }
    }

    pub fn read(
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
        if let (Some(offset), When::Latest { age, .. }) = (self.interests.busy.met_by(read), read.when) {
            self.interests.release(age);
            return Err(Blocked::Refused(Refusal::Busy(offset)));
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
        // It takes its turn while its pages are fetched. A section that lost its claims to cold pages could starve.
        let fetched = state.pages.fetch(read.extents.iter().map(|extent| extent.page));
        if let When::Latest { age, claim, .. } = read.when {
            self.take_turn(waiter, read, age, claim, dismissed, cx.clock.now)?;
        } else {
            for &extent in &read.extents {
                span.until = self.holds_until(extent.into(), time, span.until)?;
            }
        }
        fetched?;

        let mut bytes = self.buffer.take(len);
        let mut past = Vec::new();
        let mut is_current = true;
        for &extent in &read.extents {
            let page = state.pages.page(extent.page);
            let changed_at = page.changed_at(extent.lines(), time.min(state.pages.horizon()));
            if changed_at <= time || is_latest {
                span.from = span.from.max(changed_at);
                bytes.extend_from_slice(page.read(extent)?);
            } else if page.read_past(extent, time, &mut past)? {
                bytes.extend_from_slice(&past);
                past.clear();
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
        assert!(span.until.time() <= self.clock.time(), "a later write could fall within the span");
        let cursor = if is_current && held.until == Time::MAX { self.subscribe(read) } else { None };
        let extras = read.extras.as_ref().filter(|_| is_latest);
        let extras = extras.and_then(|extras| self.extras(extras, &read.extents, state, cx)).map(Box::new);
        let is_pinned =
            is_latest && read.pin.is_some_and(|owner| self.interests.pins.add(owner, &read.extents));
        let pinned_within = is_pinned.then(|| state.books.ceiling.cap(Time::MAX));
        Ok(HomeReply::Data { request: waiter.1, bytes: bytes.into(), span, cursor, extras, pinned_within })
    }

    /// Subscribes all of a read that has the newest bytes, or none of it. The feed would never list a write that is
    /// prepared already.
    fn subscribe(&mut self, read: &Read) -> Option<FeedCursor> {
        let subscriber = read.subscriber?;
        let mut all_lines = read.extents.iter().map(|&extent| Lines::from(extent));
        if let When::Latest { age, .. } = read.when {
            let is_quiet =
                all_lines.clone().all(|lines| self.lines_in_use(lines.page, Some(age)) & lines.mask == 0);
            return is_quiet.then(|| self.interests.feed.subscribe_lines(subscriber, all_lines));
        }
        let pages = read.extents.iter().map(|extent| extent.page);
        let is_quiet = all_lines.all(|lines| self.locks.written_lines(lines.page) == 0);
        is_quiet.then(|| self.interests.feed.subscribe_pages(subscriber, pages))
    }

    fn lines_in_use(&self, page: PageNo, except: Option<Age>) -> LineMask {
        let written = if planted(Bug::LockedLineSubscribed) { 0 } else { self.locks.written_lines(page) };
        written | self.interests.contended_lines(page, except)
    }

    /// What to send along with the answer to a read of `asked`.
    fn extras(&self, extras: &Extras, asked: &[Extent], state: &State, cx: &Host) -> Option<IdleLines> {
        let is_idle = |lines: Lines| {
            self.answers_for(lines.page, true, state, cx).is_ok()
                && self.lines_in_use(lines.page, None) & lines.mask == 0
        };
        let object = Some(extras.object).filter(|object| object.is_valid())?;
        let mut wanted = pointers::follow(object, pointers::Scope::ONE_WALK, &state.pages, is_idle);
        wanted.extend(extras.lines);
        for lines in &mut wanted {
            asked.iter().filter(|it| it.page == lines.page).for_each(|it| lines.mask &= !it.lines());
        }
        self.idle_lines(&wanted, state, cx)
    }

    /// Subscribes the idle ones among the lines.
    pub fn fetch_ahead(&mut self, wanted: &Subscription, state: &State, cx: &Host) -> Option<LinesAhead> {
        let lines = self.idle_lines(&wanted.lines, state, cx)?;
        let subscribed = lines.pieces.iter().map(|&(lines, _)| lines);
        Some(LinesAhead { cursor: self.interests.feed.subscribe_lines(wanted.subscriber, subscribed), lines })
    }

    /// The idle ones among the lines. Cold pages are passed over and fetched, since the scan will come to them.
    pub fn read_ahead(
        &mut self,
        request: RequestId,
        wanted: &ReadAhead,
        state: &State,
        cx: &Host,
    ) -> Result<HomeReply, Blocked> {
        self.reach(wanted.at_least, state, cx)?;
        let pages = wanted.lines.iter().map(|lines| lines.page).take(MAX_READ_BYTES / PAGE_BYTES);
        _ = state.pages.fetch(pages.filter(|&page| Extent::whole(page).is_valid()));
        let idle = self.idle_lines(&wanted.lines, state, cx).map(Box::new);
        let cursor = idle.as_ref().zip(wanted.subscriber).map(|(idle, subscriber)| {
            self.interests.feed.subscribe_lines(subscriber, idle.pieces.iter().map(|&(lines, _)| lines))
        });
        let span = Span { from: Time::ZERO, until: Promised::NOTHING };
        Ok(HomeReply::Data { request, bytes: Bytes::new(), span, cursor, extras: idle, pinned_within: None })
    }

    /// Those of the lines that can be had without waiting for anybody, or making anybody wait. None if there are none.
    fn idle_lines(&self, wanted: &[Lines], state: &State, cx: &Host) -> Option<IdleLines> {
        let until = self.clock.promised(state);
        let mut pieces = Vec::new();
        let mut bytes = Vec::new();
        for &Lines { page, mask } in wanted.iter().filter(|lines| Extent::whole(lines.page).is_valid()) {
            let Ok(owned) = self.answers_for(page, true, state, cx) else { continue };
            let lines = Lines { page, mask: mask & !self.lines_in_use(page, None) };
            let page = state.pages.page(page);
            let from = owned.from.max(page.changed_at(lines.mask, until.time().min(state.pages.horizon())));
            let fits = bytes.len() + lines.len_bytes() <= MAX_READ_BYTES;
            if lines.mask != 0 && from <= until.time() && fits && !page.is_cold() {
                for extent in lines.extents() {
                    bytes.extend_from_slice(page.read(extent).ok()?);
                }
                pieces.push((lines, from));
            }
        }
        (!pieces.is_empty()).then(|| IdleLines { pieces, until, bytes: bytes.into() })
    }

    /// A call's read has begun to wait. It counts toward making each line busy that it waits for, and once more for each
    /// section that waits there already: a line of slow sections falls behind at a few calls a second.
    pub fn count_wait(&mut self, read: &Read) {
        let When::Latest { age, claim, .. } = read.when else { return };
        for &extent in &read.extents {
            for line in each_line(extent.lines()) {
                let line = Lines { page: extent.page, mask: 1 << line };
                if self.locks.blocks(line, Mode::Read)
                    || self.interests.claims.must_wait(line, age, claim)
                    || self.interests.executors.recall(line, age, None)
                {
                    (0..=self.interests.claims.waiting_for(line, age))
                        .for_each(|_| self.interests.busy.count(line));
                }
            }
        }
    }

    fn peek(&mut self, waiter: Waiter, read: &Read, state: &State, cx: &Host) -> Result<HomeReply, Blocked> {
        let mut bytes = Vec::new();
        for &extent in &read.extents {
            self.answers_for(extent.page, true, state, cx)?;
            bytes.extend_from_slice(state.pages.page(extent.page).read(extent)?);
        }
        let span = Span { from: Time::ZERO, until: Promised::NOTHING };
        Ok(HomeReply::Data {
            request: waiter.1,
            bytes: bytes.into(),
            span,
            cursor: None,
            extras: None,
            pinned_within: None,
        })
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
        let is_free = |lines: Lines| {
            !self.interests.claims.has_queue(lines.page) && !self.locks.blocks(lines, Mode::Read)
        };
        // As nearly every read is: it wants no claim, and nobody else wants its lines.
        if claim == Claim::IfContended && self.interests.executors.is_empty() && all_lines().all(is_free) {
            self.interests.claims.give_way(age);
            return Ok(());
        }
        let dismissed = dismissed || claim == Claim::Never;
        let mode = if claim == Claim::Exclusive && !dismissed { Mode::Write } else { Mode::Read };
        let blocker = all_lines().find(|&lines| {
            self.locks.blocks(lines, mode)
                || (!dismissed && self.interests.claims.must_wait(lines, age, claim))
        });
        // All are recalled at once, or each would take a round trip of its own.
        let held = all_lines().filter(|&lines| self.interests.executors.recall(lines, age, None)).last();
        // Without a place in line, it could not keep executors from taking each line back while it waits for the next.
        let blocker = blocker.or(held.filter(|_| !dismissed));
        match (claim, blocker) {
            (Claim::Never, _) => {}
            (Claim::IfContended, None) if self.interests.claims.is_empty() => {}
            (Claim::IfContended, None) => {
                all_lines().for_each(|lines| self.interests.claims.grant_turn(lines, age, waiter, now))
            }
            // Adds overlap, and may keep the line locked for ever. They give way only to a read that has a place.
            (Claim::IfContended, Some(lines)) if dismissed && self.locks.blocks(lines, Mode::Add) => {}
            (Claim::IfContended, Some(lines)) => {
                self.interests.claims.place(lines, age, claim, Some(waiter), now)
            }
            // Its claims were released or have lapsed, and nobody would release new ones.
            _ if dismissed
                && !all_lines().any(|lines| self.interests.claims.is_in_line(lines, age, waiter)) => {}
            _ => {
                all_lines().for_each(|lines| {
                    self.interests.claims.place(lines, age, claim, blocker.and(Some(waiter)), now)
                });
                self.interests.claims.attribute(age, waiter.0);
            }
        }
        // Another of the section's reads may be queued.
        if blocker.is_none() && !self.interests.claims.is_empty() {
            self.interests.claims.give_way(age);
        }
        blocker
            .map_or(Ok(()), |lines| Err(Blocked::Wait(dismissed.then_some(lines.page).into_iter().collect())))
    }

    pub fn check_unchanged(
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
            if state.pages.page(lines.page).changed_at(lines.mask, read_at) > read_at {
                return Err(Blocked::Refused(Refusal::Conflict(lines.offset())));
            }
        }
        Ok(())
    }

    pub fn confirm(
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
}
