//! State transfer: copying a leader's state to a follower that needs entries which are no longer kept.
//!
//! Raft's own snapshot is one message, which will not do for gigabytes. So the leader [`send`]s a stream of numbered parts, a window
//! at a time, while it goes on serving. The follower [`receive`]s them into a new state beside its old one, and writes them to a checkpoint
//! file as they come. Only when that file is sealed is Raft told of a snapshot, so a copy that breaks off changes nothing.
//!
//! Two large states would take twice the memory. So where the old one is large, or memory is short, the parts go only to the file. Once Raft has taken the
//! copy, the old state is dropped, and the new one is [`load`]ed from there.
//!
//! If writes outrun the follower, they are held back while it [`chase`]s them.

mod chase;
mod load;
mod receive;
mod send;

use bytes::Bytes;
use holdfast_wire::disk::Members;
use holdfast_wire::ids::{Position, Term};

pub(super) use self::load::Loader;
pub(super) use self::receive::CopyReceiver;
pub(super) use self::send::CopySender;

/// Parts sent and not yet written by the follower. They queue ahead of commits on the same connection.
const MAX_PARTS_IN_FLIGHT: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Part {
    pub term: Term,
    pub copy: u64,
    pub number: u64,
    pub bytes: Bytes,
    pub end: Option<(Position, Members)>,
}
