//! `from.json`: the backup that a run was told to start from, until the record names a cluster that has it.
//!
//! Only the first of a chain of jobs can give `--from`. If that one is stopped during its restore, the next must take its place.
//! The file can outlast that: release 0.4.0 ignores it, and a copy over an earlier copy leaves it. So it names the run that it follows.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::record::{Record, RunId};
use crate::folder::write_json;

#[derive(Serialize, Deserialize)]
pub struct Pending {
    /// One within the run's folder is relative to that, and so is found after a rename too.
    backup: OsString,
    /// The last run by then, if any.
    after: Option<RunId>,
}

impl Pending {
    pub fn new(dir: &Path, backup: &Path) -> anyhow::Result<Pending> {
        let backup = std::path::absolute(backup)?;
        Ok(Pending { backup: backup.strip_prefix(dir).unwrap_or(&backup).into(), after: last_run(dir)? })
    }

    /// None if a later run has started its program, whose commits the backup would undo.
    pub fn backup_if_due(&self, dir: &Path) -> anyhow::Result<Option<PathBuf>> {
        let (last, backup) = (last_run(dir)?, dir.join(&self.backup));
        if last == self.after {
            tracing::info!(
                "taking the place of a run that was stopped while it started from {}",
                backup.display()
            );
            return Ok(Some(backup));
        }
        let number_of = |run: &Option<RunId>| run.as_ref().map(|it| it.number);
        ensure!(
            number_of(&last) > number_of(&self.after),
            "{} was left by a run that was to start from {}, but this folder's other files are from another time or folder. \
             Delete it to go on from those, or give --from",
            path_in(dir).display(),
            backup.display()
        );
        tracing::warn!("ignoring {}, which is older than the last run", path_in(dir).display());
        Ok(None)
    }
}

fn last_run(dir: &Path) -> anyhow::Result<Option<RunId>> {
    Ok(Record::load(dir)?.map(|it| it.id()))
}

pub fn path_in(dir: &Path) -> PathBuf {
    dir.join("from.json")
}

pub fn load(dir: &Path) -> anyhow::Result<Option<Pending>> {
    let unreadable = || format!("cannot read {}", path_in(dir).display());
    match fs::read(path_in(dir)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => serde_json::from_slice(&read.with_context(unreadable)?).with_context(unreadable),
    }
}

pub fn store(dir: &Path, pending: Option<&Pending>) -> anyhow::Result<()> {
    match pending {
        Some(pending) => write_json(&path_in(dir), pending),
        None => match fs::remove_file(path_in(dir)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => Ok(removed.and_then(|()| File::open(dir)?.sync_all())?),
        },
    }
}
