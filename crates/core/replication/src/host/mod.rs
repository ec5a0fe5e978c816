//! What all the replicas of a node share. It has three parts:
//!
//! - the [`Inputs`], which the node fills in and replicas only read
//! - a round's outputs, which replicas add to and the node takes
//! - what replicas draw from or compete for, such as room. Only here does one replica's turn bear on the next one's, but for the size of the open batch.

mod alarms;
mod clock;
mod disk_queue;
mod health;
mod identity;
mod incoming;
mod inputs;
mod outbox;
mod room;

use std::ops::Deref;

use holdfast_wire::View;
use holdfast_wire::identity::{Incarnation, ProcessId};
use holdfast_wire::ids::{GroupId, Peer};
use holdfast_wire::message::Message;
use holdfast_wire::note::Note;
use holdfast_wire::timers::Timers;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use self::alarms::{Alarms, Ending};
pub use self::clock::Clock;
pub use self::disk_queue::DiskQueue;
pub use self::health::{Health, Impairment};
pub use self::identity::Identity;
pub use self::incoming::IncomingCopies;
pub(crate) use self::incoming::IncomingCopy;
pub use self::inputs::{Budget, Inputs, Settings};
pub use self::outbox::Outbox;
pub use self::room::{Bulk, LogUse, PAGE_MEMORY_BYTES, Paging, Room, Shortage, Taker};

/// `S` is what the node's state machines share besides. Replicas only pass it on.
pub struct Host<S> {
    /// Read these as the host's own fields. Only the node changes them, and for that it names this one.
    pub inputs: Inputs,

    /// The round's output for the disk.
    pub disk: DiskQueue,
    /// The round's output for the network.
    pub outbox: Outbox,
    /// The output for the node itself.
    pub alarms: Alarms,
    /// Set by whoever waits for a newer view, to have the node ask sooner.
    pub awaiting_view: bool,

    /// What is left of the memory for data, and of the disk.
    pub room: Room,
    /// The large copies that this node is receiving.
    pub receiving: IncomingCopies,
    /// The operator has told this process that whatever its disk lacks is gone for good. A replica may end that.
    pub is_written_off: bool,
    /// Only the state machines look inside.
    pub shared: S,
    rng: SmallRng,
    incarnations: u64,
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
        let identity = Identity::new(ProcessId(rng.random()), note);
        Host {
            disk: DiskQueue::new(),
            outbox: Outbox::new(settings.node),
            alarms: Alarms::default(),
            awaiting_view: false,
            room: Room::new(settings.data_memory_bytes),
            receiving: IncomingCopies::default(),
            is_written_off: false,
            shared,
            rng,
            incarnations: 0,
            inputs: Inputs::new(settings, timers, log_budget_bytes, identity, view),
        }
    }

    /// From the node's one generator, so that a seed replays exactly.
    pub fn random(&mut self) -> u64 {
        self.rng.random()
    }

    /// For a group whose leader is not known.
    pub fn send_to_hosts(&mut self, group: GroupId, message: &Message) {
        for node in self.hosts(group) {
            self.outbox.send(Peer::Node(node), message.clone());
        }
    }

    /// One that no replica has been before, in any process.
    pub(crate) fn new_incarnation(&mut self) -> Incarnation {
        self.incarnations += 1;
        Incarnation { process: self.identity.process, serial: self.incarnations }
    }
}

/// There is no `DerefMut`, so `cx.view` and its like can only be read.
impl<S> Deref for Host<S> {
    type Target = Inputs;

    #[inline]
    fn deref(&self) -> &Inputs {
        &self.inputs
    }
}
