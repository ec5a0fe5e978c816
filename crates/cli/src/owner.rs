//! Tells the folder of `holdfast up` or `holdfast run` from a copy of it.

use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use crate::seal;

/// The folder that last ran a cluster's nodes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    #[serde(rename = "owner")]
    pub path: PathBuf,
    /// A rename keeps these two, and no copy does. Release 0.2 recorded neither, and some file systems have no time of birth.
    #[serde(default)]
    inode: Option<u64>,
    #[serde(default)]
    born: Option<SystemTime>,
    /// Its device, and the number of its mount. A move keeps the folder only within one mount.
    #[serde(default)]
    mount: Option<(u64, u64)>,
}

/// What a folder is to an [`Owner`].
#[derive(Clone, Copy, PartialEq)]
pub enum Relation {
    /// That very folder, under any name.
    Same,
    /// The owner is still there, and has the same cluster.
    Copy,
    /// It was moved from another file system, or the owner is out of sight, or a copy's files were put back into it.
    CopyOrMoved,
}

impl Owner {
    pub fn of(dir: &Path) -> io::Result<Owner> {
        let found = fs::metadata(dir)?;
        let more = statx(CWD, dir, AtFlags::empty(), StatxFlags::MNT_ID).ok();
        let mount = more
            .filter(|it| it.stx_mask & StatxFlags::MNT_ID.bits() != 0)
            .map(|it| (found.dev(), it.stx_mnt_id));
        Ok(Owner {
            path: fs::canonicalize(dir)?,
            inode: Some(found.ino()),
            born: found.created().ok(),
            mount,
        })
    }

    fn was_born_with(&self, found: &Owner) -> bool {
        self.born.is_some() && self.born == found.born
    }

    fn may_be(&self, found: &Owner) -> bool {
        // An overlay may number its folders afresh at each mount. Folders that are made together may share a time of birth,
        // so only the seal tells that from a copy.
        let is_remounted =
            self.was_born_with(found) && self.path == found.path && seal::is_intact(&found.path);
        is_remounted
            || self.inode.zip(found.inode).is_none_or(|(then, now)| then == now)
                && self.born.zip(found.born).is_none_or(|(then, now)| then == now)
    }

    /// Where the original of `copy` is. If it was renamed, it is found beside its former name or beside the copy. But a folder at
    /// its very path has been put back to take its place.
    pub fn present_path(&self, copy: &Path) -> PathBuf {
        let is_at = |path: &Path| Owner::of(path).is_ok_and(|it| self.may_be(&it));
        if is_at(copy) || is_at(&self.path) || fs::canonicalize(copy).is_ok_and(|it| it == self.path) {
            return self.path.clone();
        }
        let parents = self.path.parent().map(Path::to_owned).into_iter().chain([copy.join("..")]);
        let entries = parents.filter_map(|it| fs::read_dir(it).ok()).flatten().flatten();
        let renamed =
            entries.filter(|it| Some(it.ino()) == self.inode).map(|it| it.path()).find(|it| is_at(it));
        renamed.and_then(|it| fs::canonicalize(it).ok()).unwrap_or_else(|| self.path.clone())
    }

    /// Whether `dir` is another folder, at another place in the owner's mount. A move there would have kept the folder.
    pub fn was_not_moved_to(&self, dir: &Path) -> io::Result<bool> {
        let here = Owner::of(dir)?;
        let is_another = !self.may_be(&here) && !self.was_born_with(&here);
        Ok(is_another && here.path != self.path && self.mount.is_some() && self.mount == here.mount)
    }

    pub fn relation(&self, dir: &Path, has_the_cluster: impl Fn(&Path) -> bool) -> io::Result<Relation> {
        let (is_same, path) = (self.may_be(&Owner::of(dir)?), self.present_path(dir));
        let ours = fs::metadata(dir)?;
        let other = fs::metadata(&path).ok().filter(|it| (it.dev(), it.ino()) != (ours.dev(), ours.ino()));
        Ok(match other.filter(|_| has_the_cluster(&path)) {
            // The copy has taken our name. On another device, this could be a snapshot of it.
            Some(other) if is_same && self.inode.is_some() && other.dev() == ours.dev() => Relation::Same,
            Some(_) => Relation::Copy,
            None if is_same => Relation::Same,
            None => Relation::CopyOrMoved,
        })
    }
}

/// Gives the nodes in `folder` files of their own. After `cp -al` they would write into the other folder's logs too.
pub fn break_hard_links(folder: &Path) -> io::Result<()> {
    for node in node_directories(folder)? {
        for entry in fs::read_dir(&node)? {
            let entry = entry?;
            if entry.metadata().is_ok_and(|it| it.is_file() && it.nlink() > 1) {
                let draft = tempfile::NamedTempFile::new_in(&node)?;
                fs::copy(entry.path(), &draft)?;
                draft.as_file().sync_all()?;
                draft.persist(entry.path())?;
            }
        }
    }
    Ok(())
}

pub fn node_directories(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let is_of_node = |name: &str| name.strip_prefix("node").is_some_and(|id| id.parse::<u32>().is_ok());
    let mut entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|it| it.file_name().to_str().is_some_and(is_of_node) && it.path().is_dir());
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}
