//! How much an endpoint has carried.

/// Totals since the endpoint was made. A packet is one write or read; bytes include TLS's own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub packets_sent: u64,
    pub packets_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub messages_sent: u64,
    pub messages_received: u64,
    /// Not even queued: the queue was full, or there was no way to reach the peer.
    pub messages_dropped: u64,
    pub links_made: u64,
    /// Accepted connections that ended before they became a link.
    pub strangers_refused: u64,
    /// Dials that failed because the process or the machine could open no more files.
    pub dials_out_of_files: u64,
}
