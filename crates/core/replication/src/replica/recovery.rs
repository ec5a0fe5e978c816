//! Recovery elections: how a group goes on when too few admitted incarnations are left to elect a leader.
//!
//! After a power loss every replica is a stranger with a disk that may be old. One disk of each quorum is right, but
//! nobody knows which. So the group takes the best log of all: it holds a Raft election that must be unanimous, and in
//! which any incarnation may vote. A new group is founded in the same way.
//!
//! A replica that needs such an election first **probes** the others, whose **accounts** tell it whether to stand. That
//! only avoids useless elections. Safety rests on the four conditions of `docs/internals/recovery.md`, which are numbered below.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::Members;
use holdfast_wire::identity::{Admission, Incarnation, ProcessId, generation};
use holdfast_wire::ids::{GroupId, NodeId, Peer, Position, Term};
use holdfast_wire::message::{
    Account, Candidacy, Condition, Message, RepairMessage, ReplicaBody, ReplicaMessage,
};
use holdfast_wire::time::Now;
use holdfast_wire::view::View;

use super::Replica;
use crate::host::Host;
use crate::machine::StateMachine;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);

type Accounts = BTreeMap<NodeId, Account>;

#[derive(Debug, Default)]
pub(super) struct Recovery {
    /// Numbers the probes, so that a late answer does not replace a newer one.
    round: u64,
    probe_at: Now,
    answers: BTreeMap<NodeId, Answer>,
    campaign: Option<Campaign>,
    vote: Option<Vote>,
    /// The entry in which this replica, as the winner, admitted its voters.
    pub won_at: Option<Position>,
    /// The last change of members that another node has told of.
    told_of_change: Position,
    is_lost: bool,
}

#[derive(Debug)]
struct Answer {
    round: u64,
    heard_at: Now,
    from: Incarnation,
    account: Account,
}

/// This replica's standing in a recovery election.
#[derive(Debug)]
struct Campaign {
    term: Term,
    /// The members' processes before it began. Only their votes count, so all the disks that vote were there at one moment.
    /// A slow candidate could otherwise collect old disks one at a time, each caught up again before the next.
    processes: BTreeMap<NodeId, ProcessId>,
}

/// The vote with which this incarnation began.
#[derive(Debug)]
struct Vote {
    candidate: (NodeId, Incarnation),
    term: Term,
    /// The probe to answer once the vote is flushed.
    unanswered: Option<u64>,
}

/// The account of a node that has no log to offer. It needs no term, since it will never be counted on.
fn absent_account<S>(group: GroupId, candidacy: Option<Candidacy>, cx: &Host<S>) -> Account {
    let changed_at = cx.last_change(group);
    let agrees = |it: &Candidacy| it.last >= changed_at || planted(Bug::LaterMembersIgnored);
    Account {
        blank: true,
        changed_at,
        has_served: cx.has_served(group),
        nodes: cx.view.nodes.len() as u32,
        leavers: cx.identity.note.leavers.clone(),
        view_version: cx.view.version,
        registered_at: cx.identity.last_registered_at,
        voted_in: candidacy.filter(agrees).map(|candidacy| candidacy.term),
        ..Account::default()
    }
}

/// Answers a probe for a group that this node has no replica of. The asker may be waiting for this very node: one that was
/// removed just before a crash, or any node at all if the root is being founded.
pub fn answer_as_absent<S>(from: NodeId, probe: &ReplicaMessage, cx: &mut Host<S>) {
    if let ReplicaBody::Probe { round, candidacy, .. } = probe.body {
        let account = Box::new(absent_account(probe.group, candidacy, cx));
        reply_as_absent(from, probe, ReplicaBody::Account { round, account }, cx);
    }
}

pub(super) fn reply_as_absent<S>(to: NodeId, asked: &ReplicaMessage, body: ReplicaBody, cx: &mut Host<S>) {
    let answer = ReplicaMessage {
        group: asked.group,
        from: Incarnation { process: cx.identity.process, serial: 0 },
        to: asked.from,
        admitted_at: None,
        batch: cx.disk.batch(),
        seen_batch: 0,
        condition: Condition::default(),
        body,
    };
    cx.outbox.send(Peer::Node(to), Message::Replica(Box::new(answer)));
}

/// Condition 4: whether the disks that are not known to be empty or damaged overlap every quorum.
fn has_enough_disks(members: &Members, accounts: &Accounts) -> bool {
    let whole = members.voters.iter().filter(|voter| accounts.get(voter).is_some_and(|it| !it.blank));
    whole.count() >= members.voters.len().div_ceil(2) || planted(Bug::EmptyDisksSuffice)
}

