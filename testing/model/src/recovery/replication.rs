//! What a leader does: it sends its log, commits, admits incarnations and changes the members.

use super::log::{Entry, Kind, MAX_NODES, Members, Node, Position, Set, Term};
use super::world::{Id, Process, World};
use super::{Design, Group, Rule, Scope};

/// One leader's time in office. It outlasts the leader if its messages may be late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reign {
    pub leader: Option<Id>,
    node: Node,
    /// Its term is the reign's.
    pub last: Position,
    pub commit: Position,
    /// How much of its own log the leader is known to have flushed.
    pub flushed: Position,
    /// For each follower, the index that it has acknowledged.
    pub matched: [u8; MAX_NODES],
}

impl World {
    pub fn reign(&self, leader: Id) -> Option<&Reign> {
        self.reigns.iter().find(|reign| reign.leader == Some(leader))
    }

    pub fn reign_mut(&mut self, leader: Id) -> Option<&mut Reign> {
        self.reigns.iter_mut().find(|reign| reign.leader == Some(leader))
    }

    fn reign_of(&self, term: Term) -> Option<&Reign> {
        self.reigns.iter().find(|reign| reign.last.term == term)
    }

    /// A leader serves once it has committed an entry of its own. A learner only passes its log on.
    pub fn serving(&self, leader: Id) -> Option<&Reign> {
        let reign = self.reign(leader)?;
        (reign.commit.term == reign.last.term && self.members(leader).voters.has(reign.node)).then_some(reign)
    }

    pub fn begin_reign(&mut self, id: Id) {
        let leader = self[id];
        self.reigns.push(Reign {
            leader: Some(id),
            node: leader.node,
            last: leader.last,
            commit: leader.applied,
            flushed: leader.last,
            matched: [0; MAX_NODES],
        });
        self.reigns.sort_by_key(|reign| reign.last);
    }

    pub fn end_reign(&mut self, scope: &Scope, id: Id) {
        let leader = self[id];
        let Some(reign) = self.reign_mut(id) else { return };
        *reign = Reign { leader: None, flushed: reign.last, matched: [0; MAX_NODES], ..*reign };
        for write in self.tree.writes_of(leader.term).filter(|write| write.at <= leader.last) {
            write.holders = write.holders.with(leader.node);
        }
        self.reigns.retain(|reign| reign.leader.is_some() || scope.late_messages);
    }

    /// The log whose admissions count.
    pub fn log_in_effect(&self, scope: &Scope, last: Position, applied: Position) -> Position {
        if scope.obeys(Rule::AdmissionTakesEffectWhenLogged) { last } else { applied }
    }

    /// Whether the leader exchanged messages with this incarnation while its log ended at `last`.
    fn talks_to(&self, scope: &Scope, reign: &Reign, last: Position, id: Id) -> bool {
        if scope.design == Design::Accounts {
            return self[id].floor.is_known();
        }
        if !scope.obeys(Rule::OnlyAdmittedAcknowledgementsCount) && self.admitted_by(id).is_some() {
            return true;
        }
        let is_own_recovery = |at: Position| at.term == last.term && self.tree[at].kind == Kind::AdmitsVoters;
        let last = if is_own_recovery(self.tree[last].last_change) {
            last
        } else {
            self.log_in_effect(scope, last, reign.commit)
        };
        self.admitted_in(last, id).is_some_and(|at| {
            at <= reign.commit
                || !scope.obeys(Rule::NewcomerWaitsForTheCommit)
                || (self.admitted_by(id) == Some(at) && scope.obeys(Rule::MemberMaySayThatItIsAdmitted))
                || (is_own_recovery(at) && scope.obeys(Rule::WinnerTalksToItsVoters))
        })
    }

