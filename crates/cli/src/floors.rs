//! How far each node's logs had got when `holdfast run` saved the space, or else when it started its program.
//!
//! While the next run starts, a node checks its directory against these before it serves. Later nobody could tell: elections add
//! entries and terms, so an old log soon looks as long as the saved one.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use holdfast_admin::{Status, Survey};
use holdfast_wire::status::NodeStatus;
use holdfast_wire::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

/// For each replica, the index of the last committed entry that it had.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Floors(BTreeMap<NodeId, Vec<(GroupId, u64)>>);

impl Floors {
    /// None unless every group's leader has answered, since only that knows what is committed.
    pub fn of(survey: &Survey, status: &Status) -> Option<Floors> {
        let mut committed = BTreeMap::new();
        for (id, group) in status.groups() {
            let replicas = &survey.status_of(group.leader?)?.replicas;
            committed.insert(id, replicas.iter().find(|it| it.group == id)?.applied);
        }
        let of_node = |node: &NodeStatus| {
            let floors = node
                .replicas
                .iter()
                .filter_map(|it| Some((it.group, it.last.index.min(*committed.get(&it.group)?))));
            (node.node, floors.collect())
        };
        Some(Floors(survey.statuses().map(of_node).collect()))
    }
}

/// What a run that is starting asks of its nodes' directories. Its file goes once they are accepted.
#[derive(Serialize, Deserialize)]
pub struct Trial {
    pub floors: Floors,
    /// There is a backup to fall back on, and no replica has moved since the floors were taken.
    pub is_saved: bool,
}

impl Trial {
    pub fn load(path: &Path) -> anyhow::Result<Option<Trial>> {
        match std::fs::read(path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {
                Ok(None)
            }
            read => {
                Ok(serde_json::from_slice(&read.with_context(|| format!("cannot read {}", path.display()))?)?)
            }
        }
    }

    /// How the node's directory falls short, if it does.
    pub fn judge(&self, node: &NodeStatus) -> Option<String> {
        self.floors.0.get(&node.node)?.iter().find_map(|&(group, floor)| {
            let replica = node.replicas.iter().find(|it| it.group == group);
            let last = replica.map_or(0, |it| it.last.index);
            // Its group can tell that it is empty or damaged, and cannot tell that it is old.
            let is_excused = !self.is_saved && replica.is_none_or(|it| last == 0 || it.repair.is_some());
            let what = if self.is_saved { "backup" } else { "start" };
            (last < floor && !is_excused).then(|| {
                format!(
                    "node {}'s directory is older than the last run's {what}: its log of {group} ends at {last}, and had reached {floor}",
                    node.node
                )
            })
        })
    }
}
