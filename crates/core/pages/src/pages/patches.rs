//! How a cold page differs from its [image](super::images).
//!
//! Changes whose past nobody needs are *settled*: merged into one record for each line, so that they never take more than the lines
//! themselves would. The later ones keep their times, and become undo records when the page is read in.

use holdfast_wire::checksum::local_sum;
use holdfast_wire::chunk::Piece;
use holdfast_wire::message::{decode, encode};
use holdfast_wire::ops::add_to;
use holdfast_wire::space::{LINE_BYTES, LineMask, PAGE_BYTES, each_line};

const WORD_BYTES: usize = 8;
const CHANGED: &str =
    "a patch has changed in memory, so this node stops. Its disk is not affected. Test this machine's memory";

/// A bit for each of these bytes of a line.
fn byte_mask(start: usize, len: usize) -> u64 {
    u64::MAX >> (LINE_BYTES - len) << start
}

#[derive(Clone, Debug)]
struct Line {
    bytes: [u8; LINE_BYTES],
    /// A bit for each byte that replaces the image's.
    replaced: u64,
    sum: u32,
    /// A bit for each word that is to be added to the image's. None of its bytes is replaced.
    added: u8,
    number: u8,
}

impl Line {
    fn new(number: usize, bytes: [u8; LINE_BYTES], replaced: u64) -> Line {
        let line = Line { bytes, replaced, sum: 0, added: 0, number: number as u8 };
        Line { sum: line.checksum(), ..line }
    }

    fn checksum(&self) -> u32 {
        let labels = u32::from_le_bytes([self.added, self.number, 0, 0]);
        local_sum(&self.bytes) ^ local_sum(&self.replaced.to_le_bytes()).rotate_left(1) ^ labels
    }

    fn check(&self) {
        assert!(self.sum == self.checksum(), "{CHANGED}");
    }

    fn added_bytes(&self) -> u64 {
        each_line(self.added.into()).fold(0, |mask, word| mask | byte_mask(word * WORD_BYTES, WORD_BYTES))
    }

    fn write(&mut self, start: usize, bytes: &[u8]) {
        self.check();
        self.bytes[start..][..bytes.len()].copy_from_slice(bytes);
        self.replaced |= byte_mask(start, bytes.len());
        for word in start / WORD_BYTES..(start + bytes.len()).div_ceil(WORD_BYTES) {
            self.added &= !(1 << word);
        }
        self.sum = self.checksum();
    }

    /// Returns false if only a part of the word is known.
    fn add(&mut self, start: usize, delta: i64) -> bool {
        self.check();
        let word = byte_mask(start, WORD_BYTES);
        if self.replaced & word == 0 {
            self.added |= 1 << (start / WORD_BYTES);
        } else if self.replaced & word != word {
            return false;
        }
        add_to(&mut self.bytes[start..], delta);
        self.sum = self.checksum();
        true
    }

