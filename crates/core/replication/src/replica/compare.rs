//! Anti-entropy: comparing the replicas' contents, a few pages at a time.
//!
//! Checksums find what a disk has changed. They miss what was wrong before it was written, through bad memory or a bug. So
//! the leader names an entry that is not committed yet, or the last one, and each member makes a digest of the same pages at the moment
//! when it has applied that entry. Nothing is logged for it, no packet is sent for it, and applying an entry costs one comparison more.
//!
//! A replica that a majority outvotes gives its state up and is copied afresh. If there is no majority, nobody can tell who is
//! right: nothing is touched, a home stops serving, and the operator is told. Every voter logs the dispute, so it outlasts the leader, and a restart of all.
//!
//! Any replica may be the only one that is right. So a home in dispute keeps its members, and none that has a state takes a copy.
//! A demotion may be under way by then, so learners are compared too. They make no majority, but they are a side, as voters are.
//! And a home removes a learner only after [a pass of its own](super::leavers), whose samples follow each other without a pause.
//! Each of those has a heartbeat sent for it.
//!
//! The others may end a dispute without the replica that is wrong. So each voter *doubts* its own copy of those pages until a majority
//! has had the same digest of them. If it is elected before that, it opens the dispute again.
//!
//! The wrong one may be away before it has heard of any difference. So the others *suspect* a voter that was outvoted, or that missed a
//! dispute's end, until it has agreed on those pages. It cannot serve without an answer from one of them, which opens a dispute.
//!
//! A state that was copied or mended from a peer shares that peer's mistakes, so it is *borrowed* and is no second opinion. It stops being
//! so once all voters have agreed on each of its pages, since no replica then knows better.
//!
//! A repair may replace one side of a dispute with the other. All then agree, though perhaps on the wrong bytes. So if a voter was damaged in
//! the course of a dispute, it takes two states that are not borrowed to end it.

use std::collections::BTreeMap;

use holdfast_wire::disk::{Dispute, Record, Suspects};
use holdfast_wire::ids::{GroupId, NodeId};
use holdfast_wire::message::{CompareMessage, Digest, Provenance, Sample};
use holdfast_wire::space::Place;
use holdfast_wire::status::Comparisons;
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;

use super::core::Core;
use super::leavers::Leavers;
use crate::consensus::Kind;
use crate::host::{DiskQueue, Host};
use crate::machine::StateMachine;

/// What a node logs when replicas differ, for fault tests to look for.
pub const DIFFERENCE: &str = "the replicas' contents differ";

#[derive(Default)]
pub(super) struct Comparison {
    /// Where the leader's walk stands. Followers keep it too, so that a new leader goes on from there.
    from: Place,
    /// The digest that is to be made, and for whom.
    owed: Option<(Sample, NodeId)>,
    answered: Option<(Sample, Digest)>,
    is_borrowed: bool,
    /// Since it was borrowed, all voters have agreed on the pages below this one.
    agreed_below: Place,
    /// In a leader: the sample under way, and the digests so far.
    round: Option<(Sample, BTreeMap<NodeId, Answer>)>,
    /// Who was asked for it.
    asked: Vec<NodeId>,
    next_at: Option<Now>,
    leavers: Leavers,
    /// For the next of Raft's messages to each peer.
    outbox: BTreeMap<NodeId, CompareMessage>,
    passes: u64,
    dispute: Option<Dispute>,
    /// Pages that were in dispute, and on which no majority has agreed with this replica since.
    doubt: Option<Dispute>,
    /// Never this replica itself.
    suspects: Suspects,
    /// Its disk was damaged, or it has seen one side of a dispute removed, and no leader has said since that there is no dispute.
    was_damaged: bool,
    /// What a restart would find of the dispute, the suspects and the damage.
    logged: (Option<Dispute>, Suspects, bool),
}

#[derive(Clone, Copy, Debug)]
struct Answer {
    digest: Digest,
    provenance: Provenance,
}

/// What a comparison says of this replica's own state.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Stands,
    /// It differs from a majority's, and must be given up.
    Outvoted,
}

/// An `end` of 0 is after every page.
fn last_before(end: Place) -> Place {
    end.wrapping_sub(1)
}

