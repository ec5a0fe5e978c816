//! The cache's lines, which writing tries use.
//!
//! Hundreds of threads look lines up at once, and any of them may be descheduled while it has a lock. So each home's
//! lines are spread over [`Shard`]s. A notice goes to the shards that it concerns first, and only then raises the
//! home's time, which a look-up reads under its shard's lock. So no line is seen with a time that it has not lived to.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{PoisonError, RwLock, RwLockReadGuard};

use crossbeam_utils::CachePadded;
use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{HomeId, Term};
use holdfast_wire::message::{Change, FeedCursor};
use holdfast_wire::space::{Border, LineMask, Lines, PageNo};
use holdfast_wire::time::{Span, Time};

use super::line_hash;
use super::policy::Policy;
use super::shard::{Contradiction, Origin, Shard};
use super::whereabouts::Whereabouts;

const BYTES_PER_SHARD: usize = 256 << 10;
const MAX_SHARDS: usize = 1024;
/// How far a miss in a full cache may reach to either side, in lines.
const NEIGHBOURS: u32 = 2;

#[derive(Debug)]
pub struct LineCache {
    /// One home's after another's.
    shards: Box<[CachePadded<RwLock<Shard>>]>,
    shards_per_home: usize,
    /// How many entries each shard's table of the latest writes has.
    write_table_len: usize,
    homes: Box<[CachePadded<Home>]>,
    held_bytes: CachePadded<AtomicUsize>,
    /// Whole pages of the heap's books are fetched only while the lines take less than this.
    room_for_books: usize,
    /// The shard that eviction looks at next.
    hand: AtomicUsize,
    /// Something has had to be evicted, and not much room has come free since.
    pub is_full: AtomicBool,
    pub policy: Policy,
    pub whereabouts: Whereabouts,
}

#[derive(Debug, Default)]
struct Home {
    /// The time of the last notice.
    noticed: AtomicU64,
    /// Writing tries have had lines of it from the cache, or put some in.
    is_in_use: AtomicBool,
}

pub enum LineLookup {
    Hit(Span),
    /// The lines are there, but the home's last notice is too old to use them.
    Behind,
    Miss,
}

/// Lines as a home has subscribed them.
#[derive(Clone, Copy)]
pub struct Subscribed<'a> {
    pub lines: Lines,
    pub bytes: &'a [u8],
    pub span: Span,
    /// The subscription began here or later.
    pub cursor: FeedCursor,
}

impl LineCache {
    pub fn new(homes: usize, border: Border, capacity_bytes: usize) -> LineCache {
        let shards_per_home = ((capacity_bytes / BYTES_PER_SHARD).min(MAX_SHARDS) / homes).max(1);
        let shards = homes * shards_per_home;
        LineCache {
            shards: (0..shards).map(|_| CachePadded::default()).collect(),
            shards_per_home,
            write_table_len: ((capacity_bytes / shards) >> 10).clamp(256, 1 << 14),
            homes: (0..homes).map(|_| CachePadded::default()).collect(),
            held_bytes: CachePadded::default(),
            room_for_books: capacity_bytes / 2,
            hand: AtomicUsize::new(0),
            whereabouts: Whereabouts::new(capacity_bytes),
            is_full: AtomicBool::new(false),
            policy: Policy::new(border, capacity_bytes),
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    pub fn is_in_use(&self, home: HomeId) -> bool {
        self.homes[home as usize].is_in_use.load(Relaxed)
    }

    pub(super) fn note_use(&self, home: HomeId) {
        if !self.is_in_use(home) {
            self.homes[home as usize].is_in_use.store(true, Relaxed);
        }
    }

    #[inline]
    pub fn noticed(&self, home: HomeId) -> Time {
        Time(self.homes[home as usize].noticed.load(Acquire))
    }

    #[inline]
    fn shard_of(&self, home: HomeId, page: PageNo) -> usize {
        // The low bits choose places in the shard's own tables.
        home as usize * self.shards_per_home + (line_hash(page, 0) >> 12) % self.shards_per_home
    }

    fn shards_of(&self, home: HomeId) -> std::ops::Range<usize> {
        home as usize * self.shards_per_home..(home as usize + 1) * self.shards_per_home
    }

    #[inline]
    fn read(&self, shard: usize) -> RwLockReadGuard<'_, Shard> {
        self.shards[shard].read().unwrap_or_else(PoisonError::into_inner)
    }

    fn change<T>(&self, shard: usize, change: impl FnOnce(&mut Shard) -> T) -> T {
        let mut shard = self.shards[shard].write().unwrap_or_else(PoisonError::into_inner);
        let before = shard.held_bytes();
        shard.revision += 1;
        let result = change(&mut shard);
        if shard.held_bytes() != before {
            self.held_bytes.fetch_add(shard.held_bytes().wrapping_sub(before), Relaxed);
        }
        result
    }

    /// Shows the home's lines, unless nothing has changed since the `revision` that was last shown.
    pub fn show(&self, home: HomeId, revision: &mut u64, mut look: impl FnMut(Lines, &[u8], Span)) {
        let changes: u64 = self.shards_of(home).map(|shard| self.read(shard).revision).sum();
        let now = changes.wrapping_add(self.noticed(home).0);
        if std::mem::replace(revision, now) != now {
            self.shards_of(home).for_each(|shard| self.read(shard).show(self.noticed(home), &mut look));
        }
    }
}

/// What tries do.
impl LineCache {
    /// Appends the lines to `into`, if the home's last notice `is_fresh` and they hold at `at_least` or later.
    #[inline]
    pub(super) fn look_up(
        &self,
        home: HomeId,
        lines: Lines,
        is_fresh: bool,
        at_least: Time,
        into: &mut Vec<u8>,
    ) -> LineLookup {
        let shard = self.read(self.shard_of(home, lines.page));
        let mut is_there = false;
        let accept = |span: Span| {
            is_there = true;
            is_fresh && span.from.max(at_least) <= span.until
        };
        match shard.copy(lines, self.noticed(home), accept, into, &self.whereabouts) {
            Some((span, were_ahead)) => {
                self.policy.note_fetched_ahead(lines, were_ahead);
                LineLookup::Hit(span)
            }
            None if is_there => LineLookup::Behind,
            None => LineLookup::Miss,
        }
    }

