//! Writing a large file without filling the page cache.

use std::fs::File;
use std::io::{self, Write};

use rustix::fs::{Advice, fadvise};

const MAX_UNFLUSHED_BYTES: usize = 32 << 20;

/// Flushes as it goes. One flush of gigabytes at the end would stall any node that has the same disk.
///
/// It drops what it has flushed from the page cache: on a virtual machine, taking fresh memory can cost more than the disk.
pub struct Trickle<'a> {
    file: &'a File,
    unflushed_bytes: usize,
}

impl Trickle<'_> {
    /// It writes at the file's present position.
    pub fn new(file: &File) -> Trickle<'_> {
        Trickle { file, unflushed_bytes: 0 }
    }
}

impl Write for Trickle<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unflushed_bytes >= MAX_UNFLUSHED_BYTES {
            self.flush()?;
        }
        self.file.write(bytes).inspect(|count| self.unflushed_bytes += count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unflushed_bytes = 0;
        self.file.sync_data()?;
        _ = fadvise(self.file, 0, None, Advice::DontNeed);
        Ok(())
    }
}
