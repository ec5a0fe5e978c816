//! When each line last changed, and what it held before. Every replica keeps this, so that tries outlast a change of leader.
//!
//! Writing tries need only the times. For read-only tries, every change leaves an undo record, kept until
//! the root says that no reader can begin before it. The few readers that are still open by then are
//! *pinned*. They need no single change, only the way back from one of their stamps to the one before. So each record that goes is
//! folded into one such [`Stride`] of its line, at a cost that does not grow with the records or the readers.
//!
//! None of it is stored or copied, and replicas may differ in how far back they reach. Each knows how far, and refuses the rest.

use std::collections::VecDeque;

use holdfast_wire::message::Readers;
use holdfast_wire::ops::add_to;
use holdfast_wire::prefetch::{prefetch_to_write, warm_successors};
use holdfast_wire::space::{Extent, LINE_BYTES, PageNo, each_line};
use holdfast_wire::time::Time;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::pages::{Pages, Record, checksum};

/// Keeping a page's bytes takes as long as emptying this many.
const COST_OF_KEEPING: usize = 16;
/// What an add covers. Adds are aligned to it.
const WORD_BYTES: usize = 8;

#[derive(Debug)]
struct Undo {
    /// Whole words, so that it can be folded together with adds.
    extent: Extent,
    time: Time,
    change: Change,
    /// The page's record before this one, and a bound on the times of that one and all before it.
    previous: u64,
    previous_time: Time,
}

#[derive(Debug)]
enum Change {
    /// What was there lies at this place in the stream of all overwritten bytes, and has this checksum.
    Overwrote(u64, u32),
    /// Adds are decided out of order, so only a difference can be undone alone.
    Added(i64),
}

fn checked(bytes: &[u8], sum: u32) -> &[u8] {
    assert!(
        checksum(bytes) == sum,
        "an old version has changed in memory, so this node stops. Its disk is not affected. Test this machine's memory"
    );
    bytes
}

impl Undo {
    fn size_bytes(&self) -> usize {
        size_of::<Undo>() + usize::from(self.extent.len)
    }

    /// Undoes this in `bytes`, which holds `extent` of the same page. An add must lie wholly inside.
    fn undo(&self, extent: Extent, bytes: &mut [u8], overwritten: &Overwritten) {
        let ours = self.extent.bytes();
        let theirs = extent.bytes();
        let from = ours.start.max(theirs.start);
        let to = ours.end.min(theirs.end);
        if from < to {
            let target = &mut bytes[from - theirs.start..to - theirs.start];
            match &self.change {
                &Change::Overwrote(place, sum) => {
                    let old = checked(overwritten.get(place, ours.len()), sum);
                    target.copy_from_slice(&old[from - ours.start..to - ours.start])
                }
                Change::Added(delta) => add_to(target, delta.wrapping_neg()),
            }
        }
    }
}

/// The bytes that recent writes replaced, in blocks that are used again: a write then costs no allocation.
#[derive(Debug, Default)]
struct Overwritten {
    blocks: VecDeque<Vec<u8>>,
    first_block: u64,
    spare: Vec<Vec<u8>>,
    last_sum: u32,
}

impl Overwritten {
    const BLOCK_BYTES: usize = 64 << 10;
    const FETCHED_AHEAD_BYTES: usize = 1 << 10;

    #[inline]
    fn push(&mut self, bytes: &[u8], sum: u32) -> u64 {
        // Many frees of one size replace the same entries, and first writes the same zeroes.
        if let Some(block) = self.blocks.back().filter(|block| sum == self.last_sum && block.ends_with(bytes))
        {
            let last_block = self.first_block + self.blocks.len() as u64 - 1;
            return last_block * Self::BLOCK_BYTES as u64 + (block.len() - bytes.len()) as u64;
        }
        self.last_sum = sum;
        if self.blocks.back().is_none_or(|block| block.len() + bytes.len() > Self::BLOCK_BYTES) {
            self.blocks.push_back(self.spare.pop().unwrap_or_else(|| Vec::with_capacity(Self::BLOCK_BYTES)));
        }
        let last = self.blocks.len() - 1;
        let place =
            (self.first_block + last as u64) * Self::BLOCK_BYTES as u64 + self.blocks[last].len() as u64;
        // Blocks come back cold, and the next atomic instruction would wait for every store to them.
        let ahead = self.blocks[last].as_ptr_range().end.wrapping_add(Self::FETCHED_AHEAD_BYTES);
        prefetch_to_write(ahead, bytes.len());
        self.blocks[last].extend_from_slice(bytes);
        place
    }

