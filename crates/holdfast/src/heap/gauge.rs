//! How much of the space is allocated, written or not.

use holdfast_wire::Layout;
use holdfast_wire::space::Extent;

use super::books::{Books, FAMILY_BYTES, FAN_OUT, Family, PAGE};

/// Adds up the tops of the heap's trees, for `holdfast status`. `read` returns the bytes of each extent, or None if it cannot.
pub fn allocated_bytes(layout: &Layout, read: impl FnOnce(&[Extent]) -> Option<Vec<Vec<u8>>>) -> Option<u64> {
    let books = Books::of(layout);
    let tops = || (0..books.stripes).map(|stripe| books.top(stripe));
    let extent = |top| Extent { page: books.family(top).start / PAGE, start: 0, len: FAMILY_BYTES as u16 };
    let families = read(&Vec::from_iter(tops().map(extent)))?;
    let free_bytes = tops().zip(&families).flat_map(|(top, family)| {
        (0..FAN_OUT).map(move |nth| Family(family).free_bytes(&books, top.child(nth)))
    });
    Some(layout.space_bytes - free_bytes.sum::<u64>())
}
