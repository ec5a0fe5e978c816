//! Trusted disks: the setting by which a majority wins a recovery election.

use super::log::{Entry, Kind, Set};
use super::world::{Id, World};
use super::{Rule, Scope};

impl World {
    /// A withdrawal amid more faults than the group usually bears would break that assumption after the event.
    pub fn may_switch_trust(&self, leader: Id) -> bool {
        self.serving(leader).is_some_and(|reign| !self.has_pending_change(reign))
            && self.bears(Set::default())
    }

    pub fn switch_trust(&mut self, leader: Id) {
        let entry = self.propose(leader, Kind::SwitchesTrust);
        entry.trusts_disks = !entry.trusts_disks;
    }

    /// The candidate's changes of which each must agree.
    fn deciding_changes(&self, scope: &Scope, candidate: Id) -> impl Iterator<Item = &Entry> {
        let all_decide = scope.obeys(Rule::EveryChangeHasATrustedMajority);
        self.changes(candidate).filter(move |entry| all_decide || entry.at == self[candidate].applied)
    }

    /// Whether the voter's disk counts towards a majority for the candidate.
    pub fn is_trusted(&self, scope: &Scope, id: Id, candidate: Id) -> bool {
        let voter = &self[id];
        let is_named = |entry: &Entry| {
            !entry.members.all().has(voter.node)
                || entry.directories[usize::from(voter.node)] == Some(voter.directory)
        };
        self.changes(candidate).any(|entry| entry.trusts_disks)
            && self.is_member(id)
            && (!voter.blank || !scope.obeys(Rule::TrustedDiskIsWhole))
            && (self.tree[voter.last].trusts_disks || !scope.obeys(Rule::TrustedDiskHasTheSetting))
            && (self.deciding_changes(scope, candidate).all(is_named)
                || !scope.obeys(Rule::LogNamesTheDirectory))
    }

    /// Whether the candidate's log has the setting, and names another directory for the voter.
    pub fn is_another_directory(&self, scope: &Scope, id: Id, candidate: Id) -> bool {
        let names_another = |entry: &Entry| {
            entry.directories[usize::from(self[id].node)].is_some_and(|it| it != self[id].directory)
        };
        scope.obeys(Rule::OtherDirectoryIsDoubted)
            && self.changes(candidate).any(|entry| entry.trusts_disks && names_another(entry))
    }

    pub fn has_trusted_majority(&self, scope: &Scope, candidate: Id, trusted: Set) -> bool {
        self.changes(candidate).all(|entry| entry.trusts_disks)
            && trusted.has(self[candidate].node)
            && self.deciding_changes(scope, candidate).all(|entry| entry.members.has_quorum_in(trusted))
    }
}
