//! Restarting nodes in turn: due, resting, restarting. The last step, back to serving, is taken by each node's new process.
//!
//! A node waits only for its own groups. If one of them can no longer spare it, it gives its turn back, and is of use again.
//! But a node that was told to restart and is not there stops all further turns: the release may be a bad one.

use std::collections::BTreeSet;

use holdfast_wire::ids::NodeId;
use holdfast_wire::view::Change;
use holdfast_wire::view::orders::{Duty, Step};

use super::{Fitness, Group, NodeFacts, Plan, Presence};

/// The others must carry the load of those that restart.
const NODES_PER_RESTARTING_NODE: usize = 8;

impl<'a> Plan<'a> {
    pub(super) fn take_turns(&self) -> Option<Change> {
        if self.view.duties.values().any(|duty| matches!(duty, Duty::Restarting { .. })) {
            return None;
        }
        let resting: Vec<NodeId> = self.with_duty(Duty::Resting).collect();
        let steps = if resting.is_empty() { self.begin_turn()? } else { self.go_on_with_turn(&resting)? };
        (!steps.is_empty()).then(|| Change::Ordered(self.view.order(steps)))
    }

    fn with_duty(&self, wanted: Duty) -> impl Iterator<Item = NodeId> {
        self.view.duties.iter().filter(move |(_, duty)| **duty == wanted).map(|(&node, _)| node)
    }

    /// The nodes that hold a replica of a group which has no leader, or of which `is_unfit` holds.
    fn hosts_of_unfit(&self, is_unfit: impl Fn(&Group<'a>) -> bool) -> BTreeSet<NodeId> {
        let fit: BTreeSet<_> =
            self.groups.iter().filter(|group| !is_unfit(group)).map(|group| group.id).collect();
        self.view.groups().filter(|(id, _)| !fit.contains(id)).flat_map(|(_, place)| place.hosts()).collect()
    }

    fn begin_turn(&self) -> Option<Vec<Step>> {
        self.with_duty(Duty::DueToRestart).next()?;
        let has_had_its_turn =
            |&node: &NodeId| self.view.restart_roll.contains(&node) && self.view.duty(node) == Duty::Serving;
        let is_away = |node| self.node(node).presence < Presence::Up && !self.view.is_given_up(node);
        if self.view.node_ids().filter(has_had_its_turn).any(is_away) {
            return None;
        }
        // A leader takes a while to notice that the nodes before these have a new incarnation to catch up.
        let is_catching_up = |group: &Group| {
            let mut done = group.place.hosts().filter(has_had_its_turn);
            done.any(|node| !group.facts.is_steady || group.facts.behind.contains(&node))
        };
        if self.groups.iter().any(is_catching_up) {
            return None;
        }
        let needed = self.hosts_of_unfit(|group| !(group.is_whole() && group.facts.is_steady));
        let is_spare = |node: &NodeId| !needed.contains(node) && self.node(*node).presence >= Presence::Up;
        let wave = self.wave(self.with_duty(Duty::DueToRestart).filter(is_spare));
        Some(wave.into_iter().map(|node| Step::Assign(node, Duty::Resting)).collect())
    }

    fn go_on_with_turn(&self, resting: &[NodeId]) -> Option<Vec<Step>> {
        let can_spare = |group: &Group| group.facts.behind.iter().all(|node| resting.contains(node));
        let mut needed = self
            .hosts_of_unfit(|group| group.place.is_moving() || group.facts.is_steady && !can_spare(group));
        // On slow disks the hand-over itself leaves a group without a leader, and its members behind, for seconds.
        needed.retain(|&node| resting.contains(&node) && self.has_trouble_beside(node));
        // Replicas may have moved since the wave was picked.
        let wave = self.wave(resting.iter().copied().filter(|node| !needed.contains(node)));
        if wave.len() < resting.len() {
            let others = resting.iter().filter(|node| !wave.contains(node));
            return Some(others.map(|&node| Step::Assign(node, Duty::DueToRestart)).collect());
        }
        let is_led_by_wave = |group: &Group| {
            group.place.wanted.len() > 1 && group.place.leader.is_some_and(|(it, _)| wave.contains(&it))
        };
        let waiting = self.hosts_of_unfit(|group| is_led_by_wave(group) || !can_spare(group));
        let restarting = Duty::Restarting { since: self.view.version + 1 };
        let are_free = wave.iter().all(|node| !waiting.contains(node));
        are_free.then(|| wave.iter().map(|&node| Step::Assign(node, restarting)).collect())
    }

    /// Whether a group of this node is moving, or has another member that is more than slow.
    fn has_trouble_beside(&self, node: NodeId) -> bool {
        let has_failed = |other| {
            let NodeFacts { presence, fitness, has_room, .. } = self.node(other);
            other != node && (presence < Presence::Up || fitness == Fitness::LongUnfit || !has_room)
        };
        let is_stalled = |id| self.groups.iter().any(|it| it.id == id && !it.facts.stalled.is_empty());
        let mut own = self.view.groups().filter(|(_, place)| place.hosts().any(|host| host == node));
        own.any(|(id, place)| place.is_moving() || place.hosts().any(has_failed) || is_stalled(id))
    }

    /// The first of these nodes, and those that may be away with it. They share no group, and are in one cell, so that
    /// each message batch keeps a corner. They are no more than have had their turn, so a bad release stops at one node.
    fn wave(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let view = self.view;
        let done = view.staying().filter(|&node| view.duty(node) == Duty::Serving).count();
        let most = done.min(view.staying().count() / NODES_PER_RESTARTING_NODE).max(1);
        let cell = |node| self.grid.and_then(|grid| Some(grid.cell_of(grid.place_of(node)?)));
        let mut wave = Vec::new();
        let mut needed = BTreeSet::new();
        for node in nodes {
            if wave.len() < most && !needed.contains(&node) && wave.iter().all(|&it| cell(it) == cell(node)) {
                wave.push(node);
                let groups = view.groups().filter(|(_, group)| group.hosts().any(|host| host == node));
                needed.extend(groups.flat_map(|(_, group)| group.hosts()));
            }
        }
        wave
    }
}
