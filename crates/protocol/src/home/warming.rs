//! Fetching memory into the processor's cache before it is needed. Nothing here changes any state.
//!
//! A home's data is far larger than any cache, and so much streams through a busy node that even what it wrote a
//! millisecond ago is gone. One try's misses depend on each other: its record, its ops, their pages' records, the
//! bytes. Those of different tries do not. So each step is taken for a whole batch, in a loop so short that the
//! processor has many misses under way at once.

use std::collections::VecDeque;
use std::ops::Range;

use super::pages::Pages;
use super::state::State;
use crate::ids::TryKey;
use crate::ops::{Op, Ops};
use crate::prefetch::prefetch;
use crate::space::{Extent, LINE_BYTES};
use crate::time::Time;

/// Beyond this, the processor sees the pattern by itself.
pub const MAX_WARMED_BYTES: usize = 1 << 10;

/// How many extents a [`Lookahead`] stays ahead of the work.
const LEAD_EXTENTS: usize = 4;

/// Starts to fetch the value's first lines.
#[inline]
pub fn warm<T: ?Sized>(value: &T) {
    warm_addresses(addresses_of(value));
}

#[inline]
fn addresses_of<T: ?Sized>(value: &T) -> Range<usize> {
    let start = std::ptr::from_ref(value).cast::<u8>().addr();
    start..start + size_of_val(value).min(MAX_WARMED_BYTES)
}

#[inline]
fn warm_addresses(Range { start, end }: Range<usize>) {
    let mut line = start - start % LINE_BYTES;
    while line < end {
        prefetch(std::ptr::without_provenance::<u8>(line));
        line += LINE_BYTES;
    }
}

/// Fetches a batch's bytes a few extents ahead of the work on them. Asked for all at once, they would stall the
/// processor, which follows only so many misses.
#[derive(Default)]
pub struct Lookahead {
    /// Each extent's bytes, and its line's time or nothing. Mere hints: what they point to may be gone.
    hints: VecDeque<[Range<usize>; 2]>,
}

impl Lookahead {
    /// The lines' times are wanted only of pages written after `recent`.
    pub fn begin(&mut self, extents: impl Iterator<Item = Extent>, recent: Time, pages: &Pages) {
        self.hints.clear();
        for extent in extents {
            let page = pages.get(extent.page);
            let time = page.history.first_line(extent).map_or(0..0, addresses_of);
            // No branch may depend on the record, or the next one's miss would have to wait for this one's.
            let wanted = usize::from(page.written_at > recent);
            self.hints.push_back([addresses_of(page.read(extent)), time.start * wanted..time.end * wanted]);
        }
        self.step(LEAD_EXTENTS);
    }

    /// The work is about to get through this many extents.
    #[inline]
    pub fn step(&mut self, extents: usize) {
        std::iter::from_fn(|| self.hints.pop_front()).take(extents).flatten().for_each(warm_addresses);
    }
}

pub fn written<B: AsRef<[u8]>>(ops: &Ops<B>) -> impl Iterator<Item = Extent> {
    ops.iter().filter_map(|op| match op {
        Op::Write { page, start, bytes, .. } => Some(Extent { page, start, len: bytes.len() as u16 }),
        _ => None,
    })
}

impl State {
    /// Fetches these tries' records and ops, and adds what they write to `extents`.
    pub fn warm_tries(&self, keys: &[TryKey], extents: &mut Vec<Extent>) {
        let tries = keys.iter().filter_map(|key| self.prepared.get(key));
        tries.clone().for_each(warm);
        tries.clone().for_each(|prepared| warm(prepared.yes.ops.packed()));
        tries.for_each(|prepared| extents.extend(written(&prepared.yes.ops)));
    }
}
