//! What each node keeps on its disk about the cluster.

use serde::{Deserialize, Serialize};

use crate::identity::History;
use crate::ids::{NodeId, Position};
use crate::layout::NodeInfo;
use crate::time::Time;

/// What a node must remember of the cluster even if it holds no replica. The driver keeps it on the disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub history: History,
    /// The nodes that were added after `init`.
    pub added: Vec<NodeInfo>,
    /// The root's last change of members that this node has heard of, and the members then.
    pub root_changed_at: Position,
    pub root_members: Vec<NodeId>,
    pub restore_mark: RestoreMark,
    pub leavers: Leavers,
    /// A time that the stamps have passed, for a root that is forced on from an old copy.
    pub milestone: Time,
}

/// The nodes that are removed or on their way out. Only a root with a single voter asks, so it is kept up only under one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leavers {
    /// [`View::ordered_at`](crate::View::ordered_at).
    pub as_of: u64,
    pub nodes: Vec<NodeId>,
}

/// [`View::restoring`](crate::View::restoring), and when it was set or cleared. Every node notes it on its disk, since a root that is forced on may have
/// lost either step: it would open a half-restored cluster, or call for the restore of one that is in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreMark {
    pub restoring: Option<u64>,
    pub as_of: u64,
}
