//! What all the replicas of a node share: its settings, its clock, its view and its outputs.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::disk::{DiskOp, Position, Record};
use crate::identity::{Incarnation, Note, ProcessId};
use crate::ids::{GroupId, NodeId, Peer};
use crate::layout::{Layout, NodeInfo};
use crate::lease::Lease;
use crate::message::{BEAT_INTERVAL, Message};
use crate::time::{Now, Reading, Time};
use crate::view::View;

/// Constant fences skip half as many.
const MAX_STAMPS_PER_S: u64 = 1 << 20;

/// One node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    pub id: NodeId,
    pub layout: Layout,
    /// The nodes that were added since, as far as the cluster file and the node's directory tell.
    pub added: Vec<NodeInfo>,
    /// What [`Node::note`](crate::node::Node::note) was when the driver last wrote it to the disk.
    pub note: Note,
    /// Must be fresh at each start: it is what tells this process from the earlier ones.
    pub seed: u64,
    /// For old versions and for the log that lagging followers need, beyond the data itself.
    pub memory_budget_bytes: usize,
    /// With more than this waiting for the disk, a home applies only what this node has flushed.
    pub max_unflushed_bytes: usize,
    /// The size of one piece of a checkpoint or copy.
    pub chunk_bytes: usize,
    /// Throttles, so that checkpoints, copies and moving slots do not crowd out commits.
    pub checkpoint_bytes_per_s: u64,
    pub copy_bytes_per_s: u64,
    pub move_bytes_per_s: u64,
    /// A leader with this many open tries makes fewer and fuller entries.
    pub busy_tries: usize,
    /// How many stamps ahead of its clock a leader logs its ceiling. A failover skips that many.
    pub ceiling_step: u64,
    /// How many stamps a [`Lease`] lasts. A fence skips that many, so it should be well below `ceiling_step`.
    pub lease_stamps: u64,
    /// A prepare whose echo of this node's clock is older waits for a sign of life from its coordinator. With the time to
    /// settle a try, it makes up the 5 s of P3.
    pub max_echo_age: Now,
    /// How many changes a home's feed keeps; a cache that falls further behind starts over.
    pub feed_changes: usize,
    /// How often a home makes its ended epochs older. Their outcomes are kept for a fixed number of these steps.
    pub age_step: Now,
}

impl Config {
    pub fn new(id: NodeId, layout: Layout, seed: u64) -> Config {
        // A copy shares its sender's network with that node's commits, and must leave them most of it.
        let copy_bytes_per_s = if layout.machine_count() > 1 { 70 << 20 } else { 150 << 20 };
        Config {
            id,
            layout,
            added: Vec::new(),
            note: Note::default(),
            seed,
            memory_budget_bytes: 256 << 20,
            chunk_bytes: 256 << 10,
            checkpoint_bytes_per_s: 400 << 20,
            copy_bytes_per_s,
            move_bytes_per_s: 64 << 20,
            busy_tries: 48,
            max_unflushed_bytes: 128 << 20,
            ceiling_step: 1 << 20,
            lease_stamps: 1 << 17,
            max_echo_age: Now::from_secs(2),
            feed_changes: 1 << 16,
            age_step: crate::home::AGE_STEP,
        }
    }
}

/// Why a node should hand over what it leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ailment {
    /// The operator is about to stop it.
    Resting,
    FullDisk,
    NoRoot,
    LostPackets,
    StuckDisk,
}

/// Why a node must stop at once. It sends and writes nothing more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Another process has started as this node since.
    Replaced,
    /// Its peers have seen it do what it does not remember, so its machine was put back to a snapshot. It must start afresh.
    RolledBack,
}

pub(crate) struct Context {
    pub config: Config,
    /// Time spent awake. It stands still while this node is paused, so that it never blames a peer for that.
    pub now: Now,
    pub reading: Reading,
    pub view: View,
    /// Holds for every epoch that `view` does not fence.
    lease: Lease,
    lease_renewed_at: Now,
    /// The same moment, by a clock that runs through pauses.
    lease_reading: Reading,
    pub process: ProcessId,
    /// The version of the view that registered this process, once this node has seen that. Its view is then newer than its start.
    pub registered_at: Option<u64>,
    /// The same in any history. A forced root may have forgotten this process, but versions still put it before its successors.
    pub last_registered_at: Option<u64>,
    pub note: Note,
    pub ending: Option<Ending>,
    incarnations: u64,
    /// Set by whoever waits for a newer view, to have the node ask sooner.
    pub awaiting_view: bool,
    /// The disk is quick and has room, and the root is heard from.
    pub fit: bool,
    /// Lately it lost packets, had a slow disk, or was catching up after an absence.
    pub strained: bool,
    /// It is losing packets on most of its links.
    pub lossy: bool,
    pub ailment: Option<Ailment>,
    /// How much longer than usual a silence must last to count, because the root's pulses have been late.
    pub slack: Now,
    pub disk_low: bool,
    /// Too much awaits the disk for followers to take more entries.
    pub disk_behind: bool,
    /// Part of the log could not be read, so the disk may hold a replica that it seems not to.
    pub disk_in_doubt: bool,
    /// Something on the disk was written and cannot be read, so this is no first start.
    pub has_remains: bool,
    pub has_met_contradiction: bool,
    /// How often a replica here has differed from a majority.
    pub replicas_outvoted: u64,
    /// The one home whose copy this node is receiving; a copy doubles that group's memory for a while.
    pub receiving: Option<GroupId>,
    /// How many replicas this node has, and at least 1.
    pub replica_count: usize,
    /// Each replica's share of the memory budget for its log, and each leader's for old versions.
    pub log_budget_bytes: usize,
    pub version_budget_bytes: usize,
    /// The number of the batch that `records` will become.
    pub batch: u64,
    pub records: Vec<Record>,
    /// The entries of all the batches so far.
    pub logged_bytes: u64,
    pub disk_ops: Vec<DiskOp>,
    pub messages: Vec<(Peer, Message)>,
    /// Messages from this node to itself.
    pub loopback: Vec<Message>,
    rng: SmallRng,
}