    pub fn may_append(&self, scope: &Scope, id: Id, term: Term, upto: Position) -> bool {
        let Some(reign) = self.reign_of(term) else { return false };
        let follower = &self[id];
        if follower.node == reign.node || follower.dropped || follower.term > term {
            return false;
        }
        let is_member = |at: Position| self.tree[at].members.all().has(follower.node);
        let is_current = is_member(reign.commit) && self.talks_to(scope, reign, reign.last, id);
        let is_late = scope.late_messages
            && upto.term == term
            && is_member(self.tree[upto].applied)
            && self.talks_to(scope, reign, upto, id);
        let is_news = follower.term < term
            || !self.tree.holds(follower.last, upto)
            || self.tree[upto.min(reign.commit)].last_change > follower.applied
            || (is_current
                && reign.leader.is_some()
                && reign.matched[usize::from(follower.node)] < upto.index);
        (is_current || is_late) && is_news
    }

    pub fn append(&mut self, scope: &Scope, id: Id, term: Term, upto: Position) {
        let reign = *self.reign_of(term).expect("somebody led");
        let node = self[id].node;
        let is_counted = self.talks_to(scope, &reign, reign.last, id);
        self.follow(scope, id, term);
        if !self.tree.holds(self[id].last, upto) {
            self[id].last = upto;
        }
        self[id].applied = self[id].applied.max(self.tree[upto.min(reign.commit)].last_change);
        self.notice_progress(scope, id);

        if is_counted && let Some(reign) = reign.leader.and_then(|leader| self.reign_mut(leader)) {
            let matched = &mut reign.matched[usize::from(node)];
            *matched = upto.index.max(*matched);
        }
        // The client does not ask which incarnation holds its write: the leader has seen to that.
        for write in self.tree.writes_of(term).filter(|write| write.at <= upto) {
            write.holders = write.holders.with(node);
        }
    }

    /// Draws the consequences of a longer log.
    pub fn notice_progress(&mut self, scope: &Scope, id: Id) {
        if scope.design == Design::Accounts {
            return self.reach_floor(scope, id);
        }
        self[id].blank &= scope.obeys(Rule::BlankLastsUntilAdmission);
        let Some(at) = self.admitted_by(id) else { return };
        self[id].blank = false;
        self[id].is_written_off = false;
        let node = usize::from(self[id].node);
        // A former leader's late message does not bring a twin up to date once the group has recovered without it.
        let is_overtaken = |entry: &Entry| entry.kind == Kind::AdmitsVoters && entry.at > at;
        if at > self.caught_up[node] && !self.tree.entries().iter().any(is_overtaken) {
            self.caught_up[node] = at;
            self.end_fault(scope, id);
        }
    }

    pub fn committable(&self, leader: Id) -> Option<Position> {
        let reign = self.reign(leader)?;
        let members = self.members(leader);
        let has_quorum = |at: &Position| {
            let holders: Set =
                members.voters.iter().filter(|&node| reign.matched[usize::from(node)] >= at.index).collect();
            members.has_quorum_in(holders.with(reign.node))
        };
        let own =
            self.tree.prefixes(reign.last).take_while(|at| at.term == reign.last.term && *at > reign.commit);
        own.into_iter().find(has_quorum)
    }

    pub fn commit(&mut self, leader: Id) {
        let at = self.committable(leader).expect("a quorum has it");
        let members = self.members(leader);
        self.take_for_committed(at, members.voters);
        let reign = self.reign_mut(leader).expect("it leads");
        reign.commit = at;
        reign.flushed = reign.flushed.max(at);
        self[leader].applied = self.tree[at].last_change;
        // Followers learn that a change is committed from the entry after it.
        if self.members(leader).at != members.at && self.serving(leader).is_some() {
            self.propose(leader, Kind::Empty);
        }
    }

    pub fn may_confirm(&self, at: Position) -> bool {
        let write = &self.tree[at];
        let leader = self.reign_of(at.term).filter(|reign| reign.leader.is_some());
        let holders = leader.map_or(write.holders, |reign| write.holders.with(reign.node));
        !self.tree.holds(self.committed, at) && self.tree[write.applied].members.has_quorum_in(holders)
    }

    pub fn confirm(&mut self, at: Position) {
        if let Some(reign) = self.reigns.iter_mut().find(|reign| reign.last.term == at.term) {
            reign.flushed = reign.flushed.max(at);
        }
        self.take_for_committed(at, self.tree[self.tree[at].applied].members.voters);
    }

