//! What a node's replicas only read. The node alone changes it, between their turns.

use holdfast_peers::Estimates;
use holdfast_wire::View;
use holdfast_wire::ids::{GroupId, NodeId, Position};
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use smallvec::SmallVec;

use super::{Clock, Health, Identity};

/// The part of a node's configuration that replication needs.
#[derive(Clone, Debug)]
pub struct Settings {
    /// This node's number in its cluster.
    pub node: NodeId,
    /// Must be fresh at each start: it is what tells this process from the earlier ones.
    pub seed: u64,
    /// False if the root may have served, whatever the disk and the note say.
    pub may_found: bool,
    /// The size of one piece of a checkpoint or copy.
    pub chunk_bytes: usize,
    /// Throttles, so that checkpoints and copies do not crowd out commits.
    pub checkpoint_bytes_per_s: u64,
    /// The steady pace of each copy that is sent. Where the way is clear, it goes up to a checkpoint's.
    pub copy_bytes_per_s: u64,
    /// What the replicas' data may take of the node's memory.
    pub data_memory_bytes: u64,
}

/// How the node's memory and packets are shared among its replicas.
#[derive(Debug)]
pub struct Budget {
    /// How many replicas this node has, and at least 1.
    pub replica_count: usize,
    /// Each replica's share for its log.
    pub log_bytes: usize,
    /// The largest state that is kept beside a copy which is to replace it.
    pub doubled_bytes: usize,
    /// The groups that it leads may lie dormant.
    pub spares_heartbeats: bool,
}

/// All that a replica knows of its node and of the cluster.
pub struct Inputs {
    /// Fixed while the process runs.
    pub settings: Settings,
    /// Likewise.
    pub timers: Timers,
    /// Set before each message or event.
    pub clock: Clock,
    /// Which process this is.
    pub identity: Identity,
    /// How the node judges itself.
    pub health: Health,
    /// What the node has measured of its peers.
    pub estimates: Estimates,
    /// Divided anew when a replica comes or goes.
    pub budget: Budget,
    /// The newest view that this node has. It may be stale.
    pub view: View,
}

impl Inputs {
    pub(super) fn new(
        settings: Settings,
        timers: Timers,
        log_budget_bytes: usize,
        identity: Identity,
        view: View,
    ) -> Inputs {
        Inputs {
            settings,
            timers,
            clock: Clock::starting_at(Now::ZERO, &timers),
            identity,
            health: Health::new(),
            estimates: Estimates::new(timers),
            budget: Budget {
                replica_count: 1,
                log_bytes: log_budget_bytes,
                doubled_bytes: log_budget_bytes,
                spares_heartbeats: false,
            },
            view,
        }
    }

    /// Short for [`Settings::node`].
    #[inline]
    pub fn me(&self) -> NodeId {
        self.settings.node
    }

    /// Every node that may lead the group.
    pub fn hosts(&self, group: GroupId) -> SmallVec<[NodeId; 6]> {
        self.view.hosts_of(group, &self.identity.note)
    }

    /// Where the view wants the group's replicas, preferred leader first.
    pub fn wanted(&self, group: GroupId) -> &[NodeId] {
        self.view.group(group).map_or(&[], |group| &group.wanted)
    }

    /// The group's last change of members that this node has heard of.
    pub(crate) fn last_change(&self, group: GroupId) -> Position {
        self.view.last_change_of(group, &self.identity.note)
    }

    /// Whether the group may have acknowledged anything, as far as this node knows.
    pub fn has_served(&self, group: GroupId) -> bool {
        self.view.has_served(group, &self.identity.note, self.health.has_remains || !self.settings.may_found)
    }
}
