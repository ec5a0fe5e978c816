//! What the node and the operator ask of a replica.

use bytes::Bytes;
use holdfast_wire::disk::Members;
use holdfast_wire::identity::Admission;
use holdfast_wire::ids::{NodeId, Position, Term};
use holdfast_wire::room::RoomNote;
use holdfast_wire::status::{ReplicaStatus, Setback, Standing};
use holdfast_wire::view::GroupView;
use holdfast_wire::view::forcing::Survivor;

use super::{Mode, Replica, recovery};
use crate::host::Host;
use crate::machine::StateMachine;

impl<M: StateMachine> Replica<M> {
    /// The highest term that it has seen.
    pub fn term(&self) -> Term {
        self.core.term()
    }

    /// As of the last applied entry.
    pub fn members(&self) -> &Members {
        self.core.members()
    }

    /// Whether the view shows that this replica has left the group. A forced root may know only of members from before it came.
    /// A halted replica never leaves, since it may be the only one that is right.
    pub fn has_left(&self, group: &GroupView, me: NodeId) -> bool {
        let own = self.repair.draft_members(&self.core).unwrap_or(self.core.members());
        group.hosts().all(|host| host != me)
            && group.changed_at >= own.changed_at
            && !group.is_unconfirmed()
            && self.halt.is_none()
            // It may not know its last members yet.
            && !self.is_replaying()
    }

    /// The term in which the machine leads, if it does.
    pub fn leading(&self) -> Option<Term> {
        self.leading
    }

    /// The term in which this replica answers requests, if it does.
    pub fn serving(&self) -> Option<Term> {
        self.leading.filter(|_| self.machine.is_serving())
    }

    /// The data of the entries that it has logged and not applied.
    pub fn unapplied_bytes(&self) -> u64 {
        self.core.log().after(self.core.applied()).map(|entry| entry.data.len() as u64).sum()
    }

    /// The commands that it has logged and not applied, committed or not.
    pub fn unapplied_commands(&self) -> Vec<Bytes> {
        self.core.unapplied_commands()
    }

    /// The pages that a repair holds beside the machine's.
    pub fn salvaged_pages(&self) -> u64 {
        self.repair.salvaged_pages()
    }

    /// Whom it takes for the leader.
    pub fn leader_hint(&self) -> Option<NodeId> {
        self.core.raft.leader()
    }

    /// Whether this replica has caught up since it started, and so may vote.
    pub fn is_confirmed(&self) -> bool {
        self.core.is_confirmed()
    }

    /// Whether its group is serving, and counts on it while another member catches up.
    pub fn covers_for_a_newcomer(&self, cx: &Host<M::Shared>) -> bool {
        let is_catching_up = |&Admission { node, incarnation, at }: &Admission| {
            let has_restarted =
                cx.view.processes.get(&node).is_some_and(|it| it.process != incarnation.process);
            let peer = self.core.peers.get(node);
            let heard_at = cx.estimates.heard_at(node).max(peer.map(|it| it.heard_at));
            node != cx.me()
                && (has_restarted || at.index > self.all_hold && !self.core.counts(node))
                // One that is dead, or has no room, would be waited for in vain.
                && heard_at.is_some_and(|at| cx.clock.now < at + cx.timers.give_up)
                && peer.is_none_or(|it| it.room != RoomNote::Unhoused)
        };
        self.is_confirmed()
            && self.election.has_live_leader(&self.core, cx)
            && self.core.latest_members().admitted.iter().any(is_catching_up)
    }

    /// The flushed entry that admits this incarnation.
    pub fn admitted_at(&self) -> Option<Position> {
        self.core.admission.admitted_at()
    }

    /// The operator forced a group on without what this replica has, so its state belongs to another history.
    pub fn is_obsolete(&self) -> bool {
        self.lineage.is_obsolete()
    }

    /// Whether its files are damaged, and no good copy is durable yet.
    pub fn is_damaged(&self) -> bool {
        self.repair.is_damaged(&self.durability)
    }

    /// Whether it is damaged, and no repair is in sight.
    pub fn is_stranded(&self) -> bool {
        self.repair.is_searching() && !self.has_gone_on()
    }

