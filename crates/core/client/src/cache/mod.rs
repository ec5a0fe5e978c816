//! The cache that a process's threads share. Read-only tries keep whole pages in it, and writing tries keep [`lines`].
//! Both follow the same feeds and share one bound. [`policy`] learns which lines are worth keeping, and [`freshness`]
//! says when a notice is recent enough to bet a try on.
//!
//! Each cached version of a page carries the span over which it is known to hold, so the cache is never wrong,
//! only out of date. The newest version may be subscribed at its home. Then it also holds up to the home's last
//! notice, and one notice extends all such pages at no cost per page. A page keeps a few older versions, for
//! readers with older stamps. A try takes a home's lock once for each page, and then keeps the bytes itself.
//!
//! The cache is only as right as the homes' answers, and it keeps them for good. So that one wrong answer cannot last, it
//! compares any two versions whose spans meet. If they differ, it drops all that it has from that home.

mod freshness;
mod lines;
mod policy;
#[cfg(test)]
mod tests;
mod writers;

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::sync::{OnceLock, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{Epoch, HomeId};
use holdfast_wire::message::{Change, FeedCursor, Notice, Subscriber};
use holdfast_wire::space::{Lines, PAGE_BYTES, PageNo};
use holdfast_wire::time::{Span, Time};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub(crate) use self::freshness::Freshness;
use self::lines::LineStore;
use self::policy::Policy;
pub(crate) use self::writers::LineLookup;
use crate::attached_history::AttachedHistory;

const MAX_VERSIONS: usize = 3;
/// Feed entries kept, for a page whose bytes reach the cache after a notice that followed them.
const MAX_RECENT_CHANGES: usize = 1024;
/// A page counts as write-hot once this many versions in a row were fetched and never used again.
const HOT_AFTER_WASTED: u8 = 2;
/// One miss in this many fetches a write-hot page whole, to see whether it has cooled.
const HOT_RETRY_EVERY: u8 = 16;

/// A process's cache of pages and lines, which all its coordinators and tries share.
#[derive(Debug)]
pub struct Cache {
    homes: Box<[RwLock<HomeCache>]>,
    bytes_per_home: usize,
    /// How many entries each home's table of the latest writes has.
    write_table_len: usize,
    /// Set when the first coordinator joins, which is before any try reads.
    subscriber: OnceLock<Subscriber>,
    pub(super) policy: Policy,
    doubts: AtomicU64,
    /// Whose pages these are. It is here because the cache is what all of a program's coordinators share.
    pub(super) history: AttachedHistory,
    /// The count of the latest stamp that any of them, or any of their tries, has met.
    pub(super) stamps_seen: AtomicU64,
}

/// One home's pages and lines.
#[derive(Debug, Default)]
struct HomeCache {
    /// The feed is applied up to here.
    cursor: Option<FeedCursor>,
    /// Every subscribed page and line holds until this time.
    until: Time,
    /// The feed's entries from `recent_from` on, each with its sequence.
    recent: VecDeque<(u64, PageNo)>,
    recent_from: u64,
    lines: LineStore,
    /// `lines` has seen, as a write, every entry of the feed from this sequence on.
    lines_known_from: u64,
    /// Something has had to be evicted, and not much room has come free since.
    is_full: bool,
    /// Counts the times that it was locked for a change.
    revision: u64,
    pages: FxHashMap<PageNo, Entry>,
    /// Every page once, in the order in which eviction looks at them.
    ring: VecDeque<PageNo>,
    /// Pages that were useful and have changed: worth fetching again before anyone misses them.
    stale: BTreeSet<PageNo>,
    versions: usize,
}

#[derive(Debug, Default)]
struct Entry {
    /// Oldest first.
    versions: SmallVec<[(Bytes, Span); 1]>,
    /// Where the feed stood when the newest version was subscribed.
    subscribed_at: Option<u64>,
    /// Whether the newest version has been of use.
    used: AtomicBool,
    /// Whether it has been looked up since eviction last passed.
    touched: AtomicBool,
    wasted: u8,
    hot_misses: AtomicU8,
}

pub(super) enum Lookup {
    Hit(Bytes),
    /// Subscribed, but the home's last notice is too old to tell.
    Behind,
    Miss,
    /// A miss on a page that changes faster than it is read.
    Hot,
}

/// Spreads pages evenly, and keeps a page's lines side by side.
#[inline]
fn line_hash(page: PageNo, line: usize) -> usize {
    (page.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize + line
}

impl Cache {
    /// The capacity is split evenly among the cluster's homes.
    pub fn new(homes: u32, capacity_bytes: usize) -> Cache {
        let bytes_per_home = (capacity_bytes / PAGE_BYTES).div_ceil(homes as usize) * PAGE_BYTES;
        Cache {
            homes: (0..homes).map(|_| RwLock::default()).collect(),
            bytes_per_home,
            write_table_len: (bytes_per_home >> 10).clamp(256, 1 << 14),
            subscriber: OnceLock::new(),
            policy: Policy::new(capacity_bytes),
            doubts: AtomicU64::new(1),
            history: AttachedHistory::default(),
            stamps_seen: AtomicU64::new(0),
        }
    }

    /// Whether `len` bytes that are striped over the homes would fit, to judge by this one.
    pub(super) fn has_room(&self, home: HomeId, len: usize) -> bool {
        let share = (len / PAGE_BYTES).div_ceil(self.homes.len()) * PAGE_BYTES;
        self.of_home(home).held_bytes() + share <= self.bytes_per_home
    }

    pub(super) fn is_enabled(&self) -> bool {
        self.bytes_per_home > 0
    }

    pub(super) fn note_epoch(&self, epoch: Epoch) {
        self.subscriber.get_or_init(|| Subscriber::of(epoch));
    }

    /// None before any coordinator has joined.
    pub(super) fn subscriber(&self) -> Option<Subscriber> {
        self.subscriber.get().copied()
    }

    fn of_home(&self, home: HomeId) -> RwLockReadGuard<'_, HomeCache> {
        self.homes[home as usize].read().unwrap_or_else(PoisonError::into_inner)
    }

    fn of_home_mut(&self, home: HomeId) -> RwLockWriteGuard<'_, HomeCache> {
        let mut cached = self.homes[home as usize].write().unwrap_or_else(PoisonError::into_inner);
        cached.revision += 1;
        cached
    }

    /// Shows every version with the span that the cache believes, for the simulator's oracle.
    pub fn show(&self, mut look: impl FnMut(PageNo, &Bytes, Span)) {
        for cached in (0..self.homes.len() as HomeId).map(|home| self.of_home(home)) {
            for (&page, entry) in &cached.pages {
                (0..entry.versions.len())
                    .for_each(|i| look(page, &entry.versions[i].0, entry.span_of(i, cached.until)));
            }
        }
    }

    /// Likewise for one home's lines, unless nothing has changed since the `revision` that was last shown.
    pub fn show_lines(&self, home: HomeId, revision: &mut u64, look: impl FnMut(Lines, &[u8], Span)) {
        let cached = self.of_home(home);
        if std::mem::replace(revision, cached.revision) != cached.revision {
            cached.lines.show(cached.until, look);
        }
    }

    /// The page as of `at`.
    pub(super) fn look_up(&self, home: HomeId, page: PageNo, at: Time) -> Lookup {
        let cached = self.of_home(home);
        let Some(entry) = cached.pages.get(&page) else { return Lookup::Miss };
        entry.touched.store(true, Relaxed);
        if let Some((bytes, _)) = entry.version_at(at, cached.until) {
            entry.used.store(true, Relaxed);
            Lookup::Hit(bytes.clone())
        } else if entry.subscribed_at.is_some() && entry.newest().from <= at {
            Lookup::Behind
        } else if entry.is_hot()
            && entry.hot_misses.fetch_add(1, Relaxed) % HOT_RETRY_EVERY != HOT_RETRY_EVERY - 1
        {
            Lookup::Hot
        } else {
            Lookup::Miss
        }
    }

    /// Whether the page is known as of `at`, or may be after a notice.
    pub(super) fn may_hold(&self, home: HomeId, page: PageNo, at: Time) -> bool {
        let cached = self.of_home(home);
        cached.pages.get(&page).is_some_and(|entry| entry.version_at(at, Time::MAX).is_some())
    }

    /// Up to `limit` pages that were of use and are not known as of `at`.
    pub(super) fn stale_pages(
        &self,
        at: Time,
        limit: usize,
        home_of: impl Fn(PageNo) -> HomeId,
    ) -> Vec<PageNo> {
        let mut found = Vec::new();
        for home in 0..self.homes.len() as HomeId {
            let (cached, before) = (self.of_home(home), found.len());
            let unknown =
                cached.stale.iter().filter(|page| cached.pages[page].version_at(at, cached.until).is_none());
            found.extend(unknown.take(limit - before));
            drop(cached);
            // A page that has moved is fetched into another home's cache, so it would stay stale on this one for ever.
            for page in found.extract_if(before.., |page| home_of(*page) != home) {
                self.of_home_mut(home).stale.remove(&page);
            }
        }
        found
    }

    /// Adds a page as a home sent it. `used`: it has paid for its fetching already.
    pub(super) fn insert(
        &self,
        home: HomeId,
        page: PageNo,
        version: (Bytes, Span),
        cursor: Option<FeedCursor>,
        used: bool,
    ) {
        let mut cached = self.of_home_mut(home);
        if cached.contradicts(page, &version) {
            return cached.distrust(page);
        }
        let subscribed_at = cursor.and_then(|cursor| cached.follow_page(page, cursor));
        cached.insert(page, version, subscribed_at, used);
        cached.shrink_to(self.bytes_per_home);
    }

    /// The cursor to ask the home's changes from, if its pages need a notice to reach `at`.
    pub(super) fn cursor_if_behind(&self, home: HomeId, at: Time) -> Option<FeedCursor> {
        let cached = self.of_home(home);
        cached.cursor.filter(|_| cached.until < at && !cached.pages.is_empty())
    }

    /// The cursor to ask the home's changes from if it has lines here, and whether those have been extended to `at`.
    pub(super) fn cursor_of_lines(&self, home: HomeId, at: Time) -> Option<(FeedCursor, bool)> {
        let cached = self.of_home(home);
        Some((cached.cursor.filter(|_| !cached.lines.is_empty())?, cached.until >= at))
    }

    /// Returns the lines that tries had been using, and that have changed. Notices may come twice or out of order,
    /// since each of a process's coordinators asks for its own.
    pub(super) fn apply(&self, home: HomeId, notice: &Notice) -> Vec<Lines> {
        let mut cached = self.of_home_mut(home);
        let mut missed = Vec::new();
        let Some(changes) = cached.unseen_changes(notice) else { return missed };
        for change in changes {
            cached.end_page_subscription(change, notice);
            let Some(proposal) = change.proposal else {
                cached.note_departure(change);
                continue;
            };
            let (dropped, used) = cached.lines.note_write(change.lines, proposal, self.write_table_len);
            self.policy.note_change(Lines { mask: dropped, ..change.lines });
            let used = match *REFETCH {
                0 => 0,
                1 => used,
                _ => dropped,
            };
            missed.extend((used != 0).then_some(Lines { mask: used, ..change.lines }));
        }
        cached.cursor = cached.cursor.max(Some(notice.cursor));
        cached.until = cached.until.max(notice.until.time());
        missed
    }
}

