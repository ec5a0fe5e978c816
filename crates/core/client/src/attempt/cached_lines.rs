//! A writing try's use of the [`Cache`](crate::Cache).
//!
//! It takes a line from the cache, span and all, as if the home had sent it. If the line
//! is not there, or the home's last notice does not reach the try's stamp, it goes to the home as it would have anyway, and has the cache
//! brought up to date on the side. Only where tries read much from the cache do they wait for the notices instead. A commit is validated in the usual way, and then updates the cache.

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{FeedCursor, Subscriber};
use holdfast_wire::space::{
    Extent, LINE_BYTES, LineMask, Lines, OFFSET_LIMIT, PAGES_PER_RUN, PageNo, RUN_BYTES, each_line,
};
use holdfast_wire::time::{Now, Span, Time};

use super::reading::{Extents, covering};
use super::{Mode, Try};
use crate::buffers::read_set::Held;
use crate::cache::{LineLookup, Subscribed};
use crate::port::{Failure, News, Note, Port, Query, Question, Task};

/// A try asks all homes for notices once it has been let down by two of them, and by one in so many.
const HOMES_PER_LETDOWN: usize = 16;
/// A try waits for notices only if the cache usually saves it so many round trips for each home.
const TRIPS_PER_NOTICE: usize = 2;
/// A commit that writes more pages than this is loading data, and none of it is kept.
const MAX_KEPT_PAGES: usize = 128;

/// How a try has fared with the cache.
#[derive(Default)]
pub struct LineUse {
    /// How often it has needed lines that were not at hand.
    pub steps: u32,
    /// How many of those the cache has served in full.
    pub saved_trips: u32,
    /// How many of those the cache's policy has been told of.
    credited_trips: u32,
    /// The offset and length of what to bring along, if the read under way has to go to a home.
    pub companion: (u64, u64),
    /// How often a notice was too old for it.
    letdowns: usize,
    /// For how many extents of its last step that was so.
    behind: usize,
    /// A home has subscribed some line for it.
    has_subscribed: bool,
}

/// The lines that a commit will leave in the cache.
#[derive(Default)]
pub struct Kept {
    /// Each with a place in its home's feed that precedes the prepare.
    pieces: Vec<(HomeId, Lines, FeedCursor)>,
    bytes: Vec<u8>,
}

impl Kept {
    pub fn lines(&self) -> Vec<(HomeId, Lines)> {
        self.pieces.iter().map(|&(home, lines, _)| (home, lines)).collect()
    }
}

impl<P: Port> Try<P> {
    /// Takes from the cache what it can, and leaves the rest in `extents`. Returns whom to subscribe those for, if anybody.
    pub(super) fn take_cached_lines(&mut self, extents: &mut Extents, cacheable: bool) -> Option<Subscriber> {
        self.this.lines.steps += 1;
        self.this.lines.behind = 0;
        if cacheable { self.take_from_cache(extents) } else { None }
    }

    /// The same, as part of a step that has been counted.
    pub(super) fn take_from_cache(&mut self, extents: &mut Extents) -> Option<Subscriber> {
        // What it read before it queued for its turn would be that much staler when it commits.
        let must_queue = self.this.round_trips == 0 && self.shared.freshness.is_queueing();
        let is_alone = extents.len() == 1;
        let mut is_any_hot = false;
        extents.retain(|&mut extent| {
            let policy = &self.this.slot_map.cache.lines.policy;
            if !policy.may_have(extent.page) {
                return true;
            }
            self.this.slot_map.cache.lines.whereabouts.warm(extent.into());
            let is_hot = policy.note_read(extent.into());
            is_any_hot |= is_hot;
            is_hot
                || must_queue
                // Another thread may have cached the lines since the try looked.
                || self.lacks_stamp()
                || self.history.must_take_turn(extent.into())
                || self.history.needs_claim(extent.into(), is_alone)
                || !self.take_cached(extent)
        });
        if extents.is_empty() {
            self.this.lines.saved_trips += 1;
            return None;
        }
        self.credit_saved_trips();
        let cache = &self.this.slot_map.cache;
        let is_small = extents.iter().map(|extent| u64::from(extent.len)).sum::<u64>() <= RUN_BYTES;
        let subscribes = is_small && !is_any_hot && cache.is_enabled() && cache.lines.policy.may_subscribe();
        cache.subscriber().filter(|_| subscribes)
    }

