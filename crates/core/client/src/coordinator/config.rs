//! What a program chooses about its coordinator.

use std::sync::Arc;

use holdfast_wire::ids::NodeId;
use holdfast_wire::layout::{Layout, NodeInfo};
use holdfast_wire::view::restores::Purpose;

use crate::{Reserved, SlowLog, SpaceSize};

/// Where the cluster is, and how to treat it.
#[derive(Clone, Debug)]
pub struct Config {
    /// The cluster as it was founded, from the cluster file.
    pub layout: Layout,
    /// Follows the growth of the space. A process's coordinators must share it.
    pub size: Arc<SpaceSize>,
    /// The nodes that were added since, as far as the cluster file tells.
    pub added: Vec<NodeInfo>,
    /// Those that were removed, likewise. They are tried last, since their machines may be switched off.
    pub removed: Vec<NodeId>,
    /// For the operator: host, program and process id.
    pub name: String,
    // None by default. `holdfast::Options` says what a fixed limit gains, and when to set one. See journal/decisions/contention.md.
    /// Writing tries beyond this many wait their turn: more would only add conflicts. With None, it adapts.
    pub tries_in_flight: Option<usize>,
    /// Asks for a stamp that may be out at once. More of them shorten the wait, and cost the root more.
    pub stamp_asks_in_flight: usize,
    // Off by default without cells, where a stamp is near and the pins cost more than the wait. See journal/decisions/pins.md.
    /// Whether a writing try's first reads may leave beside the ask for its stamp. That saves a round trip to the root.
    pub reads_early: bool,
    /// When a commit may save half a round trip.
    pub direct: Direct,
    /// During a restore, the root gives epochs only to that restore.
    pub purpose: Purpose,
    /// A node on this machine. Matters only in a cluster with cells.
    pub local_node: Option<NodeId>,
    /// The records of a fenced epoch's last tries are kept for two days. While they take more than this, no further epoch begins.
    pub most_record_bytes: usize,
    // None by default. `holdfast::Options::log_slow` says what it gains, and when to turn it on. See journal/decisions/executor.md.
    /// Without one, nothing keeps a record of its waits.
    pub slow_log: Option<SlowLog>,
}

impl Config {
    /// The defaults, which suit an ordinary program.
    pub fn new(layout: Layout, name: String) -> Config {
        // Through cells a stamp takes some twenty rounds of a busy lane.
        let stamp_asks_in_flight = if layout.cells > 0 { 24 } else { 8 };
        Config {
            reads_early: layout.cells > 0,
            size: Arc::new(SpaceSize::new(&layout, |_| Reserved::All)),
            layout,
            added: Vec::new(),
            removed: Vec::new(),
            purpose: Purpose::Program,
            name,
            tries_in_flight: None,
            stamp_asks_in_flight,
            direct: Direct::WhenLight,
            local_node: None,
            most_record_bytes: 512 << 20,
            slow_log: None,
        }
    }
}

/// When followers report a prepare straight to the coordinator: that saves half a round trip, and costs messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direct {
    /// Only leaders vote.
    Never,
    /// While few commits are under way, and only in a cluster without cells.
    WhenLight,
    // Not the default. `holdfast::Options::direct` says what it gains, and when to turn it on. See
    // journal/decisions/follower-reports.md.
    /// Whatever the load.
    Always,
}