static REFETCH: std::sync::LazyLock<u8> =
    std::sync::LazyLock::new(|| std::env::var("X_REFETCH").map_or(1, |it| it.parse().unwrap()));

impl HomeCache {
    fn held_bytes(&self) -> usize {
        self.versions * PAGE_BYTES + self.lines.held_bytes()
    }

    /// Pages and lines each give way while they have the larger part.
    fn shrink_to(&mut self, capacity_bytes: usize) {
        self.is_full &= self.held_bytes() > capacity_bytes / 4 * 3;
        while self.held_bytes() > capacity_bytes {
            self.is_full = true;
            if self.versions * PAGE_BYTES > self.lines.held_bytes() {
                self.evict_one();
            } else {
                self.lines.evict_some();
            }
        }
    }

    /// There is no telling which of two answers that differ is wrong, or what else came with it.
    fn distrust(&mut self, page: PageNo) {
        tracing::error!(
            page,
            "two answers of a home contradict each other; dropping all that is cached of it"
        );
        *self = HomeCache { revision: self.revision, ..HomeCache::default() };
    }

    /// Whether the page is believed to have held other bytes at some time within the span.
    fn contradicts(&self, page: PageNo, (bytes, span): &(Bytes, Span)) -> bool {
        self.pages.get(&page).is_some_and(|entry| entry.contradicts(bytes, *span, self.until))
    }

