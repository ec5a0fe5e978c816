//! How far ahead a leader may promise.
//!
//! A leader cannot tell that it has been deposed. If it said "these bytes hold until time t" for any t, its successor
//! could meanwhile commit a write before t. So each group keeps a [`Ceiling`] in its log: a leader promises nothing past
//! the one that is committed, and its successor starts above it. What a deposed leader says is then old, but true.
//!
//! One time that slips past the ceiling is enough to lose an update. So a message holds such a time only as a
//! [`Promised`], and [`Ceiling::cap`] is the only way to make one.

use std::fmt;

use holdfast_planted::{Bug, planted};
use serde::{Deserialize, Serialize};

use crate::time::{Span, Time};

/// No leader of the group has promised anything about a later time. Part of the group's replicated state.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct Ceiling(Time);

impl Ceiling {
    /// Only for applying a committed entry.
    #[inline]
    pub fn raise(&mut self, to: Time) {
        self.0 = self.0.max(to);
    }

    /// The limit itself, above which a new leader must start. To make a promise, use [`Ceiling::cap`].
    #[inline]
    pub fn time(&self) -> Time {
        self.0
    }

    /// As much of `time` as a leader may promise.
    #[inline]
    pub fn cap(&self, time: Time) -> Promised {
        Promised(if planted(Bug::NoCeiling) { time } else { time.min(self.0) })
    }
}

/// A time up to which a leader vouches for something, and below which none of its successors does anything new.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Promised(Time);

impl Promised {
    /// Vouches for nothing.
    pub const NOTHING: Promised = Promised(Time::ZERO);

    /// The last time that the promise covers.
    #[inline]
    pub fn time(self) -> Time {
        self.0
    }

    /// A promise can always be shortened.
    #[inline]
    pub fn at_most(self, time: Time) -> Promised {
        Promised(self.0.min(time))
    }

    /// For tests that play a leader.
    #[cfg(test)]
    #[inline]
    pub fn forged(time: Time) -> Promised {
        Promised(time)
    }

    /// `self`, unless a bug is planted that lets `time` out uncapped.
    #[inline]
    pub fn or_planted(self, bug: Bug, time: Time) -> Promised {
        if planted(bug) { Promised(time) } else { self }
    }
}

impl From<Span<Promised>> for Span {
    #[inline]
    fn from(span: Span<Promised>) -> Span {
        Span { from: span.from, until: span.until.0 }
    }
}

impl fmt::Debug for Promised {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ceiling_never_falls() {
        let mut ceiling = Ceiling::default();
        [9, 5].into_iter().for_each(|to| ceiling.raise(Time(to)));
        assert_eq!(ceiling.cap(Time::MAX).time(), Time(9));
    }
}
