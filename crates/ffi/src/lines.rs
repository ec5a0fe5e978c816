//! The lines that a writing try has read last, as it sees them. A small read finds them here at a fraction of the try's own price.
//!
//! What a try has read changes only by its own doing. So a write updates these copies, and every other call drops them.

use std::ops::Range;

use holdfast::{Addr, LINE_BYTES, Result, Section};

const SLOTS: usize = 256;
/// A short section would spend more on making the table than it saves.
const READS_BEFORE_TABLE: u32 = 32;

#[derive(Clone)]
struct Slot {
    line: u64,
    era: u64,
    bytes: [u8; LINE_BYTES],
}

#[derive(Default)]
pub struct RecentLines {
    /// Empty, or `SLOTS` long.
    slots: Vec<Slot>,
    /// Slots of an earlier era are void.
    era: u64,
    reads: u32,
}

/// None if the range is empty, or in several lines.
#[inline]
fn locate(addr: Addr, len: usize) -> Option<(u64, Range<usize>)> {
    let start = addr.0 as usize % LINE_BYTES;
    (1..=LINE_BYTES - start).contains(&len).then(|| (addr.0 / LINE_BYTES as u64, start..start + len))
}

/// Arrays that start on page boundaries should not push each other out.
#[inline]
fn slot_of(line: u64) -> usize {
    (line ^ line >> 8) as usize % SLOTS
}

impl RecentLines {
    #[inline]
    pub fn forget(&mut self) {
        self.era += 1;
    }

    #[inline]
    fn find(&mut self, addr: Addr, len: usize) -> Option<&mut [u8]> {
        let (line, range) = locate(addr, len)?;
        let slot = self.slots.get_mut(slot_of(line))?;
        (slot.line == line && slot.era == self.era).then(|| &mut slot.bytes[range])
    }

    /// As [`Section::read_at_hand`].
    #[inline]
    pub fn read_at_hand(&mut self, section: &mut Section, addr: Addr, into: &mut [u8]) -> Result<bool> {
        let Some(bytes) = self.find(addr, into.len()) else { return self.read_anew(section, addr, into) };
        into.copy_from_slice(bytes);
        Ok(true)
    }

    fn read_anew(&mut self, section: &mut Section, addr: Addr, into: &mut [u8]) -> Result<bool> {
        if let Some((line, range)) = locate(addr, into.len())
            && !section.is_read_only()
            && section.may_read_whole_line(addr, into.len())
            && self.has_table()
        {
            let mut bytes = [0; LINE_BYTES];
            if !section.read_at_hand(Addr(line * LINE_BYTES as u64), &mut bytes)? {
                return Ok(false);
            }
            into.copy_from_slice(&bytes[range]);
            self.slots[slot_of(line)] = Slot { line, era: self.era, bytes };
            return Ok(true);
        }
        section.read_at_hand(addr, into)
    }

    fn has_table(&mut self) -> bool {
        self.reads = self.reads.saturating_add(1);
        if self.reads == READS_BEFORE_TABLE && self.slots.try_reserve_exact(SLOTS).is_ok() {
            self.slots.resize(SLOTS, Slot { line: u64::MAX, era: 0, bytes: [0; LINE_BYTES] });
        }
        !self.slots.is_empty()
    }

    #[inline]
    pub fn after_write(&mut self, addr: Addr, from: &[u8]) {
        if let Some(bytes) = self.find(addr, from.len()) {
            bytes.copy_from_slice(from);
        } else if locate(addr, from.len()).is_none() {
            self.forget();
        }
    }
}
