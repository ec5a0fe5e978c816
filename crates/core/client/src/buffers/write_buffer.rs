//! A try's writes, private until it commits.
//!
//! A page keeps only the lines that were written, with one bit for each written byte, so many small writes cost no
//! more than their lines. All pages' lines lie in one buffer, each page's together and in order; a page that outgrows its
//! room there moves to the end. Ops are packed in three layers: zeroed pages, then bytes, then [`Steps`].

use std::collections::BTreeMap;
use std::ops::Range;

use holdfast_wire::ops::{Op, OpsBuilder, RunsBuilder};
use holdfast_wire::prefetch::warm;
use holdfast_wire::space::{Extent, LINE_BYTES, LineMask, Lines, PAGE_BYTES, PageNo, each_line};

use super::page_map::PageMap;
use super::recycle;
use super::steps::{Steps, WORD, add_to};

/// From this many runs of bytes on, a page's writes are packed as one op. That is smaller from three on, but tells less
/// exactly where a conflict was.
const SCATTERED_RUNS: u32 = 8;
/// A smaller buffer grows as any small allocation does, which ends the process if it fails.
const FALLIBLE_FROM_LINES: usize = 4096;

#[derive(Default)]
pub struct WriteBuffer {
    pages: PageMap<Entry>,
    store: Store,
    /// First page to end, neither overlapping nor touching.
    zeroed: BTreeMap<PageNo, PageNo>,
    step_bytes: usize,
    /// Otherwise no page has ever had steps.
    has_added: bool,
    written_bytes: usize,
    /// The process was seen to have memory to spare when the buffer held this much.
    pub checked_bytes: usize,
}

#[derive(Default)]
struct Store {
    bytes: Vec<[u8; LINE_BYTES]>,
    /// For each of those lines, which of its bytes were written.
    written: Vec<u64>,
}

/// Empty if the page was zeroed after its last write.
#[derive(Default)]
struct Entry {
    /// The lines that it has in the store.
    lines: LineMask,
    /// Where they start there, and how many would fit.
    first: u32,
    room: u32,
    /// No word that has steps is wholly written.
    steps: Steps,
}

/// One page's writes.
#[derive(Clone, Copy)]
pub struct Page<'a> {
    entry: &'a Entry,
    /// The whole store's.
    bytes: &'a [[u8; LINE_BYTES]],
    /// From the page's first line on.
    written: &'a [u64],
}

/// Each line that `range` of a page touches, with the bits of the bytes that it covers there.
fn by_line(range: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    (range.start / LINE_BYTES..range.end.div_ceil(LINE_BYTES)).map(move |line| {
        let base = line * LINE_BYTES;
        let (from, to) = (range.start.saturating_sub(base), (range.end - base).min(LINE_BYTES));
        (line, (u64::MAX << from) & (u64::MAX >> (LINE_BYTES - to)))
    })
}

/// The runs of set bits, lowest first.
pub fn runs(mut bits: u64) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let start = (bits != 0).then(|| bits.trailing_zeros())?;
        let end = start + (bits >> start).trailing_ones();
        bits &= u64::MAX.checked_shl(end).unwrap_or(0);
        Some(start as usize..end as usize)
    })
}

#[inline]
fn only_run_of(bits: u64) -> Option<Range<usize>> {
    let filled = bits | bits.checked_sub(1)?;
    (filled & filled.wrapping_add(1) == 0).then(|| bits.trailing_zeros() as usize..bits.ilog2() as usize + 1)
}

impl WriteBuffer {
    pub fn is_empty(&self) -> bool {
        self.pages.len() == 0 && self.zeroed.is_empty()
    }

    /// About how much memory it has taken.
    pub fn held_bytes(&self) -> usize {
        self.pages.len() * size_of::<Entry>() + self.store.bytes.len() * (LINE_BYTES + WORD) + self.step_bytes
    }

    /// How much the program has written, counting each time that it wrote a byte.
    pub fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    /// Makes sure that one more page's write finds room. False if the process cannot have the memory.
    #[inline]
    pub fn make_room(&mut self) -> bool {
        const PAGE_LINES: usize = PAGE_BYTES / LINE_BYTES;
        let Store { bytes, written } = &mut self.store;
        bytes.len() < FALLIBLE_FROM_LINES
            || (bytes.try_reserve(PAGE_LINES).is_ok() && written.try_reserve(PAGE_LINES).is_ok())
    }

