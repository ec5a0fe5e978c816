//! A copy of the whole space as of one moment, and putting it into another cluster.
//!
//! [`take`] drives a [`Copier`] through as many read-only sections as it needs, while another thread writes the
//! file. With luck the first lasts to the end. But the homes keep old versions for a reader only while they
//! fit their memory budget, and a replica that has restarted has none; then further passes catch up on what has changed.
//!
//! For large spaces the nodes do the same side by side, into a [`folder`].

mod file;
pub mod folder;
mod limiter;
mod restore;
mod spool;
mod stage;
mod trickle;
mod writers;

use std::io::{self, Write};
use std::ops::Range;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::{Duration, Instant};

use holdfast_client::{Changes, Copied, Copier};
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::view::restores::Purpose;

use self::file::Writer;
pub use self::file::may_replace;
use self::limiter::Limiter;
pub use self::restore::{Backup, Restore, Turn};
use self::spool::Spool;
pub use self::trickle::Trickle;
use crate::heap::books::{Books, Era};
use crate::heap::survey::Walk;
use crate::heap::{Merger, Paper, Transcript};
use crate::{Error, Options, Space, block_on};
use holdfast_wire::space::{Lines, PageNo, distance_of};

/// The most that is asked for at once, over all homes. It grows with the nodes, so that none is kept from its sections for longer.
const ROUND_BYTES: RangeInclusive<usize> = 16 << 20..=64 << 20;
const ROUND_BYTES_PER_NODE: usize = 2 << 20;
const MOST_LANES: usize = 4;
const MAX_ROUNDS_UNWRITTEN: usize = 4;
/// Each pass should be shorter than the last. A failover sets that back, so one that is not proves nothing.
const MAX_PASSES_WITHOUT_GAIN: u32 = 12;
/// Sections that fail before they have fetched anything are spaced out, and tried for this long.
const RETRY_PAUSE: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Why a backup or a restore failed. Each message says what to do about it.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// A section that read or wrote the space failed.
    #[error(transparent)]
    Cluster(#[from] Error),
    /// The backup's file could not be read or written.
    #[error(transparent)]
    File(#[from] io::Error),
    /// Pass after pass, the copy came no closer to the space's present state, and it had no right to slow programs down.
    #[error(
        "programs change the space faster than this machine can copy the changes. With the operator's file, a backup \
         slows their writes until it has ended"
    )]
    Outrun,
    /// The file is cut short, or fails a check; the text says which.
    #[error("it is not a whole backup: {0}. Use another copy")]
    Damaged(&'static str),
    /// The file is of this format, which this release does not read.
    #[error(
        "it has format {0}, and this program reads formats {former} to {known}. Use the release that wrote it",
        former = file::FORMER_FORMAT,
        known = file::FORMAT
    )]
    OtherFormat(u32),
    /// The backup needs a space of this many bytes, and the cluster's is smaller.
    #[error(
        "its data reaches up to byte {0}, and addresses never change. Make the cluster with a --space of at least that"
    )]
    TooLarge(u64),
    /// The target has a [seam](holdfast_wire::space::Border) where the backup has a block.
    #[error(
        "one of its blocks lies across 2 TiB, which needs a cluster that was founded with a larger --space than that"
    )]
    AcrossSeam,
    /// The backup comes from a pipe or the like. A restore reads it once to check it, and again to write it.
    #[error("it cannot be read twice, as a restore must. Put it into a plain file first")]
    NotSeekable,
    /// The restore's epoch has been fenced, so it can write no more.
    #[error("this restore has lost its turn: it was silent for too long, or another has begun")]
    LostTurn,
    /// A file of a folder of backups is missing or fails a check; the text says which.
    #[error("{path} {1}. Use another copy of it, or a point that does not need it", path = .0.display())]
    DamagedPart(std::path::PathBuf, &'static str),
    /// A folder cannot be used, or the nodes could not do their work in it; the text says why.
    #[error("{0}")]
    Folder(String),
}

/// Told the bytes done, and the bytes in all.
pub type Progress<'a> = &'a (dyn Fn(u64, u64) + Sync);

/// What a backup holds, as told when it is taken and when it is checked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Summary {
    /// In the first pass's pages that are not all zero.
    pub data_bytes: u64,
    /// The passes that caught up on changes, and what they hold.
    pub later_passes: u32,
    /// The size of the lines that those later passes hold.
    pub changed_bytes: u64,
    /// The heap's live blocks.
    pub blocks: usize,
    /// The named roots.
    pub roots: usize,
    /// Of the whole file, and so also its name.
    pub checksum: u64,
    /// It was taken from a salvage. So it may lack commits, hold parts of sections, and hold tries that failed.
    pub is_salvaged: bool,
}

/// Attaches in order to [`take`] a backup. Unlike a program, that may be done with a salvage's file too, and while outcomes
/// fill a node.
pub fn attach(cluster_file: &Path) -> Result<Space, Error> {
    let options = Options::from_env()?;
    let options = Options { purpose: Purpose::Backup, lanes: options.lanes.min(MOST_LANES), ..options };
    Space::attach_with(cluster_file, options).inspect(Space::start_all_lanes)
}

/// Holds every commit that returned before the call. Progress starts again with each pass.
///
/// The heap's metadata waits in a temporary file, of up to an eighth of the data's size.
pub fn take(space: &Space, out: impl Write + Send, progress: Progress<'_>) -> Result<Summary, BackupError> {
    take_limiting(space, out, progress, None)
}

