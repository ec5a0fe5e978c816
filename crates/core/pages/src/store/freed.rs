//! The pages that frees may have left with nothing live.
//!
//! A free of a small block changes only the heap's books, and no free can tell that it was a page's last without conflicting with
//! its neighbours. So each replica notes such pages as it applies the frees, and whichever leads reclaims them. The notes are
//! hints: replicas may differ in them, and the leader checks each page afresh. Only a page that is noted is ever reclaimed, and
//! only if it was not written after the free. So data that a program has placed by hand stays, however stale a note is.

use std::collections::BTreeMap;
use std::ops::Range;

use holdfast_wire::ops::{Op, are_zeroes};
use holdfast_wire::shelves::{ENTRY_BYTES, GRANULE, Shelves};
use holdfast_wire::space::{Border, Extent, LINE_BYTES, PAGE_BYTES, PageNo};
use holdfast_wire::time::Time;

use super::PageStore;

/// What the entries of one page of data take.
const SEGMENT_BYTES: usize = PAGE_BYTES / (GRANULE / ENTRY_BYTES) as usize;
const SEGMENT_LINES: usize = SEGMENT_BYTES / LINE_BYTES;

#[derive(Debug, Default)]
pub(super) struct Freed {
    shelves: Option<Shelves>,
    /// The pages of the entries and the trees.
    watched: Range<PageNo>,
    /// Each held bytes when it was noted, and goes when it is zeroed. So there are about as many as the store has pages, at most.
    pages: BTreeMap<PageNo, Time>,
    noted_count: u64,
}

impl Freed {
    pub fn forget(&mut self, pages: Range<PageNo>) {
        while let Some((&page, _)) = self.pages.range(pages.clone()).next() {
            self.pages.remove(&page);
        }
    }
}

impl PageStore {
    /// From now on it notes what frees leave behind.
    pub fn watch_books(&mut self, shelves: Shelves) {
        self.freed.shelves = Some(shelves);
        self.freed.watched = shelves.border.offset() / PAGE_BYTES as u64..shelves.roots() / PAGE_BYTES as u64;
    }

    /// Where the books lie that it watches.
    #[inline]
    pub fn border(&self) -> Border {
        self.freed.shelves.map_or(Border::High, |it| it.border)
    }

    /// The noted pages from this one on, ascending, each with the time of its last free. Some are of the books, and may be all zero.
    pub fn freed(&self, from: PageNo) -> impl Iterator<Item = (PageNo, Time)> {
        self.freed.pages.range(from..).map(|(&page, &time)| (page, time))
    }

    /// The time in the page's note, if it has one.
    pub fn freed_at(&self, page: PageNo) -> Option<Time> {
        self.freed.pages.get(&page).copied()
    }

    /// How many times a page has been noted.
    pub fn freed_count(&self) -> u64 {
        self.freed.noted_count
    }

    /// Notes a page, as another replica or home has.
    pub fn note_freed(&mut self, page: PageNo, time: Time) {
        let Freed { pages, noted_count, .. } = &mut self.freed;
        let freed_at = pages.entry(page).or_insert_with(|| {
            *noted_count += 1;
            time
        });
        *freed_at = time.max(*freed_at);
    }

    /// The page has turned out to be in use, or is another home's.
    pub fn forget_freed(&mut self, page: PageNo) {
        self.freed.pages.remove(&page);
    }

    /// Whether the op, which is about to be applied, may be a free's or undo what one has noted. A whole page that is new, or may be
    /// written again as it was, is a restore's or a load's, and its zeroes say nothing of the data.
    #[inline(always)]
    pub(super) fn heeds(&self, op: Op) -> bool {
        let is_watched = |page| self.freed.watched.contains(&page);
        match op {
            Op::Write { page, bytes, .. } => {
                let changes_page = || {
                    let old = self.pages.get(page);
                    old.is_warm() && old.read(Extent::whole(page)) != bytes
                };
                is_watched(page) && (bytes.len() < PAGE_BYTES || are_zeroes(bytes) || changes_page())
            }
            Op::Scatter { lines, .. } => is_watched(lines.page),
            Op::Add { page, delta, .. } => delta < 0 && is_watched(page),
            Op::Read(_) | Op::Zero { .. } => false,
        }
    }

    /// Call once such an op has been applied.
    pub(super) fn look_at_books(&mut self, op: Op) {
        let (Some(shelves), Some(page)) = (self.freed.shelves, op.page()) else { return };
        let (lines, clears) = match op {
            Op::Write { start, bytes, .. } => {
                let clears = || bytes.len() == 1 || bytes.chunks(2).any(|entry| entry == [0, 0]);
                (
                    Extent { page, start, len: bytes.len() as u16 }.lines(),
                    !self.pages.get(page).is_cold() || clears(),
                )
            }
            Op::Add { start, .. } => (Extent { page, start, len: 8 }.lines(), true),
            Op::Scatter { lines, .. } => (lines.mask, true),
            Op::Read(_) | Op::Zero { .. } => return,
        };
        let offset = page * PAGE_BYTES as u64;
        // Frees may be applied out of order, so this one's time need not be the last.
        let (time, mut is_any_clear) = (self.pages.get(page).written_at, false);
        for start in (0..PAGE_BYTES).step_by(SEGMENT_BYTES) {
            if (lines >> (start / LINE_BYTES)).is_multiple_of(1 << SEGMENT_LINES) {
                continue;
            }
            let is_clear = clears && self.pages.get(page).may_be_zero(start..start + SEGMENT_BYTES);
            is_any_clear |= is_clear;
            if !is_clear && self.freed.pages.is_empty() {
                continue;
            }
            match shelves.described_by(offset + start as u64) {
                Some(data) if is_clear && self.pages.get(data).is_held() => self.note_freed(data, time),
                Some(data) => self.forget_freed(data),
                None => {}
            }
        }
        if is_any_clear && self.pages.get(page).may_be_zero(0..PAGE_BYTES) {
            self.note_freed(page, time);
        }
    }
}
