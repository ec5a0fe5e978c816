//! Choosing where replicas and leaders go, one step at a time.
//!
//! The planner keeps no plan. Each step is worked out from the view alone, so a new leader of the root carries on
//! where the last one stopped, and a command can tell when nothing is left to do. In order of urgency:
//!
//! 1. Replicas leave the nodes that are gone or draining.
//! 2. The root is kept at its size, and if it can be, on its first nodes (`root`).
//! 3. Replicas, and then preferred leaders, are spread evenly (`spread`).
//!
//! A step only changes what is *wanted*. The group's leader adds the newcomer before it drops anyone.

mod root;
mod spread;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::ids::{GroupId, NodeId};
use holdfast_wire::layout::{Layout, overlap};
use holdfast_wire::view::orders::{Duty, Step};
use holdfast_wire::view::{Change, GroupView, View};

/// One group in this many may be copying at a time, and always two.
const GROUPS_PER_MOVE: usize = 16;

/// How a node has been heard from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    /// Silent for long enough to be replaced.
    Gone,
    /// Not heard lately, but it may yet come back.
    Silent,
    /// Heard lately.
    Up,
    /// Up for long enough to be given work that could stay where it is, and it has noted the operator's last order.
    Steady,
}

/// Chooses the next move of a replica or a leader. It keeps no history, so a new root leader carries on where the last stopped.
#[derive(Debug)]
pub struct Planner {
    founders: Vec<NodeId>,
    first_homes: Vec<Vec<NodeId>>,
    first_nodes: usize,
    replicas: u32,
}

impl Planner {
    /// Works out where the groups were placed when the cluster was founded.
    pub fn new(layout: &Layout) -> Planner {
        let founders = layout.place_root();
        let first_homes = layout.place_homes();
        Planner { founders, first_homes, first_nodes: layout.nodes.len(), replicas: layout.replicas }
    }

    /// `presence` is indexed by [`NodeId`]. `is_whole`: the group's leader finds every wanted replica that it has fit and in step.
    pub fn next_step(
        &self,
        view: &View,
        presence: &[Presence],
        is_whole: &dyn Fn(GroupId) -> bool,
    ) -> Option<Change> {
        let is_as_founded = view.nodes.len() == self.first_nodes
            && view.homes.iter().map(|home| &home.wanted).eq(&self.first_homes);
        if is_as_founded
            && view.root.wanted == self.founders
            && view.duties.is_empty()
            && !presence.contains(&Presence::Gone)
        {
            return None;
        }
        let plan = Plan::new(view, self, presence, is_whole);
        // The first placement has the fewest replica sets, and is even enough to be left alone.
        let may_spread = !is_as_founded && !view.duties.values().any(|duty| duty.restarts());
        (plan.remove_drained().or_else(|| plan.tend_root()).or_else(|| plan.evacuate()))
            .or_else(|| may_spread.then(|| plan.spread_replicas().or_else(|| plan.spread_leaders()))?)
    }
}

/// What is known while one step is chosen.
struct Plan<'a> {
    view: &'a View,
    founders: &'a [NodeId],
    /// Of each home.
    replicas: u32,
    presence: &'a [Presence],
    is_whole: &'a dyn Fn(GroupId) -> bool,
    /// For each node, the homes that it is wanted for.
    homes_on: Vec<Vec<usize>>,
    /// How many homes are wanted on each set of nodes.
    sets: BTreeMap<Vec<NodeId>, usize>,
    /// Of the nodes that stay.
    machines: usize,
    moving: usize,
    /// Of those that are moving.
    copying: usize,
}

fn sorted(nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let mut nodes: Vec<NodeId> = nodes.collect();
    nodes.sort_unstable();
    nodes
}

fn without(nodes: &[NodeId], left_out: NodeId) -> Vec<NodeId> {
    nodes.iter().copied().filter(|&node| node != left_out).collect()
}

