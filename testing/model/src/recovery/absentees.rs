//! Going on without a member: by a dismissal that the others have committed, or on the operator's word.

use super::faults::Condition;
use super::log::{Kind, Members, NOBODY, Node, ORIGIN, Position, Set};
use super::world::{Id, World};
use super::{Design, Faults, Group, Rule, Scope};

/// What the operator has said. For a home it stands in the view until the node starts again. The root's replicas are told directly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Word {
    /// The nodes that are given up.
    pub gone: Set,
    /// The machines whose processes answered when it was given, and still run.
    pub shown: Set,
    /// The best of their logs then.
    pub last: Position,
}

/// Whom a recovery election goes on without.
#[derive(Clone, Copy, Debug, Default)]
pub struct Absentees {
    /// These need not vote.
    pub excused: Set,
    /// The winner's entry dismisses these.
    pub left_out: Set,
    pub is_by_word: bool,
}

impl World {
    pub fn may_dismiss(&self, scope: &Scope, leader: Id, node: Node) -> bool {
        let Some(reign) = self.serving(leader) else { return false };
        let members = self.members(leader);
        scope.design == Design::Admissions
            && !self.has_pending_change(reign)
            && members.all().minus(members.dismissed).without(self[leader].node).has(node)
            && (members.has_quorum_without(members.dismissed.with(node)) || !scope.obeys(Rule::QuorumRemains))
    }

    pub fn dismiss(&mut self, leader: Id, node: Node) {
        self.propose(leader, Kind::Admits).dismiss(node);
        self.reign_mut(leader).expect("it leads").matched[usize::from(node)] = 0;
    }

    pub fn may_give_up(&self, scope: &Scope, id: Id) -> bool {
        let node = self[id].node;
        scope.faults != Faults::AnyNumberEmpty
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

    /// A process starts on the machine.
    pub fn outdate_word(&mut self, scope: &Scope, id: Id) {
        match scope.group {
            Group::Home => self.word.gone = self.word.gone.without(self[id].node),
            Group::Root => self.word.shown = self.word.shown.without(id),
        }
    }

    /// The members that the candidate has applied, and any later ones in its log.
    pub fn configurations(&self, candidate: Id) -> impl Iterator<Item = Members> + Clone {
        let applied = self[candidate].applied;
        let mut change = self.tree[self[candidate].last].last_change;
        let later = std::iter::from_fn(move || {
            let entry = (change > applied).then(|| &self.tree[change])?;
            change = self.tree[entry.previous()].last_change;
            Some(entry.members)
        });
        later.chain([self.members(candidate)])
    }

    /// Whether the word holds for an election among these machines.
    pub fn heeds_word(&self, scope: &Scope, candidate: Id, machines: Set) -> bool {
        match scope.group {
            Group::Home => true,
            Group::Root => {
                let mut admissions = self.tree[self[candidate].last].admitted.into_iter().flatten();
                let is_overtaken = admissions.any(|it| it.incarnation != NOBODY && it.at > self.word.last);
                self[candidate].applied != ORIGIN
                    && (!is_overtaken || !scope.obeys(Rule::WordEndsWithAnAdmission))
                    && (self.word.shown.covers(machines) || !scope.obeys(Rule::WordNamesItsVoters))
            }
        }
    }

    /// `electorate` is everybody who must vote unless excused, and `machines` those that have.
    pub fn absentees(&self, scope: &Scope, candidate: Id, electorate: Set, machines: Set) -> Absentees {
        let configurations = self.configurations(candidate);
        let counted = |it: Members| match it.voters.len() == 1 && scope.obeys(Rule::LoneVoterExcusesNobody) {
            true => it.all(),
            false => it.all().minus(it.dismissed),
        };
        let needed = match scope.without {
            Some(Rule::OnlyACommittedDismissalExcuses) => counted(self.tree[self[candidate].last].members),
            Some(Rule::LoggedReturnEndsTheExcuse) => counted(self.members(candidate)),
            _ => configurations.clone().map(counted).fold(Set::default(), Set::union),
        };
        let dismissed = configurations.clone().map(|it| it.dismissed).fold(Set::default(), Set::union);
        let has_returned = !self.tree[self[candidate].last].members.dismissed.has(self[candidate].node);
        let dismissed = if has_returned { dismissed.without(self[candidate].node) } else { dismissed };
        let excused = dismissed.minus(needed);
        let suffices = |out: Set| configurations.clone().all(|it| it.has_quorum_without(out));
        let left_out = match scope.without {
            Some(Rule::WinnerKeepsDismissals) => excused,
            Some(Rule::RecallOutlastsTheWord) => dismissed,
            _ if suffices(dismissed) => dismissed,
            _ => self.tree[self[candidate].last].members.dismissed,
        };

        let answering: Set = machines.with(candidate).iter().map(|id| self[id].node).collect();
        let gone = self.word.gone.minus(answering);
        if gone.meets(electorate.minus(excused)) && self.heeds_word(scope, candidate, machines) {
            if suffices(left_out.union(gone)) {
                return Absentees {
                    excused: excused.union(gone),
                    left_out: left_out.union(gone),
                    is_by_word: true,
                };
            }
            if suffices(gone) && scope.obeys(Rule::WordRecallsTheDismissed) {
                let others = dismissed.without(self[candidate].node);
                let others = others.minus(needed).iter().chain(others.minus(excused).iter());
                let spare =
                    |out: Set, node| match suffices(out.with(node)) && scope.obeys(Rule::RecallIsLeast) {
                        true => out.with(node),
                        false => out,
                    };
                let left_out = others.fold(gone, spare);
                return Absentees { excused: left_out.minus(needed).union(gone), left_out, is_by_word: true };
            }
        }
        Absentees { excused, left_out, is_by_word: false }
    }
}