    /// Whether this is still the replica that the operator was shown, and as leaderless as it was then.
    pub fn is_as_shown(&self, survivor: &Survivor, cx: &Host<M::Shared>) -> bool {
        if survivor.node != cx.me()
            || survivor.process != cx.identity.process
            || self.election.has_live_leader(&self.core, cx)
        {
            return false;
        }
        let status = self.status(cx);
        survivor.term == status.term && survivor.last == status.last
    }

    /// From a leader: the members that could not take over from it.
    pub fn behind(&self, cx: &Host<M::Shared>) -> Vec<NodeId> {
        let voters = self
            .core
            .members()
            .voters
            .iter()
            .filter(|&&node| node != cx.me() && !self.election.is_ready(&self.core, node, cx));
        voters.chain(&self.core.members().learners).copied().collect()
    }

    /// From a leader: the members that it cannot bring up to date. They are silent, or have no room.
    pub fn stalled(&self, cx: &Host<M::Shared>) -> Vec<NodeId> {
        let members = self.core.members();
        let is_unhoused =
            |node| self.core.peers.get(node).is_some_and(|peer| peer.room == RoomNote::Unhoused);
        let is_stalled = |&node: &NodeId| self.election.misses(&self.core, node, cx) || is_unhoused(node);
        members.all().filter(is_stalled).collect()
    }

    /// The steps that have failed since they last succeeded, and how often.
    pub fn setbacks(&self) -> impl Iterator<Item = (Setback, u32)> {
        let sent =
            self.sender.outruns().map(|(follower, outruns, _)| (Setback::CopyOutrun(follower), outruns));
        let received = [(Setback::CopyLacksRoom, self.receiver.misfits)];
        self.checkpointer.setbacks().into_iter().chain(sent).chain(received).filter(|&(_, times)| times > 0)
    }

    /// For how long its checkpoint has been waiting for the disk.
    pub fn checkpoint_standstill(&self, cx: &Host<M::Shared>) -> std::time::Duration {
        self.checkpointer.standstill(cx.clock.now)
    }

    fn standing(&self, cx: &Host<M::Shared>) -> Standing {
        let is_led = self.election.has_live_leader(&self.core, cx);
        match (self.mode(cx), self.core.is_confirmed()) {
            (Mode::Halted, _) => Standing::Halted,
            (Mode::Orphan, _) => Standing::Lost,
            _ if self.recovery.is_lost() && !is_led => Standing::Lost,
            (Mode::Loading | Mode::Replaying, _) | (_, false) if is_led => Standing::CatchingUp,
            (Mode::Loading | Mode::Replaying, _) | (_, false) => Standing::Probing,
            _ if self.machine.is_serving() => Standing::Leading,
            _ if self.core.is_leader() => Standing::Elected,
            _ => Standing::Following,
        }
    }

    /// What the operator is shown.
    pub fn status(&self, cx: &Host<M::Shared>) -> ReplicaStatus {
        let voters = self.core.members().voters.iter().copied();
        let mut status = ReplicaStatus {
            group: self.core.group,
            standing: self.standing(cx),
            term: self.core.term(),
            last: self.core.last(),
            applied: self.core.applied(),
            members: self.core.members().clone(),
            electors: recovery::members_of(&self.core).into_iter().collect(),
            needs: self.recovery.needs().clone(),
            in_step: voters
                .filter(|&voter| self.core.is_leader() && self.election.is_in_step(&self.core, voter, cx))
                .collect(),
            pages: self.machine.pages(),
            pages_received: self.receiver.pages(),
            prepared: 0,
            commits: 0,
            conflicts: 0,
            hottest: Vec::new(),
            longest_lines: Vec::new(),
            holdups: Vec::new(),
            repair: None,
            comparisons: self.comparison.passes(),
            divergence: self.divergence(),
        };
        self.repair.describe(&self.durability, self.has_gone_on(), &mut status);
        if self.halt.is_some() && self.repair.is_mended() {
            // It has nothing left to do, since it saves its state only when it is forced on.
            status.repair = None;
        }
        self.machine.describe(&mut status);
        status
    }
}
