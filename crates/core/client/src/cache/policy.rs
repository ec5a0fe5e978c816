//! What is worth caching. All of this is learnt as the program runs, and none of it bears on whether a line is right.
//!
//! A cached line pays by saving a round trip. It costs memory, a place in its home's feed and, if it is stale when it is
//! read, a whole try. So a line that keeps changing is left alone for a while, and a process whose lines are never read
//! again stops subscribing, but for a sample.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI64, AtomicU16, AtomicU32, AtomicU64};

use holdfast_wire::space::{Border, LineMask, Lines, PAGES_PER_RUN, PageNo, RUN_BYTES, each_line};

use super::line_hash;

/// A line is write-hot from this much heat on. Each read of it takes away one.
const HOT: u8 = 8;
/// A line that has become hot gets this much more, so that it is not tried again at once.
const HEAT_ON_IGNITION: u8 = 16;
/// For a change that another process made.
const HEAT_OF_CHANGE: u8 = 2;
/// For a try that lost on the line.
const HEAT_OF_LOSS: u8 = 4;
/// A round trip that is saved pays for subscribing so many reads.
const READS_PER_SAVED_TRIP: i64 = 8;
/// So many lines that are kept from a commit cost as much as one read.
const LINES_PER_READ: u32 = 4;
/// A process that is out of credit still subscribes one read in so many, to see whether things have changed.
const SAMPLE: i64 = 64;
/// A line that was fetched ahead and then wanted pays for so many more.
const LINES_PER_LINE_AHEAD: i64 = 4;
/// The most credit that can be saved up, in reads or in lines.
const MAX_CREDIT: i64 = 4096;
const TRIES_AVERAGED: u64 = 8;
/// Those of 64 GiB. A cache's bound may be far more than the machine has.
const MAX_RUNS_COUNTED: usize = 1 << 20;

#[derive(Debug)]
pub struct Policy {
    pub border: Border,
    /// By a hash of the line: a [`Heat`]'s tag, and then its value.
    heat: Box<[AtomicU16]>,
    /// A Bloom filter of the pages of which a line was ever asked for. Others cost no lock.
    pages: Box<[AtomicU64]>,
    /// By the run's number: a tag, and in the two lowest bits how many more misses it takes. There is an entry for each run that the cache can hold.
    /// So the runs of data that is far larger push each other out, and are seldom wanted whole.
    missed_runs: Box<[AtomicU32]>,
    subscribing: Account,
    /// A moving average of the round trips that the cache has saved a try, times [`TRIES_AVERAGED`].
    saved_trips: AtomicU64,
    /// For the programs' data, and for the heap's books.
    fetching_ahead: [Account; 2],
}

/// One line's heat. Lines that share an entry differ in their tags, or the changes to millions of lines would add up to make some hot.
struct Heat<'a> {
    entry: &'a AtomicU16,
    tag: u8,
}

impl Heat<'_> {
    #[inline]
    fn get(&self) -> u8 {
        let [tag, heat] = self.entry.load(Relaxed).to_be_bytes();
        if tag == self.tag { heat } else { 0 }
    }

    fn set(&self, heat: u8) {
        self.entry.store(u16::from_be_bytes([self.tag, heat]), Relaxed);
    }

    /// A warmer line keeps the entry, and cools by as much.
    fn raise(&self, by: u8) {
        let [tag, heat] = self.entry.load(Relaxed).to_be_bytes();
        if tag != self.tag && heat > by {
            return Heat { tag, ..*self }.set(heat - by);
        }
        let before = self.get();
        let ignites = before < HOT && before + by >= HOT;
        self.set(before.saturating_add(if ignites { by + HEAT_ON_IGNITION } else { by }));
    }
}

/// Credit for doing something on speculation, in parts of 1/[`SAMPLE`].
#[derive(Debug)]
struct Account(AtomicI64);

impl Account {
    fn new() -> Account {
        Account(AtomicI64::new(MAX_CREDIT * SAMPLE))
    }

    fn earn(&self, amount: i64) {
        if amount > 0 && self.0.load(Relaxed) < MAX_CREDIT * SAMPLE {
            self.0.fetch_add(amount.min(MAX_CREDIT) * SAMPLE, Relaxed);
        }
    }

    fn has_credit(&self) -> bool {
        self.0.load(Relaxed) > 0
    }

