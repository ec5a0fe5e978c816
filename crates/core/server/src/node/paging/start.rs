//! The memory of a node that replays its disk. It evicts what its checkpoints have, and [spills](super::spill) the rest if it must.

use std::sync::Arc;

use holdfast_pages::{PageStore, Ration, Residency};
use holdfast_replication::host::PAGE_MEMORY_BYTES;
use holdfast_wire::disk::DiskEvent;
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::time::Now;

use super::shares::{dirt_bytes, index_bytes};
use super::spill::{Spill, Stage};
use crate::config::Config;
use crate::home::Home;
use crate::host::Host;

pub(in crate::node) struct Start {
    /// For the pages that are warm.
    pub ration: Ration,
    /// The data may not fit the memory, so all that the checkpoints have stays on the disk.
    is_cold: bool,
    /// The checkpoints have all been read, so a home's pages can move to another file.
    pub may_spill: bool,
    spill: Option<Spill>,
    /// When the disk last had no room for one.
    failed_at: Option<Now>,
}

impl Start {
    pub fn new(most_pages: u64) -> Start {
        Start {
            ration: Ration::new(most_pages),
            is_cold: false,
            may_spill: false,
            spill: None,
            failed_at: None,
        }
    }

    /// A start needs no old versions and no unflushed batches. So it goes on wherever the node could have been running.
    pub fn bytes_for_pages(config: &Config) -> u64 {
        config.memory_limit_bytes.saturating_sub(config.memory_budget_bytes as u64 / 2)
    }

    /// For each home that is being replayed.
    pub fn most_cached_lines(&self) -> u64 {
        if self.is_cold { 0 } else { u64::MAX }
    }

    pub fn handle_disk(&mut self, event: &DiskEvent) {
        if let Some(spill) = &mut self.spill {
            spill.handle_disk(event);
        }
    }

    /// Call as those homes grow. Returns whether the replay may go on. If not, call again once the disk has answered, or a tick has passed.
    ///
    /// The memory that is left takes the largest try, and afterwards the pages are read back in if they fit.
    pub fn make_room<'a>(&mut self, homes: impl Iterator<Item = &'a mut Home>, cx: &mut Host) -> bool {
        let (config, data_bytes) = (&cx.shared.config, cx.settings.data_memory_bytes);
        let is_short = self.ration.warm_pages() * PAGE_MEMORY_BYTES > data_bytes / 4 * 3;
        self.is_cold |= cx.shared.pager.is_on() && (is_short || config.most_cached_bytes.is_some());
        if !self.is_cold || self.ration.is_exceeded() {
            return true;
        }
        let most_bytes = Start::bytes_for_pages(config).saturating_add(data_bytes / 16);
        let mut stores = Vec::from_iter(homes.map(|home| &mut home.state.get().pages));
        if !self.advance_spill(&mut stores, cx) {
            return false;
        }
        for pages in &mut stores {
            pages.port().limit_cache(0);
            pages.shed();
        }

        let all = Vec::from_iter(cx.shared.pager.ports().iter().map(|port| port.residency()));
        let bare_bytes = |it: &Residency| {
            index_bytes(it) + (it.pages - it.cold_pages) * PAGE_BYTES as u64 + it.patch_bytes
        };
        let fits = all.iter().map(bare_bytes).sum::<u64>() <= most_bytes;
        let pinned_bytes: u64 = all.iter().map(|it| index_bytes(it) + dirt_bytes(it)).sum();
        let dirt_of = |pages: &PageStore| dirt_bytes(&pages.port().residency());
        let is_dirty = stores.iter().map(|it| dirt_of(it)).sum::<u64>() > data_bytes / 16;
        if !(self.may_spill && is_dirty && pinned_bytes > data_bytes / 4 * 3) {
            if !fits {
                self.ration.exhaust();
            }
            return true;
        }
        if let Some(pages) = stores.iter_mut().find(|it| it.port().residency().has_just_folded) {
            pages.tend();
            return fits;
        }
        if self.failed_at.is_some_and(|at| cx.clock.now < at + cx.timers.probation) {
            return fits;
        }
        let dirtiest = stores.iter_mut().max_by_key(|it| dirt_of(it)).expect("some store is dirty");
        let pager = &cx.shared.pager;
        let spilled =
            pager.ports().into_iter().filter(|it| pager.has_spill_of(it) || Arc::ptr_eq(it, dirtiest.port()));
        if !cx.room.holds_spills(spilled.map(|it| it.residency().pages).sum()) {
            self.failed_at = Some(cx.clock.now);
            return fits;
        }
        self.spill = Some(Spill::begin(dirtiest, cx));
        self.advance_spill(&mut stores, cx)
    }

    /// Whether the disk has refused the last spill.
    pub fn has_failed(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Returns whether none is under way any more.
    fn advance_spill(&mut self, stores: &mut [&mut PageStore], cx: &mut Host) -> bool {
        let Some(mut spill) = self.spill.take() else { return true };
        let Some(pages) = stores.iter_mut().find(|pages| spill.is_of(pages)) else {
            spill.abandon(cx);
            return true;
        };
        match spill.advance(pages, cx) {
            Stage::Streaming | Stage::Sealing => self.spill = Some(spill),
            Stage::Sealed => self.failed_at = None,
            Stage::Failed => self.failed_at = Some(cx.clock.now),
        }
        self.spill.is_none()
    }
}
