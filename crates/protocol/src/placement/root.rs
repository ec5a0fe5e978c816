//! Placing the root.
//!
//! A node that starts with no replica of the root knows only the cluster file, so if every *founder* (a node that
//! the file gives the root to) had lost its replica, they would together start a second root. So repair always
//! leaves the root on a majority of the founders, and a founder that comes back gets its replica back.
//!
//! The operator may drain them all. A node that has seen an order remembers that the root exists, which serves the
//! same end: see [`Config::founded`](crate::node::Config::founded). A second root needs an answer from every founder,
//! so once one has been removed, repair need not spare the others.

use super::{Plan, Presence, without};
use crate::ids::{GroupId, NodeId};
use crate::layout::root_size;
use crate::view::Change;

impl Plan<'_> {
    pub(super) fn is_pinned(&self, group: GroupId, node: NodeId) -> bool {
        let left = || self.founders.iter().filter(|node| self.view.root.wanted.contains(node)).count();
        let all_stay = || self.founders.iter().all(|&founder| self.view.duty(founder).stays());
        group == GroupId::Root
            && self.founders.contains(&node)
            && all_stay()
            && left() <= self.founders.len() / 2 + 1
    }

    pub(super) fn tend_root(&self) -> Option<Change> {
        if self.view.root.is_moving() {
            return None;
        }
        let replicas = self.resize_root().or_else(|| self.bring_back_founder())?;
        Some(Change::Wanted { group: GroupId::Root, replicas })
    }

    /// To the size that `init` would give it on the nodes that stay.
    fn resize_root(&self) -> Option<Vec<NodeId>> {
        let size = root_size(self.view.staying().count().max(1), self.machines);
        let mut replicas = self.view.root.wanted.clone();
        while replicas.len() > size {
            let least_useful = replicas.iter().copied().max_by_key(|&node| {
                let (leaves, is_down) = (!self.view.duty(node).stays(), self.presence(node) < Presence::Up);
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
