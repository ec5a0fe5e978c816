//! What the nodes say of themselves, as `holdfast status` would gather it.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_server::node::Node;
use holdfast_wire::layout::root_size;
use holdfast_wire::status::{ReplicaStatus, Standing};
use holdfast_wire::{GroupId, NodeId, View};

use super::World;
use crate::{Micros, Seen};

type Replicas = Vec<(NodeId, ReplicaStatus)>;

fn leader_among(replicas: &Replicas) -> Option<&(NodeId, ReplicaStatus)> {
    let leaders = replicas.iter().filter(|(_, replica)| replica.standing == Standing::Leading);
    leaders.max_by_key(|(_, replica)| replica.term)
}

impl World {
    /// None while the node is down.
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.machines[id as usize].node.as_ref()
    }

    /// The newest view that a live node has.
    pub fn view(&self) -> Option<&View> {
        self.nodes().filter_map(|id| self.node(id)).map(Node::view).max_by_key(|view| view.version)
    }

    /// Each group's replicas on the nodes that are up.
    pub fn replicas(&self) -> BTreeMap<GroupId, Replicas> {
        let mut groups = BTreeMap::<_, Replicas>::new();
        for status in self.nodes().filter_map(|id| self.node(id)).map(|node| node.status(false)) {
            for replica in status.replicas {
                groups.entry(replica.group).or_default().push((status.node, replica));
            }
        }
        groups
    }

    /// The node that serves the group in the highest term.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        leader_among(self.replicas().get(&group)?).map(|&(node, _)| node)
    }

    /// Whether every group has a leader, and all its replicas where the root wants them and caught up.
    pub fn is_whole(&self) -> bool {
        self.view().is_some_and(|view| self.whole_groups().len() == view.groups().count())
    }

    /// The groups of which that is so.
    pub fn whole_groups(&self) -> BTreeSet<GroupId> {
        let (Some(view), groups) = (self.view(), self.replicas()) else { return BTreeSet::new() };
        let whole = view.groups().filter(|(group, place)| {
            let Some(replicas) = groups.get(group) else { return false };
            let Some((_, leader)) = leader_among(replicas) else { return false };
            let caught_up = |node: &NodeId| {
                let serves = |replica: &ReplicaStatus| {
                    replica.term == leader.term
                        && replica.repair.is_none()
                        && matches!(replica.standing, Standing::Following | Standing::Leading)
                };
                leader.in_step.contains(node)
                    && replicas.iter().any(|(at, replica)| at == node && serves(replica))
            };
            place.leader.is_some()
                && leader.members.learners.is_empty()
                && leader.members.voters.len() == place.wanted.len()
                && place.wanted.iter().all(caught_up)
        });
        whole.map(|(group, _)| group).collect()
    }

    /// Whether the group has the size that it should, and no machine has more of its wanted replicas than it must.
    /// `usable` are the nodes that could hold one.
    pub fn is_spread(&self, group: GroupId, usable: &[NodeId]) -> bool {
        let Some((view, place)) = self.view().and_then(|view| Some((view, view.group(group)?))) else {
            return false;
        };
        let machine = |node: NodeId| view.nodes[node as usize].machine();
        let machines: BTreeSet<_> = usable.iter().map(|&node| machine(node)).collect();
        let most_on_one =
            |node: NodeId| place.wanted.iter().filter(|&&it| machine(it) == machine(node)).count();
        let could_take_one =
            |node: NodeId, than: usize| !place.wanted.contains(&node) && most_on_one(node) + 1 < than;
        let is_crowded = |&node: &NodeId| {
            most_on_one(node) > place.wanted.len().div_ceil(machines.len())
                && usable.iter().any(|&other| could_take_one(other, most_on_one(node)))
        };
        place.wanted.len() == self.size_of(group, view)
            && place.wanted.iter().all(|node| usable.contains(node))
            && !place.wanted.iter().any(is_crowded)
    }

    /// How many replicas the group should have.
    pub fn size_of(&self, group: GroupId, view: &View) -> usize {
        let machines: BTreeSet<_> = view.staying().map(|node| view.nodes[node as usize].machine()).collect();
        match group {
            GroupId::Root => root_size(view.staying().count(), machines.len(), self.setup.layout.replicas),
            GroupId::Home(_) => self.setup.layout.replicas as usize,
        }
    }

    /// With every node well, every group must become whole and spread.
    pub fn demand_spread(&mut self, limit: Micros) {
        let are_spread = |world: &World| {
            let Some(view) = world.view() else { return false };
            let staying = Vec::from_iter(view.staying());
            view.groups().all(|(group, _)| world.is_spread(group, &staying)) && world.is_whole()
        };
        assert!(
            self.run_until(limit, are_spread),
            "no progress: some group is not spread\n{}",
            self.describe()
        );
    }

    /// Each group's voters, unless some are about to change.
    pub fn settled_voters(&self) -> Option<BTreeMap<GroupId, Vec<NodeId>>> {
        let groups = self.replicas();
        let voters = self.view()?.groups().map(|(group, place)| {
            let (_, newest) = groups.get(&group)?.iter().max_by_key(|(_, it)| it.applied)?;
            let members: BTreeSet<NodeId> = newest.members.all().collect();
            let is_settled =
                newest.members.learners.is_empty() && members == place.wanted.iter().copied().collect();
            is_settled.then(|| (group, newest.members.voters.clone()))
        });
        voters.collect()
    }

    /// Whether every group is led by the node that the root wants first.
    pub fn has_preferred_leaders(&self) -> bool {
        let groups = self.replicas();
        let leader = |group| leader_among(groups.get(&group)?).map(|(node, _)| node);
        self.view()
            .is_some_and(|view| view.groups().all(|(group, place)| leader(group) == place.wanted.first()))
    }

    /// Once the load has stopped, every try must be settled, and each home's replicas must come to hold the same.
    pub fn demand_agreement(&mut self, limit: Micros) {
        let agree = |world: &World| {
            world.replicas().into_iter().all(|(group, replicas)| {
                let GroupId::Home(home) = group else { return true };
                let Some((_, leader)) = leader_among(&replicas) else { return false };
                let digest = |node: NodeId| world.digest(node, home);
                let voters = || replicas.iter().filter(|(node, _)| leader.members.voters.contains(node));
                let is_quiet = voters().all(|(_, it)| it.prepared == 0);
                let digests: BTreeSet<_> = voters().map(|&(node, _)| digest(node)).collect();
                is_quiet && digests.len() == 1 && !digests.contains(&None)
            })
        };
        let has_moved = |world: &World| world.view().is_some_and(|view| view.moves.is_empty());
        assert!(self.run_until(limit, has_moved), "no progress: a slot never arrives\n{}", self.describe());
        assert!(
            self.run_until(limit, agree),
            "replicas differ, or some try is never settled\n{}",
            self.describe()
        );
        self.coverage.note(Seen::ReplicasCompared);
    }

    /// One line for each replica, to explain a failure with.
    pub fn describe(&self) -> String {
        let mut lines = Vec::new();
        for (group, replicas) in self.replicas() {
            lines.push(format!("  {group}: {:?}", self.view().and_then(|view| view.group(group))));
            for (node, replica) in replicas {
                let ReplicaStatus {
                    standing, term, last, applied, members, in_step, prepared, repair, ..
                } = replica;
                lines.push(format!(
                    "    n{node} {standing:?} term {term} last {}/{} applied {applied} voters {:?} learners {:?} \
                     in step {in_step:?} prepared {prepared} repair {repair:?}",
                    last.index, last.term, members.voters, members.learners
                ));
            }
        }
        lines.join("\n")
    }
}
