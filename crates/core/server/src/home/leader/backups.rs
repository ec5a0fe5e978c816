//! Telling a backup which pages, and then which of their lines, have changed in a period.
//!
//! Saying too much is harmless, so a leader says "all" wherever it knows too little: one that has restarted has only each
//! page's last write time, and of a slot that has moved in it knows nothing from before the move.

use holdfast_wire::ids::SlotId;
use holdfast_wire::message::{HomeReply, Period, Read, Refusal, RequestId, When};
use holdfast_wire::space::{Extent, LineMask, Lines, PAGES_PER_RUN, PageNo, Place, page_at, place_of};
use holdfast_wire::time::Time;
use rustc_hash::FxHashMap;

use super::answers::{Blocked, Source};
use crate::home::claims::Waiter;
use crate::home::state::State;
use crate::host::Host;

impl Source<'_> {
    /// From when this home has had the page, if it answers for it at the stamp.
    fn held_from(&self, page: PageNo, stamp: Time, state: &State, cx: &Host) -> Result<Time, Blocked> {
        let span = self.answers_for(page, false, state, cx)?;
        (span.from..=span.until)
            .contains(&stamp)
            .then_some(span.from)
            .ok_or(Blocked::Refused(Refusal::WrongHome))
    }

    /// Prepared writes may yet fall before the stamp, so their pages are listed too. Later ones cannot, so the parts of one
    /// listing need not be made at the same moment.
    pub(super) fn list(
        &mut self,
        request: RequestId,
        Period { since, stamp }: Period,
        from: Place,
        state: &State,
        cx: &Host,
    ) -> Result<HomeReply, Blocked> {
        let at = self.reach(stamp, state, cx)?.at_most(stamp);
        let pages = &state.pages;
        let ownership_table = &state.books.ownership_table;
        if pages.absent_since() > stamp {
            return Err(Blocked::Refused(Refusal::Stale));
        }
        let held_from = |slot| self.held_from(u64::from(slot) * PAGES_PER_RUN, stamp, state, cx).ok();
        let held: Vec<(SlotId, Time)> = (0..ownership_table.slot_count() as SlotId)
            .filter_map(|slot| Some((slot, held_from(slot)?)))
            .collect();
        let slots: Vec<SlotId> = held.iter().map(|&(slot, _)| slot).collect();
        let vague = held.iter().filter(|(_, from)| since <= pages.absent_since().max(*from));
        let vague = vague.map(|&(slot, _)| slot).collect();

        let mut known = pages.known(from);
        let part: Vec<PageNo> = known.by_ref().take(cx.shared.config.pages_per_step).map(page_at).collect();
        let next = known.next();
        let written = part
            .into_iter()
            .filter(|&page| pages.page(page).written_at() > since || self.locks.is_zeroing(page));
        let locked = self.locks.pages().filter(|&page| {
            (from..next.unwrap_or(Place::MAX)).contains(&place_of(page, ownership_table.slot_count()))
        });
        let mut runs = FxHashMap::<u64, u16>::default();
        for page in written.chain(locked) {
            *runs.entry(page / PAGES_PER_RUN).or_default() |= 1 << (page % PAGES_PER_RUN);
        }
        runs.retain(|run, _| slots.binary_search(&ownership_table.slot_of(run * PAGES_PER_RUN)).is_ok());
        Ok(HomeReply::Listing { request, at, slots, vague, runs: runs.into_iter().collect(), next })
    }

    pub(super) fn scan(
        &mut self,
        waiter: Waiter,
        Period { since, stamp }: Period,
        pages: &[PageNo],
        max_bytes: u32,
        state: &State,
        cx: &Host,
    ) -> Result<HomeReply, Blocked> {
        if !pages.iter().all(|&page| Extent::whole(page).is_valid()) {
            return Err(Blocked::Refused(Refusal::Malformed));
        }
        let at = self.reach(stamp, state, cx)?.at_most(stamp);
        let mut read = Read::new(When::Snapshot(stamp), Default::default());
        let mut masks = Vec::with_capacity(pages.len());
        let mut len_bytes = 0;
        for &page in pages {
            // A write that is still only prepared has left no trace on the lines' times.
            self.holds_until(Extent::whole(page).into(), stamp, at)?;
            let mask = match since <= self.held_from(page, stamp, state, cx)? {
                true => LineMask::MAX,
                false => state.pages.page(page).changed_lines(since),
            };
            masks.push(mask);
            read.extents.extend(Lines { page, mask }.extents());
            len_bytes += Lines { page, mask }.len_bytes();
            if len_bytes >= max_bytes as usize {
                break;
            }
        }
        state.pages.warm(read.extents.iter().copied());
        let HomeReply::Data { request, bytes, .. } = self.read(waiter, &read, false, state, cx)? else {
            unreachable!("a read is answered with data")
        };
        Ok(HomeReply::Changes { request, at, masks, bytes })
    }
}
