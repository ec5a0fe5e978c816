//! Checking a backup, and writing it into an empty cluster.
//!
//! Everything that can be refused is, before the first write. The writing starts from a zeroed space, so a restore that
//! was cut short is simply run again. [`holdfast_wire::view::restores`] says why no other can write meanwhile.

use std::cell::Cell;
use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::channel;
use std::thread;

use holdfast_wire::space::{Extent, Lines, OFFSET_LIMIT, PAGE_BYTES, RUN_BYTES};
use holdfast_wire::view::SLOTS_PER_HOME;
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{Epoch, Layout};

use super::file::{self, Pages};
use super::{BackupError, Progress, Summary, copy};
use crate::heap::{Contents, RESTORE_PAGE, Transcript};
use crate::lock::lock;
use crate::{Error, Options, Section, Space, block_on};

const PAGE: u64 = PAGE_BYTES as u64;
/// Sections under way at once, each of about a MiB.
const WRITERS: usize = 16;
const BOOK_PAGES_PER_SECTION: usize = 256;

/// A file that has been read to its end, and found whole.
pub struct Backup {
    file: File,
    contents: Contents,
    summary: Summary,
    /// The end of the last page.
    data_end: u64,
}

/// A backup, with the heap's books written out for one cluster.
pub struct Restore {
    backup: Backup,
    books: Transcript,
    slots: u64,
}

impl Backup {
    /// Reads the whole file and verifies it. It needs no cluster.
    pub fn check(path: &Path, progress: Progress<'_>) -> Result<Backup, BackupError> {
        let file = File::open(path)?;
        let file_bytes = file.metadata()?.len();
        let mut done = 0;
        let mut data_end = 0;
        let (contents, summary) = file::read(BufReader::new(&file), |pages| {
            for (lines, bytes) in pages.iter() {
                done += bytes.len() as u64;
                data_end = data_end.max((lines.page + 1) * PAGE);
            }
            progress(done, file_bytes);
            Ok(())
        })?;
        Ok(Backup { file, contents, summary, data_end })
    }

    /// What the check found in the file.
    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// The smallest space that it fits. The heap uses only whole runs.
    pub fn space_bytes(&self) -> u64 {
        let blocks_end = self.contents.blocks.iter().map(|block| block.end).max().unwrap_or(0);
        self.data_end.max(blocks_end.checked_next_multiple_of(RUN_BYTES).unwrap_or(u64::MAX))
    }

    /// Prepares a restore into a cluster of this layout, or says why it would not fit. It writes nothing.
    pub fn fit(mut self, layout: &Layout) -> Result<Restore, BackupError> {
        if self.space_bytes() > layout.space_bytes {
            return Err(BackupError::TooLarge(self.space_bytes()));
        }
        self.file.rewind().map_err(|_| BackupError::NotSeekable)?;
        let slots = u64::from(layout.homes * SLOTS_PER_HOME);
        Ok(Restore { books: Transcript::of(&self.contents, layout)?, slots, backup: self })
    }
}

/// A restore's one epoch. While it lasts, nobody else is attached.
pub struct Turn {
    space: Space,
    epoch: Epoch,
}

impl Turn {
    /// `after` is the last restore's epoch, by a view in which nobody was attached.
    pub fn take(cluster_file: &Path, after: Epoch) -> Result<Turn, BackupError> {
        let options = Options { purpose: Purpose::Restore { after }, lanes: 1, ..Options::from_env()? };
        let space = Space::attach_with(cluster_file, options).map_err(|error| explain(error.into()))?;
        let epoch = space.0.epoch().ok_or(BackupError::LostTurn)?;
        Ok(Turn { space, epoch })
    }

    /// The one epoch in which this restore may write. Its orders to the root must name it.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Reads the space, since a count of pages would miss the tries that a dead program left undecided.
    pub fn finds_space_empty(&self) -> Result<bool, BackupError> {
        let is_empty = Cell::new(true);
        let copied = copy(&self.space, &|_, _| {}, |_, changes| {
            is_empty.set(changes.iter().all(|it| it.bytes.iter().all(|&byte| byte == 0)));
            is_empty.get()
        });
        copied.map_err(explain)?;
        Ok(is_empty.get())
    }
}

/// How far a restore has got, as noted in the space itself.
///
/// Copies of one restore, resumed from a snapshot, share its epoch until the root notices. Within a pass they write the same
/// bytes. Every section validates the stage, so that the slower copy cannot lay an earlier pass, or its zeroes, over a later.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Stage {
    epoch: Epoch,
    pass: u64,
}

/// The [`Stage::pass`] of a restore that has written everything.
const WRITTEN: u64 = u64::MAX;

