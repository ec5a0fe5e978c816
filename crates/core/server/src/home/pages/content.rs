//! A page's bytes, with checksums that are checked whenever any of them is used.
//!
//! A bit that flips in memory would be served until the replicas are compared there, and would go into checkpoints and copies under
//! a good checksum. So a node that finds one stops. Its disk has the right bytes, and so have its peers.

use std::ops::Range;

use holdfast_wire::space::PAGE_BYTES;
use xxhash_rust::xxh3::xxh3_64;

/// Each has a checksum of its own, since most reads want one line.
const PARTS: usize = 4;
const PART_BYTES: usize = PAGE_BYTES / PARTS;

#[derive(Debug)]
pub struct Content {
    bytes: Box<[u8; PAGE_BYTES]>,
    sums: [u32; PARTS],
}

fn parts_of(range: &Range<usize>) -> Range<usize> {
    range.start / PART_BYTES..range.end.div_ceil(PART_BYTES)
}

impl Content {
    pub fn zeroed() -> Content {
        Content { bytes: Box::new([0; PAGE_BYTES]), sums: [xxh3_64(&[0; PART_BYTES]) as u32; PARTS] }
    }

    fn sum_of(&self, part: usize) -> u32 {
        xxh3_64(&self.bytes[part * PART_BYTES..][..PART_BYTES]) as u32
    }

    fn check(&self, part: usize) {
        assert!(
            self.sum_of(part) == self.sums[part],
            "a page has changed in memory, so this node stops. Its disk is not affected. Test this machine's memory"
        );
    }

    pub fn read(&self, range: Range<usize>) -> &[u8] {
        parts_of(&range).for_each(|part| self.check(part));
        &self.bytes[range]
    }

    /// For bringing bytes into the processor's cache, and nothing else.
    #[inline]
    pub fn unchecked(&self, range: Range<usize>) -> &[u8] {
        &self.bytes[range]
    }

    pub fn write(&mut self, start: usize, bytes: &[u8]) {
        let range = start..start + bytes.len();
        // A new checksum would vouch for the bytes that stay.
        let is_covered =
            |part: &usize| range.start <= part * PART_BYTES && (part + 1) * PART_BYTES <= range.end;
        parts_of(&range).filter(|part| !is_covered(part)).for_each(|part| self.check(part));
        self.bytes[range.clone()].copy_from_slice(bytes);
        parts_of(&range).for_each(|part| self.sums[part] = self.sum_of(part));
    }

    #[cfg(test)]
    pub fn flip_a_bit(&mut self, at: usize) {
        self.bytes[at] ^= 1;
    }
}
