//! Pages that leave memory, and come back.
//!
//! A *cold* page is its [image](super::images) in the home's base, and the [patches](super::patches) since. So evicting a page
//! writes nothing, and writing to a cold page reads nothing. Whatever needs the bytes asks for the page, and finds it warm later.
//! A [stream](super::streams) lays the patches over the image by itself, which is how they get into the next base.

use std::collections::VecDeque;

use holdfast_planted::{Bug, planted};
use holdfast_wire::disk::{DiskEvent, DiskOp, FileId};
use holdfast_wire::space::{Extent, LINE_BYTES, LineMask, PAGE_BYTES, PageNo, Place, page_at};
use holdfast_wire::time::Time;

use super::content::Content;
use super::images::{Images, Want};
use super::patch::Patch;
use super::patches::Patches;
use super::record::{Body, NO_UNDO};
use super::{Pages, Record};
use crate::pager::{Arrival, Location, Port, Residency, image_sum};

/// With more patches a page is busy. Warm, it takes little more, and is quicker to write.
const MOST_PATCH_BYTES: usize = PAGE_BYTES / 4 * 3;
/// A read of several pages needs them all at one moment, so a page that has come in stays for this many ticks.
const SPARED_TICKS: u32 = 4;
const LINES_PER_PAGE: u64 = (PAGE_BYTES / LINE_BYTES) as u64;
const MOST_READ_FAILURES: u8 = 4;

/// What a store has while its pages may be cold.
#[derive(Debug, Default)]
pub(super) struct Tier {
    pub images: Images,
    /// The warm pages that have an image, in the order in which they go. Each stays until the tick beside it.
    queue: VecDeque<(PageNo, u32)>,
    /// How far the pages have been visited since the last fold.
    review: Option<Place>,
    /// How far they have been read back in, since memory came free.
    warmed: Place,
}

impl Tier {
    fn enqueue(&mut self, page: PageNo, until_tick: u32) {
        let was_queued = self.images.change(page, |shelf| {
            shelf.is_busy = shelf.is_queued;
            std::mem::replace(&mut shelf.is_queued, true)
        });
        if was_queued == Some(false) {
            self.queue.push_back((page, until_tick));
        }
    }

    /// The page has been written in memory. With no bytes, it was zeroed.
    pub fn note_write(&mut self, page: PageNo, start: u16, bytes: &[u8], port: &Port) {
        if bytes.len().is_multiple_of(PAGE_BYTES)
            && self.images.shelf(page).is_some_and(|shelf| shelf.is_cold)
        {
            port.forget_unreadable(page);
        }
        if bytes.is_empty() {
            return self.images.forget(page);
        }
        self.images.change(page, |shelf| {
            let patch = Patch::Write { start, bytes };
            shelf.soil(patch.lines());
            if let Some(mut patches) = shelf.patches.take().filter(|_| bytes.len() < PAGE_BYTES) {
                patches.push(patch, Time::ZERO);
                // They get the page's time when it is evicted.
                patches.settle(Time::ZERO);
                shelf.patches = patches.is_sparse().then_some(patches);
            }
            shelf.is_cold = false;
            shelf.want.take();
        });
    }
}

/// A cold page as it was at some moment.
#[derive(Debug)]
pub struct Capture {
    location: Location,
    patches: Option<Box<Patches>>,
}

impl Capture {
    pub fn awaits(&self, arrival: &Arrival) -> bool {
        self.location == arrival.location
    }

    /// None if the read has failed.
    pub fn resolve(&self, arrival: &Arrival) -> Option<[u8; PAGE_BYTES]> {
        let mut page = arrival.image()?;
        if let Some(patches) = &self.patches {
            patches.overlay(&mut page);
        }
        Some(page)
    }
}

impl Arrival {
    pub(super) fn image(&self) -> Option<[u8; PAGE_BYTES]> {
        let Location { file, sum, .. } = self.location;
        let is_intact = |bytes: &&[u8]| image_sum(file, bytes) == sum || planted(Bug::PageReadUnchecked);
        self.bytes.as_deref().filter(is_intact)?.try_into().ok()
    }
}