    fn get(&self, place: u64, len: usize) -> &[u8] {
        let block = &self.blocks[(place / Self::BLOCK_BYTES as u64 - self.first_block) as usize];
        &block[place as usize % Self::BLOCK_BYTES..][..len]
    }

    fn drop_before(&mut self, place: u64) {
        while self.first_block < place / Self::BLOCK_BYTES as u64 {
            let mut block = self.blocks.pop_front().expect("the place lies in a later block");
            block.clear();
            self.spare.push(block);
            self.first_block += 1;
        }
    }
}

/// Undoes the changes to one line from a pinned stamp to the next. Every reader up to `until` must take it, after all later ones.
#[derive(Debug)]
struct Stride {
    until: Time,
    /// A bit for each word that was overwritten. `bytes` has what such a word held before, and of any other how much was added to it.
    overwritten: u8,
    bytes: [u8; LINE_BYTES],
    sum: u32,
}

impl Stride {
    fn new(until: Time) -> Stride {
        let bytes = [0; LINE_BYTES];
        Stride { until, overwritten: 0, bytes, sum: checksum(&bytes) }
    }

    fn checked(&self) -> &[u8] {
        checked(&self.bytes, self.sum ^ u32::from(self.overwritten))
    }

    fn words(&self) -> impl Iterator<Item = (usize, Back)> {
        self.checked().chunks(WORD_BYTES).map(number).enumerate().map(|(word, number)| {
            (word, if self.overwritten & 1 << word != 0 { Back::To(number) } else { Back::By(number) })
        })
    }

    /// Takes in changes that were made after its own.
    fn extend(&mut self, changes: impl Iterator<Item = (usize, Back)>) {
        self.checked();
        for (word, back) in changes {
            if self.overwritten & 1 << word == 0 {
                let bytes = &mut self.bytes[word * WORD_BYTES..][..WORD_BYTES];
                let added = number(bytes);
                let number = match back {
                    Back::To(old) => {
                        self.overwritten |= 1 << word;
                        old.wrapping_sub(added)
                    }
                    Back::By(delta) => added.wrapping_add(delta),
                };
                bytes.copy_from_slice(&number.to_le_bytes());
            }
        }
        self.sum = checksum(&self.bytes) ^ u32::from(self.overwritten);
    }

    fn undo(&self, line: &mut [u8]) {
        for (word, back) in self.words() {
            let bytes = &mut line[word * WORD_BYTES..][..WORD_BYTES];
            match back {
                Back::To(old) => bytes.copy_from_slice(&old.to_le_bytes()),
                Back::By(delta) => add_to(bytes, delta.wrapping_neg()),
            }
        }
    }
}

/// How one word is taken back: to what a write replaced, or by what was added.
#[derive(Clone, Copy)]
enum Back {
    To(i64),
    By(i64),
}

fn number(word: &[u8]) -> i64 {
    i64::from_le_bytes(word.try_into().expect("it is one word"))
}

/// One line's past, as far as the undo records no longer have it.
#[derive(Debug)]
struct Trail {
    line: u8,
    /// Ascending by `until`. No stamp that is pinned lies between a stride's `until` and the time of one of its changes.
    strides: SmallVec<[Stride; 1]>,
}

impl Trail {
    /// The stride for a change at `time`, where `until` is the last pinned stamp before that. Also returns whether it is new.
    ///
    /// An add that was in doubt for long can belong to an earlier one than the last. Only adds can have overtaken it, and they commute.
    fn stride_for(&mut self, time: Time, until: Time) -> (&mut Stride, bool) {
        let end = self.strides.partition_point(|stride| stride.until < time);
        let is_new = self.strides[..end].last().is_none_or(|stride| stride.until < until);
        if is_new {
            self.strides.insert(end, Stride::new(until));
        }
        (&mut self.strides[end - usize::from(!is_new)], is_new)
    }

