//! The present bytes of a home's pages.
//!
//! A node has one thread for all its homes, and a home may hold millions of pages. So nothing here visits them all in one go. What
//! concerns many pages takes effect at once as a note, and the visits are *chores*, which the node does a few thousand at a time:
//!
//! | what | the note | the chore |
//! |---|---|---|
//! | a free, or a slot that is dropped | its range, in [`zeroing`] | emptying the pages |
//! | forgetting which pages were zeroed long ago | the time | dropping their records |
//! | a replica that is dropped | its table, in the [`Graveyard`] | freeing it |
//!
//! Walks, like those of the [`streams`], keep only a [`Place`] in the [`table`].

mod cold;
mod content;
mod images;
mod merged;
mod patch;
mod patches;
mod ration;
mod record;
mod streams;
mod table;
#[cfg(test)]
mod tests;
mod zeroing;

use std::ops::Range;
use std::sync::Arc;

use holdfast_wire::chunk::Piece;
use holdfast_wire::ids::SlotId;
use holdfast_wire::prefetch::prefetch;
use holdfast_wire::space::{
    Extent, PAGE_BYTES, PAGES_PER_RUN, PageNo, Place, page_at, places_of_slot, slot_at, slot_of,
};
use holdfast_wire::time::Time;

pub use self::cold::Capture;
use self::cold::Tier;
pub use self::content::checksum;
pub use self::images::Want;
pub use self::patch::Patch;
pub use self::ration::Ration;
pub use self::record::{NO_UNDO, Record};
use self::streams::Stream;
pub use self::streams::StreamId;
use self::table::Table;
pub use self::zeroing::Stretch;
use self::zeroing::Zeroing;
use crate::graveyard::Graveyard;
use crate::pager::Port;

/// For a range of more runs, it is quicker to ask which slots have pages here than which slots it has.
const FEW_RUNS: u64 = 32;
/// So many of the cold pages that were zeroed are read at a time, for the readers that need their past.
const ZEROED_PAGES_AHEAD: usize = 256;

#[derive(Debug)]
pub struct Pages {
    table: Table,
    zeroing: Zeroing,
    /// Stands for every page that is missing from the table.
    absent: Record,
    streams: Vec<Stream>,
    most_backlog_bytes: usize,
    /// How far a sweep has come, and the time before which it forgets.
    sweep: Option<(Place, Time)>,
    /// No change has had a later time.
    latest: Time,
    /// No page has an undo record with a higher number. Versions that begin anew number on from here, and take none for their own.
    pub last_undo: u64,
    /// Few tries are older than this.
    pub horizon: Time,
    pub graveyard: Graveyard,
    /// Set while the node starts.
    pub ration: Option<Ration>,
    /// None while memory is ample.
    tier: Option<Box<Tier>>,
    pub port: Arc<Port>,
}

impl Drop for Pages {
    fn drop(&mut self) {
        if self.table.next(0).is_some() {
            self.graveyard.bury(std::mem::take(&mut self.table).dismantle());
        }
        if let Some(tier) = self.tier.take() {
            self.graveyard.bury(tier.images.dismantle());
        }
    }
}

/// Looking.
impl Pages {
    pub fn new(slot_count: usize) -> Pages {
        Pages {
            table: Table::new(slot_count),
            zeroing: Zeroing::default(),
            absent: Record::untouched_since(Time::ZERO),
            streams: Vec::new(),
            most_backlog_bytes: streams::MOST_BACKLOG_BYTES,
            sweep: None,
            latest: Time::ZERO,
            last_undo: 0,
            horizon: Time::ZERO,
            graveyard: Graveyard::default(),
            ration: None,
            tier: None,
            port: Arc::default(),
        }
    }

    /// How many take up memory. After a large free, that falls for a while.
    #[inline]
    pub fn count(&self) -> u64 {
        self.table.held.len()
    }