    /// Whether the cache has any of these, however old.
    pub(super) fn may_be_cached(&self, extents: &[Extent]) -> bool {
        let home_of = |extent: Extent| self.this.slot_map.home_of(extent.page);
        extents.iter().any(|&extent| self.this.slot_map.cache.has_lines(home_of(extent), extent.into()))
    }

    /// A cached line must reach the try's stamp and its other pieces, and every fence that the process knows of.
    #[inline]
    pub(super) fn least_cached_time(&self) -> Time {
        self.this.reads.newest.max(self.this.slot_map.cache.leaps.last())
    }

    fn take_cached(&mut self, extent: Extent) -> bool {
        let home = self.this.slot_map.home_of(extent.page);
        let now = self.port.now();
        let is_fresh = self.shared.freshness.is_fresh(home, Now::ZERO, now);
        let cache = &self.this.slot_map.cache;
        let at_least = self.least_cached_time();
        let mut is_behind = false;
        let is_hit = self.this.reads.insert_copy(extent, |into| {
            match cache.look_up_lines(home, extent.into(), is_fresh, at_least, into) {
                LineLookup::Hit(span) => return Some(span),
                LineLookup::Behind => is_behind = true,
                LineLookup::Miss => {}
            }
            None
        });
        if is_hit {
            self.this.slot_map.cache.note_seen(self.this.reads.newest);
        }
        if is_hit && self.shared.freshness.take_due(home, now) {
            self.port.tell(Note(News::WantsNotice { home: Some(home), since: now, at: Time::ZERO }));
        } else if is_behind {
            self.this.lines.letdowns += 1;
            self.this.lines.behind += 1;
            let is_wide = self.this.lines.letdowns > (self.shared.home_count() / HOMES_PER_LETDOWN).max(1);
            self.want_notice((!is_wide).then_some(home), at_least);
        }
        is_hit
    }

    /// Whether the cache has all of these, but for a notice, and the try will probably read enough from it to pay for every home's.
    #[inline]
    pub(super) fn lacks_only_notices(&self, extents: &[Extent]) -> bool {
        !extents.is_empty()
            && self.this.lines.behind == extents.len()
            && self.this.slot_map.cache.lines.policy.usual_saved_trips()
                > TRIPS_PER_NOTICE * self.shared.home_count()
    }

    /// That takes as long as reading the lines would, and brings up to date whatever the try reads next. A slow home is not waited for.
    pub(super) async fn await_notices(&mut self) -> Result<(), Failure> {
        let deadline = self.deadline().min(self.port.now() + self.shared.timers.tick);
        self.this.stats.round_trips += 1;
        self.wait_for(deadline, Task::Notices(self.least_cached_time())).await.map(drop)
    }

    fn want_notice(&mut self, home: Option<HomeId>, at: Time) {
        let since = self.port.now().saturating_sub(self.shared.freshness.period());
        self.port.tell(Note(News::WantsNotice { home, since, at }));
    }

    /// The try is about to ask homes to move it up. The lines that it reads next will have to reach as far.
    pub(super) fn want_notices_up_to(&mut self, time: Time) {
        if self.this.lines.saved_trips as usize > self.shared.home_count() {
            self.want_notice(None, time);
        }
    }

    pub(super) fn move_up_by_cache(&mut self, target: Time) {
        let (cache, slot_map) = (&self.this.slot_map.cache, &self.this.slot_map);
        self.this
            .reads
            .extend(target, |lines, time| cache.lines.holds_until(slot_map.home_of(lines.page), lines, time));
    }

    /// Has the reads subscribe their lines, and asks for what is worth fetching with them.
    pub(super) fn subscribe(&mut self, questions: &mut [Question], subscriber: Subscriber) {
        for Question { home, query, .. } in questions {
            let Query::Read(read) = query else { continue };
            read.subscriber = Some(subscriber);
            for &extent in &read.extents {
                self.this.slot_map.cache.lines.policy.expect(extent.page);
                // A call is about data that others keep writing, so its neighbours would change before they are read.
                if self.age().is_of_call()
                    && !self.this.slot_map.cache.lines.policy.is_of_books(extent.into())
                {
                    continue;
                }
                let mask = self.this.slot_map.cache.lines.worth_fetching_ahead(*home, extent.into());
                self.ask_ahead(Lines { page: extent.page, mask });
                let cache = &self.this.slot_map.cache;
                if !self.this.scans.has_any()
                    && cache.lines.absent(*home, extent.into()) != 0
                    && cache.is_worth_warming(extent.page)
                {
                    self.port.tell(Note(News::Warm(*home, extent.page / PAGES_PER_RUN)));
                }
            }
        }
    }

