//! The root leader's care of the nodes. It turns their reports into [`Facts`], and asks the planner what to do about them.
//! All timing of repairs, restarts and moves is here, and all choices are there.

use std::collections::BTreeMap;

use holdfast_wire::identity::{ProcessId, is_won_by_force};
use holdfast_wire::ids::{GroupId, NodeId, Position};
use holdfast_wire::message::Report;
use holdfast_wire::reach::Obstacle;
use holdfast_wire::time::Now;
use holdfast_wire::view::orders::Duty;
use holdfast_wire::view::{Change, View};

use super::downtime::{Downtime, Work};
use super::replays::Replays;
use crate::host::Host;
use crate::placement::{Facts, Fitness, GroupFacts, NodeFacts, Planner, Presence};

/// What a node has been saying.
#[derive(Debug)]
struct NodeReports {
    /// It has been heard without a break from then until then.
    since: Now,
    until: Now,
    /// The newest view that it has noted on its disk.
    noted_version: u64,
    has_room: bool,
    free_pages: u64,
    is_full_of_outcomes: bool,
    is_fit: bool,
    /// When it was last unfit, other than just after an absence.
    faltered_at: Option<Now>,
    /// The last that asked to be registered, and since when it has been heard without a break.
    process: Option<ProcessId>,
    running_since: Now,
    distrusted_since: Option<Now>,
}

/// What a group's leader has been saying.
#[derive(Debug)]
struct GroupReports {
    behind: Vec<NodeId>,
    /// It has named the same as behind from then until then.
    since: Now,
    until: Now,
    learners: Vec<NodeId>,
    stalled_since: BTreeMap<NodeId, Now>,
    /// See [`GroupFacts::tried`].
    tried: Vec<NodeId>,
    pages: u64,
}

#[derive(Debug)]
pub(super) struct Supervisor {
    planner: Planner,
    pub downtime: Downtime,
    replays: Replays,
    elected_at: Now,
    plan_at: Now,
    nodes: BTreeMap<NodeId, NodeReports>,
    groups: BTreeMap<GroupId, GroupReports>,
    /// The last order, and when this leader first saw it.
    ordered: (u64, Now),
    /// The root's last change of members, and the version at which this leader first saw it.
    root_changed: (Position, u64),
}

impl Supervisor {
    pub fn new(cx: &Host) -> Supervisor {
        Supervisor {
            planner: Planner::new(&cx.shared.config.layout),
            elected_at: cx.clock.now,
            // By then every node that is up has reported.
            plan_at: cx.clock.now + cx.timers.stall,
            downtime: Downtime::new(cx.clock.now + cx.timers.stall, cx),
            replays: Replays::default(),
            nodes: BTreeMap::new(),
            groups: BTreeMap::new(),
            ordered: (0, cx.clock.now),
            root_changed: (Position::default(), 0),
        }
    }

    pub fn hear_node(&mut self, node: NodeId, report: &Report, cx: &Host) {
        let now = cx.clock.now;
        let known = self.nodes.get(&node);
        let since = known.filter(|_| !self.is_silent(node, cx)).map_or(now, |known| known.since);
        let noted_version = known.map_or(0, |known| known.noted_version).max(report.noted_version);
        let process = report.unregistered.or(known.and_then(|known| known.process));
        let running_since = known
            .filter(|known| known.process == process)
            .map_or(now, |known| known.running_since.max(since));
        // An absence begins with a stall that passes for work, or that a new leader does not count.
        let counted_from = known.map_or(self.elected_at, |it| it.until + cx.timers.outage) + cx.timers.stall;
        let has_restarted =
            process != known.and_then(|it| it.process) && cx.view.registered_at(node).is_some();
        let was_away =
            has_restarted || now >= known.map_or(self.elected_at, |it| it.until) + cx.timers.outage;
        if was_away && !matches!(cx.view.duty(node), Duty::Restarting { .. }) {
            let counted_until = self.replays.awaited_since(node, cx).unwrap_or(now);
            self.downtime.note_return(node, counted_until.saturating_sub(counted_from), cx);
        }
        let distrusted_since =
            report.is_distrusted.then(|| known.and_then(|known| known.distrusted_since).unwrap_or(now));
        let Report { has_room, free_pages, is_full_of_outcomes, is_fit, .. } = *report;
        let falters = !is_fit && now >= running_since + cx.timers.probation && !cx.view.duty(node).restarts();
        let faltered_at = falters.then_some(now).or(known.and_then(|known| known.faltered_at));
        self.nodes.insert(
            node,
            NodeReports {
                since,
                until: now,
                noted_version,
                has_room,
                free_pages,
                is_full_of_outcomes,
                is_fit,
                faltered_at,
                process,
                running_since,
                distrusted_since,
            },
        );
    }

