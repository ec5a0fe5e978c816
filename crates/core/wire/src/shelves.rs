//! Where the heap's books lie. The library writes them, and a home reads them to find the pages that hold nothing live.
//!
//! Above the [`Border`] the offsets are cut into *shelves*: one for the entries, one for each level of the trees, and one for the
//! roots. The library's `heap/books.rs` says what their bytes mean.

use std::ops::Range;

use crate::Layout;
use crate::space::{Border, MAX_SPACE_BYTES, OFFSET_LIMIT, PAGE_BYTES, PageNo, RUN_BYTES};
use crate::view::SLOTS_PER_HOME;

/// The unit of allocation.
pub const GRANULE: u64 = 16;
/// Each granule has an entry, in its own slot. It is zero if the granule is free, or lies under a mark.
pub const ENTRY_BYTES: u64 = 2;
/// Children of a node of a tree. Their counts and marks share a page, and are called a *family*.
pub const FAN_OUT: u64 = 256;
/// The length of the roots' shelf.
pub const ROOT_SHELF_BYTES: u64 = 8 * TIB;

const TIB: u64 = 1 << 40;
const PAGE: u64 = PAGE_BYTES as u64;
const TREE_LEVEL_BYTES: u64 = TIB / 2;
/// With the low border: the entries of the data past the seam.
const LATER_ENTRIES: u64 = 6 * TIB;
const MOST_TREES: u64 = 256;
/// So many bytes of data have one byte of entries.
const DATA_PER_ENTRY_BYTE: u64 = GRANULE / ENTRY_BYTES;

/// The shape of the books. It is fixed when the cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shelves {
    /// Run `r` belongs to stripe `r % stripes`, which is what one home was given at the start.
    pub stripes: u64,
    /// A multiple of the stripes.
    pub slots: u64,
    /// Of each stripe's tree, from the runs at level 0.
    pub levels: u32,
    /// Where the first shelf begins.
    pub border: Border,
}

impl Shelves {
    /// For a space that is founded with this size.
    pub fn new(space_bytes: u64, homes: u64) -> Shelves {
        let rows = (space_bytes / RUN_BYTES).div_ceil(homes);
        Shelves {
            stripes: homes,
            slots: homes * u64::from(SLOTS_PER_HOME),
            levels: 1 + rows.saturating_sub(1).checked_ilog(FAN_OUT).unwrap_or(0),
            border: Border::of(space_bytes),
        }
    }

    /// Those of this cluster.
    pub fn of(layout: &Layout) -> Shelves {
        Shelves::new(layout.space_bytes, layout.homes.into())
    }

    /// The offsets of the trees' shelves.
    #[inline]
    pub fn trees(&self) -> Range<u64> {
        match self.border {
            Border::Low => 4 * TIB..LATER_ENTRIES,
            Border::High => 19 * TIB..OFFSET_LIMIT - ROOT_SHELF_BYTES,
        }
    }

    /// Where the roots' shelf begins.
    #[inline]
    pub fn roots(&self) -> u64 {
        self.border.books().end.min(OFFSET_LIMIT) - ROOT_SHELF_BYTES
    }

    /// The largest space that these books can describe. A search for room visits each tree of a stripe, so those must be few.
    pub fn most_bytes(&self) -> u64 {
        (MOST_TREES * self.tree_bytes()).min(MAX_SPACE_BYTES)
    }

    /// What one tree of each stripe describes. A space that has grown beyond that has several side by side.
    #[inline]
    pub fn tree_bytes(&self) -> u64 {
        FAN_OUT.pow(self.levels) * self.stripes * RUN_BYTES
    }

    /// The shelf that has the entries of the data on one side of the seam, and the offset of the data that they begin with.
    #[inline]
    fn entry_shelf(&self, is_past_seam: bool) -> (u64, u64) {
        if !is_past_seam {
            return (self.border.offset(), 0);
        }
        let gapless = self.slots * RUN_BYTES * DATA_PER_ENTRY_BYTE;
        (LATER_ENTRIES, MAX_SPACE_BYTES / gapless * gapless)
    }

