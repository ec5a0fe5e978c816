//! Which node a directory is for, and in which format. `claim` says how the directory shows that.

use holdfast_wire::NodeId;
use serde::{Serialize, Serializer};

/// The version of everything in `crates/io/storage/disk-format.md`.
pub(crate) const FORMAT: u32 = 20;
/// They differ only in some kinds of record and command, a checksum, and some last fields. So their directories are read as they are, once they are marked with [`FORMAT`].
pub(crate) const FORMER_FORMATS: [u32; 2] = [18, 19];

/// Whose a directory is. A node refuses any directory but its own, so that it never votes with another's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Identity {
    /// The id in the cluster file. JSON shows it in hex.
    #[serde(serialize_with = "in_hex")]
    pub cluster: u128,
    /// The node's number in that cluster.
    pub node: NodeId,
}

fn in_hex<S: Serializer>(cluster: &u128, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&format_args!("{cluster:032x}"))
}
