//! What can go wrong: one variant for each `hf_status`.

use crate::Addr;

/// A result whose error is this library's, unless another is named.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// After any error but [`Error::Unknown`], none of the try's writes ever appears.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Lost to another section at this address, or to a failover. Retry.
    #[error("{}; retry the section", describe_conflict(*.0))]
    Conflict(Option<Addr>),
    /// The cluster took this compute node for dead, and ended its epoch. Retry.
    #[error("this compute node was fenced while the section was open; it rejoins by itself, so retry")]
    Fenced,
    /// The cluster did not answer within the timeout. The text says what was waited for.
    #[error("{0}")]
    Unavailable(String),
    /// The commit may or may not have happened. [`Space::outcome`](crate::Space::outcome) tells which.
    #[error("the commit's answer was lost, so all or none of it happened; ask for the outcome of its id")]
    Unknown,
    /// The program made a mistake, such as an address outside the space. The same call will fail again.
    #[error("{0}")]
    Invalid(String),
    /// The heap is full, or a home's memory or disk, or a limit on size was reached. The text says which.
    #[error("{0}")]
    NoSpace(String),
    /// The cluster will not have this process: its key is refused or does not allow this, or its release or history is another.
    #[error("{0}")]
    Denied(String),
    /// The cluster can no longer tell whether the try committed.
    #[error("the try ended too long ago for its outcome to be known")]
    Forgotten,
    /// The section's body gave up, so nothing was written.
    #[error("the section's body cancelled it")]
    Cancelled,
    /// The [snapshot](crate::Snapshot) is older than the program allowed, or a home no longer has its state.
    #[error(
        "the snapshot has expired: it is older than was allowed, or a home has dropped its state; take another"
    )]
    Expired,
    /// The [claim](crate::collections::Claim) has ended: its job went back to the queue, or was completed or released.
    /// Or the [lock](crate::collections::Lock) is no longer held, or the [barrier](crate::collections::Barrier) has lost a member.
    #[error(
        "the claim has lapsed: its job or lock was taken back, completed or released already, or its barrier has lost a \
         member; nothing was saved, so drop the result"
    )]
    Lapsed,
}

impl Error {
    /// Whether the next try may well succeed.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Error::Conflict(_) | Error::Fenced)
    }
}

fn describe_conflict(addr: Option<Addr>) -> String {
    match addr {
        Some(addr) => format!("lost a conflict with another section at {addr}"),
        None => "the try lost to another section or to a failover".to_owned(),
    }
}
