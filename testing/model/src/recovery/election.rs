//! Ordinary elections, and recovery elections.

use super::absentees::Absentees;
use super::faults::Condition;
use super::log::{Incarnation, Kind, MAX_NODES, Members, ORIGIN, Set, Start, Term};
use super::world::{Id, World};
use super::{Design, Group, Rule, Scope};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub votes: Set,
    pub recovery: Option<Recovery>,
}

/// What else the candidate in a recovery election keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Recovery {
    /// The processes that ran when the election began, and still do.
    pub asked: Set,
    /// The voters whose disks are not known to be empty.
    whole: Set,
    has_served: bool,
    knows_newcomers: bool,
    to_admit: [Option<(Incarnation, Start)>; MAX_NODES],
    /// A voter's view shows at least every start up to its own.
    newest_view: Start,
    /// The first start that replaced a voter.
    first_replacement: Option<Start>,
    /// Known only to the model: the machines that voted, and the nodes of those that were not sound then or have been
    /// replaced since. Without twins nothing is put down as unsound, so that a slow election can gather many faults.
    pub machines: Set,
    pub unsound: Set,
}

impl World {
    pub fn may_stand(&self, scope: &Scope, id: Id, term: Term) -> bool {
        let takes_part = match scope.design {
            Design::Admissions => self.admitted_by(id).is_some(),
            Design::Accounts => self[id].floor.is_reached(),
        };
        term > self[id].term && self.is_member(id) && takes_part
    }

    pub fn stand(&mut self, scope: &Scope, id: Id, term: Term) {
        self.follow(scope, id, term);
        self[id].campaign = Some(Campaign::default());
        self.vote(scope, id, id);
    }

    pub fn may_stand_for_recovery(&self, scope: &Scope, id: Id, term: Term) -> bool {
        scope.design == Design::Admissions
            && term > self[id].term
            && self.is_member(id)
            && !self.knows_of_later_members(scope, id, id)
            && self.may_wake(scope, id, Set::default())
    }

    pub fn stand_for_recovery(&mut self, scope: &Scope, id: Id, term: Term) {
        self.follow(scope, id, term);
        // To be named, a twin must be awake now, and a group that has one voter bears no such fault.
        let is_lone =
            self.members(id).voters.len() == 1 && self.tree[self.committed].members.voters.len() == 1;
        let asked = self.ids().filter(|&it| !is_lone || self.may_wake(scope, it, Set::default())).collect();
        let recovery = Recovery { asked, ..Recovery::default() };
        self[id].campaign = Some(Campaign { recovery: Some(recovery), ..Campaign::default() });
        self.vote(scope, id, id);
    }

    /// A vote that would not count is left out: it would only keep the voter from voting again.
    pub fn may_vote(&self, scope: &Scope, id: Id, candidate: Id) -> bool {
        let Some(campaign) = self[candidate].campaign else { return false };
        if campaign.votes.has(self[id].node) {
            return false;
        }
        let Some(recovery) = campaign.recovery else {
            return self.members(candidate).voters.has(self[id].node)
                && !self[id].dropped
                && self.has_vote_left(id, candidate)
                && self[candidate].last >= self[id].last
                && self.vote_counts(scope, id, candidate);
        };
        let is_new_term = if scope.obeys(Rule::VoteNeedsAHigherTerm) {
            self[candidate].term > self[id].term
        } else {
            self[candidate].term >= self[id].term
        };
        let is_up_to_date = self[candidate].last >= self[id].last || !scope.obeys(Rule::VoterComparesLogs);
        let (electorate, absentees) = self.electorate(scope, candidate, recovery);
        let answers_after_all = absentees.is_by_word && self.word.gone.has(self[id].node);
        (electorate.has(self[id].node) || answers_after_all)
            && (recovery.asked.has(id) || !scope.obeys(Rule::ElectionNamesItsVoters))
            && (self.votes_as_outsider(scope, id) || (is_new_term && is_up_to_date))
            && !self.knows_of_later_members(scope, id, candidate)
            && (!self.is_replaced_in(self[candidate].last, id)
                || !scope.obeys(Rule::LogRefusesReplacedVoters))
            && self.may_wake(scope, id, recovery.unsound)
    }

