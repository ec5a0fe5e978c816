//! Whose votes count: only those of the incarnations that the log admits.
//!
//! A replica that starts cannot tell whether its disk is old, or whether the one before it still runs elsewhere. So it is
//! a stranger until the log says otherwise. Raft then only ever hears from voters that have forgotten nothing.
//!
//! An admission is an entry like any change of members, but it takes effect in two halves. Whoever has the entry in its
//! log stops counting the former incarnation at once. The new one counts only when the entry is committed, so the others
//! have committed it by themselves. A candidate that would still count the former one lacks that entry, and cannot win.

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::{Entry, Members};
use holdfast_wire::identity::{Admission, Incarnation};
use holdfast_wire::ids::{NodeId, Position};

use super::{PeerState, Replica, membership};
use crate::host::Host;
use crate::machine::StateMachine;

impl<M: StateMachine> Replica<M> {
    /// The members by the last change in the log, committed or not.
    pub(super) fn latest_members(&self) -> &Members {
        self.pending_members.as_ref().map_or(&self.members, |(_, members)| members)
    }

    /// To be called for each entry that is put into the log.
    pub(super) fn note_entry(&mut self, entry: &Entry) {
        let overwrites = self.pending_members.as_ref().is_some_and(|(index, _)| entry.at.index <= *index);
        if entry.reconfigures {
            self.pending_members = Some((entry.at.index, membership::decode(&entry.data)));
        } else if overwrites {
            self.pending_members = self.unapplied_members().last();
        }
    }

    /// The changes of members that are in the log and not applied, with their indexes.
    pub(super) fn unapplied_members(&self) -> impl Iterator<Item = (u64, Members)> {
        let changes = self.log().after(self.applied()).filter(|entry| entry.reconfigures);
        changes.map(|entry| (entry.at.index, membership::decode(&entry.data)))
    }

    /// The entry that admits this incarnation, if the log has it, flushed or not.
    pub(super) fn own_entry(&self, cx: &Host<M::Shared>) -> Option<Position> {
        let admission = self.latest_members().admission_of(cx.me())?;
        (admission.incarnation == self.incarnation).then_some(admission.at)
    }

    /// Whether this replica has caught up since it started, and so may vote.
    pub fn is_confirmed(&self) -> bool {
        self.admitted_at.is_some()
    }

    pub fn admitted_at(&self) -> Option<Position> {
        self.admitted_at
    }

    pub(super) fn notice_own_admission(&mut self, cx: &Host<M::Shared>) {
        if let Some(at) = self.own_entry(cx)
            && self.admitted_at != Some(at)
            && at.index <= self.raft.flushed()
            && self.flushed_batch >= self.base_batch
            && !self.needs_base
        {
            tracing::info!(group = %self.group, index = at.index, "caught up");
            self.admitted_at = Some(at);
            self.begin_standing(cx);
        }
    }

    /// Whether what `node` last sent came from the incarnation that this log admits, and that knows it.
    pub(super) fn counts(&self, node: NodeId) -> bool {
        let said = self.peers.get(&node).and_then(|peer| peer.admitted_at);
        let logged = self.latest_members().admission_of(node).map(|admission| admission.at);
        said.is_some() && (said == logged || planted(Bug::FormerIncarnationCounts))
    }

    /// The incarnation of `node` that this replica, as a leader, may send its log to and count on.
    pub(super) fn follower(&self, node: NodeId) -> Option<Incarnation> {
        let Admission { incarnation, at, .. } = *self.latest_members().admission_of(node)?;
        let has_taken_effect = at.index <= self.raft.committed()
            || self.recovery.won_at == Some(at)
            || self.counts(node)
            || planted(Bug::NewcomerAdmitsItself);
        has_taken_effect.then_some(incarnation)
    }

    /// Each voter, with the entry by which its word counts.
    pub(super) fn admitted_voters(&self) -> impl Iterator<Item = (NodeId, Option<Position>)> {
        let at = |voter| self.latest_members().admission_of(voter).map(|admission| admission.at);
        self.members.voters.iter().map(move |&voter| (voter, at(voter)))
    }

    /// From a leader: admits one member that has restarted, if no other change is under way.
    pub(super) fn admit_a_newcomer(&mut self, cx: &mut Host<M::Shared>) {
        // A leader that serves has a view as new as its predecessors', so it does not bring back a process that they replaced.
        if self.serving().is_none() || !self.may_change_members() {
            return;
        }
        let me = cx.me();
        let mut newcomers = self.members.all().filter(|&node| node != me).filter_map(|node| {
            let heard = self.peers.get(&node)?.incarnation;
            let known = self.members.admission_of(node).map(|admission| admission.incarnation);
            let is_new = known.is_none_or(|it| it.process != heard.process || it.serial < heard.serial);
            (is_new && heard.is_a_replica()).then_some((node, heard))
        });
        let Some((node, incarnation)) = newcomers.find(|&(node, heard)| {
            let is_registered = cx.view.processes.get(&node).is_some_and(|it| it.process == heard.process);
            cx.awaiting_view |= !is_registered;
            is_registered
        }) else {
            return;
        };
        drop(newcomers);
        tracing::debug!(group = %self.group, node, "admitting a new incarnation");
        let mut members = self.members.clone();
        members.admit(Admission { node, incarnation, at: self.next_position() });
        self.forget_follower(node);
        self.append_members(members, cx);
    }

    /// What the former incarnation acknowledged says nothing of the next.
    fn forget_follower(&mut self, node: NodeId) {
        self.raft.forget_follower(node);
        self.close_outbound(node);
        if let Some(peer) = self.peers.get_mut(&node) {
            *peer = PeerState { batch: peer.batch, ..PeerState::of(peer.incarnation) };
        }
    }

    /// From a leader that has just applied an entry: those whom it admits need not wait for the next heartbeat.
    pub(super) fn welcome_newcomers(&mut self, at: Position) {
        for admission in self.members.admitted.iter().filter(|admission| admission.at == at) {
            self.raft.resume_follower(admission.node);
        }
    }
}
