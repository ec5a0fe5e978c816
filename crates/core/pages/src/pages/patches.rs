//! How a cold page differs from its [image](super::images).
//!
//! Changes are kept as they come, with their times. Those whose past nobody needs are *settled*, and the others become undo records
//! when the page is read in. Once the settled ones take much room they are merged into one record for each line, so that they never
//! take much more than the lines themselves would.

use holdfast_wire::checksum::local_sum;
use holdfast_wire::chunk::Piece;
use holdfast_wire::message::{decode, encode};
use holdfast_wire::ops::add_to;
use holdfast_wire::space::{LINE_BYTES, LineMask, PAGE_BYTES, each_line};

const WORD_BYTES: usize = 8;
const MOST_UNMERGED_BYTES: usize = PAGE_BYTES / 2;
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
    merged: Vec<Line>,
    /// The later changes, in the order in which they were made, each with a checksum behind it.
    pieces: Vec<u8>,
    /// How much of those is settled.
    settled_bytes: usize,
}

impl Patches {
    /// These lines of a page that is being evicted.
    pub fn of_lines<'a>(lines: LineMask, read: impl Fn(usize) -> &'a [u8]) -> Patches {
        let mut merged = Vec::with_capacity(lines.count_ones() as usize);
        let whole = |line| Line::new(line, read(line).try_into().expect("it is one line"), u64::MAX);
        merged.extend(each_line(lines).map(whole));
        Patches { merged, ..Patches::default() }
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Patches>() + self.merged.capacity() * size_of::<Line>() + self.pieces.capacity()
    }

    pub fn is_empty(&self) -> bool {
        self.merged.is_empty() && self.pieces.is_empty()
    }

    /// Whether they can stay as they are once a newer image has them. An add would be made twice, and an undo record from the wrong bytes.
    pub fn can_be_repeated(&self) -> bool {
        self.settled_bytes == self.pieces.len()
            && self.merged.iter().all(|line| line.added == 0)
            && pieces(&self.pieces).all(|patch| matches!(patch, Piece::Bytes { .. }))
    }

    /// Adds a change, and keeps its time.
    pub fn push(&mut self, patch: &Piece<'_>) {
        const MOST_HEADER_BYTES: usize = 32;
        let len = if let Piece::Bytes { bytes, .. } = patch { bytes.len() } else { 0 };
        let start = self.pieces.len();
        self.pieces.reserve_exact(len + MOST_HEADER_BYTES);
        encode(patch, &mut self.pieces);
        let sum = local_sum(&self.pieces[start..]);
        self.pieces.extend(sum.to_le_bytes());
    }

    /// Nobody needs the past of any change so far.
    pub fn settle(&mut self) {
        self.settled_bytes = self.pieces.len();
        if self.settled_bytes > MOST_UNMERGED_BYTES {
            self.merge_settled();
        }
    }

    fn merge_settled(&mut self) {
        let all = std::mem::take(&mut self.pieces);
        let (settled, timed) = all.split_at(self.settled_bytes);
        for patch in pieces(settled) {
            if !(self.pieces.is_empty() && self.merge(&patch)) {
                self.push(&patch);
            }
        }
        self.settled_bytes = self.pieces.len();
        self.pieces.extend_from_slice(timed);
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
                .is_ok_and(|at| self.merged[at].added_bytes() & 1 << (edge % LINE_BYTES) != 0)
    }

    fn find(&self, line: usize) -> Result<usize, usize> {
        self.merged.binary_search_by_key(&(line as u8), |it| it.number)
    }

    fn line(&mut self, line: usize) -> &mut Line {
        let at = self.find(line).unwrap_or_else(|at| {
            self.merged.reserve_exact(1);
            self.merged.insert(at, Line::new(line, [0; LINE_BYTES], 0));
            at
        });
        &mut self.merged[at]
    }

    fn write(&mut self, mut start: usize, mut bytes: &[u8]) {
        let lines = start / LINE_BYTES..(start + bytes.len()).div_ceil(LINE_BYTES);
        self.merged.reserve_exact(lines.filter(|&line| self.find(line).is_err()).count());
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(bytes.len().min(LINE_BYTES - start % LINE_BYTES));
            self.line(start / LINE_BYTES).write(start % LINE_BYTES, part);
            start += part.len();
            bytes = rest;
        }
    }

    /// A newer image has what is settled of the other lines.
    pub fn retain(&mut self, lines: LineMask) {
        let all = std::mem::take(&mut self.pieces);
        let (settled, timed) = all.split_at(self.settled_bytes);
        let lines_of = |patch: &Piece<'_>| patch.change().expect("a patch is of a page").0.lines();
        // If a change that stays reached into another line, it would undo the later ones there.
        let is_clean_cut =
            pieces(settled).all(|it| lines_of(&it) & lines == 0 || lines_of(&it) & !lines == 0);
        if is_clean_cut {
            pieces(settled).filter(|it| lines_of(it) & lines != 0).for_each(|it| self.push(&it));
            self.settled_bytes = self.pieces.len();
            self.pieces.reserve_exact(timed.len());
            self.pieces.extend_from_slice(timed);
        } else {
            self.pieces = all;
            self.merge_settled();
        }
        self.merged.retain(|line| lines & 1 << line.number != 0);
        self.merged.shrink_to_fit();
    }

    /// Makes the settled changes in the image.
    pub fn overlay_settled(&self, image: &mut [u8; PAGE_BYTES]) {
        for line in &self.merged {
            line.overlay(&mut image[usize::from(line.number) * LINE_BYTES..][..LINE_BYTES]);
        }
        pieces(&self.pieces[..self.settled_bytes]).for_each(|patch| overlay(&patch, image));
    }

    /// The changes that follow the settled ones. With no bytes, the page was zeroed.
    pub fn timed(&self) -> impl Iterator<Item = Piece<'_>> {
        pieces(&self.pieces[self.settled_bytes..])
    }

    /// Makes all the changes in the image.
    pub fn overlay(&self, image: &mut [u8; PAGE_BYTES]) {
        self.overlay_settled(image);
        self.timed().for_each(|patch| overlay(&patch, image));
    }
}

