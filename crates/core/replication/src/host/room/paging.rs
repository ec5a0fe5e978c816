//! Room on a node whose pages may be cold.
//!
//! Its capacity is then several times its memory. But a page can be evicted only once a checkpoint has it, so what is written
//! between two folds must fit. Writers meet three limits as that fills up: new pages wait for a quota, all writes are restrained, and
//! at last the node takes no entry.

use holdfast_wire::ids::GroupId;

use super::{Need, PAGE_DISK_BYTES, PAGE_MEMORY_BYTES, Room, Shortage, Taker};

/// Pages in memory may take this fraction of the limit, however much the books do. Otherwise no overwrite would fit, and no entry
/// that makes the books smaller.
const LEAST_WORKING_ONE_IN: u64 = 16;

/// What the node has made of its stores' figures, at the last tick.
#[derive(Clone, Copy, Debug)]
pub struct Paging {
    /// What each page counts for in the node's capacity.
    pub page_bytes: u64,
    /// Until the disk's speed is known, the node takes only the data that would fit warm.
    pub is_measured: bool,
    /// What no eviction can free.
    pub pinned_bytes: u64,
    /// Folds would free a good part of that.
    pub is_dirty: bool,
    /// The group that should write a checkpoint for that reason.
    pub fold: Option<GroupId>,
    /// Writers are held back as if they had outrun so many streams.
    pub restraint: u32,
    /// The node is still reading its disk, so the pages that it lacks may well be there.
    pub is_replaying: bool,
}

/// For the node.
impl Room {
    /// None if no page may be cold.
    pub fn note_paging(&mut self, paging: Option<Paging>) {
        self.paging = paging;
    }

    /// What the pages' records, the dirt and the cache share.
    pub fn working_bytes(&self) -> u64 {
        self.bytes_for_pages().max(self.data_memory_bytes / LEAST_WORKING_ONE_IN)
    }

    /// Whether the pages that are held, promised or wanted would take more than this much of the memory, if all were warm.
    pub fn would_fill(&self, percent: u64) -> bool {
        (self.totals.pages + self.totals.wanted_pages) * PAGE_MEMORY_BYTES
            > self.working_bytes() / 100 * percent
    }

    /// Whether it is time to find out how quickly the disk reads.
    pub fn needs_disk_measured(&self) -> bool {
        self.awaits_measure || self.would_fill(50)
    }

    /// Whether the disk holds spills of so many pages in all.
    pub fn holds_spills(&self, pages: u64) -> bool {
        self.disk.is_none_or(|disk| pages * PAGE_DISK_BYTES <= disk.spill_bytes)
    }

    /// Whether no new page can be promised, or not all that are wanted, until a fold has ended.
    pub fn awaits_fold(&self) -> bool {
        self.paging.is_some_and(|it| {
            it.is_dirty && it.pinned_bytes + self.coming_bytes() + PAGE_MEMORY_BYTES > self.working_bytes()
        })
    }

    /// What the new pages that are promised or wanted will pin.
    pub fn coming_bytes(&self) -> u64 {
        (self.totals.promised_pages + self.totals.wanted_pages) * PAGE_MEMORY_BYTES
    }
}

/// For its replicas.
impl Room {
    /// Whether a state that is loaded now may have to leave pages on the disk.
    pub(crate) fn may_evict(&self) -> bool {
        self.paging.is_some() && self.would_fill(70)
    }

    /// A leader that is well keeps the group until then.
    #[inline]
    pub(crate) fn is_warming(&self, group: GroupId) -> bool {
        self.paging.is_some() && self.needs.get(&group).is_some_and(|need| need.bulk.is_warming)
    }

    pub(crate) fn needs_fold(&self) -> bool {
        self.fold().is_some()
    }

    #[inline]
    pub(crate) fn restraint(&self, group: GroupId) -> u32 {
        let restraint = self.paging.map_or(0, |paging| paging.restraint);
        if restraint > 0 && self.needs.contains_key(&group) { restraint } else { 0 }
    }

    pub(crate) fn note_copy(&mut self, group: GroupId) {
        self.needs.entry(group).and_modify(|need| need.is_copied = true);
    }

    /// The part of so many pages that the memory could hold, if all the node's pages had the same share.
    #[inline]
    pub fn warm_share(&self, pages: u64) -> u64 {
        match self.paging {
            Some(_) if self.totals.pages > self.most_warm_pages() => {
                (u128::from(pages) * u128::from(self.most_warm_pages()) / u128::from(self.totals.pages))
                    as u64
            }
            _ => pages,
        }
    }

    /// Whether a further state that has come to so many warm pages leaves no memory. It counts among the pinned bytes already.
    pub(crate) fn is_too_large_warm(&self, pages: u64) -> bool {
        pages > self.free_warm_pages()
            && self.paging.is_some_and(|it| it.pinned_bytes > self.most_pinned_bytes())
    }

