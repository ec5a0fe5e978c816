//! How much an endpoint has carried.

/// Totals since the endpoint was made. A packet is one write or read; bytes include TLS's own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Writes to sockets. Each costs a system call, so this is what a loop's allowance limits.
    pub packets_sent: u64,
    /// Reads from sockets.
    pub packets_received: u64,
    /// Written to sockets, after encryption.
    pub bytes_sent: u64,
    /// Read from sockets, before decryption.
    pub bytes_received: u64,
    /// Queued for a peer, whether or not they arrived.
    pub messages_sent: u64,
    /// Decoded and handed to the caller.
    pub messages_received: u64,
    /// Not even queued: the queue was full, or there was no way to reach the peer.
    pub messages_dropped: u64,
    /// Connections that became a link. It keeps rising if links keep breaking.
    pub links_made: u64,
    /// Accepted connections that ended before they became a link.
    pub strangers_refused: u64,
    /// Dials that failed because the process or the machine could open no more files.
    pub dials_out_of_files: u64,
    /// Not a total: a node that was dialled, and whose name could not be looked up, or not yet.
    pub unresolved: Option<holdfast_wire::NodeId>,
}
