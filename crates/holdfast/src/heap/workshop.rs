//! What an executor's heap has besides that of a process. A procedure there must not wait, or all others wait too.
//!
//! So a block that a call frees is kept in mind for a later call that wants one like it: its books and its memory are
//! at hand, and in a steady state nothing else is needed. And no call scouts for a patch. One that sees the stock run low leaves
//! an errand, which runs beside the calls. One that finds none is made again later.
//!
//! Neighbouring blocks share a line of the books. If a quiet structure got a block among a busy one's, each of its frees would take
//! that line from the executor. So blocks are reused for the sort of structure that they came from.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::memory::{Bytes, len_of};
use super::patch::Kind;

/// Freed blocks that are remembered. The rest are found again by scouts.
const MAX_RECYCLED: usize = 1 << 16;
/// A block waits until so many like it have been freed. Until then the batch that freed it may be undecided, and whoever took it
/// would have to wait for that.
const RESTING: usize = 48;
/// After a scout has come back with nothing, calls go to other stripes for this long.
const BARREN_FOR: Duration = Duration::from_secs(1);

/// With so many blocks of one sort in stock, they also go where the other sort is wanted.
const SURPLUS: usize = 4 * RESTING;

/// A block that a call has freed.
#[derive(Clone)]
pub(super) struct Freed {
    pub data: Bytes,
    /// It was part of a [busy structure](super::memory::Memory::is_of_busy_structure).
    pub was_busy: bool,
}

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
    /// The starts of blocks that seem free, by stripe and length: those of quiet structures, and of busy ones. Oldest first.
    recycled: FxHashMap<(u64, u64), [VecDeque<u64>; 2]>,
    recycled_count: usize,
    pub unstarted: Vec<Errand>,
    /// By stripe and kind: none while an errand is under way, then when it failed and whether it was early.
    errands: FxHashMap<(u64, Kind), Option<(Instant, bool)>>,
}

impl Workshop {
    fn stock_for(&mut self, stripe: u64, block: &Freed) -> &mut VecDeque<u64> {
        &mut self.recycled.entry((stripe, len_of(&block.data))).or_default()[usize::from(block.was_busy)]
    }

    pub fn recycle(&mut self, stripe: u64, block: &Freed) {
        if self.recycled_count < MAX_RECYCLED {
            self.recycled_count += 1;
            self.stock_for(stripe, block).push_back(block.data.start);
        }
    }

    /// `is_busy`: the sort of structure that it is for, if that is known.
    pub fn reuse(&mut self, stripe: u64, len: u64, is_busy: Option<bool>) -> Option<Freed> {
        let stocks = self.recycled.get_mut(&(stripe, len))?;
        let first = is_busy.unwrap_or(true);
        let least = |sort| if is_busy.is_none_or(|it| it == sort) { RESTING } else { SURPLUS };
        let was_busy =
            [first, !first].into_iter().find(|&sort| stocks[usize::from(sort)].len() > least(sort))?;
        let start = stocks[usize::from(was_busy)].pop_front()?;
        self.recycled_count -= 1;
        Some(Freed { data: start..start + len, was_busy })
    }

    /// The run that took the block was undone. It may have missed the block's lines, so its next run should get the same.
    pub fn put_back(&mut self, stripe: u64, block: &Freed) {
        self.recycled_count += 1;
        self.stock_for(stripe, block).push_front(block.data.start);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_structures_block_goes_to_a_quiet_one_only_if_there_is_a_surplus() {
        let mut workshop = Workshop::default();
        let free = |workshop: &mut Workshop, count| {
            (0..count).for_each(|_| workshop.recycle(0, &Freed { data: 64..128, was_busy: true }))
        };
        free(&mut workshop, RESTING + 3);
        let found = [Some(false), Some(true), None].map(|sort| workshop.reuse(0, 64, sort).is_some());
        assert_eq!(found, [false, true, true]);
        free(&mut workshop, SURPLUS);
        assert!(workshop.reuse(0, 64, Some(false)).is_some());
    }
}
