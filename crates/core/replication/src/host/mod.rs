//! What all the replicas of a node share. The node fills in the inputs, and drains the outputs after each round.

mod clock;
mod disk_queue;
mod health;
mod identity;
mod outbox;
mod room;

use holdfast_peers::Estimates;
use holdfast_wire::View;
use holdfast_wire::identity::ProcessId;
use holdfast_wire::ids::{GroupId, NodeId, Peer, Position};
use holdfast_wire::message::Message;
use holdfast_wire::note::Note;
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use smallvec::SmallVec;

pub use self::clock::Clock;
pub use self::disk_queue::DiskQueue;
pub use self::health::{Health, Impairment};
pub use self::identity::{Ending, Identity};
pub use self::outbox::Outbox;
pub use self::room::{Bulk, PAGE_MEMORY_BYTES, Room, Shortage, Taker};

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
    /// The same for each copy that is sent.
    pub copy_bytes_per_s: u64,
    /// What the replicas' data may take of the node's memory.
    pub data_memory_bytes: u64,
}

/// How the node's memory is shared among its replicas.
#[derive(Debug)]
pub struct Budget {
    /// How many replicas this node has, and at least 1.
    pub replica_count: usize,
    /// Each replica's share for its log.
    pub log_bytes: usize,
    /// The largest state that is kept beside a copy which is to replace it.
    pub doubled_bytes: usize,
    /// The one large group whose copy this node is receiving.
    pub receiving: Option<GroupId>,
}

/// `S` is what the node's state machines share besides. Replicas only pass it on.
pub struct Host<S> {
    /// Fixed while the process runs.
    pub settings: Settings,
    /// Likewise.
    pub timers: Timers,
    /// Set by the node before each input.
    pub clock: Clock,
    /// Which process this is.
    pub identity: Identity,
    /// Judged by the node, but for the contradictions that replicas report.
    pub health: Health,
    /// What the node has measured of its peers.
    pub estimates: Estimates,
    /// Divided anew when a replica comes or goes.
    pub budget: Budget,
    /// What is left of the memory for data, and of the disk.
    pub room: Room,
    /// The newest view that this node has. It may be stale.
    pub view: View,
    /// Set by whoever waits for a newer view, to have the node ask sooner.
    pub awaiting_view: bool,
    /// The round's output for the disk.
    pub disk: DiskQueue,
    /// The round's output for the network.
    pub outbox: Outbox,
    /// Only the state machines look inside.
    pub shared: S,
    rng: SmallRng,
}

impl<S> Host<S> {
    /// For a process that is just starting. `note` and `view` are what it knows from its disk and its configuration.
    pub fn new(
        settings: Settings,
        timers: Timers,
        log_budget_bytes: usize,
        note: Note,
        view: View,
        shared: S,
    ) -> Host<S> {
        let mut rng = SmallRng::seed_from_u64(settings.seed);
        Host {
            timers,
            clock: Clock::starting_at(Now::ZERO, &timers),
            identity: Identity::new(ProcessId(rng.random()), note),
            health: Health::new(),
            budget: Budget {
                replica_count: 1,
                log_bytes: log_budget_bytes,
                doubled_bytes: log_budget_bytes,
                receiving: None,
            },
            room: Room::new(settings.data_memory_bytes),
            estimates: Estimates::new(timers),
            view,
            awaiting_view: false,
            disk: DiskQueue::new(),
            outbox: Outbox::new(settings.node),
            shared,
            rng,
            settings,
        }
    }

    /// Short for [`Settings::node`].
    #[inline]
    pub fn me(&self) -> NodeId {
        self.settings.node
    }

    /// From the node's one generator, so that a seed replays exactly.
    pub fn random(&mut self) -> u64 {
        self.rng.random()
    }

    /// Every node that may lead the group.
    pub fn hosts(&self, group: GroupId) -> SmallVec<[NodeId; 6]> {
        self.view.hosts_of(group, &self.identity.note)
    }

    /// For a group whose leader is not known.
    pub fn send_to_hosts(&mut self, group: GroupId, message: &Message) {
        for node in self.hosts(group) {
            self.outbox.send(Peer::Node(node), message.clone());
        }
    }

    /// Where the view wants the group's replicas, preferred leader first.
    pub(crate) fn wanted(&self, group: GroupId) -> &[NodeId] {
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
