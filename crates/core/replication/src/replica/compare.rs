//! Comparing the replicas' contents, a few pages at a time.
//!
//! Checksums find what a disk has changed. They miss what was wrong before it was written, through bad memory or a bug. So
//! the leader names an entry that is not committed yet, or the last one, and each voter makes a digest of the same pages at the moment
//! when it has applied that entry. Nothing is logged for it, no packet is sent for it, and applying an entry costs one comparison more.
//!
//! A replica that a majority outvotes gives its state up and is copied afresh. If there is no majority, nobody can tell who is
//! right: nothing is touched, and the operator is told.
//!
//! A state that was copied or mended from a peer shares that peer's mistakes, so it is *borrowed* and is no second witness. It stops being
//! so once all voters have agreed on each of its pages, since no replica then knows better.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::disk::Record;
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::{CompareMessage, Digest, Sample};
use holdfast_wire::space::PageNo;
use holdfast_wire::status::Comparisons;
use holdfast_wire::time::Now;

use super::Replica;
use crate::host::Host;
use crate::machine::StateMachine;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// What a node logs when replicas differ, for fault tests to look for.
pub const DIFFERENCE: &str = "the replicas' contents differ";

#[derive(Default)]
pub(super) struct Comparison {
    /// Where the leader's walk stands. Followers keep it too, so that a new leader goes on from there.
    from: PageNo,
    /// The digest that is to be made, and for whom.
    owed: Option<(Sample, NodeId)>,
    answered: Option<(Sample, Digest)>,
    pub is_borrowed: bool,
    /// Since it was borrowed, all voters have agreed on the pages below this one.
    agreed_below: PageNo,
    /// In a leader: the sample under way, and the digests so far.
    round: Option<(Sample, BTreeMap<NodeId, Witness>)>,
    next_at: Option<Now>,
    /// For the next of Raft's messages to each peer.
    pub outbox: BTreeMap<NodeId, CompareMessage>,
    pub tally: Comparisons,
}

#[derive(Clone, Copy, Debug)]
struct Witness {
    digest: Digest,
    is_borrowed: bool,
}

impl Comparison {
    pub fn new(is_borrowed: bool) -> Comparison {
        Comparison { is_borrowed, ..Comparison::default() }
    }

    /// What was said of the former state says nothing of this one.
    pub fn borrow_state(&mut self) {
        self.is_borrowed = true;
        self.agreed_below = 0;
        self.answered = None;
    }
}

impl<M: StateMachine> Replica<M> {
    pub(super) fn advance_comparison(&mut self, cx: &mut Host<M::Shared>) {
        if self.leading.is_none() || self.members.voters.len() < 2 {
            self.comparison.round = None;
            self.comparison.next_at = None;
            self.comparison.tally.is_disputed = false;
            return;
        }
        if cx.clock.now < *self.comparison.next_at.get_or_insert(cx.clock.now + SAMPLE_EVERY) {
            return;
        }
        self.comparison.next_at = Some(cx.clock.now + SAMPLE_EVERY);
        let mut agreed = None;
        if let Some((sample, digests)) = self.comparison.round.take() {
            let digest_of = |voter: &NodeId| digests.get(voter).map(|witness| witness.digest);
            let own = digest_of(&cx.me());
            let is_unanimous = own.is_some() && self.members.voters.iter().all(|it| digest_of(it) == own);
            agreed = is_unanimous.then_some(sample);
            let outvoted = self.judge(sample, digests, cx);
            if outvoted.contains(&cx.me()) {
                return self.give_up_state(cx);
            }
            if !outvoted.is_empty() {
                // The next sample has the same pages, in case the word is lost.
                self.comparison.from = sample.from;
                return outvoted
                    .into_iter()
                    .for_each(|node| self.tell(node, CompareMessage::Outvoted(sample), cx));
            }
        }
        let sample = Sample { at: self.last(), from: self.comparison.from };
        self.comparison.round = Some((sample, BTreeMap::new()));
        for voter in self.members.voters.clone() {
            self.tell(voter, CompareMessage::Ask { sample, agreed }, cx);
        }
    }

