//! The root leader's care of the nodes: who is heard from, what to move next, and whose turn it is to restart.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::ids::{GroupId, NodeId};
use crate::message::BEAT_INTERVAL;
use crate::orders::{Duty, Step};
use crate::placement::{Planner, Presence};
use crate::time::Now;
use crate::view::{Change, View};

const STEADY_AFTER: Duration = Duration::from_secs(2);
/// How long to rest when there was nothing to do. Finding that out takes a walk over every home.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);

/// What a group's leader has been saying.
#[derive(Debug)]
struct Health {
    behind: Vec<NodeId>,
    /// It has said the same from then until then.
    since: Now,
    until: Now,
}

#[derive(Debug)]
pub(super) struct Steward {
    planner: Planner,
    elected_at: Now,
    plan_at: Now,
    /// Each node has been heard without a break from then until then.
    heard: BTreeMap<NodeId, (Now, Now)>,
    health: BTreeMap<GroupId, Health>,
    /// The last order, and when this leader first saw it.
    ordered: (u64, Now),
}

impl Steward {
    pub fn new(cx: &Context) -> Steward {
        Steward {
            planner: Planner::new(&cx.config.layout),
            elected_at: cx.now,
            // By then every node that is up has reported.
            plan_at: cx.now + cx.failover(),
            heard: BTreeMap::new(),
            health: BTreeMap::new(),
            ordered: (0, cx.now),
        }
    }

    pub fn hear_node(&mut self, node: NodeId, cx: &Context) {
        let since = if self.presence(node, cx) >= Presence::Up { self.heard[&node].0 } else { cx.now };
        self.heard.insert(node, (since, cx.now));
    }

    pub fn hear_group(&mut self, group: GroupId, behind: Vec<NodeId>, cx: &Context) {
        let same = self.health(group, cx).filter(|health| health.behind == behind);
        let since = same.map_or(cx.now, |health| health.since);
        self.health.insert(group, Health { behind, since, until: cx.now });
    }

    fn presence(&self, node: NodeId, cx: &Context) -> Presence {
        let heard = self.heard.get(&node).copied();
        match heard.filter(|&(_, last)| cx.now < last + cx.failover() * 2) {
            Some((since, last)) if last >= since + STEADY_AFTER => Presence::Steady,
            Some(_) => Presence::Up,
            None if cx.now > heard.map_or(self.elected_at, |it| it.1) + cx.config.layout.timing.repair() => {
                Presence::Gone
            }
            None => Presence::Silent,
        }
    }

    fn health(&self, group: GroupId, cx: &Context) -> Option<&Health> {
        self.health.get(&group).filter(|health| cx.now < health.until + BEAT_INTERVAL * 2 + cx.failover() / 2)
    }

    pub fn next_change(&mut self, view: &View, cx: &Context) -> Option<Change> {
        if cx.now < self.plan_at {
            return None;
        }
        if self.ordered.0 != view.ordered_at {
            self.ordered = (view.ordered_at, cx.now);
        }
        let presence: Vec<_> = (0..view.nodes.len() as NodeId).map(|node| self.presence(node, cx)).collect();
        let is_whole = |group| self.health(group, cx).is_some_and(|health| health.behind.is_empty());
        let change = self.planner.next_step(view, &presence, &is_whole).or_else(|| {
            let (node, duty) = self.next_turn(view, cx)?;
            Some(Change::Ordered(view.order(vec![Step::Assign(node, duty)])))
        });
        if change.is_none() {
            self.plan_at = cx.now + IDLE_INTERVAL;
        }
        change
    }

    /// The next step of a restart. The last one, back to serving, is taken by the node's new life.
    fn next_turn(&self, view: &View, cx: &Context) -> Option<(NodeId, Duty)> {
        let restarting = view.duties.iter().filter(|(_, duty)| duty.restarts());
        let (&node, &duty) = restarting.min_by_key(|(_, duty)| **duty == Duty::DueToRestart)?;
        match duty {
            Duty::DueToRestart => {
                // A leader takes a while to notice that the node before this one has a new life to catch up.
                let is_sound = |health: &Health| {
                    health.behind.is_empty()
                        && health.until >= health.since.max(self.ordered.1) + cx.failover()
                };
                let mut groups = view.groups();
                groups
                    .all(|(id, group)| !group.is_moving() && self.health(id, cx).is_some_and(is_sound))
                    .then_some((node, Duty::Resting))
            }
            Duty::Resting => {
                let can_spare = |health: &Health| health.behind.iter().all(|&behind| behind == node);
                let spares = view.groups().all(|(id, group)| {
                    let leads = group.leader.is_some_and(|(leader, _)| leader == node);
                    (!leads || group.wanted == [node]) && self.health(id, cx).is_some_and(can_spare)
                });
                spares.then_some((node, Duty::Restarting { since: view.version + 1 }))
            }
            _ => None,
        }
    }
}
