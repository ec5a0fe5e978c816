//! Logical time, which orders sections, and the local clock, which only decides how long to wait.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A monotonic reading of the local clock, from any origin. No answer's correctness depends on it.
pub type Now = std::time::Duration;

/// What a node's [`Now`] was, pauses included, for others to echo. It means nothing to any other process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reading {
    pub(crate) millis: u64,
}

impl Reading {
    /// Keeps whole milliseconds only.
    #[inline]
    pub fn of(now: Now) -> Reading {
        Reading { millis: now.as_millis() as u64 }
    }

    /// For ever, if the clock has not got to `earlier` yet.
    #[inline]
    pub fn since(self, earlier: Reading) -> Now {
        self.millis.checked_sub(earlier.millis).map_or(Now::MAX, Now::from_millis)
    }
}

/// For how long a machine has been up, and since which of its boots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    /// Differs after each boot.
    pub boot: u32,
    /// Of the clock that began with that boot.
    pub reading: Reading,
}

impl Uptime {
    /// None if the machine has rebooted in between, or has gone back.
    pub fn since(self, earlier: Uptime) -> Option<Now> {
        (self.boot == earlier.boot && self.reading >= earlier.reading)
            .then(|| self.reading.since(earlier.reading))
    }
}

const TIE_BREAK_BITS: u32 = 16;
/// More stamps than thousands of failovers skip, or a dozen forced roots.
const MAX_LEAP: u64 = 1 << 36;

/// A place in the serial order: a stamp that the root has issued, then a tie-break.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Time(pub u64);

// A time is encoded as eight bytes, little-endian. Only a float's bits are copied in one piece rather than bytewise.
impl Serialize for Time {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(f64::from_bits(self.0))
    }
}

impl<'de> Deserialize<'de> for Time {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Time, D::Error> {
        f64::deserialize(deserializer).map(|bits| Time(bits.to_bits()))
    }
}

impl Time {
    /// Before every stamp and every commit.
    pub const ZERO: Time = Time(0);
    /// After every real time: the end of what has no end.
    pub const MAX: Time = Time(u64::MAX);

    /// The root issues no later stamp, and the cluster stops there. The rest is room for the homes' ceilings, and for a salvage.
    pub const LAST_STAMP: u64 = (1 << (u64::BITS - TIE_BREAK_BITS)) - (1 << 42);

    /// The time of the root's `count`-th stamp.
    #[inline]
    pub const fn of_stamp(count: u64) -> Time {
        Time(count << TIE_BREAK_BITS)
    }

    /// How many stamps the root had issued when this time was made.
    #[inline]
    pub const fn stamp_count(self) -> u64 {
        self.0 >> TIE_BREAK_BITS
    }

    /// The next time under the same stamp; none if the tie-break is used up, since running into a stamp
    /// that is not yet issued would break real-time order.
    #[inline]
    pub fn next(self) -> Option<Time> {
        let next = Time(self.0.checked_add(1)?);
        (next.stamp_count() == self.stamp_count()).then_some(next)
    }

    /// Whether it is so far past a `recent` time that no root can have issued it. Clocks never go back, so one
    /// that followed such a time would have none left.
    #[inline]
    pub const fn is_wild_beside(self, recent: Time) -> bool {
        self.stamp_count().saturating_sub(recent.stamp_count()) > MAX_LEAP
    }

    /// The time just before, which may be under the previous stamp. Zero stays zero.
    #[inline]
    pub const fn previous(self) -> Time {
        Time(self.0.saturating_sub(1))
    }
}

impl fmt::Debug for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.stamp_count(), self.0 & ((1 << TIE_BREAK_BITS) - 1))
    }
}

/// The times, both ends included, at which some bytes are known to be the memory's content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span<End = Time> {
    /// No write to the bytes came after this time and within the span.
    pub from: Time,
    /// They may hold for longer, but nobody has vouched for that.
    pub until: End,
}

impl Span {
    /// Whether some time lies in both.
    #[inline]
    pub fn meets(self, other: Span) -> bool {
        self.from <= other.until && other.from <= self.until
    }
}
