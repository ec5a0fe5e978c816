//! Refusing at once what the process's key does not allow. The nodes would only drop it.

use std::env;
use std::path::Path;

use holdfast_client::{Failure, Mode};
use holdfast_transport::{ClusterFile, Refusal};
use holdfast_wire::Role;
use holdfast_wire::view::restores::Purpose;

use super::Attachment;
use crate::{Error, Result};

/// Whether the file's key may only read. A node's is such a key.
pub(super) fn only_reads(cluster: &ClusterFile) -> bool {
    cluster.role().as_client() == Role::ReadOnly
}

/// The guides' programs name the cluster of `holdfast up`. As a copy of `holdfast run`, one would leave the run nothing to save.
pub(super) fn refuse_file_that_ignores_run(file: &Path) -> Result<()> {
    let is_copy = ["HOLDFAST_CLUSTER", "HOLDFAST_RANK"].iter().all(|name| env::var_os(name).is_some());
    if !is_copy || !file.strip_prefix(".").unwrap_or(file).starts_with("holdfast-local") {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{} is for the cluster of `holdfast up`, but `holdfast run` has started this program, and saves only its own. Attach with \
         the file that the variable HOLDFAST_CLUSTER names. To use the other cluster on purpose, give its file's absolute path",
        file.display()
    )))
}

/// What a process with this file joins for.
pub(super) fn purpose_for(cluster: &ClusterFile, wanted: Purpose) -> Result<Purpose> {
    if wanted.is_restore() {
        cluster.require(Role::Operator).map_err(|error| Error::Denied(error.to_string()))?;
    }
    Ok(if only_reads(cluster) { Purpose::Backup } else { wanted })
}

impl Attachment {
    /// Under a read-only key, an ordinary section works until it writes.
    #[inline]
    pub(super) fn allowed_mode(&self, wanted: Mode) -> Mode {
        if self.only_reads { Mode::ReadOnly } else { wanted }
    }

    #[inline]
    pub(super) fn require_writing_key(&self, what: &str) -> Result<()> {
        if self.only_reads { Err(denied(what)) } else { Ok(()) }
    }

    /// The error of a read-only section that has tried to do `what`.
    pub(super) fn cannot_change(&self, what: &str) -> Error {
        if self.only_reads {
            denied(what)
        } else {
            Error::Invalid(format!("a read-only section cannot {what}"))
        }
    }

    /// Set while the cluster refuses the key.
    pub(super) fn key_refusal(&self) -> Option<Error> {
        let bar = self.lanes().find_map(|lane| lane.bar())?;
        Some(Error::Denied(Refusal::OurKey(bar).to_string()))
    }

    /// The error, if the key is the failure's cause.
    pub(super) fn blame_key(&self, failure: Failure) -> Option<Error> {
        match failure {
            Failure::READ_ONLY => Some(self.cannot_change("write")),
            Failure::Unavailable(_) | Failure::Overloaded => self.key_refusal(),
            _ => None,
        }
    }
}

#[cold]
fn denied(what: &str) -> Error {
    Error::Denied(format!(
        "this cluster file's key is read-only, so it cannot {what}. Use a file from `holdfast grant program`"
    ))
}
