//! Where in memory each cached page was last found.
//!
//! A look-up misses the processor's cache at its shard, at the table, at the page's record and at the line, each after the other. With
//! these hints it has them fetched side by side. They are only ever prefetched, so a stale one does no harm.

use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use holdfast_wire::prefetch::prefetch;
use holdfast_wire::space::{LINE_BYTES, Lines, PAGE_BYTES, PageNo};

use super::line_hash;

const MAX_ENTRIES: usize = 1 << 18;

#[derive(Debug)]
pub struct Whereabouts {
    /// By a hash of the page. Made when the first hint is noted, since most processes never need it.
    entries: OnceLock<Box<[Entry]>>,
    len: usize,
}

#[derive(Debug, Default)]
struct Entry {
    record: AtomicPtr<u8>,
    bytes: AtomicPtr<u8>,
}

impl Whereabouts {
    pub fn new(capacity_bytes: usize) -> Whereabouts {
        let len = (capacity_bytes / PAGE_BYTES).min(MAX_ENTRIES).next_power_of_two();
        Whereabouts { entries: OnceLock::new(), len }
    }

    #[inline]
    fn place_of(&self, page: PageNo) -> usize {
        line_hash(page, 0) & (self.len - 1)
    }

    #[inline]
    pub fn warm(&self, lines: Lines) {
        let Some(entries) = self.entries.get() else { return };
        let entry = &entries[self.place_of(lines.page)];
        let line = entry.bytes.load(Relaxed).wrapping_add(lines.mask.trailing_zeros() as usize * LINE_BYTES);
        // Neither is aligned.
        for start in [entry.record.load(Relaxed), line] {
            prefetch(start);
            prefetch(start.wrapping_add(LINE_BYTES - 1));
        }
    }

    #[inline]
    pub fn note(&self, page: PageNo, record: *const u8, bytes: *const u8) {
        let entries = self.entries.get_or_init(|| (0..self.len).map(|_| Entry::default()).collect());
        let entry = &entries[self.place_of(page)];
        // Most calls change nothing, and a store would take the entry from every other core.
        if entry.record.load(Relaxed).cast_const() != record
            || entry.bytes.load(Relaxed).cast_const() != bytes
        {
            entry.record.store(record.cast_mut(), Relaxed);
            entry.bytes.store(bytes.cast_mut(), Relaxed);
        }
    }
}
