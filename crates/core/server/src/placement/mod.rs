//! The planner: one pure function from what is true now to the next step towards what should be.
//!
//! It keeps no plan, so a new leader of the root carries on where the last one stopped, and a command can tell when nothing is
//! left to do. The root and the homes go through the same rules, and differ only in their `Goal`. In order of urgency:
//!
//! 1. Each group has its size, on nodes that stay and that it can reach (`mend`).
//! 2. Its preferred leader is one that may lead (`leaders`).
//! 3. Nodes that are due to restart take their turns (`turns`).
//! 4. Its replicas share as few machines and domains as they can, spare the gateways, and go back where they were. The nodes' shares are even (`spread`, `leaders`).
//!
//! A rule that cannot help one group passes on to the next, and then to the next rule. Only two things are scarce: the allowance
//! of copies, and the turn to restart. A step holds either only while it can get on, so a stuck step holds up no other.
//!
//! A step only changes what is *wanted*. The group's leader gets there, and never drops a replica before its heir has caught up.

mod facts;
mod leaders;
mod machines;
mod mend;
mod spread;
#[cfg(test)]
mod tests;
mod turns;

use holdfast_wire::ids::{GroupId, NodeId};
use holdfast_wire::layout::{Grid, Layout, overlap, root_size};
use holdfast_wire::view::orders::Duty;
use holdfast_wire::view::{Change, GroupView, View};

pub use self::facts::{Facts, Fitness, GroupFacts, NodeFacts, Presence};
use self::machines::Machines;

/// One home in this many may be copying at a time, and always two.
const HOMES_PER_COPY: usize = 16;
/// A copy of so many takes no longer than a change of members.
const SMALL_HOME_PAGES: u64 = 2048;

/// What never changes in a cluster, as far as planning needs it.
#[derive(Debug)]
pub struct Planner {
    first_root: Vec<NodeId>,
    first_homes: Vec<Vec<NodeId>>,
    first_nodes: usize,
    replicas: u32,
    grid: Option<Grid>,
}

impl Planner {
    /// Works out where the groups were placed when the cluster was founded.
    pub fn new(layout: &Layout) -> Planner {
        Planner {
            first_root: layout.place_root(),
            first_homes: layout.place_homes(),
            first_nodes: layout.nodes.len(),
            replicas: layout.replicas,
            grid: Grid::of(layout),
        }
    }

    /// None if all is as it should be, or nothing can be done about the rest just now.
    pub fn next_step(&self, view: &View, facts: &Facts) -> Option<Change> {
        let plan = Plan::new(self, view, facts);
        let rules = [
            Plan::remove_drained,
            Plan::mend,
            Plan::prefer_leaders,
            Plan::take_turns,
            Plan::separate_replicas,
            Plan::even_out_replicas,
            Plan::even_out_leaders,
        ];
        rules.iter().find_map(|rule| rule(&plan))
    }
}

/// What should be true of one group.
#[derive(Clone, Copy)]
struct Goal<'a> {
    size: usize,
    /// It holds data, so it counts towards a node's share, and copying it takes some of the allowance.
    is_heavy: bool,
    /// Its first nodes. The root's are where a new program or node looks first, and the homes' make the fewest sets of machines.
    favourites: &'a [NodeId],
    /// It goes back to them, and stays, whatever their load. Not so a home once nodes were added, which must get their share.
    is_bound: bool,
    /// Its first placement, while it has that. This has the fewest replica sets, and is even enough to be left alone.
    as_founded: Option<&'a [NodeId]>,
}

/// A group that has a leader.
#[derive(Clone, Copy)]
struct Group<'a> {
    id: GroupId,
    place: &'a GroupView,
    facts: &'a GroupFacts,
    goal: Goal<'a>,
}

impl Group<'_> {
    /// The wanted replicas that do not vote yet.
    fn newcomers(&self) -> impl Iterator<Item = NodeId> {
        let votes = |node: &NodeId| self.place.members.contains(node) && !self.facts.learners.contains(node);
        self.place.wanted.iter().copied().filter(move |node| !votes(node))
    }

    /// Its replicas are where they are wanted, and each could lead.
    fn is_whole(&self) -> bool {
        !self.place.is_moving() && self.facts.behind.is_empty()
    }

    fn wanting(&self, replicas: Vec<NodeId>) -> Change {
        Change::Wanted { group: self.id, replicas }
    }
}

