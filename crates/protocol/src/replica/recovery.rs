//! No amnesia: a replica that has started takes no part until its peers have told it how far the group got.
//!
//! It cannot tell whether its disk is current, so it always assumes not. Its peers' accounts give it a
//! *floor*, a log position at least as up to date as anything that it may have acknowledged. It is
//! *confirmed* once its own flushed log reaches the floor. `docs/protocol.md` has the argument.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::Progress;

use super::accounts::{Finding, may_have_moved_on, weigh};
use super::codec::raft_id;
use super::{MAX_APPENDS_IN_FLIGHT, Machine, PeerState, Replica, membership, start_raft};
use crate::context::Context;
use crate::disk::{Entry, Members, Position, Record};
use crate::ids::{GroupId, NodeId, Peer, Term};
use crate::message::{Account, Condition, Life, Message, ReplicaBody, ReplicaMessage};
use crate::planted::{Bug, planted};
use crate::status::Standing;
use crate::time::Now;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// No replica draws this.
const NO_LIFE: Life = 0;

/// Forcing a group on starts a new history, whose terms share these high bits.
pub(crate) fn generation(term: Term) -> u64 {
    term >> 32
}

#[derive(Debug, Default)]
pub(super) struct Recovery {
    round: u64,
    probe_at: Now,
    /// Each peer's latest account, with the round that it answers. All were given after this life began.
    accounts: BTreeMap<NodeId, (u64, Account)>,
    /// The lowest floor found so far; any one of them is enough.
    floor: Option<Position>,
    /// There may be no leader to catch up from until this replica helps to elect one.
    votes_early: bool,
    /// Above every term in which an earlier life can have acknowledged anything. See [`Finding::TermStillOpen`].
    new_term: Option<Term>,
    /// The round since which the accounts have shown no leader, and the term still open.
    open_since: Option<u64>,
    lost: bool,
}

impl Recovery {
    pub fn standing(&self) -> Standing {
        match self.floor {
            Some(_) => Standing::CatchingUp,
            None if self.lost => Standing::Lost,
            None => Standing::Probing,
        }
    }
}

/// Answers a probe for a group that this node has no replica of, as an empty disk would. The asker may be waiting for
/// this very node: one that was removed just before a crash, or that lost its disk and cannot yet reach the root.
pub(crate) fn answer_as_absent(from: NodeId, probe: &ReplicaMessage, cx: &mut Context) {
    if let ReplicaBody::Probe { round, term } = probe.body {
        let answer = ReplicaMessage {
            group: probe.group,
            from_life: NO_LIFE,
            to_life: probe.from_life,
            ballot: 0,
            condition: Condition::default(),
            body: ReplicaBody::Account {
                round,
                account: Account {
                    term,
                    blank: true,
                    founded: cx.is_founded(),
                    signpost: cx.signpost(probe.group),
                    ..Account::default()
                },
            },
        };
        cx.send(Peer::Node(from), Message::Replica(Box::new(answer)));
    }
}

impl Replica {
    /// A peer that has restarted may have forgotten its acknowledgements and its vote.
    pub(super) fn notice_life(&mut self, from: NodeId, life: Life, cx: &mut Context) {
        if self.peers.get(&from).is_some_and(|peer| peer.life == life) {
            return;
        }
        // What Raft has already queued was meant for the earlier life.
        self.raft.raft.msgs.retain(|message| message.to != raft_id(from));
        self.peers.insert(from, PeerState { life, ..Default::default() });
        self.close_outbound(from);
        let next = self.last().index + 1;
        if self.is_leader()
            && let Some(progress) = self.raft.raft.mut_prs().get_mut(raft_id(from))
        {
            *progress = Progress::new(next, MAX_APPENDS_IN_FLIGHT);
        }
        // A candidate may hold the earlier life's vote. It must not add ours after we have given an account.
        self.ballot += u64::from(!planted(Bug::RestartVoidsNoElection));
        self.greet_peers(cx);
    }

    pub(super) fn greet_peers(&mut self, cx: &mut Context) {
        for voter in self.members.voters.clone() {
            if voter != cx.me() {
                self.send(voter, ReplicaBody::Hello, cx);
            }
        }
    }

    fn account(&self, cx: &Context) -> Account {
        Account {
            term: self.term(),
            last: self.last(),
            applied: self.applied(),
            members: self.members.clone(),
            leads: self.leading.is_some(),
            members_are_new: self.members_are_new(),
            confirmed: self.is_confirmed(),
            blank: self.blank,
            founded: cx.is_founded(),
            signpost: cx.signpost(self.group),
            view_version: if let Machine::Root(root) = &self.machine { root.version() } else { 0 },
        }
    }

    pub(super) fn answer_probe(&mut self, from: NodeId, round: u64, term: Term, cx: &mut Context) {
        if term > self.term() && self.shares_history(term) {
            self.raft.raft.become_follower(term, 0);
            self.sync_role(cx);
        }
        self.send(from, ReplicaBody::Account { round, account: self.account(cx) }, cx);
    }

    pub(super) fn handle_account(&mut self, from: NodeId, round: u64, account: Account, cx: &mut Context) {
        if self.shares_history(account.term)
            && let Some(recovery) = &mut self.recovery
            && recovery.accounts.get(&from).is_none_or(|(known, _)| *known <= round)
        {
            recovery.accounts.insert(from, (round, account));
            self.find_floor(cx);
        }
    }