    fn has_vote_left(&self, id: Id, candidate: Id) -> bool {
        let term = self[candidate].term;
        term > self[id].term || (term == self[id].term && !self[id].has_voted)
    }

    fn vote_counts(&self, scope: &Scope, id: Id, candidate: Id) -> bool {
        let last = self[candidate].last;
        match (scope.design, scope.without) {
            (Design::Accounts, _) => self[id].floor.may_vote_for(last),
            (_, Some(Rule::OnlyAdmittedVotesCount)) => self.admitted_by(id).is_some(),
            (_, Some(Rule::VoterIsAdmittedByItsOwnLog)) => self.admitted_in(last, id).is_some(),
            _ => self.counts_in(self.log_in_effect(scope, last, self[candidate].applied), id),
        }
    }

    fn votes_as_outsider(&self, scope: &Scope, id: Id) -> bool {
        self[id].dropped || (!self.is_member(id) && scope.obeys(Rule::OutsiderVotesAsAnEmptyDisk))
    }

    fn knows_of_later_members(&self, scope: &Scope, id: Id, candidate: Id) -> bool {
        let last_change = self[id].heard.unwrap_or(ORIGIN).max(self.members(id).at);
        last_change > self[candidate].last && scope.obeys(Rule::VoterComparesTheLastChange)
    }

    /// Who must vote in a recovery election, and whom it goes on without.
    fn electorate(&self, scope: &Scope, candidate: Id, recovery: Recovery) -> (Set, Absentees) {
        let applied = self.members(candidate);
        let pending = self.tree[self[candidate].last].members;
        let mut electorate = Set::default();
        for members in [applied, if scope.obeys(Rule::PendingMembersVote) { pending } else { applied }] {
            electorate = electorate.union(members.voters);
            if scope.obeys(Rule::LearnersVote) {
                electorate = electorate.union(members.learners);
            }
        }
        let is_lone = applied.voters.len() == 1 && scope.obeys(Rule::LoneVoterAsksEveryNode);
        let is_founding = self[candidate].applied == ORIGIN && scope.obeys(Rule::FoundersAskEveryNode);
        if scope.group == Group::Root && (is_lone || is_founding) {
            electorate = electorate.union(if recovery.knows_newcomers {
                Set::first(scope.nodes)
            } else {
                scope.founders
            });
        }
        let absentees = self.absentees(scope, candidate, electorate, recovery.machines);
        (electorate.minus(absentees.excused), absentees)
    }

    pub fn vote(&mut self, scope: &Scope, id: Id, candidate: Id) {
        let mut campaign = self[candidate].campaign.expect("it stands");
        campaign.votes = campaign.votes.with(self[id].node);
        if campaign.recovery.is_none() || !self.votes_as_outsider(scope, id) {
            self.follow(scope, id, self[candidate].term);
            self[id].has_voted = true;
        }
        if let Some(recovery) = &mut campaign.recovery {
            self.vote_for_recovery(scope, id, recovery);
        }
        self[candidate].campaign = Some(campaign);
        if self.has_won(scope, candidate, campaign) {
            self.win(scope, candidate, campaign);
        }
    }

