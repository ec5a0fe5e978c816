//! Moving a group's replicas to where the root wants them, one safe step at a time.
//!
//! A newcomer is a learner until it keeps up, and nobody leaves before every newcomer votes and all who stay know it.
//! A voter that leaves is a learner first, so it keeps its log until the others have committed something without it.
//! An entry that reconfigures holds the whole configuration, so applying it does not depend on what came before.

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};

use super::Replica;
use super::codec::raft_id;
use crate::context::Context;
use crate::disk::{Entry, Members, Position};
use crate::ids::NodeId;
use crate::message;

pub(super) fn entry(at: Position, members: &Members) -> Entry {
    let mut data = Vec::new();
    message::encode(members, &mut data);
    Entry { at, reconfigures: true, data: data.into() }
}

pub(super) fn decode(data: &[u8]) -> Members {
    message::decode(data).expect("a committed entry is well formed").0
}

impl Replica {
    pub(super) fn advance_membership(&mut self, cx: &mut Context) {
        // A view that names this leader is newer than any that an earlier leader acted on. It must name the members too,
        // since a node drops the replicas that the view does not give it.
        let known_to_root = cx.view.group(self.group).is_some_and(|group| {
            group.leader == Some((cx.me(), self.term()))
                && group.members.len() == self.members.all().count()
                && self.members.all().all(|node| group.members.contains(&node))
        });
        cx.awaiting_view |= !known_to_root;
        if known_to_root
            && self.raft.raft.lead_transferee.is_none()
            && !self.raft.raft.has_pending_conf()
            && let Some(members) = self.next_members(cx)
        {
            tracing::info!(group = %self.group, ?members, "reconfiguring");
            self.raft.raft.pending_conf_index = self.last().index + 1;
            self.append(entry(Position::default(), &members));
        }
    }

    fn is_ready(&self, node: NodeId, cx: &Context) -> bool {
        self.is_in_step(node, cx) && self.peers.get(&node).is_some_and(|peer| peer.fit_since.is_some())
    }

    /// From a leader: the members that could not take over from it.
    pub fn behind(&self, cx: &Context) -> Vec<NodeId> {
        let voters = self.members.voters.iter().filter(|&&node| node != cx.me() && !self.is_ready(node, cx));
        voters.chain(&self.members.learners).copied().collect()
    }

    /// From a leader: whether a candidate may count votes by other members than these. With its disk far behind, a leader
    /// can have announced a change that it has not yet applied.
    pub(super) fn members_are_new(&self) -> bool {
        let raft = &self.raft.raft;
        let is_announced = raft.has_pending_conf() && raft.raft_log.committed >= raft.pending_conf_index;
        self.is_leader() && (is_announced || self.applied() < self.members_known_at)
    }

    /// Whether the voter has the entry that carries the news of the last change, or this term's first if that is later.
    fn knows_members(&self, node: NodeId) -> bool {
        let matched = self.raft.raft.prs().get(raft_id(node)).map_or(0, |progress| progress.matched);
        matched >= self.members_known_at.min(self.last().index)
            && self.log().position(matched).is_some_and(|at| at.term == self.term())
    }

    fn next_members(&self, cx: &Context) -> Option<Members> {
        let wanted = cx.wanted(self.group);
        let Members { mut voters, mut learners } = self.members.clone();
        if let Some(unwanted) = learners.iter().position(|node| !wanted.contains(node)) {
            learners.remove(unwanted);
        } else if let Some(&new) =
            wanted.iter().find(|node| !voters.contains(node) && !learners.contains(node))
        {
            learners.push(new);
        } else if let Some(ready) = learners.iter().position(|&node| self.is_ready(node, cx)) {
            voters.push(learners.remove(ready));
        } else if learners.is_empty() && wanted.iter().all(|&node| self.knows_members(node)) {
            // Whoever leaves drops its replica. With that, a voter that had missed the newcomers and an old disk would
            // be the former members in full, and would go on without all that was committed since.
            // A leader that is not wanted hands over first, and its successor removes it.
            let leaver = voters.iter().position(|&node| !wanted.contains(&node) && node != cx.me())?;
            learners.push(voters.remove(leaver));
        } else {
            return None;
        }
        Some(Members { voters, learners })
    }

    /// Steps down, having told the followers what is committed.
    pub(super) fn leave_it_to_the_voters(&mut self) {
        let term = self.term();
        self.raft.ping();
        self.raft.raft.become_follower(term, 0);
    }

    pub(super) fn reconfigure(&mut self, members: Members) {
        // A replica can be elected with its own removal in its log, and Raft cannot go on leading without it.
        if self.is_leader() && members.voters.iter().all(|&voter| raft_id(voter) != self.raft.raft.id) {
            self.leave_it_to_the_voters();
        }
        let old = std::mem::replace(&mut self.members, members.clone());
        let added = members.voters.iter().filter(|node| !old.voters.contains(node));
        let learning = members.learners.iter().filter(|node| !old.learners.contains(node));
        let removed = old.all().filter(|node| members.all().all(|kept| kept != *node));
        let steps = (added.map(|&node| (ConfChangeType::AddNode, node)))
            .chain(learning.map(|&node| (ConfChangeType::AddLearnerNode, node)))
            .chain(removed.map(|node| (ConfChangeType::RemoveNode, node)));
        for (change_type, node) in steps {
            let change = ConfChangeSingle { change_type, node_id: raft_id(node), ..Default::default() };
            let change = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            self.raft.apply_conf_change(&change).expect("a single step keeps a voter");
        }
        // A follower learns that an entry is committed from a later one.
        if self.is_leader() {
            self.append(Entry { at: Position::default(), reconfigures: false, data: Default::default() });
            self.members_known_at = self.last().index;
        }
    }
}
