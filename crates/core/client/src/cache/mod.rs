//! The cache that a process's threads share.
//!
//! All that it holds carries the span over which it is known to hold, so the cache is never wrong, only out of date.
//! Read-only tries keep whole [`pages`] in it, and writing tries keep [`lines`]. Both follow the same feeds, and share one
//! bound. [`policy`] learns which lines are worth keeping, and [`freshness`] says when a notice is recent enough to bet a
//! try on.
//!
//! Times mean nothing outside their [timeline](TimelineId), so each timeline has a cache of its own, and a try keeps the one that
//! it began with.
//!
//! The cache is only as right as the homes' answers, and it keeps them for good. So that one wrong answer cannot last, it
//! compares any two versions whose spans meet. If they differ, it drops all that it has from that home.

mod freshness;
mod lines;
mod pages;
mod policy;
mod shard;
#[cfg(test)]
mod tests;
mod whereabouts;

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, RwLock, RwLockReadGuard, Weak};

use bytes::Bytes;
use crossbeam_utils::CachePadded;
use holdfast_wire::identity::TimelineId;
use holdfast_wire::ids::{Epoch, HomeId};
use holdfast_wire::message::{FeedCursor, LinesAhead, Notice, Subscriber};
use holdfast_wire::space::{Border, Lines, PAGE_BYTES, PageNo, RUN_BYTES};
use holdfast_wire::time::{Span, Time};
use holdfast_wire::voucher::{Vouched, Voucher};

pub(crate) use self::freshness::Freshness;
use self::lines::LineCache;
pub(crate) use self::lines::{LineLookup, Subscribed};
use self::pages::HomeCache;
pub(crate) use self::pages::Lookup;
use self::shard::Origin;
use crate::attached_history::AttachedHistory;
use crate::leaps::Leaps;
use crate::recent::RecentMoment;

/// A process's cache of pages and lines, which all its coordinators and tries share.
#[derive(Debug)]
pub struct Cache {
    /// A home's lock is taken before that of any of its lines.
    homes: Box<[RwLock<HomeCache>]>,
    pub(super) lines: LineCache,
    capacity_bytes: usize,
    /// How many versions of pages all homes have.
    versions: AtomicUsize,
    /// The home whose pages eviction looks at next.
    hand: AtomicUsize,
    /// Set when the first coordinator joins, which is before any try reads.
    subscriber: OnceLock<Subscriber>,
    /// Whose pages these are. It is here because the cache is what all of a program's coordinators share.
    pub(super) history: Arc<AttachedHistory>,
    pub(super) timeline: TimelineId,
    /// The caches that the program has had for other timelines since this one. Only its first cache has any.
    later: Mutex<Vec<Weak<Cache>>>,
    pub(super) recent: RecentMoment,
    /// The count of the latest stamp that any of them, or any of their tries, has met.
    stamps_seen: CachePadded<AtomicU64>,
    pub(super) leaps: Leaps,
    /// The latest [`Vouched`] that any of them has been given.
    vouched: CachePadded<AtomicU64>,
    /// Likewise here because a program says that once, whichever coordinator finds it.
    has_reported_overload: AtomicBool,
}

