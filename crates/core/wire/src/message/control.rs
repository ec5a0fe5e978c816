//! The messages to and from the root: stamps, epochs, the view, and what may be forgotten.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::activity::Activity;
use crate::ceiling::Promised;
use crate::copies::Voice;
use crate::identity::{History, ProcessId, TimelineId};
use crate::ids::{Epoch, GroupId, HomeId, NodeId, Position, SlotId, Term};
use crate::layout::NodeInfo;
use crate::lease::Lease;
use crate::levels::Level;
use crate::reach::{Findings, Suspects};
use crate::time::{Time, Uptime};
pub use crate::timers::BEAT_INTERVAL;
use crate::view::census::Holdings;
use crate::view::orders::Order;
use crate::view::restores::Purpose;
use crate::view::{View, ViewUpdate};
use crate::voucher::Voucher;

/// What is sent to the root, by compute nodes, nodes, relays and the operator's commands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RootRequest {
    /// To every replica of the root; see the overlay's `stamps`. The stamp must exceed `above`.
    AskStamp {
        /// Chosen by the asker and echoed in the answers, so that a stamp is known to have been issued after
        /// it was asked for.
        ask: u64,
        /// The asker's epoch, for the root to say whether it is fenced. None from a relay, which checks its
        /// askers' epochs itself.
        epoch: Option<Epoch>,
        /// The latest time that the asker knows of.
        above: Time,
    },
    /// Begins an epoch, unless the sender has a live one. Answered by `Joined`, or by `Beaten` if the view does not
    /// [admit](View::admits) the sender, or some node has no room for the outcomes that it would leave.
    /// A sender that is not of the root's history gets only `Hearsay`.
    Join {
        /// For the operator: host, program and process id.
        name: String,
        /// The history of the cluster that the sender takes itself to be in.
        history: History,
        /// The version of the sender's copy of the view, so that the answer need bring only what it lacks.
        view_version: u64,
        /// Whether it joins as a program, or to take or restore a backup.
        purpose: Purpose,
    },
    /// Ends the sender's epoch. Not answered.
    Leave(Epoch),
    /// Answered by `Beaten`.
    Beat(Beat),
    /// Answered by `Pulse`.
    Report(Report),
    /// Not answered. A node that does not lead the root passes a program's on.
    Findings(Findings),
    /// The operator's wish to move a slot. Not answered: the view shows how it goes.
    MoveSlot {
        /// The slot whose pages are to move.
        slot: SlotId,
        /// The home that is to get it.
        to: HomeId,
    },
    /// From a cell's relay. Answered by `CellPulse`.
    Gathered(Box<Gathered>),
    /// Not answered either.
    Order(Order),
    /// From a node that is still reading its disk. Not answered. A node that does not lead the root passes it on.
    Replaying {
        /// The node, which dials as a command until it listens.
        node: NodeId,
        /// How much it has replayed since it started.
        bytes: u64,
    },
    /// From level 2, by a program with a read-only key, whose beats count only under that key. The root logs the first secret that
    /// comes under it, and gives the epoch to any other key that shows the same. Answered by `Proved`.
    Prove {
        /// The sender's.
        epoch: Epoch,
        /// Drawn at random by the sender.
        secret: u64,
    },
    /// From level 3, by a program whose last epoch the root has not got to, because the nodes have gone back. The root ends the
    /// epochs up to that one unused, so that the program's next is a later one. Answered by `Beaten`.
    SkipEpochs {
        /// The sender's last.
        through: Epoch,
        /// As in a `Join`.
        view_version: u64,
    },
    /// From level 3: what a compute node's sections have met since its last such report. Not answered.
    Contention(Box<crate::contention::Contention>),
    /// From level 3, with each beat while the space [grows](crate::view::size). Not answered.
    Follows {
        /// The sender's.
        epoch: Epoch,
        /// Names the stage.
        since: u64,
        /// False if the sender has something of its own in the new range.
        follows: bool,
    },
}

