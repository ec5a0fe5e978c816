//! Anti-entropy: comparing the replicas' contents, a few pages at a time.
//!
//! Checksums find what a disk has changed. They miss what was wrong before it was written, through bad memory or a bug. So
//! the leader names an entry that is not committed yet, or the last one, and each member makes a digest of the same pages at the moment
//! when it has applied that entry. Nothing is logged for it, no packet is sent for it, and applying an entry costs one comparison more.
//! Any two digests that differ [halt](super::halt) the group.
//!
//! A replica that leaves a home may be the only one that is right, and its heir a copy of a wrong one. So it is removed only after a
//! [last pass](LastPass), whose samples follow each other without a pause. Pages that leave for another group wait for [a pass](Export) too.

use std::collections::BTreeMap;
use std::ops::Range;
use std::task::Poll;

use holdfast_wire::comparison::{Digest, Divergence, Sample};
use holdfast_wire::ids::{NodeId, Position};
use holdfast_wire::message::CompareMessage;
use holdfast_wire::space::Place;
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;

use super::core::Core;
use crate::host::Host;
use crate::machine::StateMachine;

#[derive(Default)]
pub(super) struct Comparison {
    /// Where the leader's walk stands. Followers keep it too, so that a new leader goes on from there.
    from: Place,
    /// The digest that is to be made, and for whom.
    owed: Option<(Sample, NodeId)>,
    /// The one that waits for cold pages.
    late: Option<(Sample, NodeId)>,
    /// The last one that was made.
    made: Option<(Sample, Digest)>,
    /// For the next of Raft's messages to each peer.
    outbox: BTreeMap<NodeId, CompareMessage>,
    /// In a leader: the sample under way.
    round: Option<Round>,
    /// In a leader: when the next one begins at the latest.
    next_at: Option<Now>,
    /// A replica that loses the lead keeps it, so that a move ends however often the lead changes.
    last_pass: Option<LastPass>,
    export: Option<Export>,
    passes: u64,
}

struct Round {
    sample: Sample,
    digests: BTreeMap<NodeId, Digest>,
    /// Those are not all equal.
    has_diverged: bool,
    /// See [`witnesses_needed`].
    needed: usize,
    /// Those that answered the sample before. A last pass waits for them too, so that it does not outrun a slow leaver.
    expected: Vec<NodeId>,
    is_for_export: bool,
}

/// The pass over pages that the leader has sent to another group from its own state. A quorum must agree on them, since all of this
/// group's copies are about to be dropped.
struct Export {
    number: u64,
    /// What is still to be compared.
    rest: Range<Place>,
}

/// The pass that a home's leavers wait for. It begins anew with each change of members, since a fresh copy may have come with that.
#[derive(Clone, Copy, PartialEq, Eq)]
struct LastPass {
    changed_at: Position,
    /// The first page on which too few have agreed so far. None once the pass has ended.
    next: Option<Place>,
}

/// How many members must agree on a page before a leaver goes. Three include two that are not the leaver's heir, and one wrong
/// replica cannot be both. A pair has no two such without its leavers, so there all must agree.
fn witnesses_needed<S>(core: &Core, answered: &[NodeId], cx: &Host<S>) -> usize {
    // It would never reach the entry that is compared.
    let is_full_leaver = |node| {
        core.members().learners.contains(&node)
            && !cx.wanted(core.group).contains(&node)
            && core.peers.get(node).is_some_and(|it| it.disk_low)
            && !answered.contains(&node)
    };
    let members =
        core.members().all().filter(|&node| !cx.view.is_given_up(node) && !is_full_leaver(node)).count();
    if cx.wanted(core.group).len() < 3 { members } else { members.min(3) }
}

/// In a leader.
impl Comparison {
    /// How often it has come to the last page.
    pub fn passes(&self) -> u64 {
        self.passes
    }

    /// Whether the learners that the root does not want may go.
    pub fn allows_removal(&self, core: &Core) -> bool {
        let ended = LastPass { changed_at: core.members().changed_at, next: None };
        core.policy.is_kept_after_leaving || self.last_pass == Some(ended)
    }

