//! What a home knows of the tries that the others have settled: from the root's marks, and from their own, which have exceptions.

use super::ledger::{MAX_HOMES, MAX_TRIES, Time};
use super::{Rule, Scope};

/// Each home's settled mark: every try that it proposes below this is durably decided there.
pub type Marks = [Time; MAX_HOMES];
/// For each try that is an exception, the home's proposal.
pub type Exceptions = [Option<Time>; MAX_TRIES];

/// One home's answer to another that asks for its mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Mark {
    pub home: usize,
    pub below: Time,
    pub undecided: Exceptions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Settled {
    below: Marks,
    undecided: [Exceptions; MAX_HOMES],
}

impl Settled {
    pub fn is_below(&self, home: usize, time: Time) -> bool {
        time < self.below[home]
    }

    pub fn covers(&self, home: usize, attempt: usize, time: Time) -> bool {
        self.is_below(home, time) && self.undecided[home][attempt].is_none()
    }

    /// The root's marks have no exceptions.
    pub fn merge_all(&mut self, scope: &Scope, marks: Marks) {
        for (home, below) in marks.into_iter().enumerate() {
            self.merge(scope, Mark { home, below, undecided: Exceptions::default() });
        }
    }

    pub fn merge(&mut self, scope: &Scope, Mark { home, below, undecided }: Mark) {
        let known = self.below[home];
        for (kept, named) in self.undecided[home].iter_mut().zip(undecided) {
            let stays = |&proposal: &Time| {
                named.is_some() || (proposal >= below && scope.obeys(Rule::ExceptionOutlastsALowerMark))
            };
            let is_new =
                |&proposal: &Time| proposal >= known || !scope.obeys(Rule::LateMarkRevivesNoException);
            *kept = kept.filter(stays).or(named.filter(is_new));
        }
        self.below[home] = known.max(below);
    }
}
