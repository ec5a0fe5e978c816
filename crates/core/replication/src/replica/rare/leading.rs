//! Taking and losing the lead, and changing the members.

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::Members;
use holdfast_wire::identity::generation;
use holdfast_wire::ids::NodeId;

use crate::host::Host;
use crate::machine::StateMachine;
use crate::replica::membership::Outlook;
use crate::replica::{Mode, Replica, admission, election, force, membership, trust};

impl<M: StateMachine> Replica<M> {
    pub(in crate::replica) fn advance_election(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        if cx.identity.is_copy {
            self.overtake_the_known_term(cx);
        }
        if !self.core.is_leader() {
            self.election.note_not_leading();
        } else if tick
            && let Some(stepped_down) = self.election.tick_leader(&mut self.core, &self.machine, cx)
        {
            self.sync_role(cx);
            self.election.stand_again(stepped_down);
        }
        if tick && self.core.is_leader() {
            self.send_heartbeats(cx);
        }
        let may_greet = tick && !self.core.is_dormant;
        self.election.advance(&mut self.core, may_greet, cx);
        self.core.is_dormant &= self.core.raft.leader().is_some();
    }

    /// In a salvage, a home may be led from old disks, in a term that the root takes for a deposed leader's. It is then elected anew.
    fn overtake_the_known_term(&mut self, cx: &mut Host<M::Shared>) {
        if let Some((_, known)) = cx.view.group(self.core.group).and_then(|group| group.leader)
            && self.leading.is_some_and(|term| term < known && generation(term) == generation(known))
            && !self.core.policy.makes_views
        {
            self.core.raft.vote_for(cx.me(), known);
            self.election.forget_leader();
            self.sync_role(cx);
        }
    }

    /// Keeps the machine's role in step with Raft's.
    pub(in crate::replica) fn sync_role(&mut self, cx: &mut Host<M::Shared>) {
        let term = self.core.term();
        let is_learner = self.core.members().learners.contains(&cx.me());
        if is_learner && self.core.is_leader() && self.core.raft.has_applied_in_this_term() {
            membership::leave_it_to_the_voters(&mut self.core.raft);
            self.election.wait_for_election(&self.core, cx);
        }
        if self.leading.is_some_and(|led| !self.core.is_leader() || led != term) {
            tracing::info!(group = %self.core.group, term, "no longer leading");
            self.leading = None;
            self.machine.follow();
            self.election.wait_for_election(&self.core, cx);
        }
        if !self.core.is_leader() {
            self.sender.close_all(&mut self.machine);
        } else if self.leading.is_none()
            && self.core.raft.has_applied_in_this_term()
            && !self.awaits_marker(cx)
            && (!self.is_replaying() || planted(Bug::ReplayingReplicaServes))
        {
            tracing::info!(group = %self.core.group, term, "elected");
            assert!(!self.durability.needs_base(), "a leader logs what it appends");
            self.leading = Some(term);
            self.machine.lead(term, cx);
        }
    }

    /// Whether it has flushed the entry that admits it, and all before.
    pub fn has_caught_up(&self) -> bool {
        self.core.own_entry().is_some_and(|at| at.index <= self.core.raft.flushed())
            && self.durability.has_flushed_base()
    }

    /// Until the markers name its directory it promises nothing new, since another might still pass for this node's whole disk.
    pub(in crate::replica) fn awaits_marker(&self, cx: &Host<M::Shared>) -> bool {
        !self.core.is_confirmed() && !cx.identity.is_marked_for(self.core.group)
    }

    /// The markers may have come to name its directory.
    pub fn handle_marked(&mut self, cx: &mut Host<M::Shared>) {
        if matches!(self.mode(cx), Mode::Normal | Mode::Loading | Mode::Replaying) {
            self.notice_own_admission(cx);
            self.sync_role(cx);
        }
    }

    pub(in crate::replica) fn notice_own_admission(&mut self, cx: &Host<M::Shared>) {
        if let Some(at) = self.core.own_entry()
            && self.core.admission.admitted_at() != Some(at)
            && self.has_caught_up()
            && !self.awaits_marker(cx)
        {
            tracing::info!(group = %self.core.group, index = at.index, "caught up");
            self.core.admission.confirm(at);
            self.election.begin_standing(&self.core, cx);
        }
    }

    /// From a leader: logs whichever change of the members is due.
    pub(in crate::replica) fn change_members(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        force::confirm(&mut self.core, cx);
        if tick {
            trust::follow_view(&mut self.core, cx);
            self.advance_membership(cx);
            force::refute(&mut self.core, cx);
        }
        self.admit_a_newcomer(cx);
    }

    /// From a leader: admits one member that has restarted, if no other change is under way.
    fn admit_a_newcomer(&mut self, cx: &mut Host<M::Shared>) {
        // A leader that serves has a view as new as its predecessors', so it does not bring back a process that they replaced.
        if self.serving().is_none() || !self.core.may_change_members() {
            return;
        }
        if let Some((node, incarnation)) = admission::find_newcomer(self.core.members(), &self.core.peers, cx)
        {
            self.sender.close(&mut self.machine, node);
            self.core.admit(node, incarnation, cx);
        }
    }

    fn advance_membership(&mut self, cx: &mut Host<M::Shared>) {
        // A view that names this leader is newer than any that an earlier leader acted on. It must show the last change too:
        // a node drops the replicas that the view does not give it, and a restarted one learns the members from it.
        let known_to_root = cx.view.group(self.core.group).is_some_and(|group| {
            group.leader == Some((cx.me(), self.core.term()))
                && group.changed_at == self.core.members().changed_at
        });
        cx.awaiting_view |= !known_to_root;
        if known_to_root
            && self.core.may_change_members()
            && let Some(members) = self.core.membership.next_step(&LeadersOutlook { replica: self, cx })
        {
            tracing::info!(group = %self.core.group, ?members.voters, ?members.learners, ?members.swap, "reconfiguring");
            // Some of them may already name the present voters as their quorum.
            self.append_commands(false, cx);
            self.core.append_members(Members { changed_at: self.core.next_position(), ..members }, cx);
        }
    }
}

struct LeadersOutlook<'a, M: StateMachine> {
    replica: &'a Replica<M>,
    cx: &'a Host<M::Shared>,
}

impl<M: StateMachine> Outlook for LeadersOutlook<'_, M> {
    fn me(&self) -> NodeId {
        self.cx.me()
    }

    fn wanted(&self) -> &[NodeId] {
        self.cx.wanted(self.replica.core.group)
    }

    fn counts(&self, node: NodeId) -> bool {
        let core = &self.replica.core;
        core.members().admission_of(node).is_some() && election::is_answering(core, node, self.cx)
    }

    fn is_ready(&self, node: NodeId) -> bool {
        self.replica.election.is_ready(&self.replica.core, node, self.cx)
    }

    fn may_promote(&self, learner: NodeId) -> bool {
        self.is_ready(learner) && self.replica.machine.may_promote(learner, &self.replica.members().voters)
    }

    fn may_remove(&self, learner: NodeId) -> bool {
        self.replica.comparison.allows_removal(&self.replica.core) || self.cx.view.is_given_up(learner)
    }

    fn share_a_machine(&self, one: NodeId, other: NodeId) -> bool {
        let machine = |node: NodeId| self.cx.view.nodes.get(node as usize).map(|info| info.machine());
        machine(one) == machine(other)
    }
}
