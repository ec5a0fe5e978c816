//! The 32 bytes that name a collection.
//!
//! A handle never changes, and says all that an operation needs in order to find its first block. So no
//! operation spends a round trip on a header, and no header is there for everybody to conflict on.

use super::serial;
use crate::heap::books::PAGE;
use crate::space::OneCall;
use crate::{Addr, AsyncSection, Error, Result};

/// The largest key, and the largest value, of a map or a queue. Store a pointer to anything larger.
pub const MAX_ITEM_BYTES: usize = 1024;
/// In place of a map's key size: its keys are strings of bytes, of any length up to [`MAX_ITEM_BYTES`].
pub const STRING_KEYS: usize = usize::MAX;
/// What such a key takes in a bucket.
pub(super) const STORED_STRING_BYTES: usize = 40;
/// The layout in crates/holdfast/collections.md.
const LAYOUT_VERSION: u32 = 2;
/// It differs only in the hash of a map's further tables. Backups of the former release bring such collections.
const UNSALTED_VERSION: u32 = 1;
/// That of a map which frees its empty tables. Release 0.2.0 refuses it.
const SHRINKING_VERSION: u32 = 3;
/// That of any collection with a [serial](serial). Release 0.3.0 refuses it.
const SERIAL_VERSION: u32 = 4;
/// The rest of `kind` and of `version` hold the serial's high and low bits.
const KIND_BITS: u32 = 16;
const VERSION_BITS: u32 = 8;
const LOW_SERIAL_BITS: u32 = 32 - VERSION_BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Array = 1,
    Map = 2,
    Queue = 3,
    /// One shard of a queue, which works as a queue but does not own its first blocks.
    Shard = 4,
    /// A map whose keys are strings of any length.
    StringMap = 5,
    OrderedMap = 6,
    /// Each of these two is an exact queue under another name.
    Lock = 7,
    Barrier = 8,
}

crate::plain! {
    /// Names a collection, in any language: `hf_collection` in C.
    #[derive(Debug, PartialEq, Eq)]
    pub struct Handle {
        pub(super) addr: u64,
        /// An array's elements, a map's first buckets, an ordered map's order, a queue's shards or a barrier's parties.
        pub(super) count: u64,
        kind: u32,
        /// In an array with a serial: see [`Handle::units`].
        pub(super) key_bytes: u32,
        pub(super) value_bytes: u32,
        version: u32,
    }
}

impl Handle {
    /// A handle that has no memory yet: see [`Handle::allocate`].
    pub(super) fn new(kind: Kind, count: u64, key_bytes: usize, value_bytes: usize) -> Result<Handle> {
        let narrow = |bytes| u32::try_from(bytes).map_err(|_| invalid("an element must be under 4 GiB"));
        let key_bytes = narrow(key_bytes)?;
        let value_bytes = narrow(value_bytes)?;
        Ok(Handle { addr: 0, count, kind: kind as u32, key_bytes, value_bytes, version: LAYOUT_VERSION })
    }

    pub(super) fn with_serial(mut self, section: &AsyncSection) -> Handle {
        let serial = serial::draw(section.load.is_some());
        self.kind |= ((serial >> LOW_SERIAL_BITS) as u32) << KIND_BITS;
        self.version = SERIAL_VERSION | (serial as u32) << VERSION_BITS;
        self
    }

    /// Gives it `count` empty units and a serial.
    pub(super) async fn allocate(mut self, section: &mut AsyncSection, unit_bytes: usize) -> Result<Handle> {
        self = self.with_serial(section);
        if self.is(Kind::Array) {
            self.key_bytes = self.count.min(PAGE) as u32;
        }
        let bytes = usize::try_from(self.block_bytes(unit_bytes)).ok().filter(|&bytes| bytes < usize::MAX);
        let bytes = bytes.ok_or_else(|| invalid("this collection would be larger than any space"))?;
        self.addr = section.alloc(bytes.max(1), Addr(0)).await?.0;
        self.mark(section, unit_bytes).map(|()| self)
    }

    #[inline]
    pub(super) fn is(&self, kind: Kind) -> bool {
        self.kind as u16 == kind as u16
    }

    #[inline]
    fn version(&self) -> u32 {
        self.version % (1 << VERSION_BITS)
    }

    #[inline]
    pub(super) fn serial(&self) -> Option<u64> {
        let serial =
            u64::from(self.kind >> KIND_BITS) << LOW_SERIAL_BITS | u64::from(self.version >> VERSION_BITS);
        (self.version() == SERIAL_VERSION).then_some(serial)
    }

    /// How many units it was allocated with. To align a small array, C++ creates a page of elements and then lowers the count.
    #[inline]
    pub(super) fn units(&self) -> u64 {
        if self.is(Kind::Array) { self.count.max(self.key_bytes.into()) } else { self.count }
    }

    /// The shard of this queue that begins there.
    pub(super) fn shard_at(self, front: Addr) -> Handle {
        Handle { addr: front.0, ..self.renamed(Kind::Shard, 1) }
    }

