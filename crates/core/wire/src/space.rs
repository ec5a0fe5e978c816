//! The geometry of the space: lines, pages, runs and slots.
//!
//! The protocol deals in offsets from 0. The library keeps the heap's books and the named roots
//! from the [`Border`] on, where no program's address reaches.

use serde::{Deserialize, Serialize};

use crate::ids::SlotId;

/// The unit of conflict.
pub const LINE_BYTES: usize = 64;
/// The unit of storage, and of caching for read-only tries.
pub const PAGE_BYTES: usize = 4096;
/// The unit of striping: consecutive runs belong to consecutive slots.
pub const RUN_BYTES: u64 = 64 << 10;
/// So many neighbouring pages always share a slot, and so a home.
pub const PAGES_PER_RUN: u64 = RUN_BYTES / PAGE_BYTES as u64;
/// The largest space that a cluster can have: 16 TiB.
pub const MAX_SPACE_BYTES: u64 = 16 << 40;
/// The address by which programs know the space's first byte. No process's own memory lies near it.
pub const SPACE_BASE: u64 = 0x2000_0000_0000;
/// Homes serve every offset below this.
pub const OFFSET_LIMIT: u64 = 30 << 40;

/// Where the offsets of the heap's books begin. Stored data depends on it.
///
/// A byte's *distance* from the space's first is its offset too, with one exception. A space that was founded below the low border
/// and has grown past it goes on behind its books, at [`MAX_SPACE_BYTES`]. No block lies across that *seam*.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u64)]
pub enum Border {
    /// For a space that fits below it.
    #[default]
    Low = 2 << 40,
    /// For a larger one.
    High = MAX_SPACE_BYTES,
}

impl Border {
    /// That of a space of this size.
    pub fn of(space_bytes: u64) -> Border {
        if space_bytes <= Border::Low.offset() { Border::Low } else { Border::High }
    }

    /// The first offset of the books.
    #[inline]
    pub const fn offset(self) -> u64 {
        self as u64
    }

    /// The offsets that are the library's own.
    #[inline]
    pub const fn books(self) -> std::ops::Range<u64> {
        match self {
            Border::Low => Border::Low.offset()..MAX_SPACE_BYTES,
            Border::High => MAX_SPACE_BYTES..u64::MAX,
        }
    }

    /// Whether this byte is.
    #[inline]
    pub fn is_of_books(self, offset: u64) -> bool {
        self.books().contains(&offset)
    }

    /// The offset of the byte at this distance. One outside every space gives an offset outside every space.
    #[inline]
    pub fn offset_at(self, distance: u64) -> u64 {
        if self == Border::Low && distance >= self.offset() {
            distance.saturating_add(SEAM_BYTES)
        } else {
            distance
        }
    }

    /// Whether the bytes at these distances lie on both sides of the seam.
    #[inline]
    pub fn cuts(self, distances: &std::ops::Range<u64>) -> bool {
        self == Border::Low && distances.start < self.offset() && distances.end > self.offset()
    }

    /// The offset that a word points to, if it could be an address in the space.
    #[inline]
    pub fn pointee(self, word: u64) -> Option<u64> {
        pointee(word).map(|distance| self.offset_at(distance))
    }
}

const SEAM_BYTES: u64 = MAX_SPACE_BYTES - Border::Low.offset();
const _: () = assert!(MAX_SPACE_BYTES + SEAM_BYTES == OFFSET_LIMIT);

/// Undoes [`Border::offset_at`], for a byte of the programs' data.
#[inline]
pub const fn distance_of(offset: u64) -> u64 {
    if offset >= MAX_SPACE_BYTES { offset - SEAM_BYTES } else { offset }
}

/// A page's offset divided by [`PAGE_BYTES`].
pub type PageNo = u64;
/// A set of one page's 64 lines: bit `i` is line `i`.
pub type LineMask = u64;

/// The distance that a word points to, if it could be an address in the space.
#[inline]
pub fn pointee(word: u64) -> Option<u64> {
    word.checked_sub(SPACE_BASE).filter(|&distance| distance < MAX_SPACE_BYTES)
}

/// Runs are dealt to the slots in turn. Only the view says which home has the slot.
#[inline]
pub fn slot_of(page: PageNo, slot_count: usize) -> SlotId {
    (page / PAGES_PER_RUN % slot_count as u64) as SlotId
}

/// Where a page comes in a walk through a home: slot by slot, and within a slot by number. So a slot's pages are together, and a
/// walk that is taken in steps has only this to remember.
pub type Place = u64;

/// Checkpoints, copies and messages have places, so this can never change.
pub const PLACES_PER_SLOT: u64 = 1 << 33;
const _: () = assert!(OFFSET_LIMIT / PAGE_BYTES as u64 <= PLACES_PER_SLOT);