/// Asking for pages.
impl Pages {
    #[inline]
    pub fn has_cold(&self) -> bool {
        self.tier.as_ref().is_some_and(|tier| tier.images.sums().cold_pages > 0)
    }

    /// Has the page read in, unless that is under way. Returns false if it is not cold.
    #[cold]
    pub fn ask_for(&self, page: PageNo, want: Want) -> bool {
        let Some(tier) = &self.tier else { return false };
        let Some(shelf) = tier.images.shelf(page).filter(|shelf| shelf.is_cold) else { return false };
        let before = shelf.want.replace(shelf.want.get().max(want));
        if before == Want::Nobody {
            self.port.read(page, self.location_of(page));
        }
        if before < want && want == Want::Reader {
            self.port.count_fault();
        }
        true
    }

    /// The cold page is to be made warm from an image that has come already.
    pub(super) fn want(&self, page: PageNo) {
        if let Some(shelf) =
            self.tier.as_ref().and_then(|tier| tier.images.shelf(page)).filter(|it| it.is_cold)
        {
            shelf.want.set(shelf.want.get().max(Want::Walk));
        }
    }

    /// The cold page's bytes, if this is its image, and a fold could leave its patches as they are.
    pub(super) fn resolve_for_stream(&self, arrival: &Arrival) -> Option<[u8; PAGE_BYTES]> {
        let images = &self.tier.as_ref()?.images;
        let patches = images.shelf(arrival.page)?.patches.as_deref();
        let is_current =
            images.locate(arrival.page)?.0 == arrival.location || planted(Bug::ReadOfFormerBaseTaken);
        let can_stay = patches.is_none_or(Patches::can_be_repeated) || planted(Bug::FoldRepeatsPatches);
        let mut page = arrival.image().filter(|_| is_current && can_stay)?;
        patches.inspect(|patches| patches.overlay(&mut page));
        Some(page)
    }

    pub(super) fn is_asked_for(&self, cold_page: PageNo) -> bool {
        let shelf = self.tier.as_ref().and_then(|tier| tier.images.shelf(cold_page));
        shelf.is_some_and(|shelf| shelf.want.get() != Want::Nobody)
    }

    pub(super) fn location_of(&self, cold_page: PageNo) -> Location {
        let image = self.tier.as_ref().and_then(|tier| tier.images.locate(cold_page));
        image.expect("a cold page has an image").0
    }

    /// Asks for the cold ones among so many of the pages from this place on.
    pub fn ask_ahead(&self, from: Place, count: usize) {
        let held = std::iter::successors(self.table.held.next(from), |place| self.table.held.next(place + 1));
        held.take(count).for_each(|place| _ = self.ask_for(page_at(place), Want::Walk));
    }

    /// Has a cold page's image read, and leaves the page cold.
    pub fn capture(&self, page: PageNo) -> Capture {
        let capture = self.capture_quietly(page);
        self.port.read(page, capture.location);
        capture
    }

    /// For tests: a cold page's bytes, by a `read` that answers at once.
    pub fn peek(&self, page: PageNo, read: &dyn Fn(DiskOp) -> DiskEvent) -> Option<[u8; PAGE_BYTES]> {
        let capture = self.capture_quietly(page);
        let Location { file, offset, .. } = capture.location;
        let op = DiskOp::ReadPages { ticket: 0, file, offset, bytes: PAGE_BYTES };
        let DiskEvent::PagesRead { bytes, .. } = read(op) else { return None };
        capture.resolve(&Arrival { page, location: capture.location, bytes, failures: 0 })
    }

    fn capture_quietly(&self, page: PageNo) -> Capture {
        let location = self.location_of(page);
        let patches = self.tier.as_ref().and_then(|tier| tier.images.shelf(page)?.patches.clone());
        Capture { location, patches }
    }

