//! `from.json`: the backup that a run was told to start from, until the record names a cluster that has it.
//!
//! Only the first of a chain of jobs can give `--from`. If that one is stopped during its restore, the next must take its place.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::folder::write_json;

pub fn path_in(dir: &Path) -> PathBuf {
    dir.join("from.json")
}

pub fn load(dir: &Path) -> anyhow::Result<Option<PathBuf>> {
    let unreadable = || format!("cannot read {}", path_in(dir).display());
    let bytes = match fs::read(path_in(dir)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(unreadable)?,
    };
    Ok(Some(dir.join(serde_json::from_slice::<OsString>(&bytes).with_context(unreadable)?)))
}

/// A backup within `dir` is found after a rename too.
pub fn store(dir: &Path, backup: Option<&Path>) -> anyhow::Result<()> {
    let Some(backup) = backup else {
        return match fs::remove_file(path_in(dir)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => Ok(removed.and_then(|()| File::open(dir)?.sync_all())?),
        };
    };
    let backup = std::path::absolute(backup)?;
    write_json(&path_in(dir), &backup.strip_prefix(dir).unwrap_or(&backup).as_os_str())
}