    fn vote_for_recovery(&mut self, scope: &Scope, id: Id, recovery: &mut Recovery) {
        let voter = self[id];
        let is_outsider = self.votes_as_outsider(scope, id);
        self.wake(scope, id);
        recovery.knows_newcomers |= voter.knows_newcomers;
        recovery.machines = recovery.machines.with(id);
        if voter.condition != Condition::Sound && self.has_twins(scope) {
            recovery.unsound = recovery.unsound.with(voter.node);
        }
        if !voter.blank && !is_outsider {
            recovery.whole = recovery.whole.with(voter.node);
        }
        let evidence = if scope.obeys(Rule::ServingMeansCommitting) { voter.applied } else { voter.last };
        recovery.has_served |= evidence != ORIGIN
            || match scope.group {
                Group::Home => self.committed != ORIGIN,
                Group::Root => voter.heard.is_some(),
            };
        if !voter.dropped && (!is_outsider || scope.obeys(Rule::OutsiderIsAdmittedToo)) {
            if scope.obeys(Rule::VoterBecomesANewIncarnation) {
                self.draw_incarnation(id);
            }
            recovery.to_admit[usize::from(voter.node)] = Some((self[id].incarnation, voter.started));
        }
        recovery.newest_view = recovery.newest_view.max(voter.started);
        recovery.first_replacement = recovery.first_replacement.into_iter().chain(voter.replaced_by).min();
    }

    fn has_won(&self, scope: &Scope, candidate: Id, campaign: Campaign) -> bool {
        let applied = self.members(candidate);
        let Some(recovery) = campaign.recovery else { return applied.has_quorum_in(campaign.votes) };
        let (electorate, absentees) = self.electorate(scope, candidate, recovery);
        if absentees.left_out.has(self[candidate].node) {
            return false;
        }
        let has_the_votes = if scope.obeys(Rule::EveryVoterVotes) {
            campaign.votes.covers(electorate)
        } else {
            campaign.votes.is_quorum_of(electorate)
        };
        let pending = self.tree[self[candidate].last].members;
        let are_whole = |members: Members, rule| {
            let overlaps_every_quorum = !members.has_quorum_without(recovery.whole.union(members.dismissed));
            let are_all_whole = recovery.whole.covers(members.voters.minus(absentees.excused));
            overlaps_every_quorum && (are_all_whole || !absentees.is_by_word) || !scope.obeys(rule)
        };
        let is_as_applied = (pending.voters, pending.dismissed) == (applied.voters, applied.dismissed);
        let has_the_disks = are_whole(applied, Rule::EnoughDisksAreWhole)
            && (is_as_applied || are_whole(pending, Rule::EnoughPendingDisksAreWhole));
        let has_replaced_voter = scope.group == Group::Home
            && scope.obeys(Rule::ViewRefusesReplacedVoters)
            && recovery.first_replacement.is_some_and(|start| start <= recovery.newest_view);
        let is_outdated = self.knows_of_later_members(scope, candidate, candidate)
            && scope.obeys(Rule::WinnerComparesTheLastChange);
        has_the_votes && (has_the_disks || !recovery.has_served) && !has_replaced_voter && !is_outdated
    }

    fn win(&mut self, scope: &Scope, id: Id, campaign: Campaign) {
        self[id].campaign = None;
        let winner = self[id];
        self.has_lost |= winner.term > self.committed.term && !self.tree.holds(winner.last, self.committed);
        self.has_two_leaders |= self.tree.entries().iter().any(|entry| entry.at.term == winner.term);
        if self.has_lost || self.has_two_leaders {
            return;
        }
        let kind = if campaign.recovery.is_some() { Kind::AdmitsVoters } else { Kind::Empty };
        let members = self.members(id).all().union(self.tree[winner.last].members.all());
        let left_out = campaign.recovery.map(|recovery| self.electorate(scope, id, recovery).1.left_out);
        let entry = self.tree.append(winner.last, winner.term, kind, winner.applied);
        if let Some((recovery, left_out)) = campaign.recovery.zip(left_out) {
            for node in members.iter() {
                match recovery.to_admit[usize::from(node)] {
                    _ if left_out.has(node) && entry.members.all().has(node) => entry.dismiss(node),
                    Some((incarnation, started)) => entry.admit(node, incarnation, started),
                    None => entry.admitted[usize::from(node)] = None,
                }
            }
        }
        self[id].last = entry.at;
        self.begin_reign(id);
        self.notice_progress(scope, id);
    }
}