    fn find_floor(&mut self, cx: &mut Context) {
        let own = self.account(cx);
        let Some(recovery) = &mut self.recovery else { return };
        let others = recovery.accounts.iter().map(|(&node, (_, account))| (node, account));
        let accounts: BTreeMap<_, _> = others.chain([(cx.me(), &own)]).collect();
        let has_led = cx.view.group(self.group).is_some_and(|group| group.leader.is_some());
        let never_served = match self.group {
            GroupId::Root => {
                !has_led && accounts.values().all(|account| account.last.index == 0 && !account.founded)
            }
            GroupId::Home(_) => !has_led && cx.view_is_fresh,
        };
        let term = accounts.values().map(|account| account.term).max().unwrap_or(0);
        let finding = weigh(&accounts, never_served, recovery.new_term);
        if matches!(finding, Finding::AllPresent(_) | Finding::TermStillOpen)
            && may_have_moved_on(self.group, &accounts)
        {
            return;
        }
        if finding != Finding::TermStillOpen {
            recovery.open_since = None;
        } else if recovery.new_term.is_none() {
            // Accounts from before and after a hand-over may show no leader either, and a new term would depose it.
            // So fresh ones are given a whole round to arrive.
            if recovery.round < *recovery.open_since.get_or_insert(recovery.round) + 2 {
                return;
            }
            (recovery.new_term, recovery.probe_at) = (Some(term + 1), cx.now);
            return self.raft.raft.become_follower(term + 1, 0);
        }
        recovery.lost = finding == Finding::TooFewDisks && (has_led || self.group == GroupId::Root);
        let (Finding::Led(floor) | Finding::AllPresent(floor)) = finding else { return };
        recovery.votes_early = matches!(finding, Finding::AllPresent(_));
        if recovery.floor.replace(recovery.floor.map_or(floor, |known| known.min(floor))).is_none() {
            // An earlier life may have voted in this term, so this one acts as if it had.
            let raft = &mut self.raft.raft;
            raft.become_follower(term, 0);
            raft.vote = if term == 0 { 0 } else { raft.id };
        }
    }

    pub(super) fn advance_recovery(&mut self, cx: &mut Context) {
        if self.recovery.as_ref().is_some_and(|recovery| cx.now >= recovery.probe_at) {
            self.probe(cx);
            self.find_floor(cx);
        }
        let flushed = self.log().position(self.raft.raft.raft_log.persisted);
        if let Some(Recovery { floor: Some(floor), votes_early, .. }) = self.recovery
            && flushed.is_some_and(|flushed| flushed >= floor)
            && !self.raft.has_ready()
            && !self.needs_base
        {
            tracing::info!(group = %self.group, index = floor.index, "caught up");
            self.recovery = None;
            self.confirmed_batch = if std::mem::take(&mut self.blank) { cx.batch } else { 0 };
            self.write_state(cx);
            self.begin_standing(votes_early, cx);
        }
    }

    fn probe(&mut self, cx: &mut Context) {
        let Some(recovery) = &mut self.recovery else { return };
        recovery.round += 1;
        recovery.probe_at = cx.now + PROBE_INTERVAL;
        let (round, term) = (recovery.round, recovery.new_term.unwrap_or(0));
        let accounts = || recovery.accounts.values().map(|(_, account)| account);
        let told = accounts().flat_map(|account| account.members.all());
        let own = cx.signpost(self.group);
        let signposts = accounts().flat_map(|account| &account.signpost).chain(&own);
        let mut peers: Vec<NodeId> = told.chain(self.members.all()).chain(cx.hosts(self.group)).collect();
        peers.extend(signposts.flat_map(|signpost| &signpost.members));
        peers.sort_unstable();
        peers.dedup();
        peers.retain(|&peer| peer != cx.me());
        for peer in peers {
            self.send(peer, ReplicaBody::Probe { round, term }, cx);
        }
    }

    pub(super) fn knows_floor(&self) -> bool {
        self.recovery.as_ref().is_none_or(|recovery| recovery.floor.is_some())
    }

    pub(super) fn has_reached_floor(&self) -> bool {
        let flushed = self.log().position(self.raft.raft.raft_log.persisted);
        self.recovery.as_ref().is_none_or(|recovery| recovery.floor.is_some() && flushed >= recovery.floor)
    }

    pub(super) fn may_vote_for(&self, last: Position) -> bool {
        self.recovery
            .as_ref()
            .is_none_or(|recovery| recovery.votes_early && recovery.floor.is_some_and(|floor| last >= floor))
    }

    /// Whether a peer in `term` belongs to this replica's history. One of a later history voids this replica.
    pub fn shares_history(&mut self, term: Term) -> bool {
        let (ours, theirs) = (generation(self.term()), generation(term));
        self.obsolete |= theirs > ours && (self.last().index > 0 || self.knows_floor());
        theirs >= ours && !self.obsolete
    }

    /// Goes on as the group's only member, taking its whole log as committed. The others rejoin empty.
    pub fn force(&mut self, term: Term, cx: &mut Context) {
        self.process_ready(cx);
        if term != self.term() || self.has_live_leader(cx) || !self.unflushed.is_empty() {
            return;
        }
        if self.needs_base {
            // The order is repeated, and is carried out once the disk holds what is left.
            return self.settle_for_remains(cx);
        }
        tracing::warn!(group = %self.group, "forced to go on from this replica alone");
        let at = Position { term: (generation(term) + 1) << 32, index: self.last().index + 1 };
        let entry: Entry = membership::entry(at, &Members { voters: vec![cx.me()], learners: Vec::new() });
        let mut log = self.log().clone();
        log.put(entry.clone());
        let state = raft::eraftpb::HardState { term: at.term, commit: at.index, ..Default::default() };
        log.initial = (state, self.members.clone());
        self.raft = start_raft(cx.me(), log, self.applied());
        self.abandon_inbound(cx);
        (self.recovery, self.blank) = (None, false);
        cx.records.push(Record::Entry { group: self.group, entry });
        self.write_state(cx);
        self.process_ready(cx);
        self.begin_standing(true, cx);
    }
}
