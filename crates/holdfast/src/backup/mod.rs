//! A copy of the whole space as of one moment, and putting it into another cluster.
//!
//! [`take`] is one read-only section. It asks the homes which pages exist, and fetches those from all of them side by
//! side while another thread writes the [file](mod@file). It has to be quick: until it ends, the homes keep the old
//! version of every line that is overwritten, and give up when those outgrow their memory budget.

mod file;
mod restore;

use std::io::{self, Write};
use std::sync::mpsc::sync_channel;
use std::thread;

use holdfast_protocol::space::PAGE_BYTES;

use self::file::Writer;
pub use self::restore::{Backup, Restore};
use crate::heap::Transcript;
use crate::{Error, Space, block_on};

/// Asked for at once, over all homes.
const BATCH_PAGES: usize = 4096;
const MAX_BATCHES_UNWRITTEN: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error(transparent)]
    Cluster(#[from] Error),
    #[error(transparent)]
    File(#[from] io::Error),
    #[error("it is not a whole backup: {0}. Use another copy")]
    Damaged(&'static str),
    #[error(
        "it has format {0}, and this program reads format {known}. Use the release that wrote it",
        known = file::FORMAT
    )]
    OtherFormat(u32),
    #[error(
        "its data reaches up to byte {0}, and addresses never change. Make the cluster with a --space of at least that"
    )]
    TooLarge(u64),
}

/// Told the bytes done, and the bytes in all.
pub type Progress<'a> = &'a (dyn Fn(u64, u64) + Sync);

#[derive(Clone, Copy, Debug)]
pub struct Summary {
    /// In pages that are not all zero.
    pub data_bytes: u64,
    pub blocks: usize,
    pub roots: usize,
    /// Of the whole file, and so also its name.
    pub checksum: u64,
}

/// Holds every commit that returned before the call. After an error that is [retryable](Error::is_retryable), what
/// was written is of no use, and another call may succeed.
pub fn take(space: &Space, out: impl Write + Send, progress: Progress<'_>) -> Result<Summary, BackupError> {
    let mut section = space.begin_read_only()?;
    let (mut writer, mut transcript) = (Writer::begin(out)?, Transcript::default());
    thread::scope(|scope| {
        let (fetched, unwritten) = sync_channel::<Vec<_>>(MAX_BATCHES_UNWRITTEN);
        let writer = &mut writer;
        let writing = scope.spawn(move || unwritten.into_iter().try_for_each(|pages| writer.pages(&pages)));
        let section = section.as_async();
        let all = block_on(section.attempt.list_pages()).map_err(|failure| section.explain(failure))?;
        for (done, batch) in (0..).step_by(BATCH_PAGES).zip(all.chunks(BATCH_PAGES)) {
            let mut pages =
                block_on(section.attempt.scan(batch)).map_err(|failure| section.explain(failure))?;
            let books = pages.extract_if(.., |(page, _)| Transcript::is_for(*page));
            transcript.0.extend(books.map(|(page, bytes)| (page, bytes.to_vec())));
            if fetched.send(pages).is_err() {
                break;
            }
            progress(((done + batch.len()) * PAGE_BYTES) as u64, (all.len() * PAGE_BYTES) as u64);
        }
        drop(fetched);
        Ok::<_, BackupError>(writing.join().expect("writing does not panic")?)
    })?;
    drop(section);
    Ok(writer.end(&transcript.contents(&space.0.layout)?)?)
}
