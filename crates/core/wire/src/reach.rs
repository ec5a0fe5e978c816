//! Whether those who need a node can get at it: the test for that, what its makers say, and the root's verdict.
//!
//! A node that dials out and passes small packets looks well to its peers. So the test is what a new program needs: a new
//! connection to the node's address, and full packets both ways.

use serde::{Deserialize, Serialize};

use crate::ids::NodeId;
use crate::time::Now;

/// What a test dial sends, and gets back. It fills a jumbo frame, and fits in TCP's first window.
pub const TEST_BYTES: usize = 12 << 10;

/// A test that is under way. The core adds and removes these, and the driver carries them out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TestDial {
    /// The node that is tested. It has one test at a time.
    pub node: NodeId,
    /// When the core asked for it.
    pub began: Now,
    /// Set by the driver.
    pub progress: DialProgress,
    /// The progress that the core saw last, and since when.
    pub seen: (DialProgress, Now),
    /// Set by the driver: the node has turned out to be on this machine.
    pub is_local: bool,
}

/// How far a [`TestDial`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DialProgress {
    /// The driver has yet to see it, or to look the node's name up.
    Wanted,
    /// Nothing has taken the connection.
    Dialling,
    /// The node has yet to greet.
    Connected,
    /// The bytes have yet to come back.
    Greeted,
    /// They have.
    Answered,
}

/// Why a test dial failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// The connection was refused, or not answered.
    NoConnection,
    /// The connection was made, and the bytes did not come back.
    NoLargePackets,
}

/// What a process says of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// It has been waiting for the node. This only makes the root ask for tests.
    Missed,
    /// A test dial was answered.
    Reached,
    /// A test dial failed, while one to another machine was answered promptly.
    Blocked(Obstacle),
}

/// Who has made the tests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TesterId {
    /// A node.
    Node(NodeId),
    /// A hash of the program's name, so its lanes count once, and it needs no epoch.
    Program(u64),
}

/// How many nodes test a suspect, and how many programs. All together could swamp it.
pub const SAMPLE_SIZE: usize = 7;

/// A process's latest findings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// Not always the sender: a program may be unable to reach the root's leader.
    pub by: TesterId,
    /// At most one for each node.
    pub nodes: Vec<(NodeId, Finding)>,
}

/// The root's verdict on a node that it hears.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unreachable {
    /// What the tests met.
    pub obstacle: Obstacle,
    /// The other nodes get through.
    pub is_for_programs_only: bool,
}

/// The nodes that the root wants tested, each with its verdict if it has been found unreachable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspects(pub Vec<(NodeId, Option<Unreachable>)>);

impl Suspects {
    /// With or without a verdict.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().map(|&(node, _)| node)
    }

    /// None if the node may lead, as far as this goes.
    #[inline]
    pub fn verdict_on(&self, node: NodeId) -> Option<Unreachable> {
        self.0.iter().find(|it| it.0 == node)?.1
    }
}
