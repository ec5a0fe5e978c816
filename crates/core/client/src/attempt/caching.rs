//! A read-only try's use of the [`Cache`](crate::Cache).
//!
//! A read-only try takes whole pages as of its stamp, and fetches and subscribes those that are missing. The more often
//! it has had to wait, the more it fetches besides: pages that have changed under earlier readers, and the neighbours
//! of those that it reads. So a small section pays for nothing but its own pages, and a search through a large
//! structure that is changing waits a handful of times.

use bytes::Bytes;
use holdfast_wire::message::{Read, When};
use holdfast_wire::space::{Extent, PAGE_BYTES, PAGES_PER_RUN, PageNo, RUN_BYTES};
use holdfast_wire::time::Time;
use rustc_hash::FxHashSet;

use super::reading::{Data, Extents, MAX_FETCH_BYTES};
use super::{Mode, Try};
use crate::cache::Lookup;
use crate::port::{Failure, Port, Query, Question, Task};

/// After this many round trips a try counts as wide: it will read more, and use a page more than once.
const WIDE_AFTER: u32 = 3;

impl<P: Port> Try<P> {
    /// A long read may be part of a scan, so it may fill the cache but pushes nothing out.
    pub(super) fn is_worth_caching(&self, len: usize) -> bool {
        len as u64 <= RUN_BYTES || self.mode() == Mode::ReadOnly && self.this.slot_map.cache.has_room(len)
    }

    /// Looks the pages up as of `at`, after having the cache extended if that can help.
    async fn look_up(&mut self, extents: &[Extent], at: Time) -> Result<Vec<Lookup>, Failure> {
        let look =
            |this: &Self, page| this.this.slot_map.cache.look_up(this.this.slot_map.home_of(page), page, at);
        let mut found: Vec<Lookup> = extents.iter().map(|extent| look(self, extent.page)).collect();
        let behind = extents.iter().zip(&found).filter(|(_, found)| matches!(found, Lookup::Behind));
        let mut homes: Vec<_> = behind.map(|(extent, _)| self.this.slot_map.home_of(extent.page)).collect();
        if !homes.is_empty() {
            homes.sort_unstable();
            homes.dedup();
            self.this.extensions += 1;
            self.call(Task::Extend { at, homes, wide: self.this.extensions == WIDE_AFTER }).await?;
            for (extent, found) in
                extents.iter().zip(&mut found).filter(|(_, found)| matches!(found, Lookup::Behind))
            {
                *found = look(self, extent.page);
            }
        }
        Ok(found)
    }

    /// For a read-only try: pins the pages that the cache has, and returns the reads of those to fetch whole. Leaves in
    /// `extents` what is better fetched by range.
    pub(super) async fn plan_from_cache(
        &mut self,
        extents: &mut Extents,
        stamp: Time,
        cacheable: bool,
    ) -> Result<Vec<Question>, Failure> {
        let mut found = self.look_up(extents, stamp).await?.into_iter();
        let is_wide = self.this.round_trips >= WIDE_AFTER;
        let mut needed = Vec::new();
        extents.retain(|extent| {
            let came_ahead =
                self.this.scans.pages_mut().and_then(|pages| pages.remove(&extent.page)).map(Lookup::Hit);
            match came_ahead.or(found.next()) {
                Some(Lookup::Hit(bytes)) => drop(self.this.pinned.insert(extent.page, bytes)),
                Some(Lookup::Hot) if !is_wide && self.this.reads.fetched(extent.page).1 == 0 => return true,
                _ if !cacheable => return true,
                _ => needed.push(extent.page),
            }
            false
        });
        let besides =
            if needed.is_empty() { Vec::new() } else { self.worth_fetching_with(&needed, stamp, is_wide) };
        let mut asked = FxHashSet::default();
        let pages =
            needed.iter().map(|&page| (page, false)).chain(besides.into_iter().map(|page| (page, true)));
        // One read for each page: a home subscribes all of a read's pages or none.
        let reads = pages.filter(|&(page, _)| asked.insert(page)).map(|(page, optional)| {
            self.this.slot_map.cache.lines.policy.expect(page);
            let read = Read {
                when: When::Snapshot(stamp),
                extents: [Extent::whole(page)][..].into(),
                subscriber: self.this.slot_map.cache.subscriber(),
                extras: None,
                pin: None,
            };
            Question { optional, ..Question::new(self.this.slot_map.home_of(page), Query::Read(read)) }
        });
        Ok(reads.collect())
    }

    fn worth_fetching_with(&mut self, needed: &[PageNo], stamp: Time, is_wide: bool) -> Vec<PageNo> {
        let ahead = self.lines_ahead();
        let (cache, slot_map, pinned) = (&self.this.slot_map.cache, &self.this.slot_map, &self.this.pinned);
        // The pages that it has taken from the cache show its width as well as those that it has waited for.
        let limit = (4usize.saturating_pow(self.this.round_trips) - 1)
            .saturating_add(pinned.len())
            .min(MAX_FETCH_BYTES / PAGE_BYTES);
        let mut pages = if limit > 0 {
            cache.stale_pages(stamp, limit, |page| slot_map.home_of(page))
        } else {
            Vec::new()
        };
        let is_absent = |&page: &PageNo| !cache.may_hold(slot_map.home_of(page), page, stamp);
        pages.extend(ahead.iter().map(|lines| lines.page).filter(is_absent));
        if let &[page] = needed {
            let first = page / PAGES_PER_RUN * PAGES_PER_RUN;
            let run = first..first + PAGES_PER_RUN;
            if is_wide && run.clone().any(|page| pinned.contains_key(&page)) || cache.is_worth_warming(page) {
                pages.extend(run.filter(is_absent));
            }
        }
        let is_held = |page| {
            pinned.contains_key(&page)
                || self.this.scans.pages().is_some_and(|pages| pages.contains_key(&page))
        };
        pages.retain(|&page| !is_held(page) && self.shared.is_reachable(slot_map.home_of(page)));
        pages
    }

    /// An optional page is not pinned: the cache learns that it was worth fetching only when it is looked up.
    pub(super) fn keep_page(&mut self, data: Data, optional: bool) {
        let page = data.read.extents[0].page;
        // A copy, so that the page does not keep alive the larger buffer that it may have arrived in.
        let bytes = Bytes::copy_from_slice(data.bytes);
        if !optional {
            self.this.pinned.insert(page, bytes.clone());
        } else if self.this.scans.has_any()
            && let Some(pages) = self.this.scans.pages_mut()
        {
            // A full cache may have dropped it by the time that the scan gets there.
            pages.insert(page, bytes.clone());
        }
        let used = !optional && self.this.round_trips > WIDE_AFTER;
        self.this.slot_map.cache.insert(data.home, page, (bytes, data.span), data.cursor, used);
    }
}