    /// The number of the machine's export, once a quorum has agreed on all of it.
    pub fn compared_export(&self) -> Option<u64> {
        self.export.as_ref().filter(|it| it.rest.is_empty()).map(|it| it.number)
    }

    /// Ends the sample under way, if its digests differ.
    #[inline]
    pub fn take_divergence(&mut self) -> Option<Divergence> {
        let Round { sample, digests, .. } = self.round.take_if(|round| round.has_diverged)?;
        Some(Divergence { sample, digests })
    }

    /// Whether a leaver or an export waits for the next sample, and this one has all the answers that it can expect.
    #[inline]
    pub fn may_hurry(&self, core: &Core) -> bool {
        if self.page_that_export_awaits().is_some() {
            let is_open = |it: &Round| {
                it.is_for_export && !core.members().has_quorum(|voter| it.digests.contains_key(&voter))
            };
            return !self.round.as_ref().is_some_and(is_open);
        }
        let is_answered = |Round { digests, needed, expected, .. }: &Round| {
            digests.len() >= *needed && expected.iter().all(|node| digests.contains_key(node))
        };
        self.page_that_leavers_await().is_some() && self.round.as_ref().is_some_and(is_answered)
    }

    /// Whether some member has yet to answer the sample under way.
    pub fn awaits_answers(&self, core: &Core) -> bool {
        self.round.as_ref().is_some_and(|round| round.digests.len() < core.members().all().count())
    }

    fn page_that_export_awaits(&self) -> Option<Place> {
        self.export.as_ref()?.rest.clone().next()
    }

    /// Takes what [`StateMachine::export`] says.
    #[inline]
    pub fn follow_export(&mut self, core: &Core, export: Option<(u64, Range<Place>)>) {
        if self.export.as_ref().map(|it| it.number) != export.as_ref().map(|it| it.0) {
            self.export = export.map(|(number, rest)| Export { number, rest });
            self.round.take_if(|it| it.is_for_export && self.export.is_some());
        }
        if let Some(export) = self.export.as_mut().filter(|_| core.members().voters == [core.me]) {
            export.rest = 0..0;
        }
    }

    fn page_that_leavers_await(&self) -> Option<Place> {
        self.last_pass?.next
    }

    /// Ends the sample under way and begins the next, if it is time to. There must be no [divergence](Self::take_divergence).
    pub fn advance<M: StateMachine>(
        &mut self,
        core: &mut Core,
        machine: &M,
        leads: bool,
        cx: &Host<M::Shared>,
    ) {
        if !leads || core.members().all().count() < 2 {
            self.round = None;
            self.next_at = None;
            return;
        }
        self.follow_members(core, cx);
        if cx.clock.now < *self.next_at.get_or_insert(cx.clock.now + CHORE_INTERVAL) && !self.may_hurry(core)
        {
            return;
        }
        self.next_at = Some(cx.clock.now + CHORE_INTERVAL);
        let expected: Vec<NodeId> = match self.round.take() {
            Some(round) => {
                self.note_agreement(core, &round);
                round.digests.into_keys().collect()
            }
            None => core.members().all().collect(),
        };
        let awaited = self.page_that_export_awaits().or(self.page_that_leavers_await());
        let walked_to = self.from;
        // An export need not wait for a flush. No follower has heard of a later commit.
        let committed =
            self.page_that_export_awaits().and_then(|_| core.log().position(core.raft.committed()));
        let sample = Sample { at: committed.unwrap_or(core.last()), from: awaited.unwrap_or(walked_to) };
        self.round = Some(Round {
            sample,
            digests: BTreeMap::new(),
            has_diverged: false,
            needed: witnesses_needed(core, &expected, cx),
            expected,
            is_for_export: self.page_that_export_awaits().is_some(),
        });
        let others = core.members().all().filter(|&node| node != core.me);
        self.outbox = others.map(|node| (node, CompareMessage::Ask(sample))).collect();
        self.handle_message(core, machine, core.me, CompareMessage::Ask(sample));
        if self.page_that_export_awaits().is_some() {
            self.from = walked_to;
        }
        if awaited.is_some() {
            core.raft.send_heartbeats();
        }
    }

