//! What a node says of itself. `holdfast status` asks every node, so it is fresh and needs no root.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::activity::Activity;
use crate::comparison::Divergence;
use crate::disk::{Members, Scrub};
use crate::identity::{History, ProcessId};
use crate::ids::{Epoch, GroupId, HomeId, NodeId, Position, Term};
use crate::levels::{InForce, Level, Levels};
use crate::links::Limp;
use crate::note::RestoreMark;
use crate::reach::Suspects;
use crate::room::Fullness;
use crate::time::Time;
use crate::view::View;

/// What a replica's recovery election needs besides its members' votes, as far as it has heard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// The nodes that the root asks although they are no members.
    pub outsiders: Vec<NodeId>,
    /// How many of those may be silent.
    pub spare: usize,
    /// The members that answer, and whose disks are not whole.
    pub blank: Vec<NodeId>,
    /// The voters that have plainly forgotten something, which may be a commit that all the others lack.
    pub doubted: Vec<NodeId>,
    /// Of the root: no log in reach has its last change of members. Only a later disk helps then, and no word of the operator's.
    pub is_behind: bool,
    /// Enough [trusted disks](crate::trust) answer, so the group waits for nobody.
    pub has_majority: bool,
}

/// A node's answer to [`Message::AskStatus`](crate::Message::AskStatus).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node that answered.
    pub node: NodeId,
    /// Differs after each restart.
    pub process: ProcessId,
    /// The release that it runs.
    pub release: String,
    /// The levels that this speaks.
    pub levels: Levels,
    /// The cluster's level, by its note.
    pub level: InForce,
    /// Why it does not restart, although that is ordered.
    pub restart_refusal: Option<String>,
    /// It runs on a throwaway copy of its directory, for `holdfast force`.
    pub is_salvage: bool,
    /// The history that its data belongs to. Statuses of different histories must not be judged together.
    pub history: History,
    /// It takes no part in founding a cluster, since its cluster file has founded one or may have.
    pub is_past_founding: bool,
    /// Whether a restore is under way, by its note.
    pub restore_mark: RestoreMark,
    /// From its [note](crate::note::Note::milestone).
    pub milestone: Time,
    /// One for each group that it holds a replica of.
    pub replicas: Vec<ReplicaStatus>,
    /// Its disk is nearly full.
    pub disk_low: bool,
    /// A checkpoint has long been waiting for its disk.
    pub checkpoints_hang: bool,
    /// How near its data is to what its memory and its disk can hold.
    pub fullness: Fullness,
    /// How many of its replicas' pages are on its disk alone. Level 2 has no place for it, so it is
    /// [sent apart](crate::Message::ColdPages).
    #[serde(skip)]
    pub cold_pages: u64,
    /// The homes that it leads, and that refuse writes for want of room.
    pub full_homes: Vec<HomeId>,
    /// How it is worse than its peers just now.
    pub limp: Option<Limp>,
    /// It limped lately, and leads only in need.
    pub is_distrusted: bool,
    /// The root's last word on which nodes cannot be reached.
    pub suspects: Suspects,
    /// And on [which have been unable to work](crate::message::Pulse::downtime).
    pub downtime: Vec<(NodeId, Duration)>,
    /// The peers that it has just heard. The asker may be unable to reach them.
    pub heard: Vec<NodeId>,
    /// What the search for damage on its disk has found.
    pub scrub: Scrub,
    /// The checkpoints and copies that have failed since one last succeeded, and how often.
    pub setbacks: Vec<(GroupId, Setback, u32)>,
    /// The node's copy of the view, if it was asked for.
    pub view: Option<Box<View>>,
    /// From a replica of the root: the [ticket](crate::view::orders::Order::ticket) of the last order that it has applied, and those
    /// further on in its log. After a power loss no view shows the latter until the root has a leader.
    pub logged_tickets: Vec<u64>,
    /// From the root's leader: each live epoch's open sections.
    pub open_sections: Vec<(Epoch, u32)>,
    /// From the root's leader: the epochs whose processes say that they limp.
    pub limping_epochs: Vec<Epoch>,
    /// From the root's leader: the newest level that each epoch's process speaks, once it has heard that.
    pub epoch_levels: Vec<(Epoch, Level)>,
    /// From the root's leader: what the compute nodes have reported since it was elected.
    pub activity: Activity,
}

