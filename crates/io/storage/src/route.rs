//! Whether a path still leads to the directory that was opened by it.

use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};

use rustix::fs::{Stat, fstat, stat};
use rustix::io::Errno;

use crate::DirHandle;

/// A path, and what its parts named when the directory was opened.
pub(crate) struct Route {
    path: PathBuf,
    ancestors: Vec<Option<(u64, u64)>>,
    location: Option<PathBuf>,
}

fn inode(found: Stat) -> (u64, u64) {
    (found.st_dev, found.st_ino)
}

fn ancestors(path: &Path) -> impl Iterator<Item = Option<(u64, u64)>> {
    path.ancestors().skip(1).map(|it| stat(it).ok().map(inode))
}

/// It changes when the directory is moved or deleted, and not when a mount hides it.
fn location(directory: &DirHandle) -> Option<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", directory.as_fd().as_raw_fd())).ok()
}

/// The same path, but from the top if it is relative and a mount hides the working directory.
pub fn above_mounts(path: PathBuf) -> PathBuf {
    let is_hidden = |top: &PathBuf| match stat(top) {
        Ok(top) => stat(".").is_ok_and(|own| inode(own) != inode(top)),
        Err(error) => error == Errno::NOENT,
    };
    match std::env::current_dir().ok().filter(is_hidden) {
        Some(top) => top.join(path),
        None => path,
    }
}

impl Route {
    pub fn new(path: &Path, directory: &DirHandle) -> Route {
        // A relative path would stay beneath a mount on the working directory.
        let path = std::path::absolute(path).ok().filter(|it| it.exists()).unwrap_or(path.into());
        Route { ancestors: ancestors(&path).collect(), path, location: location(directory) }
    }

    /// Whether the path now leads to another directory, or into another folder that has none yet, as on a new volume.
    /// A directory that was itself moved away, with nothing in its place, is still the node's.
    pub fn leads_elsewhere(&self, directory: &DirHandle) -> bool {
        match (fstat(directory), stat(&self.path)) {
            (Ok(own), Ok(named)) => inode(own) != inode(named),
            (_, Err(Errno::NOENT)) => {
                ancestors(&self.path).zip(&self.ancestors).any(|(now, &then)| now.is_some() && now != then)
                    && location(directory) == self.location
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_new_folder_above_the_directory_displaces_it_unless_it_was_moved() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name| folder.path().join(name);
        fs::create_dir_all(at("first/node")).and_then(|()| symlink("first", at("link"))).unwrap();
        let directory = DirHandle::open(&at("link/node")).unwrap();
        let route = Route::new(&at("link/node"), &directory);
        fs::remove_file(at("link")).unwrap();
        assert!(!route.leads_elsewhere(&directory));
        fs::create_dir(at("second")).and_then(|()| symlink("second", at("link"))).unwrap();
        assert!(route.leads_elsewhere(&directory));
        fs::rename(at("first"), at("moved")).unwrap();
        assert!(!route.leads_elsewhere(&directory));
    }
}
