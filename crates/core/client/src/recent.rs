//! The moment that a program's recent sections share.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use holdfast_wire::time::{Now, Time};

/// The latest that one coordinator's tries have taken in one timeline.
///
/// The two halves may come from different tries. That does no harm, since a later stamp has all the commits of an earlier one.
#[derive(Debug, Default)]
pub(super) struct RecentMoment {
    stamp: AtomicU64,
    /// Zero before the first.
    asked_at_ns: AtomicU64,
}

impl RecentMoment {
    /// The stamp, and when it was asked for.
    pub fn get(&self) -> Option<(Time, Now)> {
        let asked_at = Now::from_nanos(self.asked_at_ns.load(Acquire));
        (!asked_at.is_zero()).then(|| (Time(self.stamp.load(Acquire)), asked_at))
    }

    /// `before`: its stamp before this one was asked for. That is the later one only if nodes without a timeline have gone back since.
    pub fn advance(&self, before: Option<Time>, Time(new): Time, asked_at: Now) {
        let replaces = |kept| (kept < new || Some(Time(kept)) == before).then_some(new);
        _ = self.stamp.fetch_update(Release, Acquire, replaces);
        self.asked_at_ns.fetch_max(asked_at.as_nanos() as u64, Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lower_stamp_replaces_only_the_one_from_before_it_was_asked_for() {
        let recent = RecentMoment::default();
        let advance = |before, stamp| {
            recent.advance(Some(Time(before)), Time(stamp), Now::from_nanos(1));
            recent.get().unwrap().0.0
        };
        assert_eq!([advance(0, 20), advance(0, 10), advance(0, 30)], [20, 20, 30]);
        assert_eq!(advance(30, 5), 5);
    }
}
