//! The line locks of one very wide try.
//!
//! To put a million of them into the hash table would stop the node for longer than a failover takes, and its successor too. So they
//! are a sorted list, which takes a tenth of the memory, and is made and dropped whole.

use holdfast_wire::ids::TryKey;
use holdfast_wire::space::{LineMask, Lines, PageNo};
use holdfast_wire::time::Time;

use super::locks::Mode;
use super::ranges::PageRanges;

#[derive(Debug)]
struct Lock {
    page: PageNo,
    mask: LineMask,
    mode: Mode,
    /// Its place in the order of the try's ops.
    nth: u32,
}

#[derive(Debug)]
pub struct WideLocks {
    pub key: TryKey,
    pub proposal: Time,
    /// Ascending by page.
    locks: Vec<Lock>,
    /// So many of the first, in the order of the ops, are no longer held.
    pub freed: u32,
}

impl WideLocks {
    pub fn new(key: TryKey, proposal: Time, locks: impl Iterator<Item = (Lines, Mode)>) -> WideLocks {
        let locks = locks.zip(0..).map(|((Lines { page, mask }, mode), nth)| Lock { page, mask, mode, nth });
        let mut locks = Vec::from_iter(locks);
        locks.sort_unstable_by_key(|lock| lock.page);
        WideLocks { key, proposal, locks, freed: 0 }
    }

    fn within(&self, first: PageNo, end: PageNo) -> impl Iterator<Item = &Lock> {
        let from = &self.locks[self.locks.partition_point(|lock| lock.page < first)..];
        from.iter().take_while(move |lock| lock.page < end).filter(|lock| lock.nth >= self.freed)
    }

    pub fn on_page(&self, page: PageNo) -> impl Iterator<Item = (LineMask, Mode)> {
        self.within(page, page.saturating_add(1)).map(|lock| (lock.mask, lock.mode))
    }

    pub fn first_in(&self, ranges: &PageRanges) -> Option<PageNo> {
        ranges.iter().find_map(|range| Some(self.within(range.start, range.end).next()?.page))
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.within(0, PageNo::MAX).map(|lock| lock.page)
    }
}
