//! One change to a page whose bytes may not be at hand.

use holdfast_wire::checksum::local_sum;
use holdfast_wire::chunk::Piece;
use holdfast_wire::ops::{Runs, RunsBuilder, add_to};
use holdfast_wire::space::{Extent, LINE_BYTES, LineMask, PAGE_BYTES, PageNo};
use holdfast_wire::time::Time;

pub(super) const CHANGED: &str =
    "a patch has changed in memory, so this node stops. Its disk is not affected. Test this machine's memory";
pub(super) const WORD_BYTES: usize = 8;
pub(super) const LINES: usize = PAGE_BYTES / LINE_BYTES;

/// A packed patch is its time, its kind with its start, its payload's length, the payload, and the checksum of all that.
const HEADER_BYTES: usize = 12;
const SUM_BYTES: usize = 4;
const KIND_SHIFT: u32 = PAGE_BYTES.ilog2();

#[derive(Clone, Copy, Debug)]
pub enum Patch<'a> {
    Zero,
    /// No byte changes. These lines last did at that time, before the page was evicted.
    Date {
        lines: LineMask,
    },
    Write {
        start: u16,
        bytes: &'a [u8],
    },
    Add {
        start: u16,
        delta: i64,
    },
    /// Thousands of runs may be one change, which must cost no more here than it did in its try.
    Scatter {
        lines: LineMask,
        runs: Runs<'a>,
    },
}

impl<'a> Patch<'a> {
    pub fn lines(self) -> LineMask {
        match self {
            Patch::Zero => LineMask::MAX,
            Patch::Write { start, bytes } => Extent { page: 0, start, len: bytes.len() as u16 }.lines(),
            Patch::Add { start, .. } => Extent { page: 0, start, len: WORD_BYTES as u16 }.lines(),
            Patch::Scatter { lines, .. } | Patch::Date { lines } => lines,
        }
    }

    pub fn overlay(self, page: &mut [u8; PAGE_BYTES]) {
        match self {
            Patch::Add { start, delta } => add_to(&mut page[start.into()..], delta),
            _ => self.each_write(|start, bytes| page[start..][..bytes.len()].copy_from_slice(bytes)),
        }
    }

    /// An add and a date have none.
    pub(super) fn each_write(self, mut take: impl FnMut(usize, &[u8])) {
        match self {
            Patch::Zero => take(0, &[0; PAGE_BYTES]),
            Patch::Write { start, bytes } => take(start.into(), bytes),
            Patch::Add { .. } | Patch::Date { .. } => {}
            Patch::Scatter { runs, .. } => runs.iter().for_each(|(start, bytes)| take(start, bytes)),
        }
    }

