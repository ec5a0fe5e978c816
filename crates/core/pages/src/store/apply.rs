//! Making a committed try's writes, and the chores that they leave.

use holdfast_wire::ids::SlotId;
use holdfast_wire::ops::{Op, Ops, add_to};
use holdfast_wire::space::{Extent, PAGE_BYTES, PageNo};
use holdfast_wire::time::Time;
use smallvec::SmallVec;

use super::PageStore;
use crate::versions::Versions;

/// In a long try, such as a batch of calls, the pages of so many ops are prefetched at a time.
const OPS_WARMED_TOGETHER: usize = 32;

/// The first bytes that the op writes, to be [warmed](PageStore::warm).
#[inline]
pub fn written_by(op: Op) -> Option<Extent> {
    match op {
        Op::Write { page, start, bytes, .. } => Some(Extent { page, start, len: bytes.len() as u16 }),
        Op::Add { page, start, .. } => Some(Extent { page, start, len: 8 }),
        Op::Scatter { lines, .. } => lines.extents().next(),
        Op::Read(_) | Op::Zero { .. } => None,
    }
}

impl PageStore {
    /// Makes valid ops' writes as of `time`. A range is zeroed only in the slots that the home `holds`. Returns whether there was one.
    pub fn apply(&mut self, ops: Ops<&[u8]>, time: Time, holds: &dyn Fn(SlotId) -> bool) -> bool {
        let mut has_zeroed = false;
        let (mut rest, mut taken) = (ops.iter(), 0);
        while let Some(op) = rest.next() {
            taken += 1;
            if taken % OPS_WARMED_TOGETHER == OPS_WARMED_TOGETHER / 2 {
                let next = rest.clone().take(OPS_WARMED_TOGETHER).filter_map(written_by);
                self.warm(SmallVec::<[Extent; OPS_WARMED_TOGETHER]>::from_iter(next).iter().copied());
            }
            let is_heeded = self.heeds(op);
            match op {
                Op::Read(_) => {}
                _ if self.pages.has_cold() && self.apply_to_cold(op, time) => {}
                Op::Write { page, start, bytes, .. } => {
                    self.write(Extent { page, start, len: bytes.len() as u16 }, bytes, None, time);
                }
                // The try has these lines locked, so it may write their other bytes back as they are.
                Op::Scatter { lines, runs, .. } => {
                    let mut content = [0; PAGE_BYTES];
                    for extent in lines.extents() {
                        content[extent.bytes()].copy_from_slice(self.pages.read(extent));
                    }
                    runs.overlay(&mut content);
                    for extent in lines.extents() {
                        self.write(extent, &content[extent.bytes()], None, time);
                    }
                }
                Op::Add { page, start, delta } => {
                    let extent = Extent { page, start, len: 8 };
                    let mut sum = [0; 8];
                    sum.copy_from_slice(self.pages.read(extent));
                    add_to(&mut sum, delta);
                    self.write(extent, &sum, Some(delta), time);
                }
                Op::Zero { first, count } => {
                    self.pages.zero(first..first + count, time, holds);
                    self.freed.forget(first..first + count);
                    has_zeroed = true;
                }
            }
            if is_heeded {
                self.look_at_books(op);
            }
        }
        has_zeroed
    }

    #[inline]
    fn write(&mut self, extent: Extent, bytes: &[u8], added: Option<i64>, time: Time) {
        match &mut self.versions {
            Some(versions) => versions.write(&mut self.pages, extent, bytes, added, time),
            None => {
                self.make_way(extent.page);
                self.pages.write(extent.page, extent.start, bytes, time);
            }
        }
    }

    /// See [`Pages::make_way`](crate::pages::Pages::make_way).
    #[inline]
    pub(super) fn make_way(&mut self, page: PageNo) {
        let oldest_stamp = self.versions.as_ref().map_or(Time::MAX, Versions::oldest_stamp);
        let Some((zeroed, zeroed_at)) = self.pages.make_way(page, oldest_stamp) else { return };
        match &mut self.versions {
            Some(versions) => _ = versions.empty(&mut self.pages, zeroed, zeroed_at),
            None => self.pages.empty(zeroed, zeroed_at),
        }
    }

    /// Empties a slot that nobody reads here any more.
    pub fn clear(&mut self, slot: SlotId) {
        self.pages.clear(slot);
    }

    /// Begins to forget which pages were zeroed before `time`.
    pub fn sweep(&mut self, time: Time) {
        self.pages.sweep(time);
    }

    /// Frees up to so many of the pages that were zeroed.
    pub fn empty_some(&mut self, mut count: usize) {
        match &mut self.versions {
            Some(versions) => versions.empty_some(&mut self.pages, count),
            None => self.pages.empty_some(&mut count),
        }
    }

    /// Goes on with the freeing and the sweeping. Each page that is visited costs one of the `budget`.
    pub fn tidy(&mut self, budget: &mut usize) {
        match &mut self.versions {
            Some(versions) => versions.tidy(&mut self.pages, budget),
            None => self.pages.tidy(budget),
        }
    }
}
