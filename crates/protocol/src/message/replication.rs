//! The messages between the replicas of a group. Raft's travel in our own encoding.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CompareMessage, RepairMessage};
use crate::disk::{Entry, Members, Position};
use crate::ids::{GroupId, NodeId, Term};

/// One life of one replica: drawn at random when it starts, so that no disk can repeat it.
pub type Life = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMessage {
    pub group: GroupId,
    #[serde(with = "postcard::fixint::le")]
    pub from_life: Life,
    /// The receiver's life as the sender knows it. What was meant for another life is dropped.
    #[serde(with = "postcard::fixint::le")]
    pub to_life: Life,
    /// In a request for a vote, the receiver's ballot as the sender last heard it; otherwise the sender's.
    pub ballot: u64,
    pub condition: Condition,
    pub body: ReplicaBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaBody {
    Raft(RaftMessage),
    /// From a replica that has restarted: how far has the group got? The receiver first moves to `term`, if it is behind.
    Probe {
        round: u64,
        term: Term,
    },
    Account {
        round: u64,
        account: Account,
    },
    /// Only tells the receiver the sender's life and ballot.
    Hello,
    /// Part of a copy of the leader's state. The last part says where in the log the copy stands.
    Copy {
        term: Term,
        copy: u64,
        part: u64,
        bytes: Bytes,
        end: Option<(Position, Members)>,
    },
    /// This many parts are written.
    CopyProgress {
        copy: u64,
        parts: u64,
    },
    /// The receiver is busy with another copy, or has lost this one.
    CopyRefused {
        copy: u64,
    },
    Repair(RepairMessage),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: u8,
    pub term: Term,
    pub log: Position,
    pub commit: Position,
    pub entries: Vec<Entry>,
    /// Set in a rejection: Raft's hint.
    pub reject: Option<u64>,
    pub context: Bytes,
    /// From the leader: every follower has the log up to here, so none needs it kept.
    pub all_hold: u64,
    /// Rides along, since it is not worth a packet.
    pub compare: Option<Box<CompareMessage>>,
}

/// How the sender is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// It could lead: it has caught up, its disk is quick and has room, and it hears from the root.
    pub fit: bool,
    /// It should lead only in need: lately it lost packets, had a slow disk, or was catching up after an absence.
    pub strained: bool,
    /// It is losing packets on most of its links.
    pub lossy: bool,
    pub disk_low: bool,
}

/// A replica's answer to a probe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub term: Term,
    pub last: Position,
    pub applied: u64,
    pub members: Members,
    pub leads: bool,
    /// From a leader: the members changed so lately that a candidate could still win by the old ones' votes.
    pub members_are_new: bool,
    /// It has caught up since it last started.
    pub confirmed: bool,
    /// Its disk was empty or damaged, and it has not caught up since.
    pub blank: bool,
    /// Its node knows that the root has served, whatever the disks now hold.
    pub founded: bool,
    pub signpost: Option<Signpost>,
    /// From a replica of the root: the version of the view that its log has built.
    pub view_version: u64,
}

/// Where a group's replicas were, by a view that its node had from the root itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signpost {
    pub view_version: u64,
    pub members: Vec<NodeId>,
}