    /// As a stream carries it.
    pub(super) fn each_piece(self, page: PageNo, time: Time, mut take: impl FnMut(&Piece<'_>)) {
        match self {
            Patch::Zero => take(&Piece::Bytes { page, start: 0, time, bytes: &[] }),
            Patch::Add { start, delta } => take(&Piece::Add { page, start, time, delta }),
            _ => {
                self.each_write(|start, bytes| take(&Piece::Bytes { page, start: start as u16, time, bytes }))
            }
        }
    }

    pub(super) fn pack(self, time: Time, packed: &mut Vec<u8>) {
        let (kind, start, payload): (u16, u16, [&[u8]; 2]) = match self {
            Patch::Zero => (0, 0, [&[], &[]]),
            Patch::Write { start, bytes } => (1, start, [bytes, &[]]),
            Patch::Add { start, delta } => (2, start, [&delta.to_le_bytes(), &[]]),
            Patch::Scatter { lines, runs } => (3, 0, [&lines.to_le_bytes(), runs.packed()]),
            Patch::Date { lines } => (4, 0, [&lines.to_le_bytes(), &[]]),
        };
        let len = u16::try_from(payload[0].len() + payload[1].len()).expect("it is of one page");
        let (begin, size) = (packed.len(), HEADER_BYTES + usize::from(len) + SUM_BYTES);
        // Most pages have few patches, and need no slack. One with very many must not be copied for each.
        if packed.capacity() < begin + size {
            packed.reserve_exact(size.max(begin / 8));
        }
        packed.extend(time.0.to_le_bytes());
        packed.extend((kind << KIND_SHIFT | start).to_le_bytes());
        packed.extend(len.to_le_bytes());
        payload.into_iter().for_each(|part| packed.extend_from_slice(part));
        let sum = local_sum(&packed[begin..]);
        packed.extend(sum.to_le_bytes());
    }

    /// Takes the first one off.
    fn unpack(packed: &mut &'a [u8]) -> Option<(Patch<'a>, Time)> {
        let [time @ .., a, b, c, d] = *packed.first_chunk::<HEADER_BYTES>()?;
        let body = packed.split_off(..HEADER_BYTES + usize::from(u16::from_le_bytes([c, d])))?;
        *packed = packed.strip_prefix(&local_sum(body).to_le_bytes())?;
        let (label, payload) = (u16::from_le_bytes([a, b]), &body[HEADER_BYTES..]);
        let start = label % PAGE_BYTES as u16;
        let patch = match label >> KIND_SHIFT {
            0 => Patch::Zero,
            1 => Patch::Write { start, bytes: payload },
            2 => Patch::Add { start, delta: i64::from_le_bytes(payload.try_into().ok()?) },
            4 => Patch::Date { lines: LineMask::from_le_bytes(payload.try_into().ok()?) },
            _ => {
                let (lines, runs) = payload.split_first_chunk()?;
                Patch::Scatter { lines: LineMask::from_le_bytes(*lines), runs: Runs::of_packed(runs) }
            }
        };
        Some((patch, Time(u64::from_le_bytes(time))))
    }

    /// Undoes [`Patch::pack`].
    pub(super) fn all_in(mut packed: &'a [u8]) -> impl Iterator<Item = (Patch<'a>, Time)> {
        std::iter::from_fn(move || (!packed.is_empty()).then(|| Patch::unpack(&mut packed).expect(CHANGED)))
    }
}

/// A bit for each of these bytes of a line.
pub(super) fn byte_mask(start: usize, len: usize) -> u64 {
    u64::MAX >> (LINE_BYTES - len) << start
}

/// Some of a page's bytes: a bit for each, line by line.
pub(super) struct Stencil(pub [u64; LINES]);

impl Stencil {
    pub fn new() -> Stencil {
        Stencil([0; LINES])
    }

    pub fn cover(&mut self, patch: Patch<'_>) {
        match patch {
            Patch::Add { start, .. } => self.cover_bytes(start.into(), WORD_BYTES),
            _ => patch.each_write(|start, bytes| self.cover_bytes(start, bytes.len())),
        }
    }

    fn cover_bytes(&mut self, mut start: usize, len: usize) {
        let end = start + len;
        while start < end {
            let len = (end - start).min(LINE_BYTES - start % LINE_BYTES);
            self.0[start / LINE_BYTES] |= byte_mask(start % LINE_BYTES, len);
            start += len;
        }
    }

    /// Packs one patch that writes these bytes of the page, as far as they are in these lines. It has no time, so it must be settled.
    pub fn pack(&self, page: &[u8; PAGE_BYTES], only: LineMask, packed: &mut Vec<u8>) {
        let (mut runs, mut lines) = (RunsBuilder::default(), 0);
        for (line, mut mask) in self.0.into_iter().enumerate().filter(|&(line, _)| only & 1 << line != 0) {
            lines |= LineMask::from(mask != 0) << line;
            while mask != 0 {
                let start = mask.trailing_zeros() as usize;
                let len = (mask >> start).trailing_ones() as usize;
                runs.push(line * LINE_BYTES + start, &page[line * LINE_BYTES + start..][..len]);
                mask &= !byte_mask(start, len);
            }
        }
        Patch::Scatter { lines, runs: runs.runs() }.pack(Time::ZERO, packed);
    }
}
