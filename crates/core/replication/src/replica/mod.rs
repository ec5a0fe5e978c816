//! One replica of one group.
//!
//! [`Raft`] decides what is committed and who may lead. Around it:
//!
//! - [`admission`]: which incarnation of each member counts, and how a leader admits one that has restarted
//! - [`recovery`]: the unanimous election by which a group goes on when too few of those are left
//! - [`loose`]: entries of a damaged last frame, which the winner of that election must take first
//! - [`force`]: the operator's last resort
//! - [`election`]: when to stand, when to step down, and whom to hand over to
//! - [`membership`]: moving replicas to where the root wants them
//! - [`checkpoint`] and [`copy`]: streaming the state to the disk, and to a follower that fell behind
//! - [`repair`] and [`compare`]: mending a damaged disk's copy from peers, and noticing a replica that differs

mod admission;
mod checkpoint;
mod compare;
mod copy;
mod election;
mod force;
mod loose;
mod membership;
mod recovery;
mod repair;
mod stored;

use std::collections::{BTreeMap, VecDeque};

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::{DiskEvent, Entry, Members, Record};
use holdfast_wire::identity::Incarnation;
use holdfast_wire::ids::{GroupId, NodeId, Peer, Position, Term};
use holdfast_wire::message::{Condition, Message, RaftMessage, ReplicaBody, ReplicaMessage};
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::status::{ReplicaStatus, Standing};
use holdfast_wire::time::Now;
use holdfast_wire::view::GroupView;

use self::checkpoint::Checkpoint;
pub use self::checkpoint::Pace;
use self::compare::Comparison;
pub use self::compare::DIFFERENCE;
use self::copy::{Inbound, Outbound};
use self::election::Election;
pub use self::loose::LooseEntries;
use self::recovery::Recovery;
pub use self::recovery::answer_as_absent;
pub use self::repair::offer_nothing;
use self::repair::{Damage, Lender};
pub use self::stored::Stored;
use crate::consensus::{Kind, Outgoing, Raft};
use crate::host::{Ending, Host};
use crate::log::Log;
use crate::machine::{Policy, StateMachine};
use crate::rhythm::Rhythm;

/// Less than the time between two heartbeats.
const PROBE_GAP: Now = Now::from_millis(20);

pub struct Replica<M> {
    group: GroupId,
    incarnation: Incarnation,
    /// The flushed entry that admits this incarnation. Until there is one it does not vote.
    admitted_at: Option<Position>,
    raft: Raft,
    /// As of the last applied entry.
    members: Members,
    /// The last change in the log and its index, unless that is applied.
    pending_members: Option<(u64, Members)>,
    pub machine: M,
    /// The term in which the machine was told to lead, while it does.
    leading: Option<Term>,
    recovery: Recovery,
    /// It has voted, or heard from a leader, since it started. So its group goes on without whatever its disk has lost.
    has_rejoined: bool,
    /// Until this batch is flushed, the disk lacks state that Raft takes to be there.
    base_batch: u64,
    /// The disk was empty or damaged, and this replica has not been confirmed since.
    blank: bool,
    /// The disk does not hold this replica's state, and nothing is logged before a new base.
    needs_base: bool,
    /// Why it needs one.
    damage: Option<Damage<M>>,
    /// The batch with the base that ended its last damage.
    healed_batch: u64,
    lender: Lender,
    loose: LooseEntries,
    comparison: Comparison,
    /// The operator forced a group on without what this replica has, so its state belongs to another history.
    pub obsolete: bool,
    peers: BTreeMap<NodeId, PeerState>,
    election: Election,
    /// Oldest first.
    unflushed: VecDeque<Unflushed>,
    /// The term and vote as last written, and the batch that holds them.
    written_vote: (Term, Option<NodeId>),
    vote_batch: u64,
    flushed_batch: u64,
    /// Every replica has the log up to here.
    all_hold: u64,
    /// Flushed entries up to here have been shown to the machine.
    reported: u64,
    checkpoint: Option<Checkpoint>,
    outbound: BTreeMap<NodeId, Outbound>,
    inbound: Option<Inbound<M>>,
}

