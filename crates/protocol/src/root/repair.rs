//! Choosing where to rebuild the replicas of a node that stays away.
//!
//! The root is special. A node that starts with no replica of it knows only the cluster file, so if every *founder*
//! (a node that the file gives the root to) had lost its replica, they would together start a second root. So a
//! majority of the founders always stay members, and a founder that comes back gets its replica back.

use crate::ids::{GroupId, NodeId};
use crate::layout::overlap;
use crate::view::{Change, GroupView, View};

/// One group in this many may be on the move at a time, and always two.
const GROUPS_PER_MOVE: usize = 16;

/// The next replica to move, if any. `is_gone`: the node has been silent for long enough to be replaced.
pub fn next_move(
    view: &View,
    founders: &[NodeId],
    is_up: impl Fn(NodeId) -> bool,
    is_gone: impl Fn(NodeId) -> bool,
) -> Option<Change> {
    let is_moving = |group: &GroupView| group.hosts().count() > group.wanted.len();
    // A group without a live leader cannot move, and must not use up the allowance.
    let is_led = |group: &GroupView| group.leader.is_some_and(|(leader, _)| is_up(leader));

    let founders_left = founders.iter().filter(|node| view.root.wanted.contains(node)).count();
    let is_pinned =
        |id, node| id == GroupId::Root && founders.contains(&node) && founders_left <= founders.len() / 2 + 1;
    let to_replace = |id, group: &GroupView| {
        group.wanted.iter().copied().find(|&node| is_gone(node) && !is_pinned(id, node))
    };

    if !is_moving(&view.root)
        && let Some(&founder) =
            founders.iter().find(|&&node| is_up(node) && !view.root.wanted.contains(&node))
    {
        return bring_back(view, founders, founder);
    }
    let in_need = || view.groups().filter(|(id, group)| to_replace(*id, group).is_some());
    in_need().next()?;
    let moving = view.groups().filter(|(_, group)| is_moving(group) && is_led(group)).count();
    let may_start = moving < (view.homes.len() / GROUPS_PER_MOVE).max(2);
    let mut load = vec![0; view.nodes.len()];
    view.groups().flat_map(|(_, group)| &group.wanted).for_each(|&node| load[node as usize] += 1);

    in_need().filter(|(_, group)| is_led(group) && (may_start || is_moving(group))).find_map(|(id, group)| {
        let gone = to_replace(id, group)?;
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

/// Puts a founder back in the root, in place of the stand-in that shares most with it.
fn bring_back(view: &View, founders: &[NodeId], founder: NodeId) -> Option<Change> {
    let info = |node: NodeId| &view.nodes[node as usize];
    let mut replicas = view.root.wanted.clone();
    let stand_ins = replicas.iter_mut().filter(|node| !founders.contains(node));
    *stand_ins.max_by_key(|node| overlap(info(founder), [info(**node)].into_iter()))? = founder;
    Some(Change::Wanted { group: GroupId::Root, replicas })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{Layout, NodeInfo, Timing};

    fn heir_of_node_2(hosts: &[&str]) -> Option<NodeId> {
        let node = |(id, host)| NodeInfo { address: format!("{host}:{}", 7000 + id), domain: String::new() };
        let nodes = hosts.iter().enumerate().map(node).collect();
        let mut view = View::initial(&Layout {
            nodes,
            homes: 1,
            replicas: 3,
            space_bytes: 1,
            timing: Timing::default(),
            cells: Default::default(),
        });
        view.apply(&Change::Led { group: GroupId::Home(0), leader: 0, term: 1, members: vec![0, 1, 2] });
        match next_move(&view, &view.root.wanted, |node| node != 2, |node| node == 2)? {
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
