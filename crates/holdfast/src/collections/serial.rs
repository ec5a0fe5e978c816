//! Telling a collection from whatever else has its address, before or after it.
//!
//! A collection draws a random *serial*, which its handle carries. So do its *first blocks*, which are those that the handle leads
//! to: the buckets of a map's first table, and each shard's front and root. Every operation reads one of those anyway. An array has
//! no such blocks, and a large map's are blank until they are used, so these end in a *seal*: a line that only holds the serial.
//!
//! A handle from before level 3 has no room for a serial of its own, and nobody knows where its copies are. All such collections
//! share [`OLD_SERIAL`], which each first block gains when it is next written. Until then the heap tells whether the collection's
//! memory has been allocated since [that era](crate::heap::books::Era::Old), in which no more collections are made.

use holdfast_wire::space::LINE_BYTES;

use super::block::Header;
use super::handle::{Handle, Kind};
use crate::heap::books::{GRANULE, PAGE};
use crate::space::published::{BY_LOAD, is_drawn_by_load};
use crate::space::witnesses::{Fit, Proof, Witness, was_destroyed};
use crate::{Addr, AsyncSection, Ptr, Result, chance};

const SERIAL_BITS: u32 = 40;
/// Set in every serial that is drawn. So no small number passes for one, and no half of a handle for a pointer.
const DRAWN: u64 = 1 << 23;
/// Any number without [`DRAWN`] that a program's data is unlikely to have.
const OLD_SERIAL: u64 = 0xa7_c15e_93d2;
/// A map with more first buckets has a seal, so that those cost nothing until they are used.
const MAX_MARKED_BUCKETS: u64 = 64;

pub(super) fn draw(is_for_load: bool) -> u64 {
    let serial = (chance::unshared() % (1 << SERIAL_BITS)) | DRAWN;
    match (is_for_load, is_drawn_by_load(serial)) {
        (true, _) => serial | BY_LOAD,
        (false, true) => serial & !BY_LOAD,
        (false, false) => serial,
    }
}

impl Handle {
    fn has_seal(&self) -> bool {
        let is_queue = self.is(Kind::Queue) || self.is(Kind::Shard);
        self.serial().is_some() && (self.is(Kind::Array) || !is_queue && self.count > MAX_MARKED_BUCKETS)
    }

    /// The length of its first allocation. A damaged handle gives one that no space has.
    #[inline]
    pub(super) fn block_bytes(&self, unit_bytes: usize) -> u64 {
        let bytes = self.units().saturating_mul(unit_bytes as u64);
        // The seal has a line to itself, so that no writer conflicts with its readers.
        let line = LINE_BYTES as u64;
        if self.has_seal() { (bytes.div_ceil(line) + 1).saturating_mul(line) } else { bytes }
    }

    /// Only for a collection that has a seal or no serial.
    #[inline]
    pub(super) fn witness(&self, unit_bytes: usize) -> Witness {
        let len = self.block_bytes(unit_bytes);
        // It is the block's last word, so that a small overrun misses it.
        let addr = Addr(self.addr.wrapping_add(len).wrapping_sub(8));
        let proof = match self.serial() {
            Some(serial) => Proof::Seal { addr, serial },
            None => Proof::OldBlock { len, fit: self.fit(len) },
        };
        Witness { collection: self.addr(), proof }
    }

    fn fit(&self, len: u64) -> Fit {
        // Every block is aligned to a granule.
        let may_need_alignment =
            self.value_bytes > 0 && u64::from(self.value_bytes).is_multiple_of(2 * GRANULE);
        if self.is(Kind::Shard) {
            Fit::Within
        } else if self.is(Kind::Array) && may_need_alignment && len < PAGE {
            Fit::ExactOr((PAGE as u32).next_multiple_of(self.value_bytes))
        } else {
            Fit::Exact
        }
    }

    /// Writes the serial into a collection that has just been allocated.
    pub(super) fn mark(&self, section: &mut AsyncSection, unit_bytes: usize) -> Result<()> {
        let Proof::Seal { addr, serial } = self.witness(unit_bytes).proof else { return Ok(()) };
        if self.has_seal() {
            return section.store(Ptr::at(addr), &serial);
        }
        let header = Header { serial, ..Header::default() }.to_bytes();
        (0..self.count).try_for_each(|index| section.write(self.unit(index, unit_bytes), &header))
    }

    /// What a first block that is written now gets for its serial.
    pub(super) fn serial_to_store(&self) -> u64 {
        self.serial().unwrap_or(OLD_SERIAL)
    }

    /// Fails unless the first block that begins with this line is this collection's. A bucket or a whole shard has `unit_bytes`.
    pub(super) async fn expect_own(
        &self,
        section: &mut AsyncSection,
        line: &[u8],
        unit_bytes: usize,
    ) -> Result<()> {
        let found = Header::parse(line).serial;
        if found == self.serial_to_store() {
            return section.expect_published(self.addr(), found).await;
        }
        if found != 0 || self.serial().is_some() && !self.has_seal() {
            return Err(was_destroyed(self.addr()));
        }
        // Boxed, so that the rare path does not make every operation's future larger.
        Box::pin(section.ask_witness(self.witness(unit_bytes))).await
    }

    /// Fetches some first blocks, and with them what [`Handle::expect_own`] may need of the heap.
    pub(super) async fn prefetch(&self, section: &mut AsyncSection, ranges: &[(Addr, usize)]) -> Result<()> {
        if self.leans_on_heap() {
            return section.prefetch_with(Witness::in_heap(self.addr()), ranges).await;
        }
        section.prefetch(ranges).await
    }

    pub(super) fn leans_on_heap(&self) -> bool {
        self.serial().is_none()
    }
}

pub(super) fn is_blank(line: &[u8]) -> bool {
    line[..LINE_BYTES] == [0; LINE_BYTES]
}
