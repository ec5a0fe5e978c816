//! The sizes that a replica's state has had along the log that it keeps.
//!
//! A few megabytes of entries can write to a gigabyte of pages, and free them again. A follower that was away promised no room for
//! that, and the leader's claim is only the present size. So each append says how large its entries and the later ones make the
//! state. A follower that has no room for that takes a copy instead.

use std::collections::VecDeque;

#[derive(Debug, Default)]
pub(super) struct Peaks {
    /// Each is an index, and a size in pages that the state had there or shortly before. Indexes rise, and sizes fall.
    peaks: VecDeque<(u64, u64)>,
    /// A follower has no room for the entries up to here.
    refused: u64,
}

impl Peaks {
    /// `base` is the last entry that the log no longer keeps.
    #[inline]
    pub fn note(&mut self, applied: u64, pages: u64, base: u64) {
        while self.peaks.back().is_some_and(|&(_, earlier)| earlier <= pages) {
            self.peaks.pop_back();
        }
        if self.peaks.back().is_none_or(|&(index, _)| index < applied) {
            self.peaks.push_back((applied, pages));
        }
        while self.peaks.front().is_some_and(|&(index, _)| index <= base) {
            self.peaks.pop_front();
        }
    }

    fn highest_after(&self, index: u64) -> (u64, u64) {
        let place = self.peaks.partition_point(|&(at, _)| at <= index);
        self.peaks.get(place).copied().unwrap_or_default()
    }

    /// The most pages that the applied entries after this index lead through.
    #[inline]
    pub fn pages_after(&self, index: u64) -> u64 {
        self.highest_after(index).1
    }

    pub fn note_refusal(&mut self, after: u64) {
        self.refused = self.refused.max(self.highest_after(after).0);
    }

    /// The log should be trimmed up to here, so that those who need it get a copy.
    pub fn refused(&self) -> u64 {
        self.refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_is_told_of_the_highest_peak_that_lies_ahead_of_it() {
        let mut peaks = Peaks::default();
        [(1, 10), (2, 90), (3, 20), (4, 50), (4, 40), (5, 30)]
            .into_iter()
            .for_each(|(index, pages)| peaks.note(index, pages, 0));
        assert_eq!([0, 1, 2, 3, 4, 5].map(|index| peaks.pages_after(index)), [90, 90, 50, 50, 30, 0]);
        peaks.note_refusal(2);
        assert_eq!(peaks.refused(), 4);
        peaks.note(6, 30, 4);
        assert_eq!(peaks.peaks, [(6, 30)]);
    }
}
