//! One page's record: its bytes, and when each of its lines last changed.

use holdfast_wire::space::{Extent, LINE_BYTES, LineMask, PAGE_BYTES, each_line};
use holdfast_wire::time::Time;

use super::content::{Content, checksum};

/// In place of an undo record's number, for a write that the replica's [versions](crate::versions) have not seen.
pub const NO_UNDO: u64 = 0;

static ZEROES: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

#[derive(Debug)]
pub(super) enum Body {
    Warm(Content),
    /// Unless it is [cold](super::cold), the page is zeroed, and only remembers when. Either way every line has the page's own time.
    Absent {
        is_cold: bool,
    },
}

const _: () = assert!(size_of::<Record>() == 32, "each access to a page fetches its record");

#[derive(Debug)]
pub struct Record {
    pub(super) body: Body,
    /// No byte of the page has changed since.
    pub written_at: Time,
    /// The number of the undo record of its last write, which is no part of the replicated state. With [`NO_UNDO`], every line
    /// has the page's own time.
    pub last_undo: u64,
}

impl Record {
    pub(super) fn untouched_since(written_at: Time) -> Record {
        Record { body: Body::Absent { is_cold: false }, written_at, last_undo: NO_UNDO }
    }

    #[inline]
    pub fn is_held(&self) -> bool {
        !matches!(self.body, Body::Absent { is_cold: false })
    }

    #[inline]
    pub fn is_warm(&self) -> bool {
        matches!(self.body, Body::Warm(_))
    }

    #[inline]
    pub fn is_cold(&self) -> bool {
        matches!(self.body, Body::Absent { is_cold: true })
    }

    /// None if the page is zeroed.
    #[inline]
    pub(super) fn content(&self) -> Option<&Content> {
        match &self.body {
            Body::Warm(content) => Some(content),
            Body::Absent { is_cold: false } => None,
            Body::Absent { is_cold: true } => panic!("a cold page is read in before its bytes are used"),
        }
    }

    #[inline]
    pub fn read(&self, extent: Extent) -> &[u8] {
        self.content().map_or(&ZEROES[extent.bytes()], |content| content.read(extent.bytes()))
    }

    /// A hint, which is always true of a cold page. No checksum is checked.
    #[inline]
    pub fn may_be_zero(&self, range: std::ops::Range<usize>) -> bool {
        match &self.body {
            Body::Warm(content) => content.seems_zero(range),
            Body::Absent { .. } => true,
        }
    }

    /// Bytes to be kept, and the [`checksum`] by which they must be checked before they are used.
    #[inline]
    pub fn with_checksum(&self, extent: Extent) -> (&[u8], u32) {
        match self.content() {
            Some(content) => content.with_checksum(extent.bytes()),
            None => (self.read(extent), checksum(self.read(extent))),
        }
    }

    /// The content, if its lines have times of their own.
    #[inline]
    fn dated(&self) -> Option<&Content> {
        match &self.body {
            Body::Warm(content) if self.last_undo != NO_UNDO => Some(content),
            _ => None,
        }
    }

    /// Whether its lines have times of their own, and some is after this one.
    pub(super) fn has_times_after(&self, time: Time) -> bool {
        self.written_at > time && self.dated().is_some()
    }

    /// These lines of the warm page last changed at that time.
    pub(super) fn date(&mut self, lines: LineMask, time: Time) {
        self.written_at = self.written_at.max(time);
        if let Body::Warm(content) = &mut self.body {
            each_line(lines).for_each(|line| content.set_time_of(line, time));
        }
    }

    /// None of these lines has changed since. Exact unless it is at most `early_enough`, which saves a cache miss.
    #[inline]
    pub fn changed_at(&self, lines: LineMask, early_enough: Time) -> Time {
        match self.dated() {
            Some(content) if self.written_at > early_enough && lines != LineMask::MAX => each_line(lines)
                .map(|line| content.time_of(line, self.written_at))
                .fold(Time::ZERO, Time::max),
            _ => self.written_at,
        }
    }

    /// The lines that may have changed after `time`.
    pub fn changed_lines(&self, time: Time) -> LineMask {
        match self.dated() {
            _ if self.written_at <= time => 0,
            Some(content) => {
                let has_changed = |line| content.time_of(line, self.written_at) > time;
                (0..64).fold(0, |mask, line| mask | u64::from(has_changed(line)) << line)
            }
            None => LineMask::MAX,
        }
    }

    /// With no bytes, it is zeroed.
    #[inline]
    pub(super) fn write(&mut self, start: usize, bytes: &[u8], time: Time, undo: u64) {
        let before = self.written_at;
        // Adds are decided out of order.
        self.written_at = before.max(time);
        let was_dated = self.dated().is_some();
        self.last_undo = undo;
        if bytes.is_empty() {
            self.body = Body::Absent { is_cold: false };
            return;
        }
        if let Body::Absent { is_cold } = self.body {
            assert!(!is_cold || bytes.len() == PAGE_BYTES, "a part of a cold page is written as a patch");
            self.body = Body::Warm(Content::zeroed());
        }
        let Body::Warm(content) = &mut self.body else { unreachable!("it was just made warm") };
        content.write(start, bytes);
        if undo == NO_UNDO {
            return;
        }
        if bytes.len() == PAGE_BYTES {
            return content.set_all_times(self.written_at);
        }
        if !was_dated {
            content.set_all_times(before);
        }
        let lines = start / LINE_BYTES..(start + bytes.len()).div_ceil(LINE_BYTES);
        if time >= before {
            return lines.for_each(|line| content.set_time_of(line, time));
        }
        for line in lines {
            if time > content.time_of(line, before) {
                content.set_time_of(line, time);
            }
        }
    }

    #[cfg(test)]
    pub(super) fn flip_a_bit(&mut self, at: usize) {
        let Body::Warm(content) = &mut self.body else { panic!("the page has no bytes in memory") };
        content.flip_a_bit(at);
    }

    /// Starts to fetch what a read or a write of the extent needs. It need not be valid.
    #[inline]
    pub(super) fn warm(&self, extent: Extent) {
        if let Body::Warm(content) = &self.body {
            content.warm_labels(extent.bytes());
            content.warm_bytes(extent.bytes());
        }
    }
}
