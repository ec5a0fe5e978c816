//! Taking turns at replacing the cluster file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{FlockOperation, flock};

/// Keeps other commands from replacing the file, until the result is dropped.
pub fn lock(path: &Path) -> io::Result<File> {
    loop {
        // NFS locks only a file that is open for writing. But a read-only file can be replaced too.
        let file = File::options().read(true).write(true).open(path).or_else(|_| File::open(path))?;
        rustix::io::retry_on_intr(|| flock(&file, FlockOperation::LockExclusive))?;
        // Whoever had the lock may have put another file in its place.
        if file.metadata()?.ino() == fs::metadata(path)?.ino() {
            return Ok(file);
        }
    }
}