    /// Returns who is outvoted.
    fn judge(
        &mut self,
        sample: Sample,
        mut digests: BTreeMap<NodeId, Witness>,
        cx: &mut Host<M::Shared>,
    ) -> Vec<NodeId> {
        digests.retain(|node, _| self.members.voters.contains(node));
        let votes = |digest: &Digest| digests.values().filter(|other| other.digest == *digest).count();
        let Some(commonest) = digests.values().map(|it| it.digest).max_by_key(votes) else {
            return Vec::new();
        };
        let others: Vec<NodeId> =
            digests.iter().filter(|(_, it)| it.digest != commonest).map(|(&node, _)| node).collect();
        // Borrowed states may all come from one replica, which need not be among these.
        let origins = |agrees: bool| {
            let side = digests.values().filter(|it| (it.digest == commonest) == agrees);
            side.filter(|it| !it.is_borrowed).count().max(1)
        };
        let has_majority = votes(&commonest) > self.members.voters.len() / 2
            && (others.is_empty() || origins(true) > origins(false));
        let Comparison { from, tally, .. } = &mut self.comparison;
        if !others.is_empty() {
            cx.health.has_met_contradiction = true;
            if has_majority || !tally.is_disputed {
                tracing::error!(group = %self.group, index = sample.at.index, sample.from, ?digests, "{DIFFERENCE}");
            }
            tally.is_disputed = !has_majority;
        }
        if !has_majority {
            return Vec::new();
        }
        tally.is_disputed = false;
        tally.passes += u64::from(commonest.next == 0);
        *from = commonest.next;
        others
    }

    fn tell(&mut self, node: NodeId, message: CompareMessage, cx: &mut Host<M::Shared>) {
        if node == cx.me() {
            self.handle_comparison(node, message, cx);
        } else {
            self.comparison.outbox.insert(node, message);
        }
    }

    pub(super) fn handle_comparison(
        &mut self,
        from: NodeId,
        message: CompareMessage,
        cx: &mut Host<M::Shared>,
    ) {
        match message {
            CompareMessage::Ask { sample, agreed } if self.is_confirmed() => {
                agreed.into_iter().for_each(|agreed| self.note_agreement(agreed, cx));
                self.comparison.from = sample.from;
                self.comparison.owed = Some((sample, from));
                self.make_digest_if_due(cx);
            }
            CompareMessage::Ask { .. } => {}
            CompareMessage::Answer { sample, digest, is_borrowed } => {
                if let Some((_, digests)) =
                    self.comparison.round.as_mut().filter(|(asked, _)| *asked == sample)
                {
                    digests.insert(from, Witness { digest, is_borrowed });
                }
            }
            CompareMessage::Outvoted(sample)
                if self.comparison.answered.is_some_and(|(it, _)| it == sample) =>
            {
                self.give_up_state(cx)
            }
            CompareMessage::Outvoted(_) => {}
        }
    }

    fn note_agreement(&mut self, agreed: Sample, cx: &mut Host<M::Shared>) {
        let Comparison { answered, is_borrowed, agreed_below, .. } = &mut self.comparison;
        let Some((_, digest)) = answered.filter(|(sample, _)| *sample == agreed) else { return };
        if !*is_borrowed || agreed.from > *agreed_below {
            return;
        }
        *agreed_below = digest.next.max(*agreed_below);
        if digest.next == 0 {
            *is_borrowed = false;
            cx.disk.log(Record::Origin { group: self.group, is_borrowed: false });
        }
    }

    /// Called after each entry that is applied.
    #[inline]
    pub(super) fn make_digest_if_due(&mut self, cx: &mut Host<M::Shared>) {
        let applied = self.applied();
        if let Some((sample, leader)) = self.comparison.owed.take_if(|(sample, _)| sample.at.index <= applied)
            && self.log().position(applied) == Some(sample.at)
        {
            let digest = self.machine.digest(sample.from);
            self.comparison.answered = Some((sample, digest));
            let is_borrowed = self.comparison.is_borrowed;
            self.tell(leader, CompareMessage::Answer { sample, digest, is_borrowed }, cx);
        }
    }
}