#[derive(Debug, Default)]
struct PeerState {
    /// As of its last message.
    incarnation: Incarnation,
    admitted_at: Option<Position>,
    batch: u64,
    /// When it last answered this replica as its follower.
    follower_heard: Option<Now>,
    /// No further answer to a heartbeat is shown to Raft before this.
    probe_after: Now,
    /// Of its heartbeats, or of its answers to ours.
    heartbeats: Rhythm,
    disk_low: bool,
    lossy: bool,
    fit_since: Option<Now>,
    /// Fit, and not strained either.
    well_since: Option<Now>,
    /// It refused a copy, and is not offered another before this.
    copy_after: Now,
    /// Where the last copy that it was sent ends.
    copied_to: Option<u64>,
}

impl PeerState {
    fn of(incarnation: Incarnation) -> PeerState {
        PeerState { incarnation, ..PeerState::default() }
    }
}

/// One of Raft's outputs, waiting for the disk.
struct Unflushed {
    batch: u64,
    ready: u64,
    /// Addressed when Raft made them: a later incarnation must not lend them its name.
    messages: Vec<(Peer, Message)>,
}

impl<M: StateMachine> Replica<M> {
    pub fn start(stored: Stored<M>, cx: &mut Host<M::Shared>) -> Replica<M> {
        let Stored {
            group,
            machine,
            log,
            applied,
            members,
            state,
            blank,
            needs_base,
            damage,
            loose,
            is_borrowed,
        } = stored;
        let written_vote = (state.term, state.vote);
        let mut replica = Replica {
            group,
            incarnation: cx.identity.new_incarnation(),
            admitted_at: None,
            reported: log.last().index,
            raft: Raft::start(cx.me(), log, state, &members, applied),
            members,
            pending_members: None,
            machine,
            leading: None,
            recovery: Recovery::default(),
            has_rejoined: false,
            base_batch: 0,
            blank,
            needs_base,
            damage,
            healed_batch: 0,
            lender: Lender::default(),
            loose,
            comparison: Comparison::new(is_borrowed),
            obsolete: false,
            peers: BTreeMap::new(),
            election: Election::default(),
            unflushed: VecDeque::new(),
            written_vote,
            vote_batch: 0,
            flushed_batch: 0,
            all_hold: 0,
            checkpoint: None,
            outbound: BTreeMap::new(),
            inbound: None,
        };
        replica.pending_members = replica.unapplied_members().last();
        if let Some(former) = replica.latest_members().admission_of(cx.me()).copied()
            && planted(Bug::OldDiskVotes)
        {
            replica.incarnation = former.incarnation;
        }
        if needs_base && replica.damage.is_none() {
            replica.write_base(None, Position::default(), replica.members.clone(), cx);
        }
        replica
    }

    /// Gives up the files that are being written, before the replica is dropped.
    pub fn stop(&mut self, cx: &mut Host<M::Shared>) {
        self.abandon_checkpoint(cx);
        self.abandon_inbound(cx);
    }

    pub fn term(&self) -> Term {
        self.raft.term()
    }

    /// Whether the view shows that this replica has left the group. A forced root may know only of members from before it came.
    pub fn has_left(&self, group: &GroupView, me: NodeId) -> bool {
        let own = self.draft_members().unwrap_or(&self.members);
        group.hosts().all(|host| host != me) && group.changed_at >= own.changed_at
    }

    pub fn members(&self) -> &Members {
        &self.members
    }

    pub fn leading(&self) -> Option<Term> {
        self.leading
    }

    /// The term in which this replica answers requests, if it does.
    pub fn serving(&self) -> Option<Term> {
        self.leading.filter(|_| self.machine.is_serving())
    }

    pub fn leader_hint(&self) -> Option<NodeId> {
        self.raft.leader()
    }

    fn policy(&self) -> Policy {
        M::policy(self.group)
    }

    fn is_leader(&self) -> bool {
        self.raft.is_leader()
    }

    fn log(&self) -> &Log {
        self.raft.log()
    }

    fn last(&self) -> Position {
        self.raft.last()
    }

    fn applied(&self) -> u64 {
        self.raft.applied()
    }