/// A damaged disk can show that the whole ones are old.
fn has_every_known_commit(accounts: &Accounts) -> bool {
    accounts.values().map(|it| it.unsalvaged_commit).max() <= accounts.values().map(|it| it.last).max()
}

/// Whether the admitted incarnations that are left can elect the one among them with the best log.
fn can_elect(accounts: &Accounts) -> bool {
    let admitted = accounts.values().filter(|account| account.admitted_at.is_some());
    admitted.max_by_key(|account| (account.last, account.applied)).is_some_and(|best| {
        let counts = |(voter, at): &&(NodeId, Option<Position>)| {
            at.is_some() && accounts.get(voter).is_some_and(|account| account.admitted_at == *at)
        };
        let counting = best.voters.iter().filter(counts).count();
        counting == best.voters.len() || counting > best.voters.len() / 2 && !best.stands_in_vain
    })
}

impl<M: StateMachine> Replica<M> {
    pub fn is_lost(&self, cx: &Host<M::Shared>) -> bool {
        self.recovery.is_lost && !self.has_live_leader(cx)
    }

    fn is_member(&self, cx: &Host<M::Shared>) -> bool {
        self.members.all().any(|node| node == cx.me())
    }

    /// Condition 2, apart from this replica's own log.
    fn last_change(&self, cx: &Host<M::Shared>) -> Position {
        match planted(Bug::LaterMembersIgnored) {
            true => Position::default(),
            false => cx.last_change(self.group).max(self.recovery.told_of_change),
        }
    }

    /// The log that a candidate's must match. What a removed replica holds beyond its removal was never counted.
    fn offered_log(&self, cx: &Host<M::Shared>) -> Position {
        if self.is_member(cx) { self.last() } else { self.members.changed_at }
    }

    fn account(&self, asker: (NodeId, Incarnation), cx: &Host<M::Shared>) -> Account {
        let vote = self.recovery.vote.as_ref().filter(|vote| vote.candidate == asker);
        let is_member = self.is_member(cx);
        Account {
            term: self.term(),
            last: self.offered_log(cx),
            applied: self.stream_end().0,
            admitted_at: self.admitted_at.filter(|_| is_member),
            voters: self.admitted_voters().filter(|_| is_member && !self.needs_base).collect(),
            stands_in_vain: self.stands_in_vain(),
            blank: self.blank || !is_member,
            unsalvaged_commit: self.unsalvaged_commit(),
            loose: self.loose_entries().map(|entry| entry.at).collect(),
            changed_at: self.last_change(cx),
            voted_in: vote.map(|vote| vote.term).filter(|&term| term == self.term()),
            ..absent_account(self.group, None, cx)
        }
    }

    pub(super) fn answer_probe(&mut self, from: NodeId, probe: &ReplicaMessage, cx: &mut Host<M::Shared>) {
        let ReplicaBody::Probe { round, candidacy, .. } = probe.body else { return };
        let asker = (from, probe.from);
        if let Some(Candidacy { term, last }) = candidacy
            && self.may_follow(term)
            && term > self.term()
            && last >= self.offered_log(cx).max(self.last_change(cx))
            && (!self.has_live_leader(cx) || self.leader_hint() == Some(from))
        {
            if last < self.salvaged_log() {
                self.outbid_with_draft(last, cx);
            } else {
                self.vote_for(asker, term, cx);
            }
        }
        match &mut self.recovery.vote {
            Some(vote) if vote.candidate == asker && self.vote_batch > self.flushed_batch => {
                vote.unanswered = Some(round);
            }
            _ => self.send_account(asker, round, cx),
        }
    }

    fn send_account(&self, asker: (NodeId, Incarnation), round: u64, cx: &mut Host<M::Shared>) {
        let account = Box::new(self.account(asker, cx));
        let (to, message) = self.address(asker, ReplicaBody::Account { round, account }, cx);
        cx.outbox.send(to, message);
    }

    fn vote_for(&mut self, candidate: (NodeId, Incarnation), term: Term, cx: &mut Host<M::Shared>) {
        // What Raft has yet to send is the former incarnation's.
        self.process_ready(cx);
        self.abandon_inbound(cx);
        // Condition 3.
        if !planted(Bug::VoterStaysAdmitted) || !self.is_confirmed() {
            self.incarnation = cx.identity.new_incarnation();
            self.admitted_at = None;
        }
        self.raft.vote_for(candidate.0, term);
        self.forget_leader();
        self.has_rejoined = true;
        self.sync_role(cx);
        self.write_state(cx);
        self.recovery.vote = Some(Vote { candidate, term, unanswered: None });
        self.recovery.campaign = None;
    }

