//! Writing one of a node's small files again and again, until it is durable.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Duration;

use holdfast_protocol::Now;

/// Each attempt makes the round wait for the disk.
pub const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Retry {
    /// Set while the last attempt has failed.
    due: Option<Now>,
}

impl Retry {
    pub fn is_pending(&self) -> bool {
        self.due.is_some()
    }

    /// Calls `write`, unless it has only just failed. Returns whether the file is now durable.
    pub fn attempt(&mut self, path: &Path, now: Now, write: impl FnOnce() -> io::Result<()>) -> bool {
        if self.due.is_some_and(|due| now < due) {
            return false;
        }
        let (path, result) = (path.display(), write());
        match (&result, self.is_pending()) {
            (Err(error), false) => tracing::warn!(%error, %path, "cannot write, and will keep trying"),
            (Ok(()), true) => tracing::info!(%path, "written at last"),
            _ => {}
        }
        self.due = result.is_err().then_some(now + RETRY_AFTER);
        result.is_ok()
    }
}

/// Makes a file's entry in its directory durable.
pub fn flush_name(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}
