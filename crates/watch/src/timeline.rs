//! Faults and recoveries, found by comparing each status with the one before.
//!
//! What begins and ends between two surveys leaves only its traces, such as a new leader.

use std::collections::{BTreeSet, VecDeque};

use holdfast_admin::{Group, GroupState, NodeState, Status};
use holdfast_wire::GroupId;
use serde::Serialize;

const MAX_EVENTS: usize = 200;
/// An event names this many of its subjects, and counts the rest.
const MAX_NAMES: usize = 6;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Fault,
    Recovery,
    Change,
}

#[derive(Serialize)]
struct Event {
    unix_ms: u64,
    kind: Kind,
    text: String,
}

#[derive(Serialize)]
pub struct Timeline {
    /// Oldest first.
    events: VecDeque<Event>,
    #[serde(skip)]
    unhealthy_since_ms: Option<u64>,
}

impl Timeline {
    pub fn new(status: &Status, unix_ms: u64) -> Timeline {
        let first =
            Event { unix_ms, kind: Kind::Change, text: format!("Began to watch. {}", status.verdict()) };
        Timeline { events: [first].into(), unhealthy_since_ms: None }
    }

    pub fn add(&mut self, before: &Status, now: &Status, unix_ms: u64) {
        let nodes = |state| {
            let changed = now
                .nodes
                .iter()
                .filter_map(|it| {
                    Some((it, &before.nodes[before.nodes.binary_search_by_key(&it.id, |was| was.id).ok()?]))
                })
                .filter(|(it, was)| it.state == state && was.state != state);
            changed.map(|(node, _)| format!("node {}", node.id)).collect()
        };
        let groups = |changed: fn(&Group, &Group) -> bool| {
            let pairs = before.groups().zip(now.groups()).filter(|((_, was), (_, it))| changed(was, it));
            let name = |(id, group): (GroupId, &Group)| match group.leader {
                Some(node) => format!("{id} (node {node})"),
                None => id.to_string(),
            };
            pairs.map(|(_, now)| name(now)).collect()
        };
        let only_in = |status: &Status, other: &Status| {
            let known: BTreeSet<_> = other.computes.iter().flat_map(|compute| &compute.epochs).collect();
            let differ =
                status.computes.iter().filter(|it| it.epochs.iter().any(|epoch| !known.contains(epoch)));
            differ.map(|compute| compute.name.clone()).collect()
        };
        let news: [(Kind, &str, Vec<String>); 8] = [
            (Kind::Fault, "Down", nodes(NodeState::Down)),
            (Kind::Fault, "Lost", groups(|was, it| it.state == GroupState::Lost && was.state != it.state)),
            (
                Kind::Fault,
                "Halted",
                groups(|was, it| it.state == GroupState::Halted && was.state != it.state),
            ),
            (Kind::Fault, "No leader", groups(|was, it| was.leader.is_some() && it.leader.is_none())),
            (Kind::Recovery, "Up", nodes(NodeState::Up)),
            (
                Kind::Change,
                "New leader",
                groups(|was, it| it.leader.is_some() && (was.leader, was.term) != (it.leader, it.term)),
            ),
            (Kind::Change, "Compute node left or was fenced", only_in(before, now)),
            (Kind::Change, "Compute node joined", only_in(now, before)),
        ];
        for (kind, what, names) in news.into_iter().filter(|(.., names)| !names.is_empty()) {
            let mut text = format!("{what}: {}", names[..names.len().min(MAX_NAMES)].join(", "));
            if names.len() > MAX_NAMES {
                text += &format!(" and {} more", names.len() - MAX_NAMES);
            }
            self.push(Event { unix_ms, kind, text });
        }
        if before.healthy && !now.healthy {
            self.unhealthy_since_ms = Some(unix_ms);
        } else if now.healthy && !before.healthy {
            let text = match self.unhealthy_since_ms {
                Some(since) => {
                    format!("Healthy again, after {} s", (unix_ms.saturating_sub(since) + 500) / 1000)
                }
                None => "Healthy".into(),
            };
            self.push(Event { unix_ms, kind: Kind::Recovery, text });
        }
    }

    fn push(&mut self, event: Event) {
        if self.events.len() == MAX_EVENTS {
            self.events.pop_front();
        }
        self.events.push_back(event);
    }
}