    /// The same memory and serial, as another kind.
    pub(super) fn renamed(self, kind: Kind, count: u64) -> Handle {
        Handle { count, kind: self.kind >> KIND_BITS << KIND_BITS | kind as u32, ..self }
    }

    pub(super) fn is_salted(&self) -> bool {
        self.version() != UNSALTED_VERSION
    }

    pub(super) fn shrinks(&self) -> bool {
        self.version() >= SHRINKING_VERSION
    }

    pub(super) fn has_string_keys(&self) -> bool {
        self.is(Kind::StringMap) && self.key_bytes as usize == STORED_STRING_BYTES
    }

    /// Where its first allocation starts.
    pub fn addr(&self) -> Addr {
        Addr(self.addr)
    }

    /// The `index`th of its first units. A damaged handle gives a wild address, which the section refuses.
    #[inline]
    pub(super) fn unit(&self, index: u64, unit_bytes: usize) -> Addr {
        Addr(self.addr.wrapping_add(index.wrapping_mul(unit_bytes as u64)))
    }

    /// Handles are stored in the space, so they are input: check one before computing with it.
    #[inline]
    pub(super) fn expect(&self, kind: Kind) -> Result<()> {
        let right_kind = self.is(kind)
            || (kind == Kind::Queue && self.is(Kind::Shard))
            || (kind == Kind::Map && self.has_string_keys());
        if !right_kind || !matches!(self.version(), UNSALTED_VERSION..=SERIAL_VERSION) {
            return Err(invalid(format!(
                "this handle (kind {}, layout {}) names no {kind:?} of layout {SERIAL_VERSION} or earlier: \
                 use the handle that creating the collection returned",
                self.kind as u16,
                self.version()
            )));
        }
        let oversized = self.key_bytes.max(self.value_bytes) as usize > MAX_ITEM_BYTES;
        if kind != Kind::Array && (oversized || self.key_bytes == 0 || self.count == 0) {
            return Err(invalid(format!(
                "a key takes 1 to {MAX_ITEM_BYTES} bytes, a value at most {MAX_ITEM_BYTES} \
                 (store a pointer to a larger one), and a queue at least one shard"
            )));
        }
        Ok(())
    }

    /// Checks the sizes that the caller has in mind against those that the collection was created with.
    #[inline]
    pub fn expect_sizes(&self, key_bytes: usize, value_bytes: usize) -> Result<()> {
        let own_key_bytes = if self.is(Kind::Array) { 0 } else { self.key_bytes };
        if (key_bytes, value_bytes) == (own_key_bytes as usize, self.value_bytes as usize) {
            return Ok(());
        }
        Err(invalid(format!(
            "this collection has keys of {} bytes and values of {}, not {key_bytes} and {value_bytes}: \
             use the types that it was created with",
            own_key_bytes, self.value_bytes
        )))
    }

    /// Checks that it is a map, hashed or ordered, of the entries that the caller has in mind. `key_bytes` may be [`STRING_KEYS`].
    pub fn expect_entries(&self, key_bytes: usize, value_bytes: usize) -> Result<()> {
        self.expect(if self.is(Kind::OrderedMap) { Kind::OrderedMap } else { Kind::Map })?;
        if self.has_string_keys() != (key_bytes == STRING_KEYS) {
            let keys = if self.has_string_keys() { "strings" } else { "of a fixed size" };
            return Err(invalid(format!(
                "this map's keys are {keys}: use the types that it was created with"
            )));
        }
        self.expect_sizes(if self.has_string_keys() { STORED_STRING_BYTES } else { key_bytes }, value_bytes)
    }

    /// Of a key or a priority, and its value.
    pub fn entry_bytes(&self) -> usize {
        self.key_bytes as usize + self.value_bytes as usize
    }
}

/// Runs an operation so that half of it can never be committed: if it fails, panics or is dropped unfinished,
/// the try fails. What it finds wrong in a state that is out of date is a conflict.
pub async fn whole<T>(
    section: &mut AsyncSection,
    operation: impl AsyncFnOnce(&mut AsyncSection) -> Result<T>,
) -> Result<T> {
    struct Unfinished<'a>(&'a mut AsyncSection);
    impl Drop for Unfinished<'_> {
        fn drop(&mut self) {
            self.0
                .fail(invalid("an operation on a collection was left unfinished: retry or end the section"));
        }
    }
    let OneCall { section, .. } = &mut OneCall::begin(section);
    let was_open = section.check().is_ok();
    let unfinished = Unfinished(section);
    let result = operation(unfinished.0).await;
    std::mem::forget(unfinished);
    match result {
        // Boxed, so that the rare path does not make every operation's future larger.
        Err(error) if was_open => Err(Box::pin(section.refuse_by_reads(error)).await),
        result => result.map_err(|error| section.fail(error)),
    }
}

#[cold]
pub(super) fn invalid(why: impl Into<String>) -> Error {
    Error::Invalid(why.into())
}

pub(super) fn damaged(addr: Addr, what: &str) -> Error {
    invalid(format!("the collection's block at {:#x} {what}: it was freed or written over", addr.0))
}