    /// Takes in a home's answer to a read that asked to subscribe. Without a `cursor`, the home knows that others want the
    /// lines, and a try that read them from the cache would miss its turn.
    pub(super) fn cache_lines(
        &mut self,
        home: HomeId,
        extent: Extent,
        held: Held,
        span: Span,
        cursor: Option<FeedCursor>,
    ) {
        let lines = extent.into();
        let Some(cursor) = cursor else { return self.this.slot_map.cache.lines.note_loss(home, lines) };
        self.this.lines.has_subscribed = true;
        let bytes = self.this.reads.bytes(held, extent.len.into());
        self.this.slot_map.cache.insert_lines(home, Subscribed { lines, bytes, span, cursor });
    }

    /// A hint: has the cache fetch the range, without waiting for it.
    pub fn fetch_ahead(&mut self, offset: u64, len: u64) {
        if self.mode() == Mode::Writing && offset.checked_add(len).is_some_and(|end| end <= OFFSET_LIMIT) {
            Extent::split(offset, len).for_each(|extent| self.ask_ahead(self.lacking(extent.into())));
        }
    }

    /// A hint: if the next read has to go to a home, the range may be worth fetching at the same time. It may lie
    /// in that read's page and in one other.
    pub fn bring_along(&mut self, offset: u64, len: u64) {
        if offset.checked_add(len).is_some_and(|end| end <= OFFSET_LIMIT) {
            self.this.lines.companion = (offset, len);
        }
    }

    fn lacking(&self, lines: Lines) -> Lines {
        Lines {
            mask: self.this.slot_map.cache.lines.lacking(self.this.slot_map.home_of(lines.page), lines),
            ..lines
        }
    }

    fn ask_ahead(&mut self, lines: Lines) {
        if lines.mask == 0 || !self.this.slot_map.cache.is_enabled() {
            return;
        }
        let home = self.this.slot_map.home_of(lines.page);
        self.this.slot_map.cache.lines.policy.expect(lines.page);
        self.port.tell(Note(News::FetchAhead(home, lines)));
        // Without a fresh notice, the try could not use them.
        let at_least = self.least_cached_time();
        let is_fresh = self.shared.freshness.is_fresh(home, Now::ZERO, self.port.now());
        if !is_fresh || self.this.slot_map.cache.lines.noticed(home) < at_least {
            self.want_notice(Some(home), at_least);
        }
    }

    /// A retry will probably read what the last try did. Its first fetch brings all of that which the cache cannot
    /// give it, with the claims. But it neither queues for a contended line before it needs it, nor claims the others
    /// while it queues, until the section has been [overtaken](super::history::History::is_overtaken).
    pub(super) fn add_last_reads(&mut self, missing: &mut Extents) {
        let is_put_off = |this: &Self, extent| !this.history.is_overtaken() && this.is_contended(extent);
        if !self.history.has_last_reads() || missing.iter().any(|&extent| is_put_off(self, extent)) {
            return;
        }
        let wanted = missing.clone();
        for Lines { page, mask } in self.history.take_last_reads() {
            let asked = wanted.iter().filter(|it| it.page == page).fold(0, |asked, it| asked | it.lines());
            for extent in (Lines { page, mask: mask & !asked }).extents() {
                if is_put_off(self, extent) {
                    continue;
                }
                let home = self.this.slot_map.home_of(page);
                let is_cached =
                    || self.this.slot_map.cache.lines.holds_until(home, extent.into(), Time::MAX).is_some();
                // It may not need them after all, and must not wait for a home that is down.
                if self.shared.is_reachable(home)
                    && (self.history.needs_claim(extent.into(), false) || !is_cached())
                {
                    self.find_missing(extent.offset(), extent.len.into(), missing);
                }
            }
        }
    }

