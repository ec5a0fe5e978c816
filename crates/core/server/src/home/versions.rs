//! When each line last changed, and what it held before. Every replica keeps this, so that tries outlast a change of leader.
//!
//! Writing tries need only the times. For read-only tries, every change leaves an undo record, kept until
//! the root says that no reader can begin before it. The few readers that are still open by then are
//! *pinned*: for those, a line's image is kept the first time that the line changes, and nothing after that.
//!
//! None of it is stored or copied, and replicas may differ in how far back they reach. Each knows how far, and refuses the rest.

use std::collections::VecDeque;

use holdfast_wire::message::Readers;
use holdfast_wire::prefetch::prefetch;
use holdfast_wire::space::{Extent, LINE_BYTES, LineMask, PageNo, each_line};
use holdfast_wire::time::Time;
use rustc_hash::FxHashMap;

use super::pages::{Page, Pages};
use super::state::add_to;

/// Keeping a page's bytes takes as long as emptying this many.
const COST_OF_KEEPING: usize = 16;

/// A page's part of the versions. It lies in the page's record.
#[derive(Debug, Default)]
pub struct History {
    /// None while every line has the page's own time.
    lines: Option<Box<[Time; 64]>>,
    /// The number of the page's newest undo record, or 0.
    last_undo: u64,
}

impl History {
    pub fn has_undos_from(&self, first: u64) -> bool {
        self.last_undo >= first
    }

    /// The time of the extent's first line, if it has one of its own.
    pub fn first_line(&self, extent: Extent) -> Option<&Time> {
        Some(&self.lines.as_ref()?[extent.bytes().start / LINE_BYTES])
    }
}

impl Page {
    /// None of these lines has changed since. Exact unless it is at most `early_enough`, which saves a cache miss.
    #[inline]
    pub fn changed_at(&self, lines: LineMask, early_enough: Time) -> Time {
        match &self.history.lines {
            Some(times) if self.written_at > early_enough => {
                each_line(lines).map(|line| times[line]).max().unwrap_or_default()
            }
            _ => self.written_at,
        }
    }

    /// The lines that may have changed after `time`.
    pub fn changed_lines(&self, time: Time) -> LineMask {
        match &self.history.lines {
            _ if self.written_at <= time => 0,
            Some(times) => (0..64).fold(0, |mask, line| mask | u64::from(times[line] > time) << line),
            None => LineMask::MAX,
        }
    }
}

#[derive(Debug)]
struct Undo {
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

fn checksum(bytes: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(bytes) as u32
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
    spare: Option<Vec<u8>>,
}

impl Overwritten {
    const BLOCK_BYTES: usize = 64 << 10;
    const FETCHED_AHEAD_BYTES: usize = 1 << 10;

    fn push(&mut self, bytes: &[u8]) -> u64 {
        // Many frees of one size replace the same entries, and first writes the same zeroes.
        if let Some(block) = self.blocks.back().filter(|block| block.ends_with(bytes)) {
            let last_block = self.first_block + self.blocks.len() as u64 - 1;
            return last_block * Self::BLOCK_BYTES as u64 + (block.len() - bytes.len()) as u64;
        }
        if self.blocks.back().is_none_or(|block| block.len() + bytes.len() > Self::BLOCK_BYTES) {
            self.blocks.push_back(self.spare.take().unwrap_or_else(|| Vec::with_capacity(Self::BLOCK_BYTES)));
        }
        let last = self.blocks.len() - 1;
        let place =
            (self.first_block + last as u64) * Self::BLOCK_BYTES as u64 + self.blocks[last].len() as u64;
        // Blocks come back cold, and the next atomic instruction would wait for every store to them.
        let ahead = self.blocks[last].as_ptr_range().end.wrapping_add(Self::FETCHED_AHEAD_BYTES);
        (0..bytes.len()).step_by(LINE_BYTES).for_each(|at| prefetch(ahead.wrapping_add(at)));
        self.blocks[last].extend_from_slice(bytes);
        place
    }

    fn get(&self, place: u64, len: usize) -> &[u8] {
        let block = &self.blocks[(place / Self::BLOCK_BYTES as u64 - self.first_block) as usize];
        &block[place as usize % Self::BLOCK_BYTES..][..len]
    }