/// Where this page comes.
#[inline]
pub fn place_of(page: PageNo, slot_count: usize) -> Place {
    places_of_slot(slot_of(page, slot_count)).start + page
}

/// Each of the slot's pages comes so many places after the first as its number says.
#[inline]
pub fn places_of_slot(slot: SlotId) -> std::ops::Range<Place> {
    u64::from(slot) * PLACES_PER_SLOT..(u64::from(slot) + 1) * PLACES_PER_SLOT
}

/// Undoes [`place_of`].
#[inline]
pub fn page_at(place: Place) -> PageNo {
    place % PLACES_PER_SLOT
}

/// The slot of that page.
#[inline]
pub fn slot_at(place: Place) -> SlotId {
    (place / PLACES_PER_SLOT) as SlotId
}

/// Some bytes of one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The page that the bytes are in.
    pub page: PageNo,
    /// The first byte's offset within the page.
    pub start: u16,
    /// In bytes. A valid extent is not empty, and ends within its page.
    pub len: u16,
}

impl Extent {
    /// All [`PAGE_BYTES`] of the page.
    #[inline]
    pub fn whole(page: PageNo) -> Extent {
        Extent { page, start: 0, len: PAGE_BYTES as u16 }
    }

    /// Cuts `len` bytes at `offset` where they cross pages.
    pub fn split(offset: u64, len: u64) -> impl Iterator<Item = Extent> {
        const PAGE: u64 = PAGE_BYTES as u64;
        let end = offset + len;
        let pages = if len == 0 { 0..0 } else { offset / PAGE..end.div_ceil(PAGE) };
        pages.map(move |page| {
            let from = offset.max(page * PAGE);
            let to = end.min((page + 1) * PAGE);
            Extent { page, start: (from % PAGE) as u16, len: (to - from) as u16 }
        })
    }

    /// Whether this is a non-empty part of a page that exists. Check whatever a peer sent.
    #[inline]
    pub fn is_valid(self) -> bool {
        self.len > 0 && self.bytes().end <= PAGE_BYTES && self.page < OFFSET_LIMIT / PAGE_BYTES as u64
    }

    /// Where its first byte is in the space.
    #[inline]
    pub fn offset(self) -> u64 {
        self.page * PAGE_BYTES as u64 + u64::from(self.start)
    }

    /// Its place within the page.
    #[inline]
    pub fn bytes(self) -> std::ops::Range<usize> {
        usize::from(self.start)..usize::from(self.start) + usize::from(self.len)
    }

    /// The lines that it touches.
    #[inline]
    pub fn lines(self) -> LineMask {
        let first = self.bytes().start / LINE_BYTES;
        let last = (self.bytes().end - 1) / LINE_BYTES;
        (u64::MAX << first) & (u64::MAX >> (63 - last))
    }
}

/// Some lines of one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lines {
    /// The page that the lines are in.
    pub page: PageNo,
    /// Which of its lines. They need not be neighbours.
    pub mask: LineMask,
}

impl Lines {
    /// The line that holds the byte at `offset`.
    #[inline]
    pub fn at(offset: u64) -> Lines {
        Lines {
            page: offset / PAGE_BYTES as u64,
            mask: 1 << (offset % PAGE_BYTES as u64 / LINE_BYTES as u64),
        }
    }

    /// The size of the lines together, without the gaps between them.
    #[inline]
    pub fn len_bytes(self) -> usize {
        self.mask.count_ones() as usize * LINE_BYTES
    }

    /// Each stretch of neighbouring lines, lowest first.
    pub fn extents(self) -> impl Iterator<Item = Extent> {
        let firsts = self.mask & !(self.mask << 1);
        let lasts = self.mask & !(self.mask >> 1);
        each_line(firsts).zip(each_line(lasts)).map(move |(first, last)| Extent {
            page: self.page,
            start: (first * LINE_BYTES) as u16,
            len: ((last + 1 - first) * LINE_BYTES) as u16,
        })
    }

    /// Where the first of them starts.
    #[inline]
    pub fn offset(self) -> u64 {
        self.page.wrapping_mul(PAGE_BYTES as u64)
            + u64::from(self.mask.trailing_zeros() % 64) * LINE_BYTES as u64
    }
}

impl From<Extent> for Lines {
    fn from(extent: Extent) -> Lines {
        Lines { page: extent.page, mask: extent.lines() }
    }
}

/// The line numbers in `mask`, lowest first.
#[inline]
pub fn each_line(mut mask: LineMask) -> impl Iterator<Item = usize> + Clone {
    std::iter::from_fn(move || {
        let line = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        line
    })
}
