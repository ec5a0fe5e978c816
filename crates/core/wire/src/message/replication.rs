//! The messages between the replicas of a group. Raft's travel in our own encoding.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CompareMessage, RepairMessage};
use crate::disk::{Entry, Members};
use crate::identity::Incarnation;
use crate::ids::{GroupId, NodeId, Position, Term};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMessage {
    pub group: GroupId,
    pub from: Incarnation,
    /// What was meant for another incarnation is dropped.
    pub to: Incarnation,
    /// The entry by which the sender is admitted, once it has flushed that.
    pub admitted_at: Option<Position>,
    /// The sender's next batch for its disk, and the latest that it has seen from `to`. A process whose machine was put back to
    /// a snapshot finds that it was seen further on than it is.
    pub batch: u64,
    pub seen_batch: u64,
    pub condition: Condition,
    pub body: ReplicaBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaBody {
    Raft(RaftMessage),
    /// From a replica that is not admitted, or that has too few admitted peers. With a candidacy, it asks for a vote.
    Probe {
        round: u64,
        candidacy: Option<Candidacy>,
        /// The candidate counts the receiver among the members, so it needs it to have a replica.
        to_member: bool,
    },
    Account {
        round: u64,
        account: Box<Account>,
    },
    /// Only tells the receiver the sender's incarnation.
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

/// A replica's standing in a recovery election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidacy {
    pub term: Term,
    pub last: Position,
}

/// The answer to a probe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub term: Term,
    pub last: Position,
    pub applied: Position,
    pub admitted_at: Option<Position>,
    /// The voters as the sender counts them, each with the entry that admits it. Empty if the sender cannot stand.
    pub voters: Vec<(NodeId, Option<Position>)>,
    /// It has stood in several ordinary elections since it last had a leader.
    pub stands_in_vain: bool,
    /// Its disk was empty or damaged, and it has not caught up since.
    pub blank: bool,
    /// A commit that its damaged disk shows, and cannot supply. The group is lost unless another log has it.
    pub unsalvaged_commit: Position,
    /// Its [loose entries](crate::disk::Record::Loose).
    pub loose: Vec<Position>,
    /// The term in which it has voted for the asker, durably.
    pub voted_in: Option<Term>,
    /// The last change of members that its node has heard of.
    pub changed_at: Position,
    /// Its node knows that the group may have acknowledged something, whatever the disks now hold.
    pub has_served: bool,
    /// How many nodes its node knows of.
    pub nodes: u32,
    pub leavers: crate::note::Leavers,
    pub view_version: u64,
    /// See [`Registration::version`](crate::identity::Registration::version).
    pub registered_at: Option<u64>,
}
