//! A patch: a page or a run where one try at a time of this process puts its blocks.
//!
//! A patch is only a hint. The books know nothing of it, so a process that dies leaks nothing, and another
//! process may be using the same one. It remembers which granules were in use when last seen, so that the
//! place it suggests is nearly always free, and one read proves it.

use std::sync::Arc;

use holdfast_wire::space::RUN_BYTES;

use super::books::{CELL, GRANULE, PAGE, each_entry};
use super::memory::Bytes;

/// Lengths are aligned to their lowest set bit, up to a line, so that blocks share as few lines as they can.
const MAX_SMALL_ALIGN: u64 = 64;

pub(crate) fn preferred_alignment(len: u64) -> u64 {
    if len >= PAGE { PAGE } else { MAX_SMALL_ALIGN.min(1 << len.trailing_zeros()) }
}

/// The two sizes of patch.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    Page,
    Run,
}

impl Kind {
    /// None for a block so large that patches would waste over a quarter of their room on such blocks.
    pub fn for_len(len: u64) -> Option<Kind> {
        match len {
            ..=CELL => Some(Kind::Page),
            _ => (len <= RUN_BYTES && RUN_BYTES % len <= RUN_BYTES / 4).then_some(Kind::Run),
        }
    }

    pub fn bytes(self) -> u64 {
        match self {
            Kind::Page => PAGE,
            Kind::Run => RUN_BYTES,
        }
    }
}

/// While any clone of this lives, this process makes no second set of patches in the run.
pub(super) type Hold = Arc<()>;

#[derive(Clone)]
pub(super) struct Patch {
    pub kind: Kind,
    pub start: u64,
    pub hold: Hold,
    /// One bit for each granule: in use when last seen, or handed out since.
    used: Vec<u64>,
    /// Where in the patch to look first.
    cursor: u64,
    /// The first block that the try which has borrowed it put there.
    pub first_block: Option<Bytes>,
}

impl Patch {
    /// An empty patch; [`Patch::learn`] tells it better.
    pub fn new(kind: Kind, start: u64, hold: Hold) -> Patch {
        let used = vec![0; (kind.bytes() / GRANULE / 64) as usize];
        Patch { kind, start, hold, used, cursor: 0, first_block: None }
    }

    pub fn data(&self) -> Bytes {
        self.start..self.start + self.kind.bytes()
    }

    /// The first place that seems free, going round from the cursor.
    pub fn suggest(&self, len: u64) -> Option<Bytes> {
        let align = preferred_alignment(len);
        [self.cursor, 0].into_iter().find_map(|mut at| {
            loop {
                at = at.next_multiple_of(align);
                if at + len > self.kind.bytes() {
                    return None;
                }
                match (at / GRANULE..(at + len) / GRANULE).rfind(|&granule| self.is_used(granule)) {
                    Some(granule) => at = (granule + 1) * GRANULE,
                    None => return Some(self.start + at..self.start + at + len),
                }
            }
        })
    }

    /// Notes that a suggestion was taken.
    pub fn fill(&mut self, data: &Bytes) {
        self.first_block.get_or_insert_with(|| data.clone());
        let from = data.start - self.start;
        let to = data.end - self.start;
        (from / GRANULE..to / GRANULE).for_each(|granule| self.set(granule, true));
        // A young block is the likeliest to be freed by someone else, so the next one goes in another cell,
        // if blocks of this length fill cells well.
        self.cursor = if CELL % (to - from) <= CELL / 8 { to.next_multiple_of(CELL) } else { to };
    }

    /// The try failed. The next one looks at the same place, and so finds out if another process took it.
    pub fn rewind(&mut self) {
        if let Some(data) = self.first_block.take() {
            self.cursor = data.start - self.start;
            (self.cursor / GRANULE..(data.end - self.start) / GRANULE)
                .for_each(|granule| self.set(granule, false));
        }
    }

    /// Takes in the entries of the granules from `start` on. Returns whether any was in use unexpectedly.
    pub fn learn(&mut self, start: u64, entries: &[u8]) -> bool {
        let mut surprised = false;
        for (granule, entry) in ((start - self.start) / GRANULE..).zip(each_entry(entries)) {
            surprised |= entry != 0 && !self.is_used(granule);
            self.set(granule, entry != 0);
        }
        surprised
    }

    fn is_used(&self, granule: u64) -> bool {
        self.used[(granule / 64) as usize] >> (granule % 64) & 1 == 1
    }

    fn set(&mut self, granule: u64, used: bool) {
        let word = &mut self.used[(granule / 64) as usize];
        *word = *word & !(1 << (granule % 64)) | u64::from(used) << (granule % 64);
    }
}
