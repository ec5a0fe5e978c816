//! Ordinary elections, and recovery elections.

use super::log::{Directory, Entry, Incarnation, Kind, MAX_NODES, Members, Node, ORIGIN, Set, Start, Term};
use super::world::{Id, World};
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
    /// The voters with empty disks, and those whose former disks the operator has written off.
    empty: Set,
    written_off: Set,
    /// Where disks are trusted: the voters that count towards a majority, and those with other directories than the log names.
    trusted: Set,
    unnamed: Set,
    /// Each voter's term and vote before this election, if that term is later than the candidate's log.
    ballots: [Ballot; MAX_NODES],
    has_served: bool,
    knows_newcomers: bool,
    to_admit: [Option<(Incarnation, Start, Directory)>; MAX_NODES],
    /// A voter's view shows at least every start up to its own.
    newest_view: Start,
    /// The first start that replaced a voter.
    first_replacement: Option<Start>,
    /// Known only to the model: the machines that voted, and the nodes of those that were not sound then or have been
    /// replaced since. Without twins nothing is put down as unsound, so that a slow election can gather many faults.
    pub machines: Set,
    pub unsound: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Ballot {
    term: Term,
    vote: Option<Node>,
}

impl Recovery {
    /// The voters that have plainly forgotten something, and are not written off.
    fn forgetful(&self, scope: &Scope, votes: Set) -> Set {
        let has_forgotten_standing = |&node: &Node| {
            let own = self.ballots[usize::from(node)];
            scope.obeys(Rule::ForgottenCandidacyIsNoticed)
                && self.ballots.iter().any(|it| it.vote == Some(node) && it.term > own.term)
        };
        let empty = if scope.obeys(Rule::EmptyVoterIsNoEvidence) { self.empty } else { Set::default() };
        empty
            .union(self.unnamed)
            .union(votes.iter().filter(has_forgotten_standing).collect())
            .minus(self.written_off)
    }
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
        let mut recovery = Recovery::default();
        self.note_ballot(scope, id, id, &mut recovery);
        self.follow(scope, id, term);
        // To be named, a twin must be awake now, and a group that has one voter bears no such fault.
        let is_lone =
            self.members(id).voters.len() == 1 && self.tree[self.committed].members.voters.len() == 1;
        recovery.asked =
            self.ids().filter(|&it| !is_lone || self.may_wake(scope, it, Set::default())).collect();
        self[id].campaign = Some(Campaign { recovery: Some(recovery), ..Campaign::default() });
        self.vote(scope, id, id);
    }

    fn note_ballot(&self, scope: &Scope, id: Id, candidate: Id, recovery: &mut Recovery) {
        let voter = &self[id];
        if scope.keeps_votes() && voter.term > self[candidate].last.term {
            recovery.ballots[usize::from(voter.node)] = Ballot { term: voter.term, vote: voter.vote };
        }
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
            self.note_ballot(scope, id, candidate, recovery);
        }
        if campaign.recovery.is_none() || !self.votes_as_outsider(scope, id) {
            self.follow(scope, id, self[candidate].term);
            self[id].has_voted = true;
            self[id].vote = scope.keeps_votes().then_some(self[candidate].node);
        }
        if let Some(recovery) = &mut campaign.recovery {
            self.vote_for_recovery(scope, id, candidate, recovery);
        }
        self[candidate].campaign = Some(campaign);
        if self.has_won(scope, candidate, campaign) {
            self.win(scope, candidate, campaign);
        }
    }

    fn vote_for_recovery(&mut self, scope: &Scope, id: Id, candidate: Id, recovery: &mut Recovery) {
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
        } else if scope.doubts_voters() {
            recovery.empty = recovery.empty.with(voter.node);
        }
        if self.is_trusted(scope, id, candidate) {
            recovery.trusted = recovery.trusted.with(voter.node);
        }
        if self.is_another_directory(scope, id, candidate) {
            recovery.unnamed = recovery.unnamed.with(voter.node);
        }
        if voter.is_written_off {
            recovery.written_off = recovery.written_off.with(voter.node);
        }
        // A candidate with an empty log stands only if nobody says that the group has served.
        if self.tree.entries().len() == 1 && !is_outsider && scope.obeys(Rule::FounderIsWhole) {
            self[id].blank = false;
        }
        let evidence = if scope.obeys(Rule::ServingMeansCommitting) { voter.applied } else { voter.last };
        recovery.has_served |= evidence != ORIGIN
            || match scope.group {
                Group::Home => self.committed != ORIGIN,
                Group::Root if scope.doubts_voters() => self.committed != ORIGIN,
                Group::Root => voter.heard.is_some(),
            };
        if !voter.dropped && (!is_outsider || scope.obeys(Rule::OutsiderIsAdmittedToo)) {
            if scope.obeys(Rule::VoterBecomesANewIncarnation) {
                self.draw_incarnation(id);
            }
            recovery.to_admit[usize::from(voter.node)] =
                Some((self[id].incarnation, voter.started, voter.directory));
        }
        recovery.newest_view = recovery.newest_view.max(voter.started);
        recovery.first_replacement = recovery.first_replacement.into_iter().chain(voter.replaced_by).min();
    }

    fn has_won(&self, scope: &Scope, candidate: Id, campaign: Campaign) -> bool {
        let applied = self.members(candidate);
        let Some(recovery) = campaign.recovery else { return applied.has_quorum_in(campaign.votes) };
        if self.has_trusted_majority(scope, candidate, recovery.trusted) {
            return true;
        }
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
        let forgetful = recovery.forgetful(scope, campaign.votes);
        let is_in_doubt = |entry: &Entry| entry.members.voters.meets(forgetful);
        let has_the_disks = are_whole(applied, Rule::EnoughDisksAreWhole)
            && (pending.voters == applied.voters || are_whole(pending, Rule::EnoughPendingDisksAreWhole))
            && !self.changes(candidate).any(is_in_doubt);
        let has_replaced_voter = scope.group == Group::Home
            && scope.obeys(Rule::ViewRefusesReplacedVoters)
            && recovery.first_replacement.is_some_and(|start| start <= recovery.newest_view);
        let is_outdated = self.knows_of_later_members(scope, candidate, candidate)
            && scope.obeys(Rule::WinnerComparesTheLastChange);
        has_the_votes && (has_the_disks || !recovery.has_served) && !has_replaced_voter && !is_outdated
    }

    fn win(&mut self, scope: &Scope, id: Id, campaign: Campaign) {
        self[id].campaign = None;
        if campaign.recovery.is_some() && (scope.faults == Faults::AnyNumberEmpty || scope.doubts_voters()) {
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
        let majority = campaign.recovery.map(|it| it.trusted).filter(|&trusted| {
            self.has_trusted_majority(scope, id, trusted) && scope.obeys(Rule::WinnerAdmitsOnlyTrustedDisks)
        });
        let entry = self.tree.append(winner.last, winner.term, kind, winner.applied);
        if let Some(recovery) = campaign.recovery {
            for node in members.iter() {
                match recovery.to_admit[usize::from(node)].filter(|_| majority.is_none_or(|it| it.has(node)))
                {
                    Some((incarnation, started, directory)) => {
                        entry.admit(node, incarnation, started, directory)
                    }
                    None => entry.admitted[usize::from(node)] = None,
                }
            }
        }
        self[id].last = entry.at;
        self.begin_reign(id);
        self.notice_progress(scope, id);
    }
}
