//! Where each page lies in the home's checkpoint, and which of its lines have changed since.
//!
//! A page's *image* is the copy that a checkpoint has of it. A page can have two: the base's, and that of the *fold*, which is the
//! checkpoint that is being written. Each is tagged with its checkpoint's generation, so a fold becomes the base without a visit to any page.
//!
//! This is a table of its own, so that a store with ample memory has none of it.

use std::cell::Cell;

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::FileId;
use holdfast_wire::space::{LineMask, PAGES_PER_RUN, PageNo};

use super::patches::Patches;
use crate::page_map::PageMap;
use crate::pager::{Location, Residency, image_sum};

const _: () = assert!(size_of::<Run>() as u64 <= Residency::RUN_BYTES, "the node counts on that");

const OFFSET_BYTES: usize = 6;

type Run = [Shelf; PAGES_PER_RUN as usize];

/// Packed, so that a shelf fills one cache line.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
struct Image {
    offset: [u8; OFFSET_BYTES],
    /// The lines that have changed since.
    dirty: LineMask,
    sum: u64,
    /// 0: there is no image.
    generation: u32,
}

impl Image {
    fn new(checkpoint: Checkpoint, offset: u64, sum: u64) -> Image {
        let [offset @ .., 0, 0] = offset.to_le_bytes() else { panic!("no checkpoint takes 256 TiB") };
        Image { offset, dirty: 0, sum, generation: checkpoint.generation }
    }

    fn offset(&self) -> u64 {
        let mut bytes = [0; 8];
        bytes[..OFFSET_BYTES].copy_from_slice(&self.offset);
        u64::from_le_bytes(bytes)
    }
}

/// What is known of one page.
#[derive(Debug, Default)]
pub struct Shelf {
    images: [Image; 2],
    /// A warm page has them only while they are [sparse](Patches::is_sparse). It then needs none of its lines in memory.
    pub patches: Option<Box<Patches>>,
    pub is_cold: bool,
    /// It is cold, and is to be warm once its image has been read.
    pub want: Cell<Want>,
    /// It is in the queue for eviction.
    pub is_queued: bool,
    /// It has been written since it joined that queue.
    pub is_busy: bool,
}

/// Who has asked for a cold page. The later in this list, the longer it stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    #[default]
    Nobody,
    /// A stream, or a chore.
    Walk,
    Reader,
}

impl Shelf {
    fn image(&self, checkpoint: Option<Checkpoint>) -> Option<&Image> {
        let generation = checkpoint?.generation;
        self.images.iter().find(|image| image.generation == generation)
    }

    /// Notes a change to these lines.
    pub fn soil(&mut self, lines: LineMask) {
        let images = if planted(Bug::FoldForgetsLaterWrites) { 1 } else { 2 };
        self.images.iter_mut().take(images).for_each(|image| image.dirty |= lines);
        self.is_busy = true;
    }

    fn is_unused(&self) -> bool {
        !self.is_queued && self.images.iter().all(|image| image.generation == 0)
    }
}

#[derive(Clone, Copy, Debug)]
struct Checkpoint {
    file: FileId,
    generation: u32,
}

/// Sums over the shelves.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sums {
    pub cold_pages: u64,
    pub patch_bytes: u64,
    /// The lines of warm pages that the base has as they are.
    pub cached_lines: u64,
    /// The same for the fold.
    folded_lines: u64,
}