/// The same, but no program outruns it if it has a `limit`. That must hold each home's writes to so many bytes a second, from then on.
pub fn take_limiting(
    space: &Space,
    out: impl Write + Send,
    progress: Progress<'_>,
    limit: Option<&dyn Fn(u64)>,
) -> Result<Summary, BackupError> {
    let mut writer = Writer::begin_at(space.begin_async().attempt.required_level(), out)?;
    if space.0.is_salvage() {
        writer.mark_as_salvaged()?;
    }
    let mut transcript = Transcript { books: Books::of(&space.0.layout).largest(), paper: Spool::new()? };
    let border = transcript.books.border;
    thread::scope(|scope| {
        let (fetched, unwritten) = sync_channel::<(u32, Vec<Changes>)>(MAX_ROUNDS_UNWRITTEN);
        let writing = scope.spawn(|| {
            unwritten.into_iter().try_for_each(|(pass, changes)| {
                let books =
                    changes.iter().flat_map(Changes::extents).filter(|it| border.is_of_books(it.0.offset()));
                books.for_each(|(extent, bytes)| transcript.paper.put(extent.offset(), bytes));
                transcript.paper.check()?;
                let data =
                    changes.iter().flat_map(Changes::pages).filter(|it| !border.is_of_books(it.0.offset()));
                writer.pages(
                    pass,
                    data.map(|(lines, bytes)| (Lines { page: page_by_distance(lines.page), ..lines }, bytes)),
                )
            })
        });
        let copied = copy(space, progress, limit, move |pass, changes| fetched.send((pass, changes)).is_ok());
        writing.join().expect("writing does not panic")?;
        copied
    })?;
    write_books(writer, transcript)
}

/// A file goes by distances, which mean the same in any cluster.
fn page_by_distance(page: PageNo) -> PageNo {
    distance_of(page * PAGE_BYTES as u64) / PAGE_BYTES as u64
}

fn by_distance(mut blocks: Vec<(Range<u64>, Era)>) -> Vec<(Range<u64>, Era)> {
    for (block, _) in &mut blocks {
        *block = distance_of(block.start)..distance_of(block.start) + (block.end - block.start);
    }
    blocks
}

/// Ends the file with the blocks and the roots.
fn write_books(
    mut writer: Writer<impl Write>,
    mut transcript: Transcript<Spool>,
) -> Result<Summary, BackupError> {
    let mut merger = Merger::default();
    let mut walk = Walk::new(transcript.books);
    while let Some(blocks) = block_on(walk.next(&mut transcript))? {
        writer.blocks(&by_distance(transcript.with_eras(&merger.pass(blocks))))?;
    }
    writer.blocks(&by_distance(transcript.with_eras(&merger.rest())))?;
    let roots = transcript.roots()?;
    transcript.paper.check()?;
    Ok(writer.end(&roots)?)
}

/// Hands over what each round has fetched, and stops early if `keep` says no.
fn copy(
    space: &Space,
    progress: Progress<'_>,
    limit: Option<&dyn Fn(u64)>,
    keep: impl Fn(u32, Vec<Changes>) -> bool,
) -> Result<(), BackupError> {
    let round_bytes = space.0.layout.nodes.len() * ROUND_BYTES_PER_NODE;
    let mut copier =
        Copier::new(round_bytes.clamp(*ROUND_BYTES.start(), *ROUND_BYTES.end()), &space.0.layout.timing);
    if space.0.layout.cells > 0 {
        copier = copier.through_cells(space.0.layout.nodes.len());
    }
    let (mut section, mut helpers) = space.begin_on_all_lanes();
    let mut fetched_at = Instant::now();
    let mut has_failed = false;
    // Which pass had the fewest bytes.
    let mut pass_bytes = 0;
    let mut shortest = (usize::MAX, 0);
    let (mut limiter, mut pass_began) = (Limiter::default(), Instant::now());
    loop {
        let mut helping = Vec::from_iter(helpers.iter_mut().map(|helper| &mut helper.attempt));
        let copied = block_on(copier.advance_with(&mut section.attempt, &mut helping));
        match copied.map_err(|failure| section.explain(failure)) {
            Ok(Copied::Some(changes)) => {
                pass_bytes += changes.iter().map(|it| it.bytes.len()).sum::<usize>();
                if !keep(copier.pass(), changes) {
                    return Ok(());
                }
                let (done, all) = copier.progress();
                progress((done * PAGE_BYTES) as u64, (all * PAGE_BYTES) as u64);
                fetched_at = Instant::now();
                has_failed = false;
                continue;
            }
            Ok(Copied::All) => return Ok(()),
            Ok(Copied::Pass) => {
                let (bytes, took) = (std::mem::take(&mut pass_bytes), pass_began.elapsed());
                pass_began = Instant::now();
                shortest = shortest.min((bytes, copier.pass()));
                if let Some(limit) = limit {
                    limiter.after_pass(bytes as u64 / u64::from(space.0.layout.homes), took)?.map(limit);
                } else if copier.pass() >= shortest.1 + MAX_PASSES_WITHOUT_GAIN {
                    return Err(BackupError::Outrun);
                }
            }
            Err(error) if fetched_at.elapsed() > TIMEOUT || space.0.is_shut_out() => {
                return Err(error.into());
            }
            Err(Error::Conflict(_) | Error::Fenced | Error::Unavailable(_)) => {
                if std::mem::replace(&mut has_failed, true) {
                    thread::sleep(RETRY_PAUSE);
                }
            }
            Err(error) => return Err(error.into()),
        }
        (section, helpers) = space.begin_on_all_lanes();
    }
}