/// What is known while one step is chosen.
struct Plan<'a> {
    view: &'a View,
    nodes: &'a [NodeFacts],
    grid: Option<&'a Grid>,
    /// The root first.
    groups: Vec<Group<'a>>,
    /// For each node, the wanted replicas of each home that it is wanted for.
    homes_on: Vec<Vec<&'a [NodeId]>>,
    /// For each node, the pages of the groups that want it and have yet to tell it so.
    promised_pages: Vec<u64>,
    machines: Machines<'a>,
    /// Of the nodes that stay.
    machine_count: usize,
    /// As at the founding: there are cells, and a machine for each of a home's replicas.
    spares_gateways: bool,
    /// How many more homes may begin to copy.
    allowance: usize,
}

fn sorted(nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let mut nodes: Vec<NodeId> = nodes.collect();
    nodes.sort_unstable();
    nodes
}

fn without(nodes: &[NodeId], left_out: NodeId) -> Vec<NodeId> {
    nodes.iter().copied().filter(|&node| node != left_out).collect()
}

fn are_the_same(one: &[NodeId], other: &[NodeId]) -> bool {
    one.len() == other.len() && one.iter().all(|node| other.contains(node))
}

impl<'a> Plan<'a> {
    fn new(planner: &'a Planner, view: &'a View, facts: &'a Facts) -> Plan<'a> {
        let mut homes_on = vec![Vec::new(); view.nodes.len()];
        for home in &view.homes {
            home.wanted.iter().for_each(|&node| homes_on[node as usize].push(&home.wanted[..]));
        }
        let machines = Machines::new(view);
        let machine_count = machines.count();

        let has_first_nodes = view.nodes.len() == planner.first_nodes;
        let mut first_homes = view.homes.iter().zip(&planner.first_homes);
        let has_first_homes =
            has_first_nodes && first_homes.all(|(home, first)| are_the_same(&home.wanted, first));
        let has_first_root = has_first_nodes && are_the_same(&view.root.wanted, &planner.first_root);
        let goal = |id| match id {
            GroupId::Root => Goal {
                size: root_size(view.staying().count().max(1), machine_count, planner.replicas),
                is_heavy: false,
                favourites: &planner.first_root,
                is_bound: true,
                as_founded: has_first_root.then_some(&planner.first_root[..]),
            },
            GroupId::Home(home) => Goal {
                size: planner.replicas as usize,
                is_heavy: true,
                favourites: &planner.first_homes[home as usize],
                is_bound: has_first_nodes,
                as_founded: has_first_homes.then(|| &planner.first_homes[home as usize][..]),
            },
        };
        let led = view.groups().filter_map(|(id, place)| {
            Some(Group { id, place, facts: facts.groups.get(&id)?, goal: goal(id) })
        });
        let groups: Vec<Group> = led.collect();
        let mut promised_pages = vec![0; view.nodes.len()];
        for Group { place, facts, .. } in &groups {
            let untold = place.wanted.iter().filter(|node| !place.members.contains(node));
            untold.for_each(|&node| promised_pages[node as usize] += facts.pages);
        }
        let grid = planner.grid.as_ref();
        let mut plan = Plan {
            view,
            nodes: &facts.nodes,
            grid,
            groups,
            homes_on,
            promised_pages,
            machines,
            machine_count,
            spares_gateways: grid.is_some() && machine_count >= planner.replicas as usize,
            allowance: 0,
        };
        let copying =
            plan.groups.iter().filter(|group| group.goal.is_heavy && plan.is_copying(group)).count();
        plan.allowance = (view.homes.len() / HOMES_PER_COPY).max(2).saturating_sub(copying);
        plan
    }

    fn node(&self, node: NodeId) -> NodeFacts {
        self.nodes
            .get(node as usize)
            .copied()
            .unwrap_or(NodeFacts { presence: Presence::Silent, ..NodeFacts::WELL })
    }

    /// Whether a newcomer is being filled. One that cannot be loads no disk or link, nor does the rest of a move.
    fn is_copying(&self, group: &Group) -> bool {
        // Several newcomers are promoted one by one. In a small home they are full long before that.
        let take_turns = group.facts.pages <= SMALL_HOME_PAGES && group.facts.learners.len() > 1;
        let is_full = |node| take_turns && group.facts.learners.contains(&node);
        group
            .newcomers()
            .any(|node| self.can_be_filled(node) && !group.facts.stalled.contains(&node) && !is_full(node))
    }

    fn can_be_filled(&self, node: NodeId) -> bool {
        let NodeFacts { presence, fitness, has_room, .. } = self.node(node);
        presence >= Presence::Up && matches!(fitness, Fitness::Fit | Fitness::Erratic) && has_room
    }

    fn may_copy(&self, group: &Group) -> bool {
        !group.goal.is_heavy || self.allowance > 0 || self.is_copying(group)
    }

    /// A lone voter of the root that comes back with an old disk asks the nodes that it knew then whether the root has grown. So
    /// before it grows, the nodes that were there before a newcomer must have noted that one. A newcomer may be a node that was once
    /// removed, so any node that has ever run may have been there before it.
    fn may_move_to(&self, group: &Group, replicas: &[NodeId]) -> bool {
        let GroupView { wanted, leader, .. } = group.place;
        if group.id != GroupId::Root || wanted.len() > 1 {
            return true;
        }
        let newest = replicas.iter().copied().max().unwrap_or(0);
        let is_later = |node| node >= newest && self.view.registered_at(node).is_none();
        let has_noted = |node| self.node(node).presence == Presence::Steady && self.node(node).has_noted;
        // Its last other voter may be demoted already, and the view, and so the notes, not show it yet.
        let is_shrinking = group.place.is_moving() && leader.is_some_and(|(leader, _)| *wanted == [leader]);
        !is_shrinking && self.view.staying().all(|node| is_later(node) || has_noted(node))
    }

    fn load(&self, node: NodeId) -> usize {
        self.homes_on[node as usize].len()
    }

    /// The nodes that may be given work. One whose turn it is to restart is about to be away.
    fn available(&self, at_least: Presence) -> impl Iterator<Item = NodeId> {
        let is_serving = |&node: &NodeId| matches!(self.view.duty(node), Duty::Serving | Duty::DueToRestart);
        self.view.node_ids().filter(is_serving).filter(move |&node| self.node(node).presence >= at_least)
    }

    /// The nodes that may be given a replica.
    fn takers(&self, at_least: Presence) -> impl Iterator<Item = NodeId> {
        self.available(at_least)
            .filter(|&node| self.can_be_filled(node) && self.node(node).fitness == Fitness::Fit)
    }

    /// Whether the node has room for so many replicas of the group's size.
    fn has_room_for(&self, node: NodeId, group: &Group, replicas: u64) -> bool {
        self.node(node).free_pages.saturating_sub(self.promised_pages[node as usize])
            >= group.facts.pages * replicas
    }

    /// See [`overlap`].
    fn shared(&self, node: NodeId, others: &[NodeId]) -> (usize, usize) {
        let info = |node: NodeId| &self.view.nodes[node as usize];
        overlap(info(node), others.iter().map(|&other| info(other)))
    }

    /// A gateway has work enough, so it gets homes only if no other node will do.
    fn is_spared(&self, node: NodeId) -> bool {
        self.spares_gateways && self.machines.is_first_of_several(node)
    }

    /// How well `node` suits the group beside `rest`.
    fn misfit(&self, group: &Group, node: NodeId, rest: &[NodeId]) -> Misfit {
        let Goal { is_heavy, favourites, is_bound, .. } = group.goal;
        Misfit {
            shared: self.shared(node, rest),
            burdens_gateway: is_heavy && self.is_spared(node),
            is_astray: is_bound && !favourites.contains(&node),
        }
    }

    /// The best of `takers` to join `rest`. One that is still a member need not be copied.
    fn heir(&self, group: &Group, rest: &[NodeId], takers: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        let is_free = |node: &NodeId| {
            !group.place.wanted.contains(node) && !rest.contains(node) && !group.facts.stalled.contains(node)
        };
        takers.filter(is_free).min_by_key(|&node| {
            let is_new = !group.place.members.contains(&node);
            (self.misfit(group, node, rest), is_new, self.load(node), self.machines.novelty(node, rest))
        })
    }
}

/// What speaks against a replica's place, gravest first. The least is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Misfit {
    /// See [`overlap`].
    shared: (usize, usize),
    burdens_gateway: bool,
    is_astray: bool,
}