/// What the root, or a relay in its name, sends back for a [`RootRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RootReply {
    /// The replica's term when the ask reached it; the leader adds a grant.
    Stamp {
        /// As in [`RootRequest::AskStamp`].
        ask: u64,
        /// Counts towards the majority which shows that the grant's leader had not been deposed.
        mandate: Mandate,
        /// None from a follower.
        grant: Option<Grant>,
    },
    /// Answers a `Join`: the sender is a member from now on.
    Joined {
        /// The new epoch, or the live one that the sender had already.
        epoch: Epoch,
        /// What the receiver's copy of the view lacks.
        view: ViewUpdate,
    },
    /// The view tells whether the epoch is fenced. `latest` is the last stamp issued: a lower bound on
    /// later stamps, and no substitute for one.
    Beaten {
        /// The last stamp issued. Every later one is greater.
        latest: Promised,
        /// For `latest`.
        voucher: Voucher,
        /// What the receiver's copy of the view lacks.
        view: ViewUpdate,
        /// As in the [`Pulse`].
        usual_delay: Option<Duration>,
        /// Likewise.
        suspects: Suspects,
    },
    /// Answers a node's `Report`.
    Pulse(Box<Pulse>),
    /// Answers a relay's `Gathered`. The relay makes an answer of it for each process that it spoke for.
    CellPulse(Box<Pulse>),
    /// The sender's own copy of the view, which names a history or nodes that the asker's does not.
    Hearsay(Box<View>),
    /// The root has nothing more to log of this epoch's secret.
    Proved(Epoch),
    /// From level 3: `Joined`, once there is a timeline.
    JoinedWithin(TimelineId, Epoch, ViewUpdate),
}

impl RootReply {
    /// Answers a `Join`, with the `update` that leads to the sender's `view`.
    pub fn joined(epoch: Epoch, view: &View, update: ViewUpdate) -> RootReply {
        match view.timeline {
            TimelineId::NONE => RootReply::Joined { epoch, view: update },
            timeline => RootReply::JoinedWithin(timeline, epoch, update),
        }
    }
}

/// The term that a replica of the root is in, and the entry that admits it. A twin may still report a term that is over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    /// The latest term that the replica has seen.
    pub term: Term,
    /// Must be the entry that [`Grant::voters`] names for this replica, or its word does not count.
    pub admitted_at: Position,
    /// Of the replica's machine.
    pub reading: Uptime,
}

/// The root's leader's answer to a request for a stamp. It is believed only once a majority has confirmed the
/// leader's term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// A time later than that of every commit which had returned when it was asked for.
    pub stamp: Promised,
    /// For the stamp.
    pub voucher: Voucher,
    /// How long the asker's epoch is sure to last, in logical time.
    pub lease: Lease,
    /// A majority of these, each as admitted by this entry, must report the leader's term before the grant is believed.
    pub voters: Vec<(NodeId, Option<Position>)>,
    /// The version of the root's view when it issued the stamp.
    pub view_version: u64,
    /// The root's [`View::map_version`] then. An asker whose own is older may send a read to the wrong home.
    pub map_version: u64,
    /// The asker's epoch has ended.
    pub fenced: bool,
    /// The live epochs that may be fenced soon, in ascending order. The grant *spares* all others: no leader of the root will fence
    /// them until well over [`MAX_ECHO_AGE`](super::MAX_ECHO_AGE) after it was asked for.
    pub at_risk: Vec<Epoch>,
    /// The [`Mandate::reading`]s of those who confirmed it. Whoever counts them fills this in.
    pub readings: Vec<(NodeId, Uptime)>,
}

/// A compute node's sign of life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    /// The membership that the beat keeps alive.
    pub epoch: Epoch,
    /// By which the root finds out whether two copies of a program share the epoch.
    pub voice: Voice,
    /// By the sender's clock, from any origin.
    pub sent_at_ms: u64,
    /// The version of the sender's copy of the view, so that the answer need bring only what it lacks.
    pub view_version: u64,
    /// The times at which its read-only tries may still read.
    pub readers: Readers,
    /// How many sections it has begun and not ended. Only the operator looks at it.
    pub open_sections: u32,
    /// How long its stamps take to come, if it has had any lately.
    pub delay: Option<Duration>,
    /// That is far longer than is usual. Only the operator looks at it.
    pub limps: bool,
    /// The newest that its release speaks. Only the operator looks at it.
    pub newest_level: Level,
    /// Since the last beat.
    pub activity: Activity,
}

/// Which old versions are needed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readers {
    /// Every open or future read-only try reads at or after this time, or at one of `older`.
    pub horizon: Time,
    /// Ascending. Those from the horizon on are listed only while a program holds that back, so that a home that is short of memory
    /// keeps their versions all the same. A pulse has those from level 4 on.
    pub older: Vec<Time>,
}

impl Readers {
    /// Stamps listed one by one in a beat. With more readers than that, the horizon waits for them.
    pub const MAX_OLDER: usize = 256;
    /// With those from the horizon on.
    pub const MAX_LISTED: usize = 2 * Readers::MAX_OLDER;