    fn follow_members<S>(&mut self, core: &Core, cx: &Host<S>) {
        let changed_at = core.members().changed_at;
        let has_leaver = core.members().learners.iter().any(|node| !cx.wanted(core.group).contains(node));
        if !has_leaver || core.policy.is_kept_after_leaving {
            self.last_pass = None;
        } else if self.last_pass.is_none_or(|pass| pass.changed_at != changed_at) {
            self.last_pass = Some(LastPass { changed_at, next: Some(0) });
        }
    }

    fn note_agreement(&mut self, core: &Core, round: &Round) {
        let Round { sample, digests, has_diverged, needed, .. } = round;
        let Some(&digest) = digests.values().next() else { return };
        assert!(!has_diverged, "a group whose replicas differ has halted");
        if !core.members().has_quorum(|voter| digests.contains_key(&voter)) {
            return;
        }
        if round.is_for_export {
            if let Some(Export { rest, .. }) = &mut self.export {
                rest.start = if digest.next == 0 { rest.end } else { digest.next };
            }
            return;
        }
        self.from = digest.next;
        self.passes += u64::from(digest.next == 0);
        if let Some(pass) = &mut self.last_pass
            && pass.next == Some(sample.from)
            && sample.at >= pass.changed_at
            && digests.len() >= *needed
        {
            pass.next = (digest.next != 0).then_some(digest.next);
        }
    }
}

/// In every member.
impl Comparison {
    /// What is to travel with the next of Raft's messages to `node`.
    pub fn take_message(&mut self, node: NodeId) -> Option<CompareMessage> {
        self.outbox.remove(&node)
    }

    pub fn handle_message<M: StateMachine>(
        &mut self,
        core: &Core,
        machine: &M,
        from: NodeId,
        message: CompareMessage,
    ) {
        match message {
            CompareMessage::Ask(sample) if core.is_confirmed() => {
                self.from = sample.from;
                self.owe_digest(core, machine, sample, from);
            }
            CompareMessage::Ask(_) => {}
            CompareMessage::Answer { sample, digest } => self.note_answer(from, sample, digest),
        }
    }

    /// Makes the digest for `asker` now, or once the sample's entry is applied. It makes none if it has applied a later one.
    pub fn owe_digest<M: StateMachine>(&mut self, core: &Core, machine: &M, sample: Sample, asker: NodeId) {
        self.owed = Some((sample, asker));
        self.make_digest_if_due(core, machine);
    }

    /// This replica's own, if that sample is the last that it has made one of.
    pub fn digest_of(&self, sample: Sample) -> Option<Digest> {
        self.made.filter(|&(made_of, _)| made_of == sample).map(|(_, digest)| digest)
    }

    fn note_answer(&mut self, from: NodeId, sample: Sample, digest: Digest) {
        if let Some(round) = self.round.as_mut().filter(|round| round.sample == sample) {
            round.has_diverged |= round.digests.values().any(|&other| other != digest);
            round.digests.insert(from, digest);
        }
    }

    /// Called after each entry that is applied.
    #[inline]
    pub fn make_digest_if_due<M: StateMachine>(&mut self, core: &Core, machine: &M) {
        let applied = core.applied();
        if let Some((sample, asker)) = self.owed.take_if(|(sample, _)| sample.at.index <= applied)
            && core.log().position(applied) == Some(sample.at)
        {
            self.late = None;
            match machine.digest(sample.from) {
                Some(digest) => self.answer(core, sample, asker, digest),
                None => self.late = Some((sample, asker)),
            }
        }
    }

    /// Called in each round.
    #[inline]
    pub fn take_late_digest<M: StateMachine>(&mut self, core: &Core, machine: &mut M) {
        if let Some((sample, asker)) = self.late
            && let Poll::Ready(digest) = machine.take_late_digest()
        {
            self.late = None;
            if let Some(digest) = digest {
                self.answer(core, sample, asker, digest);
            }
        }
    }

    fn answer(&mut self, core: &Core, sample: Sample, asker: NodeId, digest: Digest) {
        self.made = Some((sample, digest));
        if asker == core.me {
            self.note_answer(asker, sample, digest);
        } else {
            self.outbox.insert(asker, CompareMessage::Answer { sample, digest });
        }
    }
}
