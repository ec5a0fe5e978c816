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
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Stage {
    epoch: Epoch,
    pass: u64,
}

/// The [`Stage::pass`] of a restore that has written everything.
const WRITTEN: u64 = u64::MAX;

impl Stage {
    fn read(section: &mut Section, at: u64) -> Result<Stage, Error> {
        let mut words = [[0; 8]; 2];
        block_on(section.as_async().read_at(at, words.as_flattened_mut()))?;
        let [epoch, pass] = words.map(u64::from_le_bytes);
        Ok(Stage { epoch, pass })
    }

    fn write(self, section: &mut Section, at: u64) -> Result<(), Error> {
        section.as_async().write_at(at, [self.epoch, self.pass].map(u64::to_le_bytes).as_flattened())
    }

    /// Runs a section that commits only while the restore is at this stage.
    fn run(
        self,
        space: &Space,
        mut body: impl FnMut(&mut Section) -> Result<(), Error>,
    ) -> Result<(), BackupError> {
        space.run(|section| match Stage::read(section, RESTORE_PAGE)? == self {
            true => Ok(body(section)?),
            false => Err(BackupError::LostTurn),
        })
    }
}

/// Where a restore notes that it has zeroed the space, and later that it has written everything: once in each slot, the first at
/// [`RESTORE_PAGE`]. `force` may take any slot back in time, but none keeps a write and loses the note that came before it.
fn notes(slots: u64) -> Vec<u64> {
    (0..slots).map(|nth| RESTORE_PAGE - nth * RUN_BYTES).collect()
}