    pub fn hear_replay(&mut self, node: NodeId, bytes: u64, cx: &Host) {
        self.replays.hear(node, bytes, self.nodes.get(&node).map(|it| it.until), cx.clock.now);
    }

    pub fn hear_group(
        &mut self,
        group: GroupId,
        behind: Vec<NodeId>,
        learners: Vec<NodeId>,
        stalled: Vec<NodeId>,
        pages: u64,
        cx: &Host,
    ) {
        let now = cx.clock.now;
        let known = self.groups.get(&group);
        let since =
            known.filter(|it| it.is_fresh(cx) && it.behind == behind).map_or(now, |known| known.since);
        let first_named = |node| known.and_then(|known| known.stalled_since.get(&node)).map_or(now, |&at| at);
        let stalled_since = BTreeMap::from_iter(stalled.into_iter().map(|node| (node, first_named(node))));
        let mut tried = known.map_or(Vec::new(), |known| known.tried.clone());
        for &learner in learners.iter().filter(|node| stalled_since.contains_key(node)) {
            tried.retain(|&node| node != learner);
            tried.push(learner);
        }
        self.groups
            .insert(group, GroupReports { behind, since, until: now, learners, stalled_since, tried, pages });
    }

    pub fn presence(&self, node: NodeId, cx: &Host) -> Presence {
        let heard = self.nodes.get(&node);
        match heard.filter(|it| cx.clock.now < it.until + cx.timers.outage) {
            Some(it) if it.until >= it.since + cx.timers.probation => Presence::Steady,
            Some(_) => Presence::Up,
            None if self.replays.is_awaited(node, cx) => Presence::Silent,
            None if is_due_for_repair(heard.map_or(self.elected_at, |it| it.until), cx) => Presence::Gone,
            None => Presence::Silent,
        }
    }

    /// Whether it was among the first to report to this leader, and has gone on since.
    pub fn has_always_heard(&self, node: NodeId, cx: &Host) -> bool {
        let is_early = |it: &NodeReports| it.since < self.elected_at + cx.timers.stall;
        self.nodes.get(&node).is_some_and(is_early) && !self.is_silent(node, cx)
    }

    /// Call at each tick.
    pub fn count_downtime(&mut self, view: &View, cx: &Host) {
        let nodes = view.node_ids().map(|node| (node, self.work_of(node, view, cx))).collect();
        self.downtime.count(nodes, cx);
    }

    fn work_of(&self, node: NodeId, view: &View, cx: &Host) -> Work {
        // Its small answers get through, but it could not take a large entry, or pass one on.
        let loses_entries = (cx.health.suspects.verdict_on(node))
            .is_some_and(|it| it.obstacle == Obstacle::NoLargePackets && !it.is_for_programs_only);
        let relapse = cx.timers.memory.min(cx.shared.config.layout.timing.repair());
        match self.nodes.get(&node).filter(|_| !self.is_silent(node, cx)) {
            // It is unfit by order.
            Some(_) if view.duty(node) == Duty::Resting => Work::Unproven,
            Some(it) if !it.is_fit || loses_entries => Work::Unable,
            Some(it) if it.until < it.running_since + cx.timers.probation => Work::Unproven,
            Some(it) if cx.clock.now > it.until + cx.timers.stall => Work::Unproven,
            // So stalls that keep coming add up, however short they are.
            Some(it) if it.faltered_at.is_some_and(|at| cx.clock.now < at + relapse) => Work::Unproven,
            Some(_) => Work::Able,
            None if self.replays.is_awaited(node, cx) => Work::Unproven,
            None => Work::Unable,
        }
    }

    pub fn is_silent(&self, node: NodeId, cx: &Host) -> bool {
        self.presence(node, cx) < Presence::Up
    }

    /// A node that has been stopped keeps nobody out. The leader's own counts before its first report.
    /// Nor does a full disk that its groups can do without.
    pub fn has_room_for_an_epoch(&self, cx: &Host) -> bool {
        let has_room = |node: &&NodeId| !self.is_silent(**node, cx) && self.nodes[node].has_room;
        let is_needed = |node| {
            let mut groups = cx.view.groups().map(|(_, it)| &it.members).filter(|it| it.contains(&node));
            groups.any(|members| members.iter().filter(has_room).count() <= members.len() / 2)
        };
        !cx.room.bars_programs()
            && self.nodes.iter().all(|(&node, it)| {
                !it.is_full_of_outcomes || self.is_silent(node, cx) || !it.has_room && !is_needed(node)
            })
    }