    /// Whether a subscription belongs to the feed that is followed. One of a later term begins a new feed.
    fn follow(&mut self, subscribed: FeedCursor) -> bool {
        if self.cursor.is_none_or(|cursor| cursor.term < subscribed.term) {
            self.restart(subscribed);
        }
        self.cursor.is_some_and(|cursor| cursor.term == subscribed.term)
    }

    /// Where a page's new subscription stands in the feed, unless it has ended already or may have.
    fn follow_page(&mut self, page: PageNo, subscribed: FeedCursor) -> Option<u64> {
        let is_known = self.follow(subscribed) && subscribed.sequence >= self.recent_from;
        let mut missed =
            self.recent.iter().rev().take_while(|&&(sequence, _)| sequence >= subscribed.sequence);
        (is_known && missed.all(|&(_, changed)| changed != page)).then_some(subscribed.sequence)
    }

    /// Voids every subscription, and follows the feed from `cursor`.
    fn restart(&mut self, cursor: FeedCursor) {
        for (&page, entry) in &mut self.pages {
            if entry.unsubscribe(self.until) && !entry.is_hot() {
                self.stale.insert(page);
            }
        }
        if !planted(Bug::LinesOutliveFeed) {
            self.lines.clear();
        }
        self.cursor = Some(cursor);
        self.until = Time::ZERO;
        self.recent.clear();
        self.recent_from = cursor.sequence;
        self.lines_known_from = cursor.sequence;
    }

