//! Checking a backup, and writing it into an empty cluster.
//!
//! Everything that can be refused is, before the first write. The writing starts from a zeroed space, so a restore that
//! was cut short is simply run again. [`holdfast_wire::view::restores`] says why no other can write meanwhile.

use std::cell::Cell;
use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use holdfast_wire::space::{Border, Lines, PAGE_BYTES, PageNo, RUN_BYTES};
use holdfast_wire::view::restores::Purpose;
use holdfast_wire::{Epoch, Layout};
use rustc_hash::FxHashMap;

use super::file::{self, Pages, Part};
use super::stage::Stage;
use super::{BackupError, Progress, Summary, copy, writers};
use crate::heap::books::Books;
use crate::heap::{Roots, Scribe, Sheets};
use crate::{Error, Options, Space};

const PAGE: u64 = PAGE_BYTES as u64;
const BOOK_PAGES_PER_SECTION: usize = 256;
/// The new books are written whenever they have grown by this many pages.
const BOOK_PAGES_AT_ONCE: usize = 8 * BOOK_PAGES_PER_SECTION;
const CHANGED: BackupError = BackupError::Damaged("it changed while it was read");

/// A file that has been read to its end, and found whole.
pub struct Backup {
    file: File,
    roots: Roots,
    summary: Summary,
    /// The end of the last page, or of the last block's run.
    data_end: u64,
    /// Some block lies across the low border.
    crosses_seam: bool,
    /// The pages that some pass has as all zero, each with the last such pass. Up to that one they are not written: zeroes would take
    /// room, and so would what the program had freed before the backup ended.
    zeroed_in: FxHashMap<PageNo, u32>,
}

/// A backup, that has been found to fit one cluster.
pub struct Restore {
    backup: Backup,
    books: Books,
}

impl Backup {
    /// Reads the whole file and verifies it. It needs no cluster.
    pub fn check(path: &Path, progress: Progress<'_>) -> Result<Backup, BackupError> {
        Backup::read(File::open(path)?, progress)
    }

    pub(super) fn read(file: File, progress: Progress<'_>) -> Result<Backup, BackupError> {
        let file_bytes = file.metadata()?.len();
        let mut done = 0;
        let mut data_end = 0;
        let mut crosses_seam = false;
        let mut zeroed_in = FxHashMap::default();
        let (roots, summary) = file::read(BufReader::new(&file), |part| {
            let pages = match part {
                Part::Pages(pages) => pages,
                Part::Blocks(blocks) => {
                    crosses_seam |= blocks.iter().any(|(block, _)| Border::Low.cuts(block));
                    data_end = data_end
                        .max(blocks.last().map_or(0, |(block, _)| block.end.next_multiple_of(RUN_BYTES)));
                    return Ok(());
                }
            };
            for (lines, bytes) in pages.iter() {
                done += bytes.len() as u64;
                data_end = data_end.max((lines.page + 1) * PAGE);
                if *bytes == [0; PAGE_BYTES] {
                    zeroed_in.insert(lines.page, pages.pass);
                }
            }
            progress(done, file_bytes);
            Ok(())
        })?;
        Ok(Backup { file, roots, summary, data_end, crosses_seam, zeroed_in })
    }

    /// What the check found in the file.
    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// The smallest space that it fits. The heap uses only whole runs.
    pub fn space_bytes(&self) -> u64 {
        self.data_end
    }

    /// Prepares a restore into a cluster of this layout, or says why it would not fit. It writes nothing.
    pub fn fit(self, layout: &Layout) -> Result<Restore, BackupError> {
        self.fit_grown(layout, layout.space_bytes)
    }

    /// The same, for one whose space has grown to this size.
    pub fn fit_grown(mut self, layout: &Layout, space_bytes: u64) -> Result<Restore, BackupError> {
        if self.crosses_seam && layout.border() == Border::Low && self.space_bytes() <= space_bytes {
            return Err(BackupError::AcrossSeam);
        } else if self.space_bytes() > space_bytes {
            return Err(BackupError::TooLarge(self.space_bytes()));
        }
        self.file.rewind().map_err(|_| BackupError::NotSeekable)?;
        let books = Books::of(layout).grown_to(space_bytes);
        // The roots must fit too. Their pages are too many to keep.
        Scribe::root_pages(books, &self.roots).try_for_each(|pages| pages.map(drop))?;
        Ok(Restore { backup: self, books })
    }
}