    /// Makes the page warm, if it is wanted and this is its image. The caller must then [redo](Pages::redo) the timed patches.
    pub fn take_in(&mut self, arrival: &Arrival) -> Option<Box<Patches>> {
        let page = arrival.page;
        let tier = self.tier.as_mut()?;
        let want = tier.images.shelf(page).filter(|shelf| shelf.is_cold)?.want.get();
        let (location, _) = tier.images.locate(page)?;
        if want == Want::Nobody {
            return None;
        }
        // The patches go with another base by now, and the file that was read may have been used again.
        if location != arrival.location && !planted(Bug::ReadOfFormerBaseTaken) {
            self.port.read(page, location);
            return None;
        }
        let Some(mut bytes) = arrival.image() else {
            let failures = arrival.failures + 1;
            match failures < MOST_READ_FAILURES {
                true => self.port.read_after(failures, page, location),
                false => self.port.report_unreadable(page),
            }
            return None;
        };
        self.port.forget_unreadable(page);
        let patches = tier.images.change(page, |shelf| {
            shelf.is_cold = false;
            shelf.patches.take()
        })?;
        tier.enqueue(page, if want == Want::Reader { self.port.ticks() + SPARED_TICKS } else { 0 });
        if let Some(ration) = &self.ration {
            ration.note_read_in();
        }
        if let Some(patches) = &patches {
            patches.overlay_settled(&mut bytes);
        }
        self.table.change(page, Time::ZERO, |record| {
            // The timed patches bring it back to its own time, and each dates only its own lines.
            record.written_at = patches.as_ref().map_or(record.written_at, |patches| patches.settled_at());
            record.body = Body::Warm(Content::of(&bytes, record.written_at));
        });
        patches
    }

    /// Redoes a [`Patch::Date`].
    pub fn date(&mut self, page: PageNo, lines: LineMask, time: Time) {
        self.table.change(page, Time::ZERO, |record| record.date(lines, time));
    }

    /// [`Record::changed_at`], for a cold page.
    #[cold]
    pub fn cold_changed_at(&self, page: PageNo, lines: LineMask) -> Time {
        let patches = self.tier.as_ref().and_then(|tier| tier.images.shelf(page)?.patches.as_ref());
        patches.and_then(|patches| patches.changed_at(lines)).unwrap_or(self.stored(page).written_at)
    }

    /// Call once a page has been taken in and redone.
    pub fn keep_if_sparse(&mut self, page: PageNo, patches: &Patches) {
        if patches.is_sparse() && self.port.most_cached_lines() < u64::MAX {
            let bytes = self.stored(page).read(Extent::whole(page));
            let flat = Box::new(patches.flatten(bytes.try_into().expect("it is one page")));
            self.tier.as_mut().expect("it was cold").images.change(page, |shelf| shelf.patches = Some(flat));
        }
    }

    /// Makes a change that streams and images know of already. See [`Pages::write_after`].
    pub fn redo(&mut self, extent: Extent, bytes: &[u8], time: Time, record: impl FnOnce(&Record) -> u64) {
        self.table.change(extent.page, Time::ZERO, |page| {
            let undo = record(page);
            page.write(extent.start.into(), bytes, time, undo);
        });
    }
}

/// Writing to cold pages.
impl Pages {
    /// Nobody needs the past of the cold page's changes so far.
    pub fn settle(&mut self, page: PageNo) {
        let written_at = self.stored(page).written_at;
        if let Some(tier) = &mut self.tier {
            tier.images
                .change(page, |shelf| shelf.patches.as_mut().map(|patches| patches.settle(written_at)));
        }
    }

    /// Changes a cold page. If the patch zeroes it, another must follow at once.
    pub fn patch(&mut self, page: PageNo, patch: Patch<'_>, time: Time, keeps_past: bool) {
        self.latest = self.latest.max(time);
        if self.ration.as_ref().is_some_and(|ration| ration.is_exceeded()) {
            return;
        }
        let before = self.stored(page).written_at;
        self.table.change(page, Time::ZERO, |record| {
            record.written_at = before.max(time);
            if !keeps_past {
                record.last_undo = NO_UNDO;
            }
        });
        let tier = self.tier.as_mut().expect("the page is cold");
        let patch_bytes = tier.images.change(page, |shelf| {
            shelf.soil(patch.lines());
            let patches = shelf.patches.get_or_insert_with(|| Box::new(Patches::new(before)));
            patches.push(patch, time);
            if !keeps_past {
                patches.settle(before.max(time));
            }
            patches.size_bytes()
        });
        // With no cache, as in a start, it would go again at once.
        let has_cache = self.port.most_cached_lines() > 0;
        if patch_bytes > Some(if has_cache { MOST_PATCH_BYTES } else { MOST_PATCH_BYTES + 2 * PAGE_BYTES }) {
            self.ask_for(page, Want::Walk);
        }
        let place = self.table.place_of(page);
        for stream in self.streams.iter_mut().filter(|stream| stream.collects(place)) {
            patch.each_piece(page, time, |piece| stream.note(place, piece));
        }
    }
}

