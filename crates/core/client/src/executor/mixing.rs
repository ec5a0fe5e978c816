//! Which home's loss may leave a batch in doubt.
//!
//! A section is in doubt for as long as a home that may have voted yes has lost its majority, and keeps its lines locked at all the
//! others. If a batch held a call that has nothing to do with the lost home, that call's lines would be out of everybody's reach for no
//! reason of their own.
//!
//! So one home, the batch's *anchor*, [votes last](holdfast_wire::message::BatchPart::votes_last). Until then it can abort the batch without
//! a word from any other, and afterwards it knows that the batch has committed. Only its own loss leaves the batch in doubt. Each call
//! needs the anchor, or is chained by shared lines to one that does.

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::HomeId;
use smallvec::SmallVec;

/// The homes that a run has needed, its call's witness among them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Homes(SmallVec<[HomeId; 8]>);

impl Homes {
    #[inline]
    pub fn insert(&mut self, home: HomeId) {
        if !self.contains(home) {
            self.0.insert(self.0.partition_point(|&other| other < home), home);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = HomeId> {
        self.0.iter().copied()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    #[inline]
    pub fn contains(&self, home: HomeId) -> bool {
        self.0.contains(&home)
    }

    fn keep_those_of(&mut self, other: &Homes) {
        self.0.retain(|home| other.contains(*home));
    }
}

/// What the calls of a batch need.
#[derive(Default)]
pub struct Needs {
    /// The homes that every one of them needs.
    common: Homes,
    /// One of those if there is any, and a witness of its calls if possible.
    pub anchor: HomeId,
    /// The homes that any of them needs.
    pub all: Homes,
}

impl Needs {
    pub fn of_call(homes: &Homes, witness: HomeId) -> Needs {
        Needs { common: homes.clone(), anchor: witness, all: homes.clone() }
    }

    /// The other calls share a line with these, or have the same anchor.
    pub fn add(&mut self, other: &Needs) {
        self.common.keep_those_of(&other.common);
        other.all.0.iter().for_each(|&home| self.all.insert(home));
        let anchors = [self.anchor, other.anchor].into_iter().find(|&home| self.common.contains(home));
        self.anchor = anchors.or(self.common.0.first().copied()).unwrap_or(self.anchor);
    }

    /// None if all calls need the same homes, which may then vote at once.
    pub fn last_voter(&self) -> Option<HomeId> {
        let is_left_out = planted(Bug::ChainVotesAtOnce) && self.common.0.is_empty();
        (self.common != self.all && !is_left_out).then_some(self.anchor)
    }
}