    fn drop_before(&mut self, place: u64) {
        while self.first_block < place / Self::BLOCK_BYTES as u64 {
            self.spare = self.blocks.pop_front();
            self.spare.iter_mut().for_each(Vec::clear);
            self.first_block += 1;
        }
    }
}

/// What a line held for the pinned readers up to `until` that no earlier image covers.
#[derive(Debug)]
struct Image {
    line: u8,
    until: Time,
    bytes: [u8; LINE_BYTES],
    sum: u32,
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
    /// Each page's, oldest first.
    images: FxHashMap<PageNo, Vec<Image>>,
    image_count: usize,
    /// How many images were left after the last search for unneeded ones.
    image_count_at_purge: usize,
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
            images: FxHashMap::default(),
            image_count: 0,
            image_count_at_purge: 0,
            budget_bytes,
        }
    }

    pub fn oldest_reader(&self) -> Option<Time> {
        self.pinned.first().copied()
    }

    /// What counts against the budget.
    pub fn size_bytes(&self) -> usize {
        self.image_count * size_of::<Image>() + self.undo_bytes
    }

    /// No reader with an earlier stamp is told of the past any more.
    pub fn refuse_readers_before(&mut self, time: Time) {
        self.complete_from = self.complete_from.max(time);
        self.pinned.retain(|&stamp| stamp >= time);
    }

    pub fn horizon(&self) -> Time {
        self.horizon
    }

    /// Makes a change and records it. With no bytes, the page is zeroed. An add gives its amount, and the sum as bytes.
    pub fn write(&mut self, pages: &mut Pages, extent: Extent, bytes: &[u8], added: Option<i64>, time: Time) {
        if let Some((zeroed, zeroed_at)) = pages.make_way(extent.page) {
            self.empty(pages, zeroed, zeroed_at);
        }
        self.change(pages, extent, bytes, added, time);
    }

    #[inline]
    fn change(&mut self, pages: &mut Pages, extent: Extent, bytes: &[u8], added: Option<i64>, time: Time) {
        self.trim(pages);
        pages.write_after(extent.page, extent.start, bytes, time, |page| {
            self.record(page, extent, added, time)
        });
        pages.last_undo += 1;
    }

    /// Really empties a page that has counted as zeroed since `time`. Returns whether its bytes had to be kept for readers.
    pub fn empty(&mut self, pages: &mut Pages, page: PageNo, time: Time) -> bool {
        let is_needed = self.oldest_reader().unwrap_or(Time::MAX).min(self.horizon) < time;
        if is_needed {
            self.change(pages, Extent::whole(page), &[], None, time);
        } else {
            self.complete_from = self.complete_from.max(time);
            pages.empty(page, time);
        }
        is_needed
    }

    /// Empties up to so many of the pages that count as zeroed.
    pub fn empty_some(&mut self, pages: &mut Pages, mut count: usize) {
        while let Some((page, time)) = pages.take_next_zero(&mut count) {
            self.empty(pages, page, time);
        }
    }

    /// [`Pages::tidy`], for a replica that has versions.
    pub fn tidy(&mut self, pages: &mut Pages, budget: &mut usize) {
        while let Some((page, time)) = pages.take_next_zero(budget) {
            if self.empty(pages, page, time) {
                *budget = budget.saturating_sub(COST_OF_KEEPING);
            }
        }
        pages.tidy_records(self.first_undo, budget);
    }

    #[inline]
    fn record(&mut self, page: &mut Page, extent: Extent, added: Option<i64>, time: Time) {
        let previous_time = page.written_at;
        let history = &mut page.history;
        if extent.lines() == u64::MAX {
            history.lines = None;
        } else {
            let times = history.lines.get_or_insert_with(|| Box::new([previous_time; 64]));
            each_line(extent.lines()).for_each(|line| times[line] = times[line].max(time));
        }
        let previous = std::mem::replace(&mut history.last_undo, self.first_undo + self.undos.len() as u64);
        let mut overwrite = |old: &[u8]| Change::Overwrote(self.overwritten.push(old), checksum(old));
        let change = added.map_or_else(|| overwrite(page.read(extent)), Change::Added);
        let undo = Undo { extent, time, change, previous, previous_time };
        self.undo_bytes += undo.size_bytes();
        self.undos.push_back(undo);

        if let Some(delta) = added
            && let Some(images) = self.images.get_mut(&extent.page)
        {
            // An add that was in doubt for long can fall before a reader that is already pinned.
            let line = extent.bytes().start / LINE_BYTES;
            let at = extent.bytes().start % LINE_BYTES;
            let later =
                images.iter_mut().filter(|image| usize::from(image.line) == line && image.until >= time);
            for image in later {
                checked(&image.bytes, image.sum);
                add_to(&mut image.bytes[at..], delta);
                image.sum = checksum(&image.bytes);
            }
        }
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
        // Newest first, so that each line ends up with the earliest image that covers the stamp.
        for image in self.images.get(&extent.page).into_iter().flatten().rev() {
            if image.until >= stamp && extent.lines() & (1 << image.line) != 0 {
                bytes[(usize::from(image.line) - first) * LINE_BYTES..][..LINE_BYTES]
                    .copy_from_slice(checked(&image.bytes, image.sum));
            }
        }
        out.extend_from_slice(&bytes[usize::from(extent.start - lines.start)..][..usize::from(extent.len)]);
        true
    }

    /// These whole lines, with every recorded change after `stamp` undone.
    fn rewind(&self, lines: Extent, stamp: Time, pages: &Pages) -> Vec<u8> {
        let mut bytes = pages.stored(lines.page).read(lines).to_vec();
        let mut number = pages.stored(lines.page).history.last_undo;
        while let Some(undo) = number.checked_sub(self.first_undo).and_then(|at| self.undos.get(at as usize))
        {
            if undo.time > stamp {
                undo.undo(lines, &mut bytes, &self.overwritten);
            }
            number = if undo.previous_time > stamp { undo.previous } else { 0 };
        }
        bytes
    }

    pub fn set_readers(&mut self, readers: &Readers, budget_bytes: usize, pages: &Pages) {
        self.budget_bytes = budget_bytes;
        if readers.horizon < self.horizon {
            return;
        }
        self.horizon = readers.horizon;
        let can_serve =
            |stamp: &Time| *stamp >= self.complete_from || self.pinned.binary_search(stamp).is_ok();
        self.pinned = readers.older.iter().copied().filter(can_serve).collect();
        if self.pinned.is_empty() || self.image_count > 2 * self.image_count_at_purge {
            self.purge_images();
        }
        self.trim(pages);
        // A leader's share is larger, and it may have been one.
        if self.undos.capacity() * size_of::<Undo>() > budget_bytes {
            self.undos.shrink_to_fit();
        }
    }

    fn trim(&mut self, pages: &Pages) {
        while let Some(&Undo { extent, time, ref change, .. }) = self.undos.front()
            && (time <= self.horizon || self.undo_bytes > self.budget_bytes / 2)
        {
            if self.pinned.first().is_some_and(|&stamp| stamp < time) {
                let is_add = matches!(change, Change::Added(_));
                each_line(extent.lines())
                    .for_each(|line| self.keep_images(extent.page, line, time, is_add, pages));
            }
            let Some(undo) = self.undos.pop_front() else { break };
            if let Change::Overwrote(place, _) = undo.change {
                self.overwritten.drop_before(place);
            }
            self.undo_bytes -= undo.size_bytes();
            self.first_undo += 1;
            self.complete_from = self.complete_from.max(time);
        }
        while self.size_bytes() > self.budget_bytes && self.image_count > 0 {
            // Out of room: the oldest readers lose.
            self.pinned.drain(..self.pinned.len().div_ceil(2));
            self.purge_images();
        }
    }

    /// The record of a change to this line at `time` is about to go: keeps what pinned readers need of it.
    fn keep_images(&mut self, page: PageNo, line: usize, time: Time, is_add: bool, pages: &Pages) {
        let images = self.images.get(&page).into_iter().flatten();
        let covered =
            images.filter(|image| usize::from(image.line) == line).map(|image| image.until).next_back();
        let from = self.pinned.partition_point(|&stamp| Some(stamp) <= covered);
        let to = self.pinned.partition_point(|&stamp| stamp < time);
        // Before a write, all of them saw the same. Among adds, each may have seen another sum.
        let from = if is_add { from } else { from.max(to.saturating_sub(1)) };
        for &until in self.pinned.get(from..to).unwrap_or_default() {
            let bytes: [u8; LINE_BYTES] =
                self.rewind(line_extent(page, line), until, pages).try_into().expect("it is one line");
            self.images.entry(page).or_default().push(Image {
                line: line as u8,
                until,
                bytes,
                sum: checksum(&bytes),
            });
            self.image_count += 1;
        }
    }

    fn purge_images(&mut self) {
        let pinned = &self.pinned;
        self.images.retain(|_, images| {
            let mut covered = [None; 64];
            images.retain(|image| {
                let after = covered[usize::from(image.line)].replace(image.until);
                pinned
                    .get(pinned.partition_point(|&stamp| Some(stamp) <= after))
                    .is_some_and(|&s| s <= image.until)
            });
            !images.is_empty()
        });
        self.images.shrink_to_fit();
        self.image_count = self.images.values().map(Vec::len).sum();
        self.image_count_at_purge = self.image_count;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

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
                    versions.set_readers(&Readers { horizon, older }, usize::MAX, &pages);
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
                        versions.set_readers(&Readers { horizon, older }, budget_bytes, &pages);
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
        versions.set_readers(&Readers { horizon: Time(20_000), older: vec![Time::ZERO] }, 16 << 20, &pages);
        assert_eq!(versions.images.len(), 2_000);
        versions.set_readers(&Readers { horizon: Time(20_000), older: Vec::new() }, FOLLOWER_BYTES, &pages);
        let bytes = versions.undos.capacity() * size_of::<Undo>()
            + versions.images.capacity() * size_of::<Vec<Image>>();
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
        let places = Vec::from_iter((0..1000).map(|_| overwritten.push(&[7; 512])));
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
