//! The memory of a node that replays its disk, and so cannot fold.

use holdfast_pages::{Ration, Residency};
use holdfast_replication::host::PAGE_MEMORY_BYTES;
use holdfast_wire::space::PAGE_BYTES;

use super::shares::index_bytes;
use crate::config::Config;
use crate::home::Home;
use crate::host::Host;

pub(in crate::node) struct Start {
    /// For the pages that are warm.
    pub ration: Ration,
    /// The data may not fit the memory, so all that the checkpoints have stays on the disk.
    pub is_cold: bool,
}

impl Start {
    /// A start needs no old versions and no unflushed batches. So it goes on wherever the node could have been running.
    pub fn bytes_for_pages(config: &Config) -> u64 {
        config.memory_limit_bytes.saturating_sub(config.memory_budget_bytes as u64 / 2)
    }

    /// For each home that is being replayed.
    pub fn most_cached_lines(&self) -> u64 {
        if self.is_cold { 0 } else { u64::MAX }
    }

    /// Call as those homes grow. The memory that is left takes the largest try, and afterwards the pages are read back in if they fit.
    pub fn evict_if_short<'a>(&mut self, homes: impl Iterator<Item = &'a mut Home>, cx: &Host) {
        let (config, data_bytes) = (&cx.shared.config, cx.settings.data_memory_bytes);
        let is_short = self.ration.warm_pages() * PAGE_MEMORY_BYTES > data_bytes / 4 * 3;
        self.is_cold |= cx.shared.pager.is_on() && (is_short || config.most_cached_bytes.is_some());
        if !self.is_cold {
            return;
        }
        for pages in homes.map(|home| &mut home.state.get().pages) {
            pages.port().limit_cache(0);
            pages.shed();
        }
        let bytes = |it: Residency| {
            index_bytes(&it) + (it.pages - it.cold_pages) * PAGE_BYTES as u64 + it.patch_bytes
        };
        let taken_bytes: u64 = cx.shared.pager.ports().iter().map(|port| bytes(port.residency())).sum();
        if taken_bytes > Start::bytes_for_pages(config).saturating_add(data_bytes / 16) {
            self.ration.exhaust();
        }
    }
}