    fn take_for_committed(&mut self, at: Position, voters: Set) {
        let mut later = self.tree.entries().iter().filter(|entry| entry.at.term > at.term);
        self.has_lost |= later.any(|entry| !self.tree.holds(entry.at, at));
        if at > self.committed {
            self.has_lost |= !self.tree.holds(at, self.committed);
            self.committed = at;
            self.committed_by = voters;
        }
    }

    pub fn propose(&mut self, leader: Id, kind: Kind) -> &mut Entry {
        let process = self[leader];
        let at = Position { term: process.term, index: process.last.index + 1 };
        self[leader].last = at;
        self.reign_mut(leader).expect("it leads").last = at;
        self.tree.append(process.last, process.term, kind, process.applied)
    }

    pub fn has_pending_change(&self, reign: &Reign) -> bool {
        self.tree[reign.last].last_change > reign.commit
    }

    pub fn may_write(&self, scope: &Scope, leader: Id) -> bool {
        let Some(reign) = self.serving(leader) else { return false };
        let waits = scope.design == Design::Admissions && scope.obeys(Rule::WriteWaitsForNewVoters);
        !waits || self.tree[reign.last].members.voters == self.members(leader).voters
    }

    pub fn may_admit(&self, scope: &Scope, leader: Id, id: Id) -> bool {
        let Some(reign) = self.serving(leader) else { return false };
        scope.design == Design::Admissions
            && (!self.has_pending_change(reign) || !scope.obeys(Rule::AdmissionWaitsForPendingChanges))
            && self.members(leader).all().without(reign.node).has(self[id].node)
            && !self[id].dropped
            && self.admitted_in(reign.last, id).is_none()
            && !self.is_replaced_in(reign.last, id)
            && self.may_wake(scope, id, Set::default())
    }

    pub fn admit(&mut self, scope: &Scope, leader: Id, id: Id) {
        let Process { node, incarnation, started, directory, .. } = self[id];
        self.wake(scope, id);
        self.propose(leader, Kind::Admits).admit(node, incarnation, started, directory);
        if scope.obeys(Rule::AdmissionTakesEffectWhenLogged) {
            self.reign_mut(leader).expect("it leads").matched[usize::from(node)] = 0;
        }
    }

    /// The move that is under way, if any, and the voters that it wants.
    pub fn wanted(scope: &Scope, members: Members) -> Option<(u8, Set)> {
        let mut moves = (0..).zip(scope.moves.iter().copied()).skip(usize::from(members.moves_done));
        moves.find(|&(_, wanted)| wanted != members.voters || wanted != members.all())
    }

    /// A newcomer is a learner until it keeps up, and a voter leaves as a learner. Among an odd number of voters, a newcomer first
    /// shares a leaver's seat. Otherwise nobody leaves before every newcomer votes.
    pub fn next_members(&self, scope: &Scope, leader: Id) -> Option<Members> {
        let reign = self.serving(leader).filter(|reign| !self.has_pending_change(reign))?;
        let mut members = self.members(leader);
        if scope.group == Group::Home && self.view != members.at && scope.obeys(Rule::StepWaitsForTheView) {
            return None;
        }
        let (moves_done, wanted) = Self::wanted(scope, members)?;
        members.moves_done = moves_done;
        let matched = |node: Node| reign.matched[usize::from(node)];
        let is_ready = |&node: &Node| {
            let admission = self.tree[reign.last].admitted[usize::from(node)];
            matched(node) >= admission.map_or(members.at, |admission| admission.at).index
        };
        if let Some((leaver, _)) = members.swap.take() {
            members.voters = members.voters.without(leaver);
            members.learners = members.learners.with(leaver);
        } else if let Some(unwanted) = members.learners.minus(wanted).iter().next() {
            members.learners = members.learners.without(unwanted);
            members.removed = members.removed.with(unwanted);
        } else if let Some(new) = wanted.minus(members.all()).iter().next() {
            if !self.have_joined || self.waits_for_notes(scope, members) {
                return None;
            }
            members.learners = members.learners.with(new);
        } else if members.learners != Set::default() {
            let ready = members.learners.iter().find(is_ready)?;
            if self.waits_for_half_the_notes(scope, members) {
                return None;
            }
            members.learners = members.learners.without(ready);
            let seats = members.voters.len();
            let leaver = members.voters.minus(wanted).iter().min_by_key(|&node| node == reign.node);
            members.voters = members.voters.with(ready);
            match leaver.filter(|_| scope.design == Design::Admissions && seats > 1 && seats % 2 == 1) {
                Some(leaver) if scope.obeys(Rule::SwapIsJoint) => members.swap = Some((leaver, ready)),
                Some(leaver) => {
                    members.voters = members.voters.without(leaver);
                    members.learners = members.learners.with(leaver);
                }
                None => {}
            }
        } else {
            let news = members.at.index.max(self.tree[reign.last].base.index) + 1;
            let all_know = wanted.without(reign.node).iter().all(|node| matched(node) >= news);
            if !all_know && scope.obeys(Rule::LeaverWaitsForThoseWhoStay) {
                return None;
            }
            let leaver = members.voters.minus(wanted).without(reign.node).iter().next()?;
            members.voters = members.voters.without(leaver);
            members.learners = members.learners.with(leaver);
        }
        self.bears_faults_with(scope, members.voters).then_some(members)
    }

