//! Moving a group's replicas to where the root wants them, one safe step at a time.
//!
//! A newcomer is a learner until it keeps up, and nobody leaves before every newcomer votes.
//! A voter that leaves is a learner first, so it keeps its log until the others have committed something without it.
//! An entry that reconfigures holds the whole configuration, so applying it does not depend on what came before.

use holdfast_wire::disk::{Entry, Members};
use holdfast_wire::ids::{NodeId, Position};
use holdfast_wire::message;

use super::Replica;
use crate::host::Host;
use crate::machine::StateMachine;

pub(super) fn entry(at: Position, members: &Members) -> Entry {
    let mut data = Vec::new();
    message::encode(members, &mut data);
    Entry { at, reconfigures: true, data: data.into() }
}

pub(super) fn decode(data: &[u8]) -> Members {
    message::decode(data).expect("a committed entry is well formed").0
}

impl<M: StateMachine> Replica<M> {
    pub(super) fn advance_membership(&mut self, cx: &mut Host<M::Shared>) {
        // A view that names this leader is newer than any that an earlier leader acted on. It must show the last change too:
        // a node drops the replicas that the view does not give it, and a restarted one learns the members from it.
        let known_to_root = cx.view.group(self.group).is_some_and(|group| {
            group.leader == Some((cx.me(), self.term())) && group.changed_at == self.members.changed_at
        });
        cx.awaiting_view |= !known_to_root;
        if known_to_root
            && self.may_change_members()
            && let Some(members) = self.next_members(cx)
        {
            tracing::info!(group = %self.group, ?members.voters, ?members.learners, "reconfiguring");
            // Some of them may already name the present voters as their quorum.
            self.append_commands(false, cx);
            self.append_members(Members { changed_at: self.next_position(), ..members }, cx);
        }
    }

    pub(super) fn may_change_members(&self) -> bool {
        !self.raft.is_handing_over() && !self.raft.is_reconfiguring()
    }

    /// Where a leader's next entry goes.
    pub(super) fn next_position(&self) -> Position {
        Position { term: self.term(), index: self.last().index + 1 }
    }

    pub(super) fn append_members(&mut self, mut members: Members, cx: &Host<M::Shared>) {
        members.history.clone_from(&cx.identity.note.history);
        members.view_version = members.view_version.max(cx.view.version);
        let entry = entry(self.next_position(), &members);
        self.raft.expect_reconfiguration(entry.at.index);
        self.pending_members = Some((entry.at.index, members));
        self.raft.append(entry);
    }

    fn is_ready(&self, node: NodeId, cx: &Host<M::Shared>) -> bool {
        self.is_in_step(node, cx) && self.peers.get(&node).is_some_and(|peer| peer.fit_since.is_some())
    }

    fn may_promote(&self, learner: NodeId, cx: &Host<M::Shared>) -> bool {
        self.is_ready(learner, cx)
            && (self.members.voters.len() != 1 || self.machine.may_take_second_voter(learner))
    }

    /// From a leader: the members that could not take over from it.
    pub fn behind(&self, cx: &Host<M::Shared>) -> Vec<NodeId> {
        let voters = self.members.voters.iter().filter(|&&node| node != cx.me() && !self.is_ready(node, cx));
        voters.chain(&self.members.learners).copied().collect()
    }

    fn next_members(&self, cx: &Host<M::Shared>) -> Option<Members> {
        let wanted = cx.wanted(self.group);
        let mut members = self.members.clone();
        let Members { voters, learners, admitted, .. } = &mut members;
        if let Some(unwanted) = learners.iter().position(|node| !wanted.contains(node)) {
            learners.remove(unwanted);
        } else if let Some(&new) =
            wanted.iter().find(|node| !voters.contains(node) && !learners.contains(node))
        {
            learners.push(new);
        } else if let Some(ready) = learners.iter().position(|&node| self.may_promote(node, cx)) {
            voters.push(learners.remove(ready));
        } else if learners.is_empty() {
            // A leader that is not wanted hands over first, and its successor removes it.
            let leaver = voters.iter().position(|&node| !wanted.contains(&node) && node != cx.me())?;
            learners.push(voters.remove(leaver));
        } else {
            return None;
        }
        admitted.retain(|admission| voters.contains(&admission.node) || learners.contains(&admission.node));
        Some(members)
    }

    /// Steps down, having told the followers what is committed.
    pub(super) fn leave_it_to_the_voters(&mut self) {
        self.raft.send_heartbeats();
        self.raft.step_down();
    }

    pub(super) fn reconfigure(&mut self, at: Position, members: Members) {
        self.pending_members.take_if(|(index, _)| *index <= at.index);
        // A replica can be elected with its own removal in its log, and Raft cannot go on leading without it.
        if self.is_leader() && !self.raft.is_among(&members.voters) {
            self.leave_it_to_the_voters();
        }
        self.raft.reconfigure(&self.members, &members);
        self.members = members;
        if self.is_leader() {
            self.welcome_newcomers(at);
        }
    }
}
