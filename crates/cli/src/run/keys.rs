//! The keys that a run grants: one for its nodes, and one for each start of each copy.
//!
//! A process whose key is refused reads its file again. So no two starts share a file's name, and a file stays until the nodes
//! have its revocation on their disks.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::ensure;
use holdfast_admin::Surveyor;
use holdfast_transport::ClusterFile;

use crate::folder::OpenFolder;

pub const NODES_FILE: &str = "nodes.toml";
pub const COPY_PREFIX: &str = "copy-key-";
/// Release 0.2 gave this to all copies.
const SHARED_FILE: &str = "program.toml";

/// The files of this run's copies, and those that are left of earlier runs'.
pub fn copies_files(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name().display().to_string();
        if name == SHARED_FILE || name.starts_with(COPY_PREFIX) && name.ends_with(".toml") {
            files.push(folder.join(name));
        }
    }
    Ok(files)
}

/// Lets the command find its key's `file` after a rename too, for as long as the result is kept.
pub fn keep_in_reach(file: &Path, command: &mut Command) -> Option<OpenFolder> {
    let folder = OpenFolder::open(file.parent()?).ok()?;
    command.env(ClusterFile::LASTING_PATH_VARIABLE, folder.lasting_path().join(file.file_name()?));
    Some(folder)
}

/// Replaces each key by one of the operator's newest secret.
pub fn renew(operator: &ClusterFile, folder: &Path) -> anyhow::Result<()> {
    for path in [folder.join(NODES_FILE)].into_iter().chain(copies_files(folder)?) {
        operator.renew(&ClusterFile::load(&path)?)?.save(&path)?;
    }
    Ok(())
}

/// Revokes the keys in these files, and returns how many the cluster has revoked in all.
///
/// It takes only the root's majority, which must confirm a stamp for each commit. Lost machines and full disks do not hold it up.
pub fn revoke(surveyor: &mut Surveyor, files: &[PathBuf]) -> anyhow::Result<usize> {
    let mut ids = BTreeSet::new();
    for path in files {
        ids.extend(ClusterFile::load(path)?.keys().iter().map(|key| key.id));
    }
    let survey = surveyor.revoke(&ids)?;
    ensure!(
        survey.holds_for_most_of_root(|_| true),
        "cannot shut an earlier copy out, since nodes {:?} do not answer",
        survey.silent
    );
    if survey.has_withdrawn(&ids) {
        for path in files {
            let _ = fs::remove_file(super::witness::report_path(path));
            let _ = fs::remove_file(path);
        }
    }
    Ok(survey.reports.values().map(|it| it.saved.len()).max().unwrap_or(0))
}
