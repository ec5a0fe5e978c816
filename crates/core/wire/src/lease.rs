//! Leases in logical time, which give each fence a place in the serial order.
//!
//! A prepare can arrive long after its program was fenced, at a home that has not heard of the fence and cannot ask. If
//! the home accepted it, a word that others had found unchanged after the fence would change after all. If the home
//! refused whatever it cannot check with the root, it would stop serving the programs that are alive.
//!
//! So the root says, with each stamp, until which time the asker's epoch is sure to last, and a home proposes no later
//! time for that epoch. When an epoch ends, the stamps leap past every lease. All that the epoch ever commits is
//! therefore ordered before every section that begins after the fence. Whoever looks at a home after the fence raises its
//! clock past the lease by looking, and from then on the late prepare is refused. No local clock has a part in this.

use holdfast_planted::{Bug, planted};
use serde::{Deserialize, Serialize};

use crate::ceiling::Promised;
use crate::time::Time;

/// The root's word that no epoch ends before `until`, except those that had ended in its view when it said so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// It does not extend a lease that ended by this time. Zero, unless the root suspects that some compute node is dead and
    /// has not fenced it yet.
    pub since: Time,
    /// The end of the lease: a home proposes only earlier times for the epoch's tries.
    pub until: Promised,
}

impl Lease {
    /// When the lease of a try ends, for a node that holds this one and whose view does not fence the try's epoch.
    ///
    /// A large try may be on its way for longer than its `own` lease lasts, so the node's extends it. But not while the
    /// root is finding out who is dead, as after its own failover: a dead program's tries must be settled within a fixed time.
    #[inline]
    pub fn extend(&self, own: Time) -> Time {
        let is_covered = own > self.since || planted(Bug::LeaseOutlivesRootLeader);
        if is_covered { own.max(self.until.time()) } else { own }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_extends_only_one_that_ends_after_its_start_and_shortens_none() {
        let lease = Lease { since: Time(10), until: Promised::forged(Time(20)) };
        assert_eq!([9, 10, 11, 21].map(|own| lease.extend(Time(own))), [9, 10, 20, 21].map(Time));
    }
}