    pub fn handle_message(&mut self, from: NodeId, message: ReplicaMessage, cx: &mut Host<M::Shared>) {
        let is_for_this_incarnation = message.to == self.incarnation;
        if is_for_this_incarnation && message.seen_batch > cx.disk.batch() && !planted(Bug::OldDiskVotes) {
            cx.identity.ending = Some(Ending::RolledBack);
            return;
        }
        let peer = self.peers.entry(from).or_default();
        if peer.incarnation != message.from {
            *peer = PeerState::of(message.from);
        }
        peer.admitted_at = peer.admitted_at.max(message.admitted_at);
        peer.batch = peer.batch.max(message.batch);
        (peer.disk_low, peer.lossy) = (message.condition.disk_low, message.condition.lossy);
        peer.fit_since = message.condition.fit.then(|| peer.fit_since.unwrap_or(cx.clock.now));
        let is_well = message.condition.fit && !message.condition.strained;
        peer.well_since = is_well.then(|| peer.well_since.unwrap_or(cx.clock.now));
        match message.body {
            ReplicaBody::Repair(repair) => self.handle_repair(from, repair, cx),
            _ if self.is_withdrawn(cx) => {}
            ReplicaBody::Hello => {}
            ReplicaBody::Probe { .. } => self.answer_probe(from, &message, cx),
            _ if !is_for_this_incarnation => self.send(from, ReplicaBody::Hello, cx),
            ReplicaBody::Account { round, account } => self.handle_account(from, round, *account, cx),
            ReplicaBody::Raft(mut raft) => {
                let compare = raft.compare.take();
                self.handle_raft(from, raft, cx);
                compare.into_iter().for_each(|compare| self.handle_comparison(from, *compare, cx));
            }
            ReplicaBody::Copy { term, copy, part, bytes, end } => {
                self.handle_copy(from, copy::Part { term, copy, number: part, bytes, end }, cx);
            }
            ReplicaBody::CopyProgress { copy, parts } => self.handle_copy_progress(from, copy, parts, cx),
            ReplicaBody::CopyRefused { copy } => self.handle_copy_refused(from, copy, cx),
        }
    }

    fn handle_raft(&mut self, from: NodeId, message: RaftMessage, cx: &mut Host<M::Shared>) {
        let Some(kind) = Kind::of(&message) else { return };
        let RaftMessage { term, all_hold, .. } = message;
        if !self.shares_history(term) || !self.heeds(from, kind) {
            return;
        }
        // A leader names in a heartbeat only what this very incarnation has acknowledged.
        if kind == Kind::Heartbeat && term >= self.term() && message.commit.index > self.last().index {
            cx.identity.ending = Some(Ending::RolledBack);
            return;
        }
        self.has_rejoined = true;
        let peer = self.peers.entry(from).or_default();
        if matches!(kind, Kind::Appended | Kind::HeartbeatAnswer) {
            peer.follower_heard = Some(cx.clock.now);
        }
        if matches!(kind, Kind::Heartbeat | Kind::HeartbeatAnswer) {
            peer.heartbeats.note(cx.clock.now, election::heartbeat_interval(cx), cx.failover());
        }
        // Raft meets each with an append, and a node that wakes from a pause answers hundreds at once.
        if kind == Kind::HeartbeatAnswer && term == self.raft.term() {
            if cx.clock.now < peer.probe_after {
                return;
            }
            peer.probe_after = cx.clock.now + PROBE_GAP;
        }
        if kind == Kind::Append && cx.health.disk_behind {
            return;
        }
        if kind == Kind::AskPreVote && term > self.term() {
            self.doubt_leader(from, cx);
        }
        let has_live_leader = self.has_live_leader(cx);
        self.raft.believe_in_leader(has_live_leader);
        let vote_before = (self.term(), self.raft.vote());
        self.raft.step(from, message);
        if matches!(kind, Kind::Append | Kind::Heartbeat) && term == self.term() {
            self.all_hold = all_hold;
            self.heard_leader(from, cx);
        } else if vote_before != (self.term(), self.raft.vote()) {
            self.wait_for_election(cx);
        }
        self.sync_role(cx);
    }

