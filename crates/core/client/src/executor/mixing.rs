//! Which calls may share a batch.
//!
//! A section is in doubt for as long as a home that may have voted yes has lost its majority, and keeps its lines locked at all the
//! others. If a batch held a call that needs nothing of the lost home, that call's lines would be out of everybody's reach for no
//! reason of their own.
//!
//! So all calls of a batch need one home in common, and that [votes last](holdfast_wire::message::BatchPart::votes_last). Until then it can
//! abort the batch without a word from any other, and afterwards it knows that the batch has committed. Only its own loss leaves the
//! batch in doubt. A call that has no home in common with the others waits for a later batch.
//!
//! The oldest call begins each batch, and that takes all who wait for its common home. So a call waits for one batch of each home at most.

use holdfast_wire::ids::HomeId;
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

    fn contains(&self, home: HomeId) -> bool {
        self.0.binary_search(&home).is_ok()
    }
}

/// What the calls of a batch need.
#[derive(Default)]
pub struct Needs {
    /// The homes that every one of them needs. Empty only while there is no call.
    common: Homes,
    /// Some of them need others too.
    is_mixed: bool,
}

impl Needs {
    pub fn allows(&self, homes: &Homes) -> bool {
        self.common.0.is_empty() || self.common.0.iter().any(|&home| homes.contains(home))
    }

    /// A call that it [allows](Needs::allows) joins the batch.
    pub fn add(&mut self, homes: &Homes) {
        if self.common.0.is_empty() {
            self.common = homes.clone();
        } else if self.common != *homes {
            self.is_mixed = true;
            self.common.0.retain(|home| homes.contains(*home));
        }
    }

    /// None if all calls need the same homes, which may then vote at once.
    pub fn last_voter(&self, turn: usize) -> Option<HomeId> {
        self.is_mixed.then(|| self.common.0[turn % self.common.0.len()])
    }
}