    pub fn clear(&mut self) {
        self.written_bytes = 0;
        self.checked_bytes = 0;
        if std::mem::take(&mut self.has_added) {
            self.pages.clear()
        } else {
            self.pages.clear_unseen()
        }
        recycle(&mut self.store.bytes);
        recycle(&mut self.store.written);
        self.zeroed = Default::default();
        self.step_bytes = 0;
    }

    #[inline]
    pub fn warm(&self) {
        self.pages.warm();
        warm(&self.store.written, 0..1);
        warm(&self.store.bytes, 0..1);
    }

    /// So much may be about to be written.
    pub fn expect(&self, pages: usize, bytes: usize) {
        let lines = self.store.bytes.len()..self.store.bytes.len() + bytes / LINE_BYTES;
        self.pages.expect(pages);
        warm(&self.store.written, lines.clone());
        warm(&self.store.bytes, lines);
    }

    #[inline]
    pub fn page(&self, page: PageNo) -> Option<Page<'_>> {
        self.store.page(self.pages.get(page)?)
    }

    pub fn pages(&self) -> impl Iterator<Item = (PageNo, Page<'_>)> {
        self.pages.iter().filter_map(|(number, entry)| Some((number, self.store.page(entry)?)))
    }

    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    pub fn zeroed(&self) -> impl Iterator<Item = Range<PageNo>> {
        self.zeroed.iter().map(|(&first, &end)| first..end)
    }

    #[inline]
    pub fn is_zeroed(&self, page: PageNo) -> bool {
        !self.zeroed.is_empty() && self.zeroed.range(..=page).next_back().is_some_and(|(_, &end)| page < end)
    }

    pub fn write(&mut self, extent: Extent, from: &[u8]) {
        self.written_bytes += from.len();
        self.change(extent.page, |entry, store| {
            let (start, from) = entry.steps.write(extent.bytes().start, from);
            if !from.is_empty() {
                store.put(entry, start, from);
            }
        });
    }

    pub fn add(&mut self, word: Extent, delta: i64) {
        self.written_bytes += WORD;
        self.has_added = true;
        let at = word.bytes().start;
        self.change(word.page, |entry, store| {
            let written = store.page(entry).map_or(0, |page| page.written_in(at / LINE_BYTES));
            if written >> (at % LINE_BYTES) & 0xff == 0xff {
                add_to(&mut store.bytes.as_flattened_mut()[entry.place(at)..], delta);
            } else {
                entry.steps.add(at, delta);
            }
        });
    }

    fn change(&mut self, number: PageNo, change: impl FnOnce(&mut Entry, &mut Store)) {
        let entry = self.pages.get_or_insert_with(number, Entry::default);
        self.step_bytes -= entry.steps.held_bytes();
        change(entry, &mut self.store);
        self.step_bytes += entry.steps.held_bytes();
    }

    pub fn zero(&mut self, Range { mut start, mut end }: Range<PageNo>) {
        let mut empty = |entry: &mut Entry| {
            entry.lines = 0;
            self.step_bytes -= std::mem::take(&mut entry.steps).held_bytes();
        };
        if end - start < self.pages.len() as u64 {
            (start..end).for_each(|page| self.pages.get_mut(page).into_iter().for_each(&mut empty));
        } else {
            let inside = self.pages.iter_mut().filter(|(page, _)| (start..end).contains(page));
            inside.for_each(|(_, entry)| empty(entry));
        }
        while let Some((&first, &last)) =
            self.zeroed.range(..=end).next_back().filter(|(_, last)| **last >= start)
        {
            self.zeroed.remove(&first);
            start = start.min(first);
            end = end.max(last);
        }
        self.zeroed.insert(start, end);
    }

    /// The lines that must be read before `extent` can be, since the try's own writes do not settle them.
    #[inline]
    pub fn unsettled(&self, extent: Extent) -> LineMask {
        if self.is_zeroed(extent.page) {
            return 0;
        }
        self.page(extent.page).map_or(extent.lines(), |page| page.unsettled(extent.bytes()))
    }
}

impl Entry {
    fn rank(&self, line: usize) -> usize {
        (self.lines & !(u64::MAX << line)).count_ones() as usize
    }

    /// Where the page's byte `at` is among the store's bytes.
    fn place(&self, at: usize) -> usize {
        (self.first as usize + self.rank(at / LINE_BYTES)) * LINE_BYTES + at % LINE_BYTES
    }
}