    /// The highest [count](Pages::count) since the last call.
    #[inline]
    pub fn take_peak(&mut self) -> u64 {
        std::mem::replace(&mut self.table.peak, self.table.held.len())
    }

    /// Those that were zeroed, and are not swept yet.
    #[inline]
    pub fn emptied_count(&self) -> usize {
        self.table.emptied.len() as usize
    }

    #[inline]
    pub fn place_of(&self, page: PageNo) -> Place {
        self.table.place_of(page)
    }

    #[inline]
    pub fn get(&self, number: PageNo) -> &Record {
        let page = self.stored(number);
        if self.zeroing.is_empty() || !page.is_held() {
            return page;
        }
        self.blank_for(number).unwrap_or(page)
    }

    /// What stands for the page, if it counts as zeroed.
    #[cold]
    fn blank_for(&self, number: PageNo) -> Option<&Record> {
        self.zeroing.find(self.place_of(number)).map(|(_, blank)| blank)
    }

    /// As it was before any zero that has not visited it yet. That is what its undo records are about.
    #[inline]
    pub fn stored(&self, page: PageNo) -> &Record {
        self.table.get(page).unwrap_or(&self.absent)
    }

    pub fn read(&self, extent: Extent) -> &[u8] {
        self.get(extent.page).read(extent)
    }

    /// The first page from this place on that holds bytes.
    pub fn next_held(&self, mut from: Place) -> Option<Place> {
        loop {
            let place = self.table.held.next(from)?;
            let Some((zeroed, _)) = self.zeroing.find(place) else { return Some(place) };
            from = zeroed.end;
        }
    }

    /// The places, from this one on, of the pages that hold bytes or were zeroed since [`Pages::absent_since`].
    pub fn known(&self, from: Place) -> impl Iterator<Item = Place> {
        std::iter::successors(self.table.next(from), |place| self.table.next(place + 1))
    }

    /// No page that is not [known](Pages::known) has changed since.
    #[inline]
    pub fn absent_since(&self) -> Time {
        self.absent.written_at
    }

    /// No page at all has changed since.
    pub fn latest(&self) -> Time {
        self.latest
    }

    /// Whether [`Pages::count`] is about to fall.
    #[inline]
    pub fn is_shrinking(&self) -> bool {
        !self.zeroing.is_empty()
    }

    /// Whether some of the slot's pages count as zeroed, and a stream would still show their bytes.
    pub fn is_zeroing(&self, slot: SlotId) -> bool {
        self.zeroing.has_any_in_slot(places_of_slot(slot))
    }

    /// What a copy needs beside the records.
    pub fn notes(&self) -> (Time, Vec<Stretch>) {
        (self.absent_since(), self.zeroing.stretches().collect())
    }

    /// A hash of all the pages, for tests. None of them may be cold.
    pub fn digest(&self) -> u64 {
        self.digest_with(|_| None).expect("no page is cold")
    }

    /// The same, given the bytes of each cold page.
    pub fn digest_with(&self, cold: impl Fn(PageNo) -> Option<[u8; PAGE_BYTES]>) -> Option<u64> {
        use std::hash::BuildHasher;
        let mut held =
            std::iter::successors(self.next_held(0), |place| self.next_held(place + 1)).map(page_at);
        held.try_fold(0, |sum: u64, page| {
            let hash = |bytes: &[u8]| sum.wrapping_add(rustc_hash::FxBuildHasher.hash_one((page, bytes)));
            match self.get(page).is_cold() {
                true => cold(page).map(|bytes| hash(&bytes)),
                false => Some(hash(self.read(Extent::whole(page)))),
            }
        })
    }
}

/// Prefetching. Nothing that is asked for need be valid.
impl Pages {
    #[inline]
    pub fn warm_record(&self, page: PageNo) {
        self.table.warm(page);
        if let Some(tier) = &self.tier {
            tier.images.warm_run(page);
        }
    }