impl Stage {
    fn read(section: &mut Section) -> Result<Stage, Error> {
        let mut words = [[0; 8]; 2];
        block_on(section.as_async().read_at(RESTORE_PAGE, words.as_flattened_mut()))?;
        let [epoch, pass] = words.map(u64::from_le_bytes);
        Ok(Stage { epoch, pass })
    }

    fn write(self, section: &mut Section) -> Result<(), Error> {
        section
            .as_async()
            .write_at(RESTORE_PAGE, [self.epoch, self.pass].map(u64::to_le_bytes).as_flattened())
    }

    /// Runs a section that commits only while the restore is at this stage.
    fn run(
        self,
        space: &Space,
        mut body: impl FnMut(&mut Section) -> Result<(), Error>,
    ) -> Result<(), BackupError> {
        space.run(|section| match Stage::read(section)? == self {
            true => Ok(body(section)?),
            false => Err(BackupError::LostTurn),
        })
    }
}

/// Where a restore that has written everything says so, once in each slot. `force` may give up any slot, but none keeps a
/// program's commit and loses the receipt, which came before it.
fn receipts(slots: u64) -> Vec<u64> {
    (1..=slots).map(|nth| RESTORE_PAGE - nth * RUN_BYTES).collect()
}

/// Whether the job holds for any of the offsets. It is done for each, several at a time.
fn for_any(offsets: &[u64], job: impl Fn(u64) -> Result<bool, Error> + Sync) -> Result<bool, Error> {
    let job = &job;
    thread::scope(|scope| {
        let shares = offsets.chunks(offsets.len().div_ceil(WRITERS));
        let workers = Vec::from_iter(shares.map(|share| {
            scope.spawn(move || share.iter().try_fold(false, |any, &at| Ok::<_, Error>(job(at)? || any)))
        }));
        workers.into_iter().try_fold(false, |any, it| Ok(it.join().expect("no worker panics")? || any))
    })
}

fn has_receipt(space: &Space, slots: u64) -> Result<bool, Error> {
    for_any(&receipts(slots), |at| {
        let mut byte = [0];
        space.run(|section| block_on(section.as_async().read_at(at, &mut byte)))?;
        Ok(byte != [0])
    })
}

/// Each is a section of its own, so that no other home's loss can undo it.
fn write_receipts(space: &Space, slots: u64) -> Result<(), Error> {
    for_any(&receipts(slots), |at| {
        space.run(|section| section.as_async().write_at(at, &[1])).map(|()| true)
    })?;
    Ok(())
}

fn explain(error: BackupError) -> BackupError {
    match error {
        BackupError::Cluster(Error::Fenced) => BackupError::LostTurn,
        other => other,
    }
}

impl Restore {
    /// Replaces all that the space holds. The caller first marks the cluster as being restored, as `holdfast restore` does.
    ///
    /// `may_have_opened`: the root was forced on since that mark was set, and may have forgotten its end. If an earlier restore
    /// then got to its end, programs may have written since, so this one writes nothing and returns false.
    pub fn write(
        self,
        turn: &Turn,
        may_have_opened: bool,
        progress: Progress<'_>,
    ) -> Result<bool, BackupError> {
        let slots = self.slots;
        let stage = Stage { epoch: turn.epoch, pass: 0 };
        let has_written = self.fill(&turn.space, stage, may_have_opened, progress).map_err(explain)?;
        write_receipts(&turn.space, slots).map_err(|error| explain(error.into()))?;
        Ok(has_written)
    }

