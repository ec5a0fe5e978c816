//! What `holdfast init` fixes about a cluster, and where its replicas start out.

mod grid;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::grid::{Grid, Place};
use crate::ids::NodeId;
use crate::timers::Timers;

/// The root has this many replicas where there are enough nodes.
pub const ROOT_REPLICAS: usize = 5;

/// Where a node listens, and what it may fail together with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// `HOST:PORT`. Nodes with the same host share a machine.
    pub address: String,
    /// The failure domain (a rack, a zone) that the operator named, or empty.
    pub domain: String,
}

impl NodeInfo {
    /// The address without its port. Two names for one host count as two machines.
    pub fn machine(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }
}

/// How long to wait for things. These decide how fast an answer comes, never whether it is right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// Followers replace a leader that has been silent for this long, or longer where machines have been late. Most other
    /// waits follow from it; see [`Timers`].
    pub failover_ms: u64,
    /// A home settles a prepared try that has had no decision for this long, or sooner where machines have been punctual.
    pub settle_ms: u64,
    /// The root fences a compute node that has been silent for this long. No cluster file may make it shorter than the default.
    pub fence_ms: u64,
    /// The root rebuilds elsewhere the replicas of a node that has been silent for this long.
    pub repair_ms: u64,
    /// A home that commits more accesses a second than this, and far more than the others, sheds hot slots.
    pub swamped_ops_per_s: u64,
}

impl Default for Timing {
    fn default() -> Timing {
        Timing {
            failover_ms: 200,
            settle_ms: 400,
            fence_ms: 3_000,
            repair_ms: 120_000,
            swamped_ops_per_s: 25_000,
        }
    }
}

impl Timing {
    /// The waits that follow from [`Timing::failover_ms`].
    pub fn timers(&self) -> Timers {
        Timers::new(Duration::from_millis(self.failover_ms))
    }
    /// [`Timing::settle_ms`], as a duration.
    #[inline]
    pub fn settle(&self) -> Duration {
        Duration::from_millis(self.settle_ms)
    }
    /// [`Timing::fence_ms`], as a duration.
    #[inline]
    pub fn fence(&self) -> Duration {
        Duration::from_millis(self.fence_ms)
    }
    /// [`Timing::repair_ms`], as a duration.
    pub fn repair(&self) -> Duration {
        Duration::from_millis(self.repair_ms)
    }
}

/// The cluster as it was created. The root's [`View`](crate::View) starts from this and moves on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The first nodes, indexed by [`NodeId`]. Those that were added later are only in the view.
    pub nodes: Vec<NodeInfo>,
    /// How many homes share the space. It never changes.
    pub homes: u32,
    /// Replicas of each home; at most the number of nodes.
    pub replicas: u32,
    /// The size that the space had before it [grew](crate::view::size), at most
    /// [`MAX_SPACE_BYTES`](crate::space::MAX_SPACE_BYTES).
    pub space_bytes: u64,
    /// The timeouts. A cluster file may leave them out, for the defaults.
    #[serde(default)]
    pub timing: Timing,
    /// How many cells the machines are grouped into. With none, every pair of processes talks directly.
    #[serde(default)]
    pub cells: u32,
}

impl Layout {
    /// The waits of this cluster's nodes.
    pub fn node_timers(&self) -> Timers {
        self.timing.timers().among(self.machine_count())
    }

    /// With the default timing, and the cells that suit its size.
    pub fn new(nodes: Vec<NodeInfo>, homes: u32, replicas: u32, space_bytes: u64) -> Layout {
        let layout = Layout { nodes, homes, replicas, space_bytes, timing: Timing::default(), cells: 0 };
        Layout { cells: Grid::cells_for(&layout), ..layout }
    }

    /// Each home's first replicas, preferred leader first.
    ///
    /// The nodes stand in a ring and a home takes neighbours. So there are only as many distinct replica
    /// sets as nodes, and each node replicates with a handful of peers, which keeps its batches full.
    pub fn place_homes(&self) -> Vec<Vec<NodeId>> {
        let ring = self.ring();
        let homes = self.homes as usize;
        let nodes = ring.len();
        if let Some(placed) = Grid::of(self).and_then(|grid| self.place_by_machine(&grid)) {
            return placed;
        }
        let has_domains = self.has_domains();
        let start = |home: usize| if homes < nodes { home * nodes / homes } else { home % nodes };
        let place = |home| {
            let mut replicas = self.pick(&ring, start(home), self.replicas as usize, has_domains);
            // If a node's homes all had the same heir, its failure would double that one's work.
            let turn = (home / nodes).checked_rem(replicas.len() - 1).unwrap_or(0);
            replicas[1..].rotate_left(turn);
            replicas
        };
        (0..homes).map(place).collect()
    }