    /// Fetches the bytes, with their times and checksums. This waits for the page's record.
    #[inline]
    pub fn warm_bytes(&self, extent: Extent) {
        self.stored(extent.page).warm(extent);
        if let Some(shelf) = self.tier.as_ref().and_then(|tier| tier.images.shelf(extent.page)) {
            prefetch(std::ptr::from_ref(shelf));
        }
    }

    /// Records and then bytes, each for all the extents.
    #[inline]
    pub fn warm(&self, extents: impl Iterator<Item = Extent> + Clone) {
        extents.clone().for_each(|extent| self.warm_record(extent.page));
        extents.clone().for_each(|extent| self.warm_bytes(extent));
        if let Some(tier) = self.tier.as_ref().filter(|_| self.has_cold()) {
            let patches = extents.filter_map(|extent| tier.images.shelf(extent.page)?.patches.as_deref());
            patches.for_each(|patches| prefetch(std::ptr::from_ref(patches)));
        }
    }
}

/// Changing.
impl Pages {
    /// With no bytes, zeroes the whole page and frees its memory. It touches no other page, whose old bytes readers may need.
    pub fn write(&mut self, page: PageNo, start: u16, bytes: &[u8], time: Time) {
        if let Some(zeroed_at) = self.take_zero(page) {
            self.empty(page, zeroed_at);
        }
        self.write_after(page, start, bytes, time, |_| NO_UNDO);
    }

    /// For a page that has counted as zeroed since `time`, and whose bytes nobody needs.
    pub fn empty(&mut self, page: PageNo, time: Time) {
        self.write_after(page, 0, &[], time, |_| NO_UNDO);
    }

    /// If the page counts as zeroed and still has its bytes, the caller must now empty it, as of this time.
    #[inline]
    pub fn take_zero(&mut self, page: PageNo) -> Option<Time> {
        if self.zeroing.is_empty() {
            return None;
        }
        let place = self.place_of(page);
        let time = self.zeroing.find(place)?.1.written_at;
        self.zeroing.remove(place..place + 1);
        self.stored(page).is_held().then_some(time)
    }

    /// Call before a try's write, and before a page arrives. The caller must first empty the page that this returns, which has counted as zeroed since that time.
    ///
    /// That is the page itself, if it still has its old bytes. If it has none, it is any other. So the pages never take more
    /// memory than they would at their most without chores, however quickly a log is applied.
    #[inline]
    pub fn make_way(&mut self, page: PageNo, oldest_reader: Time) -> Option<(PageNo, Time)> {
        match self.take_zero(page) {
            Some(time) => Some((page, time)),
            None if self.zeroing.is_empty() || self.stored(page).is_held() => None,
            // The stretches that this passes over go, and each was made by a write or a zero.
            None => self.take_next_zero(&mut { usize::MAX }, oldest_reader),
        }
    }

    /// Shows the page to `record` first, which returns the number of the undo record that it has made.
    #[inline]
    pub fn write_after(
        &mut self,
        number: PageNo,
        start: u16,
        bytes: &[u8],
        time: Time,
        record: impl FnOnce(&Record) -> u64,
    ) {
        self.latest = self.latest.max(time);
        if let Some(ration) = &mut self.ration
            && !ration.allows(number, self.table.get(number).is_some_and(Record::is_warm), !bytes.is_empty())
        {
            return;
        }
        self.table.change(number, self.absent.written_at, |page| {
            let undo = record(page);
            page.write(start.into(), bytes, time, undo);
        });
        if let Some(tier) = &mut self.tier {
            tier.note_write(number, start, bytes, &self.port);
        }
        for stream in &mut self.streams {
            stream.note(self.table.place_of(number), &Piece::Bytes { page: number, start, time, bytes });
        }
    }

