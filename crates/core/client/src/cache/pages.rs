//! One home's cached pages, which read-only tries use, and the cache's place in that home's feed.
//!
//! The newest version of a page may be subscribed at its home. Then it also holds up to the home's last notice, and one
//! notice extends all such pages at no cost per page. A page keeps a few older versions, for readers with older stamps.
//! A try takes a home's lock once for each page, and then keeps the bytes itself.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};

use bytes::Bytes;
use holdfast_planted::Bug;
use holdfast_wire::message::{Change, FeedCursor, Notice};
use holdfast_wire::space::PageNo;
use holdfast_wire::time::{Span, Time};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

const MAX_VERSIONS: usize = 3;
/// Feed entries kept, for a page whose bytes reach the cache after a notice that followed them.
const MAX_RECENT_CHANGES: usize = 1024;
/// A page counts as write-hot once this many versions in a row were fetched and never used again.
const HOT_AFTER_WASTED: u8 = 2;
/// One miss in this many fetches a write-hot page whole, to see whether it has cooled.
const HOT_RETRY_EVERY: u8 = 16;

#[derive(Debug, Default)]
pub struct HomeCache {
    /// The feed is applied up to here.
    pub cursor: Option<FeedCursor>,
    /// Every subscribed page holds until this time.
    pub until: Time,
    /// How often every subscription has been voided.
    pub restarts: u64,
    /// The feed's entries from `recent_from` on, each with its sequence.
    recent: VecDeque<(u64, PageNo)>,
    recent_from: u64,
    pages: FxHashMap<PageNo, Entry>,
    /// Every page once, in the order in which eviction looks at them.
    ring: VecDeque<PageNo>,
    /// Pages that were useful and have changed: worth fetching again before anyone misses them.
    pub stale: BTreeSet<PageNo>,
    /// Of all pages together.
    pub versions: usize,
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

pub enum Lookup {
    Hit(Bytes),
    /// Subscribed, but the home's last notice is too old to tell.
    Behind,
    Miss,
    /// A miss on a page that changes faster than it is read.
    Hot,
}

impl HomeCache {
    /// Forgets everything, the feed too.
    pub fn reset(&mut self) {
        *self = HomeCache { restarts: self.restarts + 1, ..HomeCache::default() };
    }

    pub fn show(&self, mut look: impl FnMut(PageNo, &Bytes, Span)) {
        for (&page, entry) in &self.pages {
            (0..entry.versions.len())
                .for_each(|i| look(page, &entry.versions[i].0, entry.span_of(i, self.until)));
        }
    }

    /// The stale pages that are not known as of `at`.
    pub fn unknown_at(&self, at: Time) -> impl Iterator<Item = PageNo> {
        self.stale.iter().copied().filter(move |page| self.pages[page].version_at(at, self.until).is_none())
    }

    /// The span of the version that holds `at`, and how far its home had vouched for the newest when it sent it.
    #[cfg(test)]
    pub fn spans(&self, page: PageNo, at: Time) -> (Span, Time) {
        let entry = &self.pages[&page];
        (entry.version_at(at, self.until).expect("it was a hit").1, entry.newest().until)
    }

    /// The page as of `at`.
    pub fn look_up(&self, page: PageNo, at: Time) -> Lookup {
        let Some(entry) = self.pages.get(&page) else { return Lookup::Miss };
        entry.touched.store(true, Relaxed);
        if let Some((bytes, _)) = entry.version_at(at, self.until) {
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

    /// The page's newest version, if it is subscribed.
    pub fn current(&self, page: PageNo) -> Option<(&Bytes, Span)> {
        let entry = self.pages.get(&page).filter(|entry| entry.subscribed_at.is_some())?;
        entry.touched.store(true, Relaxed);
        entry.used.store(true, Relaxed);
        let newest = entry.versions.len() - 1;
        Some((&entry.versions[newest].0, entry.span_of(newest, self.until)))
    }

    /// Whether the page is known as of `at`, or may be after a notice.
    pub fn may_hold(&self, page: PageNo, at: Time) -> bool {
        self.pages.get(&page).is_some_and(|entry| entry.version_at(at, Time::MAX).is_some())
    }

    /// Whether the page is believed to have held other bytes at some time within the span.
    pub fn contradicts(&self, page: PageNo, (bytes, span): &(Bytes, Span)) -> bool {
        self.pages.get(&page).is_some_and(|entry| entry.contradicts(bytes, *span, self.until))
    }

    /// Whether a subscription belongs to the feed that is followed. One of a later term begins a new feed.
    pub fn follow(&mut self, subscribed: FeedCursor) -> bool {
        if self.cursor.is_none_or(|cursor| cursor.term < subscribed.term) {
            self.restart(subscribed);
        }
        self.cursor.is_some_and(|cursor| cursor.term == subscribed.term)
    }

    /// Where a page's new subscription stands in the feed, unless it has ended already or may have.
    pub fn follow_page(&mut self, page: PageNo, subscribed: FeedCursor) -> Option<u64> {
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
        self.cursor = Some(cursor);
        self.until = Time::ZERO;
        self.recent.clear();
        self.recent_from = cursor.sequence;
        self.restarts += 1;
    }

    /// None if the notice does not follow on from the cursor. If it lies ahead, the feed is followed afresh from there.
    pub fn unseen_changes<'a>(&mut self, notice: &'a Notice) -> Option<&'a [Change]> {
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

    pub fn end_page_subscription(&mut self, change: &Change, notice: &Notice) {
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

    pub fn insert(
        &mut self,
        page: PageNo,
        (bytes, span): (Bytes, Span),
        subscribed_at: Option<u64>,
        used: bool,
    ) {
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
    pub fn evict_one(&mut self) {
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