impl<'a> Plan<'a> {
    fn new(
        view: &'a View,
        planner: &'a Planner,
        presence: &'a [Presence],
        is_whole: &'a dyn Fn(GroupId) -> bool,
    ) -> Plan<'a> {
        let mut homes_on = vec![Vec::new(); view.nodes.len()];
        let mut sets = BTreeMap::new();
        for (home, group) in view.homes.iter().enumerate() {
            group.wanted.iter().for_each(|&node| homes_on[node as usize].push(home));
            *sets.entry(sorted(group.wanted.iter().copied())).or_default() += 1;
        }
        let machines: BTreeSet<_> = view.staying().map(|node| view.nodes[node as usize].machine()).collect();
        let machines = machines.len();
        let founders = &planner.founders[..];
        let replicas = planner.replicas;
        let mut plan = Plan {
            view,
            founders,
            replicas,
            presence,
            is_whole,
            homes_on,
            sets,
            machines,
            moving: 0,
            copying: 0,
        };
        plan.moving = view.groups().filter(|(_, group)| group.is_moving() && plan.is_led(group)).count();
        plan.copying =
            view.groups().filter(|&(id, group)| plan.is_copying(id, group) && plan.is_led(group)).count();
        plan
    }

    fn presence(&self, node: NodeId) -> Presence {
        self.presence.get(node as usize).copied().unwrap_or(Presence::Silent)
    }

    /// A group without a live leader cannot move, and must not use up the allowance.
    fn is_led(&self, group: &GroupView) -> bool {
        group.leader.is_some_and(|(leader, _)| self.presence(leader) >= Presence::Up)
    }

    /// The second half of a move only drops the old replicas. It takes as many entries as the first, but loads no disk or link.
    fn is_copying(&self, id: GroupId, group: &GroupView) -> bool {
        let has_arrived =
            || group.wanted.iter().all(|node| group.members.contains(node)) && (self.is_whole)(id);
        group.is_moving() && !has_arrived()
    }

    fn may_start(&self) -> bool {
        self.copying < (self.view.homes.len() / GROUPS_PER_MOVE).max(2)
    }

    fn load(&self, node: NodeId) -> usize {
        self.homes_on[node as usize].len()
    }

    /// The nodes that may be given a replica.
    fn takers(&self, at_least: Presence) -> impl Iterator<Item = NodeId> {
        self.view.staying().filter(move |&node| self.presence(node) >= at_least)
    }

    /// See [`overlap`].
    fn shared(&self, node: NodeId, others: &[NodeId]) -> (usize, usize) {
        let info = |node: NodeId| &self.view.nodes[node as usize];
        overlap(info(node), others.iter().map(|&other| info(other)))
    }

    /// What it costs to put `node` beside `rest`: a set that no home has yet, and peers that it has no links to.
    fn novelty(&self, node: NodeId, rest: &[NodeId]) -> (bool, usize) {
        let homes = || self.homes_on[node as usize].iter().map(|&home| &self.view.homes[home].wanted);
        let strangers = rest.iter().filter(|peer| !homes().any(|wanted| wanted.contains(peer)));
        (!self.sets.contains_key(&sorted(rest.iter().copied().chain([node]))), strangers.count())
    }

    /// The best node to join `rest`, among those that share a machine with at most `sharers` of them.
    fn heir(&self, group: &GroupView, rest: &[NodeId], sharers: usize) -> Option<NodeId> {
        let is_cramped = self.machines <= rest.len();
        let free =
            self.takers(Presence::Up).filter(|node| !group.wanted.contains(node) && !rest.contains(node));
        free.filter(|&node| is_cramped || self.shared(node, rest).0 <= sharers)
            .min_by_key(|&node| (self.shared(node, rest), self.load(node), self.novelty(node, rest)))
    }

    /// Replicas that are gone come before those that still serve.
    fn evacuate(&self) -> Option<Change> {
        let must_go = |node| !self.view.duty(node).stays() || self.presence(node) == Presence::Gone;
        let groups = self.view.groups();
        let groups = groups
            .filter(|&(id, group)| self.is_led(group) && (self.may_start() || self.is_copying(id, group)));
        let leavers = groups.flat_map(|(id, group)| group.wanted.iter().map(move |&node| (id, group, node)));
        let mut leavers: Vec<_> = leavers.filter(|&(.., node)| must_go(node)).collect();
        leavers.sort_by_key(|&(.., node)| self.presence(node) >= Presence::Up);
        leavers.into_iter().find_map(|(id, group, leaver)| {
            let mut replicas = without(&group.wanted, leaver);
            // Only a group that had to share a machine may go on sharing one.
            replicas.push(self.heir(group, &replicas, self.shared(leaver, &replicas).0)?);
            (id != GroupId::Root || self.root_may_move_to(&replicas))
                .then_some(Change::Wanted { group: id, replicas })
        })
    }

    /// All in one order: each takes a commit and a note on every node, and repairs wait meanwhile.
    fn remove_drained(&self) -> Option<Change> {
        let holds = |node| self.view.groups().any(|(_, group)| group.hosts().any(|host| host == node));
        let duties = self.view.duties.iter();
        let drained = duties.filter(|&(&node, &duty)| duty == Duty::Draining && !holds(node));
        let steps: Vec<Step> = drained.map(|(&node, _)| Step::Assign(node, Duty::Removed)).collect();
        (!steps.is_empty()).then(|| Change::Ordered(self.view.order(steps)))
    }
}