    fn is_contended(&self, extent: Extent) -> bool {
        self.history.has_lost_on(extent.into())
            || self.history.was_queued_for(extent.into())
            || self.this.slot_map.cache.lines.policy.hot_lines(extent.into()) != 0
    }

    /// This cannot wait for the try's end: a cold program's first tries take seconds, and would use up the credit for subscribing.
    fn credit_saved_trips(&mut self) {
        let LineUse { saved_trips, credited_trips, .. } = &mut self.this.lines;
        self.this.slot_map.cache.lines.policy.earn(*saved_trips - *credited_trips);
        *credited_trips = *saved_trips;
    }

    /// Call once, when the try is over.
    pub(super) fn report_gains(&mut self) {
        if self.mode() == Mode::Writing {
            self.credit_saved_trips();
            self.this.slot_map.cache.lines.policy.note_saved_trips(self.this.lines.saved_trips);
        }
    }

    /// A refusal names one line of an op, which need not be the one that changed. So all that was read of the page goes.
    pub(super) fn note_loss(&self, page: PageNo) {
        let lines = Lines { page, mask: self.this.reads.read_lines(page) };
        self.this.slot_map.cache.lines.note_loss(self.this.slot_map.home_of(page), lines);
    }

    /// What the lines that the try writes will hold if it commits, as far as it knows them whole and they are worth keeping.
    pub(super) fn lines_to_keep(&mut self) -> Kept {
        let mut kept = Kept::default();
        let uses_cache = self.this.lines.saved_trips > 0 || self.this.lines.has_subscribed;
        // Others are in line to write what a queued try has written, and a copy would only let a try jump that line and lose.
        if !uses_cache || self.this.was_queued || self.this.writes.pages().nth(MAX_KEPT_PAGES).is_some() {
            return kept;
        }
        // Others add to a line at the same time, so the sum is known only to its home.
        let written = self.this.writes.pages().map(|(page, writes)| match planted(Bug::AddedLineCached) {
            true => (Lines { page, mask: writes.put_lines() | writes.added_lines() }, writes.added_lines()),
            false => (Lines { page, mask: writes.put_lines() & !writes.added_lines() }, 0),
        });
        for (mut lines, guessed) in written.collect::<Vec<_>>() {
            let unread = lines.mask & !self.this.reads.read_lines(lines.page);
            if unread != 0 && !self.this.slot_map.cache.lines.policy.may_keep_unread(unread.count_ones()) {
                lines.mask &= !unread;
            }
            let home = self.this.slot_map.home_of(lines.page);
            let Some(cursor) = self.this.slot_map.cache.lines.known_from(home, lines.page) else { continue };
            let mut mask: LineMask = 0;
            for line in each_line(lines.mask & !self.this.slot_map.cache.lines.policy.hot_lines(lines)) {
                let extent = covering(Lines { mask: 1 << line, ..lines });
                let unknown = self.this.writes.unsettled(extent) & !self.this.reads.read_lines(lines.page);
                let mut bytes = [0; LINE_BYTES];
                let is_guessed =
                    unknown != 0 && (planted(Bug::PartlyKnownLineCached) || unknown & guessed != 0);
                if is_guessed || unknown == 0 && self.read_extent(extent, &mut bytes) {
                    mask |= 1 << line;
                    kept.bytes.extend_from_slice(&bytes);
                }
            }
            if mask != 0 {
                self.this.slot_map.cache.lines.policy.expect(lines.page);
                kept.pieces.push((home, Lines { mask, ..lines }, cursor));
            }
        }
        kept
    }

    /// The try has committed at `time`. The other lines that it wrote leave the cache with the next notice, which any later try needs.
    pub(super) fn update_cache(&self, kept: &Kept, time: Time) {
        let cache = &self.this.slot_map.cache;
        let mut rest = &kept.bytes[..];
        for &(home, lines, cursor) in &kept.pieces {
            let bytes = rest.split_off(..lines.len_bytes()).expect("each piece has its bytes");
            cache.insert_lines(
                home,
                Subscribed { lines, bytes, span: Span { from: time, until: time }, cursor },
            );
            cache.lines.policy.forgive_change(lines);
        }
    }
}
