//! What `holdfast force` makes of the nodes' statuses.

use crate::identity::{Kinship, generation};
use crate::ids::{GroupId, NodeId};
use crate::status::{NodeStatus, ReplicaStatus};
use crate::view::View;
use crate::view::forcing::Survivor;

impl Survivor {
    /// Names `replica` exactly as `node` showed it, so that the order is void if it has moved on since.
    pub fn new(node: &NodeStatus, replica: &ReplicaStatus) -> Survivor {
        Survivor { node: node.node, process: node.process, term: replica.term, last: replica.last }
    }
}

impl View {
    /// The replica that a group would go on from. An empty one on a former member does not stand in for data that is only away.
    pub fn best_replica<'a>(
        &self,
        group: GroupId,
        statuses: impl Iterator<Item = &'a NodeStatus>,
    ) -> Option<(&'a NodeStatus, &'a ReplicaStatus)> {
        let hosts: Vec<NodeId> = self.group(group)?.hosts().collect();
        let all = statuses.flat_map(|status| status.replicas.iter().map(move |replica| (status, replica)));
        let replicas =
            all.filter(|(node, it)| it.group == group && (it.last.index > 0 || hosts.contains(&node.node)));
        replicas.max_by_key(|(_, it)| {
            // An orphan's generation says nothing about its data.
            let forced_from = it.members.forced_from.filter(|_| self.is_orphan(group, &it.members));
            let is_void = self.is_withdrawn(group, generation(it.term));
            let intact = std::cmp::Reverse(it.repair.map(|lack| lack.lost_pages));
            (!is_void, forced_from.unwrap_or(it.last), forced_from.is_none(), it.applied, intact)
        })
    }

    /// If this view does not know that an order to force the group on took effect: the nodes that have the log from before it,
    /// and those that have its survivor's. A forced root keeps only one side, and either may have commits that the other lacks.
    pub fn sides_of<'a>(
        &self,
        group: GroupId,
        statuses: impl Iterator<Item = &'a NodeStatus>,
    ) -> Option<[Vec<NodeId>; 2]> {
        let all = statuses.flat_map(|status| status.replicas.iter().map(move |it| (status.node, it)));
        let logs = all.filter(|(_, it)| it.group == group && it.last.index > 0);
        let logs = logs.filter(|(_, it)| it.members.forced_from.is_none());
        let logs = logs.map(|(node, it)| (node, generation(it.term)));
        let logs = Vec::from_iter(
            logs.filter(|&(_, it)| it >= self.generation_of(group) && !self.is_withdrawn(group, it)),
        );
        let latest = logs.iter().map(|&(_, it)| it).max()?;
        let side = |is_latest| {
            Vec::from_iter(logs.iter().filter(|&&(_, it)| (it == latest) == is_latest).map(|&(node, _)| node))
        };
        Some([side(false), side(true)]).filter(|[earlier, _]| !earlier.is_empty())
    }

    /// For a root that is about to be forced on: puts each home where its replicas say that it is, and takes
    /// the latest history, mark of a restore and time.
    pub fn salvage<'a>(&mut self, statuses: impl Iterator<Item = &'a NodeStatus>) {
        let statuses: Vec<_> = statuses.collect();
        for status in &statuses {
            self.take_in_mark(status.restore_mark);
            self.forget_orders_before(&status.history);
            if self.history.kinship(&status.history) == Kinship::Later {
                self.history.clone_from(&status.history);
            }
        }
        self.forcing.salvaged_time = statuses.iter().map(|status| status.milestone).max().unwrap_or_default();
        let replicas = statuses.iter().flat_map(|status| &status.replicas);
        for replica in replicas.filter(|it| it.members.forced_from.is_none()) {
            let members: Vec<NodeId> = replica.members.all().collect();
            if let GroupId::Home(home) = replica.group
                && !self.is_withdrawn(replica.group, generation(replica.term))
                && let Some(group) = self.homes.get_mut(home as usize)
                && replica.members.changed_at > group.changed_at
                && members.iter().all(|&node| (node as usize) < self.nodes.len())
            {
                // It may have a member too many, in mid-move, or too few, after it was forced on.
                let spares = group.wanted.iter().filter(|node| !members.contains(node));
                group.wanted = members.iter().chain(spares).copied().take(group.wanted.len()).collect();
                group.members = members;
                group.changed_at = replica.members.changed_at;
            }
        }
    }
}
