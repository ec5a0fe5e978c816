//! Where the stamps may last have leapt for a [fence](holdfast_wire::lease), as far as a process has seen.
//!
//! A read at a home raises that home's clock past every fence that the process knows of. A cached line raises nothing, so
//! it may stand in for such a read only if its span ends past those fences. A try's stamp is past those from before it began. For the
//! later ones, to demand the latest stamp would leave few hits. But a lease says that no fence falls between its stamp and its end, so only a time beyond all leases can hide one.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use crossbeam_utils::CachePadded;
use holdfast_wire::time::Time;

/// No fence falls after `last` and before `leased_until`.
#[derive(Debug, Default)]
pub(super) struct Leaps {
    last: AtomicU64,
    /// It rises with every stamp, and `last` is loaded for every read.
    leased_until: CachePadded<AtomicU64>,
}

impl Leaps {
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
        let (leaps, at) = (Leaps::default(), Time::of_stamp);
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
