//! What an executor's heap has besides that of a process. A procedure there must not wait, or all others wait too.
//!
//! So a block that a call frees is kept in mind for a later call that wants one like it: its books and its memory are
//! at hand, and in a steady state nothing else is needed. And no call scouts for a patch. One that sees the stock run low leaves
//! an errand, which runs beside the calls. One that finds none is made again later.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::patch::Kind;

/// Freed blocks that are remembered. The rest are found again by scouts.
const MAX_RECYCLED: usize = 1 << 16;
/// A block waits until so many like it have been freed. Until then the batch that freed it may be undecided, and whoever took it
/// would have to wait for that.
const RESTING: usize = 48;
/// After a scout has come back with nothing, calls go to other stripes for this long.
const BARREN_FOR: Duration = Duration::from_secs(1);

/// A request for a patch with room for `len` bytes.
#[derive(Clone, Copy)]
pub(crate) struct Errand {
    pub(super) stripe: u64,
    pub(super) kind: Kind,
    pub(super) len: u64,
    /// No call waits for it yet.
    pub(super) is_early: bool,
}

#[derive(Default)]
pub(super) struct Workshop {
    /// The starts of blocks that seem free, by stripe and length, oldest first.
    recycled: FxHashMap<(u64, u64), VecDeque<u64>>,
    recycled_count: usize,
    pub unstarted: Vec<Errand>,
    /// By stripe and kind: none while an errand is under way, then when it failed and whether it was early.
    errands: FxHashMap<(u64, Kind), Option<(Instant, bool)>>,
}

impl Workshop {
    pub fn recycle(&mut self, stripe: u64, start: u64, len: u64) {
        if self.recycled_count < MAX_RECYCLED {
            self.recycled_count += 1;
            self.recycled.entry((stripe, len)).or_default().push_back(start);
        }
    }

    pub fn reuse(&mut self, stripe: u64, len: u64) -> Option<u64> {
        let start =
            self.recycled.get_mut(&(stripe, len)).filter(|blocks| blocks.len() > RESTING)?.pop_front()?;
        self.recycled_count -= 1;
        Some(start)
    }

    /// The run that took the block was undone. It may have missed the block's lines, so its next run should get the same.
    pub fn put_back(&mut self, stripe: u64, start: u64, len: u64) {
        self.recycled_count += 1;
        self.recycled.entry((stripe, len)).or_default().push_front(start);
    }

    /// Returns whether a patch is worth waiting for.
    pub fn order(&mut self, errand: Errand) -> bool {
        match self.errands.get(&(errand.stripe, errand.kind)) {
            Some(None) => true,
            // An early one has passed over the runs that were still in stock.
            Some(&Some((failed_at, was_early)))
                if failed_at.elapsed() < BARREN_FOR && (errand.is_early || !was_early) =>
            {
                false
            }
            _ => {
                self.errands.insert((errand.stripe, errand.kind), None);
                self.unstarted.push(errand);
                true
            }
        }
    }

    pub fn finish(&mut self, errand: Errand, has_found: bool) {
        if has_found {
            self.errands.remove(&(errand.stripe, errand.kind));
        } else {
            self.errands.insert((errand.stripe, errand.kind), Some((Instant::now(), errand.is_early)));
        }
    }
}
