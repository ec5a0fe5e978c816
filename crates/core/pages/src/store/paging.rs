//! Cold pages, and their past.
//!
//! A write to a cold page cannot keep the bytes that it replaces. So its patch keeps its time, and becomes an undo record when the page
//! is read in. Nobody can read the page's past before that.

use std::sync::Arc;

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::FileId;
use holdfast_wire::ops::{Op, add_to};
use holdfast_wire::space::{Extent, Lines, PAGE_BYTES, PageNo};
use holdfast_wire::time::Time;

use super::{PageStore, Pending};
use crate::pager::{Arrival, Port};
use crate::pages::{NO_UNDO, Patch, StreamId, Want};
use crate::versions::Versions;

/// How many pages each chore visits at a time.
const TENDED_PAGES: usize = 4096;

/// Whether a reader may need what was there before a change at this time. If not, none ever will.
fn needs_past(versions: &mut Option<Versions>, time: Time) -> bool {
    versions.as_mut().is_some_and(|versions| !versions.forgo(time)) && !planted(Bug::ColdPageHasNoPast)
}

impl PageStore {
    /// Without this, no page is ever cold.
    pub fn connect(&mut self, port: Arc<Port>) {
        self.pages.port = port;
    }

    /// Where it leaves its figures.
    pub fn port(&self) -> &Arc<Port> {
        &self.pages.port
    }

    /// Asks for all the cold ones among these pages at once. Pending on the last of them.
    #[inline]
    pub fn fetch(&self, pages: impl IntoIterator<Item = PageNo>) -> Result<(), Pending> {
        if !self.pages.has_cold() {
            return Ok(());
        }
        let is_cold =
            |&page: &PageNo| self.pages.stored(page).is_cold() && self.pages.ask_for(page, Want::Reader);
        pages.into_iter().filter(is_cold).last().map_or(Ok(()), |page| Err(Pending(page)))
    }

    /// Makes a page cold now, if the base has an image of it. [`PageStore::tend`] does that by itself.
    pub fn evict(&mut self, page: PageNo) {
        self.pages.evict(page);
    }

    /// The checkpoint in this file is the home's base from now on, and any earlier one may be overwritten.
    pub fn rebase(&mut self, file: FileId) {
        self.pages.rebase(file);
        self.pages.report();
    }

    /// Takes in the pages that have arrived, evicts others as its [`Port`] demands, and leaves its figures there.
    pub fn tend(&mut self) {
        self.take_arrivals();
        self.pages.tend(TENDED_PAGES);
    }

    /// Only leaves its figures.
    pub fn report(&self) {
        self.pages.report();
    }

    /// The evicting alone. A store that is being loaded reads nothing in.
    pub fn shed(&mut self) {
        self.pages.shed(usize::MAX);
        self.pages.report();
    }

    /// The first part of [`PageStore::tend`].
    pub fn take_arrivals(&mut self) {
        for arrival in self.pages.port.take_arrivals() {
            self.offer_to_digest(&arrival);
            self.pages.offer_to_streams(&arrival);
            self.take_in(&arrival);
        }
    }

    /// Before a stream's next chunk.
    pub(super) fn prepare_stream(&mut self, id: StreamId, chunk_bytes: usize) {
        let needs_past = |time| needs_past(&mut self.versions, time);
        for image in self.pages.take_images_to_warm(id, chunk_bytes, needs_past) {
            self.take_in(&image);
        }
    }

    fn take_in(&mut self, arrival: &Arrival) {
        let written_at = self.pages.stored(arrival.page).written_at;
        if let Some(patches) = self.pages.take_in(arrival) {
            let keeps_past = self.needs_past(written_at);
            patches.timed().for_each(|(patch, time)| self.redo(arrival.page, patch, time, keeps_past));
            self.pages.date(arrival.page, 0, written_at);
            self.pages.keep_if_sparse(arrival.page, &patches);
        }
    }

    fn needs_past(&mut self, time: Time) -> bool {
        needs_past(&mut self.versions, time)
    }

    /// It leaves the same undo records as the change would have on a warm page.
    fn redo(&mut self, page: PageNo, patch: Patch<'_>, time: Time, keeps_past: bool) {
        let redo = |store: &mut PageStore, extent, bytes: &[u8], added| match store
            .versions
            .as_mut()
            .filter(|_| keeps_past)
        {
            Some(versions) => versions.redo(&mut store.pages, extent, bytes, added, time),
            None => store.pages.redo(extent, bytes, time, |_| NO_UNDO),
        };
        match patch {
            Patch::Date { lines } => self.pages.date(page, lines, time),
            Patch::Zero => redo(self, Extent::whole(page), &[0; PAGE_BYTES], None),
            Patch::Write { start, bytes } => {
                redo(self, Extent { page, start, len: bytes.len() as u16 }, bytes, None)
            }
            Patch::Add { start, delta } => {
                let (extent, mut sum) = (Extent { page, start, len: 8 }, [0; 8]);
                sum.copy_from_slice(self.pages.stored(page).read(extent));
                add_to(&mut sum, delta);
                redo(self, extent, &sum, Some(delta));
            }
            Patch::Scatter { lines: mask, runs } => {
                let (lines, mut content) = (Lines { page, mask }, [0; PAGE_BYTES]);
                for extent in lines.extents() {
                    content[extent.bytes()].copy_from_slice(self.pages.stored(page).read(extent));
                }
                runs.overlay(&mut content);
                lines.extents().for_each(|extent| redo(self, extent, &content[extent.bytes()], None));
            }
        }
    }

    /// Makes the op's writes as a patch. Returns false, and leaves them to the caller, unless its page is cold.
    #[inline(never)]
    pub(super) fn apply_to_cold(&mut self, op: Op, time: Time) -> bool {
        let (page, patch) = match op {
            Op::Write { page, start, bytes, .. } => (page, Patch::Write { start, bytes }),
            Op::Add { page, start, delta } => (page, Patch::Add { start, delta }),
            Op::Scatter { lines, runs, .. } => (lines.page, Patch::Scatter { lines: lines.mask, runs }),
            Op::Read(_) | Op::Zero { .. } => return false,
        };
        let is_whole = matches!(op, Op::Write { bytes, .. } if bytes.len() == PAGE_BYTES);
        if !self.stays_cold(page) || (is_whole && self.versions.is_none()) {
            return false;
        }
        // A patch that is settled at once would cut off the page's undo records, which an earlier add may still need.
        let keeps_past = self.needs_past(time.max(self.pages.stored(page).written_at));
        self.pages.patch(page, patch, time, keeps_past);
        true
    }

    /// Prepares a page for a patch. One that counts as zeroed loses its bytes instead, unless a reader may need them.
    fn stays_cold(&mut self, page: PageNo) -> bool {
        let record = self.pages.stored(page);
        if !record.is_cold() {
            return false;
        }
        if !self.needs_past(record.written_at) {
            self.pages.settle(page);
        }
        match self.pages.take_zero(page) {
            Some(time) if self.needs_past(time) => self.pages.patch(page, Patch::Zero, time, true),
            Some(time) => self.pages.empty(page, time),
            None => {}
        }
        self.pages.stored(page).is_cold()
    }
}