/// A restore's one epoch. While it lasts, nobody else is attached.
pub struct Turn {
    pub(super) space: Space,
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
        let copied = copy(&self.space, &|_, _| {}, None, |_, changes| {
            is_empty.set(changes.iter().all(|it| it.bytes.iter().all(|&byte| byte == 0)));
            is_empty.get()
        });
        copied.map_err(explain)?;
        Ok(is_empty.get())
    }
}

pub(super) fn explain(error: BackupError) -> BackupError {
    match error {
        BackupError::Cluster(Error::Fenced) => BackupError::LostTurn,
        other => other,
    }
}

impl Restore {
    /// Replaces all that the space holds. The caller first marks the cluster as being restored, as `holdfast restore` does.
    pub fn write(self, turn: &Turn, progress: Progress<'_>) -> Result<(), BackupError> {
        let filled =
            Stage::begin(&turn.space, turn.epoch).and_then(|stage| self.fill(&turn.space, stage, progress));
        filled.map_err(explain)
    }

    /// Writes the file over what the space holds, and ends the last stage.
    pub(super) fn fill(
        self,
        space: &Space,
        mut stage: Stage,
        progress: Progress<'_>,
    ) -> Result<(), BackupError> {
        let Restore { backup, books } = self;
        let mut scribe = Scribe::new(books);
        let done = AtomicU64::new(0);
        let all = backup.summary.data_bytes + backup.summary.changed_bytes;
        let is_wanted =
            |pass: u32, lines: Lines| backup.zeroed_in.get(&lines.page).is_none_or(|&last| pass > last);
        let border = space.0.layout.border();
        let put = |(stage, pages): (Stage, Pages)| {
            let are_books = pages.pass > backup.summary.later_passes;
            let offset_of = |at| if are_books { at } else { border.offset_at(at) };
            stage.run_repeatedly(space, |section| {
                pages.iter().filter(|it| is_wanted(pages.pass, it.0)).try_for_each(|(lines, mut rest)| {
                    lines.extents().try_for_each(|extent| {
                        let bytes =
                            rest.split_off(..usize::from(extent.len)).expect("each line has its bytes");
                        section.as_async().write_at(offset_of(extent.offset()), bytes)
                    })
                })
            })?;
            let bytes = pages.iter().map(|(_, bytes)| bytes.len() as u64).sum();
            progress(all.min(done.fetch_add(bytes, Relaxed) + bytes), all);
            Ok(())
        };
        writers::run(writers::WRITERS, space.timeout(), &space.0.layout.timing, put, |writers| {
            let mut send = |mut pages: Pages| {
                let next = Stage { pass: pages.pass.into(), ..stage };
                if next != stage {
                    // A later pass overwrites an earlier one, so it must not overtake it.
                    writers.finish()?;
                    stage.run(space, |section| next.write(section))?;
                    stage = next;
                }
                while let Some(some) = pages.take(writers.job_bytes()) {
                    let bytes =
                        some.iter().filter(|it| is_wanted(some.pass, it.0)).map(|it| it.1.len()).sum();
                    writers.send((stage, some), bytes)?;
                }
                Ok(())
            };
            let sections_of = |books: Sheets| {
                let pages = Vec::from_iter(books);
                let sections = pages.chunks(BOOK_PAGES_PER_SECTION);
                Vec::from_iter(sections.map(|pages| Pages::whole(backup.summary.later_passes + 1, pages)))
            };
            let mut open_pages = 0;
            let (_, summary) = file::read(BufReader::new(&backup.file), |part| match part {
                Part::Pages(pages) => send(pages),
                Part::Blocks(blocks) => blocks.into_iter().try_for_each(|(block, era)| {
                    if block.end > backup.data_end {
                        return Err(CHANGED);
                    }
                    let start = border.offset_at(block.start);
                    scribe.enter(start..start + (block.end - block.start), era)?;
                    if scribe.page_count() >= open_pages + BOOK_PAGES_AT_ONCE {
                        sections_of(scribe.finished_pages()).into_iter().try_for_each(&mut send)?;
                        open_pages = scribe.page_count();
                    }
                    Ok(())
                }),
            })?;
            if summary.checksum != backup.summary.checksum {
                return Err(CHANGED);
            }
            let mut held = scribe.last_pages()?;
            for pages in Scribe::root_pages(books, &backup.roots) {
                held.extend(pages?);
                if held.len() >= BOOK_PAGES_AT_ONCE {
                    sections_of(std::mem::take(&mut held)).into_iter().try_for_each(&mut send)?;
                }
            }
            sections_of(held).into_iter().try_for_each(send)
        })?;
        stage.end(space)
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use holdfast_testbed::Cluster;
    use holdfast_wire::space::Extent;

    use super::*;
    use crate::backup::file::Writer;
    use crate::backup::stage::RUNS_PER_SECTION;
    use crate::block_on;
    use crate::heap::books::Era;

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
        writer.end(&Roots::new()).unwrap();
        let restore = || Backup::check(&path, &|_, _| {}).unwrap().fit(cluster.layout()).unwrap();
        let turn = Turn::take(cluster.cluster_file(), 0).unwrap();
        restore().write(&turn, &|_, _| {}).unwrap();

        let from_the_start = restore().write(&turn, &|_, _| {});
        assert!(matches!(from_the_start, Err(BackupError::LostTurn)));
        let first_pass = Stage { epoch: turn.epoch, pass: 0 };
        let in_mid_pass = first_pass.run(&turn.space, |section| section.as_async().write_at(0, &[1]));
        assert!(matches!(in_mid_pass, Err(BackupError::LostTurn)));
        let mut byte = [0];
        turn.space.run_read_only(|section| block_on(section.as_async().read_at(0, &mut byte))).unwrap();
        assert_eq!(byte, [2]);
    }

