//! Whose directory this is.
//!
//! The identity is the *name* of an empty file, so damaged blocks cannot change it. If that file is lost,
//! the log's checksums still show whether the directory is ours, since the identity seeds them.

use std::path::Path;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::Disk;
use crate::error::{Doing, Error, Result};
use crate::identity::{FORMAT, FORMER_FORMATS, Identity};
use crate::names::{Directory, Listing};
use crate::scan;

impl Identity {
    fn file_name(self, format: u32) -> String {
        format!("holdfast-format-{format}-cluster-{:032x}-node-{}", self.cluster, self.node)
    }

    /// Whether a real directory is marked as this node's. It only looks.
    pub fn has_claimed(self, dir: &Path) -> bool {
        FORMER_FORMATS.iter().chain(&[FORMAT]).any(|&format| dir.join(self.file_name(format)).exists())
    }

    /// `None` if this is not an identity file's name.
    fn parse(name: &str) -> Option<Result<Identity>> {
        let (format, rest) = name.strip_prefix("holdfast-format-")?.split_once('-')?;
        let format = format.parse().ok()?;
        if format != FORMAT && !FORMER_FORMATS.contains(&format) {
            return Some(Err(Error::OtherFormat(format)));
        }
        let (cluster, node) = rest.strip_prefix("cluster-")?.split_once("-node-")?;
        Some(Ok(Identity { cluster: u128::from_str_radix(cluster, 16).ok()?, node: node.parse().ok()? }))
    }

    pub(crate) fn found_in(listing: &Listing) -> impl Iterator<Item = Result<Identity>> {
        listing.others.iter().filter_map(|name| Identity::parse(name))
    }

    pub(crate) fn directory(self, disk: Arc<dyn Disk>) -> Directory {
        Directory::new(disk, xxh3_64_with_seed(&self.cluster.to_le_bytes(), self.node.into()))
    }

    /// Checks that the directory is this node's or nobody's, and marks it as this node's.
    pub(crate) fn claim(self, directory: &Directory, listing: &Listing) -> Result<()> {
        let mut marked = false;
        for found in Identity::found_in(listing) {
            match found? {
                found if found.cluster != self.cluster => {
                    return Err(Error::OtherCluster { found, wanted: self });
                }
                found if found.node != self.node => return Err(Error::OtherNode { found, wanted: self }),
                _ => marked = true,
            }
        }
        let name = self.file_name(FORMAT);
        let formers = FORMER_FORMATS.map(|format| self.file_name(format));
        if let Some(former) = formers.into_iter().find(|former| listing.others.contains(former)) {
            directory.disk.rename(&former, &name).doing("rename", former)?;
        } else if !marked {
            let empty = listing.segments.is_empty() && listing.checkpoints.is_empty();
            if !empty && !scan::has_own_frame(directory, listing)? {
                return Err(Error::NoIdentity);
            }
            directory.disk.create(&name).doing("create", name)?;
        }
        // An earlier incarnation may have been killed with names unflushed, and this one will rely on them.
        directory.flush_names()
    }
}
