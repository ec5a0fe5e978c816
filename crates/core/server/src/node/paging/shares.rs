//! How a node's stores share its memory.
//!
//! Three things take it. The *index* is the pages' records. *Dirt* is what has changed since a home's checkpoint, which only a fold
//! frees. Those two are pinned, and what they leave is *cache*: bytes that a checkpoint has too. Leaders get that first.

use holdfast_pages::Residency;
use holdfast_replication::host::{PAGE_MEMORY_BYTES, Paging};
use holdfast_wire::ids::GroupId;
use holdfast_wire::space::{LINE_BYTES, PAGE_BYTES};

use crate::config::LEAST_PAGE_BYTES;
use crate::host::Host;

const LINES_PER_PAGE: u64 = (PAGE_BYTES / LINE_BYTES) as u64;
/// A page's record, in a map that is half empty.
const RECORD_BYTES: u64 = 128;
const LINE_MEMORY_BYTES: u64 = (PAGE_MEMORY_BYTES - RECORD_BYTES) / LINES_PER_PAGE;
/// For the sake of the leaders' cache, a follower folds once this fraction of its data is dirt. So a fold writes three bytes for each.
const FOLDED_DIRT_ONE_IN: u64 = 3;
/// A follower may cache this fraction of its pages, however short the leaders are.
const BUSY_ONE_IN: u64 = 16;
/// While pages come and go, this fraction of the memory goes to the allocator's gaps and to the streams' buffers. A small node
/// leaves up to three times as much, since some of that is constant.
const UNSEEN_ONE_IN: u64 = 8;

/// One copy of a home's pages.
pub(super) struct Store {
    pub group: GroupId,
    pub residency: Residency,
    /// Or it will, once it is warm.
    pub leads: bool,
    /// It is a replica's own state, and that could begin a checkpoint.
    pub can_fold: bool,
    /// Its cold pages are in a [spill](super::spill), which takes as much of the disk as its base does.
    pub is_spilled: bool,
}

pub(super) fn index_bytes(it: &Residency) -> u64 {
    it.pages * RECORD_BYTES + if it.has_images { it.runs * Residency::RUN_BYTES } else { 0 }
}

pub(super) fn dirt_bytes(it: &Residency) -> u64 {
    ((it.pages - it.cold_pages) * LINES_PER_PAGE - it.cached_lines) * LINE_MEMORY_BYTES + it.patch_bytes
}

/// The cache that would make all its pages warm.
fn wanted_bytes(it: &Residency) -> u64 {
    ((it.cached_lines + it.cold_pages * LINES_PER_PAGE) * LINE_MEMORY_BYTES).saturating_sub(it.patch_bytes)
}

pub(in crate::node) fn may_page(cx: &Host) -> bool {
    cx.shared.config.least_reads_per_s.is_some()
}

/// Whether its replicas hold more than a node with a slow disk would have taken, which is an eighth past its limit.
pub(super) fn exceeds_warm_limit(stores: &[Store], cx: &Host) -> bool {
    let pages: u64 = stores.iter().filter(|it| it.can_fold).map(|it| it.residency.pages).sum();
    pages * PAGE_MEMORY_BYTES / 9 * 8 > cx.settings.data_memory_bytes
}