/// Checkpoints.
impl Pages {
    fn tier_if_on(&mut self) -> Option<&mut Tier> {
        if self.port.is_on() { Some(self.tier.get_or_insert_default()) } else { self.tier.as_deref_mut() }
    }

    /// Returns whether the checkpoint's stream is to note where it puts each page.
    pub(super) fn begin_fold(&mut self, file: FileId) -> bool {
        let is_fold = self.tier_if_on().map(|tier| tier.images.begin_fold(file)).is_some();
        self.report();
        is_fold
    }

    /// The page has just been loaded whole from this place of the base.
    pub fn note_loaded(&mut self, page: PageNo, file: FileId, offset: u64) {
        if (self.tier.is_some() || self.port.is_on())
            && let Body::Warm(content) = &self.stored(page).body
        {
            let location =
                Location { file, offset, sum: image_sum(file, content.with_checksum(0..PAGE_BYTES).0) };
            let tier = self.tier.get_or_insert_default();
            tier.images.note_loaded(page, location);
            tier.enqueue(page, 0);
        }
    }

    /// The checkpoint in this file is durable, and any earlier one may go.
    pub fn rebase(&mut self, file: FileId) {
        let has_cold = self.has_cold();
        if let Some(tier) = &mut self.tier {
            let is_fold = tier.images.rebase(file);
            assert!(is_fold || !has_cold, "each checkpoint of a store with cold pages is a fold");
            tier.review = Some(0);
        }
    }
}

/// Evicting, and the chores.
impl Pages {
    /// Returns false unless the page is warm, and has an image that would save something.
    pub fn evict(&mut self, page: PageNo) -> bool {
        let place = self.place_of(page);
        // A fold gives no image to a page that counts as zeroed.
        let is_needed = self.zeroing.find(place).is_some() || self.streams.iter().any(|it| it.awaits(place));
        let Some(tier) = self.tier.as_mut().filter(|_| !is_needed) else { return false };
        let Some((_, dirty)) = tier.images.locate(page) else { return false };
        let has_patches = tier.images.shelf(page).is_some_and(|shelf| shelf.patches.is_some());
        if dirty == LineMask::MAX && !has_patches {
            return false;
        }
        let Some(record @ Record { body: Body::Warm(content), .. }) = self.table.get(page) else {
            return false;
        };
        let line = |line| content.read(line * LINE_BYTES..(line + 1) * LINE_BYTES);
        tier.images.change(page, |shelf| {
            shelf.is_cold = true;
            if dirty != 0 && !has_patches {
                shelf.patches = Some(Box::new(Patches::of_lines(dirty, line)));
            }
            if shelf.patches.is_some() || record.has_times_after(self.horizon) {
                shelf.patches.get_or_insert_default().keep_times(record, self.horizon);
            }
            shelf.want.take();
        });
        self.table.change(page, Time::ZERO, |record| record.body = Body::Absent { is_cold: true });
        if let Some(ration) = &self.ration {
            ration.note_evicted();
        }
        true
    }

    fn is_over_limit(&self) -> bool {
        self.tier.as_ref().is_some_and(|it| it.images.sums().cached_lines > self.port.most_cached_lines())
    }

    /// A stream has passed the page. If it came in only for that, it goes again before any other has to.
    pub(super) fn release(&mut self, page: PageNo) {
        let shelf = self.tier.as_ref().and_then(|tier| tier.images.shelf(page));
        if shelf.is_some_and(|it| it.want.get() == Want::Walk && !it.is_busy) && self.is_over_limit() {
            self.evict(page);
        }
    }

