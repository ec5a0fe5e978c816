//! The pages that a starting node may load.
//!
//! What a disk holds shows only as it is replayed, and one entry can write to a gigabyte of new pages. So each page is counted before
//! it is allocated. Past the limit, writes to further pages are dropped and only counted. That state is wrong and is never used, but
//! the node lives to say how much it needs.
//!
//! A count cannot see what buffers and the allocator take, and under a small limit that is much. So past the sizing rule it also asks
//! the allocator, now and then, whether there is memory to spare.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use holdfast_wire::space::PageNo;
use rustc_hash::FxHashMap;

const PAGES_BETWEEN_PROBES: u64 = 1024;
/// For storage's buffers, and for the steps in which an allocator grows.
const SPARE_BYTES: usize = 48 << 20;

/// Each of the node's homes has a clone.
#[derive(Clone, Debug)]
pub struct Ration {
    node: Arc<Counts>,
    /// A bit for each page of this home that found no room.
    dropped: FxHashMap<u64, u64>,
}

/// Only the starting thread changes them.
#[derive(Debug)]
struct Counts {
    most: AtomicU64,
    next_probe: AtomicU64,
    has_spare_memory: fn() -> bool,
    held: AtomicU64,
    dropped: AtomicU64,
}

impl Ration {
    /// `usual_pages` are within the sizing rule.
    pub fn new(usual_pages: u64, most_pages: u64) -> Ration {
        let has_spare_memory = || {
            let mut spare = Vec::<u8>::new();
            let is_granted = spare.try_reserve_exact(SPARE_BYTES).is_ok();
            std::hint::black_box(spare);
            is_granted
        };
        Ration::probing(usual_pages, most_pages, has_spare_memory)
    }

    fn probing(usual_pages: u64, most_pages: u64, has_spare_memory: fn() -> bool) -> Ration {
        let node = Arc::new(Counts {
            most: most_pages.into(),
            next_probe: usual_pages.into(),
            has_spare_memory,
            held: AtomicU64::new(0),
            dropped: AtomicU64::new(0),
        });
        Ration { node, dropped: FxHashMap::default() }
    }

    /// Whether a write may be made, after which the page `is_held`.
    pub fn allows(&mut self, page: PageNo, was_held: bool, is_held: bool) -> bool {
        let Counts { most, next_probe, has_spare_memory, held, dropped } = &*self.node;
        if held.load(Relaxed) > next_probe.load(Relaxed) {
            next_probe.fetch_add(PAGES_BETWEEN_PROBES, Relaxed);
            if !has_spare_memory() {
                most.store(held.load(Relaxed), Relaxed);
            }
        }
        match (was_held, is_held) {
            (true, false) => _ = held.fetch_sub(1, Relaxed),
            (false, true) if held.load(Relaxed) < most.load(Relaxed) => _ = held.fetch_add(1, Relaxed),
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

    /// If it was exceeded, a ration that would do. That may be more than is needed, since a dropped page is never seen to be freed.
    pub fn needed_pages(&self) -> Option<u64> {
        let dropped = self.node.dropped.load(Relaxed);
        (dropped > 0).then(|| self.node.most.load(Relaxed) + dropped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn past_the_sizing_rule_it_ends_where_the_allocator_has_nothing_to_spare() {
        let mut ration = Ration::probing(100, 1000, || false);
        assert!((0..100).all(|page| ration.allows(page, false, true)));
        assert_eq!(ration.needed_pages(), None);
        assert_eq!((100..500).filter(|&page| ration.allows(page, false, true)).count(), 1);
        assert_eq!(ration.needed_pages(), Some(500));
    }
}