/// Tells the node's room what is pinned, and returns how many lines each store may cache.
pub(super) fn share_memory(
    stores: &[Store],
    is_disk_fast: Option<bool>,
    is_replaying: bool,
    cx: &mut Host,
) -> Vec<u64> {
    let sum = |of: fn(&Residency) -> u64| stores.iter().map(|store| of(&store.residency)).sum::<u64>();
    let has_cold = sum(|it| it.cold_pages) > 0;
    if !may_page(cx) && !has_cold {
        cx.shared.pager.switch(false);
        cx.room.note_paging(None);
        return vec![u64::MAX; stores.len()];
    }
    let all_bytes = cx.room.working_bytes();
    let most_cached_bytes = cx.shared.config.most_cached_bytes;
    let is_short = cx.room.would_fill(if cx.shared.pager.is_on() { 50 } else { 70 });
    let is_on =
        has_cold || is_replaying || most_cached_bytes.is_some() || (is_short && is_disk_fast != Some(false));
    cx.shared.pager.switch(is_on);

    let pinned_bytes = sum(index_bytes) + sum(dirt_bytes);
    let spare_bytes = all_bytes.saturating_sub(pinned_bytes);
    let cache_bytes = spare_bytes.saturating_sub(cx.room.coming_bytes());
    let least_unseen_bytes = all_bytes / UNSEEN_ONE_IN;
    let unseen_bytes = cx.shared.config.unseen_bytes.clamp(least_unseen_bytes, 3 * least_unseen_bytes);
    let most_lines = share_cache(stores, cache_bytes, unseen_bytes, most_cached_bytes);
    let lacks = |store: &Store, lines: u64| lines < wanted_bytes(&store.residency) / LINE_MEMORY_BYTES;
    let lacks_cache =
        stores.iter().zip(&most_lines).any(|(store, &lines)| store.leads && lacks(store, lines));
    let is_dirty = is_on && sum(dirt_bytes) > all_bytes / 16;
    let is_urgent = is_dirty && cache_bytes < all_bytes / 4;
    let has_failed = cx.health.disk_low || cx.health.checkpoints_hang || cx.health.disk_is_slow;
    let sparse_page_bytes =
        3 * (RECORD_BYTES + sum(|it| it.runs) * Residency::RUN_BYTES / sum(|it| it.pages).max(1));
    cx.room.note_paging(Some(Paging {
        page_bytes: match is_disk_fast {
            Some(false) => PAGE_MEMORY_BYTES,
            _ => sparse_page_bytes.max(LEAST_PAGE_BYTES),
        },
        is_measured: is_disk_fast.is_some(),
        pinned_bytes,
        fold: choose_fold(stores, is_urgent, lacks_cache && is_on),
        restraint: [8, 16].into_iter().filter(|one_in| spare_bytes < all_bytes / one_in).count() as u32
            * u32::from(is_dirty && !has_failed),
        is_dirty,
        is_replaying,
    }));
    if is_on { most_lines } else { vec![u64::MAX; stores.len()] }
}

/// No limit if all fits. Otherwise leaders get what the followers' busy pages leave, and followers what the leaders do not want.
fn share_cache(stores: &[Store], cache_bytes: u64, unseen_bytes: u64, most_bytes: Option<u64>) -> Vec<u64> {
    let sum = |leads: bool, of: fn(&Residency) -> u64| -> u64 {
        stores.iter().filter(|it| it.leads == leads).map(|it| of(&it.residency)).sum()
    };
    let wanted = [sum(false, wanted_bytes), sum(true, wanted_bytes)];
    if most_bytes.is_none() && cache_bytes >= wanted[0] + wanted[1] {
        return vec![u64::MAX; stores.len()];
    }
    let cache_bytes = cache_bytes.saturating_sub(unseen_bytes).min(most_bytes.unwrap_or(u64::MAX));
    let for_followers =
        cache_bytes.saturating_sub(wanted[1]).max((wanted[0] / BUSY_ONE_IN).min(cache_bytes / 4));
    let used_by_followers = sum(false, |it| it.cached_lines * LINE_MEMORY_BYTES).min(for_followers);
    let given = [for_followers, cache_bytes - used_by_followers];
    let lines = |store: &Store| {
        let (given, wanted) = (given[usize::from(store.leads)], wanted[usize::from(store.leads)]);
        let share =
            u128::from(given) * u128::from(wanted_bytes(&store.residency)) / u128::from(wanted.max(1));
        share as u64 / LINE_MEMORY_BYTES
    };
    stores.iter().map(lines).collect()
}

/// One that has just folded has yet to drop its patches, so nobody can tell how much is still needed.
fn choose_fold(stores: &[Store], is_urgent: bool, lacks_cache: bool) -> Option<GroupId> {
    let is_worth_it = |store: &Store| {
        let dirt_bytes = dirt_bytes(&store.residency);
        let is_large = dirt_bytes > store.residency.pages * PAGE_BYTES as u64 / FOLDED_DIRT_ONE_IN;
        store.is_spilled || (is_urgent && dirt_bytes > 0) || (lacks_cache && !store.leads && is_large)
    };
    let due = stores.iter().filter(|store| store.can_fold && is_worth_it(store));
    let dirtiest = due.max_by_key(|store| dirt_bytes(&store.residency))?;
    (!dirtiest.residency.has_just_folded).then_some(dirtiest.group)
}
