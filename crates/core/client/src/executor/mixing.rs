//! Which calls may share a batch.
//!
//! A batch is in doubt for as long as one of its homes has lost its majority, and keeps its lines locked at all the others. If it held
//! a call that needs nothing of the lost home, that call's lines would be out of everybody's reach for no reason of their own.
//! So a batch takes only calls that need the same homes, and the others wait for a batch of their kind.
//!
//! Batches commit one after another. With very many kinds of call, or slow commits, that would hold calls up for seconds with no
//! fault at all. So once a call has waited too long for its kind's turn, calls are mixed for a while.

use holdfast_wire::ids::HomeId;
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use smallvec::SmallVec;

/// The homes that a run has needed, its call's witness among them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Homes(SmallVec<[HomeId; 4]>);

impl Homes {
    #[inline]
    pub fn insert(&mut self, home: HomeId) {
        if let Err(place) = self.0.binary_search(&home) {
            self.0.insert(place, home);
        }
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

/// A call that has run to its end, and was undone because the open batch was of another kind.
pub struct PassedOver {
    /// Its next run will probably need the same.
    pub homes: Homes,
    pub since: Now,
}

pub struct Mixing {
    timers: Timers,
    mixes_until: Now,
}

impl Mixing {
    pub fn new(timers: Timers) -> Mixing {
        Mixing { timers, mixes_until: Now::ZERO }
    }

    /// Whether a call that needs `homes` may join a batch of the kind `batch`, which is none while that is empty.
    pub fn allows(&self, homes: &Homes, batch: Option<&Homes>, now: Now) -> bool {
        batch.is_none_or(|batch| batch == homes) || now < self.mixes_until
    }

    /// The call is about to be tried again.
    pub fn note_wait(&mut self, call: &PassedOver, now: Now) {
        if now >= call.since + self.timers.failover {
            self.mixes_until = now + self.timers.give_up;
        }
    }
}