/// The pages of both, and those between.
fn span(one: Option<Dispute>, other: Option<Dispute>) -> Option<Dispute> {
    let (Some(one), Some(other)) = (one, other) else { return one.or(other) };
    let until = std::cmp::max_by_key(one.until, other.until, |&end| last_before(end));
    Some(Dispute { from: one.from.min(other.from), until })
}

/// What is left of `pages` without those from `from` up to `until`. They shrink only from the front.
fn without(pages: Dispute, from: Place, until: Place) -> Option<Dispute> {
    if from > pages.from {
        return Some(pages);
    }
    (last_before(until) < last_before(pages.until))
        .then_some(Dispute { from: pages.from.max(until), ..pages })
}

impl Comparison {
    pub fn new(
        is_borrowed: bool,
        dispute: Option<Dispute>,
        suspects: Suspects,
        was_damaged: bool,
    ) -> Comparison {
        let logged = (dispute, suspects.clone(), was_damaged);
        Comparison { is_borrowed, dispute, suspects, was_damaged, logged, ..Comparison::default() }
    }

    /// What must outlast a restart or a repair.
    pub fn unsettled(&self) -> (Option<Dispute>, Suspects) {
        (span(self.dispute, self.doubt), self.suspects.clone())
    }

    /// Writes down that a dispute has begun or ended, if one has. Damage is written down even if it knows of none, since it may
    /// restart before it hears of one.
    #[inline]
    pub fn log_dispute(&mut self, group: GroupId, disk: &mut DiskQueue) {
        let (dispute, was_damaged) = (span(self.dispute, self.doubt), self.was_damaged);
        if (self.logged.0, &self.logged.1, self.logged.2) != (dispute, &self.suspects, was_damaged) {
            self.logged = (dispute, self.suspects.clone(), was_damaged);
            disk.log(Record::Dispute { group, dispute, suspects: self.suspects.clone(), was_damaged });
        }
    }

    /// Call when it is elected.
    pub fn dispute_own_doubt(&mut self) {
        self.dispute = span(self.dispute, self.doubt.take());
    }

    /// Call after a base, which leaves no dispute on the disk.
    pub fn restate_dispute(&mut self, group: GroupId, disk: &mut DiskQueue) {
        self.logged = Default::default();
        self.log_dispute(group, disk);
    }

    /// What was said of the former state says nothing of this one.
    pub fn borrow_state(&mut self) {
        self.is_borrowed = true;
        self.agreed_below = 0;
        self.answered = None;
        self.doubt = None;
        self.leavers.forget_findings();
    }

    pub fn is_borrowed(&self) -> bool {
        self.is_borrowed
    }

    pub fn was_damaged(&self) -> bool {
        self.was_damaged
    }

    /// Whether this is the sample under way. Only a replica that has applied the leader's log up to it answers.
    pub fn awaits(&self, sample: Sample) -> bool {
        self.round.as_ref().is_some_and(|(asked, _)| *asked == sample)
    }

    /// Whether the digests that wait to be judged differ.
    pub fn has_differing_digests(&self) -> bool {
        let mut digests = self.round.iter().flat_map(|(_, answers)| answers.values()).map(|it| it.digest);
        digests.next().is_some_and(|first| digests.any(|other| other != first))
    }

    /// Whether this learner is to leave, and must be compared first.
    pub fn holds_back<S>(&self, learner: NodeId, cx: &Host<S>) -> bool {
        self.leavers.awaited(cx).any(|(node, _)| node == learner)
    }

    /// Whether this node's replica is a side of a dispute, or may turn out to be when the sample under way is judged.
    pub fn may_be_a_side(&self, node: NodeId) -> bool {
        let is_owed = self.asked.contains(&node) && !self.has_digest_of(node);
        self.dispute.is_some() || self.has_differing_digests() || is_owed
    }

    fn has_digest_of(&self, node: NodeId) -> bool {
        self.round.as_ref().is_some_and(|(_, digests)| digests.contains_key(&node))
    }

    /// Whether a leaver waits for the next sample, and all who can be expected to answer this one have agreed.
    #[inline]
    pub fn may_hurry<S>(&self, cx: &Host<S>) -> bool {
        let is_owed = |&node: &NodeId| self.leavers.yields_digests(node, cx) && !self.has_digest_of(node);
        self.leavers.awaited(cx).next().is_some()
            && self.dispute.is_none()
            && !self.has_differing_digests()
            && !self.asked.iter().any(is_owed)
    }