    /// Drops the strides that no reader takes, and joins those between which none stops.
    fn purge(&mut self, pinned: &[Time]) {
        let last_reader = |stride: &Stride| {
            pinned[..pinned.partition_point(|&stamp| stamp <= stride.until)].last().copied()
        };
        for stride in std::mem::take(&mut self.strides) {
            let Some(until) = last_reader(&stride) else { continue };
            match self.strides.last_mut() {
                Some(earlier) if earlier.until == until => earlier.extend(stride.words()),
                _ => self.strides.push(Stride { until, ..stride }),
            }
        }
    }
}

#[derive(Debug)]
pub struct Versions {
    /// In the order in which the changes were made; the front one has the number `first_undo`.
    undos: VecDeque<Undo>,
    first_undo: u64,
    overwritten: Overwritten,
    undo_bytes: usize,
    /// The undo records reach back to any time from here on.
    complete_from: Time,
    horizon: Time,
    /// Ascending.
    pinned: Vec<Time>,
    trails: FxHashMap<PageNo, Vec<Trail>>,
    stride_count: usize,
    /// How many strides were left after the last search for unneeded ones.
    stride_count_at_purge: usize,
    budget_bytes: usize,
}

fn line_extent(page: PageNo, line: usize) -> Extent {
    Extent { page, start: (line * LINE_BYTES) as u16, len: LINE_BYTES as u16 }
}

impl Versions {
    /// Nothing that was enacted so far has a time after `start`.
    pub fn new(start: Time, budget_bytes: usize, pages: &Pages) -> Versions {
        Versions {
            undos: VecDeque::new(),
            first_undo: pages.last_undo + 1,
            overwritten: Overwritten::default(),
            undo_bytes: 0,
            complete_from: start,
            horizon: Time::ZERO,
            pinned: Vec::new(),
            trails: FxHashMap::default(),
            stride_count: 0,
            stride_count_at_purge: 0,
            budget_bytes,
        }
    }

    pub fn oldest_reader(&self) -> Option<Time> {
        self.pinned.first().copied()
    }