    /// Byte `at` of what `slot` keeps on a shelf. What is stored there must not cross a run.
    #[inline]
    pub fn shelved(&self, shelf: u64, slot: u64, at: u64) -> u64 {
        let round = self.slots * RUN_BYTES;
        shelf.next_multiple_of(round) + at / RUN_BYTES * round + slot * RUN_BYTES + at % RUN_BYTES
    }

    /// The entries of some whole granules of one run.
    #[inline]
    pub fn entries(&self, data: &Range<u64>) -> Range<u64> {
        let (shelf, first) = self.entry_shelf(self.border == Border::Low && data.start >= MAX_SPACE_BYTES);
        let run = (data.start - first) / RUN_BYTES;
        let in_slot = run / self.slots * RUN_BYTES + data.start % RUN_BYTES;
        let start = self.shelved(shelf, run % self.slots, in_slot / GRANULE * ENTRY_BYTES);
        start..start + (data.end - data.start) / GRANULE * ENTRY_BYTES
    }

    /// The page of data that the entry at this offset describes. None if no entry lies there.
    #[inline]
    pub fn described_by(&self, entry: u64) -> Option<PageNo> {
        let round = self.slots * RUN_BYTES;
        let is_past_seam = self.border == Border::Low && entry >= LATER_ENTRIES;
        let (shelf, first) = self.entry_shelf(is_past_seam);
        let on_shelf = entry.checked_sub(shelf.next_multiple_of(round))?;
        let in_slot = (on_shelf / round * RUN_BYTES + on_shelf % RUN_BYTES) * DATA_PER_ENTRY_BYTE;
        let offset =
            in_slot / RUN_BYTES * round + on_shelf % round / RUN_BYTES * RUN_BYTES + in_slot % RUN_BYTES;
        let data = if is_past_seam { MAX_SPACE_BYTES..OFFSET_LIMIT } else { 0..self.border.offset() };
        data.contains(&(first + offset)).then_some((first + offset) / PAGE)
    }

    /// Where the counts of a node's children begin. Their marks follow. The stripe's first slot has them.
    #[inline]
    pub fn family(&self, level: u32, stripe: u64, index: u64) -> u64 {
        self.shelved(self.trees().start + u64::from(level - 1) * TREE_LEVEL_BYTES, stripe, index * PAGE)
    }

    /// A node's mark, which is not zero while one block covers all of the node.
    #[inline]
    pub fn mark(&self, level: u32, stripe: u64, index: u64) -> u64 {
        self.family(level + 1, stripe, index / FAN_OUT) + FAN_OUT * 8 + index % FAN_OUT
    }

    /// The marks of the page's run, and of the nodes above it. They all lie in one slot.
    pub fn marks_above(&self, page: PageNo) -> impl Iterator<Item = u64> + use<> {
        let (shelves, run) = (*self, page * PAGE / RUN_BYTES);
        let (stripe, row) = (run % self.stripes, run / self.stripes);
        (0..self.levels).map(move |level| shelves.mark(level, stripe, row / FAN_OUT.pow(level)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::space::slot_of;

    #[test]
    fn an_entry_leads_back_to_its_page_and_lies_in_its_slot() {
        for (space_bytes, homes) in [(1 << 20, 1), (2 << 40, 7), (16 << 40, 448)] {
            let shelves = Shelves::new(space_bytes, homes);
            let pages = shelves.most_bytes() / PAGE;
            for page in (0..pages).step_by(pages as usize / 199).chain([pages - 1]) {
                let page = shelves.border.offset_at(page * PAGE) / PAGE;
                let entries = shelves.entries(&(page * PAGE..(page + 1) * PAGE));
                assert_eq!(
                    [entries.start, entries.end - 1].map(|it| shelves.described_by(it)),
                    [Some(page); 2]
                );
                let slots = shelves.slots as usize;
                assert_eq!(slot_of(entries.start / PAGE, slots), slot_of(page, slots));
                assert!(shelves.marks_above(page).all(|mark| shelves.described_by(mark).is_none()));
            }
        }
    }
}