    pub(super) fn handle_account(
        &mut self,
        node: NodeId,
        round: u64,
        account: Account,
        cx: &mut Host<M::Shared>,
    ) {
        // A replica from before the group was forced on is about to be dropped, and has nothing to offer.
        if account.last.index > 0 && !self.shares_history_with(&account, cx) {
            return;
        }
        self.recovery.told_of_change = self.recovery.told_of_change.max(account.changed_at);
        // Otherwise it might wait for a member that the others know to be removed.
        for committed in [account.applied, account.changed_at] {
            if !self.is_leader() && committed.index <= self.last().index {
                self.raft.learn_of_commit(committed);
            }
        }
        if self.recovery.answers.get(&node).is_none_or(|known| known.round <= round) {
            let from = self.last_heard(node);
            self.recovery.answers.insert(node, Answer { round, heard_at: cx.clock.now, from, account });
        }
    }

    /// Whether a replica that may vote has heard of so many restarts that it can win no ordinary election.
    fn lacks_a_quorum(&self, cx: &Host<M::Shared>) -> bool {
        let may_count =
            |voter: &&NodeId| **voter == cx.me() || !self.peers.contains_key(voter) || self.counts(**voter);
        let (counting, voters) =
            (self.members.voters.iter().filter(may_count).count(), self.members.voters.len());
        counting <= voters / 2 || counting < voters && self.stands_in_vain()
    }

    pub(super) fn needs_recovery(&self, cx: &Host<M::Shared>) -> bool {
        if self.is_confirmed() {
            // A leader that has just won is still waiting for its voters to catch up.
            return self.lacks_a_quorum(cx) && !self.awaits_its_voters();
        }
        // The root's replica is kept when the root moves away.
        let has_left = self.last() < self.last_change(cx) && !cx.hosts(self.group).contains(&cx.me());
        !self.has_live_leader(cx)
            && self.own_entry(cx).is_none()
            && !(has_left && cx.identity.is_registered())
    }

    fn awaits_its_voters(&self) -> bool {
        let has_voted = |voter: &&NodeId| {
            self.peers.get(voter).is_none_or(|peer| self.follower(**voter) == Some(peer.incarnation))
        };
        self.is_leader()
            && self.members.voters.iter().filter(has_voted).count() > self.members.voters.len() / 2
    }

    pub(super) fn advance_recovery(&mut self, cx: &mut Host<M::Shared>) {
        if self.vote_batch <= self.flushed_batch
            && let Some(vote) = &mut self.recovery.vote
            && let Some(round) = vote.unanswered.take()
        {
            let candidate = vote.candidate;
            self.send_account(candidate, round, cx);
        }
        if !self.needs_recovery(cx) {
            self.recovery.answers.clear();
            self.recovery.campaign = None;
            self.recovery.is_lost = false;
            return;
        }
        self.consider_standing(cx);
        if cx.clock.now >= self.recovery.probe_at {
            self.probe(cx);
        }
    }

    /// The applied members, and any later ones.
    fn configurations(&self) -> Vec<Members> {
        [self.members.clone()].into_iter().chain(self.unapplied_members().map(|(_, it)| it)).collect()
    }

    /// The nodes that must vote although they are no members. A root that is new, or that has a single voter, has no other
    /// member that could remember a later one.
    fn outsiders(&self, cx: &Host<M::Shared>) -> Vec<NodeId> {
        let Some(own_view) = self.machine.own_view() else { return Vec::new() };
        if cx.has_served(self.group) && (self.members.voters.len() > 1 || planted(Bug::LoneVoterAsksNobody)) {
            return Vec::new();
        }
        let told = self.recovery.answers.values().map(|answer| answer.account.nodes);
        let nodes = told.fold(cx.view.nodes.len() as NodeId, NodeId::max);
        // A node that this log has removed may have been added again since.
        let noted = self
            .recovery
            .answers
            .values()
            .map(|answer| &answer.account.leavers)
            .chain([&cx.identity.note.leavers]);
        let later: Vec<_> = noted.filter(|leavers| leavers.as_of > own_view.ordered_at).collect();
        let stays = |node| own_view.duty(node).stays() || later.iter().any(|it| !it.nodes.contains(&node));
        (0..nodes).filter(|&node| node != cx.me() && stays(node)).collect()
    }

    fn has_vote_of(&self, node: NodeId) -> bool {
        let (Some(campaign), Some(answer)) = (&self.recovery.campaign, self.recovery.answers.get(&node))
        else {
            return false;
        };
        answer.account.voted_in == Some(campaign.term)
            && campaign.processes.get(&node).is_none_or(|&process| process == answer.from.process)
    }

