//! Choosing the preferred leaders, which are the first of the wanted replicas. These steps copy nothing.

use std::collections::{BTreeSet, VecDeque};

use holdfast_wire::ids::NodeId;
use holdfast_wire::view::Change;

use super::{Group, Plan, Presence, without};

fn led_by(group: &Group, leader: NodeId) -> Change {
    group.wanting([vec![leader], without(&group.place.wanted, leader)].concat())
}

impl Plan<'_> {
    fn leads(&self, node: NodeId) -> usize {
        self.homes_on[node as usize].iter().filter(|wanted| wanted[0] == node).count()
    }

    /// Takes the lead from the nodes that may not have it. A group that is as it was founded gives it back afterwards.
    /// For the other homes, evening out does.
    pub(super) fn prefer_leaders(&self) -> Option<Change> {
        self.groups.iter().find_map(|group| {
            let wanted = &group.place.wanted;
            let may_lead = |node: &NodeId| self.node(*node).may_lead;
            if let Some(first) = group.goal.as_founded.filter(|first| may_lead(&first[0])) {
                return (first != wanted).then(|| group.wanting(first.to_vec()));
            }
            if may_lead(wanted.first()?) {
                return None;
            }
            let able =
                wanted.iter().copied().filter(|node| may_lead(node) && !group.facts.behind.contains(node));
            Some(led_by(group, able.min_by_key(|&node| self.leads(node))?))
        })
    }

    /// A node that leads many homes may share none with a node that leads few. So this finds a chain of hand-overs
    /// between two such nodes, and makes the last.
    pub(super) fn even_out_leaders(&self) -> Option<Change> {
        // The copies would upset it again.
        if self.groups.iter().any(|group| self.is_copying(group)) {
            return None;
        }
        let mut movable = vec![Vec::new(); self.view.nodes.len()];
        for group in &self.groups {
            if group.goal.is_heavy && group.goal.as_founded.is_none() && group.is_whole() {
                movable[group.place.wanted[0] as usize].push(group);
            }
        }
        let takers: BTreeSet<NodeId> = self
            .available(Presence::Steady)
            .filter(|&it| self.node(it).may_lead && !self.is_spared(it))
            .collect();
        let counts: BTreeSet<usize> = takers.iter().map(|&node| self.leads(node)).collect();
        let fewest = *counts.first()?;
        for &many in counts.range(fewest + 2..).rev() {
            let mut seen: BTreeSet<NodeId> =
                takers.iter().copied().filter(|&it| self.leads(it) == many).collect();
            let mut queue: VecDeque<NodeId> = seen.iter().copied().collect();
            while let Some(node) = queue.pop_front() {
                for group in &movable[node as usize] {
                    for &next in group.place.wanted.iter().filter(|next| takers.contains(next)) {
                        if self.leads(next) + 2 <= many {
                            return Some(led_by(group, next));
                        }
                        queue.extend(seen.insert(next).then_some(next));
                    }
                }
            }
        }
        None
    }
}
