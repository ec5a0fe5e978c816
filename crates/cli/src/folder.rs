//! The folder of `holdfast up` or `holdfast run`.
//!
//! For as long as either runs it holds a lock on `up.pid` there, and it stops when `holdfast down` empties that file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{process, thread};

use anyhow::{Context, bail};
use rustix::fs::{AtFlags, FlockOperation, flock, fstat, statat};
use rustix::io::Errno;

pub const TICK: Duration = Duration::from_millis(50);

pub fn lock_path(dir: &Path) -> PathBuf {
    dir.join("up.pid")
}

/// Only a folder of `holdfast run` has this file.
pub fn record_path(dir: &Path) -> PathBuf {
    dir.join("run.json")
}

/// Makes the folder if need be. A script may just have made it, and its name must last in either case.
pub fn make(dir: &Path) -> anyhow::Result<()> {
    holdfast_storage::disk::make_directory(dir, 0o777)
        .with_context(|| format!("cannot create {}", dir.display()))?;
    let _ = File::open(dir.join("..")).and_then(|parent| parent.sync_all());
    Ok(())
}

/// A folder that is still found after a rename.
pub struct OpenFolder(File);

impl OpenFolder {
    pub fn open(dir: &Path) -> io::Result<OpenFolder> {
        File::open(dir).map(OpenFolder)
    }

    /// Its present name, unless it was deleted.
    pub fn path(&self) -> Option<PathBuf> {
        fs::read_link(self.own_path()).ok().filter(|it| it.exists())
    }

    /// A path to it for this process, while it is open.
    pub fn own_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }

    /// A path to it for this user's other processes on this machine, while it is open.
    pub fn lasting_path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", process::id(), self.0.as_raw_fd()).into()
    }

    /// Whether it was deleted, or another file has taken the place of its `lock`. What has its name is then another's.
    pub fn is_lost(&self, lock: &File) -> bool {
        let now = statat(&self.0, lock_path(Path::new(".")), AtFlags::empty());
        self.0.metadata().is_ok_and(|it| it.nlink() == 0)
            || now.is_ok_and(|now| fstat(lock).is_ok_and(|it| it.st_ino != now.st_ino))
    }

    /// Makes `known` its present name, and returns whether that was another.
    pub fn follow(&self, known: &mut PathBuf) -> bool {
        let Some(now) = self.path().filter(|it| it != known) else { return false };
        tracing::warn!("{} was renamed to {}", known.display(), now.display());
        *known = now;
        true
    }
}

/// Replaces a file in one step, and durably.
pub fn write_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    let folder = crate::destination::folder_of(path);
    let write = || -> io::Result<()> {
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(&serde_json::to_vec_pretty(value)?)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// An empty file, whose name says that the lock was made in this very folder.
fn lock_tag(dir: &Path) -> io::Result<PathBuf> {
    Ok(dir.join(format!(".lock-of-{}", fs::metadata(dir)?.ino())))
}

/// Whether the lock is a hard link to another folder's, as after `cp -al`.
pub fn has_borrowed_lock(dir: &Path) -> bool {
    fs::metadata(lock_path(dir)).is_ok_and(|it| it.nlink() > 1) && lock_tag(dir).is_ok_and(|it| !it.exists())
}

/// Keeps the folder until this process ends. `holdfast down` sets the flag that is returned, and then `stop`.
pub fn hold(dir: &Path, stop: &Arc<AtomicBool>) -> anyhow::Result<Arc<AtomicBool>> {
    let path = lock_path(dir);
    if has_borrowed_lock(dir) {
        fs::remove_file(&path).with_context(|| format!("cannot replace {}", path.display()))?;
    }
    let file = File::options().create(true).append(true).open(&path);
    let mut file = file.with_context(|| format!("cannot write {}", path.display()))?;
    match flock(&file, FlockOperation::NonBlockingLockExclusive) {
        Err(Errno::WOULDBLOCK) => {
            bail!("a cluster is already up in {0}. Stop it with `holdfast down --dir {0}`", dir.display())
        }
        locked => locked.with_context(|| format!("cannot lock {}", path.display()))?,
    }
    let _ = File::create(lock_tag(dir)?);
    file.set_len(0)?;
    file.write_all(format!("{}\n", process::id()).as_bytes())?;
    let (lock, stop): (&File, _) = (Box::leak(Box::new(file)), stop.clone());
    let is_down = Arc::new(AtomicBool::new(false));
    let down = is_down.clone();
    thread::spawn(move || {
        while !lock.metadata().is_ok_and(|it| it.len() == 0) {
            thread::sleep(TICK);
        }
        down.store(true, Ordering::SeqCst);
        stop.store(true, Ordering::SeqCst);
    });
    Ok(is_down)
}
