//! Runs of bytes within one page, packed so that a field of each record of an array costs one byte more than itself.
//!
//! A run is a number, perhaps a length, and its bytes. The number is twice the gap since the last run's end, plus one if
//! a length follows; otherwise the run is as long as the last. Both take one byte below 128, and else two.

use crate::space::{Extent, LineMask, PAGE_BYTES};

/// Set in a number's first byte if a second has the rest of its bits.
const MORE: u8 = 0x80;

/// The packed writes of one [`Op::Scatter`](super::Op::Scatter), in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Runs<'a>(pub(super) &'a [u8]);

struct Reader<'a> {
    rest: &'a [u8],
    /// Of the last run.
    end: usize,
    len: usize,
}

impl<'a> Reader<'a> {
    fn number(&mut self) -> Option<usize> {
        let &low = self.rest.split_off_first()?;
        let high = if low & MORE == 0 { 0 } else { *self.rest.split_off_first()? };
        Some(usize::from(low & !MORE) | usize::from(high) << 7)
    }

    /// Where the next run starts, and its bytes. None at the end, and if it is malformed.
    fn run(&mut self) -> Option<(usize, &'a [u8])> {
        let number = self.number()?;
        if number % 2 == 1 {
            self.len = self.number()?;
        }
        let start = self.end + number / 2;
        self.end = start + self.len;
        let bytes = self.rest.split_off(..self.len)?;
        (self.len > 0 && self.end <= PAGE_BYTES).then_some((start, bytes))
    }
}

impl<'a> Runs<'a> {
    /// Undoes [`Runs::packed`].
    pub fn of_packed(packed: &'a [u8]) -> Runs<'a> {
        Runs(packed)
    }

    /// As they are sent.
    pub fn packed(self) -> &'a [u8] {
        self.0
    }

    fn reader(self) -> Reader<'a> {
        Reader { rest: self.0, end: 0, len: 0 }
    }

    /// The lines that they touch. None if they are malformed.
    pub(super) fn lines(self) -> Option<LineMask> {
        let mut reader = self.reader();
        let mut lines = 0;
        while !reader.rest.is_empty() {
            let (start, bytes) = reader.run()?;
            lines |= Extent { page: 0, start: start as u16, len: bytes.len() as u16 }.lines();
        }
        Some(lines)
    }

    /// Each one's place in the page, and its bytes.
    pub fn iter(self) -> impl Iterator<Item = (usize, &'a [u8])> {
        let mut reader = self.reader();
        std::iter::from_fn(move || reader.run())
    }

    /// Writes them into a whole page.
    #[inline]
    pub fn overlay(self, page: &mut [u8]) {
        let mut reader = self.reader();
        while let Some((start, bytes)) = reader.run() {
            page[start..][..bytes.len()].copy_from_slice(bytes);
        }
    }
}

/// Packs one page's [`Runs`].
#[derive(Default)]
pub struct RunsBuilder {
    packed: Vec<u8>,
    /// Of the last run.
    end: usize,
    len: usize,
}

impl RunsBuilder {
    /// Runs come in order, and do not overlap.
    pub fn push(&mut self, start: usize, bytes: &[u8]) {
        let has_length = bytes.len() != self.len;
        self.number(2 * (start - self.end) + usize::from(has_length));
        if has_length {
            self.number(bytes.len());
        }
        self.packed.extend_from_slice(bytes);
        self.len = bytes.len();
        self.end = start + bytes.len();
    }

    /// For another page.
    pub fn clear(&mut self) {
        self.packed.clear();
        (self.end, self.len) = (0, 0);
    }

    fn number(&mut self, number: usize) {
        if number < usize::from(MORE) {
            self.packed.push(number as u8);
        } else {
            self.packed.extend([number as u8 | MORE, (number >> 7) as u8]);
        }
    }

    /// All that has been pushed so far.
    #[inline]
    pub fn runs(&self) -> Runs<'_> {
        Runs(&self.packed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_land_where_they_were_written() {
        let (mut builder, mut expected) = (RunsBuilder::default(), [0; PAGE_BYTES]);
        for (start, len) in [(0, 1), (64, 1), (129, 200), (329, 200), (3000, 2), (4094, 2)] {
            expected[start..][..len].fill(start as u8 | 1);
            builder.push(start, &expected[start..][..len]);
        }
        let mut page = [0; PAGE_BYTES];
        builder.runs().overlay(&mut page);
        assert_eq!(page, expected);
        assert_eq!(builder.runs().lines(), Some(0x1ff | 1 << 46 | 1 << 63));
    }

    #[test]
    fn malformed_runs_have_no_lines() {
        let no_length = &[0, 7];
        let cut_short = &[1, 2, 7];
        let half_a_number = &[1, 1, 7, 0x80];
        let past_the_page = &[0xff, 0x3f, 2, 7, 7];
        for packed in [&no_length[..], cut_short, half_a_number, past_the_page] {
            assert_eq!(Runs(packed).lines(), None);
        }
    }
}
