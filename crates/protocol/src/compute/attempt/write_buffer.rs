//! A try's writes, private until it commits.
//!
//! A page keeps only the lines that were written, with one bit for each written byte, so many small writes cost no
//! more than their lines. Ops are packed in three layers: zeroed pages, then bytes, then steps. A step is an add to a
//! word whose value is not known, or a write to part of such a word: these do not commute, so they keep their order.

use std::collections::BTreeMap;
use std::ops::Range;

use smallvec::SmallVec;

use crate::ops::{Op, OpsBuilder};
use crate::space::{Extent, LINE_BYTES, LineMask, Lines, PageNo, each_line};

const WORD: usize = 8;

#[derive(Default)]
pub struct WriteBuffer {
    pages: BTreeMap<PageNo, Page>,
    /// First page to end, neither overlapping nor touching.
    zeroed: BTreeMap<PageNo, PageNo>,
    /// About how much memory it has taken.
    pub held_bytes: usize,
}

#[derive(Default)]
pub struct Page {
    /// The lines that have an element in `bytes` and in `written`, in order.
    lines: LineMask,
    bytes: Vec<[u8; LINE_BYTES]>,
    written: SmallVec<[u64; 4]>,
    /// By word, and within a word in the order in which they were made. No such word is wholly in `written`.
    steps: Vec<Step>,
}

struct Step {
    word: usize,
    change: Change,
}

enum Change {
    Add(i64),
    /// These bytes, at this place within the word.
    Put(usize, SmallVec<[u8; WORD]>),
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

impl WriteBuffer {
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.zeroed.is_empty()
    }

    pub fn page(&self, page: PageNo) -> Option<&Page> {
        self.pages.get(&page)
    }

    pub fn pages(&self) -> impl Iterator<Item = (PageNo, &Page)> {
        self.pages.iter().map(|(&number, page)| (number, page))
    }

    pub fn zeroed(&self) -> impl Iterator<Item = Range<PageNo>> {
        self.zeroed.iter().map(|(&first, &end)| first..end)
    }

    pub fn is_zeroed(&self, page: PageNo) -> bool {
        self.zeroed.range(..=page).next_back().is_some_and(|(_, &end)| page < end)
    }

    pub fn write(&mut self, extent: Extent, from: &[u8]) {
        self.change(extent.page, |page| page.write(extent.bytes().start, from));
    }

    pub fn add(&mut self, word: Extent, delta: i64) {
        self.change(word.page, |page| page.add(word.bytes().start, delta));
    }

    fn change(&mut self, number: PageNo, change: impl FnOnce(&mut Page)) {
        let page = self.pages.entry(number).or_insert_with(|| {
            self.held_bytes += size_of::<Page>();
            Page::default()
        });
        self.held_bytes -= page.held_bytes();
        change(page);
        self.held_bytes += page.held_bytes();
    }

    pub fn zero(&mut self, Range { mut start, mut end }: Range<PageNo>) {
        while let Some((&number, _)) = self.pages.range(start..end).next() {
            self.pages.remove(&number);
        }
        while let Some((&first, &last)) =
            self.zeroed.range(..=end).next_back().filter(|(_, last)| **last >= start)
        {
            self.zeroed.remove(&first);
            (start, end) = (start.min(first), end.max(last));
        }
        self.zeroed.insert(start, end);
    }

    /// The lines that must be read before `extent` can be, since the try's own writes do not settle them.
    pub fn unsettled(&self, extent: Extent) -> LineMask {
        if self.is_zeroed(extent.page) {
            return 0;
        }
        let Some(page) = self.page(extent.page) else { return extent.lines() };
        let open =
            by_line(page.widen(extent.bytes())).filter(|&(line, bits)| bits & !page.written_in(line) != 0);
        open.fold(0, |mask, (line, _)| mask | 1 << line)
    }
}

impl Page {
    /// The lines that it overwrites some part of.
    pub fn put_lines(&self) -> LineMask {
        self.lines
    }

    pub fn added_lines(&self) -> LineMask {
        self.steps.iter().fold(0, |mask, step| mask | 1 << (step.word / LINE_BYTES))
    }

    fn held_bytes(&self) -> usize {
        self.bytes.len() * (LINE_BYTES + size_of::<u64>()) + self.steps.len() * size_of::<Step>()
    }

    fn rank(&self, line: usize) -> usize {
        (self.lines & !(u64::MAX << line)).count_ones() as usize
    }

    /// Where the page's byte `at` is among the kept lines' bytes.
    fn place(&self, at: usize) -> usize {
        self.rank(at / LINE_BYTES) * LINE_BYTES + at % LINE_BYTES
    }

    fn written_in(&self, line: usize) -> u64 {
        if self.lines >> line & 1 == 1 { self.written[self.rank(line)] } else { 0 }
    }

    /// The indices of the steps on words that start within `range`.
    fn steps_in(&self, range: Range<usize>) -> Range<usize> {
        self.steps.partition_point(|step| step.word < range.start)
            ..self.steps.partition_point(|step| step.word < range.end)
    }

    fn has_steps(&self, at: usize) -> bool {
        !self.steps_in(at / WORD * WORD..at + 1).is_empty()
    }

