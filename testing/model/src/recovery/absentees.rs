//! The operator's word: going on without a member that is dark, or beside one whose disk is empty.

use super::faults::Condition;
use super::log::{Entry, Members, ORIGIN, Position, Set};
use super::world::{Id, World};
use super::{Faults, Group, Rule, Scope};

/// What the operator has said of dark nodes. For a home it stands in the view until the node starts again. The root's replicas are
/// told directly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Word {
    /// The nodes that are given up.
    pub gone: Set,
    /// The machines whose processes answered when it was given, and still run.
    pub shown: Set,
    /// The best of their logs then.
    pub last: Position,
}

impl World {
    pub fn may_give_up(&self, scope: &Scope, id: Id) -> bool {
        let node = self[id].node;
        !matches!(scope.faults, Faults::AnyNumberEmpty | Faults::Honest)
            && self.committed != ORIGIN
            && !self.word.gone.has(node)
            && !self.is_outside(id)
            && self.bears(Set::of(&[node]))
    }

    pub fn give_up(&mut self, scope: &Scope, id: Id) {
        let gone = self.word.gone.with(self[id].node);
        let shown: Set = self.present(scope).iter().filter(|&it| !gone.has(self[it].node)).collect();
        let last = shown.iter().map(|it| self[it].last).max().unwrap_or(ORIGIN);
        self.word = if scope.group == Group::Root {
            Word { gone, shown, last }
        } else {
            Word { gone, ..Word::default() }
        };
        self[id].condition = Condition::Spoiled;
    }

    /// The word trusts the other disks, so from then on the empty one counts among those that the group bears.
    pub fn may_write_off(&self, scope: &Scope, id: Id) -> bool {
        if scope.faults == Faults::Honest {
            let is_true = self.ids().all(|other| other == id || self[other].node != self[id].node);
            return is_true && self[id].blank && !self[id].is_written_off;
        }
        let has_forgotten = self[id].blank || self.has_forgotten_standing(id);
        let is_doubted = scope.doubts_voters() && has_forgotten && !self[id].is_written_off;
        is_doubted && self[id].condition != Condition::Sound && self.bears(Set::of(&[self[id].node]))
    }

    /// Whether another has voted for its node in a term that it has not reached.
    pub fn has_forgotten_standing(&self, id: Id) -> bool {
        self.processes.iter().any(|it| it.vote == Some(self[id].node) && it.term > self[id].term)
    }

    pub fn write_off(&mut self, id: Id) {
        self[id].is_written_off = true;
        self[id].condition = Condition::Spoiled;
    }

    /// A process starts on the machine.
    pub fn outdate_word(&mut self, scope: &Scope, id: Id) {
        match scope.group {
            Group::Home => self.word.gone = self.word.gone.without(self[id].node),
            Group::Root => self.word.shown = self.word.shown.without(id),
        }
    }

    /// The last change that the candidate has applied, and any later ones in its log.
    pub fn changes(&self, candidate: Id) -> impl Iterator<Item = &Entry> {
        let applied = self[candidate].applied;
        let mut change = self.tree[self[candidate].last].last_change;
        let later = std::iter::from_fn(move || {
            let entry = (change > applied).then(|| &self.tree[change])?;
            change = self.tree[entry.previous()].last_change;
            Some(entry)
        });
        later.chain([&self.tree[applied]])
    }

    fn configurations(&self, candidate: Id) -> impl Iterator<Item = Members> {
        self.changes(candidate).map(|entry| entry.members)
    }

    /// Whether the word holds for an election among these machines.
    pub fn heeds_word(&self, scope: &Scope, candidate: Id, machines: Set) -> bool {
        match scope.group {
            Group::Home => true,
            Group::Root => {
                let mut admissions = self.tree[self[candidate].last].admitted.into_iter().flatten();
                let is_overtaken = admissions.any(|it| it.at > self.word.last);
                let is_member =
                    |&id: &Id| self.configurations(candidate).any(|it| it.all().has(self[id].node));
                let members = machines.iter().filter(is_member).collect();
                self[candidate].applied != ORIGIN
                    && (!is_overtaken || !scope.obeys(Rule::WordEndsWithAnAdmission))
                    && (self.word.shown.covers(members) || !scope.obeys(Rule::WordNamesItsVoters))
            }
        }
    }

    /// The nodes that an election goes on without, in which these machines have voted.
    pub fn absentees(&self, scope: &Scope, candidate: Id, machines: Set) -> Set {
        let answering: Set = machines.with(candidate).iter().map(|id| self[id].node).collect();
        let gone = self.word.gone.minus(answering);
        let is_heeded = gone != Set::default()
            && self.heeds_word(scope, candidate, machines)
            && self.configurations(candidate).all(|it| it.has_quorum_without(gone));
        if is_heeded { gone } else { Set::default() }
    }
}