    /// Whether it has pinned all that a follower may.
    pub(crate) fn has_no_memory_left(&self) -> bool {
        self.is_choked(Taker::Essential)
    }

    /// Whether so many pages could be held only if some were cold.
    pub(crate) fn needs_eviction(&self, pages: u64) -> bool {
        self.paging.is_some() && pages > self.most_warm_pages()
    }

    /// How many more pages would fit if none were cold.
    pub(crate) fn free_warm_pages(&self) -> u64 {
        self.most_warm_pages().saturating_sub(self.totals.pages)
    }
}

impl Room {
    pub(super) fn page_bytes(&self) -> u64 {
        self.paging.map_or(PAGE_MEMORY_BYTES, |paging| paging.page_bytes)
    }

    pub(super) fn fold(&self) -> Option<GroupId> {
        self.paging?.fold
    }

    pub(super) fn spills_above_bytes(&self) -> Option<u64> {
        self.paging.map(|_| self.most_warm_pages() / 4 * 3 * PAGE_DISK_BYTES)
    }

    #[inline]
    pub(crate) fn most_warm_pages(&self) -> u64 {
        self.working_bytes() / PAGE_MEMORY_BYTES
    }

    /// How many new pages can be promised now. On a disk that `is_full` no fold comes, and the replica stays behind instead.
    /// So does one that has yet to replay more than its memory.
    pub(super) fn ready_pages(&self, is_full: bool) -> u64 {
        let stays_behind = |paging: &Paging| is_full || (paging.is_replaying && self.would_fill(100));
        let Some(paging) = self.paging.filter(|paging| !stays_behind(paging)) else { return u64::MAX };
        let ready = self.unpinned_pages(&paging).saturating_sub(self.totals.promised_pages);
        if paging.is_measured { ready } else { ready.min(self.free_warm_pages()) }
    }

    fn unpinned_pages(&self, paging: &Paging) -> u64 {
        self.working_bytes().saturating_sub(paging.pinned_bytes) / PAGE_MEMORY_BYTES
    }

    /// Set if a try waits for more new pages than any fold could make room for, here or at all of the node's homes together.
    /// The homes where it wants more than their part refuse it.
    pub(super) fn most_at_once(&self, need: &Need) -> Option<u64> {
        let paging = self.paging.as_ref().filter(|_| need.claim.wanted_pages > 0)?;
        let after_folds = if paging.is_dirty { u64::MAX } else { self.unpinned_pages(paging) };
        let most_pages = self.free_warm_pages().min(after_folds).max(self.most_warm_pages() / 2);
        let wish = self.totals.oldest_wish;
        let homes = if wish.includes(need) && wish.pages > most_pages { wish.homes } else { 1 };
        Some(most_pages / homes).filter(|&part| need.claim.wanted_pages > part)
    }

    pub(super) fn check_measured(&mut self, more_pages: u64, taker: Taker) -> Result<(), Shortage> {
        let margin_pages = if taker == Taker::Learner { 0 } else { self.most_warm_pages() / 8 };
        let is_beyond = self.totals.pages + more_pages > self.most_warm_pages() + margin_pages;
        if is_beyond && self.paging.is_some_and(|paging| !paging.is_measured) {
            self.awaits_measure = true;
            return Err(Shortage::Passing);
        }
        Ok(())
    }

    /// What a follower may pin. Quotas are given out a round trip ahead, so that is somewhat past the limit.
    fn most_pinned_bytes(&self) -> u64 {
        self.working_bytes().saturating_add(self.working_bytes() / 8)
    }

    /// Whether no entry can be taken until a fold has ended.
    #[inline]
    pub(super) fn is_choked(&self, taker: Taker) -> bool {
        self.paging.is_some_and(|Paging { is_dirty, pinned_bytes, .. }| {
            is_dirty
                && pinned_bytes
                    > if taker == Taker::Writer { self.working_bytes() } else { self.most_pinned_bytes() }
        })
    }

    /// Entries make their new pages in memory, so a follower that is far behind takes a copy instead.
    pub(super) fn check_passage(&self, group: GroupId, pages: u64) -> Result<(), Shortage> {
        let Some(Paging { pinned_bytes, fold, is_replaying, .. }) = self.paging else { return Ok(()) };
        let more_bytes = pages.saturating_sub(self.needs[&group].bulk.pages) * PAGE_MEMORY_BYTES;
        match fold {
            _ if more_bytes == 0 || pinned_bytes + more_bytes <= self.most_pinned_bytes() => Ok(()),
            _ if is_replaying && self.free_warm_pages() == 0 => Err(Shortage::Passing),
            Some(_) if more_bytes < self.working_bytes() / 2 => Err(Shortage::Passing),
            _ => Err(Shortage::Lasting),
        }
    }
}
