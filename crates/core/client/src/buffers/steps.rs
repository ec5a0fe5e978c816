//! The changes to a page that must keep their order.
//!
//! A step is an add to a word whose value is not known, or a write to part of such a word: these do not commute.

use std::ops::Range;

use holdfast_wire::ops::{Op, OpsBuilder};
use holdfast_wire::space::{LINE_BYTES, LineMask, PageNo};
use smallvec::SmallVec;

pub const WORD: usize = 8;

/// By word, and within a word in the order in which they were made.
#[derive(Default)]
pub struct Steps(Vec<Step>);

struct Step {
    word: usize,
    change: Change,
}

enum Change {
    Add(i64),
    /// These bytes, at this place within the word.
    Put(usize, SmallVec<[u8; WORD]>),
}

impl Steps {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn held_bytes(&self) -> usize {
        self.len() * size_of::<Step>()
    }

    pub fn lines(&self) -> LineMask {
        self.0.iter().fold(0, |mask, step| mask | 1 << (step.word / LINE_BYTES))
    }

    /// The indices of the steps on words that start within `range`.
    fn within(&self, range: Range<usize>) -> Range<usize> {
        self.0.partition_point(|step| step.word < range.start)
            ..self.0.partition_point(|step| step.word < range.end)
    }

    fn cover(&self, at: usize) -> bool {
        !self.within(at / WORD * WORD..at + 1).is_empty()
    }

    /// `range`, with the whole of a word at either end that has steps: a sum needs all of its word.
    pub fn widen(&self, Range { start, end }: Range<usize>) -> Range<usize> {
        let start = if self.cover(start) { start / WORD * WORD } else { start };
        start..if self.cover(end - 1) { end.next_multiple_of(WORD) } else { end }
    }

    /// Takes the ends of a write that fall on part of a word with steps, and drops the steps that it overwrites. Returns
    /// the rest of the write.
    pub fn write<'a>(&mut self, mut start: usize, mut from: &'a [u8]) -> (usize, &'a [u8]) {
        if self.0.is_empty() {
            return (start, from);
        }
        let head = (start.next_multiple_of(WORD) - start).min(from.len());
        if head > 0 && self.cover(start) {
            self.push(start / WORD * WORD, Change::Put(start % WORD, from[..head].into()));
            start += head;
            from = &from[head..];
        }
        let end = start + from.len();
        let tail = end % WORD;
        if (1..=from.len()).contains(&tail) && self.cover(end - 1) {
            self.push(end - tail, Change::Put(0, from[from.len() - tail..].into()));
            from = &from[..from.len() - tail];
        }
        self.0.drain(self.within(start..start + from.len()));
        (start, from)
    }

    pub fn add(&mut self, word: usize, delta: i64) {
        let steps = self.within(word..word + 1);
        match self.0[steps].last_mut() {
            Some(Step { change: Change::Add(sum), .. }) => *sum = sum.wrapping_add(delta),
            _ => self.push(word, Change::Add(delta)),
        }
    }

    fn push(&mut self, word: usize, change: Change) {
        self.0.insert(self.within(word..word + 1).end, Step { word, change });
    }

    /// `bytes` hold the page from `start` on, and [`Steps::widen`] leaves them as they are.
    pub fn overlay(&self, start: usize, bytes: &mut [u8]) {
        for step in &self.0[self.within(start..start + bytes.len())] {
            let word = &mut bytes[step.word - start..];
            match &step.change {
                Change::Add(delta) => add_to(word, *delta),
                Change::Put(at, put) => word[*at..][..put.len()].copy_from_slice(put),
            }
        }
    }

    pub fn pack(&self, page: PageNo, ops: &mut OpsBuilder) {
        for Step { word, change } in &self.0 {
            ops.push(match change {
                Change::Add(delta) => Op::Add { page, start: *word as u16, delta: *delta },
                Change::Put(at, bytes) => Op::Write { page, start: (word + at) as u16, read: false, bytes },
            });
        }
    }
}

pub fn add_to(bytes: &mut [u8], delta: i64) {
    let word = bytes.first_chunk_mut::<WORD>().expect("a word lies within its line");
    *word = i64::from_le_bytes(*word).wrapping_add(delta).to_le_bytes();
}