/// Which step of a replica's has failed, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setback {
    /// Its checkpoint fell too far behind the writes, which are now held back for the next.
    CheckpointOutrun,
    /// The same for the copy that it sends to this follower, or for that follower's catching up afterwards.
    CopyOutrun(NodeId),
    /// Its checkpoint did not fit on the disk.
    CheckpointLacksRoom,
    /// The copy that it was sent did not fit on the disk.
    CopyLacksRoom,
    /// It takes no entries, since its group's pages do not fit in its node's memory.
    LacksMemory,
    /// The same for its disk.
    LacksDisk,
    /// It has long taken no entries, since a checkpoint has yet to free the room for them.
    AwaitsCheckpoint,
    /// From level 2: its node last served from [another directory](crate::tenure), so it counts as empty.
    OtherDirectory,
    /// From level 2: it has caught up in place of that directory, and no marker says so yet.
    AwaitsMarker,
}

/// What part a replica can play just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Restarted, and waiting to be admitted by a leader, or for every member to be there. Neither votes nor answers.
    Probing,
    /// Is being sent the log, and has not reached the entry that admits it.
    CatchingUp,
    /// Admitted and caught up, so it votes.
    Following,
    /// Elected, and not yet serving.
    Elected,
    /// Serves the group's requests, as far as it knows: it may have been deposed.
    Leading,
    /// Every member answered, and too few still have their data. Only the operator can go on.
    Lost,
    /// The replicas differ, so it takes no part. Only a salvage goes on from here.
    Halted,
}

impl Standing {
    /// Whether the replica has caught up since it last started.
    pub fn is_confirmed(self) -> bool {
        matches!(self, Standing::Following | Standing::Elected | Standing::Leading)
    }
}

/// What a node says of one of its replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The group that it is a replica of.
    pub group: GroupId,
    /// Whether it has caught up, and whether it leads.
    pub standing: Standing,
    /// The latest term that the replica has seen.
    pub term: Term,
    /// The last entry of its log, committed or not.
    pub last: Position,
    /// The index of the last entry that its state includes.
    pub applied: u64,
    /// The configuration as this replica knows it, which may be old.
    pub members: Members,
    /// The members whose votes it would need in a recovery election. Changes that are not applied count too.
    pub electors: Vec<NodeId>,
    /// What else such an election would wait for. Empty unless it needs one.
    pub needs: Needs,
    /// From a leader: the voters that it hears from and that keep up with its log, itself included.
    pub in_step: Vec<NodeId>,
    /// Pages held, and pages received so far of a copy that is on its way.
    pub pages: u64,
    /// Of a copy of the leader's state that is on its way. Otherwise 0.
    pub pages_received: u64,
    /// Tries that are prepared here and not decided.
    pub prepared: u64,
    /// Counted by a leader since it was elected.
    pub commits: u64,
    /// Requests that it refused for a conflict since it was elected.
    pub conflicts: u64,
    /// From a leader: the offsets of the lines that caused most conflicts lately, with their counts.
    pub hottest: Vec<(u64, u64)>,
    /// The offsets of the lines for which most sections are waiting now, with their numbers, longest first.
    pub longest_lines: Vec<(u64, u64)>,
    /// From a leader: the last few threads whose claims have kept others waiting for long.
    pub holdups: Vec<Holdup>,
    /// Set while its copy on the disk is damaged. Until its peers' word makes it start afresh, `last`, `applied` and `pages` are
    /// those of what it has salvaged.
    pub repair: Option<RepairStatus>,
    /// From a leader: how often it has finished comparing the replicas' contents.
    pub comparisons: u64,
    /// Why it has halted, if it has.
    pub divergence: Option<Divergence>,
}

/// A thread's section has had a claim for a long time, while others waited behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdup {
    /// Its compute node's.
    pub epoch: Epoch,
    /// The system's number for the thread.
    pub thread: u32,
    /// Of the line for which most of them waited.
    pub offset: u64,
    /// How many sections waited for that line.
    pub waiting: u64,
    /// For how long it had had the claim.
    pub held_ms: u64,
    /// How long it could keep it.
    pub bound_ms: u32,
    /// How long ago this was last seen.
    pub ago_ms: u64,
}

/// What a damaged replica is known to lack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairStatus {
    /// Pages whose bytes the checkpoint could not supply.
    pub lost_pages: u64,
    /// From the first that it has not found to the last that it had.
    pub missing_entries: u64,
}

/// How far a damaged replica has got in asking its peers for what it lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    /// The nodes whose answers it has now, itself included.
    pub heard: Vec<NodeId>,
    /// It has asked each of those for all that it lacks, and none could supply any of it.
    pub is_exhausted: bool,
    /// Rises whenever it is lent entries, or a part of a state.
    pub received: u64,
}