/// Spreads pages evenly, and keeps a page's lines side by side.
#[inline]
fn line_hash(page: PageNo, line: usize) -> usize {
    (page.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize + line
}

impl Cache {
    /// An empty cache, for a cluster with so many homes.
    pub fn new(homes: u32, border: Border, capacity_bytes: usize) -> Cache {
        Cache {
            homes: (0..homes).map(|_| RwLock::default()).collect(),
            lines: LineCache::new(homes as usize, border, capacity_bytes),
            capacity_bytes,
            versions: AtomicUsize::new(0),
            hand: AtomicUsize::new(0),
            subscriber: OnceLock::new(),
            history: Arc::default(),
            timeline: TimelineId::NONE,
            later: Mutex::default(),
            recent: RecentMoment::default(),
            stamps_seen: CachePadded::default(),
            leaps: Leaps::default(),
            vouched: CachePadded::default(),
            has_reported_overload: AtomicBool::new(false),
        }
    }

    /// The cache that the program's coordinators share in this timeline. Call on the one that they were given.
    pub(super) fn for_timeline(self: &Arc<Cache>, timeline: TimelineId) -> Arc<Cache> {
        let mut later = self.later.lock().unwrap_or_else(PoisonError::into_inner);
        later.retain(|cache| cache.strong_count() > 0);
        if let Some(cache) = later.iter().filter_map(Weak::upgrade).find(|it| it.timeline == timeline) {
            return cache;
        }
        let empty = Cache::new(self.homes.len() as u32, self.border(), self.capacity_bytes);
        let cache = Arc::new(Cache { history: self.history.clone(), timeline, ..empty });
        later.push(Arc::downgrade(&cache));
        cache
    }

    pub(super) fn note_seen(&self, time: Time) {
        self.leaps.note_seen(time);
        if time.stamp_count() > self.stamps_seen.load(Acquire) {
            self.stamps_seen.fetch_max(time.stamp_count(), Release);
        }
    }

    pub(super) fn latest_stamp_seen(&self) -> Time {
        Time::of_stamp(self.stamps_seen.load(Acquire))
    }

    pub(super) fn border(&self) -> Border {
        self.lines.policy.border
    }

    pub(super) fn has_reported_overload(&self) -> bool {
        self.has_reported_overload.load(Relaxed)
    }

    /// So many sections have long been waiting for the line at this offset.
    pub(super) fn report_overload(&self, offset: u64, waiting: usize) {
        if !self.has_reported_overload.swap(true, Relaxed) {
            tracing::warn!(
                "the line at {} limits this program: {waiting} of its sections wait for it, and a line serves one commit at a time. \
                 Change it by an add or a declared call, or spread its data over more lines",
                crate::slow_log::Place(offset, self.border())
            );
        }
    }

    pub(super) fn is_enabled(&self) -> bool {
        self.capacity_bytes > 0
    }

    #[inline]
    pub(super) fn voucher_for(&self, time: Time) -> Voucher {
        Vouched(self.vouched.load(Acquire)).voucher_for(time).within(self.timeline)
    }

    /// No span that it holds reaches a later stamp.
    pub(super) fn latest_vouched(&self) -> Time {
        Vouched(self.vouched.load(Acquire)).stamp().unwrap_or(Time::ZERO)
    }

    /// Call before the time is used. What has changed in memory gives way to any other.
    #[inline]
    pub(super) fn keep_voucher(&self, time: Time, voucher: Voucher) {
        if let Some(Vouched(new)) = voucher.without(self.timeline).beside(time).filter(|_| time != Time::ZERO)
        {
            let replaces = |kept| (new > kept || !Vouched(kept).is_intact()).then_some(new);
            _ = self.vouched.fetch_update(Release, Acquire, replaces);
        }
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

    /// The home's lines follow whatever this does to its feed.
    fn change_home<T>(&self, home: HomeId, change: impl FnOnce(&mut HomeCache) -> T) -> T {
        let mut cached = self.homes[home as usize].write().unwrap_or_else(PoisonError::into_inner);
        let versions = cached.versions;
        let restarts = cached.restarts;
        let result = change(&mut cached);
        if cached.restarts != restarts {
            self.lines.restart(home, cached.cursor);
        }
        self.versions.fetch_add(cached.versions.wrapping_sub(versions), Relaxed);
        result
    }

    /// There is no telling which of two answers that differ is wrong, or what else came with it.
    fn distrust(&self, home: HomeId, page: PageNo) {
        tracing::error!(
            home,
            page,
            "two answers of a home contradict each other; dropping all that is cached of it"
        );
        self.change_home(home, HomeCache::reset);
    }

    pub(super) fn clear(&self) {
        (0..self.homes.len() as HomeId).for_each(|home| self.change_home(home, HomeCache::reset));
    }

    /// Shows every version of a page with the span that the cache believes, for the simulator's oracle.
    pub fn show(&self, mut look: impl FnMut(PageNo, &Bytes, Span)) {
        (0..self.homes.len() as HomeId).for_each(|home| self.of_home(home).show(&mut look));
    }

    /// Likewise for one home's lines, unless nothing has changed since the `revision` that was last shown.
    pub fn show_lines(&self, home: HomeId, revision: &mut u64, look: impl FnMut(Lines, &[u8], Span)) {
        self.lines.show(home, revision, look);
    }
}

/// The bound.
impl Cache {
    fn page_bytes(&self) -> usize {
        self.versions.load(Relaxed) * PAGE_BYTES
    }

    fn held_bytes(&self) -> usize {
        self.page_bytes() + self.lines.held_bytes()
    }

    /// Whether so many more bytes would fit.
    pub(super) fn has_room(&self, len: usize) -> bool {
        self.held_bytes() + len <= self.capacity_bytes
    }

    /// Runs that nobody has asked for never push anything out.
    pub(super) fn has_room_to_warm(&self) -> bool {
        !self.lines.is_full.load(Relaxed) && self.has_room(self.capacity_bytes / 32 + RUN_BYTES as usize)
    }

    /// A try has missed in this page. Returns whether to fetch all of its run.
    pub(super) fn is_worth_warming(&self, page: PageNo) -> bool {
        self.has_room_to_warm() && self.lines.policy.note_miss(page)
    }

    /// Pages and lines each give way while they have the larger part, and a home's pages while it has its share or more.
    fn shrink(&self) {
        let was_full = self.lines.is_full.load(Relaxed);
        let is_full =
            self.held_bytes() > if was_full { self.capacity_bytes / 4 * 3 } else { self.capacity_bytes };
        if is_full != was_full {
            self.lines.is_full.store(is_full, Relaxed);
        }
        while self.held_bytes() > self.capacity_bytes {
            if self.lines.held_bytes() > self.page_bytes() {
                self.lines.evict_some();
                continue;
            }
            let share = self.versions.load(Relaxed) / self.homes.len();
            self.change_home((self.hand.fetch_add(1, Relaxed) % self.homes.len()) as HomeId, |cached| {
                if cached.versions >= share.max(1) {
                    cached.evict_one();
                }
            });
        }
    }
}

/// Pages.
impl Cache {
    /// The page as of `at`.
    pub(super) fn look_up(&self, home: HomeId, page: PageNo, at: Time) -> Lookup {
        self.of_home(home).look_up(page, at)
    }

    /// Whether the page is known as of `at`, or may be after a notice.
    pub(super) fn may_hold(&self, home: HomeId, page: PageNo, at: Time) -> bool {
        self.of_home(home).may_hold(page, at)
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
            let before = found.len();
            found.extend(self.of_home(home).unknown_at(at).take(limit - before));
            // A page that has moved is fetched into another home's cache, so it would stay stale on this one for ever.
            for page in found.extract_if(before.., |page| home_of(*page) != home) {
                self.change_home(home, |cached| cached.stale.remove(&page));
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
        let is_contradicted = self.change_home(home, |cached| {
            if cached.contradicts(page, &version) {
                return true;
            }
            let subscribed_at = cursor.and_then(|cursor| cached.follow_page(page, cursor));
            cached.insert(page, version, subscribed_at, used);
            false
        });
        if is_contradicted {
            self.distrust(home, page);
        }
        self.shrink();
    }
}

/// Lines.
impl Cache {
    /// Appends the lines to `into`, if the home's last notice `is_fresh` and they hold at `at_least` or later. They may
    /// come from a page that a read-only try has fetched.
    #[inline]
    pub(super) fn look_up_lines(
        &self,
        home: HomeId,
        lines: Lines,
        is_fresh: bool,
        at_least: Time,
        into: &mut Vec<u8>,
    ) -> LineLookup {
        let found = self.lines.look_up(home, lines, is_fresh, at_least, into);
        if !matches!(found, LineLookup::Miss) || self.versions.load(Relaxed) == 0 {
            return found;
        }
        let cached = self.of_home(home);
        let Some((page, span)) = cached.current(lines.page) else { return LineLookup::Miss };
        self.lines.note_use(home);
        if !is_fresh || span.until < at_least {
            return LineLookup::Behind;
        }
        lines.extents().for_each(|extent| into.extend_from_slice(&page[extent.bytes()]));
        LineLookup::Hit(span)
    }

    /// Whether a look-up could succeed, given a notice.
    pub(super) fn has_lines(&self, home: HomeId, lines: Lines) -> bool {
        let policy = &self.lines.policy;
        let look_up = || self.look_up_lines(home, lines, false, Time::MAX, &mut Vec::new());
        policy.may_have(lines.page) && policy.hot_lines(lines) == 0 && !matches!(look_up(), LineLookup::Miss)
    }

    /// Adds lines that a try has read or written.
    pub(super) fn insert_lines(&self, home: HomeId, subscribed: Subscribed) {
        self.insert_lines_from(home, subscribed, Origin::Wanted);
    }

    pub(super) fn insert_ahead(&self, home: HomeId, ahead: &LinesAhead) {
        for (lines, bytes, span) in ahead.lines.each() {
            self.insert_lines_from(
                home,
                Subscribed { lines, bytes, span, cursor: ahead.cursor },
                Origin::Ahead,
            );
        }
    }

    fn insert_lines_from(&self, home: HomeId, it: Subscribed, origin: Origin) {
        if self.lines.known_from(home, it.lines.page).is_none_or(|known| known.term < it.cursor.term) {
            self.change_home(home, |cached| cached.follow(it.cursor));
        }
        if self.lines.insert(home, it, origin).is_err() {
            self.distrust(home, it.lines.page);
        }
        self.shrink();
    }
}

/// Notices.
impl Cache {
    /// The cursor to ask the home's changes from.
    pub(super) fn cursor(&self, home: HomeId) -> Option<FeedCursor> {
        self.of_home(home).cursor
    }

    /// Likewise, if its pages need a notice to reach `at`.
    pub(super) fn cursor_if_behind(&self, home: HomeId, at: Time) -> Option<FeedCursor> {
        let cached = self.of_home(home);
        cached.cursor.filter(|_| cached.until < at && cached.versions > 0)
    }

    /// Returns the lines that tries had been using, and that have changed. Notices may come twice or out of order,
    /// since each of a process's coordinators asks for its own.
    pub(super) fn apply(&self, home: HomeId, notice: &Notice) -> Vec<Lines> {
        let mut missed = Vec::new();
        self.change_home(home, |cached| {
            let Some(changes) = cached.unseen_changes(notice) else { return };
            for change in changes {
                cached.end_page_subscription(change, notice);
                if self.lines.policy.may_have(change.lines.page) {
                    let mask = self.lines.note_change(home, notice.cursor.term, change);
                    missed.extend((mask != 0).then_some(Lines { mask, ..change.lines }));
                }
            }
            cached.cursor = cached.cursor.max(Some(notice.cursor));
            cached.until = cached.until.max(notice.until.time());
            self.lines.extend(home, cached.until);
        });
        missed
    }
}