    /// What counts against the budget.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.stride_count * size_of::<Stride>() + self.undo_bytes
    }

    /// No reader with an earlier stamp is told of the past any more.
    pub fn refuse_readers_before(&mut self, time: Time) {
        self.complete_from = self.complete_from.max(time);
        self.pinned.retain(|&stamp| stamp >= time);
    }

    #[inline]
    pub fn horizon(&self) -> Time {
        self.horizon
    }

    /// No reader has an earlier one, or ever will.
    #[inline]
    pub fn oldest_stamp(&self) -> Time {
        self.oldest_reader().unwrap_or(Time::MAX).min(self.horizon)
    }

    /// Does without the records of some changes up to this time. Returns false if a reader may need them.
    pub fn forgo(&mut self, time: Time) -> bool {
        let is_unneeded = time <= self.oldest_stamp();
        if is_unneeded {
            self.complete_from = self.complete_from.max(time);
        }
        is_unneeded
    }

    /// Records a change that was made while its page was cold, and makes it in the bytes that have come.
    pub fn redo(&mut self, pages: &mut Pages, extent: Extent, bytes: &[u8], added: Option<i64>, time: Time) {
        self.trim_if_due();
        pages.redo(extent, bytes, time, |page| self.record(page, extent, added, time));
        pages.last_undo += 1;
    }

    /// Makes a change and records it. With no bytes, the page is zeroed. An add gives its amount, and the sum as bytes.
    pub fn write(&mut self, pages: &mut Pages, extent: Extent, bytes: &[u8], added: Option<i64>, time: Time) {
        if let Some((zeroed, zeroed_at)) = pages.make_way(extent.page, self.oldest_stamp()) {
            self.empty(pages, zeroed, zeroed_at);
        }
        self.change(pages, extent, bytes, added, time);
    }

    #[inline]
    fn trim_if_due(&mut self) {
        if self.undos.front().is_some_and(|undo| undo.time <= self.horizon)
            || self.size_bytes() > self.budget_bytes / 2
        {
            self.trim();
        }
    }

    #[inline]
    fn change(&mut self, pages: &mut Pages, extent: Extent, bytes: &[u8], added: Option<i64>, time: Time) {
        self.trim_if_due();
        pages.write_after(extent.page, extent.start, bytes, time, |page| {
            self.record(page, extent, added, time)
        });
        pages.last_undo += 1;
    }

    /// Really empties a page that has counted as zeroed since `time`. Returns whether its bytes had to be kept for readers.
    pub fn empty(&mut self, pages: &mut Pages, page: PageNo, time: Time) -> bool {
        let is_needed = !self.forgo(time);
        if is_needed {
            self.change(pages, Extent::whole(page), &[], None, time);
        } else {
            pages.empty(page, time);
        }
        is_needed
    }

    /// Empties up to so many of the pages that count as zeroed.
    pub fn empty_some(&mut self, pages: &mut Pages, mut count: usize) {
        while let Some((page, time)) = pages.take_next_zero(&mut count, self.oldest_stamp()) {
            self.empty(pages, page, time);
        }
    }

    /// [`Pages::tidy`], for a replica that has versions.
    pub fn tidy(&mut self, pages: &mut Pages, budget: &mut usize) {
        while let Some((page, time)) = pages.take_next_zero(budget, self.oldest_stamp()) {
            if self.empty(pages, page, time) {
                *budget = budget.saturating_sub(COST_OF_KEEPING);
            }
        }
        pages.tidy_records(self.first_undo, budget);
    }

    /// Returns the new record's number.
    #[inline]
    fn record(&mut self, page: &Record, extent: Extent, added: Option<i64>, time: Time) -> u64 {
        // A write has its lines to itself, so no change to the rest of these words can be out of order with it.
        let start = extent.start - extent.start % WORD_BYTES as u16;
        let extent =
            Extent { start, len: extent.bytes().end.next_multiple_of(WORD_BYTES) as u16 - start, ..extent };
        let change = match added {
            Some(delta) => Change::Added(delta),
            None => {
                let (old, sum) = page.with_checksum(extent);
                Change::Overwrote(self.overwritten.push(old, sum), sum)
            }
        };
        let undo = Undo { extent, time, change, previous: page.last_undo, previous_time: page.written_at };
        self.undo_bytes += undo.size_bytes();
        self.undos.push_back(undo);
        warm_successors(self.undos.back());
        self.first_undo + self.undos.len() as u64 - 1
    }

    /// Appends what `extent` held at `stamp`. Returns false if that is no longer known.
    pub fn read_past(&self, extent: Extent, stamp: Time, pages: &Pages, out: &mut Vec<u8>) -> bool {
        // No reader has a stamp below the horizon, unless a root that was forced on has lost track of the time.
        if stamp < self.complete_from.max(self.horizon) && self.pinned.binary_search(&stamp).is_err() {
            return false;
        }
        let first = extent.lines().trailing_zeros() as usize;
        let count = extent.lines().count_ones() as usize;
        let lines = Extent { len: (count * LINE_BYTES) as u16, ..line_extent(extent.page, first) };
        let mut bytes = self.rewind(lines, stamp, pages);
        let trails = self.trails.get(&extent.page).into_iter().flatten();
        for trail in trails.filter(|trail| extent.lines() & (1 << trail.line) != 0) {
            let line = &mut bytes[(usize::from(trail.line) - first) * LINE_BYTES..][..LINE_BYTES];
            trail.strides.iter().rev().take_while(|it| it.until >= stamp).for_each(|it| it.undo(line));
        }
        out.extend_from_slice(&bytes[usize::from(extent.start - lines.start)..][..usize::from(extent.len)]);
        true
    }

    /// These whole lines, with every recorded change after `stamp` undone.
    fn rewind(&self, lines: Extent, stamp: Time, pages: &Pages) -> Vec<u8> {
        let mut bytes = pages.stored(lines.page).read(lines).to_vec();
        let mut number = pages.stored(lines.page).last_undo;
        while let Some(undo) = number.checked_sub(self.first_undo).and_then(|at| self.undos.get(at as usize))
        {
            count_visit();
            if undo.time > stamp {
                undo.undo(lines, &mut bytes, &self.overwritten);
            }
            number = if undo.previous_time > stamp { undo.previous } else { 0 };
        }
        bytes
    }

    pub fn set_readers(&mut self, readers: &Readers, budget_bytes: usize) {
        self.budget_bytes = budget_bytes;
        if readers.horizon < self.horizon {
            return;
        }
        self.horizon = readers.horizon;
        let can_serve =
            |stamp: &Time| *stamp >= self.complete_from || self.pinned.binary_search(stamp).is_ok();
        self.pinned = readers.older.iter().copied().filter(can_serve).collect();
        if self.pinned.is_empty() || self.stride_count > 2 * self.stride_count_at_purge {
            self.purge_strides();
        }
        // Blocks come free here, many at a time. Those that were not needed since the last time go back by and by.
        self.overwritten.spare.truncate(self.overwritten.spare.len() * 3 / 4);
        self.trim();
        let room_bytes = (budget_bytes / 2).saturating_sub(self.size_bytes());
        self.overwritten.spare.truncate(room_bytes / Overwritten::BLOCK_BYTES);
        // A leader's share is larger, and it may have been one.
        if self.undos.capacity() * size_of::<Undo>() > budget_bytes {
            self.undos.shrink_to_fit();
        }
    }

    fn trim(&mut self) {
        while let Some(&Undo { time, .. }) = self.undos.front()
            && (time <= self.horizon || self.undo_bytes > self.budget_bytes / 2)
        {
            let Some(undo) = self.undos.pop_front() else { break };
            if let Some(&until) = self.pinned[..self.pinned.partition_point(|&stamp| stamp < time)].last() {
                self.fold(&undo, until);
            }
            if let Change::Overwrote(place, _) = undo.change {
                self.overwritten.drop_before(place);
            }
            self.undo_bytes -= undo.size_bytes();
            self.first_undo += 1;
            self.complete_from = self.complete_from.max(time);
        }
        while self.size_bytes() > self.budget_bytes && self.stride_count > 0 {
            // Out of room: the oldest readers lose.
            self.pinned.drain(..self.pinned.len().div_ceil(2));
            self.purge_strides();
        }
    }

    /// The record is about to go: keeps what the pinned readers up to `until` need of it.
    fn fold(&mut self, undo: &Undo, until: Time) {
        let changed = undo.extent.bytes();
        let old = match undo.change {
            Change::Overwrote(place, sum) => checked(self.overwritten.get(place, changed.len()), sum),
            Change::Added(_) => &[],
        };
        let back = |at: usize| match undo.change {
            Change::Overwrote(..) => Back::To(number(&old[at - changed.start..][..WORD_BYTES])),
            Change::Added(delta) => Back::By(delta),
        };
        let trails = self.trails.entry(undo.extent.page).or_default();
        for line in each_line(undo.extent.lines()) {
            count_visit();
            let at = trails.binary_search_by_key(&(line as u8), |trail| trail.line).unwrap_or_else(|at| {
                trails.insert(at, Trail { line: line as u8, strides: SmallVec::new() });
                at
            });
            let (stride, is_new) = trails[at].stride_for(undo.time, until);
            self.stride_count += usize::from(is_new);
            let bytes = changed.start.max(line * LINE_BYTES)..changed.end.min((line + 1) * LINE_BYTES);
            stride.extend(bytes.step_by(WORD_BYTES).map(|at| (at % LINE_BYTES / WORD_BYTES, back(at))));
        }
    }

    fn purge_strides(&mut self) {
        self.trails.retain(|_, trails| {
            trails.iter_mut().for_each(|trail| trail.purge(&self.pinned));
            trails.retain(|trail| !trail.strides.is_empty());
            !trails.is_empty()
        });
        self.trails.shrink_to_fit();
        self.stride_count = self.trails.values().flatten().map(|trail| trail.strides.len()).sum();
        self.stride_count_at_purge = self.stride_count;
    }
}

