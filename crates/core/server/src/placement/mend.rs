//! Giving each group its size, on nodes that stay and that it can reach.

use std::collections::BTreeSet;

use holdfast_wire::ids::NodeId;
use holdfast_wire::view::Change;
use holdfast_wire::view::orders::{Duty, Step};

use super::{Fitness, Group, NodeFacts, Plan, Presence, without};

impl Plan<'_> {
    /// All in one order: each takes a commit and a note on every node, and repairs wait meanwhile.
    pub(super) fn remove_drained(&self) -> Option<Change> {
        let holds = |node| self.view.groups().any(|(_, group)| group.hosts().any(|host| host == node));
        let duties = self.view.duties.iter();
        let drained = duties.filter(|&(&node, &duty)| duty == Duty::Draining && !holds(node));
        let steps: Vec<Step> = drained.map(|(&node, _)| Step::Assign(node, Duty::Removed)).collect();
        (!steps.is_empty()).then(|| Change::Ordered(self.view.order(steps)))
    }

    /// Replicas that are missing come before those that still serve.
    pub(super) fn mend(&self) -> Option<Change> {
        let step = |group: &Group, replicas: Vec<NodeId>| {
            self.may_move_to(group, &replicas).then(|| group.wanting(replicas))
        };
        let resized = self
            .groups
            .iter()
            .find_map(|group| step(group, self.shrink(group).or_else(|| self.grow(group))?));
        resized.or_else(|| {
            let groups = self.groups.iter().filter(|group| self.may_copy(group));
            let seats = groups.flat_map(|group| group.place.wanted.iter().map(move |&node| (group, node)));
            let mut leavers: Vec<_> =
                seats.filter(|&(group, node)| self.must_go(group, node) || self.should_go(node)).collect();
            leavers.sort_by_key(|&(group, node)| !self.is_away(group, node));
            let suspects = self.groups.iter().flat_map(|group| group.facts.stalled.iter().copied()).collect();
            leavers.into_iter().find_map(|(group, leaver)| {
                let mut replicas = without(&group.place.wanted, leaver);
                // Only a group that had to share a machine may go on sharing one.
                let heir = self.stand_in(group, &replicas, self.shared(leaver, &replicas).0, &suspects)?;
                if !self.must_go(group, leaver)
                    && (self.should_go(heir) || !self.has_room_for(heir, group, 1))
                {
                    return None;
                }
                replicas.push(heir);
                step(group, replicas)
            })
        })
    }

    fn is_away(&self, group: &Group, node: NodeId) -> bool {
        self.node(node).presence < Presence::Up || group.facts.stalled.contains(&node)
    }

    /// Its replicas may yet be of use, so they move only to where they fit.
    fn should_go(&self, node: NodeId) -> bool {
        matches!(self.node(node).fitness, Fitness::LongUnfit | Fitness::Erratic)
    }

    fn must_go(&self, group: &Group, node: NodeId) -> bool {
        let NodeFacts { presence, fitness, has_room, .. } = self.node(node);
        let will_not_vote = !has_room || fitness == Fitness::LongUnfit;
        !self.view.duty(node).stays()
            || presence == Presence::Gone
            || group.facts.gone.contains(&node)
            || will_not_vote && group.newcomers().any(|newcomer| newcomer == node)
    }

    /// The best node to join `rest`, among those that share a machine with at most `sharers` of them. One that seems to lack
    /// the room, or on which another group's replica is stalled, is the last choice but for an erratic one. It takes nothing that it cannot hold.
    fn stand_in(
        &self,
        group: &Group,
        rest: &[NodeId],
        sharers: usize,
        suspects: &BTreeSet<NodeId>,
    ) -> Option<NodeId> {
        let is_cramped = self.machine_count <= rest.len();
        let is_free =
            |node: &NodeId| !group.place.wanted.contains(node) && !group.facts.stalled.contains(node);
        let fits = |node: &NodeId| is_free(node) && (is_cramped || self.shared(*node, rest).0 <= sharers);
        let mut candidates = Vec::from_iter(self.takers(Presence::Up).filter(fits));
        if candidates.is_empty() {
            candidates
                .extend(self.available(Presence::Up).filter(|node| self.can_be_filled(*node) && fits(node)));
        }
        // Two that the group cannot reach would otherwise take turns for ever.
        let last_tried = |node: NodeId| group.facts.tried.iter().position(|&it| it == node);
        let longest_ago = candidates.iter().copied().map(last_tried).min()?;
        let takers = || candidates.iter().copied().filter(|&node| last_tried(node) == longest_ago);
        self.heir(
            group,
            rest,
            takers().filter(|&node| self.has_room_for(node, group, 1) && !suspects.contains(&node)),
        )
        .or_else(|| self.heir(group, rest, takers()))
    }

    fn shrink(&self, group: &Group) -> Option<Vec<NodeId>> {
        if group.place.wanted.len() <= group.goal.size {
            return None;
        }
        let mut replicas = group.place.wanted.clone();
        while replicas.len() > group.goal.size {
            let least_useful = replicas.iter().copied().max_by_key(|&node| {
                (
                    !self.view.duty(node).stays(),
                    self.is_away(group, node),
                    self.misfit(group, node, &replicas),
                    node,
                )
            });
            replicas = without(&replicas, least_useful?);
        }
        Some(replicas)
    }

    /// To the full size or not at all, since an even number of voters bears no more faults than one fewer.
    fn grow(&self, group: &Group) -> Option<Vec<NodeId>> {
        if group.place.wanted.len() >= group.goal.size || group.place.is_moving() || !self.may_copy(group) {
            return None;
        }
        let mut replicas = group.place.wanted.clone();
        while replicas.len() < group.goal.size {
            replicas.push(self.stand_in(group, &replicas, 0, &BTreeSet::new())?);
        }
        Some(replicas)
    }
}