    /// Each refusal earns a little.
    fn spend(&self, amount: i64) -> bool {
        let has_credit = self.has_credit();
        self.0.fetch_add(if has_credit { -amount * SAMPLE } else { amount }, Relaxed);
        has_credit
    }
}

impl Policy {
    /// The tables take under a hundredth of a large cache.
    pub fn new(border: Border, capacity_bytes: usize) -> Policy {
        let len = (capacity_bytes >> 10).clamp(1 << 10, 1 << 18).next_power_of_two();
        let runs = (capacity_bytes / RUN_BYTES as usize).min(MAX_RUNS_COUNTED);
        Policy {
            border,
            heat: (0..len).map(|_| AtomicU16::new(0)).collect(),
            pages: (0..len / 64).map(|_| AtomicU64::new(0)).collect(),
            missed_runs: (0..=runs).map(|_| AtomicU32::new(0)).collect(),
            subscribing: Account::new(),
            saved_trips: AtomicU64::new(0),
            fetching_ahead: [Account::new(), Account::new()],
        }
    }

    #[inline]
    fn bit_of(&self, page: PageNo) -> (&AtomicU64, u64) {
        let hash = line_hash(page, 0);
        (&self.pages[(hash / 64) & (self.pages.len() - 1)], 1 << (hash % 64))
    }

    /// Call before asking a home for lines of the page, so that a commit which comes before the answer sees it.
    pub fn expect(&self, page: PageNo) {
        if !self.may_have(page) {
            let (word, bit) = self.bit_of(page);
            word.fetch_or(bit, SeqCst);
        }
    }

    #[inline]
    pub fn may_have(&self, page: PageNo) -> bool {
        let (word, bit) = self.bit_of(page);
        word.load(SeqCst) & bit != 0
    }