    /// The rule of `docs/internals/recovery.md`: which of Raft's messages the library is shown.
    fn heeds(&self, from: NodeId, kind: Kind) -> bool {
        match kind {
            // A leader sends these only to an incarnation whose admission has taken effect.
            Kind::Append | Kind::Heartbeat => true,
            Kind::Appended | Kind::HeartbeatAnswer => {
                self.has_rejoined
                    && (self.follower(from) == Some(self.last_heard(from))
                        || planted(Bug::FormerIncarnationCounts))
            }
            Kind::PreVote | Kind::Vote => self.is_confirmed() && self.counts(from),
            _ => self.is_confirmed(),
        }
    }

    fn last_heard(&self, node: NodeId) -> Incarnation {
        self.peers.get(&node).map(|peer| peer.incarnation).unwrap_or_default()
    }

    fn send(&self, to: NodeId, body: ReplicaBody, cx: &mut Host<M::Shared>) {
        let incarnation = match body {
            ReplicaBody::Copy { .. } => self.follower(to).unwrap_or_default(),
            _ => self.last_heard(to),
        };
        let (to, message) = self.address((to, incarnation), body, cx);
        cx.outbox.send(to, message);
    }

    fn address(
        &self,
        (node, to): (NodeId, Incarnation),
        body: ReplicaBody,
        cx: &Host<M::Shared>,
    ) -> (Peer, Message) {
        let message = ReplicaMessage {
            group: self.group,
            from: self.incarnation,
            to,
            admitted_at: self.admitted_at,
            batch: cx.disk.batch(),
            seen_batch: self
                .peers
                .get(&node)
                .filter(|peer| peer.incarnation == to)
                .map_or(0, |peer| peer.batch),
            condition: Condition {
                fit: cx.health.fit && self.is_confirmed(),
                strained: cx.health.strained,
                lossy: cx.health.lossy,
                disk_low: cx.health.disk_low,
            },
            body,
        };
        (Peer::Node(node), Message::Replica(Box::new(message)))
    }

    fn address_raft(&mut self, outgoing: Outgoing, cx: &Host<M::Shared>) -> Option<(Peer, Message)> {
        let Outgoing { to: node, kind, mut message } = outgoing;
        let to = match kind {
            _ if planted(Bug::FormerIncarnationCounts) && self.counts(node) => self.last_heard(node),
            Kind::Append | Kind::Heartbeat | Kind::TakeOver => self.follower(node)?,
            Kind::AskPreVote | Kind::AskVote => self.latest_members().admission_of(node)?.incarnation,
            _ => self.last_heard(node),
        };
        message.all_hold = self.all_hold;
        message.compare = self.comparison.outbox.remove(&node).map(Box::new);
        Some(self.address((node, to), ReplicaBody::Raft(message), cx))
    }

    pub fn handle_disk(&mut self, event: &DiskEvent, cx: &mut Host<M::Shared>) {
        match *event {
            DiskEvent::Flushed { batch } => {
                self.flushed_batch = batch;
                self.release_flushed(cx);
            }
            DiskEvent::CheckpointWanted { group, is_urgent } if group == self.group && !self.needs_base => {
                self.begin_checkpoint(is_urgent, cx)
            }
            DiskEvent::Read { group, from, ref outline, ref entries } if group == self.group => {
                self.handle_read(from, outline, entries, cx);
            }
            _ => {
                self.handle_checkpoint_file(event, cx);
                self.handle_copy_file(event, cx);
            }
        }
    }

    /// Tells Raft what is durable, and sends what had to wait for that.
    fn release_flushed(&mut self, cx: &mut Host<M::Shared>) {
        while self.unflushed.front().is_some_and(|first| first.batch <= self.flushed_batch) {
            let Some(Unflushed { ready, messages, .. }) = self.unflushed.pop_front() else { break };
            self.raft.handle_flushed(ready);
            cx.outbox.messages.extend(messages);
        }
        self.notice_own_admission(cx);
        let (flushed, term) = (self.raft.flushed(), self.term());
        if self.is_confirmed() {
            let new = self.log().after(self.reported).take_while(|entry| entry.at.index <= flushed);
            // An entry of an earlier term can sit on a majority and still be replaced.
            let of_this_term = new.filter(|entry| entry.at.term == term || planted(Bug::OldEntryReported));
            for entry in of_this_term.filter(|entry| !entry.reconfigures) {
                self.machine.report_held(&entry.data, cx);
            }
        }
        self.reported = flushed;
    }

