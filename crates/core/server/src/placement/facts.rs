//! What is true of the nodes and groups just now, as far as the view does not say.

use std::collections::BTreeMap;

use holdfast_wire::ids::{GroupId, NodeId};

/// How a node has been heard from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    /// Silent for long enough to be replaced.
    Gone,
    /// Not heard lately, but it may yet come back.
    Silent,
    /// Heard lately.
    Up,
    /// Up for long enough to be given work that could stay where it is.
    Steady,
}

/// Whether a leader would make a node's replica a voter. It would not while its disk is slow, for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fitness {
    /// It would.
    Fit,
    /// Not just now.
    Unfit,
    /// It has been unfit or away for so much of the time that its replicas are better made elsewhere.
    LongUnfit,
    /// The same, but it is fit just now. It takes only replicas that are needed, and that no other node can take.
    Erratic,
}

/// What is known of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeFacts {
    /// Whether it is heard, and for how long that has been so.
    pub presence: Presence,
    /// Its disk has a note of the last order, and of the root's members if that has a single voter.
    pub has_noted: bool,
    /// By its own account.
    pub fitness: Fitness,
    /// Its disk is not nearly full.
    pub has_room: bool,
    /// How large a further replica could be. It may err on the low side.
    pub free_pages: u64,
    /// If not, every group that has another choice is led from elsewhere, until this is true again. It keeps its replicas.
    pub may_lead: bool,
}

impl NodeFacts {
    /// A node with which nothing is wrong.
    pub const WELL: NodeFacts = NodeFacts {
        presence: Presence::Steady,
        has_noted: true,
        fitness: Fitness::Fit,
        has_room: true,
        free_pages: u64::MAX,
        may_lead: true,
    };
}

/// What a group's leader says of the other members.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupFacts {
    /// Those that could not take over from it.
    pub behind: Vec<NodeId>,
    /// It has said that same thing for a while, and since the last order.
    pub is_steady: bool,
    /// Those that do not vote.
    pub learners: Vec<NodeId>,
    /// Those that it cannot bring up to date: it has not heard them for some seconds, or they have no room.
    pub stalled: Vec<NodeId>,
    /// Those that have been stalled for long enough to replace them, whether or not the root hears them.
    pub gone: Vec<NodeId>,
    /// The nodes that have stalled as its learners, the latest last.
    pub tried: Vec<NodeId>,
    /// The size of one replica. 0 for the root.
    pub pages: u64,
}

/// All that the planner goes by, besides the view.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    /// Indexed by [`NodeId`].
    pub nodes: Vec<NodeFacts>,
    /// Only the groups whose leaders report. No other group can take a step.
    pub groups: BTreeMap<GroupId, GroupFacts>,
}
