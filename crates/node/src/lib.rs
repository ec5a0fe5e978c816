//! The server: one node, with real sockets, real files and a real clock.
//!
//! One thread runs the protocol in rounds (`server`): take in what has arrived, advance, send. It never waits
//! for the disk. Encoding, checksums and flushes happen on the threads of `disk_threads`, which answer through
//! a channel and wake it. Under load, `helpers` apply the logs of the homes
//! that it follows. Everything that arrives during a round or a flush shares the next one, so batches grow with the
//! load, and no timer is involved.

#![deny(missing_docs)]

mod calm_cores;
mod core_gauge;
mod crowding;
mod disk_threads;
mod helpers;
mod marker;
mod memory;
mod metrics;
mod note;
mod progress;
mod records;
mod rehearsal;
mod replay;
mod revoked;
mod salvage;
mod scribe;
mod server;
mod snapshots;
mod tenure;
mod worker;

use std::path::PathBuf;

use holdfast_transport::{ClusterFileError, EndpointError, Refusal};
use holdfast_wire::NodeId;
use holdfast_wire::levels::Mismatch;

pub use memory::machine_bytes_for;
pub use metrics::{Counters, Metrics};
pub use rehearsal::{READY, rehearse};
pub use salvage::SalvageError;
pub use server::Server;

/// Which node to run, and where: the arguments of `holdfast node`.
#[derive(Clone, Debug)]
pub struct Options {
    /// The path of the file that `holdfast init` wrote.
    pub cluster_file: PathBuf,
    /// The node's number, which decides the address that it listens on.
    pub id: NodeId,
    /// Its data directory, made if it is missing. No two nodes may share one.
    pub dir: PathBuf,
    /// Where it keeps the marker which says that the cluster was founded. `None`: beside the cluster file.
    pub marker_dir: Option<PathBuf>,
    /// The operator's word that this is the cluster's first start, which is needed if the marker cannot be written, or
    /// `holdfast init` was over a day ago.
    pub is_first_start: bool,
    /// For a salvage, and only then: the folder for the copy of `dir` that the node runs on.
    pub copy_to: Option<PathBuf>,
    /// All the memory that the node may use. `None`: its share of the machine's, or less if a cgroup or a limit of the process says so.
    pub memory_limit_bytes: Option<u64>,
    /// What the node may use beyond its data. `None`: the protocol's default.
    pub memory_budget_bytes: Option<u64>,
    /// What the log aims to stay under. `None`: 2 or 4 times the data, at least 256 MiB. Either yields to the
    /// disk's size.
    pub log_limit_bytes: Option<u64>,
    /// The system has refused the node memory. So its start keeps no page, and fails with [`Error::Memory`].
    pub only_weighs: bool,
    /// A directory with more than this to replay is replayed while the node runs. See [`REPLAY_FIRST_BYTES`].
    pub replay_first_bytes: u64,
    /// For tests, which must not depend on their disk: how fast it must be for pages to be cold. `None`: the protocol's default.
    pub least_reads_per_s: Option<u32>,
    /// For tests: no page stays in memory that a checkpoint has.
    pub evicts_all: bool,
    /// Called once if the process nears its memory limit. The allocator should then keep nothing that has been freed.
    pub spare_memory: fn(),
    /// Called every few seconds. The allocator should then give back what was freed a while ago.
    pub return_memory: fn(),
}

/// A node replays up to this much before it listens. That takes 2 s on a slow disk, and finds any damage without a second start.
pub const REPLAY_FIRST_BYTES: u64 = 256 << 20;

/// Why a node could not start, or had to stop. Each message says what the operator should do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cluster file cannot be used.
    #[error(transparent)]
    ClusterFile(#[from] ClusterFileError),
    /// A salvage cannot have its copy, or such a copy was taken for a real directory.
    #[error(transparent)]
    Salvage(#[from] SalvageError),
    /// The node cannot listen at its address.
    #[error(transparent)]
    Endpoint(#[from] EndpointError),
    /// The directory is not this node's, or the disk has failed.
    #[error("{}: {cause}", dir.display())]
    Storage {
        /// The node's data directory.
        dir: PathBuf,
        /// What is wrong with it.
        cause: holdfast_storage::Error,
    },
    /// The directory holds more than the node's memory limit allows, or the system has refused it memory.
    #[error(
        "this node has too little memory: with the data in its directory it needs up to {} MiB, and {}. Nothing is lost: start it \
         with that much, and with --memory-limit no lower if that is set",
        needed_bytes.div_ceil(1 << 20),
        limit_bytes.map_or("the system has refused it more".into(), |bytes| format!("its limit is {} MiB", bytes >> 20))
    )]
    Memory {
        /// What would do.
        needed_bytes: u64,
        /// Its own limit, if that is what stopped it.
        limit_bytes: Option<u64>,
    },
    /// The replay had to put pages on the disk, and could not.
    #[error(
        "this node's data exceeds its memory, and its disk is too full or too faulty to hold the rest during the replay. Nothing is \
         lost: make room for a second copy of its checkpoints and start it again, or give it {} MiB of memory",
        needed_bytes.div_ceil(1 << 20)
    )]
    Spill {
        /// The memory with which it would need no spill.
        needed_bytes: u64,
    },
    /// A node with this number answers at this address, on another machine.
    #[error("node {0} is running already, at {1}, which is not this machine. Check --id")]
    RunsElsewhere(NodeId, String),
    /// The node's address is not this machine's, and nobody has said that it leads here.
    #[error(
        "node {0} is at {1}, which is not this machine, so nobody could reach it here. Check --id, or move the node with \
         `holdfast replace`. If most machines have new addresses, see `holdfast force --help`. \
         If that address does lead here, as behind NAT, name its host in HOLDFAST_MACHINE"
    )]
    ForeignAddress(NodeId, String),
    /// The directory is new, and the node's data is where the line with `--id` or the one without it keeps it.
    #[error(
        "the data of node {id} is in {0}, and not in {1}. With --id a node uses DIR itself, and without it DIR/nodeN. \
         Start it with `--id {id} --dir {0}`",
        found.display(),
        dir.display()
    )]
    DataElsewhere {
        /// The node's number.
        id: NodeId,
        /// The directory that it was given.
        dir: PathBuf,
        /// The one that is its own.
        found: PathBuf,
    },
    /// The root has registered a later process under this node's number, so this one must not go on.
    #[error(
        "another process has started as node {0} since this one did, and has taken its place, or the operator has given \
         it up. If that was a mistake, stop the other one and start this one again"
    )]
    Replaced(NodeId),
    /// The cluster's level has left this release behind.
    #[error("this release {0}")]
    Level(Mismatch),
    /// In a rehearsal: the running node's directory would not open.
    #[error("{} is not this node's directory by the cluster file, or has a format that this release does not read", .0.display())]
    OtherDirectory(PathBuf),
    /// In a rehearsal: the greeting with the running node failed, so that with its peers would.
    #[error("cannot talk to the running node: {0}")]
    Refused(Refusal),
    /// The system refused a thread or the like; the text says which.
    #[error("cannot {0}: {1}. Check this user's limits on processes, memory and open files")]
    System(&'static str, std::io::Error),
}

/// Why a node stopped serving, if nothing was wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It was told to stop, as by SIGTERM or SIGINT.
    Stopped,
    /// The operator asked for a restart, the machine was put back to a snapshot, or the path leads to another directory. The caller should start the node again.
    Restart,
    /// Its replay has met damage, or run out of memory. The caller should start it again, with no bound on [`Options::replay_first_bytes`].
    ReplayFirst,
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