impl Store {
    fn page<'a>(&'a self, entry: &'a Entry) -> Option<Page<'a>> {
        let written = &self.written[entry.first as usize..];
        (entry.lines != 0 || entry.steps.len() > 0).then_some(Page { entry, bytes: &self.bytes, written })
    }

    fn put(&mut self, entry: &mut Entry, start: usize, from: &[u8]) {
        let (first, end) = (start / LINE_BYTES, (start + from.len()).div_ceil(LINE_BYTES));
        let lines = entry.lines | (u64::MAX << first) & (u64::MAX >> (64 - end));
        if entry.room == 0
            && let (0, (whole, [])) = (start % LINE_BYTES, from.as_chunks())
        {
            (entry.lines, entry.first, entry.room) = (lines, self.bytes.len() as u32, whole.len() as u32);
            self.bytes.extend_from_slice(whole);
            return self.written.resize(self.bytes.len(), u64::MAX);
        }
        if lines != entry.lines {
            self.grow(entry, lines);
        }
        let place = entry.place(start);
        for ((_, bits), written) in
            by_line(start..start + from.len()).zip(&mut self.written[place / LINE_BYTES..])
        {
            *written |= bits;
        }
        self.bytes.as_flattened_mut()[place..][..from.len()].copy_from_slice(from);
    }

    /// Gives the page all of `lines`.
    fn grow(&mut self, entry: &mut Entry, lines: LineMask) {
        let (had, needed) = (entry.lines.count_ones() as usize, lines.count_ones());
        if needed > entry.room {
            let (first, end) = (entry.first as usize, self.bytes.len());
            if first + entry.room as usize == end {
                entry.room = needed;
            } else {
                self.bytes.extend_from_within(first..first + had);
                self.written.extend_from_within(first..first + had);
                entry.first = end as u32;
                entry.room = needed.max(2 * entry.room).min((PAGE_BYTES / LINE_BYTES) as u32);
            }
            self.bytes.resize((entry.first + entry.room) as usize, [0; LINE_BYTES]);
            self.written.resize((entry.first + entry.room) as usize, 0);
        }
        // From the last line down, so that none is overwritten before it has moved.
        let old = std::mem::replace(&mut entry.lines, lines);
        let (mut from, mut to) = (entry.first as usize + had, (entry.first + needed) as usize);
        let mut rest = lines;
        while from < to {
            let line = rest.ilog2();
            rest ^= 1 << line;
            to -= 1;
            if old >> line & 1 == 1 {
                from -= 1;
                self.bytes[to] = self.bytes[from];
                self.written[to] = self.written[from];
            } else {
                self.written[to] = 0;
            }
        }
    }
}