    /// The report of progress stands for a narrow link: it takes a quarter of the timeout for each MiB.
    #[test]
    fn a_narrow_link_never_gets_a_whole_mebibyte_at_once() {
        let cluster = Cluster::start(1, 2);
        let path = cluster.folder().join("backup");
        let mut writer = Writer::begin(File::create(&path).unwrap()).unwrap();
        let pages = (0..3 * 256).map(|page| (Extent::whole(page).into(), &[1; PAGE_BYTES][..]));
        writer.pages(0, pages).unwrap();
        writer.end(&Roots::new()).unwrap();
        let restore = Backup::check(&path, &|_, _| {}).unwrap().fit(cluster.layout()).unwrap();
        let turn = Turn::take(cluster.cluster_file(), 0).unwrap();
        let (reported, under_way, most) = (AtomicU64::new(0), AtomicU64::new(0), AtomicU64::new(0));
        let link = std::sync::Mutex::new(());
        let crawl = |done: u64, _| {
            let bytes = done.saturating_sub(reported.fetch_max(done, Relaxed));
            most.fetch_max(under_way.fetch_add(bytes, Relaxed) + bytes, Relaxed);
            let _turn = link.lock();
            thread::sleep((turn.space.timeout() / 4).mul_f64(bytes as f64 / f64::from(1 << 20)));
            under_way.fetch_sub(bytes, Relaxed);
        };
        restore.write(&turn, &crawl).unwrap();
        assert!(most.into_inner() < 1 << 20);
    }

    #[test]
    fn a_section_that_has_timed_out_is_run_again_but_not_for_ever() {
        let cluster = Cluster::start(1, 2);
        let turn = Turn::take(cluster.cluster_file(), 0).unwrap();
        let stage = Stage { epoch: turn.epoch, pass: 0 };
        turn.space.run(|section| stage.write(section)).unwrap();
        let mut failures = vec![Error::Unknown; RUNS_PER_SECTION - 1];
        stage.run_repeatedly(&turn.space, |_| failures.pop().map_or(Ok(()), Err)).unwrap();
        let hopeless = stage.run_repeatedly(&turn.space, |_| Err(Error::Unknown));
        assert!(matches!(hopeless, Err(BackupError::Cluster(Error::Unknown))));
    }