    /// Whether a leaver waits for a question that has not left yet.
    pub fn has_urgent_question<S>(&self, cx: &Host<S>) -> bool {
        let is_unsent = |node| matches!(self.outbox.get(&node), Some(CompareMessage::Ask { .. }));
        self.dispute.is_none() && self.leavers.awaited(cx).any(|(node, _)| is_unsent(node))
    }

    pub fn tally(&self) -> Comparisons {
        Comparisons { passes: self.passes, is_disputed: self.dispute.is_some() }
    }

    /// What is to travel with the next of Raft's messages to `node`.
    pub fn take_message(&mut self, node: NodeId, kind: Kind) -> Option<CompareMessage> {
        // However a leader was elected, it serves only once a majority has answered its first append.
        if kind == Kind::Appended
            && let Some(dispute) = span(self.dispute, self.suspects.get(&node).copied())
        {
            return Some(CompareMessage::Disputed(dispute));
        }
        // A follower must know of it before it is offered a copy.
        let dispute = self.dispute.filter(|_| matches!(kind, Kind::Append | Kind::Heartbeat));
        self.outbox.remove(&node).or(dispute.map(CompareMessage::Disputed))
    }

    /// In a leader: judges the last sample and begins the next, if it is time to.
    pub fn advance<M: StateMachine>(
        &mut self,
        core: &Core,
        machine: &M,
        leads: bool,
        cx: &mut Host<M::Shared>,
    ) -> Verdict {
        self.suspects.retain(|&node, _| core.latest_members().all().any(|member| member == node));
        let is_alone = core.members().all().count() < 2;
        if !leads || is_alone {
            self.round = None;
            self.asked.clear();
            self.next_at = None;
            self.leavers.rest(core);
            self.dispute = self.dispute.filter(|_| !is_alone);
            return Verdict::Stands;
        }
        self.leavers.follow_members(core, cx);
        if cx.clock.now < *self.next_at.get_or_insert(cx.clock.now + CHORE_INTERVAL) && !self.may_hurry(cx) {
            return Verdict::Stands;
        }
        self.next_at = Some(cx.clock.now + CHORE_INTERVAL);
        let mut agreed = None;
        let mut upheld = None;
        let mut to_tell = BTreeMap::new();
        if let Some((sample, digests)) = self.round.take() {
            let digest_of = |voter: &NodeId| digests.get(voter).map(|answer| answer.digest);
            let own = digest_of(&cx.me());
            // A copy must not cease to be borrowed behind a leaver's back, or it would help to outvote it.
            let leavers = Vec::from_iter(self.leavers.awaited(cx).map(|(node, _)| node));
            let is_unanimous =
                own.is_some() && core.members().voters.iter().chain(&leavers).all(|it| digest_of(it) == own);
            for (&node, answer) in digests.iter().filter(|_| own.is_some()) {
                self.leavers.note_digest(node, cx.clock.now);
                if own == Some(answer.digest) && sample.at >= core.members().changed_at {
                    self.leavers.note_agreement(node, sample.from, answer.digest.next);
                }
            }
            let votes = core.members().voters.iter().filter(|it| digest_of(it) == own).count();
            if own.is_some() && votes > core.members().voters.len() / 2 {
                let absent = leavers.iter().filter(|it| self.asked.contains(it) && !digests.contains_key(it));
                absent.for_each(|&node| self.leavers.note_miss(node));
            }
            let outvoted = self.judge(core, sample, digests, cx);
            agreed = (is_unanimous && self.dispute.is_none()).then_some(sample);
            if self.dispute.is_none() && votes > core.members().voters.len() / 2 {
                upheld = own.map(|digest| (sample, digest));
            }
            if outvoted.contains(&cx.me()) {
                return Verdict::Outvoted;
            }
            outvoted.iter().for_each(|&node| self.leavers.note_outvoted(node));
            to_tell.extend(outvoted.into_iter().map(|node| (node, CompareMessage::Outvoted(sample))));
        }
        self.was_damaged &= self.dispute.is_some();
        let next = self.leavers.awaited(cx).map(|(_, page)| page).min().unwrap_or(self.from);
        let from = self.dispute.map_or(next, |dispute| dispute.from);
        let sample =
            Sample { at: core.last(), from, disputed_until: self.dispute.map(|dispute| dispute.until) };
        self.round = Some((sample, BTreeMap::new()));
        self.asked = core.members().all().collect();
        for member in core.members().all() {
            // A learner's digest may not have been among those that agreed.
            let agreed = agreed.filter(|_| core.members().voters.contains(&member));
            if member == core.me {
                self.handle_ask(core, machine, member, sample, agreed, &mut cx.disk);
            } else {
                let suspects = self.suspects.clone();
                self.outbox.insert(member, CompareMessage::Ask { sample, agreed, upheld, suspects });
            }
        }
        self.outbox.append(&mut to_tell);
        Verdict::Stands
    }