impl Context {
    pub fn new(config: Config) -> Context {
        let mut rng = SmallRng::seed_from_u64(config.seed);
        let added = std::cmp::max_by_key(&config.note.added, &config.added, |added| added.len());
        Context {
            now: Now::ZERO,
            reading: Reading::default(),
            lease: Lease::default(),
            lease_renewed_at: Now::ZERO,
            lease_reading: Reading::default(),
            view: View::knowing(&config.layout, added),
            process: ProcessId(rng.random()),
            registered_at: None,
            last_registered_at: None,
            note: config.note.clone(),
            ending: None,
            incarnations: 0,
            awaiting_view: false,
            fit: true,
            strained: false,
            lossy: false,
            ailment: None,
            slack: Now::ZERO,
            disk_low: false,
            disk_behind: false,
            disk_in_doubt: false,
            has_remains: false,
            has_met_contradiction: false,
            replicas_outvoted: 0,
            receiving: None,
            replica_count: 1,
            log_budget_bytes: config.memory_budget_bytes / 16,
            version_budget_bytes: config.memory_budget_bytes / 4,
            batch: 1,
            records: Vec::new(),
            logged_bytes: 0,
            disk_ops: Vec::new(),
            messages: Vec::new(),
            loopback: Vec::new(),
            rng,
            config,
        }
    }

    pub fn me(&self) -> NodeId {
        self.config.id
    }

    /// How much of its log a follower applies at a time.
    pub fn chore_bytes(&self) -> usize {
        (self.config.chunk_bytes * 2).min(self.log_budget_bytes / 4).max(1)
    }

    pub fn is_registered(&self) -> bool {
        self.registered_at.is_some()
    }

    /// A home's replica may be of members that are long gone, which only a view from after this node's start can tell.
    pub fn takes_part_in(&self, group: GroupId) -> bool {
        group == GroupId::Root || self.is_registered()
    }

    pub fn new_incarnation(&mut self) -> Incarnation {
        self.incarnations += 1;
        Incarnation { process: self.process, serial: self.incarnations }
    }

    /// The group's last change of members that this node has heard of.
    pub fn last_change(&self, group: GroupId) -> Position {
        let by_view = self.view.group(group).map(|group| group.changed_at).unwrap_or_default();
        if group == GroupId::Root { by_view.max(self.note.root_changed_at) } else { by_view }
    }

    /// Whether the group may have acknowledged anything, as far as this node knows. A forced root may have forgotten.
    pub fn has_served(&self, group: GroupId) -> bool {
        match group {
            GroupId::Root => self.note.history.is_founded() || self.has_remains,
            GroupId::Home(_) => {
                self.note.history.generation() > 0
                    || self.view.group(group).is_some_and(|it| it.leader.is_some())
            }
        }
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    /// The root gave `lease` when its view had this version. An older view may lack a fence that the lease leaves out.
    pub fn renew_lease(&mut self, lease: Lease, view_version: u64) {
        if self.view.version >= view_version && lease.until >= self.lease.until {
            self.lease = lease;
            self.lease_renewed_at = self.now;
            self.lease_reading = self.reading;
        }
    }

    /// Whether no root can have issued `time`, to judge by a home's clock and by how long the root has not been heard.
    #[inline]
    pub fn is_wild(&self, time: Time, clock: Time) -> bool {
        time.is_wild_beside(clock) && {
            let missed = self.reading.since(self.lease_reading).as_secs().saturating_mul(MAX_STAMPS_PER_S);
            Time::of_stamp(time.stamp_count().saturating_sub(missed)).is_wild_beside(clock)
        }
    }

    /// Whether the root has been answering this node's reports, so that a newer lease is only a round trip away.
    pub fn expects_lease(&self) -> bool {
        self.now < self.lease_renewed_at + BEAT_INTERVAL * 2
    }

    pub fn failover(&self) -> Now {
        self.config.layout.timing.failover()
    }

    pub fn random(&mut self) -> u64 {
        self.rng.random()
    }

    #[inline]
    pub fn send(&mut self, to: Peer, message: Message) {
        if to == Peer::Node(self.me()) {
            self.loopback.push(message);
        } else {
            self.messages.push((to, message));
        }
    }

    /// To every node that may lead the group.
    pub fn send_to_hosts(&mut self, group: GroupId, message: &Message) {
        for node in self.hosts(group) {
            self.send(Peer::Node(node), message.clone());
        }
    }

    pub fn hosts(&self, group: GroupId) -> smallvec::SmallVec<[NodeId; 6]> {
        if group == GroupId::Root && self.note.root_changed_at > self.view.root.changed_at {
            return self.note.root_members.iter().copied().collect();
        }
        self.view.group(group).into_iter().flat_map(|group| group.hosts()).collect()
    }

    /// Where the root wants the group's replicas, preferred leader first.
    pub fn wanted(&self, group: GroupId) -> &[NodeId] {
        self.view.group(group).map_or(&[], |group| &group.wanted)
    }
}
