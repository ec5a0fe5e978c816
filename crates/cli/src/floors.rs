//! How far each node's logs had got when `holdfast run` saved the space.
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

    /// Fails if the node is behind the floors in `path`. That file goes once the disks are accepted.
    pub fn check(path: &Path, node: &NodeStatus) -> anyhow::Result<()> {
        let bytes = match std::fs::read(path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {
                return Ok(());
            }
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let Floors(floors) = serde_json::from_slice(&bytes)?;
        for &(group, floor) in floors.get(&node.node).into_iter().flatten() {
            let last = node.replicas.iter().find(|it| it.group == group).map_or(0, |it| it.last.index);
            anyhow::ensure!(
                last >= floor,
                "node {}'s directory is older than the last run's backup: its log of {group} ends at {last}, and had reached {floor}",
                node.node
            );
        }
        Ok(())
    }
}
