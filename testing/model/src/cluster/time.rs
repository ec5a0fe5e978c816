//! Logical time, as in the protocol's `time.rs`, in one byte.

use std::fmt;

/// How many times lie under one stamp.
const TIES: u8 = 4;

/// A stamp that the root has issued, then a tie-break.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Time(u8);

impl Time {
    /// Before every stamp.
    pub const ZERO: Time = Time(0);
    /// After every time that a model reaches.
    pub const MAX: Time = Time(u8::MAX);

    /// The time of the root's `count`-th stamp.
    pub const fn of_stamp(count: u8) -> Time {
        Time(count * TIES)
    }

    /// How many stamps the root had issued when this time was made.
    pub const fn stamp_count(self) -> u8 {
        self.0 / TIES
    }

    /// None if the tie-break is used up.
    pub fn next(self) -> Option<Time> {
        Some(Time(self.0 + 1)).filter(|next| next.stamp_count() == self.stamp_count())
    }

    /// The time just before. Zero stays zero.
    pub const fn previous(self) -> Time {
        Time(self.0.saturating_sub(1))
    }
}

impl fmt::Debug for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.stamp_count(), self.0 % TIES)
    }
}

/// The times, both ends included, at which a value is said to be a page's content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Span {
    /// The first such time.
    pub from: Time,
    /// The last.
    pub until: Time,
}

impl Span {
    /// What a try that has read nothing starts from.
    pub const ALWAYS: Span = Span { from: Time::ZERO, until: Time::MAX };

    /// Whether the value is said to hold at `time`.
    pub fn contains(self, time: Time) -> bool {
        self.from <= time && time <= self.until
    }

    /// The times that both have, if there are any.
    pub fn meet(self, other: Span) -> Option<Span> {
        let span = Span { from: self.from.max(other.from), until: self.until.min(other.until) };
        (span.from <= span.until).then_some(span)
    }

    /// The shortest span that covers both.
    pub fn hull(self, other: Span) -> Span {
        Span { from: self.from.min(other.from), until: self.until.max(other.until) }
    }
}
