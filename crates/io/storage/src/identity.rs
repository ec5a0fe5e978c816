//! Which node a directory is for, and in which format. `claim` says how the directory shows that.

use holdfast_wire::NodeId;
use serde::{Serialize, Serializer};

/// The version of everything in `docs/reference/disk-format.md`.
pub(crate) const FORMAT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Identity {
    #[serde(serialize_with = "in_hex")]
    pub cluster: u128,
    pub node: NodeId,
}

fn in_hex<S: Serializer>(cluster: &u128, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&format_args!("{cluster:032x}"))
}
