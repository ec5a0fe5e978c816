//! The store's operations, each in a file of its own. This one has its settings, its footprint and how long it keeps the past.

mod apply;
mod digest;
mod freed;
mod paging;
mod read;
mod stream;
#[cfg(test)]
mod tests;

use std::cell::RefCell;

use holdfast_wire::message::Readers;
use holdfast_wire::time::Time;

pub use self::apply::written_by;
pub use self::digest::Hashed;
use self::digest::LateDigest;
use self::freed::Freed;
pub use self::read::{Page, Pending};
pub use self::stream::Selection;
use crate::graveyard::Graveyard;
use crate::pages::{Pages, Ration};
use crate::versions::Versions;

/// One replica's pages of one home.
#[derive(Debug)]
pub struct PageStore {
    pages: Pages,
    /// No part of the replicated state. None until there is word of readers.
    versions: Option<Versions>,
    late_digest: RefCell<Option<LateDigest>>,
    /// No part of the replicated state either.
    freed: Freed,
}

/// What a store takes of its node's memory.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    /// The pages that hold bytes.
    pub pages: u64,
    /// Whether that number is about to fall, after a large free.
    pub is_shrinking: bool,
    /// The records of pages that were zeroed, and are not [swept](PageStore::sweep) yet.
    pub emptied: usize,
    /// What the old versions take.
    pub version_bytes: usize,
    /// Whether there is something to [tidy](PageStore::tidy).
    pub has_chores: bool,
}

impl PageStore {
    /// Every page reads as zero. The space has so many slots.
    pub fn new(slot_count: usize) -> PageStore {
        PageStore {
            pages: Pages::new(slot_count),
            versions: None,
            late_digest: RefCell::default(),
            freed: Freed::default(),
        }
    }

    /// Bounds its streams by the node's memory budget, and has its pages freed in the `graveyard` when it is dropped.
    pub fn fit_to_node(&mut self, budget_bytes: usize, graveyard: Graveyard) {
        self.pages.fit_streams_to(budget_bytes);
        self.pages.graveyard = graveyard;
    }

    /// Limits its pages while the node starts.
    pub fn set_ration(&mut self, ration: Option<Ration>) {
        self.pages.ration = ration;
    }

    /// It visits no page.
    #[inline]
    pub fn footprint(&self) -> Footprint {
        Footprint {
            pages: self.pages.count(),
            is_shrinking: self.pages.is_shrinking(),
            emptied: self.pages.emptied_count(),
            version_bytes: self.versions.as_ref().map_or(0, Versions::size_bytes),
            has_chores: self.pages.has_chores(),
        }
    }

    /// The most [pages](Footprint::pages) that it has held since the last call.
    #[inline]
    pub fn take_peak(&mut self) -> u64 {
        self.pages.take_peak()
    }
}

/// Old versions.
impl PageStore {
    /// Begins to keep them, unless it does already. Nothing that was applied so far has a time after `start`.
    pub fn keep_versions(&mut self, start: Time, budget_bytes: usize) {
        self.versions.get_or_insert_with(|| Versions::new(start, budget_bytes, &self.pages));
    }

    /// Forgets the past, and keeps none until there is word of readers again.
    pub fn drop_versions(&mut self) {
        self.versions = None;
    }

    /// Keeps what these readers need from now on, as far as the budget allows.
    pub fn set_readers(&mut self, readers: &Readers, budget_bytes: usize) {
        self.pages.horizon = readers.horizon;
        let begin = || Versions::new(self.pages.latest(), budget_bytes, &self.pages);
        self.versions.get_or_insert_with(begin).set_readers(readers, budget_bytes);
    }

    /// No reader with an earlier stamp is told of the past any more.
    pub fn refuse_readers_before(&mut self, time: Time) {
        if let Some(versions) = &mut self.versions {
            versions.refuse_readers_before(time);
        }
    }

    /// No new reader has an earlier stamp.
    #[inline]
    pub fn horizon(&self) -> Time {
        self.versions.as_ref().map_or(Time::ZERO, Versions::horizon)
    }

    /// The stamp of the oldest open reader that it can serve, or else the horizon.
    pub fn oldest_reader(&self) -> Time {
        self.versions.as_ref().and_then(Versions::oldest_reader).unwrap_or(self.horizon())
    }
}
