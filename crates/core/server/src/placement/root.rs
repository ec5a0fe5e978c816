//! Placing the root.
//!
//! Its first nodes, the *founders*, are where a new program or node looks first. So a founder that comes back gets its replica back.

use holdfast_wire::ids::{GroupId, NodeId};
use holdfast_wire::layout::root_size;
use holdfast_wire::view::Change;

use super::{Plan, Presence, without};

impl Plan<'_> {
    /// A lone voter that comes back with an old disk asks the nodes that it knew then whether the root has grown. So before it
    /// grows, the nodes that were there before a newcomer must have noted that one. A newcomer may be a node that was once
    /// removed, so any node that has ever run may have been there before it.
    pub(super) fn root_may_move_to(&self, replicas: &[NodeId]) -> bool {
        let newest = replicas.iter().copied().max().unwrap_or(0);
        let is_later = |node| node >= newest && self.view.registered_at(node).is_none();
        let root = &self.view.root;
        // Its last other voter may be demoted already, and the view, and so the notes, not show it yet.
        let is_shrinking = root.is_moving() && root.leader.is_some_and(|(leader, _)| root.wanted == [leader]);
        root.wanted.len() > 1
            || !is_shrinking
                && self.view.staying().all(|node| is_later(node) || self.presence(node) == Presence::Steady)
    }

    pub(super) fn tend_root(&self) -> Option<Change> {
        if self.view.root.is_moving() {
            return None;
        }
        let replicas = self.resize_root().or_else(|| self.bring_back_founder())?;
        self.root_may_move_to(&replicas).then_some(Change::Wanted { group: GroupId::Root, replicas })
    }

    /// To the size that `init` would give it on the nodes that stay.
    fn resize_root(&self) -> Option<Vec<NodeId>> {
        let size = root_size(self.view.staying().count().max(1), self.machines, self.replicas);
        let mut replicas = self.view.root.wanted.clone();
        while replicas.len() > size {
            let least_useful = replicas.iter().copied().max_by_key(|&node| {
                let leaves = !self.view.duty(node).stays();
                let is_down = self.presence(node) < Presence::Up;
                (leaves, is_down, self.shared(node, &replicas), !self.founders.contains(&node), node)
            });
            replicas = without(&replicas, least_useful?);
        }
        while replicas.len() < size {
            replicas.push(self.heir(&self.view.root, &replicas, 0)?);
        }
        (replicas != self.view.root.wanted).then_some(replicas)
    }

    /// In place of the stand-in that shares most with it.
    fn bring_back_founder(&self) -> Option<Vec<NodeId>> {
        let wanted = &self.view.root.wanted;
        let mut back =
            self.takers(Presence::Up).filter(|it| self.founders.contains(it) && !wanted.contains(it));
        back.find_map(|founder| {
            let stand_ins = wanted.iter().copied().filter(|node| !self.founders.contains(node));
            let stand_in = stand_ins.max_by_key(|&node| self.shared(founder, &[node]))?;
            let rest = without(wanted, stand_in);
            let swap = |&node: &NodeId| if node == stand_in { founder } else { node };
            (self.shared(founder, &rest).0 <= self.shared(stand_in, &rest).0)
                .then(|| wanted.iter().map(swap).collect())
        })
    }
}
