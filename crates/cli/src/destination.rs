//! Where a command puts the file that `--out` names.
//!
//! Such a file is written under another name, and renamed once it is whole. A rename replaces a link instead of following it.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::{PROC_SUPER_MAGIC, statfs};

/// The plain file that `out` leads to, which need not exist yet.
pub fn resolve(out: &Path) -> anyhow::Result<PathBuf> {
    let name = out.display();
    // The kernel goes first. It refuses a loop, and a stranger's link in a shared folder.
    match fs::metadata(out) {
        Ok(found) => ensure!(found.is_file(), "{name} is not a plain file: give --out the name of one"),
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => return Err(error).with_context(|| format!("cannot write {name}")),
    }
    let mut path = out.to_owned();
    while let Ok(target) = fs::read_link(&path) {
        let folder = folder_of(&path);
        // Such a link stands for an open descriptor, which would keep the replaced file.
        ensure!(
            statfs(folder)?.f_type != PROC_SUPER_MAGIC,
            "{name} is not a plain file, but a stream: give --out the name of the file itself"
        );
        path = path.parent().unwrap_or(folder).join(target);
    }
    Ok(path)
}

/// Unlike [`Path::parent`], one that can be opened.
pub fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