    pub fn has_noted(&self, node: NodeId, version: u64) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.noted_version >= version)
    }

    /// Whether enough nodes have noted the root's present members and the last order for `newcomer` to join `voters`. Former
    /// members that come back with older disks are then refused by a node that they must ask.
    ///
    /// They ask more than half of the nodes that are no members, so half will do. A lone voter needs all, draining or not. But it cannot
    /// know a node after `newcomer` that has never run.
    pub fn is_noted_before(&self, newcomer: NodeId, voters: &[NodeId], view: &View) -> bool {
        let (changed_at, version) = self.root_changed;
        let has_noted = |node| self.has_noted(node, version.max(view.ordered_at));
        let is_later = |node| node > newcomer && view.registered_at(node).is_none();
        // A root is forced on because nodes are gone, and must not be left with one voter for want of them.
        // That holds only for the leader that `force` made. A later one has yet to hear from nodes that were never gone.
        let is_forced_on = view.root.leader.is_some_and(|(_, term)| is_won_by_force(term));
        let is_given_up = |node| is_forced_on && !self.nodes.contains_key(&node);
        if changed_at != view.root.changed_at {
            return false;
        }
        if voters.len() == 1 {
            return view.node_ids().all(|node| has_noted(node) || is_later(node) || is_given_up(node));
        }
        let asked = || view.asked_before_promotion(voters).filter(|&node| !is_given_up(node));
        2 * asked().filter(|&node| has_noted(node)).count() >= asked().count()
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
        let nodes = (0..view.nodes.len() as NodeId).map(|node| self.facts_of_node(node, view, cx));
        let fresh = self.groups.iter().filter(|(_, reports)| reports.is_fresh(cx));
        let groups = fresh.map(|(&group, reports)| (group, self.facts_of_group(reports, cx)));
        let change =
            self.planner.next_step(view, &Facts { nodes: nodes.collect(), groups: groups.collect() });
        if change.is_none() {
            // Finding that there is nothing to do takes a walk over every home.
            self.plan_at = cx.clock.now + cx.timers.failover;
        }
        change
    }

    fn facts_of_node(&self, node: NodeId, view: &View, cx: &Host) -> NodeFacts {
        // A former voter that has not noted that the root is down to one could stand with that one's old disk, and ask nobody else.
        let is_lone = view.root.wanted.len() == 1;
        let must_note = view.ordered_at.max(if is_lone { self.root_changed.1 } else { 0 });
        let has_room = self.nodes.get(&node).is_none_or(|it| it.has_room);
        let is_often_down = self.downtime.of(node) > cx.shared.config.layout.timing.repair();
        let fitness = match self.nodes.get(&node).is_none_or(|it| it.is_fit) {
            _ if is_often_down && self.work_of(node, view, cx) == Work::Able => Fitness::Erratic,
            _ if is_often_down => Fitness::LongUnfit,
            true => Fitness::Fit,
            false => Fitness::Unfit,
        };
        // Its groups have taken the lead from it by themselves. Choosing again costs hand-overs, so it is for a limp that lasts.
        let distrusted_since = self.nodes.get(&node).and_then(|it| it.distrusted_since);
        let limps_for_good = distrusted_since.is_some_and(|since| is_due_for_repair(since, cx));
        NodeFacts {
            fitness,
            presence: self.presence(node, cx),
            has_noted: self.has_noted(node, must_note),
            has_room,
            free_pages: self.nodes.get(&node).map_or(0, |it| it.free_pages),
            may_lead: has_room && !limps_for_good,
        }
    }

    fn facts_of_group(&self, reports: &GroupReports, cx: &Host) -> GroupFacts {
        let stalled = || reports.stalled_since.iter();
        GroupFacts {
            behind: reports.behind.clone(),
            is_steady: reports.until >= reports.since.max(self.ordered.1) + cx.timers.stall,
            pages: reports.pages,
            learners: reports.learners.clone(),
            tried: reports.tried.clone(),
            stalled: stalled().map(|(&node, _)| node).collect(),
            gone: stalled()
                .filter(|&(&node, &since)| is_due_for_repair(since, cx) && !self.replays.is_awaited(node, cx))
                .map(|(&node, _)| node)
                .collect(),
        }
    }
}

impl GroupReports {
    /// Otherwise the group has no leader, or one that cannot be told what to do.
    fn is_fresh(&self, cx: &Host) -> bool {
        cx.clock.now < self.until + cx.timers.quiet_beat * 2 + cx.timers.stall / 2
    }
}

fn is_due_for_repair(since: Now, cx: &Host) -> bool {
    cx.clock.now > since + cx.shared.config.layout.timing.repair()
}
