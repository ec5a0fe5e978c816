//! An array of fixed length, as bytes: the elements one after another, and then its [seal](super::serial).

use super::handle::{Handle, Kind, invalid};
use crate::heap::books::PAGE;
use crate::heap::checks::Checks;
use crate::space::witnesses::{Proof, Witness};
use crate::{Addr, AsyncSection, Error, Result};

/// Beside a longer read, a round trip for the witness alone hardly counts.
const MAX_SHARED_READ_BYTES: usize = 1 << 20;

/// An array of `len` zeroed elements. Its length costs nothing until the elements are written.
pub async fn create(section: &mut AsyncSection, element_bytes: usize, len: u64) -> Result<Handle> {
    let array = Handle::new(Kind::Array, len, 0, element_bytes)?.allocate(section, element_bytes).await?;
    section.check_seal(tail(&array), Checks::note_seal);
    Ok(array)
}

/// From the end of its elements to the end of its seal.
#[inline]
fn tail(array: &Handle) -> (Addr, usize) {
    let element_bytes = array.value_bytes as usize;
    let end = array.unit(array.units(), element_bytes);
    (end, array.block_bytes(element_bytes).wrapping_sub(end.0.wrapping_sub(array.addr)) as usize)
}

/// Where the `count` elements from `start` on lie, if the array has them.
#[inline]
pub fn locate(array: &Handle, element_bytes: usize, start: u64, count: u64) -> Result<Addr> {
    array.expect(Kind::Array)?;
    array.expect_sizes(0, element_bytes)?;
    if start > array.count || count > array.count - start {
        return Err(lie_outside(start, count, array.count));
    }
    Ok(array.unit(start, element_bytes))
}

#[cold]
fn lie_outside(start: u64, count: u64, len: u64) -> Error {
    invalid(format!("{count} elements from index {start} lie outside an array of {len}"))
}

/// Fails if the array was destroyed. A try that uses many arrays may fail later instead, but before it is believed.
///
/// `next` is what the caller will probably read. If that is short, it shares any round trip.
pub async fn expect_live(
    section: &mut AsyncSection,
    array: &Handle,
    next: Option<(Addr, usize)>,
) -> Result<()> {
    section.check_seal(tail(array), Checks::note_seal);
    let next = next.filter(|&(_, len)| len as u64 <= PAGE);
    section.ask_or_postpone(witness(array), next.as_slice()).await
}

#[inline]
pub(super) fn witness(array: &Handle) -> Witness {
    array.witness(array.value_bytes as usize)
}

/// Reads elements that have been located.
pub(super) async fn read(
    section: &mut AsyncSection,
    array: &Handle,
    addr: Addr,
    into: &mut [u8],
) -> Result<()> {
    if section.read_at_hand(addr, into)? {
        return expect_live(section, array, None).await;
    }
    if !section.has_heard(witness(array)) && into.len() <= MAX_SHARED_READ_BYTES {
        section.prefetch_with(witness(array), &[(addr, into.len())]).await?;
    }
    section.ask_witness(witness(array)).await?;
    section.read(addr, into).await
}

/// Frees the elements, and returns the length of their block. No copy of the handle may be used afterwards.
pub async fn destroy(section: &mut AsyncSection, array: &Handle) -> Result<u64> {
    array.expect(Kind::Array)?;
    section.ask_postponed().await?;
    if let Proof::Seal { addr, .. } = witness(array).proof {
        section.prefetch_with(Witness::in_heap(array.addr()), &[(addr, size_of::<u64>())]).await?;
    }
    section.ask_witness(witness(array)).await?;
    section.check_seal(tail(array), Checks::forget_seals);
    // Freeing zeroes only blocks of a page or more.
    if let len @ 1..PAGE = array.block_bytes(array.value_bytes as usize) {
        section.write(array.addr(), &vec![0; len as usize])?;
    }
    section.free_and_measure(array.addr()).await
}
