//! A node's settings.

use std::time::Duration;

use holdfast_wire::ids::NodeId;
use holdfast_wire::layout::{Layout, NodeInfo};
use holdfast_wire::levels::{LEVELS, Levels};
use holdfast_wire::message::MAX_ECHO_AGE;
use holdfast_wire::note::Note;
use holdfast_wire::time::Now;

/// Ended epochs grow older in logged steps. It counts the time that a home's leaders have served, however often they change.
pub(crate) const AGE_STEP: Duration = Duration::from_secs(600);

const USUAL_BUDGET_BYTES: usize = 256 << 20;
/// What a page counts for at least, so that a full node has memory for dirt of a seventh of its data.
pub(crate) const LEAST_PAGE_BYTES: u64 = holdfast_wire::space::PAGE_BYTES as u64 / 4;

/// What a node is told at its start. [`Config::new`] has the values for production; tests shrink them to reach rare paths.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node's place in the cluster's list of nodes.
    pub id: NodeId,
    /// The cluster as it was founded. It must be the same on every node.
    pub layout: Layout,
    /// The nodes that were added since, as far as the cluster file and the node's directory tell.
    pub added: Vec<NodeInfo>,
    /// What [`Node::note`](crate::node::Node::note) was when the driver last wrote it to the disk.
    pub note: Note,
    /// False if the driver knows that the cluster was founded, or could not record a founding. Empty nodes then wait for the data.
    pub may_found: bool,
    /// If this node founds the cluster, it orders that [disks are trusted](holdfast_wire::trust).
    pub founds_trusting_disks: bool,
    /// What this release speaks. The simulator has its nodes pass for others.
    pub levels: Levels,
    /// Must be fresh at each start: it is what tells this process from the earlier ones.
    pub seed: u64,
    /// Names the boot of the machine that the driver's clock counts from.
    pub boot: u32,
    /// All that the node may use. Once the data and the budget come to this, pages go cold, or its homes take no new ones.
    pub memory_limit_bytes: u64,
    /// For old versions and for the log that lagging followers need, beyond the data itself.
    pub memory_budget_bytes: usize,
    /// Once memory is short, pages may be cold if the disk does this many random reads a second. With fewer, a cold follower could
    /// not take over in time. None: the data must fit the memory.
    pub least_reads_per_s: Option<u32>,
    /// For tests: pages are evicted however ample the memory is, until those that could still go take no more than this.
    pub most_cached_bytes: Option<u64>,
    /// What the process takes beyond all counts while pages come and go, however small the node is. The cache leaves that free.
    pub unseen_bytes: u64,
    /// With more than this waiting for the disk, a home applies only what this node has flushed.
    pub max_unflushed_bytes: usize,
    /// A home's leader with more than this in prepares that have not committed takes no others.
    pub max_uncommitted_bytes: usize,
    /// The size of one piece of a checkpoint or copy.
    pub chunk_bytes: usize,
    /// How many pages the node visits in one go, when something concerns many: a large free, a dropped replica, a backup's listing.
    pub pages_per_step: usize,
    /// A try with more ops than this at one home is *wide*, and is enacted so many at a time. Each may need a fresh page.
    pub ops_per_step: u32,
    /// Throttles, so that checkpoints, copies and moving slots do not crowd out commits.
    pub checkpoint_bytes_per_s: u64,
    /// Likewise, for copying a replica to another node.
    pub copy_bytes_per_s: u64,
    /// Likewise, for sending a slot to another home.
    pub move_bytes_per_s: u64,
    /// A leader with this many open tries makes fewer and fuller entries.
    pub busy_tries: usize,
    /// How many stamps ahead of its clock a leader logs its ceiling. A failover skips that many.
    pub ceiling_step: u64,
    /// How many stamps a [`Lease`](holdfast_wire::lease::Lease) lasts. A fence skips that many, so it should be well below `ceiling_step`.
    pub lease_stamps: u64,
    /// See [`MAX_ECHO_AGE`].
    pub max_echo_age: Now,
    /// For this long before its fence, no stamp spares an epoch. So all its echoes are too old by then, even at a home whose clock is a
    /// tenth slower than the root's.
    pub fence_notice: Now,
    /// How many changes a home's feed keeps; a cache that falls further behind starts over.
    pub feed_changes: usize,
    /// Where its feeds begin: past all that earlier processes' feeds have reached. Terms recur if every node goes back to a snapshot,
    /// and a cache must not take this feed for the one that it followed.
    pub first_feed_sequence: u64,
    /// A home that keeps this many old commits for another's sake asks that one directly what it has decided.
    pub held_commits: usize,
    /// How often a home makes its ended epochs older. Their outcomes are kept for a fixed number of these steps.
    pub age_step: Now,
    /// Off only in tests of the defences that a new timeline would hide, since it keeps out all older messages.
    pub draws_timelines: bool,
}