    fn overlay(&self, image: &mut [u8]) {
        self.check();
        if self.replaced == u64::MAX {
            return image.copy_from_slice(&self.bytes);
        }
        each_line(self.replaced).for_each(|at| image[at] = self.bytes[at]);
        for at in each_line(self.added.into()).map(|word| word * WORD_BYTES) {
            let delta = self.bytes[at..].first_chunk().expect("a word lies within its line");
            add_to(&mut image[at..], i64::from_le_bytes(*delta));
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Patches {
    /// Ascending.
    settled: Vec<Line>,
    /// In the order in which they were made, each with a checksum behind it.
    timed: Vec<u8>,
}

impl Patches {
    /// These lines of a page that is being evicted.
    pub fn of_lines<'a>(lines: LineMask, read: impl Fn(usize) -> &'a [u8]) -> Patches {
        let mut settled = Vec::with_capacity(lines.count_ones() as usize);
        let whole = |line| Line::new(line, read(line).try_into().expect("it is one line"), u64::MAX);
        settled.extend(each_line(lines).map(whole));
        Patches { settled, timed: Vec::new() }
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Patches>() + self.settled.capacity() * size_of::<Line>() + self.timed.capacity()
    }

    pub fn timed_bytes(&self) -> usize {
        self.timed.len()
    }

    pub fn is_empty(&self) -> bool {
        self.settled.is_empty() && self.timed.is_empty()
    }

    /// Adds a change, and keeps its time.
    pub fn push(&mut self, patch: &Piece<'_>) {
        const MOST_HEADER_BYTES: usize = 40;
        let len = if let Piece::Bytes { bytes, .. } = patch { bytes.len() } else { 0 };
        let start = self.timed.len();
        self.timed.reserve_exact(len + MOST_HEADER_BYTES);
        encode(patch, &mut self.timed);
        let sum = local_sum(&self.timed[start..]);
        self.timed.extend(sum.to_le_bytes());
    }

    /// Adds a change whose past nobody needs.
    pub fn push_settled(&mut self, patch: &Piece<'_>) {
        if !(self.timed.is_empty() && self.merge(patch)) {
            self.push(patch);
        }
    }

    /// Nobody needs the past of any change so far.
    pub fn settle(&mut self) {
        let timed = std::mem::take(&mut self.timed);
        pieces(&timed).for_each(|patch| self.push_settled(&patch));
    }

    /// Returns false, and changes no byte, if a word would be partly replaced and partly added to. That depends on the image.
    fn merge(&mut self, patch: &Piece<'_>) -> bool {
        match *patch {
            Piece::Bytes { bytes: [], .. } => self.write(0, &[0; PAGE_BYTES]),
            Piece::Bytes { start, bytes, .. } => {
                let start = usize::from(start);
                if [start, start + bytes.len()].into_iter().any(|edge| self.cuts_added_word(edge)) {
                    return false;
                }
                self.write(start, bytes);
            }
            Piece::Add { start, delta, .. } => {
                let start = usize::from(start);
                return self.line(start / LINE_BYTES).add(start % LINE_BYTES, delta);
            }
            Piece::Rest(_) => unreachable!("a patch is of a page"),
        }
        true
    }

    fn cuts_added_word(&self, edge: usize) -> bool {
        !edge.is_multiple_of(WORD_BYTES)
            && self
                .find(edge / LINE_BYTES)
                .is_ok_and(|at| self.settled[at].added_bytes() & 1 << (edge % LINE_BYTES) != 0)
    }

    fn find(&self, line: usize) -> Result<usize, usize> {
        self.settled.binary_search_by_key(&(line as u8), |it| it.number)
    }

    fn line(&mut self, line: usize) -> &mut Line {
        let at = self.find(line).unwrap_or_else(|at| {
            self.settled.reserve_exact(1);
            self.settled.insert(at, Line::new(line, [0; LINE_BYTES], 0));
            at
        });
        &mut self.settled[at]
    }

    fn write(&mut self, mut start: usize, mut bytes: &[u8]) {
        let lines = start / LINE_BYTES..(start + bytes.len()).div_ceil(LINE_BYTES);
        self.settled.reserve_exact(lines.filter(|&line| self.find(line).is_err()).count());
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(bytes.len().min(LINE_BYTES - start % LINE_BYTES));
            self.line(start / LINE_BYTES).write(start % LINE_BYTES, part);
            start += part.len();
            bytes = rest;
        }
    }

    /// A newer image has the other settled lines.
    pub fn retain(&mut self, lines: LineMask) {
        self.settled.retain(|line| lines & 1 << line.number != 0);
        self.settled.shrink_to_fit();
    }

    /// Makes the settled changes in the image.
    pub fn overlay_settled(&self, image: &mut [u8; PAGE_BYTES]) {
        for line in &self.settled {
            line.overlay(&mut image[usize::from(line.number) * LINE_BYTES..][..LINE_BYTES]);
        }
    }

    /// The changes that follow the settled ones. With no bytes, the page was zeroed.
    pub fn timed(&self) -> impl Iterator<Item = Piece<'_>> {
        pieces(&self.timed)
    }

    /// Makes all the changes in the image.
    pub fn overlay(&self, image: &mut [u8; PAGE_BYTES]) {
        self.overlay_settled(image);
        for patch in self.timed() {
            match patch {
                Piece::Bytes { bytes: [], .. } => image.fill(0),
                Piece::Bytes { start, bytes, .. } => {
                    image[start.into()..][..bytes.len()].copy_from_slice(bytes)
                }
                Piece::Add { start, delta, .. } => add_to(&mut image[start.into()..], delta),
                Piece::Rest(_) => unreachable!("a patch is of a page"),
            }
        }
    }
}

fn pieces(mut timed: &[u8]) -> impl Iterator<Item = Piece<'_>> {
    std::iter::from_fn(move || {
        if timed.is_empty() {
            return None;
        }
        let (patch, rest) = decode(timed).expect(CHANGED);
        let sum = local_sum(&timed[..timed.len() - rest.len()]);
        timed = rest.strip_prefix(&sum.to_le_bytes()).expect(CHANGED);
        Some(patch)
    })
}

#[cfg(test)]
mod tests {
    use holdfast_wire::time::Time;

    use super::*;

    fn write(start: u16, bytes: &[u8]) -> Piece<'_> {
        Piece::Bytes { page: 0, start, time: Time(1), bytes }
    }

    #[test]
    fn settled_changes_take_no_more_however_often_their_lines_are_written() {
        let mut patches = Patches::default();
        for start in (0..1000).map(|nth| nth % 64) {
            patches.push_settled(&write(start, &[7]));
            patches.push_settled(&Piece::Add { page: 0, start: 64, time: Time(1), delta: 1 });
        }
        assert_eq!(patches.size_bytes(), size_of::<Patches>() + 2 * size_of::<Line>());
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn a_settled_change_that_has_changed_in_memory_is_not_made() {
        let mut patches = Patches::default();
        patches.push_settled(&write(0, &[7]));
        patches.settled[0].replaced ^= 2;
        patches.overlay(&mut [0; PAGE_BYTES]);
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn a_timed_change_that_has_changed_in_memory_is_not_made() {
        let mut patches = Patches::default();
        patches.push(&write(0, &[7; 8]));
        patches.timed[8] ^= 1;
        patches.overlay(&mut [0; PAGE_BYTES]);
    }
}
