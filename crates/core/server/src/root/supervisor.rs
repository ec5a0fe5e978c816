//! The root leader's care of the nodes: who is heard from, what to move next, and whose turn it is to restart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_wire::identity::is_won_by_force;
use holdfast_wire::ids::{GroupId, NodeId, Position};
use holdfast_wire::layout::Grid;
use holdfast_wire::message::BEAT_INTERVAL;
use holdfast_wire::time::Now;
use holdfast_wire::view::orders::{Duty, Step};
use holdfast_wire::view::{Change, View};

use crate::host::Host;
use crate::placement::{Planner, Presence};

const STEADY_AFTER: Duration = Duration::from_secs(2);
/// How long to rest when there was nothing to do. Finding that out takes a walk over every home.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
/// The others must carry the load of those that restart.
const NODES_PER_RESTARTING_NODE: usize = 8;

/// What a group's leader has been saying.
#[derive(Debug)]
struct Health {
    behind: Vec<NodeId>,
    /// It has said the same from then until then.
    since: Now,
    until: Now,
}

#[derive(Debug)]
pub(super) struct Supervisor {
    planner: Planner,
    grid: Option<Grid>,
    elected_at: Now,
    plan_at: Now,
    /// Each node has been heard without a break from then until then.
    heard: BTreeMap<NodeId, (Now, Now)>,
    /// The newest view that each node has noted on its disk.
    noted_versions: BTreeMap<NodeId, u64>,
    health: BTreeMap<GroupId, Health>,
    /// The last order, and when this leader first saw it.
    ordered: (u64, Now),
    /// The root's last change of members, and the version at which this leader first saw it.
    root_changed: (Position, u64),
}

impl Supervisor {
    pub fn new(cx: &Host) -> Supervisor {
        Supervisor {
            planner: Planner::new(&cx.shared.config.layout),
            grid: Grid::of(&cx.shared.config.layout),
            elected_at: cx.clock.now,
            // By then every node that is up has reported.
            plan_at: cx.clock.now + cx.timers.stall,
            heard: BTreeMap::new(),
            noted_versions: BTreeMap::new(),
            health: BTreeMap::new(),
            ordered: (0, cx.clock.now),
            root_changed: (Position::default(), 0),
        }
    }

    pub fn hear_node(&mut self, node: NodeId, noted_version: u64, cx: &Host) {
        let known = self.noted_versions.entry(node).or_default();
        *known = noted_version.max(*known);
        let since = if self.presence(node, cx) >= Presence::Up { self.heard[&node].0 } else { cx.clock.now };
        self.heard.insert(node, (since, cx.clock.now));
    }

    pub fn hear_group(&mut self, group: GroupId, behind: Vec<NodeId>, cx: &Host) {
        let same = self.health(group, cx).filter(|health| health.behind == behind);
        let since = same.map_or(cx.clock.now, |health| health.since);
        self.health.insert(group, Health { behind, since, until: cx.clock.now });
    }

    fn presence(&self, node: NodeId, cx: &Host) -> Presence {
        let heard = self.heard.get(&node).copied();
        match heard.filter(|&(_, last)| cx.clock.now < last + cx.timers.outage) {
            Some((since, last)) if last >= since + STEADY_AFTER => Presence::Steady,
            Some(_) => Presence::Up,
            None if cx.clock.now
                > heard.map_or(self.elected_at, |it| it.1) + cx.shared.config.layout.timing.repair() =>
            {
                Presence::Gone
            }
            None => Presence::Silent,
        }
    }

    pub fn is_silent(&self, node: NodeId, cx: &Host) -> bool {
        self.presence(node, cx) < Presence::Up
    }

    /// Whether all nodes, draining or not, have noted the root's present members and the last order. A lone voter that comes back with
    /// an older disk is then refused by whichever it asks. It cannot know a node after `newcomer` that has never run.
    pub fn is_noted_before(&self, newcomer: NodeId, view: &View) -> bool {
        let (changed_at, version) = self.root_changed;
        let has_noted = |node| self.noted_versions.get(&node) >= Some(&version.max(view.ordered_at));
        let is_later = |node| node > newcomer && view.registered_at(node).is_none();
        // A root is forced on because nodes are gone, and must not be left with one voter for want of them.
        // That holds only for the leader that `force` made. A later one has yet to hear from nodes that were never gone.
        let is_forced_on = view.root.leader.is_some_and(|(_, term)| is_won_by_force(term));
        let is_given_up = |node| is_forced_on && !self.noted_versions.contains_key(&node);
        changed_at == view.root.changed_at
            && view.node_ids().all(|node| has_noted(node) || is_later(node) || is_given_up(node))
    }