    /// Ends a round. `tick` is set a few dozen times a second.
    pub fn advance(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        self.advance_repair(tick, cx);
        if tick {
            self.advance_comparison(cx);
        }
        if !self.is_withdrawn(cx) {
            self.advance_recovery(cx);
        }
        self.advance_election(tick, cx);
        if tick && self.leading.is_some() {
            self.advance_membership(cx);
            self.refute_force(cx);
        }
        self.admit_a_newcomer(cx);
        self.install_copy(cx);
        // Applying comes first so that the votes it sends, and the commands it queues, leave in this round.
        self.process_ready(cx);
        if let Some(contradiction) = self.machine.contradiction() {
            tracing::error!(group = %self.group, "{contradiction}, as only `holdfast force` should allow");
            (self.obsolete, cx.health.has_met_contradiction) = (true, true);
            return;
        }
        if self.leading.is_some() {
            self.append_commands(tick, cx);
            self.process_ready(cx);
        }
        self.advance_checkpoint(cx);
        self.advance_copies(cx);
        self.trim_log(cx);
    }

    pub fn next_wake(&self, cx: &Host<M::Shared>) -> Option<Now> {
        let streams = self.outbound.values().map(Outbound::next_wake);
        let checkpoint = self.checkpoint.as_ref().and_then(Checkpoint::next_wake);
        let ready = self.raft.has_ready().then_some(cx.clock.now);
        streams.chain([checkpoint, ready, self.machine.next_wake(), self.stands_at(cx)]).flatten().min()
    }

    fn append_commands(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        let seat = self.seat(cx);
        for data in self.machine.advance(&seat, tick, cx) {
            self.raft.append(Entry { at: Position::default(), reconfigures: false, data });
        }
    }

    /// Hands Raft's output to the disk, the network and the machine.
    fn process_ready(&mut self, cx: &mut Host<M::Shared>) {
        while self.raft.has_ready() {
            let mut ready = self.raft.ready();
            let records_before = cx.disk.open_records();
            if ready.takes_copy() {
                self.adopt_copy(cx);
            }
            for entry in ready.take_entries() {
                // It comes from a leader, whose log has all that was acknowledged.
                if entry.at.term > self.log().last().term {
                    self.loose.clear();
                }
                self.raft.log_mut().put(entry.clone());
                self.note_entry(&entry);
                if !self.needs_base {
                    cx.disk.log(Record::Entry { group: self.group, entry });
                }
            }
            if ready.must_write_state() {
                self.write_state(cx);
            }
            let wrote = cx.disk.open_records() > records_before;

            let mut held_back = Vec::new();
            let vote_is_durable = self.vote_batch <= self.flushed_batch;
            let from_leader = ready.take_leaders_messages().map(|message| (vote_is_durable, message));
            // A heartbeat's answer promises nothing, and a slow disk must not look like a dead node.
            let is_harmless = |message: &Outgoing| message.kind == Kind::HeartbeatAnswer;
            let from_follower = ready
                .take_other_messages()
                .map(|m| (is_harmless(&m) || planted(Bug::FollowerAnswersBeforeFlush), m));
            for (at_once, message) in from_leader.chain(from_follower) {
                let message = self.address_raft(self.without_unlogged_entries(message), cx);
                if at_once { cx.outbox.messages.extend(message) } else { held_back.extend(message) }
            }
            let batch =
                if wrote { cx.disk.batch() } else { self.unflushed.back().map_or(0, |last| last.batch) };
            // The base is the first record of the entries that came while there was none.
            let batch = batch.max(self.base_batch);
            self.unflushed.push_back(Unflushed { batch, ready: ready.number(), messages: held_back });

            self.raft.handle_queued(ready);
            self.release_flushed(cx);
            self.apply_committed(cx);
            self.sync_role(cx);
        }
    }

    /// A replica that logs nothing acknowledges only what the others have committed without it.
    fn without_unlogged_entries(&self, mut outgoing: Outgoing) -> Outgoing {
        let Outgoing { kind, message, .. } = &mut outgoing;
        if self.needs_base && *kind == Kind::Appended && message.reject.is_none() {
            message.log.index = message.log.index.min(self.raft.committed());
        }
        outgoing
    }

