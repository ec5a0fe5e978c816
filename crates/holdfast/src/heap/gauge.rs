//! How much of the space is allocated, written or not, and how broken up the rest is.

use holdfast_wire::Layout;
use holdfast_wire::space::Extent;

use super::books::{Books, FAMILY_BYTES, FAN_OUT, Family, GRANULE, PAGE};
use super::memory::{Bytes, Content, Memory, Sight, len_of};
use super::{allocator, survey};
use crate::Result;
use crate::wait::block_on;

/// A heap counts as broken up once it has no gap for a block of this part of the space.
const LARGE_GAP_PART: u64 = 100;

/// Adds up the tops of the heap's trees, for `holdfast status`. `read` returns the bytes of each extent, or None if it cannot.
pub fn allocated_bytes(
    layout: &Layout,
    space_bytes: u64,
    read: impl FnOnce(&[Extent]) -> Option<Vec<Vec<u8>>>,
) -> Option<u64> {
    let books = Books::of(layout).grown_to(space_bytes);
    let tops = || (0..books.stripes).flat_map(|stripe| books.tops(stripe));
    let extent = |top| Extent { page: books.family(top).start / PAGE, start: 0, len: FAMILY_BYTES as u16 };
    let families = read(&Vec::from_iter(tops().map(extent)))?;
    let free_bytes = tops().zip(&families).flat_map(|(top, family)| {
        (0..FAN_OUT).map(move |nth| Family(family).free_bytes(&books, top.child(nth)))
    });
    Some(space_bytes - free_bytes.sum::<u64>())
}

/// A size of block that fits in no gap, if the heap is broken up. It is the least such power of two, unless `read` gives up first.
pub fn least_refused_bytes(
    layout: &Layout,
    space_bytes: u64,
    read: impl FnMut(&[Extent]) -> Option<Vec<Vec<u8>>>,
) -> Option<u64> {
    let mut onlooker = Onlooker { read, has_given_up: false };
    let largest = (space_bytes / LARGE_GAP_PART).checked_ilog2()?;
    let is_refused = |&len: &u64| {
        let search = survey::find_gap(
            Books::of(layout).grown_to(space_bytes),
            &mut onlooker,
            Sight::Peek,
            len,
            allocator::alignment(len),
            0,
        );
        matches!(block_on(search), Ok(None)) && !onlooker.has_given_up
    };
    (GRANULE.ilog2()..=largest).rev().map(|bits| 1 << bits).take_while(is_refused).last()
}

/// The space as a command sees it, which can only peek.
struct Onlooker<R> {
    read: R,
    has_given_up: bool,
}

impl<R: FnMut(&[Extent]) -> Option<Vec<Vec<u8>>>> Memory for Onlooker<R> {
    async fn peek(&mut self, ranges: &[Bytes]) -> Option<Vec<u8>> {
        let extents = ranges.iter().flat_map(|range| Extent::split(range.start, len_of(range)));
        let answers = (self.read)(&Vec::from_iter(extents));
        self.has_given_up |= answers.is_none();
        Some(answers?.concat())
    }

    async fn read(&mut self, _: &[Bytes]) -> Result<Content> {
        unreachable!("a search by peeks does nothing else")
    }

    async fn prefetch(&mut self, _: &[Bytes]) -> Result<()> {
        unreachable!("a search by peeks does nothing else")
    }

    async fn reach(&mut self, _: &[Bytes]) -> Result<bool> {
        unreachable!("a search by peeks does nothing else")
    }

    fn write(&mut self, _: u64, _: &[u8]) -> Result<()> {
        unreachable!("a search by peeks does nothing else")
    }

    fn add(&mut self, _: u64, _: i64) -> Result<()> {
        unreachable!("a search by peeks does nothing else")
    }

    fn zero(&mut self, _: Bytes) -> Result<()> {
        unreachable!("a search by peeks does nothing else")
    }
}
