//! Finding the lines at which calls gather.
//!
//! A call first runs in its caller's process. Its home counts, for each line, the calls that write it, wait for it or are sent
//! about it. Once a line is *busy*, a call that meets it is refused, and goes to an executor instead. When few calls come any
//! more, the line cools and they run where they are made again. This decides where a call runs, never what it does.

use holdfast_wire::message::{Read, Refusal, When};
use holdfast_wire::ops::Ops;
use holdfast_wire::space::{Border, LineMask, Lines, PageNo, each_line};
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;
use rustc_hash::FxHashMap;

use super::locks::{Access, Mode, accesses};

/// Calls in a period that make a line busy, and that keep it so. A line serves some tens of sections a second across a
/// network, and an executor loses little by having a line too many.
const CALLS_TO_BECOME_BUSY: u32 = 10;
const CALLS_TO_STAY_BUSY: u32 = 5;
const MAX_COUNTED_LINES: usize = 1 << 16;
/// Of a call with more writes, only so many are counted.
const MAX_COUNTED_WRITES: usize = 256;

#[inline]
pub fn is_of_call(read: &Read) -> bool {
    matches!(read.when, When::Latest { age, .. } if age.is_of_call())
}

#[derive(Default)]
pub struct BusyLines {
    /// The calls of this period, by page and line. A busy line begins with half its count of the last.
    counts: FxHashMap<(PageNo, u8), u32>,
    period_ends_at: Now,
    /// No mask is zero. Each line has been counted often in this period or the last, or an executor has it, which bounds them.
    busy: FxHashMap<PageNo, LineMask>,
    has_news: bool,
    border: Border,
}

impl BusyLines {
    pub fn new(border: Border) -> BusyLines {
        BusyLines { border, ..BusyLines::default() }
    }

    /// Counts one call at each of the lines. The library's own records lie beyond the programs' space, and no count makes them busy.
    pub fn count(&mut self, lines: Lines) {
        if self.border.is_of_books(lines.offset()) {
            return;
        }
        for line in each_line(lines.mask) {
            self.make_room();
            let count = self.counts.entry((lines.page, line as u8)).or_default();
            *count = count.saturating_add(1);
            if *count == CALLS_TO_BECOME_BUSY {
                self.make_busy(Lines { mask: 1 << line, ..lines });
            }
        }
    }

    /// For the rest of the period, at least. There must be some lines.
    pub fn make_busy(&mut self, lines: Lines) {
        let mask = self.busy.entry(lines.page).or_default();
        self.has_news |= *mask & lines.mask != lines.mask;
        *mask |= lines.mask;
    }

    /// Misra and Gries's rule. Each count that it lowers was raised before, so a call pays a constant share of the work.
    fn make_room(&mut self) {
        while self.counts.len() >= MAX_COUNTED_LINES {
            self.counts.retain(|_, count| {
                *count -= 1;
                *count > 0
            });
        }
    }

    pub fn of_page(&self, page: PageNo) -> LineMask {
        self.busy.get(&page).copied().unwrap_or(0)
    }

    /// The offset of the first of the lines that is busy.
    #[inline]
    pub fn first_among(&self, lines: Lines) -> Option<u64> {
        let mask = self.busy.get(&lines.page)? & lines.mask;
        (mask != 0).then(|| Lines { mask, ..lines }.offset())
    }

    /// The busy line that sends a read to an executor, if it is a call's and meets one.
    #[inline]
    pub fn met_by(&self, read: &Read) -> Option<u64> {
        let extents = if is_of_call(read) { &read.extents[..] } else { &[] };
        extents.iter().find_map(|&extent| self.first_among(extent.into()))
    }

    /// Refuses or counts the prepare of a call that has run in its caller's process. The ops are valid.
    pub fn check_call(&mut self, ops: &Ops) -> Result<(), Refusal> {
        let touched = || {
            accesses(ops).filter_map(|access| match access {
                Access::Lines { lines, mode, .. } => Some((lines, mode)),
                Access::Zero(_) => None,
            })
        };
        if let Some(offset) = touched().find_map(|(lines, _)| self.first_among(lines)) {
            return Err(Refusal::Busy(offset));
        }
        let written = touched().filter(|&(_, mode)| mode == Mode::Write);
        written.take(MAX_COUNTED_WRITES).for_each(|(lines, _)| self.count(lines));
        Ok(())
    }

    /// Whether a line has become busy since this was last asked.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    pub fn cool(&mut self, now: Now) {
        if now < self.period_ends_at {
            return;
        }
        self.period_ends_at = now + CHORE_INTERVAL;
        self.busy.retain(|&page, mask| {
            for line in each_line(*mask) {
                if self.counts.get(&(page, line as u8)).is_none_or(|&count| count < CALLS_TO_STAY_BUSY) {
                    *mask &= !(1 << line);
                }
            }
            *mask != 0
        });
        // A line near the limit would otherwise cool and become busy by chance, and all that it leads to would go back and forth.
        self.counts.retain(|&(page, line), count| {
            *count = (*count / 2).min(CALLS_TO_BECOME_BUSY - 1);
            *count > 0 && self.busy.get(&page).is_some_and(|mask| mask & 1 << line != 0)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: Lines = Lines { page: 3, mask: LineMask::MAX };
    const LINE: Lines = Lines { page: 3, mask: 1 << 7 };

    #[test]
    fn a_line_becomes_busy_at_ten_calls_a_second_and_cools_below_three() {
        let mut lines = BusyLines::default();
        let periods =
            [(9, false), (9, false), (10, true), (0, true), (3, true), (3, true), (2, false), (9, false)];
        for (second, (calls, is_busy)) in (0..).zip(periods) {
            (0..calls).for_each(|_| lines.count(LINE));
            assert_eq!(lines.take_news(), calls == 10);
            lines.cool(Now::from_secs(second));
            assert_eq!(lines.first_among(PAGE), is_busy.then(|| LINE.offset()), "second {second}");
        }
    }

    #[test]
    fn a_busy_line_is_found_among_more_quiet_ones_than_can_be_counted() {
        let mut lines = BusyLines::default();
        for page in 10..10_000 {
            lines.count(Lines { page, ..PAGE });
            if page % 100 == 0 {
                lines.count(LINE);
            }
            assert!(lines.counts.len() <= MAX_COUNTED_LINES);
        }
        assert_eq!(lines.busy.len(), 1);
        assert_eq!(lines.first_among(PAGE), Some(LINE.offset()));
    }

    #[test]
    fn the_librarys_own_lines_are_never_busy() {
        let own = Lines::at(Border::Low.offset());
        let mut lines = BusyLines::default();
        (0..100).for_each(|_| lines.count(own));
        assert_eq!(lines.first_among(own), None);
    }
}
