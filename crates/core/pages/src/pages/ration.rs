//! The pages that a starting node may load.
//!
//! What a disk holds shows only as it is replayed, and one entry can write to a gigabyte of new pages. So each page is counted before
//! it is allocated. Past the limit, writes to further pages are dropped and only counted. That state is wrong and is never used, but
//! the node lives to say how much it needs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use holdfast_wire::space::PageNo;
use rustc_hash::FxHashMap;

/// Each of the node's homes has a clone.
#[derive(Clone, Debug)]
pub struct Ration {
    node: Arc<Counts>,
    /// A bit for each page of this home that found no room.
    dropped: FxHashMap<u64, u64>,
}

/// Only the starting thread changes them.
#[derive(Debug, Default)]
struct Counts {
    most: u64,
    held: AtomicU64,
    peak: AtomicU64,
    dropped: AtomicU64,
    evicted: AtomicU64,
    is_exhausted: AtomicBool,
}

impl Ration {
    /// For all the homes of a node together.
    pub fn new(most_pages: u64) -> Ration {
        Ration {
            node: Arc::new(Counts { most: most_pages, ..Counts::default() }),
            dropped: FxHashMap::default(),
        }
    }

    /// Whether a write may be made, after which the page `is_held` in memory.
    pub(super) fn allows(&mut self, page: PageNo, was_held: bool, is_held: bool) -> bool {
        let Counts { most, held, peak, dropped, is_exhausted, .. } = &*self.node;
        match (was_held, is_held) {
            (true, false) => _ = held.fetch_sub(1, Relaxed),
            (false, true) if held.load(Relaxed) < *most && !is_exhausted.load(Relaxed) => {
                peak.fetch_max(held.fetch_add(1, Relaxed) + 1, Relaxed);
            }
            (false, true) => {
                let (bits, bit) = (self.dropped.entry(page / 64).or_default(), 1 << (page % 64));
                dropped.fetch_add(u64::from(*bits & bit == 0), Relaxed);
                *bits |= bit;
                return false;
            }
            _ => {}
        }
        true
    }

    pub(super) fn note_evicted(&self) {
        self.node.held.fetch_sub(1, Relaxed);
        self.node.evicted.fetch_add(1, Relaxed);
    }

    pub(super) fn note_read_in(&self) {
        self.node.held.fetch_add(1, Relaxed);
        self.node.evicted.fetch_sub(1, Relaxed);
    }

    /// How many pages are in memory now.
    pub fn warm_pages(&self) -> u64 {
        self.node.held.load(Relaxed)
    }

    /// The pages that cannot be evicted have filled the memory, so no further one is allowed.
    pub fn exhaust(&self) {
        self.node.is_exhausted.store(true, Relaxed);
    }

    /// Whether a write was dropped.
    pub fn is_exceeded(&self) -> bool {
        self.node.dropped.load(Relaxed) > 0 || self.node.is_exhausted.load(Relaxed)
    }

    /// A ration that would do. That may be more than is needed, since a dropped page is never seen to be freed.
    pub fn needed_pages(&self) -> u64 {
        let Counts { held, peak, dropped, evicted, .. } = &*self.node;
        peak.load(Relaxed).max(held.load(Relaxed) + evicted.load(Relaxed)) + dropped.load(Relaxed)
    }
}
