//! What a walk gathers. It grows with the collection, so a lack of memory for it is an error, and does not abort the process.

use holdfast_client::Port;

use super::handle::invalid;
use crate::{Addr, AsyncSection, Error, Result};

/// A walk fetches so much in each step.
pub(super) const WALK_STEP_BYTES: usize = 4 << 20;
/// Less than this is taken unasked.
const UNCHECKED_BYTES: usize = 1 << 20;
/// What must be left for the lists and the answers of a step.
const SPARE_BYTES: usize = 4 * WALK_STEP_BYTES;

/// All that a walk of a map or a queue found.
#[derive(Debug, Default)]
pub struct Contents {
    /// Each entry's key (or priority) and then its value, with no gaps.
    pub entries: Vec<u8>,
    /// Every allocation that the collection owns.
    pub allocations: Vec<Addr>,
}

/// Whether a walk keeps the entries that it has checked.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Wanted {
    All,
    Allocations,
}

impl Contents {
    pub(super) fn add_entries(
        &mut self,
        section: &AsyncSection,
        wanted: Wanted,
        entries: &[u8],
    ) -> Result<()> {
        if wanted == Wanted::All { append(section, &mut self.entries, entries) } else { Ok(()) }
    }

    pub(super) fn add_allocation(&mut self, section: &AsyncSection, addr: Addr) -> Result<()> {
        append(section, &mut self.allocations, &[addr])
    }
}

pub(super) fn append<T: Clone>(section: &AsyncSection, list: &mut Vec<T>, more: &[T]) -> Result<()> {
    reserve(section, list, more.len())?;
    list.extend_from_slice(more);
    Ok(())
}

/// As [`Vec::reserve`].
pub(super) fn reserve<T>(section: &AsyncSection, list: &mut Vec<T>, more: usize) -> Result<()> {
    if more <= list.capacity() - list.len() {
        return Ok(());
    }
    let capacity = list.len().saturating_add(more).max(2 * list.capacity());
    let bytes = capacity.saturating_mul(size_of::<T>());
    if bytes > UNCHECKED_BYTES && !section.attempt.port().has_spare_memory(bytes.saturating_add(SPARE_BYTES))
    {
        return Err(no_memory());
    }
    list.try_reserve_exact(capacity - list.len()).map_err(|_| no_memory())
}

pub(super) fn no_memory() -> Error {
    invalid("this process has no memory for so many of the collection's entries; take them a part at a time")
}