    fn health(&self, group: GroupId, cx: &Host) -> Option<&Health> {
        self.health
            .get(&group)
            .filter(|health| cx.clock.now < health.until + BEAT_INTERVAL * 2 + cx.timers.stall / 2)
    }

    pub fn next_change(&mut self, view: &View, cx: &Host) -> Option<Change> {
        if cx.clock.now < self.plan_at {
            return None;
        }
        if self.ordered.0 != view.ordered_at {
            self.ordered = (view.ordered_at, cx.clock.now);
        }
        if self.root_changed.0 != view.root.changed_at {
            self.root_changed = (view.root.changed_at, view.version);
        }
        // A former voter that has not noted that the root is down to one could stand with that one's old disk, and ask nobody else.
        let is_lone = view.root.wanted.len() == 1;
        let must_note = view.ordered_at.max(if is_lone { self.root_changed.1 } else { 0 });
        let presence = |node| match self.noted_versions.get(&node) {
            Some(&version) if version >= must_note => self.presence(node, cx),
            _ => self.presence(node, cx).min(Presence::Up),
        };
        let presence: Vec<_> = (0..view.nodes.len() as NodeId).map(presence).collect();
        let is_whole = |id| {
            let (Some(health), Some(group)) = (self.health(id, cx), view.group(id)) else { return false };
            health.behind.iter().all(|node| !group.wanted.contains(node))
        };
        let change = self
            .planner
            .next_step(view, &presence, &is_whole)
            .or_else(|| Some(Change::Ordered(view.order(self.next_turn(view, cx)?))));
        if change.is_none() {
            self.plan_at = cx.clock.now + IDLE_INTERVAL;
        }
        change
    }

    /// The next step of a restart. The last one, back to serving, is taken by each node's new incarnation.
    fn next_turn(&self, view: &View, cx: &Host) -> Option<Vec<Step>> {
        let with =
            |wanted| view.duties.iter().filter(move |(_, duty)| **duty == wanted).map(|(&node, _)| node);
        if view.duties.values().any(|duty| matches!(duty, Duty::Restarting { .. })) {
            return None;
        }
        if with(Duty::Resting).next().is_some() {
            // Replicas may have moved since the wave was picked.
            let wave = self.wave(with(Duty::Resting), view);
            let can_spare = |health: &Health| health.behind.iter().all(|behind| wave.contains(behind));
            let spares = view.groups().all(|(id, group)| {
                let leads = |&node: &NodeId| group.leader.is_some_and(|(leader, _)| leader == node);
                wave.iter().all(|node| !leads(node) || group.wanted == [*node])
                    && self.health(id, cx).is_some_and(can_spare)
            });
            let restarting = Duty::Restarting { since: view.version + 1 };
            let step =
                |node| Step::Assign(node, if wave.contains(&node) { restarting } else { Duty::DueToRestart });
            return spares.then(|| with(Duty::Resting).map(step).collect());
        }
        // A leader takes a while to notice that the nodes before these have a new incarnation to catch up.
        let is_sound = |health: &Health| {
            health.behind.is_empty() && health.until >= health.since.max(self.ordered.1) + cx.timers.stall
        };
        with(Duty::DueToRestart).next()?;
        let are_sound =
            view.groups().all(|(id, group)| !group.is_moving() && self.health(id, cx).is_some_and(is_sound));
        let step = |node| Step::Assign(node, Duty::Resting);
        are_sound.then(|| self.wave(with(Duty::DueToRestart), view).into_iter().map(step).collect())
    }

    /// The first of these nodes, and those that may be away with it. They share no group, and are in one cell, so that
    /// each message batch keeps a corner. They are no more than have had their turn, so a bad release stops at one node.
    fn wave(&self, nodes: impl Iterator<Item = NodeId>, view: &View) -> Vec<NodeId> {
        let done = view.staying().filter(|&node| view.duty(node) == Duty::Serving).count();
        let most = done.min(view.staying().count() / NODES_PER_RESTARTING_NODE).max(1);
        let cell = |node| self.grid.as_ref().and_then(|grid| Some(grid.cell_of(grid.place_of(node)?)));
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