impl Sums {
    fn replace(&mut self, before: Sums, after: Sums) {
        self.cold_pages = self.cold_pages + after.cold_pages - before.cold_pages;
        self.patch_bytes = self.patch_bytes + after.patch_bytes - before.patch_bytes;
        self.cached_lines = self.cached_lines + after.cached_lines - before.cached_lines;
        self.folded_lines = self.folded_lines + after.folded_lines - before.folded_lines;
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Checkpoints {
    base: Option<Checkpoint>,
    fold: Option<Checkpoint>,
}

impl Checkpoints {
    fn weigh(self, shelf: &Shelf) -> Sums {
        let clean_lines = |checkpoint| {
            let pinned_lines = |image: &Image| if shelf.patches.is_some() { 0 } else { image.dirty };
            let image = shelf.image(checkpoint).filter(|_| !shelf.is_cold);
            image.map_or(0, |it| pinned_lines(it).count_zeros().into())
        };
        Sums {
            cold_pages: shelf.is_cold.into(),
            patch_bytes: shelf.patches.as_ref().map_or(0, |it| it.size_bytes() as u64),
            cached_lines: clean_lines(self.base),
            folded_lines: clean_lines(self.fold),
        }
    }
}

#[derive(Debug, Default)]
pub struct Images {
    runs: PageMap<Box<Run>>,
    checkpoints: Checkpoints,
    generations: u32,
    sums: Sums,
}

impl Images {
    #[inline]
    pub fn sums(&self) -> Sums {
        self.sums
    }

    /// Starts to fetch what leads to the page's shelf.
    #[inline]
    pub fn warm_run(&self, page: PageNo) {
        self.runs.warm(page / PAGES_PER_RUN);
    }

    pub fn base(&self) -> Option<FileId> {
        self.checkpoints.base.map(|base| base.file)
    }

    pub fn shelf(&self, page: PageNo) -> Option<&Shelf> {
        Some(&self.runs.get(page / PAGES_PER_RUN)?[(page % PAGES_PER_RUN) as usize])
    }

    /// Of the page's image in the base, with the lines that have changed since.
    pub fn locate(&self, page: PageNo) -> Option<(Location, LineMask)> {
        let image = self.shelf(page)?.image(self.checkpoints.base)?;
        let location = Location { file: self.checkpoints.base?.file, offset: image.offset(), sum: image.sum };
        Some((location, image.dirty))
    }

    /// Does nothing if no page of its run has an image.
    pub fn change<T>(&mut self, page: PageNo, change: impl FnOnce(&mut Shelf) -> T) -> Option<T> {
        let run = self.runs.get_mut(page / PAGES_PER_RUN)?;
        let shelf = &mut run[(page % PAGES_PER_RUN) as usize];
        let before = self.checkpoints.weigh(shelf);
        let result = change(shelf);
        self.sums.replace(before, self.checkpoints.weigh(shelf));
        if shelf.is_unused() && run.iter().all(Shelf::is_unused) {
            self.runs.remove(page / PAGES_PER_RUN);
        }
        Some(result)
    }

    /// The page holds no bytes any more.
    pub fn forget(&mut self, page: PageNo) {
        self.change(page, |shelf| *shelf = Shelf { is_queued: shelf.is_queued, ..Shelf::default() });
    }

    fn checkpoint_in(&mut self, file: FileId) -> Checkpoint {
        self.generations += 1;
        Checkpoint { file, generation: self.generations }
    }

    /// Any earlier fold has been given up.
    pub fn begin_fold(&mut self, file: FileId) {
        self.checkpoints.fold = Some(self.checkpoint_in(file));
        self.sums.folded_lines = 0;
    }

    /// The fold has the page as it is now.
    pub fn note_folded(&mut self, page: PageNo, offset: u64, bytes: &[u8]) {
        let Checkpoints { base, fold: Some(fold) } = self.checkpoints else { return };
        self.note_image(page, Image::new(fold, offset, image_sum(fold.file, bytes)), base);
    }

    /// The base, which is being loaded, has the warm page as it is now.
    pub fn note_loaded(&mut self, page: PageNo, Location { file, offset, sum }: Location) {
        let base = self.checkpoints.base.unwrap_or_else(|| self.checkpoint_in(file));
        assert_eq!(base.file, file, "a store is loaded from one checkpoint");
        self.checkpoints.base = Some(base);
        self.note_image(page, Image::new(base, offset, sum), None);
    }

    fn note_image(&mut self, page: PageNo, image: Image, kept: Option<Checkpoint>) {
        self.runs.entry_or(page / PAGES_PER_RUN, Box::default);
        self.change(page, |shelf| {
            let is_first_kept = kept.is_some_and(|kept| kept.generation == shelf.images[0].generation);
            shelf.images[usize::from(is_first_kept)] = image;
        });
    }

    /// The checkpoint in this file is the base from now on. Returns false if it is not the fold, so that no page has an image in it.
    pub fn rebase(&mut self, file: FileId) -> bool {
        let fold = self.checkpoints.fold.take().filter(|fold| fold.file == file);
        self.checkpoints.base = fold;
        self.sums.cached_lines = if fold.is_some() { self.sums.folded_lines } else { 0 };
        self.sums.folded_lines = 0;
        fold.is_some()
    }

    /// Frees a run with each step.
    pub fn dismantle(self) -> impl Iterator<Item = ()> + Send {
        self.runs.into_values().map(drop)
    }
}