    /// Zeroes those of the pages that are in the chosen slots, at a cost that does not depend on their number.
    pub fn zero(&mut self, pages: Range<PageNo>, time: Time, is_chosen: impl Fn(SlotId) -> bool) {
        let runs = pages.start / PAGES_PER_RUN..pages.end.div_ceil(PAGES_PER_RUN);
        let slots: Vec<SlotId> = if runs.end - runs.start <= FEW_RUNS {
            runs.map(|run| slot_of(run * PAGES_PER_RUN, self.table.slot_count())).collect()
        } else {
            let first_from = |place| self.table.held.next(place).map(slot_at);
            std::iter::successors(first_from(0), |&slot| first_from(places_of_slot(slot).end)).collect()
        };
        for slot in slots.into_iter().filter(|&slot| is_chosen(slot)) {
            let first = places_of_slot(slot).start;
            self.zero_places(first + pages.start..first + pages.end, time);
        }
    }

    /// Empties a slot that nobody reads here any more.
    pub fn clear(&mut self, slot: SlotId) {
        self.zero_places(places_of_slot(slot), Time::ZERO);
    }

    fn zero_places(&mut self, places: Range<Place>, time: Time) {
        self.latest = self.latest.max(time);
        if let Some(first_held) = self.table.held.next(places.start) {
            self.zeroing.add(first_held..places.end, time);
        }
    }

    /// Undoes [`Pages::notes`], once the records are loaded.
    pub fn take_notes(&mut self, (absent_since, zeroing): (Time, Vec<Stretch>)) {
        self.absent.written_at = absent_since;
        self.latest = zeroing.iter().map(|&(_, time)| time).fold(self.latest.max(absent_since), Time::max);
        zeroing.into_iter().for_each(|(places, time)| self.zeroing.add(places, time));
    }

    /// Begins to forget which pages were zeroed before `time`.
    pub fn sweep(&mut self, time: Time) {
        self.sweep = Some((self.sweep.map_or(0, |(place, _)| place), time));
    }
}

/// Chores. Each page that is visited costs one of the `budget`.
impl Pages {
    #[inline]
    pub fn has_chores(&self) -> bool {
        !self.zeroing.is_empty() || self.sweep.is_some()
    }

    /// The next page that counts as zeroed and has its bytes, and since when. The caller must empty it.
    ///
    /// A cold one whose bytes a reader may need holds up the rest, until it has been read in.
    pub fn take_next_zero(&mut self, budget: &mut usize, oldest_reader: Time) -> Option<(PageNo, Time)> {
        while *budget > 0 {
            let (places, time) = self.zeroing.stretches().next()?;
            *budget -= 1;
            let place = self.table.held.next(places.start).filter(|place| places.contains(place));
            if let Some(place) =
                place.filter(|&it| oldest_reader < time && self.stored(page_at(it)).is_cold())
            {
                if !self.is_asked_for(page_at(place)) {
                    self.ask_ahead(place, ZEROED_PAGES_AHEAD.min((places.end - place) as usize));
                }
                return None;
            }
            self.zeroing.remove(places.start..place.map_or(places.end, |place| place + 1));
            if let Some(place) = place {
                return Some((page_at(place), time));
            }
        }
        None
    }

    /// For a replica that keeps no old versions.
    pub fn empty_some(&mut self, budget: &mut usize) {
        while let Some((page, time)) = self.take_next_zero(budget, Time::MAX) {
            self.empty(page, time);
        }
    }

    /// All chores, for such a replica.
    pub fn tidy(&mut self, budget: &mut usize) {
        self.empty_some(budget);
        self.tidy_records(u64::MAX, budget);
    }

    /// The undo records from `first_undo` on are in use.
    pub fn tidy_records(&mut self, first_undo: u64, budget: &mut usize) {
        while *budget > 0
            && let Some((from, time)) = self.sweep
        {
            *budget -= 1;
            self.sweep = self.table.emptied.next(from).map(|place| {
                let Record { written_at, last_undo, .. } = self.stored(page_at(place));
                if *written_at < time && *last_undo < first_undo {
                    self.absent.written_at = self.absent.written_at.max(*written_at);
                    self.table.forget(page_at(place));
                }
                (place + 1, time)
            });
        }
    }
}
