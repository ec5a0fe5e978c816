//! The folder of `holdfast up` or `holdfast run`.
//!
//! For as long as either runs it holds a lock on `up.pid` there, and it stops when `holdfast down` empties that file.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{process, thread};

use anyhow::{Context, bail};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

pub const TICK: Duration = Duration::from_millis(50);

pub fn lock_path(dir: &Path) -> PathBuf {
    dir.join("up.pid")
}

/// Only a folder of `holdfast run` has this file.
pub fn record_path(dir: &Path) -> PathBuf {
    dir.join("run.json")
}

/// Keeps the folder until this process ends, and sets `stop` at `holdfast down`.
pub fn hold(dir: &Path, stop: &Arc<AtomicBool>) -> anyhow::Result<()> {
    let path = lock_path(dir);
    let file = File::options().create(true).append(true).open(&path);
    let mut file = file.with_context(|| format!("cannot write {}", path.display()))?;
    match flock(&file, FlockOperation::NonBlockingLockExclusive) {
        Err(Errno::WOULDBLOCK) => {
            bail!("a cluster is already up in {0}. Stop it with `holdfast down --dir {0}`", dir.display())
        }
        locked => locked.with_context(|| format!("cannot lock {}", path.display()))?,
    }
    file.set_len(0)?;
    file.write_all(format!("{}\n", process::id()).as_bytes())?;
    let (lock, stop): (&File, _) = (Box::leak(Box::new(file)), stop.clone());
    thread::spawn(move || {
        while !lock.metadata().is_ok_and(|it| it.len() == 0) {
            thread::sleep(TICK);
        }
        stop.store(true, Ordering::Relaxed);
    });
    Ok(())
}