    /// Whether a member's answer comes from a twin that has woken up. Its disk is old, though it looks like any other.
    fn is_replaced(&self, node: NodeId, account: &Account, cx: &Host<M::Shared>) -> bool {
        let process =
            self.recovery.answers.get(&node).map_or(cx.identity.process, |answer| answer.from.process);
        let shows_it = |view: &View| view.has_replaced(node, process, account.registered_at);
        let by_log = self.machine.own_view().is_some_and(shows_it);
        (by_log || shows_it(&cx.view)) && !planted(Bug::TwinRecovers)
    }

    /// The members' accounts that are recent or are votes, this replica's among them.
    fn accounts(&self, members: &BTreeSet<NodeId>, cx: &Host<M::Shared>) -> Accounts {
        let is_current = |&(&node, answer): &(&NodeId, &Answer)| {
            members.contains(&node)
                && (self.has_vote_of(node) || cx.clock.now < answer.heard_at + cx.failover())
        };
        let others = self.recovery.answers.iter().filter(is_current);
        let others = others.map(|(&node, answer)| (node, answer.account.clone()));
        let all = others.chain([(cx.me(), self.account((cx.me(), self.incarnation), cx))]);
        all.filter(|(node, account)| !self.is_replaced(*node, account, cx)).collect()
    }

    /// Whether this replica has the best log, or the first of the best.
    fn is_best(&self, accounts: &Accounts, cx: &Host<M::Shared>) -> bool {
        let rank = |node: NodeId| self.latest_members().all().position(|it| it == node).unwrap_or(usize::MAX);
        let replicas = accounts.iter().filter(|(_, account)| !account.voters.is_empty());
        let best = replicas.max_by_key(|&(&node, it)| (it.last, it.applied, !it.blank, Reverse(rank(node))));
        best.is_some_and(|(&node, _)| node == cx.me())
    }

    /// The terms that these nodes last told of. One that is no member has a term too, if it was once.
    fn terms_of<'a>(&'a self, nodes: &'a [NodeId]) -> impl Iterator<Item = (NodeId, Term)> + 'a {
        nodes.iter().filter_map(|node| Some((*node, self.recovery.answers.get(node)?.account.term)))
    }

    /// Whether some node will never vote in this campaign: it is a member that has restarted, or is in the term without having voted.
    fn is_spoilt(&self, campaign: &Campaign, accounts: &Accounts, electors: &[NodeId]) -> bool {
        let has_restarted = |(node, &process): (&NodeId, &ProcessId)| {
            self.recovery.answers.get(node).is_some_and(|answer| answer.from.process != process)
        };
        self.term() != campaign.term
            || campaign.processes.iter().any(has_restarted)
            || self.terms_of(electors).any(|(node, term)| term >= campaign.term && !self.has_vote_of(node))
            || accounts.len() != campaign.processes.len() + 1
    }

    /// Whether every host of a home has answered, and no log reaches its last change of members. Then no log knows whom to ask.
    fn has_lost_its_members(&self, cx: &Host<M::Shared>) -> bool {
        let last_change = self.last_change(cx);
        if self.policy().makes_views || self.last() >= last_change {
            return false;
        }
        let hosts = cx.hosts(self.group).into_iter().collect();
        let accounts = self.accounts(&hosts, cx);
        hosts.iter().all(|host| accounts.get(host).is_some_and(|account| account.last < last_change))
    }

    /// Whether some member has a loose entry that continues this log. It is asked for that as often as it is probed.
    fn awaits_loose_entry(&mut self, accounts: &Accounts, cx: &mut Host<M::Shared>) -> bool {
        let after = self.last();
        let Some((&holder, _)) = accounts.iter().find(|(_, it)| it.loose.contains(&after.next())) else {
            return false;
        };
        if cx.clock.now >= self.recovery.probe_at {
            self.send_repair(holder, RepairMessage::AskLoose { after }, cx);
        }
        true
    }

