//! What can go wrong with a directory. Every error stops the node; a full disk and damage are not errors.

use std::io;

use crate::identity::{FORMAT, Identity};

/// A result whose error stops the node.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a directory cannot be used. Each message says what the operator should do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Another process holds the directory's lock.
    #[error("another process is using the directory: stop it, or give each node a directory of its own")]
    InUse,
    /// The path no longer leads to the directory that was locked. Nothing in the other one was touched.
    #[error(
        "another directory has taken this one's place, as when a volume is mounted late: start the node again"
    )]
    Displaced,
    /// The directory was made under another cluster file.
    #[error(
        "the directory belongs to another cluster ({:032x}, not {:032x}): start the node with that \
         cluster's file, or give it an empty directory",
        found.cluster, wanted.cluster
    )]
    OtherCluster {
        /// What the directory says that it is.
        found: Identity,
        /// The node that was being started.
        wanted: Identity,
    },
    /// The directory is of this cluster, but of another node.
    #[error(
        "the directory belongs to node {}, not node {}: use --id {0}, or give this node its own directory",
        found.node, wanted.node
    )]
    OtherNode {
        /// What the directory says that it is.
        found: Identity,
        /// The node that was being started.
        wanted: Identity,
    },
    /// The directory has this disk format, which is not this release's.
    #[error(
        "the directory has disk format {0}, and this program reads format {FORMAT}. Nothing in it was changed. To carry \
         the data over, run the cluster with the version that wrote it and take a `holdfast backup` with that version. \
         Then, with the other version, make a new cluster in empty directories (`holdfast init`) and `holdfast restore` the backup into it"
    )]
    OtherFormat(u32),
    /// The directory has data, and no way to tell whose.
    #[error(
        "the directory has no identity file, and nothing in it shows whose it is: check the path, or move its \
         log and checkpoint files away to have the node copy its data from its peers"
    )]
    NoIdentity,
    /// The directory that was to be inspected has no identity file.
    #[error("there is no node's identity file here: name the directory that was given to `holdfast node`")]
    NotANode,
    /// The named part is intact, and yet makes no sense to this release.
    #[error("{0} passes its checksums but cannot be decoded: it was written by another version of Holdfast")]
    Undecodable(String),
    /// A call to the file system failed, for another reason than a full disk.
    #[error("cannot {action} {name}: {cause}. Check the path and the disk, then start the node again")]
    Io {
        /// What was being done, as a verb for the message.
        action: &'static str,
        /// The file or directory that it was done to.
        name: String,
        /// What the system said.
        cause: io::Error,
    },
}

impl Error {
    pub(crate) fn is_missing_file(&self) -> bool {
        matches!(self, Error::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    /// Whether the disk is merely full.
    pub(crate) fn is_no_room(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Error::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

/// Says what was being done to which file.
pub(crate) trait Doing<T> {
    fn doing(self, action: &'static str, name: impl ToString) -> Result<T>;
}

impl<T> Doing<T> for io::Result<T> {
    fn doing(self, action: &'static str, name: impl ToString) -> Result<T> {
        self.map_err(|cause| Error::Io { action, name: name.to_string(), cause })
    }
}

/// Turns "the disk is full" from an error into `None`.
pub(crate) fn unless_full<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_no_room() => Ok(None),
        result => result.map(Some),
    }
}
