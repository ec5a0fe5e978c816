//! Where the stamps may last have leapt for a [fence](holdfast_wire::lease), as far as a process has seen.
//!
//! A read at a home raises that home's clock past every fence that the process knows of. A cached line raises nothing, so
//! it may stand in for such a read only if its span ends past those fences. To demand the latest stamp would leave few hits.
//! But a lease says that no fence falls between its stamp and its end, so only a time beyond all leases can hide one.
//!
//! The stamps also leap when a slot moves or a home gets a new leader, perhaps within the leases. The former keeper of a line
//! promises nothing past that leap, but may not know of it. So such a leap counts once the process has committed after it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};

use holdfast_wire::ids::{HomeId, Term};
use holdfast_wire::time::Time;

/// No fence falls after `last` and before `leased_until`.
#[derive(Debug)]
pub(super) struct Leaps {
    last: AtomicU64,
    leased_until: AtomicU64,
    /// The version of the newest map that any of the process's coordinators has had.
    newest_map: AtomicU64,
    /// For each home, the latest term in which the process has committed there.
    terms: Box<[AtomicU64]>,
}

impl Leaps {
    pub fn new(homes: u32) -> Leaps {
        let terms = (0..homes).map(|_| AtomicU64::new(0)).collect();
        Leaps { last: 0.into(), leased_until: 0.into(), newest_map: 0.into(), terms }
    }

    /// No fence whose aftermath has reached the process falls later.
    #[inline]
    pub fn last(&self) -> Time {
        Time(self.last.load(Acquire))
    }

    #[inline]
    pub fn note_seen(&self, time: Time) {
        let stamp = Time::of_stamp(time.stamp_count());
        if stamp.0 >= self.leased_until.load(Acquire) && stamp > self.last() {
            self.last.fetch_max(stamp.0, Release);
        }
    }

    #[inline]
    fn note_leap_before(&self, time: Time) {
        let stamp = Time::of_stamp(time.stamp_count());
        if stamp > self.last() {
            self.last.fetch_max(stamp.0, Release);
        }
    }

    /// A coordinator is about to use this map. It may be old already, and the process may have committed since, up to `latest_seen`.
    pub fn note_map(&self, version: u64, latest_seen: impl FnOnce() -> Time) {
        self.newest_map.fetch_max(version, SeqCst);
        self.note_leap_before(latest_seen());
    }

    /// A try has committed under this map, in which no slot has moved after `moved_until`. An old map is right again once a
    /// slot has come back, and does not say when that was.
    #[inline]
    pub fn note_commit_by_map(&self, version: u64, moved_until: Time, time: Time) {
        let is_newest = version >= self.newest_map.load(SeqCst);
        self.note_leap_before(if is_newest { moved_until.min(time) } else { time });
    }

    /// A try has committed with the yes of the home's leader in this term.
    #[inline]
    pub fn note_commit_in_term(&self, home: HomeId, term: Term, time: Time) {
        let latest = &self.terms[home as usize];
        if term > latest.load(Acquire) {
            self.note_leap_before(time);
            latest.fetch_max(term, Release);
        }
    }

    /// The root has granted `stamp`, with a lease that ends at `until`.
    pub fn note_lease(&self, stamp: Time, until: Time) {
        self.note_seen(stamp);
        self.leased_until.fetch_max(until.0, Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_time_past_every_lease_counts_as_a_leap() {
        let (leaps, at) = (Leaps::new(1), Time::of_stamp);
        leaps.note_lease(at(10), at(110));
        leaps.note_lease(at(90), at(190));
        leaps.note_seen(at(189));
        assert_eq!(leaps.last(), at(10));
        leaps.note_seen(at(190));
        assert_eq!(leaps.last(), at(190));
        leaps.note_lease(at(200), at(300));
        leaps.note_lease(at(150), at(250));
        leaps.note_seen(at(299));
        assert_eq!(leaps.last(), at(200));
    }
}
