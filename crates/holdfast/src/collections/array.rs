//! An array of fixed length, as bytes: the elements one after another, with no header.

use super::handle::{Handle, Kind, invalid};
use crate::{Addr, AsyncSection, Result};

/// An array of `len` zeroed elements. Its length costs nothing until the elements are written.
pub async fn create(section: &mut AsyncSection, element_bytes: usize, len: u64) -> Result<Handle> {
    Handle::new(Kind::Array, len, 0, element_bytes)?.allocate(section, element_bytes).await
}

/// Where the `count` elements from `start` on lie, if the array has them.
#[inline]
pub fn locate(array: &Handle, element_bytes: usize, start: u64, count: u64) -> Result<Addr> {
    array.expect(Kind::Array)?;
    array.expect_sizes(0, element_bytes)?;
    if start > array.count || count > array.count - start {
        let len = array.count;
        return Err(invalid(format!("{count} elements from index {start} lie outside an array of {len}")));
    }
    Ok(array.unit(start, element_bytes))
}

/// Frees the elements, and returns the length of their block. No copy of the handle may be used afterwards.
pub async fn destroy(section: &mut AsyncSection, array: &Handle) -> Result<u64> {
    array.expect(Kind::Array)?;
    section.free_and_measure(array.addr()).await
}