    /// Until when the lines are known to hold what they held at `time`.
    pub fn holds_until(&self, home: HomeId, lines: Lines, time: Time) -> Option<Time> {
        if !self.policy.may_have(lines.page) {
            return None;
        }
        let shard = self.read(self.shard_of(home, lines.page));
        let span = shard.span_of(lines, self.noticed(home))?;
        (span.from <= time || planted(Bug::MovesUpOnNewerLine)).then_some(span.until)
    }

    /// What to fetch along with lines that were missed.
    ///
    /// The page's lines that have changed, since they were cached for a reason. While there is room, all of a page of the heap's
    /// books that has been missed twice, since those are not warmed by runs. Otherwise the nearest lines, as long as those are then read often enough.
    pub fn worth_fetching_ahead(&self, home: HomeId, missed: Lines) -> LineMask {
        let had = self.read(self.shard_of(home, missed.page)).holdings(missed.page);
        let absent = !(had.valid | had.changed | missed.mask);
        let near = (1..=NEIGHBOURS).fold(0, |near, by| near | missed.mask << by | missed.mask >> by) & absent;
        let keeps_books = self.policy.is_of_books(missed)
            && !self.is_full.load(Relaxed)
            && self.held_bytes() < self.room_for_books;
        let new = if keeps_books && had.valid & !missed.mask != 0 {
            absent
        } else if near != 0 && self.policy.may_fetch_ahead(Lines { mask: near, ..missed }) {
            near
        } else {
            0
        };
        let mask = new | had.changed & !missed.mask;
        mask & !self.policy.hot_lines(Lines { mask, ..missed })
    }

    /// Those of the lines that are neither here nor write-hot.
    pub fn lacking(&self, home: HomeId, lines: Lines) -> LineMask {
        let valid = self.read(self.shard_of(home, lines.page)).holdings(lines.page).valid;
        lines.mask & !valid & !self.policy.hot_lines(lines)
    }

    /// Those of the lines that were never here, or have been evicted.
    pub fn absent(&self, home: HomeId, lines: Lines) -> LineMask {
        let had = self.read(self.shard_of(home, lines.page)).holdings(lines.page);
        lines.mask & !(had.valid | had.changed)
    }

    /// Those of the lines that have changed since they were cached, and are not write-hot.
    pub fn worth_fetching_again(&self, home: HomeId, lines: Lines) -> LineMask {
        let changed = self.read(self.shard_of(home, lines.page)).holdings(lines.page).changed;
        lines.mask & changed & !self.policy.hot_lines(lines)
    }

    /// See [`Shard::known_from`].
    pub fn known_from(&self, home: HomeId, page: PageNo) -> Option<FeedCursor> {
        self.read(self.shard_of(home, page)).known_from()
    }

    pub(super) fn insert(&self, home: HomeId, it: Subscribed, origin: Origin) -> Result<(), Contradiction> {
        self.note_use(home);
        self.change(self.shard_of(home, it.lines.page), |shard| match shard.has_followed(it.cursor) {
            true => shard.insert(it.lines, it.bytes, it.span, origin, self.noticed(home)),
            false => Ok(()),
        })
    }

    /// Sections contend for one of these lines, so they have changed or are about to.
    pub fn note_loss(&self, home: HomeId, lines: Lines) {
        if self.policy.may_have(lines.page) {
            self.policy.note_loss(lines);
            self.change(self.shard_of(home, lines.page), |shard| shard.invalidate(lines));
        }
    }

    /// One step of the clock algorithm, in the next shard, if that has its share or more.
    pub(super) fn evict_some(&self) {
        let share = self.held_bytes() / self.shards.len();
        self.change(self.hand.fetch_add(1, Relaxed) % self.shards.len(), |shard| {
            if shard.held_bytes() >= share.max(1) {
                shard.evict_some();
            }
        });
    }
}

/// What a home's feed does. The caller has the lock on the home's cursor, so these come one at a time and in order.
impl LineCache {
    /// Returns the lines that tries had been using, and that this drops.
    pub(super) fn note_change(&self, home: HomeId, term: Term, change: &Change) -> LineMask {
        let lines = change.lines;
        let shard = self.shard_of(home, lines.page);
        let Some(proposal) = change.proposal else {
            let cursor = FeedCursor { term, sequence: change.sequence + 1 };
            self.change(shard, |shard| shard.note_departure(lines.page, cursor));
            return 0;
        };
        let (dropped, used) =
            self.change(shard, |shard| shard.note_write(lines, proposal, self.write_table_len));
        self.policy.note_change(Lines { mask: dropped, ..lines });
        used
    }

    /// Call after the notice's changes.
    pub(super) fn extend(&self, home: HomeId, until: Time) {
        self.homes[home as usize].noticed.store(until.0, Release);
    }

    pub(super) fn restart(&self, home: HomeId, cursor: Option<FeedCursor>) {
        self.extend(home, Time::ZERO);
        for shard in self.shards_of(home) {
            self.change(shard, |shard| shard.restart(cursor));
        }
    }
}
