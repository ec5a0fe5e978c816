//! What replicas tell their node about itself.

/// Why a node must stop at once. It sends and writes nothing more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Another process has started as this node since.
    Replaced,
    /// Its machine was put back to a snapshot: the kernel says so, or its peers have seen it do what it does not remember. It must start afresh.
    RolledBack,
    /// A replay that was deferred has met damage, or run out of memory. The next start must replay before it listens.
    ReplayFailed,
}

/// Each stays raised for as long as the process runs.
#[derive(Debug, Default)]
pub struct Alarms {
    /// Once set, the driver must stop the node.
    pub ending: Option<Ending>,
    /// A replica's state is only on the disk, and could not be read from there. A start knows what to do about that.
    pub must_reread_disk: bool,
    /// A replica's state has contradicted its log, or differed from another's.
    pub has_met_contradiction: bool,
}