fn overlay(patch: &Piece<'_>, image: &mut [u8; PAGE_BYTES]) {
    match *patch {
        Piece::Bytes { bytes: [], .. } => image.fill(0),
        Piece::Bytes { start, bytes, .. } => image[start.into()..][..bytes.len()].copy_from_slice(bytes),
        Piece::Add { start, delta, .. } => add_to(&mut image[start.into()..], delta),
        Piece::Rest(_) => unreachable!("a patch is of a page"),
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
            patches.push(&write(start, &[7]));
            patches.push(&Piece::Add { page: 0, start: 64, time: Time(1), delta: 1 });
            patches.settle();
            assert!(patches.size_bytes() < MOST_UNMERGED_BYTES + 4 * size_of::<Line>());
        }
        patches.merge_settled();
        assert_eq!(patches.size_bytes(), size_of::<Patches>() + 2 * size_of::<Line>());
        let mut image = [0; PAGE_BYTES];
        patches.overlay(&mut image);
        assert_eq!((&image[..64], &image[64..72]), (&[7; 64][..], &1000u64.to_le_bytes()[..]));
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn a_settled_change_that_has_changed_in_memory_is_not_made() {
        let mut patches = Patches::default();
        patches.push(&write(0, &[7; PAGE_BYTES]));
        patches.settle();
        patches.merged[0].replaced ^= 2;
        patches.overlay(&mut [0; PAGE_BYTES]);
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn a_timed_change_that_has_changed_in_memory_is_not_made() {
        let mut patches = Patches::default();
        patches.push(&write(0, &[7; 8]));
        patches.pieces[8] ^= 1;
        patches.overlay(&mut [0; PAGE_BYTES]);
    }
}