    /// Returns who is outvoted.
    fn judge<S>(
        &mut self,
        core: &Core,
        sample: Sample,
        digests: BTreeMap<NodeId, Answer>,
        cx: &mut Host<S>,
    ) -> Vec<NodeId> {
        let votes = |digest: &Digest| {
            let answers = core.members().voters.iter().filter_map(|voter| digests.get(voter));
            answers.filter(|other| other.digest == *digest).count()
        };
        let Some(commonest) = digests.values().map(|it| it.digest).max_by_key(votes) else {
            return Vec::new();
        };
        let others: Vec<NodeId> =
            digests.iter().filter(|(_, it)| it.digest != commonest).map(|(&node, _)| node).collect();
        // Borrowed states may all come from one replica, which need not be among these.
        let origins = |agrees: bool| {
            let side = digests.values().filter(|it| (it.digest == commonest) == agrees);
            side.filter(|it| it.provenance == Provenance::Own).count().max(1)
        };
        // The replica that differed may only be absent, or have been mended from the other side.
        let lacks_a_side = core.members().all().any(|member| !digests.contains_key(&member))
            || digests.values().any(|it| it.provenance == Provenance::MendedInDispute);
        let is_contested = !others.is_empty() || (self.dispute.is_some() && lacks_a_side);
        let has_majority = votes(&commonest) > core.members().voters.len() / 2
            && (!is_contested || origins(true) > origins(false));
        if !others.is_empty() {
            cx.health.has_met_contradiction = true;
            if has_majority || self.dispute.is_none() {
                tracing::error!(group = %core.group, index = sample.at.index, sample.from, ?digests, "{DIFFERENCE}");
            }
            // Replicas that differ in which pages they have end the sample at different places.
            let ends = digests.values().map(|it| it.digest.next);
            let until = ends.max_by_key(|&end| last_before(end)).unwrap_or(0);
            self.dispute.get_or_insert(Dispute { from: sample.from, until });
            // A removal that is logged cannot be called back, and loses a side as damage does.
            self.was_damaged |=
                digests.keys().any(|&node| core.latest_members().all().all(|member| member != node));
        }
        if !has_majority {
            return Vec::new();
        }
        let disputed = self.dispute.take();
        for member in core.members().all().filter(|&member| member != core.me) {
            if digests.get(&member).is_some_and(|it| it.digest == commonest) {
                self.acquit(member, sample.from, commonest.next);
            } else if let Some(pages) = disputed
                && (sample.disputed_until.is_some() || others.contains(&member))
            {
                self.suspect(member, pages);
            }
        }
        self.passes += u64::from(commonest.next == 0);
        // A suspect that answers is asked about its pages next, in case the word is lost or was never sent.
        let suspected = digests.keys().find_map(|member| self.suspects.get(member));
        self.from = suspected.map_or(commonest.next, |pages| pages.from);
        others
    }

    fn suspect(&mut self, node: NodeId, pages: Dispute) {
        let pages = span(self.suspects.remove(&node), Some(pages));
        self.suspects.extend(pages.map(|pages| (node, pages)));
    }

    fn acquit(&mut self, node: NodeId, from: Place, until: Place) {
        let rest = self.suspects.remove(&node).and_then(|pages| without(pages, from, until));
        self.suspects.extend(rest.map(|pages| (node, pages)));
    }