    fn waits_for_notes(&self, scope: &Scope, members: Members) -> bool {
        let is_current = |it: &Process| {
            (it.knows_newcomers || !self.has_newcomers(scope))
                && (it.heard >= Some(members.at) || !scope.obeys(Rule::NotesShowTheLoneVoter))
        };
        let has_noted = |node| self.processes.iter().any(|it| it.node == node && is_current(it));
        scope.design == Design::Admissions
            && scope.group == Group::Root
            && scope.obeys(Rule::LoneVoterWaitsForNotes)
            && members.all().len() == 1
            && !scope.founders.union(members.removed).minus(members.voters).iter().all(has_noted)
    }

    fn waits_for_half_the_notes(&self, scope: &Scope, members: Members) -> bool {
        let has_noted =
            |&node: &Node| self.processes.iter().any(|it| it.node == node && it.heard >= Some(members.at));
        let others = Set::first(scope.nodes).minus(members.voters);
        scope.design == Design::Admissions
            && scope.group == Group::Root
            && scope.obeys(Rule::PromotionWaitsForNotes)
            && members.voters.len() > 1
            && 2 * others.iter().filter(has_noted).count() < others.len() as usize
    }

    pub fn reconfigure(&mut self, scope: &Scope, leader: Id) {
        let members = self.next_members(scope, leader).expect("a step is due");
        let entry = self.propose(leader, Kind::Reconfigures);
        entry.members = Members { at: entry.at, ..members };
        let outsiders = || Set::first(scope.nodes).minus(members.all()).iter().map(usize::from);
        outsiders().for_each(|node| entry.admitted[node] = None);
        outsiders().for_each(|node| entry.directories[node] = None);
        let reign = self.reign_mut(leader).expect("it leads");
        outsiders().for_each(|node| reign.matched[node] = 0);
    }

    /// A client asks now, and the reports come at any later time. An incarnation's term only rises, so those that can still
    /// report the leader's term are those that have not passed it. They must be no majority if there is a later leader.
    pub fn stamps_are_fresh(&self, scope: &Scope) -> bool {
        let latest = self.tree.entries().last().map_or(0, |entry| entry.at.term);
        let mut deposed = self.ids().filter(|&id| self[id].term < latest).filter_map(|id| self.serving(id));
        deposed.all(|reign| {
            let may_report = |&id: &Id| {
                let counts = if scope.obeys(Rule::OnlyAdmittedTermReportsCount) {
                    self.talks_to(scope, reign, reign.last, id)
                } else {
                    self.admitted_by(id).is_some()
                };
                counts && self[id].term <= reign.last.term
            };
            let tally: Set = self.ids().filter(may_report).map(|id| self[id].node).collect();
            !self.tree[reign.commit].members.has_quorum_in(tally)
        })
    }
}