    /// Evicts the pages that have gone longest without a write or a fault, as far as the cache is over its limit.
    pub fn shed(&mut self, mut budget: usize) {
        let now = self.port.ticks();
        budget = budget.min(2 * self.tier.as_ref().map_or(0, |tier| tier.queue.len()));
        while budget > 0
            && self.is_over_limit()
            && let Some(tier) = &mut self.tier
            && let Some((page, until_tick)) = tier.queue.pop_front()
        {
            budget -= 1;
            let shelf = tier.images.change(page, |shelf| {
                shelf.is_queued = false;
                (shelf.is_cold, shelf.is_busy, shelf.want.get())
            });
            let Some((false, is_busy, want)) = shelf else { continue };
            if is_busy && want == Want::Reader {
                // It may have come in again while it was still in the queue.
                tier.enqueue(page, now + SPARED_TICKS);
            } else if is_busy || now < until_tick {
                tier.enqueue(page, until_tick);
            } else if !self.evict(page) && self.streams.iter().any(|it| it.awaits(self.place_of(page))) {
                self.tier.as_mut().expect("it has a queue").enqueue(page, 0);
            }
        }
    }

    /// After a fold, cold pages drop the lines that it has, and warm ones can be evicted.
    fn review(&mut self, budget: usize) {
        let Some(tier) = &mut self.tier else { return };
        for _ in 0..budget {
            let place = tier.review.and_then(|from| self.table.held.next(from));
            tier.review = place.map(|place| place + 1);
            let Some(page) = place.map(page_at) else { return };
            let Some((_, dirty)) = tier.images.locate(page) else { continue };
            let is_unqueued = tier.images.change(page, |shelf| {
                if let Some(patches) = &mut shelf.patches {
                    patches.retain(dirty);
                }
                shelf.patches.take_if(|patches| patches.is_empty());
                !shelf.is_cold && !shelf.is_queued
            });
            if is_unqueued == Some(true) {
                tier.enqueue(page, 0);
            }
        }
    }

    /// Each chore visits about so many pages.
    pub fn tend(&mut self, budget: usize) {
        for page in self.port.take_rereads() {
            self.port.read_after(MOST_READ_FAILURES - 1, page, self.location_of(page));
        }
        self.review(4 * budget);
        self.shed(budget);
        if self.port.should_warm(&self.residency()) {
            self.warm_up(self.port.most_warming_pages().unwrap_or(budget), 4 * budget);
        } else if !self.has_cold()
            && !self.port.is_on()
            && let Some(tier) = self.tier.take()
        {
            self.graveyard.bury(tier.images.dismantle());
        }
        self.report();
    }

    /// It goes on only once the pages that it last asked for have come, so that readers never queue behind many.
    fn warm_up(&mut self, most_reads: usize, most_visits: usize) {
        let Some(Tier { warmed, images, .. }) = self.tier.as_deref() else { return };
        if *warmed > 0 && self.stored(page_at(warmed - 1)).is_cold() && self.is_asked_for(page_at(warmed - 1))
        {
            return;
        }
        let room = self.port.most_cached_lines().saturating_sub(images.sums().cached_lines);
        let mut reads = most_reads.min((room / LINES_PER_PAGE) as usize);
        let mut next = *warmed;
        for _ in 0..most_visits {
            let Some(place) = self.table.held.next(next) else {
                next = 0;
                break;
            };
            next = place + 1;
            if self.stored(page_at(place)).is_cold() && self.ask_for(page_at(place), Want::Walk) {
                reads = reads.saturating_sub(1);
            }
            if reads == 0 {
                break;
            }
        }
        self.tier.as_mut().expect("it has cold pages").warmed = next;
    }

    pub fn report(&self) {
        self.port.report(self.residency());
    }

    fn residency(&self) -> Residency {
        let sums = self.tier.as_ref().map(|tier| tier.images.sums()).unwrap_or_default();
        Residency {
            pages: self.count(),
            runs: self.table.held.run_count(),
            cold_pages: sums.cold_pages,
            patch_bytes: sums.patch_bytes,
            cached_lines: sums.cached_lines,
            has_images: self.tier.is_some(),
            has_just_folded: self.tier.as_ref().is_some_and(|tier| tier.review.is_some()),
            base: self.tier.as_ref().and_then(|tier| tier.images.base()),
        }
    }
}
