//! What the transport can tell a node about its links.

use std::time::Duration;

use crate::ids::NodeId;

/// The packets that carried data to another node during one [`LinkSample::INTERVAL`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkSample {
    /// The node at the other end of the link.
    pub node: NodeId,
    /// How many packets with data were sent to it.
    pub sent: u32,
    /// Without those that turned out to have arrived the first time.
    pub sent_again: u32,
}

impl LinkSample {
    /// How often the transport samples its links.
    pub const INTERVAL: Duration = Duration::from_millis(100);
}