    fn consider_standing(&mut self, cx: &mut Host<M::Shared>) {
        if self.raft.flushed() < self.raft.last_index() || self.applied() < self.raft.committed() {
            return;
        }
        self.recovery.is_lost = self.has_lost_its_members(cx);
        if self.recovery.is_lost || !self.is_member(cx) {
            self.recovery.campaign = None;
            return;
        }
        let configurations = self.configurations();
        let members: BTreeSet<NodeId> = configurations.iter().flat_map(Members::all).collect();
        let accounts = self.accounts(&members, cx);

        // Condition 1.
        let needed = if planted(Bug::MajorityRecovers) { members.len() / 2 + 1 } else { members.len() };
        if accounts.len() < needed {
            return;
        }
        if !can_elect(&accounts) && self.is_best(&accounts, cx) && self.awaits_loose_entry(&accounts, cx) {
            self.recovery.campaign = None;
            return;
        }
        // Conditions 2 and 4.
        let has_served =
            cx.has_served(self.group) || self.recovery.answers.values().any(|it| it.account.has_served);
        let has_disks = (!has_served || configurations.iter().all(|it| has_enough_disks(it, &accounts)))
            && has_every_known_commit(&accounts);
        let is_current = self.last() >= self.last_change(cx);
        let is_needed = !can_elect(&accounts);
        let voters: Vec<NodeId> = accounts.keys().copied().filter(|&node| node != cx.me()).collect();
        let electors = [voters.clone(), self.outsiders(cx)].concat();
        let highest_term = self.terms_of(&electors).fold(self.term(), |highest, (_, term)| highest.max(term));
        let is_listed = cx.hosts(self.group).iter().all(|host| members.contains(host));
        self.recovery.is_lost =
            is_needed && !has_disks && (is_current || is_listed && cx.identity.is_registered());

        let may_lead = is_needed
            && has_disks
            && is_current
            && self.is_best(&accounts, cx)
            && generation(highest_term) == generation(self.term());
        if !may_lead
            || self.recovery.campaign.as_ref().is_some_and(|it| self.is_spoilt(it, &accounts, &electors))
        {
            self.recovery.campaign = None;
            return;
        }
        if self.recovery.campaign.is_none() {
            self.stand(highest_term + 1, &voters, cx);
        }
        if !electors.iter().all(|&node| self.has_vote_of(node)) {
            return;
        }
        let told = electors.iter().map(|node| self.recovery.answers[node].account.view_version);
        let newest_view = told.fold(self.latest_members().view_version.max(cx.view.version), u64::max);
        let commands = self.log().after(self.applied()).filter(|entry| !entry.reconfigures);
        if let Some(logged_view) = self.machine.own_view_version_after(commands.map(|entry| &entry.data[..]))
        {
            // Every view comes from committed entries, so one that this log does not lead to shows that all the disks are old.
            self.recovery.is_lost = newest_view > logged_view;
            if !self.recovery.is_lost {
                self.win(&voters, cx);
            }
        } else if newest_view <= cx.view.version {
            // So it knows of every twin that a voter or its log knows of. The root's candidate has them in its log.
            self.win(&voters, cx);
        } else {
            cx.awaiting_view = true;
        }
    }

    fn stand(&mut self, term: Term, voters: &[NodeId], cx: &mut Host<M::Shared>) {
        tracing::debug!(group = %self.group, term, "standing in a recovery election");
        self.vote_for((cx.me(), Incarnation::default()), term, cx);
        let processes = voters.iter().map(|node| (*node, self.recovery.answers[node].from.process)).collect();
        self.recovery.campaign = Some(Campaign { term, processes });
        self.recovery.probe_at = cx.clock.now;
    }

    fn win(&mut self, voters: &[NodeId], cx: &mut Host<M::Shared>) {
        tracing::info!(group = %self.group, term = self.term(), "won a recovery election");
        self.raft.take_lead();
        let at = self.next_position();
        let mut members = self.latest_members().clone();
        members.admitted.clear();
        let others = voters.iter().map(|node| (*node, self.recovery.answers[node].from));
        for (node, incarnation) in others.chain([(cx.me(), self.incarnation)]) {
            if incarnation.is_a_replica() {
                members.admit(Admission { node, incarnation, at });
            }
        }
        self.recovery.won_at = Some(at);
        self.recovery.campaign = None;
        self.append_members(members, cx);
    }

    fn probe(&mut self, cx: &mut Host<M::Shared>) {
        self.recovery.round += 1;
        self.recovery.probe_at = cx.clock.now + PROBE_INTERVAL;
        // A leader hears of this incarnation by these probes too, wherever the group has moved.
        let members: BTreeSet<NodeId> = self.configurations().iter().flat_map(Members::all).collect();
        let mut peers = members.clone();
        peers.extend(cx.hosts(self.group));
        let last = self.last();
        let candidacy =
            self.recovery.campaign.as_ref().map(|campaign| Candidacy { term: campaign.term, last });
        if candidacy.is_some() {
            peers.extend(self.outsiders(cx).into_iter().filter(|&node| !self.has_vote_of(node)));
        }
        peers.remove(&cx.me());
        for peer in peers {
            let to_member = candidacy.is_some() && members.contains(&peer);
            self.send(peer, ReplicaBody::Probe { round: self.recovery.round, candidacy, to_member }, cx);
        }
    }
}
