//! What can go wrong: one variant for each `hf_status`.

use crate::Addr;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// After any error but [`Error::Unknown`], none of the try's writes ever appears.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Lost to another section at this address, or to a failover. Retry.
    #[error("{}; retry the section", describe_conflict(*.0))]
    Conflict(Option<Addr>),
    #[error("this compute node was fenced while the section was open; it rejoins by itself, so retry")]
    Fenced,
    #[error("{0}")]
    Unavailable(String),
    #[error("the commit's answer was lost, so all or none of it happened; ask for the outcome of its id")]
    Unknown,
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NoSpace(String),
    #[error("{0}")]
    Denied(String),
    #[error("the try ended too long ago for its outcome to be known")]
    Forgotten,
    #[error("the section's body cancelled it")]
    Cancelled,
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
