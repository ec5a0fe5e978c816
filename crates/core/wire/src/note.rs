//! What each node keeps on its disk about the cluster.

use serde::{Deserialize, Serialize};

use crate::identity::{History, Kinship};
use crate::ids::{NodeId, Position};
use crate::layout::NodeInfo;
use crate::levels::InForce;
use crate::time::Time;
use crate::trust::Setting;

/// What a node must remember of the cluster even if it holds no replica. The driver keeps it on the disk.
///
/// Every release must be able to read the level, so new fields go at the end of the driver's file. Those that a file lacks read as zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// The history that this node's data belongs to.
    pub history: History,
    /// The nodes that were added after `init`.
    pub added: Vec<NodeInfo>,
    /// The root's last change of members that this node has heard of, and the members then.
    pub root_changed_at: Position,
    /// Where to look for the root, which may have left all the nodes that the cluster file names for it.
    pub root_members: Vec<NodeId>,
    /// Whether a restore was under way, as this node last heard.
    pub restore_mark: RestoreMark,
    /// The nodes that a root with a single voter need not wait for.
    pub leavers: Leavers,
    /// A time that the stamps have passed, for a root that is forced on from an old copy.
    pub milestone: Time,
    /// On a member of the root: the version of the view that last registered a process of any member. A twin's log lacks that of its
    /// successor. It matters only in the marker, since a directory has the log too, and nothing waits for it to be written.
    pub last_start: u64,
    /// The cluster's [level](crate::levels). A release that does not speak the required one leaves the directory alone.
    pub level: InForce,
    /// Whether disks are trusted. By this a marker exposes a copy from before a withdrawal. The driver stores it behind its own fields.
    #[serde(skip)]
    pub trust: Setting,
}

impl Note {
    /// Takes what another note of the same node knows better of the history, the nodes and the root's members. Returns whether
    /// that was anything more than [a start](Note::last_start) or a date. A note of an unrelated history knows nothing.
    pub fn learn_from(&mut self, other: &Note) -> bool {
        let kinship = self.history.kinship(&other.history);
        if kinship == Kinship::Unrelated {
            return false;
        }
        let mut has_learned = kinship == Kinship::Later;
        if has_learned {
            self.history.clone_from(&other.history);
        }
        if other.added.len() > self.added.len() {
            self.added.clone_from(&other.added);
            has_learned = true;
        }
        if other.root_changed_at > self.root_changed_at {
            self.root_changed_at = other.root_changed_at;
            self.root_members.clone_from(&other.root_members);
            has_learned = true;
        }
        if other.leavers.as_of > self.leavers.as_of {
            self.leavers.clone_from(&other.leavers);
            has_learned = true;
        }
        if other.trust > self.trust {
            has_learned |= !self.trust.agrees_with(other.trust);
            self.trust = other.trust;
        }
        self.last_start = self.last_start.max(other.last_start);
        has_learned
    }
}

/// The nodes that are removed or on their way out. Only a root with a single voter asks, so it is kept up only under one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leavers {
    /// [`View::ordered_at`](crate::View::ordered_at).
    pub as_of: u64,
    /// Those whose duty was draining or removed, as of that order.
    pub nodes: Vec<NodeId>,
}

/// [`View::restoring`](crate::View::restoring), and when it was set or cleared. Every node notes it on its disk, since a root that is forced on may have
/// lost either step: it would open a half-restored cluster, or call for the restore of one that is in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreMark {
    /// The checksum of the backup that is being restored. None if no restore is under way.
    pub restoring: Option<u64>,
    /// The version of the view that said so. Of two marks, the later counts.
    pub as_of: u64,
}