    /// For cells whose machines have several nodes: the ring is one of machines, so that each leads as many homes as the
    /// next. A machine's nodes take its replicas in turn, leaders first. Its gateway is spared, having work enough.
    fn place_by_machine(&self, grid: &Grid) -> Option<Vec<Vec<NodeId>>> {
        let homes = self.homes as usize;
        let machines = grid.machines();
        if machines.len() == self.nodes.len() || machines.len() < self.replicas as usize {
            return None;
        }
        let ring: Vec<NodeId> = machines.iter().map(|nodes| nodes[0]).collect();
        let has_domains = self.has_domains();
        let start = |home| if homes < ring.len() { home * ring.len() / homes } else { home % ring.len() };
        let mut placed: Vec<_> = (0..homes)
            .map(|home| self.pick(&ring, start(home), self.replicas as usize, has_domains))
            .collect();
        let mut turns: Vec<_> =
            machines.iter().map(|nodes| nodes[usize::from(nodes.len() > 1)..].iter().cycle()).collect();
        for rank in 0..self.replicas as usize {
            for replicas in &mut placed {
                replicas[rank] = *turns[grid.place_of(replicas[rank])?].next()?;
            }
        }
        Some(placed)
    }

    /// Where the heap's books begin.
    pub fn border(&self) -> crate::space::Border {
        crate::space::Border::of(self.space_bytes)
    }

    /// The root's first replicas.
    pub fn place_root(&self) -> Vec<NodeId> {
        self.pick(
            &self.ring(),
            0,
            root_size(self.nodes.len(), self.machine_count(), self.replicas),
            self.has_domains(),
        )
    }

    /// How many different hosts the first nodes are on.
    pub fn machine_count(&self) -> usize {
        self.nodes.iter().map(NodeInfo::machine).collect::<std::collections::BTreeSet<_>>().len()
    }

    /// The nodes, ordered so that neighbours differ in machine, and in domain where they can.
    pub fn ring(&self) -> Vec<NodeId> {
        let mut nodes_seen = BTreeMap::<&str, usize>::new();
        let mut in_domain = BTreeMap::<(usize, &str), usize>::new();
        let mut keyed = Vec::new();
        for (id, node) in self.nodes.iter().enumerate() {
            let lap = *nodes_seen.entry(node.machine()).and_modify(|n| *n += 1).or_default();
            let rank = *in_domain.entry((lap, &node.domain)).and_modify(|n| *n += 1).or_default();
            keyed.push((lap, rank, &node.domain, id as NodeId));
        }
        keyed.sort();
        keyed.into_iter().map(|(.., id)| id).collect()
    }

    fn has_domains(&self) -> bool {
        self.nodes.iter().any(|node| node.domain != self.nodes[0].domain)
    }

    /// Walks the ring from `start`, each time taking the nearest node that shares least with those taken.
    fn pick(&self, ring: &[NodeId], start: usize, count: usize, has_domains: bool) -> Vec<NodeId> {
        let mut picked: Vec<NodeId> = Vec::new();
        for _ in 0..count.min(ring.len()) {
            let free = ring.iter().cycle().skip(start).take(ring.len()).filter(|id| !picked.contains(id));
            let shared = |&&id: &&NodeId| {
                overlap(&self.nodes[id as usize], picked.iter().map(|&p| &self.nodes[p as usize]))
            };
            // Every process works this out as it starts, so the walk ends at the first node that cannot be bettered.
            let least = (0, if has_domains { 0 } else { picked.len() });
            let next = free.clone().find(|id| shared(id) == least).or_else(|| free.min_by_key(shared));
            picked.extend(next);
        }
        picked
    }
}

/// How many replicas the root has: an odd number, on different machines if there are three or more.
///
/// Two nodes that both hold each home both hold the root. A single voter bears no old disk, and a home stops without either node anyway.
pub fn root_size(nodes: usize, machines: usize, replicas: u32) -> usize {
    let room = if machines >= 3 { machines } else { nodes };
    if nodes == 2 && replicas > 1 { 2 } else { (room.min(ROOT_REPLICAS) - 1) | 1 }
}

/// How many of `others` share `node`'s machine, and how many its domain. Less is better, in that order.
pub fn overlap<'a>(node: &NodeInfo, others: impl Iterator<Item = &'a NodeInfo>) -> (usize, usize) {
    others.fold((0, 0), |(machines, domains), other| {
        (
            machines + usize::from(other.machine() == node.machine()),
            domains + usize::from(other.domain == node.domain),
        )
    })
}