    /// `range`, with the whole of a word at either end that has steps: a sum needs all of its word.
    pub fn widen(&self, Range { start, end }: Range<usize>) -> Range<usize> {
        let start = if self.has_steps(start) { start / WORD * WORD } else { start };
        start..if self.has_steps(end - 1) { end.next_multiple_of(WORD) } else { end }
    }

    fn write(&mut self, mut start: usize, mut from: &[u8]) {
        if !self.steps.is_empty() {
            let head = (start.next_multiple_of(WORD) - start).min(from.len());
            if head > 0 && self.has_steps(start) {
                self.push_step(start / WORD * WORD, Change::Put(start % WORD, from[..head].into()));
                (start, from) = (start + head, &from[head..]);
            }
            let end = start + from.len();
            let tail = end % WORD;
            if (1..=from.len()).contains(&tail) && self.has_steps(end - 1) {
                self.push_step(end - tail, Change::Put(0, from[from.len() - tail..].into()));
                from = &from[..from.len() - tail];
            }
            self.steps.drain(self.steps_in(start..start + from.len()));
        }
        if !from.is_empty() {
            self.put(start, from);
        }
    }

    fn put(&mut self, start: usize, from: &[u8]) {
        if self.bytes.is_empty() {
            self.bytes.reserve_exact((start % LINE_BYTES + from.len()).div_ceil(LINE_BYTES));
        }
        for (line, bits) in by_line(start..start + from.len()) {
            let rank = self.rank(line);
            if self.lines >> line & 1 == 0 {
                self.lines |= 1 << line;
                self.bytes.insert(rank, [0; LINE_BYTES]);
                self.written.insert(rank, 0);
            }
            self.written[rank] |= bits;
        }
        let place = self.place(start);
        self.bytes.as_flattened_mut()[place..][..from.len()].copy_from_slice(from);
    }

    fn add(&mut self, word: usize, delta: i64) {
        if self.written_in(word / LINE_BYTES) >> (word % LINE_BYTES) & 0xff == 0xff {
            let place = self.place(word);
            return add_to(&mut self.bytes.as_flattened_mut()[place..], delta);
        }
        let steps = self.steps_in(word..word + 1);
        match self.steps[steps].last_mut() {
            Some(Step { change: Change::Add(sum), .. }) => *sum = sum.wrapping_add(delta),
            _ => self.push_step(word, Change::Add(delta)),
        }
    }

    fn push_step(&mut self, word: usize, change: Change) {
        self.steps.insert(self.steps_in(word..word + 1).end, Step { word, change });
    }

    /// Lays the writes over `bytes`, which hold the page from `start` on, and which [`Page::widen`] leaves as they are.
    pub fn overlay(&self, start: usize, bytes: &mut [u8]) {
        let range = start..start + bytes.len();
        for (line, bits) in by_line(range.clone()) {
            for run in runs(bits & self.written_in(line)) {
                let at = line * LINE_BYTES + run.start - start;
                bytes[at..][..run.len()].copy_from_slice(&self.bytes[self.rank(line)][run]);
            }
        }
        for step in &self.steps[self.steps_in(range)] {
            let word = &mut bytes[step.word - start..];
            match &step.change {
                Change::Add(delta) => add_to(word, *delta),
                Change::Put(at, put) => word[*at..][..put.len()].copy_from_slice(put),
            }
        }
    }

    /// Packs the page's writes, and the fact that its `read` lines were read.
    pub fn pack(&self, page: PageNo, read: LineMask, ops: &mut OpsBuilder) {
        let mut unsaid = read;
        let mut pack_run = |run: Range<usize>| {
            let lines = Extent { page, start: run.start as u16, len: run.len() as u16 }.lines();
            let was_read = lines & !read == 0;
            if was_read {
                unsaid &= !lines;
            }
            let bytes = &self.bytes.as_flattened()[self.place(run.start)..][..run.len()];
            ops.push(Op::Write { page, start: run.start as u16, read: was_read, bytes });
        };
        let mut open = 0..0;
        for (line, &written) in each_line(self.lines).zip(&self.written) {
            for run in runs(written) {
                let run = line * LINE_BYTES + run.start..line * LINE_BYTES + run.end;
                if open.end == run.start {
                    open.end = run.end;
                } else {
                    Some(std::mem::replace(&mut open, run)).filter(|run| !run.is_empty()).map(&mut pack_run);
                }
            }
        }
        if !open.is_empty() {
            pack_run(open);
        }
        for Step { word, change } in &self.steps {
            ops.push(match change {
                Change::Add(delta) => Op::Add { page, start: *word as u16, delta: *delta },
                Change::Put(at, bytes) => Op::Write { page, start: (word + at) as u16, read: false, bytes },
            });
        }
        if unsaid != 0 {
            ops.push(Op::Read(Lines { page, mask: unsaid }));
        }
    }

    /// A little more than [`Page::pack`] usually needs.
    pub fn packed_bytes(&self) -> usize {
        self.bytes.len() * LINE_BYTES + (self.steps.len() + 2) * 2 * WORD
    }
}

fn add_to(bytes: &mut [u8], delta: i64) {
    let word = bytes.first_chunk_mut::<WORD>().expect("a word lies within its line");
    *word = i64::from_le_bytes(*word).wrapping_add(delta).to_le_bytes();
}