impl Page<'_> {
    /// The lines that it overwrites some part of.
    pub fn put_lines(&self) -> LineMask {
        self.entry.lines
    }

    pub fn added_lines(&self) -> LineMask {
        self.entry.steps.lines()
    }

    pub fn written_in(&self, line: usize) -> u64 {
        if self.entry.lines >> line & 1 == 1 { self.written[self.entry.rank(line)] } else { 0 }
    }

    pub fn widen(&self, range: Range<usize>) -> Range<usize> {
        self.entry.steps.widen(range)
    }

    fn unsettled(&self, range: Range<usize>) -> LineMask {
        let open = by_line(self.widen(range)).filter(|&(line, bits)| bits & !self.written_in(line) != 0);
        open.fold(0, |mask, (line, _)| mask | 1 << line)
    }

    /// Lays the writes over `bytes`, which hold the page from `start` on, and which [`Page::widen`] leaves as they are.
    pub fn overlay(&self, start: usize, bytes: &mut [u8]) {
        for (line, bits) in by_line(start..start + bytes.len()) {
            for run in runs(bits & self.written_in(line)) {
                let at = line * LINE_BYTES + run.start;
                let written = &self.bytes.as_flattened()[self.entry.place(at)..][..run.len()];
                bytes[at - start..][..run.len()].copy_from_slice(written);
            }
        }
        self.entry.steps.overlay(start, bytes);
    }

    /// Packs the page's writes, and the fact that its `read` lines were read.
    pub fn pack(&self, page: PageNo, read: LineMask, ops: &mut OpsBuilder) {
        let mut unsaid = read;
        let mut say_read = |lines: LineMask| {
            let was_read = lines & !read == 0;
            if was_read {
                unsaid &= !lines;
            }
            was_read
        };
        let mut push_run = |start: usize, bytes: &[u8]| {
            let extent = Extent { page, start: start as u16, len: bytes.len() as u16 };
            ops.push(Op::Write { page, start: extent.start, read: say_read(extent.lines()), bytes });
        };
        if let Some((start, bytes)) = self.only_run() {
            push_run(start, bytes);
        } else if self.count_runs() < SCATTERED_RUNS {
            self.each_run(push_run);
        } else {
            let mut runs = RunsBuilder::default();
            self.each_run(|start, bytes| runs.push(start, bytes));
            let lines = Lines { page, mask: self.entry.lines };
            ops.push(Op::Scatter { lines, read: say_read(lines.mask), runs: runs.runs() });
        }
        self.entry.steps.pack(page, ops);
        if unsaid != 0 {
            ops.push(Op::Read(Lines { page, mask: unsaid }));
        }
    }

    /// Where the written bytes start, and those bytes, if there is no gap between them.
    fn only_run(&self) -> Option<(usize, &[u8])> {
        let lines = only_run_of(self.entry.lines)?;
        let (head, tail) = match self.written[..lines.len()] {
            [only] => only_run_of(only).map(|run| (run.start, run.end))?,
            [first, ref between @ .., last] if between.iter().all(|&bits| bits == u64::MAX) => (
                only_run_of(first).filter(|run| run.end == LINE_BYTES)?.start,
                only_run_of(last).filter(|run| run.start == 0)?.end,
            ),
            _ => return None,
        };
        let bytes = self.bytes[self.entry.first as usize..].as_flattened();
        Some((lines.start * LINE_BYTES + head, &bytes[head..(lines.len() - 1) * LINE_BYTES + tail]))
    }

    fn count_runs(&self) -> u32 {
        let (mut count, mut end) = (0, None);
        for (line, &written) in each_line(self.entry.lines).zip(self.written) {
            let carry = u64::from(end == Some(line));
            count += (written & !(written << 1 | carry)).count_ones();
            end = (written >> (LINE_BYTES - 1) == 1).then_some(line + 1);
        }
        count
    }

    /// Visits each run of written bytes with where it starts, in order.
    fn each_run(&self, mut visit: impl FnMut(usize, &[u8])) {
        let mut finish = |run: Range<usize>| {
            if !run.is_empty() {
                visit(run.start, &self.bytes.as_flattened()[self.entry.place(run.start)..][..run.len()]);
            }
        };
        let mut open = 0..0;
        for (line, &written) in each_line(self.entry.lines).zip(self.written) {
            for run in runs(written) {
                let run = line * LINE_BYTES + run.start..line * LINE_BYTES + run.end;
                if open.end == run.start {
                    open.end = run.end;
                } else {
                    finish(std::mem::replace(&mut open, run));
                }
            }
        }
        finish(open);
    }

    /// A little more than [`Page::pack`] usually needs.
    pub fn packed_bytes(&self) -> usize {
        self.entry.lines.count_ones() as usize * LINE_BYTES + (self.entry.steps.len() + 2) * 2 * WORD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_two_writes_near_the_ends_of_lines_are_packed_as_the_bytes_that_they_leave() {
        let ends = [0, 1, 63, 64, 65, 127, 128, 192, 256, 4032, 4095, 4096];
        let ranges = ends.iter().flat_map(|&start| ends.map(|end| start..end)).filter(|it| !it.is_empty());
        for pair in ranges.clone().flat_map(|one| ranges.clone().map(move |other| [one.clone(), other])) {
            let (mut writes, mut ops) = (WriteBuffer::default(), OpsBuilder::default());
            let (mut expected, mut found) = ([0; PAGE_BYTES], [0; PAGE_BYTES]);
            for (nth, range) in (1..).zip(pair.clone()) {
                range.clone().for_each(|at: usize| expected[at] = (at % 251) as u8 + nth);
                let extent = Extent { page: 7, start: range.start as u16, len: range.len() as u16 };
                writes.write(Extent { page: nth.into(), ..extent }, &[255; PAGE_BYTES][range.clone()]);
                writes.write(extent, &expected[range]);
            }
            writes.page(7).unwrap().pack(7, 0, &mut ops);
            for op in ops.finish().iter() {
                let Op::Write { page: 7, start, bytes, read: false } = op else { panic!("{op:?}") };
                assert!(!bytes.contains(&0), "{pair:?} overwrite a byte between them");
                found[start.into()..][..bytes.len()].copy_from_slice(bytes);
            }
            assert!(found == expected, "{pair:?}");
        }
    }
}