    pub fn handle_message<M: StateMachine>(
        &mut self,
        core: &Core,
        machine: &M,
        from: NodeId,
        message: CompareMessage,
        disk: &mut DiskQueue,
    ) -> Verdict {
        match message {
            CompareMessage::Ask { sample, agreed, upheld, suspects } => {
                if core.raft.leader() == Some(from) {
                    let moves_on = |last: Sample| last.at.term == sample.at.term && last.from != sample.from;
                    if self.answered.is_some_and(|(last, _)| moves_on(last)) {
                        self.leavers.forget_misses();
                    }
                    self.doubt = span(self.dispute, self.doubt);
                    if let Some((sample, digest)) = upheld.filter(|_| upheld == self.answered) {
                        self.doubt = self.doubt.and_then(|pages| without(pages, sample.from, digest.next));
                        for &voter in core.members().voters.iter().filter(|_| agreed == Some(sample)) {
                            self.acquit(voter, sample.from, digest.next);
                        }
                    }
                    // The dispute's end will tell.
                    if let Some(until) = sample.disputed_until {
                        self.acquit(from, sample.from, until);
                    }
                    for (node, pages) in suspects.into_iter().filter(|&(node, _)| node != core.me) {
                        self.suspect(node, pages);
                    }
                    self.dispute = sample.disputed_until.map(|until| Dispute { from: sample.from, until });
                    self.was_damaged &= self.dispute.is_some();
                    self.from = sample.from;
                }
                self.handle_ask(core, machine, from, sample, agreed, disk)
            }
            // Once it compares, it knows better than a follower that may have missed the dispute's end.
            CompareMessage::Disputed(_) if self.round.is_some() => {}
            CompareMessage::Disputed(dispute) => self.dispute = span(self.dispute, Some(dispute)),
            CompareMessage::Answer { sample, digest, provenance, .. } => {
                self.note_answer(from, sample, Answer { digest, provenance })
            }
            CompareMessage::Outvoted(sample) if self.answered.is_some_and(|(it, _)| it == sample) => {
                return Verdict::Outvoted;
            }
            CompareMessage::Outvoted(_) => {}
        }
        Verdict::Stands
    }

    fn handle_ask<M: StateMachine>(
        &mut self,
        core: &Core,
        machine: &M,
        leader: NodeId,
        sample: Sample,
        agreed: Option<Sample>,
        disk: &mut DiskQueue,
    ) {
        if !core.is_confirmed() {
            return;
        }
        if let Some(agreed) = agreed {
            self.note_agreement(core, agreed, disk);
        }
        self.from = sample.from;
        self.owed = Some((sample, leader));
        self.make_digest_if_due(core, machine);
    }

    fn note_answer(&mut self, from: NodeId, sample: Sample, answer: Answer) {
        if let Some((_, digests)) = self.round.as_mut().filter(|(asked, _)| *asked == sample) {
            digests.insert(from, answer);
        }
    }

    fn note_agreement(&mut self, core: &Core, agreed: Sample, disk: &mut DiskQueue) {
        let Comparison { answered, is_borrowed, agreed_below, .. } = self;
        let Some((_, digest)) = answered.filter(|(sample, _)| *sample == agreed) else { return };
        if !*is_borrowed || agreed.from > *agreed_below {
            return;
        }
        *agreed_below = digest.next.max(*agreed_below);
        if digest.next == 0 {
            *is_borrowed = false;
            disk.log(Record::Origin { group: core.group, is_borrowed: false });
        }
    }

    /// Called after each entry that is applied.
    #[inline]
    pub fn make_digest_if_due<M: StateMachine>(&mut self, core: &Core, machine: &M) {
        let applied = core.applied();
        if let Some((sample, leader)) = self.owed.take_if(|(sample, _)| sample.at.index <= applied)
            && core.log().position(applied) == Some(sample.at)
        {
            let digest = machine.digest(sample.from, sample.disputed_until);
            self.answered = Some((sample, digest));
            let provenance = if self.was_damaged && sample.disputed_until.is_some() {
                Provenance::MendedInDispute
            } else if self.is_borrowed {
                Provenance::Borrowed
            } else {
                Provenance::Own
            };
            if leader == core.me {
                self.note_answer(leader, sample, Answer { digest, provenance });
            } else {
                let early_decisions =
                    sample.disputed_until.map_or_else(Vec::new, |_| machine.early_decisions());
                self.outbox
                    .insert(leader, CompareMessage::Answer { sample, digest, provenance, early_decisions });
            }
        }
    }
}
