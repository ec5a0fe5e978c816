//! Line times, which are always at hand, and bytes, which may be pending.

use holdfast_wire::space::{Extent, LineMask, PageNo, Place};
use holdfast_wire::time::Time;

use super::PageStore;
use crate::pages::Record;

/// The page's bytes are not in memory, and have been asked for. Read again once they have [arrived](PageStore::take_arrivals).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pending(pub PageNo);

/// One page, as it is now.
#[derive(Clone, Copy)]
pub struct Page<'a> {
    store: &'a PageStore,
    number: PageNo,
    record: &'a Record,
}

/// Line times.
impl Page<'_> {
    /// None of these lines has changed since. Exact unless it is at most `early_enough`, which saves a cache miss.
    #[inline]
    pub fn changed_at(&self, lines: LineMask, early_enough: Time) -> Time {
        if self.record.written_at > early_enough && self.record.is_cold() {
            return self.store.pages.cold_changed_at(self.number, lines);
        }
        self.record.changed_at(lines, early_enough)
    }

    /// The lines that may have changed after `time`.
    pub fn changed_lines(&self, time: Time) -> LineMask {
        self.record.changed_lines(time)
    }

    /// No byte of the page has changed since.
    #[inline]
    pub fn written_at(&self) -> Time {
        self.record.written_at
    }

    /// Whether it has bytes, cold or not. Any other page reads as zero.
    #[inline]
    pub fn is_held(&self) -> bool {
        self.record.is_held()
    }
}

/// Bytes.
impl<'a> Page<'a> {
    /// What the extent of this page holds.
    #[inline(always)]
    pub fn read(&self, extent: Extent) -> Result<&'a [u8], Pending> {
        if self.record.is_cold() {
            self.store.fetch([self.number])?;
        }
        Ok(self.record.read(extent))
    }

    /// Appends what the extent held at `stamp`. Returns false if that is no longer known.
    pub fn read_past(&self, extent: Extent, stamp: Time, out: &mut Vec<u8>) -> Result<bool, Pending> {
        let PageStore { pages, versions, .. } = self.store;
        self.store.fetch([self.number])?;
        Ok(versions.as_ref().is_some_and(|versions| versions.read_past(extent, stamp, pages, out)))
    }

    /// Whether a read would be pending. For a reader that would rather do without the page than have it fetched.
    #[inline]
    pub fn is_cold(&self) -> bool {
        self.record.is_cold()
    }
}

impl PageStore {
    /// Any number will do.
    #[inline(always)]
    pub fn page(&self, number: PageNo) -> Page<'_> {
        Page { store: self, number, record: self.pages.get(number) }
    }

    /// As a stream may show it: without the zeroes that are only [noted](PageStore::notes). For tests of old checkpoints.
    #[doc(hidden)]
    pub fn page_before_zeroes(&self, number: PageNo) -> Page<'_> {
        Page { store: self, number, record: self.pages.stored(number) }
    }

    /// The places, from this one on, of the pages that hold bytes or were zeroed since [`PageStore::absent_since`].
    pub fn known(&self, from: Place) -> impl Iterator<Item = Place> {
        self.pages.known(from)
    }

    /// No page that is not [known](PageStore::known) has changed since.
    #[inline]
    pub fn absent_since(&self) -> Time {
        self.pages.absent_since()
    }

    /// Starts to fetch the page's record into the processor's cache. The page need not be valid.
    #[inline]
    pub fn warm_record(&self, page: PageNo) {
        self.pages.warm_record(page);
    }

    /// The same for bytes, with their times and checksums. This waits for the page's record.
    #[inline]
    pub fn warm_bytes(&self, extent: Extent) {
        self.pages.warm_bytes(extent);
    }

    /// Records and then bytes, each for all the extents.
    #[inline]
    pub fn warm(&self, extents: impl Iterator<Item = Extent> + Clone) {
        self.pages.warm(extents);
    }
}
