//! Ordinary elections, and recovery elections.

use super::log::{Entry, Incarnation, Kind, MAX_NODES, Members, ORIGIN, Position, Set, Start, Term};
use super::world::{Drawn, Id, World};
use super::{Design, Faults, Group, Rule, Scope};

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
    /// The voters with empty disks that are not written off, and those that have kept running.
    doubted: Set,
    kept_running: Set,
    /// Those that had been in a later term than the candidate's log ends in.
    in_later_terms: Set,
    /// For each voter with a whole disk, its process and the end of its log. Kept only where an empty disk may be doubted.
    answers: [Option<(Drawn, Position)>; MAX_NODES],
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

/// Whose votes a recovery election needs. Nodes that are given up are in neither set.
struct Electorate {
    all_of: Set,
    /// The root's nodes that are no members.
    most_of: Set,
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
        let in_later_terms = self.if_in_a_later_term(scope, id, id);
        self.follow(scope, id, term);
        // To be named, a twin must be awake now, and a group that has one voter bears no such fault.
        let is_lone =
            self.members(id).voters.len() == 1 && self.tree[self.committed].members.voters.len() == 1;
        let asked = self.ids().filter(|&it| !is_lone || self.may_wake(scope, it, Set::default())).collect();
        let recovery = Recovery { asked, in_later_terms, ..Recovery::default() };
        self[id].campaign = Some(Campaign { recovery: Some(recovery), ..Campaign::default() });
        self.vote(scope, id, id);
    }

    /// The voter's node, or none. It is kept only where an empty disk may be doubted.
    fn if_in_a_later_term(&self, scope: &Scope, id: Id, candidate: Id) -> Set {
        let is_later = scope.faults == Faults::EmptyBesideOld && self[id].term > self[candidate].last.term;
        is_later.then_some(self[id].node).into_iter().collect()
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
        // A node that is given up may answer after all.
        let electorate = self.electorate(scope, candidate, recovery, Set::default());
        electorate.all_of.union(electorate.most_of).has(self[id].node)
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

    fn electorate(&self, scope: &Scope, candidate: Id, recovery: Recovery, gone: Set) -> Electorate {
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
        let nodes = if recovery.knows_newcomers { Set::first(scope.nodes) } else { scope.founders };
        let (all_of, most_of) = match scope.group {
            Group::Root if is_lone || is_founding => (electorate.union(nodes), Set::default()),
            Group::Root
                if applied.voters.len() > 1
                    && self[candidate].applied != ORIGIN
                    && scope.obeys(Rule::RootAsksOutsiders) =>
            {
                (electorate, nodes.minus(electorate))
            }
            _ => (electorate, Set::default()),
        };
        Electorate { all_of: all_of.minus(gone), most_of: most_of.minus(gone) }
    }

    pub fn vote(&mut self, scope: &Scope, id: Id, candidate: Id) {
        let mut campaign = self[candidate].campaign.expect("it stands");
        campaign.votes = campaign.votes.with(self[id].node);
        if let Some(recovery) = campaign.recovery.as_mut().filter(|_| id != candidate) {
            recovery.in_later_terms =
                recovery.in_later_terms.union(self.if_in_a_later_term(scope, id, candidate));
        }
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
        if voter.condition.counts() && self.has_twins(scope) {
            recovery.unsound = recovery.unsound.with(voter.node);
        }
        if !voter.blank && !is_outsider {
            recovery.whole = recovery.whole.with(voter.node);
            recovery.answers[usize::from(voter.node)] = voter.drawn.map(|drawn| (drawn, voter.last));
        } else if scope.faults == Faults::EmptyBesideOld && !voter.is_written_off {
            recovery.doubted = recovery.doubted.with(voter.node);
        }
        if voter.has_kept_running && !is_outsider {
            recovery.kept_running = recovery.kept_running.with(voter.node);
        }
        self[id].has_kept_running &= !scope.obeys(Rule::VoteEndsTheEvidence);
        // A candidate with an empty log stands only if nobody says that the group has served.
        if self.tree.entries().len() == 1 && !is_outsider && scope.obeys(Rule::FounderIsWhole) {
            self[id].blank = false;
        }
        let evidence = if scope.obeys(Rule::ServingMeansCommitting) { voter.applied } else { voter.last };
        recovery.has_served |= evidence != ORIGIN
            || match scope.group {
                Group::Home => self.committed != ORIGIN,
                Group::Root if scope.faults == Faults::EmptyBesideOld => self.committed != ORIGIN,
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
        let gone = self.absentees(scope, candidate, recovery.machines);
        let Electorate { all_of, most_of } = self.electorate(scope, candidate, recovery, gone);
        let has_the_members = if scope.obeys(Rule::EveryVoterVotes) {
            campaign.votes.covers(all_of)
        } else {
            campaign.votes.is_quorum_of(all_of)
        };
        let has_the_votes =
            has_the_members && (most_of == Set::default() || campaign.votes.is_quorum_of(most_of));
        let pending = self.tree[self[candidate].last].members;
        let are_whole =
            |members: Members, rule| !members.has_quorum_without(recovery.whole) || !scope.obeys(rule);
        let is_in_doubt = |Entry { members, admitted, .. }: &Entry| {
            let has_stayed_out = |&node: &u8| {
                let suspects = if scope.obeys(Rule::LaterTermMayHaveAdmitted) {
                    campaign.votes
                } else {
                    Set::of(&[node])
                };
                let is_unadmitted = admitted[usize::from(node)].is_none_or(|admission| {
                    recovery.answers[usize::from(node)].is_some_and(|(drawn, last)| {
                        let is_its_own = drawn.has(admission.incarnation)
                            || !scope.obeys(Rule::UntakenAdmissionNamesTheVoter);
                        is_its_own && last < admission.at
                    })
                });
                is_unadmitted && campaign.votes.has(node) && !recovery.in_later_terms.meets(suspects)
            };
            let sure = recovery.kept_running.union(members.voters.iter().filter(has_stayed_out).collect());
            // Otherwise the logs that lack those admissions may be old themselves.
            let is_any_running = members.voters.meets(recovery.kept_running);
            members.voters.meets(recovery.doubted) && (members.has_quorum_without(sure) || !is_any_running)
        };
        let has_the_disks = are_whole(applied, Rule::EnoughDisksAreWhole)
            && (pending.voters == applied.voters || are_whole(pending, Rule::EnoughPendingDisksAreWhole))
            && !(scope.obeys(Rule::EmptyVoterIsNoEvidence) && self.changes(candidate).any(is_in_doubt));
        let has_replaced_voter = scope.group == Group::Home
            && scope.obeys(Rule::ViewRefusesReplacedVoters)
            && recovery.first_replacement.is_some_and(|start| start <= recovery.newest_view);
        let is_outdated = self.knows_of_later_members(scope, candidate, candidate)
            && scope.obeys(Rule::WinnerComparesTheLastChange);
        has_the_votes && (has_the_disks || !recovery.has_served) && !has_replaced_voter && !is_outdated
    }

    fn win(&mut self, scope: &Scope, id: Id, campaign: Campaign) {
        self[id].campaign = None;
        if campaign.recovery.is_some()
            && matches!(scope.faults, Faults::AnyNumberEmpty | Faults::EmptyBesideOld)
        {
            self.forget_traceless_terms(scope);
        }
        let winner = self[id];
        self.has_lost |= winner.term > self.committed.term && !self.tree.holds(winner.last, self.committed);
        self.has_two_leaders |= self.tree.entries().iter().any(|entry| entry.at.term == winner.term);
        if self.has_lost || self.has_two_leaders {
            return;
        }
        let kind = if campaign.recovery.is_some() { Kind::AdmitsVoters } else { Kind::Empty };
        let members = self.members(id).all().union(self.tree[winner.last].members.all());
        let entry = self.tree.append(winner.last, winner.term, kind, winner.applied);
        if let Some(recovery) = campaign.recovery {
            for node in members.iter() {
                match recovery.to_admit[usize::from(node)] {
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