    /// None if the notice does not follow on from the cursor. If it lies ahead, the feed is followed afresh from there.
    fn unseen_changes<'a>(&mut self, notice: &'a Notice) -> Option<&'a [Change]> {
        let cursor = self.cursor?;
        let follows_on = cursor.term == notice.cursor.term && notice.since <= cursor.sequence;
        let Some(changed) = notice.changed.as_ref().filter(|_| follows_on) else {
            if notice.cursor > cursor {
                self.restart(notice.cursor);
            }
            return None;
        };
        Some(&changed[changed.partition_point(|change| change.sequence < cursor.sequence)..])
    }

    fn end_page_subscription(&mut self, change: &Change, notice: &Notice) {
        let page = change.lines.page;
        let held_until = change.held_until.time();
        let held_until = notice.until.at_most(held_until).or_planted(Bug::NoticePastCeiling, held_until);
        if self.recent.len() == MAX_RECENT_CHANGES
            && let Some((sequence, _)) = self.recent.pop_front()
        {
            self.recent_from = sequence + 1;
        }
        self.recent.push_back((change.sequence, page));
        if let Some(entry) = self.pages.get_mut(&page)
            && entry.subscribed_at.is_some_and(|since| since <= change.sequence)
            && entry.unsubscribe(held_until.time())
            && !entry.is_hot()
        {
            self.stale.insert(page);
        }
    }

    /// A departure has no time by which to tell a late copy, so none that was subscribed before it is taken in.
    fn note_departure(&mut self, change: &Change) {
        if !planted(Bug::LinesOutliveMove) {
            self.lines.invalidate(change.lines);
            self.lines_known_from = change.sequence + 1;
        }
    }

    fn insert(&mut self, page: PageNo, (bytes, span): (Bytes, Span), subscribed_at: Option<u64>, used: bool) {
        assert!(span.from <= span.until, "a cached page holds at some time");
        assert!(
            subscribed_at.is_none() || self.cursor.is_some(),
            "a subscription belongs to the feed that is followed"
        );
        let entry = self.pages.entry(page).or_insert_with(|| {
            self.ring.push_back(page);
            Entry::default()
        });
        self.versions -= entry.versions.len();
        let newest = entry.versions.len().checked_sub(1).map(|index| entry.span_of(index, self.until));
        match newest {
            Some(newest) if span.until < newest.from => {
                let place = entry.versions.partition_point(|(_, older)| older.from <= span.from);
                entry.versions.insert(place, (bytes, span));
            }
            // The bytes are the same, or the home's cache would have been dropped.
            Some(newest) if span.from <= newest.until => {
                *entry.newest_mut() =
                    Span { from: newest.from.min(span.from), until: newest.until.max(span.until) };
                entry.subscribed_at = entry.subscribed_at.max(subscribed_at);
            }
            _ => {
                entry.unsubscribe(self.until);
                let was_wasted = !entry.used.swap(used, Relaxed) && newest.is_some();
                entry.wasted = if was_wasted { entry.wasted.saturating_add(1) } else { 0 };
                entry.versions.push((bytes, span));
                entry.subscribed_at = subscribed_at;
            }
        }
        if entry.versions.len() > MAX_VERSIONS {
            entry.versions.remove(0);
        }
        self.versions += entry.versions.len();
        assert!(entry.is_consistent(self.until), "a cached page has one content at each time");
        if entry.subscribed_at.is_some() || entry.is_hot() {
            self.stale.remove(&page);
        } else {
            self.stale.insert(page);
        }
    }

    /// One step of the clock algorithm.
    fn evict_one(&mut self) {
        let page = self.ring.pop_front().expect("every version belongs to a page in the ring");
        if self.pages[&page].touched.swap(false, Relaxed) {
            self.ring.push_back(page);
        } else if let Some(entry) = self.pages.remove(&page) {
            self.versions -= entry.versions.len();
            self.stale.remove(&page);
        }
    }
}

