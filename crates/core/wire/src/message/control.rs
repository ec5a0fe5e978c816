//! The messages to and from the root: stamps, epochs, the view, and what may be forgotten.

use serde::{Deserialize, Serialize};

use crate::activity::Activity;
use crate::ceiling::Promised;
use crate::copies::Voice;
use crate::identity::{History, ProcessId};
use crate::ids::{Epoch, GroupId, HomeId, NodeId, Position, SlotId, Term};
use crate::layout::NodeInfo;
use crate::lease::Lease;
use crate::time::Time;
use crate::view::orders::Order;
use crate::view::restores::Purpose;
use crate::view::{Stray, View, ViewUpdate};

/// How often compute nodes send a [`Beat`], and nodes a [`Report`].
pub const BEAT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RootRequest {
    /// To every replica of the root; see the overlay's `stamps`. The stamp must exceed `above`.
    AskStamp { ask: u64, epoch: Option<Epoch>, above: Time },
    /// Begins an epoch, unless the sender has a live one. Answered by `Joined`, or by `Beaten` if the view does not
    /// [admit](View::admits) the sender.
    /// A sender that is not of the root's history gets only `Hearsay`.
    Join { name: String, history: History, view_version: u64, purpose: Purpose },
    /// Ends the sender's epoch. Not answered.
    Leave(Epoch),
    /// Answered by `Beaten`.
    Beat(Beat),
    /// Answered by `Pulse`.
    Report(Report),
    /// The operator's wish to move a slot. Not answered: the view shows how it goes.
    MoveSlot { slot: SlotId, to: HomeId },
    /// From a cell's relay. Answered by `CellPulse`.
    Gathered(Box<Gathered>),
    /// Not answered either.
    Order(Order),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RootReply {
    /// The replica's term when the ask reached it; the leader adds a grant.
    Stamp {
        ask: u64,
        mandate: Mandate,
        grant: Option<Grant>,
    },
    Joined {
        epoch: Epoch,
        view: ViewUpdate,
    },
    /// The view tells whether the epoch is fenced. `latest` is the last stamp issued: a lower bound on
    /// later stamps, and no substitute for one.
    Beaten {
        latest: Promised,
        view: ViewUpdate,
    },
    Pulse(Pulse),
    CellPulse(Pulse),
    /// The sender's own copy of the view, which names a history or nodes that the asker's does not.
    Hearsay(Box<View>),
}

/// The term that a replica of the root is in, and the entry that admits it. A twin may still report a term that is over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    pub term: Term,
    pub admitted_at: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub stamp: Promised,
    pub lease: Lease,
    /// A majority of these, each as admitted by this entry, must report the leader's term before the grant is believed.
    pub voters: Vec<(NodeId, Option<Position>)>,
    pub view_version: u64,
    pub map_version: u64,
    /// The asker's epoch has ended.
    pub fenced: bool,
}

/// A compute node's sign of life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    pub epoch: Epoch,
    pub voice: Voice,
    /// By the sender's clock, from any origin.
    pub sent_at_ms: u64,
    pub view_version: u64,
    pub readers: Readers,
    pub open_sections: u32,
    /// Since the last beat.
    pub activity: Activity,
}

/// Which old versions are needed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readers {
    /// Every open or future read-only try reads at or after this time, or at one of `older`.
    pub horizon: Time,
    /// Ascending, and all before the horizon.
    pub older: Vec<Time>,
}

/// A node's sign of life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub view_version: u64,
    /// The newest view whose note is on the sender's disk.
    pub noted_version: u64,
    /// The sender's process, until it has seen that registered.
    pub unregistered: Option<ProcessId>,
    /// All the added nodes, if the sender knows of more than its view does. Only a forced root can have forgotten some.
    pub added: Vec<NodeInfo>,
    pub led: Vec<Led>,
    /// The homes that it knows to be lost, while a forced root waits to hear from them all.
    pub lost: Vec<HomeId>,
}

/// A cell's signs of life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gathered {
    /// The relay's.
    pub view_version: u64,
    pub beats: Vec<Beat>,
    pub reports: Vec<(NodeId, Report)>,
    /// Taken out of the beats, and added up.
    pub activity: Activity,
}

/// A group that the reporting node leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Led {
    pub group: GroupId,
    pub term: Term,
    pub members: Vec<NodeId>,
    pub changed_at: Position,
    /// The group has committed an entry that was logged under this version of the view.
    pub committed_under: u64,
    /// The members that are not fit voters in step with the log.
    pub behind: Vec<NodeId>,
    /// Every try that this home has prepared, or will, with a lower proposal is durably decided here.
    pub settled_below: Promised,
    /// The accesses prepared on each slot since the last report.
    pub load: Vec<(SlotId, u32)>,
    /// The slots given up in moves that the view still lists: each with its move's number, and from when.
    pub given: Vec<(SlotId, u64, Time)>,
    pub strays: Vec<Stray>,
    /// The version that contested one of its slots, and when that slot was last written. It writes no more meanwhile.
    pub contested: Option<(u64, Time)>,
}

/// The root's answer to a node's report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    pub latest: Promised,
    pub lease: Lease,
    /// Of the root's own view, which `view` may not get the receiver's to.
    pub view_version: u64,
    pub view: ViewUpdate,
    pub readers: Readers,
    pub settled: Settled,
}

/// Every home's [`Led::settled_below`], in short.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settled {
    /// Holds for every home that is not a straggler.
    pub below: Time,
    pub stragglers: Vec<(HomeId, Time)>,
}
