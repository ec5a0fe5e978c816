//! Room in memory and on disks: what a node tells its storage, what storage answers, and what replicas tell each other.
//!
//! Two kinds of shortage are kept apart. If the *data* would not fit, a write is refused. If only the *log* is in the way, the write
//! waits until a checkpoint has trimmed it. `crates/core/replication/room.md` has the rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::disk::FileId;
use crate::ids::{Age, GroupId};

/// What one replica's checkpoint takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Size {
    /// If it were written now, with the tries that are prepared or in the log.
    pub now_bytes: u64,
    /// For good, once it has all the pages that it has been promised room for.
    pub claimed_bytes: u64,
}

/// What a node needs of its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Demand {
    /// Of a group that is not listed, storage judges by its files.
    pub groups: BTreeMap<GroupId, Size>,
    /// The most room that any write is waiting for.
    pub wanted_bytes: u64,
    /// This group should be checkpointed, since a start would load far more of it than it now holds.
    pub shrunken: Option<GroupId>,
    /// The data of all the entries that the node had logged by then, since it started.
    pub logged_bytes: u64,
    /// With more data than this, a replay may have to spill all of it. None if no page may be cold.
    pub spills_above_bytes: Option<u64>,
    /// The spills that pages are read from. Each stays until its home has a new base.
    pub spills: Vec<FileId>,
}

/// The lasting size of some replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// Their checkpoints together.
    pub all_bytes: u64,
    /// The largest of those.
    pub largest_bytes: u64,
}

impl Footprint {
    /// With one more replica, whose checkpoint takes `bytes`.
    #[must_use]
    pub fn with(self, bytes: u64) -> Footprint {
        self.beside(Footprint { all_bytes: bytes, largest_bytes: bytes })
    }

    /// Of both sets of replicas, on one disk.
    #[must_use]
    pub fn beside(self, other: Footprint) -> Footprint {
        Footprint {
            all_bytes: self.all_bytes + other.all_bytes,
            largest_bytes: self.largest_bytes.max(other.largest_bytes),
        }
    }

    /// A checkpoint is written beside the one that it replaces, and gathers the writes that are made meanwhile.
    pub fn bytes(self) -> i64 {
        (self.all_bytes + self.largest_bytes + self.largest_bytes / 2) as i64
    }
}

/// The room on a node's disk, as storage last saw it. The node works out from there what it has used since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskRoom {
    /// How much of the entries' data, since the node started, these figures allow for: it is flushed, and the last [`Demand`] knew of it.
    pub logged_bytes: u64,
    /// Of this node's replicas, by the last [`Demand`].
    pub own: Footprint,
    /// Of the other nodes on this disk.
    pub neighbours: Footprint,
    /// How many nodes use the disk, this one included.
    pub nodes: u64,
    /// What the [footprint](Footprint::bytes) of all of them may come to, and still leave room for short logs.
    pub most_footprint_bytes: i64,
    /// What logs may still take, beside the room for the data and for the next checkpoint.
    pub log_bytes: i64,
    /// The room in segments that the log has and will not give up.
    pub unwritten_bytes: u64,
    /// The size of the last of those. On a full disk it is kept for reads, votes, epochs and backups.
    pub last_segment_bytes: u64,
    /// How large a checkpoint could be, if it took all that is free.
    pub checkpoint_bytes: u64,
    /// What all spills together may take, and leave room for the checkpoints that replace them.
    pub spill_bytes: u64,
    /// The unit of the margins: a thirty-second of the disk, within bounds.
    pub slack_bytes: u64,
    /// A write is waiting, and no checkpoint is going to free more room for it.
    pub is_trimmed: bool,
}

/// How far a replica may grow, in pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// A write that would take it past this is refused.
    pub most_pages: u64,
    /// This much is its share of the room that is left. A write that needs more waits until its leader has asked for it.
    pub ready_pages: u64,
}

impl Quota {
    /// What both allow.
    #[must_use]
    pub fn least(self, other: Quota) -> Quota {
        Quota {
            most_pages: self.most_pages.min(other.most_pages),
            ready_pages: self.ready_pages.min(other.ready_pages),
        }
    }
}

/// The pages that a leader needs each replica to have room for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Those that it holds, and those that the tries in its log may add.
    pub pages: u64,
    /// How many more a waiting try needs.
    pub wanted_pages: u64,
}

/// What a message between replicas says of room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoomNote {
    /// The group is small, or the sender has more room than any try could use.
    #[default]
    Nothing,
    /// From a leader.
    Claim {
        /// What the group needs.
        claim: Claim,
        /// The receiver does not vote, so it need not stretch its limits.
        to_learner: bool,
    },
    /// From any other replica.
    Quota(Quota),
    /// From a replica that has no room for its leader's claim, or whose full disk has only its last segment left. It takes no
    /// writes, and no copy.
    Unhoused,
    /// From level 4, in place of [`RoomNote::Claim`] while a section waits for more pages.
    Wish {
        /// What the group needs.
        claim: Claim,
        /// The receiver does not vote, so it need not stretch its limits.
        to_learner: bool,
        /// The one that waits. It may do so at several of the receiver's homes, and needs its room at all of them at once.
        section: Age,
    },
    /// From level 4, in place of [`RoomNote::Quota`] from a node that has no room for the outcome of another try whose id was taken.
    FullOfNames(Quota),
}

/// How full a node is, for the operator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fullness {
    /// Its data, in hundredths of what its memory limit allows. From 100 on, its homes take no new pages.
    pub memory_percent: u32,
    /// The same for its disk.
    pub disk_percent: u32,
    /// How many of its replicas stay behind because it has no room for their pages.
    pub unhoused_replicas: u32,
    /// How large a further replica could be, at least.
    pub free_pages: u64,
    /// The outcomes of past tries fill its memory, so its homes take no new pages, or no try whose id was taken. From
    /// [`Fullness::BARS_PROGRAMS_AT_PERCENT`] on, the root admits no more programs either.
    pub is_full_of_outcomes: bool,
}

impl Fullness {
    /// Outcomes may take a node this far past its limit, so that programs can come and free some pages.
    pub const BARS_PROGRAMS_AT_PERCENT: u32 = 106;
}
