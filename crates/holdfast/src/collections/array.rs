//! An array of fixed length, as bytes: the elements one after another, with no header.

use super::handle::{Handle, Kind, invalid};
use crate::heap::books::PAGE;
use crate::space::liveness::was_destroyed;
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

/// Fails if the array was destroyed. A writing try that uses many arrays may fail when it ends instead.
pub async fn expect_live(section: &mut AsyncSection, array: &Handle) -> Result<()> {
    let is_freed = section.finds_freed(array.addr(), len_in_bytes(array)).await?;
    if is_freed { Err(was_destroyed(array.addr())) } else { Ok(()) }
}

fn len_in_bytes(array: &Handle) -> u64 {
    array.count.saturating_mul(array.value_bytes.into())
}

/// Whether these bytes, just read from the array, make [`expect_live`] needless. A destroyed array is all zero.
#[inline]
pub(super) fn is_shown_live(section: &mut AsyncSection, array: &Handle, bytes: &[u8]) -> bool {
    let is_live = bytes.iter().any(|&byte| byte != 0);
    if is_live {
        section.note_live(array.addr());
    }
    is_live
}

/// Frees the elements, and returns the length of their block. No copy of the handle may be used afterwards.
pub async fn destroy(section: &mut AsyncSection, array: &Handle) -> Result<u64> {
    array.expect(Kind::Array)?;
    // Freeing zeroes only blocks of a page or more.
    if let len @ 1..PAGE = len_in_bytes(array) {
        expect_live(section, array).await?;
        section.write(array.addr(), &vec![0; len as usize])?;
    }
    section.free_and_measure(array.addr()).await
}
