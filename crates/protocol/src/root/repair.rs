//! Choosing where to rebuild the replicas of a node that stays away.

use std::time::Duration;

use crate::ids::NodeId;
use crate::layout::{Timing, overlap};
use crate::view::{Change, GroupView, View};

/// One group in this many may be on the move at a time, and always two.
const GROUPS_PER_MOVE: usize = 16;

/// The next replica to move, if any. `silence` tells how long a node has not been heard from.
pub fn next_move(view: &View, silence: impl Fn(NodeId) -> Duration, timing: &Timing) -> Option<Change> {
    let is_gone = |node: NodeId| silence(node) > timing.repair();
    let is_up = |node: NodeId| silence(node) < timing.failover() * 2;
    let is_moving = |group: &GroupView| group.hosts().count() > group.wanted.len();
    // A group without a live leader cannot move, and must not use up the allowance.
    let is_led = |group: &GroupView| group.leader.is_some_and(|(leader, _)| is_up(leader));

    let in_need = || view.groups().filter(|(_, group)| group.wanted.iter().any(|&node| is_gone(node)));
    in_need().next()?;
    let moving = view.groups().filter(|(_, group)| is_moving(group) && is_led(group)).count();
    let may_start = moving < (view.homes.len() / GROUPS_PER_MOVE).max(2);
    let mut load = vec![0; view.nodes.len()];
    view.groups().flat_map(|(_, group)| &group.wanted).for_each(|&node| load[node as usize] += 1);

    in_need().filter(|(_, group)| is_led(group) && (may_start || is_moving(group))).find_map(|(id, group)| {
        let gone = group.wanted.iter().copied().find(|&node| is_gone(node))?;
        let mut replicas: Vec<NodeId> = group.wanted.iter().copied().filter(|&node| node != gone).collect();
        let shared = |node: NodeId| {
            overlap(&view.nodes[node as usize], replicas.iter().map(|&other| &view.nodes[other as usize]))
        };
        // Only a group that had to share a machine from the start may go on sharing one.
        let candidates = (0..view.nodes.len() as NodeId)
            .filter(|&node| is_up(node) && !group.wanted.contains(&node) && shared(node).0 <= shared(gone).0);
        let heir = candidates.min_by_key(|&node| (shared(node), load[node as usize]))?;
        replicas.push(heir);
        Some(Change::Wanted { group: id, replicas })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::GroupId;
    use crate::layout::{Layout, NodeInfo};

    fn heir_of_node_2(hosts: &[&str]) -> Option<NodeId> {
        let node = |(id, host)| NodeInfo { address: format!("{host}:{}", 7000 + id), domain: String::new() };
        let nodes = hosts.iter().enumerate().map(node).collect();
        let mut view = View::initial(&Layout {
            nodes,
            homes: 1,
            replicas: 3,
            space_bytes: 1,
            timing: Timing::default(),
        });
        view.apply(&Change::Led { group: GroupId::Home(0), leader: 0, term: 1, members: vec![0, 1, 2] });
        let silence = |node| if node == 2 { Duration::MAX } else { Duration::ZERO };
        match next_move(&view, silence, &Timing::default())? {
            Change::Wanted { replicas, .. } => replicas.last().copied(),
            _ => None,
        }
    }

    #[test]
    fn a_replica_is_never_rebuilt_beside_another() {
        assert_eq!(heir_of_node_2(&["a", "b", "c", "a", "d"]), Some(4));
        assert_eq!(heir_of_node_2(&["a", "b", "c", "a", "b"]), None);
    }
}