impl Config {
    /// The memory limit under which a node with the usual budget takes so many pages that lie close together.
    pub fn limit_for(pages: u64, may_be_cold: bool) -> u64 {
        let page_bytes =
            if may_be_cold { LEAST_PAGE_BYTES } else { holdfast_replication::host::PAGE_MEMORY_BYTES };
        USUAL_BUDGET_BYTES as u64 + pages * page_bytes
    }

    /// The default settings, for a node that has no note yet.
    pub fn new(id: NodeId, layout: Layout, seed: u64) -> Config {
        // A copy shares its sender's network with that node's commits, and must leave them most of it.
        let copy_bytes_per_s = if layout.machine_count() > 1 { 70 << 20 } else { 150 << 20 };
        Config {
            id,
            layout,
            added: Vec::new(),
            note: Note::default(),
            may_found: true,
            founds_trusting_disks: false,
            levels: LEVELS,
            seed,
            boot: 0,
            memory_limit_bytes: u64::MAX,
            memory_budget_bytes: USUAL_BUDGET_BYTES,
            least_reads_per_s: Some(16_000),
            most_cached_bytes: None,
            unseen_bytes: 0,
            chunk_bytes: 256 << 10,
            pages_per_step: 8192,
            ops_per_step: 2048,
            checkpoint_bytes_per_s: 400 << 20,
            copy_bytes_per_s,
            move_bytes_per_s: 64 << 20,
            busy_tries: 48,
            max_unflushed_bytes: 128 << 20,
            max_uncommitted_bytes: 32 << 20,
            ceiling_step: 1 << 20,
            lease_stamps: 1 << 17,
            max_echo_age: MAX_ECHO_AGE,
            fence_notice: MAX_ECHO_AGE * 9 / 8,
            feed_changes: 1 << 16,
            first_feed_sequence: 0,
            held_commits: 256,
            age_step: AGE_STEP,
            draws_timelines: true,
        }
    }

    /// A limit that has so much for the data. A budget of half the limit is the default one, and would grow with it.
    pub(crate) fn memory_needed_for(&self, data_bytes: u64) -> u64 {
        let budget_bytes = self.memory_budget_bytes as u64;
        let grown_bytes = data_bytes.min(USUAL_BUDGET_BYTES as u64).max(budget_bytes);
        data_bytes + if budget_bytes == self.memory_limit_bytes / 2 { grown_bytes } else { budget_bytes }
    }

    /// Sets the memory limit, and the budget with the bounds that are parts of it. By default that is no more than half of the limit.
    pub fn limit_memory(&mut self, limit_bytes: Option<u64>, budget_bytes: Option<u64>) {
        self.memory_limit_bytes = limit_bytes.unwrap_or(u64::MAX);
        let default_bytes = (self.memory_limit_bytes / 2).min(self.memory_budget_bytes as u64);
        self.memory_budget_bytes = budget_bytes.unwrap_or(default_bytes) as usize;
        self.max_unflushed_bytes = self.max_unflushed_bytes.min(self.memory_budget_bytes / 2);
        self.max_uncommitted_bytes = self.max_uncommitted_bytes.min(self.memory_budget_bytes / 8);
    }
}
