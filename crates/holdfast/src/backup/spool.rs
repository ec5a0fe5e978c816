//! Where a backup keeps the heap's books until its last pass has ended. For small objects they are an eighth of the data.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use holdfast_wire::space::RUN_BYTES;
use rustc_hash::FxHashMap;

use crate::heap::Paper;

/// The file is sparse, so a long piece costs no more disk than a short one.
const PIECE_BYTES: u64 = 16 * RUN_BYTES;

/// A temporary file with no name. Nothing that is put or got may cross a run.
pub struct Spool {
    file: File,
    /// Where in the file each piece of the books begins.
    pieces: FxHashMap<u64, u64>,
    failure: Option<io::Error>,
}

impl Spool {
    pub fn new() -> io::Result<Spool> {
        Spool::new_in(&tempfile::env::temp_dir())
    }

    pub fn new_in(folder: &Path) -> io::Result<Spool> {
        Ok(Spool { file: tempfile::tempfile_in(folder)?, pieces: FxHashMap::default(), failure: None })
    }

    /// Fails if a read or a write has failed since the last call.
    pub fn check(&mut self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    fn note(&mut self, result: io::Result<()>) {
        self.failure = self.failure.take().or(result.err());
    }
}

impl Paper for Spool {
    fn get(&mut self, offset: u64, into: &mut [u8]) {
        if let Some(start) = self.pieces.get(&(offset / PIECE_BYTES)) {
            self.note(self.file.read_exact_at(into, start + offset % PIECE_BYTES));
        }
    }

    fn put(&mut self, offset: u64, bytes: &[u8]) {
        let end = self.pieces.len() as u64 * PIECE_BYTES;
        let start = *self.pieces.entry(offset / PIECE_BYTES).or_insert(end);
        if start == end {
            self.note(self.file.set_len(end + PIECE_BYTES));
        }
        self.note(self.file.write_all_at(bytes, start + offset % PIECE_BYTES));
    }
}