    fn fill(
        self,
        space: &Space,
        mut stage: Stage,
        may_have_opened: bool,
        progress: Progress<'_>,
    ) -> Result<bool, BackupError> {
        let is_receipted = may_have_opened && has_receipt(space, self.slots)?;
        // An earlier restore may have read other bytes: its file may have been overwritten after it was checked.
        let is_written = space.run(|section| {
            let found = Stage::read(section)?;
            if found.epoch == stage.epoch {
                return Err(BackupError::LostTurn);
            }
            // Otherwise it is all written again, since a home may have been forced on without some of it.
            if is_receipted || (found.pass == WRITTEN && may_have_opened) {
                return Ok(true);
            }
            section.as_async().zero_pages(0, OFFSET_LIMIT / PAGE)?;
            stage.write(section)?;
            Ok(false)
        })?;
        if is_written {
            return Ok(false);
        }
        let Summary { data_bytes, changed_bytes, .. } = self.backup.summary;
        let done = AtomicU64::new(0);
        let all = data_bytes + changed_bytes + self.books.0.len() as u64 * PAGE;
        let put = |stage: Stage, pages: Vec<(Lines, &[u8])>| {
            stage.run(space, |section| {
                pages.iter().try_for_each(|&(lines, mut rest)| {
                    lines.extents().try_for_each(|extent| {
                        let bytes =
                            rest.split_off(..usize::from(extent.len)).expect("each line has its bytes");
                        section.as_async().write_at(extent.offset(), bytes)
                    })
                })
            })?;
            let bytes = pages.iter().map(|(_, bytes)| bytes.len() as u64).sum();
            progress(done.fetch_add(bytes, Relaxed) + bytes, all);
            Ok::<_, BackupError>(())
        };

        let ((read, unwritten), (written, results)) = (channel::<(Stage, Pages)>(), channel());
        let unwritten = Mutex::new(unwritten);
        let (_, summary) = thread::scope(|scope| {
            for _ in 0..WRITERS {
                scope.spawn(|| {
                    for (stage, pages) in std::iter::from_fn(|| lock(&unwritten).recv().ok()) {
                        written.send(put(stage, pages.iter().collect())).expect("the results are kept");
                    }
                });
            }
            let read = read;
            let mut under_way = 0;
            let await_writers = |count| results.iter().take(count).collect::<Result<(), BackupError>>();
            let whole = file::read(BufReader::new(&self.backup.file), |pages| {
                // A later pass overwrites an earlier one, so it must not overtake it.
                let next = Stage { pass: pages.pass.into(), ..stage };
                let allowed = if next == stage { WRITERS } else { 0 };
                await_writers(under_way - under_way.min(allowed))?;
                under_way = under_way.min(allowed) + 1;
                if next != stage {
                    stage.run(space, |section| next.write(section))?;
                    stage = next;
                }
                read.send((stage, pages)).expect("the writers stay to the end");
                Ok(())
            })?;
            await_writers(under_way)?;
            Ok::<_, BackupError>(whole)
        })?;
        if summary.checksum != self.backup.summary.checksum {
            return Err(BackupError::Damaged("it changed while it was read"));
        }
        let books: Vec<_> =
            self.books.0.iter().map(|(&page, bytes)| (Extent::whole(page).into(), &bytes[..])).collect();
        books.chunks(BOOK_PAGES_PER_SECTION).try_for_each(|pages| put(stage, pages.to_vec()))?;
        stage.run(space, |section| Stage { pass: WRITTEN, ..stage }.write(section))?;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_testbed::Cluster;

    use super::*;
    use crate::backup::file::Writer;

    /// Two users of one turn stand for two copies of one process.
    #[test]
    fn a_slower_copy_of_a_restore_undoes_nothing() {
        let cluster = Cluster::start(1, 2);
        let path = cluster.folder().join("backup");
        let mut writer = Writer::begin(File::create(&path).unwrap()).unwrap();
        for pass in 0..2 {
            let page = (Extent::whole(0).into(), &[pass as u8 + 1; PAGE_BYTES][..]);
            writer.pages(pass, [page].into_iter()).unwrap();
        }
        writer.end(&Contents::default()).unwrap();
        let restore = || Backup::check(&path, &|_, _| {}).unwrap().fit(cluster.layout()).unwrap();
        let turn = Turn::take(cluster.cluster_file(), 0).unwrap();
        restore().write(&turn, true, &|_, _| {}).unwrap();

        let from_the_start = restore().write(&turn, true, &|_, _| {});
        assert!(matches!(from_the_start, Err(BackupError::LostTurn)));
        let first_pass = Stage { epoch: turn.epoch, pass: 0 };
        let in_mid_pass = first_pass.run(&turn.space, |section| section.as_async().write_at(0, &[1]));
        assert!(matches!(in_mid_pass, Err(BackupError::LostTurn)));
        let mut byte = [0];
        turn.space.run_read_only(|section| block_on(section.as_async().read_at(0, &mut byte))).unwrap();
        assert_eq!(byte, [2]);
    }

    /// A root that was forced on may say that the restore is unfinished, long after programs have begun to write.
    #[test]
    fn a_restore_that_wrote_everything_is_not_written_again() {
        let mut cluster = Cluster::start(1, 2);
        let layout = cluster.layout().clone();
        let path = cluster.folder().join("backup");
        Writer::begin(File::create(&path).unwrap()).unwrap().end(&Contents::default()).unwrap();
        let restore = || Backup::check(&path, &|_, _| {}).unwrap().fit(&layout).unwrap();
        let first = Turn::take(cluster.cluster_file(), 0).unwrap();
        restore().write(&first, true, &|_, _| {}).unwrap();
        first.space.run(|section| section.as_async().write_at(0, &[7])).unwrap();
        let after = first.epoch;
        drop(first);
        cluster.wait_for("the first to leave", |status| status.computes.is_empty());

        let second = Turn::take(cluster.cluster_file(), after).unwrap();
        assert!(!restore().write(&second, true, &|_, _| {}).unwrap());
        let mut byte = [0];
        second.space.run_read_only(|section| block_on(section.as_async().read_at(0, &mut byte))).unwrap();
        assert_eq!(byte, [7]);
    }
}