    /// Raft offers only the entries that this replica has flushed. But a committed entry is on a majority's disks
    /// already, and a leader's slow disk must not hold up its group.
    fn apply_committed(&mut self, cx: &mut Host<M::Shared>) {
        let holds_back = cx.health.disk_behind && self.policy().may_lag;
        let last =
            if holds_back { self.raft.committed().min(self.raft.flushed()) } else { self.raft.committed() };
        while self.applied() < last {
            let entry = self.log().after(self.applied()).next().expect("a committed entry is kept").clone();
            self.raft.set_applied(entry.at.index);
            if entry.reconfigures {
                self.reconfigure(entry.at, membership::decode(&entry.data));
                // Otherwise a restart would wait for a member that was removed because it is dead.
                self.write_state(cx);
            } else {
                self.machine.apply(&entry.data, cx);
            }
            self.make_digest_if_due(cx);
        }
    }

    fn write_state(&mut self, cx: &mut Host<M::Shared>) {
        if self.needs_base {
            return self.log_while_damaged(cx);
        }
        // The entry that admits it follows all that it may have lost, and is flushed no later than this.
        self.blank &= self.own_entry(cx).is_none();
        let term = self.term();
        let vote = self.raft.vote();
        if self.written_vote != (term, vote) {
            self.written_vote = (term, vote);
            self.vote_batch = cx.disk.batch();
        }
        let commit = self.raft.committed();
        cx.disk.log(Record::State { group: self.group, term, vote, commit, blank: self.blank });
    }

    /// Keeps the machine's role in step with Raft's.
    fn sync_role(&mut self, cx: &mut Host<M::Shared>) {
        let term = self.term();
        let is_learner = self.members.learners.contains(&cx.me());
        if is_learner && self.is_leader() && self.raft.has_applied_in_this_term() {
            self.leave_it_to_the_voters();
            self.wait_for_election(cx);
        }
        if self.leading.is_some_and(|led| !self.is_leader() || led != term) {
            tracing::info!(group = %self.group, term, "no longer leading");
            self.leading = None;
            self.machine.follow();
            self.wait_for_election(cx);
        }
        if !self.is_leader() {
            self.abandon_outbound();
        } else if self.leading.is_none() && self.raft.has_applied_in_this_term() {
            tracing::info!(group = %self.group, term, "elected");
            self.leading = Some(term);
            self.machine.lead(term, cx);
        }
    }

    fn trim_log(&mut self, cx: &Host<M::Shared>) {
        if self.is_leader() {
            self.all_hold = self.raft.matched_by_all();
        }
        let budget_bytes = cx.budget.log_bytes + self.machine.pages() as usize * PAGE_BYTES / 8;
        let limit = self.checkpoint.as_ref().and_then(Checkpoint::end_index).unwrap_or(self.applied());
        let limit = limit.min(self.raft.flushed());
        let (unwanted, needed_after) = (self.all_hold, self.needed_after_copies(cx));
        let log = self.raft.log_mut();
        log.trim(unwanted, limit.min(needed_after), budget_bytes);
        // Trimming what follows a copy wastes the whole copy, so that gets more room.
        log.trim(unwanted, limit, budget_bytes * 2 + (1 << 20));
    }

    pub fn status(&self, cx: &Host<M::Shared>) -> ReplicaStatus {
        let standing = match self.is_confirmed() {
            _ if self.is_lost(cx) => Standing::Lost,
            false if self.has_live_leader(cx) => Standing::CatchingUp,
            false => Standing::Probing,
            true if self.machine.is_serving() => Standing::Leading,
            true if self.is_leader() => Standing::Elected,
            true => Standing::Following,
        };
        let voters = self.members.voters.iter().copied();
        let mut status = ReplicaStatus {
            group: self.group,
            standing,
            term: self.term(),
            last: self.last(),
            applied: self.applied(),
            members: self.members.clone(),
            in_step: voters.filter(|&voter| self.is_leader() && self.is_in_step(voter, cx)).collect(),
            pages: self.machine.pages(),
            pages_received: self.inbound.as_ref().map_or(0, Inbound::pages),
            prepared: 0,
            commits: 0,
            conflicts: 0,
            hottest: Vec::new(),
            repair: None,
            comparisons: self.comparison.tally,
        };
        self.describe_repair(&mut status);
        self.machine.describe(&mut status);
        status
    }
}
