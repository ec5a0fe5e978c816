//! A page's bytes, with their lines' times, and with checksums that are checked whenever any of the bytes is used.
//!
//! A bit that flips in memory would be served until the replicas are compared there, and would go into checkpoints and copies under
//! a good checksum. So a node that finds one stops. Its disk has the right bytes, and so have its peers.

use std::ops::Range;

use holdfast_wire::checksum::local_sum;
use holdfast_wire::prefetch::prefetch;
use holdfast_wire::space::{LINE_BYTES, PAGE_BYTES};
use holdfast_wire::time::Time;

/// Each part has a checksum of its own, since most accesses want a few lines.
const LINES_PER_PART: usize = 4;
const PART_BYTES: usize = LINES_PER_PART * LINE_BYTES;
const PARTS: usize = PAGE_BYTES / PART_BYTES;
/// Beyond this, the processor sees the pattern by itself.
const MAX_WARMED_PARTS: usize = 4;

/// All but the highest byte of a time.
///
/// It stands for the latest such time that is not after its page's. That is exact for a line which has changed within 2⁴⁰ stamps of
/// the page's last write. An older line looks newer than it is, which can fail a try and never lets a wrong one pass.
#[derive(Clone, Copy, Debug, Default)]
struct ShortTime([u8; 7]);

impl ShortTime {
    #[inline]
    fn of(time: Time) -> ShortTime {
        let [low @ .., _] = time.0.to_le_bytes();
        ShortTime(low)
    }

    #[inline]
    fn in_full(self, written_at: Time) -> Time {
        let mut low = [0; 8];
        low[..7].copy_from_slice(&self.0);
        let age = written_at.0.wrapping_sub(u64::from_le_bytes(low)) & u64::MAX >> u8::BITS;
        Time(written_at.0.checked_sub(age).unwrap_or(written_at.0))
    }
}

/// All that is known of one part lies in half a cache line.
#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
struct Label {
    times: [ShortTime; LINES_PER_PART],
    sum: u32,
}

const _: () = assert!(size_of::<[Label; PARTS]>() == PAGE_BYTES / 8, "the sizing rule has no room for more");

#[derive(Debug)]
#[repr(align(64))]
struct Parts([[u8; PART_BYTES]; PARTS]);

#[derive(Debug)]
pub struct Content {
    parts: Box<Parts>,
    labels: Box<[Label; PARTS]>,
}

#[inline]
fn parts_of(range: &Range<usize>) -> Range<usize> {
    range.start / PART_BYTES..range.end.div_ceil(PART_BYTES)
}

#[inline]
fn join(earlier_sum: u32, sum: u32) -> u32 {
    const ODD: u32 = 0x9e37_79b5;
    earlier_sum.wrapping_mul(ODD).wrapping_add(sum)
}

/// Of any bytes that were taken from a page. That of whole parts follows from their labels.
pub fn checksum(bytes: &[u8]) -> u32 {
    let (parts, rest) = bytes.as_chunks::<PART_BYTES>();
    let sum = parts.iter().map(|part| local_sum(part)).fold(0, join);
    if rest.is_empty() { sum } else { join(sum, local_sum(rest)) }
}

impl Content {
    /// Its lines have no times yet.
    pub fn zeroed() -> Content {
        let label = Label { times: Default::default(), sum: local_sum(&[0; PART_BYTES]) };
        Content { parts: Box::new(Parts([[0; PART_BYTES]; PARTS])), labels: Box::new([label; PARTS]) }
    }

    /// Each line has this time.
    pub fn of(bytes: &[u8; PAGE_BYTES], time: Time) -> Content {
        let parts = Box::new(Parts(bytes.as_chunks().0.try_into().expect("a page is whole parts")));
        let label = |part: usize| Label {
            times: [ShortTime::of(time); LINES_PER_PART],
            sum: local_sum(&parts.0[part]),
        };
        Content { labels: Box::new(std::array::from_fn(label)), parts }
    }

    #[inline]
    fn check(&self, part: usize) {
        assert!(
            local_sum(&self.parts.0[part]) == self.labels[part].sum,
            "a page has changed in memory, so this node stops. Its disk is not affected. Test this machine's memory"
        );
    }

    #[inline]
    pub fn read(&self, range: Range<usize>) -> &[u8] {
        parts_of(&range).for_each(|part| self.check(part));
        &self.parts.0.as_flattened()[range]
    }

    /// Without a check of the bytes.
    #[inline]
    pub fn seems_zero(&self, range: Range<usize>) -> bool {
        holdfast_wire::ops::are_zeroes(&self.parts.0.as_flattened()[range])
    }

    /// Bytes to be kept, and the [`checksum`] that they must have when they are used. They may not have been checked.
    #[inline]
    pub fn with_checksum(&self, range: Range<usize>) -> (&[u8], u32) {
        if range.start.is_multiple_of(PART_BYTES) && range.end.is_multiple_of(PART_BYTES) {
            let sum = self.labels[parts_of(&range)].iter().map(|label| label.sum).fold(0, join);
            (&self.parts.0.as_flattened()[range], sum)
        } else {
            let bytes = self.read(range);
            (bytes, checksum(bytes))
        }
    }

    #[inline]
    pub fn write(&mut self, start: usize, bytes: &[u8]) {
        let range = start..start + bytes.len();
        // A new checksum would vouch for the bytes that stay.
        let cut_part = |edge: usize| (!edge.is_multiple_of(PART_BYTES)).then_some(edge / PART_BYTES);
        let (first, last) = (cut_part(range.start), cut_part(range.end));
        if let Some(part) = first {
            self.check(part);
        }
        if let Some(part) = last.filter(|_| last != first) {
            self.check(part);
        }
        self.parts.0.as_flattened_mut()[range.clone()].copy_from_slice(bytes);
        parts_of(&range).for_each(|part| self.labels[part].sum = local_sum(&self.parts.0[part]));
    }

    /// `written_at` is the page's time.
    #[inline]
    pub fn time_of(&self, line: usize, written_at: Time) -> Time {
        self.labels[line / LINES_PER_PART].times[line % LINES_PER_PART].in_full(written_at)
    }

    #[inline]
    pub fn set_time_of(&mut self, line: usize, time: Time) {
        self.labels[line / LINES_PER_PART].times[line % LINES_PER_PART] = ShortTime::of(time);
    }

    pub fn set_all_times(&mut self, time: Time) {
        self.labels.iter_mut().for_each(|label| label.times = [ShortTime::of(time); LINES_PER_PART]);
    }

    /// Starts to fetch the times and checksums of these bytes. Any range will do.
    #[inline]
    pub fn warm_labels(&self, range: Range<usize>) {
        parts_of(&range).take(PARTS).for_each(|part| prefetch(self.labels.as_ptr().wrapping_add(part)));
    }

    /// Likewise for the bytes, and for those that share a checksum with them.
    #[inline]
    pub fn warm_bytes(&self, range: Range<usize>) {
        for part in parts_of(&range).take(MAX_WARMED_PARTS) {
            let start = self.parts.0.as_ptr().wrapping_add(part);
            (0..LINES_PER_PART).for_each(|line| prefetch(start.wrapping_byte_add(line * LINE_BYTES)));
        }
    }

    #[cfg(test)]
    pub fn flip_a_bit(&mut self, at: usize) {
        self.parts.0.as_flattened_mut()[at] ^= 1;
    }
}
