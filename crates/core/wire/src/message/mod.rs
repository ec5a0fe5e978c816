//! Every message, and its encoding.
//!
//! A message may be lost, repeated, delayed or reordered: that costs time, never a right answer. In
//! practice each pair of processes shares one ordered connection, and a round's messages travel together.

mod caching;
mod calls;
mod control;
pub mod fields;
mod flat;
mod flat_raft;
mod message_batch;
mod pieces;
mod repair;
mod replication;
mod scheduling;
mod section;

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::identity::TimelineId;
use crate::ids::{GroupId, HomeId, NodeId, Term};
use crate::links::Probe;
use crate::status::NodeStatus;
use crate::time::Reading;
use crate::view::View;
use crate::view::forcing::Survivor;
use crate::voucher::Voucher;
pub use caching::*;
pub use calls::*;
pub use control::*;
pub use message_batch::*;
pub use pieces::*;
pub use repair::*;
pub use replication::*;
pub use scheduling::*;
pub use section::*;

pub use crate::ops::MAX_TRY_BYTES;

/// Of the greeting, and never raised again: messages change by [levels](crate::levels).
pub const WIRE_VERSION: u32 = 41;
/// No encoded message is longer.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// All that one process can say to another, once they have greeted each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To a home's leader, from a compute node or from another home's leader. A compute node's is dropped unless its voucher
    /// covers the [time that the home would follow](HomeRequest::followed_time).
    ToHome(HomeId, HomeRequest, Voucher),
    /// From a replica of a home, to a compute node.
    FromHome(HomeId, HomeReply, Voucher),
    /// To a replica of the root. Only the leader acts on it, unless the request says otherwise.
    ToRoot(RootRequest),
    /// From a replica of the root, or from the relay that speaks for it.
    FromRoot(RootReply),
    /// Between two replicas of a group.
    Replica(Box<ReplicaMessage>),
    /// To any replica of the group. Only a leader that is serving answers, with `Leads`.
    WhoLeads(GroupId),
    /// The sender serves the group in this term. A new leader also tells the compute nodes that asked lately.
    Leads(GroupId, Term, Reading),
    /// Answers a request for a group that the sender does not serve, with its guess at who does. It says
    /// nothing about a prepare's fate: an earlier copy of the prepare may have been accepted.
    NotLeader(GroupId, Option<NodeId>),
    /// From a command, to any node. Answered by `Status`, with or without a root.
    AskStatus {
        /// Send the node's copy of the view too. It is large, so a survey asks few nodes for it.
        with_view: bool,
    },
    /// Answers `AskStatus`.
    Status(Box<NodeStatus>),
    /// The operator's word that the root goes on from this replica's log alone, whatever is lost, and with what the nodes
    /// still knew. Homes are forced by an [order](crate::view::orders::Step::Force).
    ForceRoot(Survivor, Box<View>),
    /// Other messages, on their way through the cells of a large cluster.
    MessageBatch(MessageBatch),
    /// From a node that cannot reach the home's leader: the receiver sends this to the home's replicas.
    PassOn(HomeId, HomeRequest),
    /// Between two nodes, and never through the cells.
    Probe(Probe),
    /// The operator's word that the root's recovery election is to go on without some nodes. Homes hear it by an
    /// [order](crate::view::orders::Step::GiveUp).
    GiveUp(Box<crate::view::absentees::Word>),
    /// All the nodes that the sender knows of, for a replica of the root that has probed it and knows fewer. Its election may need
    /// the others, and there is no view to tell it where they are.
    Nodes(Vec<crate::layout::NodeInfo>),
    /// From a compute node: part of a large message. Answered by `PieceReceipt`.
    Piece(Piece),
    /// The piece with this [number](Piece::number) has arrived.
    PieceReceipt(u64),
    /// Between two nodes, and never through the cells: the sender is receiving a message that may soon keep it silent for so long.
    ExpectSilence(Duration),
    /// The bytes of a [test dial](crate::reach). A node sends them back.
    TestBytes(bytes::Bytes),
    /// Between endpoints, which act on it themselves.
    Keys(Box<crate::keys::KeyMessage>),
    /// From level 3. From `holdfast force`, to a salvage's node whose status shows that it speaks that level: these nodes hold some of
    /// the group, so its damaged replica is to ask them too. Answered by `Search`.
    AskSearch(GroupId, Vec<NodeId>),
    /// From level 3. None if that node's replica seeks nothing.
    Search(GroupId, Option<crate::status::Search>),
    /// From level 3. Just before `Status`, from a node that has [cold pages](crate::status::NodeStatus::cold_pages).
    ColdPages(u64),
    /// From level 3. Between two nodes, once a second: the host has lately taken this percentage of the sender's machine's time.
    Stolen(u8),
    /// From level 3. From `holdfast backup` or `restore`, to any node. Answered by `JobReport`.
    Jobs {
        /// For the node's backup worker. The node does not look inside.
        order: bytes::Bytes,
        /// For a short while, programs may change only so much in each home that the node leads.
        write_bytes_per_s: Option<u64>,
    },
    /// From level 3. What the worker has answered.
    JobReport(bytes::Bytes),
    /// From level 3. From `holdfast conflicts`, about this last period. Only the root's leader answers, with `Contention`.
    AskContention(Duration),
    /// From level 3.
    Contention(Box<crate::contention::Recent>),
}

impl Message {
    /// A node's request to a home. It needs no voucher.
    #[inline]
    pub fn between_homes(to: HomeId, request: HomeRequest) -> Message {
        Message::ToHome(to, request, Voucher::NONE)
    }

    /// A reply from before the first timeline, with a voucher for the times in it.
    #[inline(always)]
    pub fn from_home(home: HomeId, reply: HomeReply) -> Message {
        Message::from_home_within(TimelineId::NONE, home, reply)
    }

    /// The same in any timeline.
    #[inline(always)]
    pub fn from_home_within(timeline: TimelineId, home: HomeId, reply: HomeReply) -> Message {
        let voucher = Voucher::of(reply.latest_time()).within(timeline);
        Message::FromHome(home, reply, voucher)
    }
}

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// Appends `value`'s encoding to `out`.
#[inline]
pub fn encode<T: Serialize>(value: &T, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(out)).expect("every protocol type can be encoded");
}

/// Decodes one value from the front of `bytes`, and returns the rest.
#[inline]
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    Ok(postcard::take_from_bytes(bytes)?)
}

struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            // Most fields are short varints, for which a call to memcpy is the main cost.
            [a] => self.0.push(a),
            [a, b] => self.0.extend_from_slice(&[a, b]),
            [a, b, c] => self.0.extend_from_slice(&[a, b, c]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// A hash of the value's encoding.
pub fn hash_of(value: &impl Serialize) -> u64 {
    let mut bytes = Vec::new();
    encode(value, &mut bytes);
    xxhash_rust::xxh3::xxh3_64(&bytes)
}