/// Tests count how often a record is looked at.
#[inline]
fn count_visit() {
    #[cfg(test)]
    tests::VISITS.set(tests::VISITS.get() + 1);
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    thread_local! {
        pub static VISITS: Cell<u64> = const { Cell::new(0) };
    }

    /// Readers keep opening while eight counters are busy, and the horizon lags far behind, as it does when a program has many open.
    #[test]
    fn the_work_for_a_change_does_not_grow_with_the_open_readers() {
        const STEPS: u64 = 4_000;
        const LAG: u64 = 1_000;
        for (is_one_page, is_add) in [(false, true), (true, true), (false, false), (true, false)] {
            let counter = |nth: u64| match is_one_page {
                true => Extent { page: 0, start: nth as u16 * 64, len: 8 },
                false => Extent { page: nth, start: 0, len: 8 },
            };
            let mut pages = Pages::new(1);
            let mut versions = Versions::new(Time::ZERO, usize::MAX, &pages);
            VISITS.set(0);
            let mut older = Vec::new();
            for step in 1..=STEPS {
                for nth in 0..8 {
                    let added = is_add.then_some(1);
                    versions.write(&mut pages, counter(nth), &step.to_le_bytes(), added, Time(step));
                }
                let horizon = step.saturating_sub(LAG);
                older = (horizon.saturating_sub(LAG)..horizon).filter(|it| it % 5 == 0).map(Time).collect();
                versions.set_readers(&Readers { horizon: Time(horizon), older: older.clone() }, usize::MAX);
            }
            assert!(VISITS.get() <= 8 * STEPS, "{} visits for {} changes", VISITS.get(), 8 * STEPS);
            for stamp in older {
                let mut got = Vec::new();
                assert!(versions.read_past(counter(7), stamp, &pages, &mut got));
                assert_eq!(got, stamp.0.to_le_bytes());
            }
        }
    }

    /// Writes of any bytes, adds that overtake each other by far, and readers that end in any order, against a replay in time order.
    #[test]
    fn a_pinned_reader_sees_its_stamp_through_any_mix_of_writes_and_late_adds() {
        const BYTES: u16 = 192;
        let mut answers = 0;
        for seed in 0..300 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let budget_bytes = [usize::MAX, 4_000][seed as usize % 2];
            let mut pages = Pages::new(1);
            let mut versions = Versions::new(Time::ZERO, budget_bytes, &pages);
            // By time, what there is once every add has been enacted.
            let mut past = vec![[0; BYTES as usize]];
            let mut in_doubt = Vec::<(Time, Extent, i64)>::new();
            let mut open = Vec::<Time>::new();
            let mut horizon = Time::ZERO;
            for time in (1..400).map(Time) {
                let mut now = *past.last().unwrap();
                let is_add = rng.random_bool(0.8);
                let start = rng.random_range(0..BYTES);
                let len = rng.random_range(1..=(BYTES - start).min([4, 100][time.0 as usize % 2]));
                let written = Extent { page: 1, start, len };
                if is_add {
                    let (word, delta) = (Extent { page: 1, start: start / 8 * 8, len: 8 }, rng.random());
                    add_to(&mut now[word.bytes()], delta);
                    in_doubt.push((time, word, delta));
                }
                in_doubt.shuffle(&mut rng);
                in_doubt.retain(|&(time, word, delta)| {
                    let is_due = rng.random_bool(0.1) || !is_add && word.lines() & written.lines() != 0;
                    if is_due {
                        let mut sum = pages.read(word).to_vec();
                        add_to(&mut sum, delta);
                        versions.write(&mut pages, word, &sum, Some(delta), time);
                    }
                    !is_due
                });
                if !is_add {
                    rng.fill(&mut now[written.bytes()]);
                    versions.write(&mut pages, written, &now[written.bytes()], None, time);
                }
                past.push(now);
                open.retain(|_| rng.random_bool(0.98));
                open.extend(rng.random_bool(0.2).then_some(time));
                if rng.random_bool(0.3) {
                    horizon = Time(rng.random_range(horizon.0..=time.0));
                    let older = open.iter().copied().filter(|&stamp| stamp < horizon).collect();
                    versions.set_readers(&Readers { horizon, older }, budget_bytes);
                }
                // A read waits for the adds that may fall before it.
                let is_free = |stamp: &&Time| {
                    in_doubt
                        .iter()
                        .all(|&(time, word, _)| time > **stamp || word.lines() & written.lines() == 0)
                };
                for &stamp in open.iter().filter(is_free) {
                    let mut got = Vec::new();
                    if versions.read_past(written, stamp, &pages, &mut got) {
                        assert_eq!(got, past[stamp.0 as usize][written.bytes()], "seed {seed}, {time:?}");
                        answers += 1;
                    } else {
                        assert_ne!(budget_bytes, usize::MAX, "seed {seed}, {time:?}");
                    }
                }
            }
        }
        assert!(answers > 500_000, "{answers}");
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn a_stride_that_has_changed_in_memory_is_not_served() {
        let mut pages = Pages::new(1);
        let mut versions = Versions::new(Time::ZERO, 1 << 20, &pages);
        let extent = Extent { page: 0, start: 0, len: 1 };
        versions.write(&mut pages, extent, &[1], None, Time(2));
        versions.set_readers(&Readers { horizon: Time(3), older: vec![Time(1)] }, 1 << 20);
        versions.trails.get_mut(&0).unwrap()[0].strides[0].overwritten ^= 1;
        versions.read_past(extent, Time(1), &pages, &mut Vec::new());
    }

    /// Writes and shuffled adds on two lines, against a replay of the changes in time order.
    #[test]
    fn open_readers_see_exactly_their_stamp_while_the_horizon_moves() {
        let whole = Extent { page: 1, start: 0, len: 128 };
        for seed in 0..200 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut pages = Pages::new(1);
            let mut versions = Versions::new(Time::ZERO, usize::MAX, &pages);
            let mut changes = Vec::<(Time, Extent, Option<i64>)>::new();
            let mut open = Vec::new();
            for step in 0..60 {
                let mut times: Vec<Time> = (1..=3).map(|nth| Time(step * 10 + nth * 2)).collect();
                open.extend(rng.random_bool(0.4).then(|| Time(step * 10 + rng.random_range(0..4) * 2 + 1)));
                let adding = rng.random_bool(0.5);
                if adding {
                    times.shuffle(&mut rng);
                }
                for time in times {
                    let len = if adding { 8 } else { rng.random_range(1..64) };
                    let extent = Extent { page: 1, start: rng.random_range(0..9) * 8, len };
                    let added = adding.then(|| rng.random());
                    let mut bytes = pages.read(extent).to_vec();
                    change(&mut bytes, time, added);
                    versions.write(&mut pages, extent, &bytes, added, time);
                    changes.push((time, extent, added));
                    open.retain(|_| rng.random_bool(0.97));
                    let horizon = Time(step * 10 + rng.random_range(0..9));
                    let older = open.iter().copied().filter(|&stamp| stamp < horizon).collect();
                    versions.set_readers(&Readers { horizon, older }, usize::MAX);
                }
                changes.sort_by_key(|change| change.0);
                for &stamp in &open {
                    let mut expected = vec![0; 128];
                    let mut got = Vec::new();
                    for &(time, extent, added) in changes.iter().filter(|change| change.0 <= stamp) {
                        change(&mut expected[extent.bytes()], time, added);
                    }
                    assert!(versions.read_past(whole, stamp, &pages, &mut got));
                    assert_eq!(got, expected, "seed {seed}, step {step}, stamp {stamp:?}");
                }
            }
        }
    }

    /// Zeroes and sweeps are carried out late and bit by bit, and the lead comes and goes.
    #[test]
    fn readers_see_their_stamp_whenever_the_chores_are_done() {
        const PAGES: u64 = 6;
        for seed in 0..500 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let budget_bytes = [usize::MAX, 1 << 14][rng.random_range(0..2)];
            let mut pages = Pages::new(1);
            let mut leader = None::<Versions>;
            // By time: each page's first two lines.
            let mut past = vec![[[0; 128]; PAGES as usize]];
            let mut open = Vec::<Time>::new();
            let (mut led_from, mut horizon) = (Time::ZERO, Time::ZERO);
            for time in (1..200).map(Time) {
                let mut now = *past.last().unwrap();
                let page = rng.random_range(0..PAGES);
                let chores = &mut rng.random_range(0..3);
                match (rng.random_range(0..40), &mut leader) {
                    (0, Some(_)) => leader = None,
                    (0..8, None) => {
                        leader = Some(Versions::new(pages.latest(), budget_bytes, &pages));
                        led_from = time;
                    }
                    (8..14, _) => {
                        let end = rng.random_range(page..PAGES) + 1;
                        pages.zero(page..end, time, |_| true);
                        now[page as usize..end as usize].fill([0; 128]);
                    }
                    (14..16, _) => pages.sweep(Time(rng.random_range(0..=time.0))),
                    (16..22, Some(versions)) => versions.tidy(&mut pages, chores),
                    (16..22, None) => pages.tidy(chores),
                    (22..26, Some(versions)) => {
                        horizon = Time(rng.random_range(horizon.0..=time.0));
                        let older = open.iter().copied().filter(|&stamp| stamp < horizon).collect();
                        versions.set_readers(&Readers { horizon, older }, budget_bytes);
                    }
                    (_, leader) => {
                        let extent = Extent { page, start: rng.random_range(0..4) * 32, len: 32 };
                        let bytes = [rng.random_range(0..3); 32];
                        now[page as usize][extent.bytes()].copy_from_slice(&bytes);
                        match leader {
                            Some(versions) => versions.write(&mut pages, extent, &bytes, None, time),
                            None => pages.write(page, extent.start, &bytes, time),
                        }
                    }
                }
                past.push(now);
                open.retain(|_| rng.random_bool(0.97));
                open.extend(rng.random_bool(0.2).then_some(time));
                let Some(versions) = &leader else { continue };
                for stamp in open.iter().copied().chain([Time(rng.random_range(0..=time.0))]) {
                    let extent = Extent { page, start: rng.random_range(0..2) * 64, len: 64 };
                    let mut got = Vec::new();
                    if pages.get(page).changed_at(extent.lines(), stamp) <= stamp {
                        got.extend(pages.read(extent));
                    } else if !versions.read_past(extent, stamp, &pages, &mut got) {
                        let is_owed =
                            open.contains(&stamp) && stamp >= led_from && budget_bytes == usize::MAX;
                        assert!(!is_owed, "seed {seed}, {time:?}, {stamp:?}");
                        continue;
                    }
                    let expected = &past[stamp.0 as usize][page as usize][extent.bytes()];
                    assert_eq!(got, expected, "seed {seed}, {time:?}, {stamp:?}");
                }
            }
        }
    }

    /// A node may lead each of its homes in turn, each time with all of the budget.
    #[test]
    fn a_leader_that_steps_down_gives_back_the_memory_of_its_records() {
        const FOLLOWER_BYTES: usize = 16 << 10;
        let mut pages = Pages::new(1);
        let mut versions = Versions::new(Time::ZERO, 16 << 20, &pages);
        for time in 1..=20_000 {
            versions.write(
                &mut pages,
                Extent { page: time % 2_000, start: 0, len: 8 },
                &[1; 8],
                None,
                Time(time),
            );
        }
        versions.set_readers(&Readers { horizon: Time(20_000), older: vec![Time::ZERO] }, 16 << 20);
        assert_eq!(versions.trails.len(), 2_000);
        versions.set_readers(&Readers { horizon: Time(20_000), older: Vec::new() }, FOLLOWER_BYTES);
        let bytes = versions.undos.capacity() * size_of::<Undo>()
            + versions.trails.capacity() * size_of::<Vec<Trail>>();
        assert!(bytes <= FOLLOWER_BYTES, "it keeps {bytes} bytes");
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn an_old_version_that_has_changed_in_memory_is_not_served() {
        let mut pages = Pages::new(1);
        let mut versions = Versions::new(Time::ZERO, 1 << 20, &pages);
        let extent = Extent { page: 0, start: 0, len: 1 };
        versions.write(&mut pages, extent, &[1], None, Time(1));
        versions.write(&mut pages, extent, &[2], None, Time(3));
        versions.overwritten.blocks[0].iter_mut().for_each(|byte| *byte ^= 4);
        versions.read_past(extent, Time(2), &pages, &mut Vec::new());
    }

    #[test]
    fn bytes_that_are_overwritten_many_times_in_a_row_are_kept_once() {
        let mut overwritten = Overwritten::default();
        let places = Vec::from_iter((0..1000).map(|_| overwritten.push(&[7; 512], checksum(&[7; 512]))));
        places.iter().for_each(|&place| overwritten.drop_before(place));
        assert_eq!((overwritten.blocks[0].len(), overwritten.get(places[999], 512)), (512, &[7; 512][..]));
    }

    fn change(bytes: &mut [u8], time: Time, added: Option<i64>) {
        match added {
            Some(delta) => add_to(bytes, delta),
            None => bytes.fill(time.0 as u8),
        }
    }
}