impl Entry {
    fn newest(&self) -> Span {
        self.versions[self.versions.len() - 1].1
    }

    fn newest_mut(&mut self) -> &mut Span {
        &mut self.versions.last_mut().expect("an entry has a version").1
    }

    /// `noticed`: the time until which subscribed pages hold.
    fn span_of(&self, index: usize, noticed: Time) -> Span {
        let span = self.versions[index].1;
        let subscribed = self.subscribed_at.is_some() && index + 1 == self.versions.len();
        if subscribed { Span { until: span.until.max(noticed), ..span } } else { span }
    }

    fn contradicts(&self, bytes: &Bytes, span: Span, noticed: Time) -> bool {
        let mut versions = self.versions.iter().enumerate();
        versions.any(|(index, (held, _))| self.span_of(index, noticed).meets(span) && held != bytes)
    }

    fn is_consistent(&self, noticed: Time) -> bool {
        let agree = |one: usize, other: usize| {
            !self.span_of(one, noticed).meets(self.span_of(other, noticed))
                || self.versions[one].0 == self.versions[other].0
        };
        (1..self.versions.len()).all(|one| (0..one).all(|other| agree(one, other)))
    }

    fn version_at(&self, at: Time, noticed: Time) -> Option<(&Bytes, Span)> {
        let versions =
            (0..self.versions.len()).rev().map(|i| (&self.versions[i].0, self.span_of(i, noticed)));
        versions.into_iter().find(|(_, span)| span.from <= at && at <= span.until)
    }

    /// Returns whether it was subscribed.
    fn unsubscribe(&mut self, held_until: Time) -> bool {
        let subscribed = self.subscribed_at.take().is_some();
        if subscribed {
            let span = self.newest_mut();
            span.until = span.until.max(held_until);
        }
        subscribed
    }

    fn is_hot(&self) -> bool {
        self.wasted >= HOT_AFTER_WASTED && !self.used.load(Relaxed)
    }
}
