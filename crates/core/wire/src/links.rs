//! What a node can find out about its links: from the transport, and from their other ends.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::identity::ProcessId;
use crate::ids::NodeId;
use crate::time::Now;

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
    /// How often the transport samples its links. Losses are judged by counting samples, so this is part of their meaning.
    pub const INTERVAL: Duration = Duration::from_millis(100);
}

/// Sent once a beat between nodes that depend on each other. It measures their link, and says how the sender sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// When the probe was sent, by the clock of the node that sent it. Only that clock is used, since two may run at different rates.
    pub sent_at: Now,
    /// The sender's. A probe vouches only for that process's dormant replicas.
    pub process: ProcessId,
    /// This is the answer to one, and was sent at once.
    pub is_answer: bool,
    /// What the sender's last probe took, if it has been answered. The receiver may go by that, and send none of its own.
    pub round_trip: Option<Duration>,
    /// The usual round trip on the sender's other links, if it has any and measures this one.
    pub usual: Option<Duration>,
    /// The sender finds this link far slower than those.
    pub lags: bool,
    /// How busy the sender has lately been.
    pub core_use: CoreUse,
    /// If the sender is late, homes that it leads in another's place may explain that.
    pub is_excused: bool,
    /// It has those from a node that had the same excuse, so they are to move no further, however late it is.
    pub is_last_heir: bool,
    /// The sender's packets to the receiver were being lost in this many of its last samples. Only a sender can tell.
    pub bad_samples: u8,
    /// The receiver is the one peer that is to [test](crate::reach) the sender regularly.
    pub asks_for_tests: bool,
}

/// How busy a node's loop is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoreUse {
    /// For this percentage of the time it had work, whether or not it had a core.
    pub wanted: u8,
    /// For this it worked on a core.
    pub got: u8,
    /// The mean length of its rounds, with their waits for a core.
    pub round_ms: u8,
}

impl CoreUse {
    /// Of a loop that wanted and got a core for so much of a `period`, in so many `rounds`.
    pub fn new(wanted: Duration, got: Duration, rounds: u32, period: Duration) -> CoreUse {
        let percent = |part: Duration| (part.div_duration_f32(period) * 100.0).min(100.0) as u8;
        let round_ms = (wanted / rounds.max(1)).as_millis().try_into().unwrap_or(u8::MAX);
        CoreUse { wanted: percent(wanted), got: percent(got), round_ms }
    }
}

/// How a machine that works is worse than its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limp {
    /// Its answers are late: its network is slow or full, or its processors are taken.
    Late,
    /// Its packets are lost.
    Lossy,
    /// Its disk is slow to flush.
    SlowDisk,
}

/// What a driver has written to its sockets in one round.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    /// Each is one write.
    pub packets: u32,
    /// Of all the packets together.
    pub bytes: u64,
    /// How many peers it deals with, in this round or others.
    pub peers: u32,
    /// Its machine can afford one packet in this time. Zero until that is known.
    pub packet_interval: Duration,
}