    /// No read-only try reads before this.
    pub fn oldest(&self) -> Time {
        self.older.first().map_or(self.horizon, |&first| first.min(self.horizon))
    }
}

/// A node's sign of life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The version of the sender's copy of the view, so that the answer need bring only what it lacks.
    pub view_version: u64,
    /// The newest view whose note is on the sender's disk.
    pub noted_version: u64,
    /// The sender's process, until it has seen that registered.
    pub unregistered: Option<ProcessId>,
    /// All the added nodes, if the sender knows of more than its view does. Only a forced root can have forgotten some.
    pub added: Vec<NodeInfo>,
    /// False if its disk is nearly full.
    pub has_room: bool,
    /// How large a further replica could be.
    pub free_pages: u64,
    /// Outcomes have [taken it past its limit](crate::room::Fullness::BARS_PROGRAMS_AT_PERCENT). From level 2, a node without room also says
    /// this once the rest of its log is kept for backups.
    pub is_full_of_outcomes: bool,
    /// See [`Condition::fit`](super::Condition::fit). No replica is made a voter while its node is not.
    pub is_fit: bool,
    /// It limps, or did lately, and so leads only in need.
    pub is_distrusted: bool,
    /// The period of the cells' timetable that would suit it, if it is a gateway.
    pub wished_period: Option<Duration>,
    /// One for each group that the sender leads now.
    pub led: Vec<Led>,
}

/// A cell's signs of life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gathered {
    /// The relay's.
    pub view_version: u64,
    /// From the cell's compute nodes, since the relay last sent any.
    pub beats: Vec<Beat>,
    /// From the cell's nodes, each with its sender.
    pub reports: Vec<(NodeId, Report)>,
    /// Taken out of the beats, and added up.
    pub activity: Activity,
}

/// A group that the reporting node leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Led {
    /// The root or a home.
    pub group: GroupId,
    /// The term in which the node leads it. A report from an earlier term than the view's is ignored.
    pub term: Term,
    /// Its voters and learners.
    pub members: Vec<NodeId>,
    /// The entry of the group's log that made those the members.
    pub changed_at: Position,
    /// The group has committed an entry that was logged under this version of the view.
    pub committed_under: u64,
    /// The home was forced on, and has [served nobody](crate::disk::Members::forced_from) since.
    pub is_provisional: bool,
    /// The members that are not fit voters in step with the log.
    pub behind: Vec<NodeId>,
    /// Those of them that are no voters.
    pub learners: Vec<NodeId>,
    /// Those of them that it cannot bring up to date: they have fallen silent, or are learners without room.
    pub stalled: Vec<NodeId>,
    /// Every try that this home has prepared, or will, with a lower proposal is durably decided here.
    pub settled_below: Promised,
    /// The accesses prepared on each slot since the last report.
    pub load: Vec<(SlotId, u32)>,
    /// How many pages a home holds.
    pub pages: u64,
    /// How many more its fullest replica has room for, unless that is plenty.
    pub free_pages: Option<u64>,
    /// The slots given up in moves that the view still lists: each with its move's number, and from when.
    pub given: Vec<(SlotId, u64, Time)>,
    /// The home's answer to a [census](crate::view::census), once it is sealed.
    pub holdings: Option<Holdings>,
}

/// The root's answer to a node's report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    /// The last stamp issued. Every later one is greater.
    pub latest: Promised,
    /// Extends the leases of the tries that reach this node; see [`Lease::extend`].
    pub lease: Lease,
    /// Of the root's own view, which `view` may not get the receiver's to.
    pub view_version: u64,
    /// What the receiver's copy of the view lacks.
    pub view: ViewUpdate,
    /// All compute nodes' readers together. The homes may drop the old versions that none of them needs.
    pub readers: Readers,
    /// How far every home has decided its tries, so that the others may forget those commits.
    pub settled: Settled,
    /// The median of the compute nodes' [`Beat::delay`], for each to compare its own with.
    pub usual_delay: Option<Duration>,
    /// The period of the cells' timetable, once some gateway has named one.
    pub period: Option<Duration>,
    /// The nodes that may be out of reach, and those that are.
    pub suspects: Suspects,
    /// The nodes that have lately been unable to work for longest. Beyond the time to repair, their replicas are rebuilt elsewhere.
    pub downtime: Vec<(NodeId, Duration)>,
}

/// Every home's [`Led::settled_below`], in short.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settled {
    /// Holds for every home that is not a straggler.
    pub below: Time,
    /// The homes whose mark has not moved lately, each with that mark. Listing them apart keeps them from
    /// holding the rest back.
    pub stragglers: Vec<(HomeId, Time)>,
}