    #[test]
    fn sections_that_have_timed_out_together_are_run_again_in_turn() {
        let cluster = Cluster::start(1, 2);
        let turn = Turn::take(cluster.cluster_file(), 0).unwrap();
        let stage = Stage { epoch: turn.epoch, pass: 0 };
        turn.space.run(|section| stage.write(section)).unwrap();
        let under_way = AtomicU64::new(0);
        let write = || {
            let mut failure = Some(Error::Unknown);
            let outcome = stage.run_repeatedly(&turn.space, |_| {
                failure.take().map_or(Ok(()), Err)?;
                assert_eq!(under_way.fetch_add(1, Relaxed), 0);
                thread::sleep(std::time::Duration::from_millis(100));
                under_way.fetch_sub(1, Relaxed);
                Ok(())
            });
            outcome.unwrap()
        };
        thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(write)));
    }

    /// Each pass frees the pages that the last had, and fills others. The first of all is used again in the end, in part.
    #[test]
    fn pages_that_were_freed_during_the_backup_take_no_room() {
        const PAGES: u64 = 256;
        let mut cluster = Cluster::start(1, 2);
        let path = cluster.folder().join("backup");
        let mut writer = Writer::begin(File::create(&path).unwrap()).unwrap();
        for pass in 0..4 {
            let first = u64::from(pass) * PAGES;
            let content = |page| if page < first { &[0; PAGE_BYTES][..] } else { &[1; PAGE_BYTES] };
            let pages = first.saturating_sub(PAGES)..first + PAGES;
            writer.pages(pass, pages.map(|page| (Extent::whole(page).into(), content(page)))).unwrap();
        }
        writer.pages(4, [(Lines { page: 0, mask: 2 }, &[2; 64][..])].into_iter()).unwrap();
        writer.end(&Roots::new()).unwrap();
        let restore = Backup::check(&path, &|_, _| {}).unwrap().fit(cluster.layout()).unwrap();
        let turn = Turn::take(cluster.cluster_file(), 0).unwrap();
        restore.write(&turn, &|_, _| {}).unwrap();

        let mut expected = vec![0; (4 * PAGES * PAGE) as usize];
        expected[64..128].fill(2);
        expected[(3 * PAGES * PAGE) as usize..].fill(1);
        let mut bytes = vec![9; expected.len()];
        turn.space.run_read_only(|section| block_on(section.as_async().read_at(0, &mut bytes))).unwrap();
        assert!(bytes == expected);
        // With the first page, and the note of the stage.
        cluster.wait_for("only the live pages", |status| status.used_bytes == (PAGES + 2) * PAGE);
    }

    /// An earlier release wrote such files after `force`, and called them whole.
    #[test]
    fn blocks_that_overlap_are_restored_as_one() {
        let cluster = Cluster::start(1, 2);
        let path = cluster.folder().join("backup");
        let run = RUN_BYTES;
        let blocks = vec![0..3 * run, 2 * run..10 * run, 3 * run..3 * run + 16, 10 * run..10 * run + 16];
        let mut writer = Writer::begin(File::create(&path).unwrap()).unwrap();
        writer.blocks(&Vec::from_iter(blocks.into_iter().map(|block| (block, Era::Old)))).unwrap();
        writer.end(&Roots::new()).unwrap();
        let backup = Backup::check(&path, &|_, _| {}).unwrap();
        let is_salvaged = backup.summary().is_salvaged;
        let turn = Turn::take(cluster.cluster_file(), 0).unwrap();
        backup.fit(cluster.layout()).unwrap().write(&turn, &|_, _| {}).unwrap();
        let blocks = turn.space.run_read_only(|section| section.allocations()).unwrap();
        assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.len)), [10 * run, 16]);
        assert!(is_salvaged);
    }
}
