//! An open directory, whose files are reached through its descriptor and never by a path.
//!
//! A path may come to name another directory, as when a volume is mounted on it. A node that followed it would write over files
//! which it has neither locked nor read.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, openat, renameat, unlinkat};

/// One directory, wherever it is moved and whatever is mounted over it.
pub struct DirHandle(File);

impl DirHandle {
    /// The part of [`DirHandle::inode`] that changes with the volume's name.
    pub const VOLUME_BITS: u64 = (1 << 24) - 1;

    /// Opens the directory that the path names now.
    pub fn open(path: &Path) -> io::Result<DirHandle> {
        DirHandle::open_in(CWD, path)
    }

    /// The directory in which this one stands now.
    pub fn parent(&self) -> io::Result<DirHandle> {
        DirHandle::open_in(self, Path::new(".."))
    }

    fn open_in(base: impl AsFd, path: &Path) -> io::Result<DirHandle> {
        Ok(DirHandle(openat(base, path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into()))
    }

    /// Tells it from a copy or a clone, and outlasts a rename or a reboot: the inode's number, and where they can be had, its time of
    /// birth and its volume's name.
    pub fn inode(&self) -> io::Result<u64> {
        let metadata = self.0.metadata()?;
        let born = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let volume = crate::volume::fingerprint(&self.0) & DirHandle::VOLUME_BITS;
        Ok(metadata.ino().rotate_left(32) ^ born.unwrap_or_default().as_nanos() as u64 ^ volume)
    }

    /// The names of all that it holds, in no order.
    pub fn names(&self) -> io::Result<Vec<OsString>> {
        let mut names = Vec::new();
        for entry in Dir::read_from(self)? {
            names.push(OsStr::from_bytes(entry?.file_name().to_bytes()).to_owned());
        }
        names.retain(|name| name != "." && name != "..");
        Ok(names)
    }

    /// Opens a file that exists.
    pub fn open_file(&self, name: impl AsRef<Path>, flags: OFlags) -> io::Result<File> {
        Ok(openat(self, name.as_ref(), flags | OFlags::CLOEXEC, Mode::empty())?.into())
    }

    /// Opens a file, which is made with these permissions if it is missing.
    pub fn create_file(&self, name: impl AsRef<Path>, flags: OFlags, mode: u32) -> io::Result<File> {
        Ok(openat(self, name.as_ref(), flags | OFlags::CREATE | OFlags::CLOEXEC, mode.into())?.into())
    }

    /// Replaces any file called `to`.
    pub fn rename(&self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
        Ok(renameat(self, from.as_ref(), self, to.as_ref())?)
    }

    /// Deletes a file.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(self, name, AtFlags::empty())?)
    }

    /// Makes every change of a name so far durable.
    pub fn flush_names(&self) -> io::Result<()> {
        self.0.sync_all()
    }
}

impl AsFd for DirHandle {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