    #[inline]
    fn heat_of(&self, page: PageNo, line: usize) -> Heat<'_> {
        let tag = (page.wrapping_mul(0xd6e8_feb8_6659_fd93) >> 56) as u8;
        Heat { entry: &self.heat[line_hash(page, line) & (self.heat.len() - 1)], tag }
    }

    pub fn hot_lines(&self, Lines { page, mask }: Lines) -> LineMask {
        let hot = each_line(mask).filter(|&line| self.heat_of(page, line).get() >= HOT);
        hot.fold(0, |mask, line| mask | 1 << line)
    }

    /// A try wants the lines. Returns whether any of them is write-hot.
    #[inline]
    pub fn note_read(&self, lines: Lines) -> bool {
        self.cool(lines, 1) >= HOT
    }

    pub fn note_change(&self, lines: Lines) {
        self.warm(lines, HEAT_OF_CHANGE);
    }

    /// The change was this process's own after all, and the cache has the new bytes.
    pub fn forgive_change(&self, lines: Lines) {
        self.cool(lines, HEAT_OF_CHANGE);
    }

    pub fn note_loss(&self, lines: Lines) {
        self.warm(lines, HEAT_OF_LOSS);
    }

    /// Returns the highest heat before. Updates that race may be lost.
    #[inline]
    fn cool(&self, lines: Lines, by: u8) -> u8 {
        let cool = |heat: Heat| {
            let before = heat.get();
            if before > 0 {
                heat.set(before.saturating_sub(by));
            }
            before
        };
        each_line(lines.mask).map(|line| cool(self.heat_of(lines.page, line))).max().unwrap_or(0)
    }

    fn warm(&self, lines: Lines, by: u8) {
        for heat in each_line(lines.mask).map(|line| self.heat_of(lines.page, line)) {
            heat.raise(by);
        }
    }

    /// Returns whether the page's run is now wanted whole, as it is at its second miss, or its third if it has pushed another out.
    /// The library's own pages never are. Updates that race may be lost.
    pub fn note_miss(&self, page: PageNo) -> bool {
        if self.is_of_books(Lines { page, mask: 1 }) {
            return false;
        }
        let (run, len) = (page / PAGES_PER_RUN, self.missed_runs.len() as u64);
        let (entry, tag) = (&self.missed_runs[(run % len) as usize], ((run / len + 1) << 2) as u32);
        let misses_left = match entry.load(Relaxed) {
            before if before == 0 || before == tag => 1,
            before if before & !3 == tag => (before & 3) - 1,
            _ => 2,
        };
        entry.store(tag | misses_left, Relaxed);
        misses_left == 0
    }

    pub fn may_subscribe(&self) -> bool {
        self.subscribing.spend(1)
    }

    /// Whether to keep so many lines that a try has written without reading them. There is no sample of these, since each
    /// would take a loader's whole section.
    pub fn may_keep_unread(&self, lines: u32) -> bool {
        self.subscribing.has_credit() && self.subscribing.spend(lines.div_ceil(LINES_PER_READ).into())
    }

    pub fn may_fetch_ahead(&self, lines: Lines) -> bool {
        self.fetching_ahead[usize::from(self.is_of_books(lines))].spend(lines.mask.count_ones().into())
    }

    /// A try has wanted these lines, and so many of them were there because they had been fetched ahead.
    pub fn note_fetched_ahead(&self, lines: Lines, count: u32) {
        self.fetching_ahead[usize::from(self.is_of_books(lines))]
            .earn(i64::from(count) * LINES_PER_LINE_AHEAD);
    }

    /// The cache has saved so many more round trips.
    pub fn earn(&self, saved_trips: u32) {
        self.subscribing.earn(i64::from(saved_trips) * READS_PER_SAVED_TRIP);
    }

    /// It has saved a try so many in all.
    pub fn note_saved_trips(&self, count: u32) {
        let sum = self.saved_trips.load(Relaxed);
        if sum != 0 || count != 0 {
            self.saved_trips.store(sum - sum.div_ceil(TRIES_AVERAGED) + u64::from(count), Relaxed);
        }
    }

    /// How many round trips the cache has lately saved a writing try.
    pub fn usual_saved_trips(&self) -> usize {
        (self.saved_trips.load(Relaxed) / TRIES_AVERAGED) as usize
    }

    /// Whether the lines are the library's own. They are read far less often than the data that they describe.
    pub fn is_of_books(&self, lines: Lines) -> bool {
        self.border.is_of_books(lines.offset())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINE: Lines = Lines { page: 9, mask: 4 };

    /// How many of 1,000 reads go past the cache, if the line changes after every so many.
    fn left_alone(reads_per_change: usize) -> usize {
        let policy = Policy::new(Border::Low, 1 << 20);
        let mut is_cached = false;
        let mut read = |nth: usize| {
            let is_hot = policy.note_read(LINE);
            is_cached |= !is_hot;
            if nth.is_multiple_of(reads_per_change) && std::mem::take(&mut is_cached) {
                policy.note_change(LINE);
            }
            is_hot
        };
        (0..1000).filter(|&nth| read(nth)).count()
    }

    #[test]
    fn a_line_that_changes_as_often_as_it_is_read_is_left_alone() {
        assert!(left_alone(1) > 900);
        assert_eq!(left_alone(3), 0);
    }

    #[test]
    fn many_lines_that_each_change_once_make_none_hot() {
        let policy = Policy::new(Border::Low, 1 << 20);
        let pages = || (0..1000).map(|page| Lines { page, mask: LineMask::MAX });
        pages().for_each(|lines| policy.note_change(lines));
        assert!(pages().all(|lines| policy.hot_lines(lines) == 0));
    }

    #[test]
    fn a_process_that_never_reads_a_line_twice_subscribes_only_a_sample() {
        let policy = Policy::new(Border::Low, 1 << 20);
        let subscribed = |reads| (0..reads).filter(|_| policy.may_subscribe()).count();
        subscribed(MAX_CREDIT);
        assert!((90..=110).contains(&subscribed(100 * SAMPLE)));
        policy.earn(100);
        assert_eq!(subscribed(700), 700);
    }

    #[test]
    fn a_cache_whose_bound_exceeds_any_memory_has_tables_that_fit() {
        let policy = Policy::new(Border::Low, usize::MAX);
        let run = 1 << 20;
        assert_eq!([run, run + 1, run + 2].map(|page| policy.note_miss(page)), [false, true, false]);
    }

    #[test]
    fn a_loader_keeps_one_mebibyte_and_more_only_once_the_cache_pays() {
        let policy = Policy::new(Border::Low, 256 << 20);
        let kept_pages = |pages| (0..pages).filter(|_| policy.may_keep_unread(64)).count();
        assert_eq!(kept_pages(1 << 18), 256);
        policy.earn(100);
        assert_eq!(kept_pages(1 << 18), 50);
    }
}