/// Runs a section at each note, several at a time. Each has one home, so no other's loss can undo it.
fn at_each_note<T: Send>(
    space: &Space,
    slots: u64,
    body: impl Fn(&mut Section, u64) -> Result<T, Error> + Sync,
) -> Result<Vec<T>, Error> {
    let notes = notes(slots);
    let run = &|&at: &u64| space.run(|section| body(section, at));
    thread::scope(|scope| {
        let shares = notes.chunks(notes.len().div_ceil(WRITERS));
        let workers = Vec::from_iter(
            shares
                .map(|share| scope.spawn(move || Result::<Vec<T>, Error>::from_iter(share.iter().map(run)))),
        );
        let shares = Result::<Vec<_>, _>::from_iter(
            workers.into_iter().map(|it| it.join().expect("no worker panics")),
        )?;
        Ok(shares.into_iter().flatten().collect())
    })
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
    /// A forced root may have forgotten that a restore of an epoch below `doubted_below` opened the cluster. If the last one to zero
    /// the space is such a one and got to its end, programs may have written since, so this one writes nothing and returns false.
    pub fn write(
        self,
        turn: &Turn,
        doubted_below: Epoch,
        progress: Progress<'_>,
    ) -> Result<bool, BackupError> {
        let (space, slots) = (&turn.space, self.slots);
        let write = || {
            let last = at_each_note(space, slots, Stage::read)?.into_iter().max();
            let opener = last.filter(|it| it.pass == WRITTEN && it.epoch < doubted_below);
            // Otherwise it is all written again, since a home may have been forced on without some of it.
            if opener.is_none() {
                self.fill(space, Stage { epoch: turn.epoch, pass: 0 }, progress)?;
            }
            // The opener's note stays its own, or a third run would not doubt it.
            let receipt = opener.unwrap_or(Stage { epoch: turn.epoch, pass: WRITTEN });
            at_each_note(space, slots, |section, at| receipt.write(section, at))?;
            Ok(opener.is_none())
        };
        write().map_err(explain)
    }

    fn fill(self, space: &Space, mut stage: Stage, progress: Progress<'_>) -> Result<(), BackupError> {
        // An earlier restore may have read other bytes: its file may have been overwritten after it was checked.
        space.run(|section| {
            if Stage::read(section, RESTORE_PAGE)?.epoch == stage.epoch {
                return Err(BackupError::LostTurn);
            }
            section.as_async().zero_pages(0, OFFSET_LIMIT / PAGE)?;
            Ok(notes(self.slots).into_iter().try_for_each(|at| stage.write(section, at))?)
        })?;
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
                    stage.run(space, |section| next.write(section, RESTORE_PAGE))?;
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
        stage.run(space, |section| Stage { pass: WRITTEN, ..stage }.write(section, RESTORE_PAGE))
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
        restore().write(&turn, turn.epoch, &|_, _| {}).unwrap();

        let from_the_start = restore().write(&turn, turn.epoch, &|_, _| {});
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
        restore().write(&first, first.epoch, &|_, _| {}).unwrap();
        first.space.run(|section| section.as_async().write_at(0, &[7])).unwrap();
        let after = first.epoch;
        drop(first);
        cluster.wait_for("the first to leave", |status| status.computes.is_empty());

        let second = Turn::take(cluster.cluster_file(), after).unwrap();
        assert!(!restore().write(&second, second.epoch, &|_, _| {}).unwrap());
        let mut byte = [0];
        second.space.run_read_only(|section| block_on(section.as_async().read_at(0, &mut byte))).unwrap();
        assert_eq!(byte, [7]);

        // The second dies before it opens the cluster, under the same root.
        let after = second.epoch;
        drop(second);
        cluster.wait_for("the second to leave", |status| status.computes.is_empty());
        let third = Turn::take(cluster.cluster_file(), after).unwrap();
        assert!(!restore().write(&third, after, &|_, _| {}).unwrap());
    }

    /// The first run dies just before it opens the cluster, and the second just after its zeroes. Then the root is forced on,
    /// and so is one home, from a replica that missed the second run.
    #[test]
    fn a_receipt_from_before_a_later_runs_zeroes_opens_nothing() {
        for stale_home in 0..2 {
            let mut cluster = Cluster::start(1, 2);
            let layout = cluster.layout().clone();
            let (path, cut) = (cluster.folder().join("backup"), cluster.folder().join("cut"));
            let mut writer = Writer::begin(File::create(&path).unwrap()).unwrap();
            writer.pages(0, [(Extent::whole(0).into(), &[1; PAGE_BYTES][..])].into_iter()).unwrap();
            writer.end(&Contents::default()).unwrap();
            let restore = |path| Backup::check(path, &|_, _| {}).unwrap().fit(&layout).unwrap();
            let mut after = 0;
            let mut take_turn = || {
                cluster.wait_for("the last to leave", |status| status.computes.is_empty());
                let turn = Turn::take(cluster.cluster_file(), after).unwrap();
                after = turn.epoch;
                turn
            };
            let read = |turn: &Turn, at| {
                let mut bytes = [0; 16];
                turn.space.run(|section| block_on(section.as_async().read_at(at, &mut bytes))).unwrap();
                bytes
            };

            let first = take_turn();
            restore(&path).write(&first, 0, &|_, _| {}).unwrap();
            let notes = (0..=2 * u64::from(SLOTS_PER_HOME)).map(|nth| RESTORE_PAGE - nth * RUN_BYTES);
            let notes = notes.filter(|at| at / RUN_BYTES % 2 == stale_home);
            let stale = Vec::from_iter(notes.map(|at| (at, read(&first, at))));
            drop(first);

            let second = take_turn();
            std::fs::copy(&path, &cut).unwrap();
            let cut_short = restore(&cut);
            File::create(&cut).unwrap();
            cut_short.write(&second, 0, &|_, _| {}).unwrap_err();
            for (at, bytes) in stale {
                second.space.run(|section| section.as_async().write_at(at, &bytes)).unwrap();
            }
            drop(second);

            let third = take_turn();
            restore(&path).write(&third, third.epoch, &|_, _| {}).unwrap();
            assert_eq!(read(&third, 0), [1; 16], "home {stale_home} is stale");
        }
    }
}
