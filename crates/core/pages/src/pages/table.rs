//! The records of a home's pages: quick to find, in order, and never reorganised all at once.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry as OrderedEntry;

use holdfast_wire::space::{PAGES_PER_RUN, PageNo, Place, place_of};
use holdfast_wire::time::Time;
use holdfast_wire::view::SLOTS_PER_HOME;

use super::Record;
use crate::page_map::PageMap;

/// A map grows by moving all that it holds, so regions of [indexes](Table::index_of) are dealt to many maps. A region takes a few
/// milliseconds, and a home of 64 GiB has about two in each map.
const PAGES_PER_REGION: u64 = 1 << 16;
const MAPS: usize = 128;

/// Pages by their places, with a bit for each page of a run.
#[derive(Debug, Default)]
pub struct PlaceSet {
    runs: BTreeMap<u64, u16>,
    len: u64,
}

impl PlaceSet {
    #[inline]
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn run_count(&self) -> u64 {
        self.runs.len() as u64
    }

    /// The first from this place on.
    pub fn next(&self, from: Place) -> Option<Place> {
        self.runs.range(from / PAGES_PER_RUN..).find_map(|(&run, &pages)| {
            let first = run * PAGES_PER_RUN;
            let pages = pages & u16::MAX << from.saturating_sub(first);
            (pages != 0).then(|| first + u64::from(pages.trailing_zeros()))
        })
    }

    fn insert(&mut self, place: Place) {
        *self.runs.entry(place / PAGES_PER_RUN).or_default() |= 1 << (place % PAGES_PER_RUN);
        self.len += 1;
    }

    fn remove(&mut self, place: Place) {
        let OrderedEntry::Occupied(mut run) = self.runs.entry(place / PAGES_PER_RUN) else {
            panic!("every record is in one of the sets")
        };
        *run.get_mut() &= !(1 << (place % PAGES_PER_RUN));
        if *run.get() == 0 {
            run.remove();
        }
        self.len -= 1;
    }
}

#[derive(Debug, Default)]
pub struct Table {
    /// None or [`MAPS`].
    maps: Vec<PageMap<Record>>,
    /// The records that hold bytes. Only a page's first write and its zeroing touch this.
    pub held: PlaceSet,
    /// All the other records.
    pub emptied: PlaceSet,
    /// The most that were held at once, since it was last reset.
    pub peak: u64,
    slot_count: usize,
}

/// The regions that were dealt to one home take the maps in turn. Those of the next begin elsewhere.
#[inline]
fn map_of(index: u64) -> usize {
    const STRIDE: u64 = 49;
    let first_home = (index / PAGES_PER_RUN) >> u32::BITS;
    (index / PAGES_PER_REGION + first_home * STRIDE) as usize % MAPS
}

impl Table {
    pub fn new(slot_count: usize) -> Table {
        Table { slot_count, ..Table::default() }
    }

    pub fn slot_count(&self) -> usize {
        self.slot_count
    }

    #[inline]
    pub fn place_of(&self, page: PageNo) -> Place {
        place_of(page, self.slot_count)
    }

    /// Runs are dealt to the homes in turn. This counts the pages of each home's first slots without gaps, so that nearly every
    /// record lies in the first place where its map looks.
    #[inline]
    fn index_of(&self, page: PageNo) -> u64 {
        let Ok(run) = u32::try_from(page / PAGES_PER_RUN) else { return u64::MAX };
        let homes = (self.slot_count as u32 / SLOTS_PER_HOME).max(1);
        (u64::from(run % homes) << u32::BITS | u64::from(run / homes)) * PAGES_PER_RUN + page % PAGES_PER_RUN
    }

    #[inline(always)]
    pub fn get(&self, page: PageNo) -> Option<&Record> {
        let index = self.index_of(page);
        self.maps.get(map_of(index))?.get(index)
    }

    #[inline(always)]
    pub fn warm(&self, page: PageNo) {
        let index = self.index_of(page);
        if let Some(map) = self.maps.get(map_of(index)) {
            map.warm(index);
        }
    }

    /// The first record from this place on.
    pub fn next(&self, from: Place) -> Option<Place> {
        self.held.next(from).into_iter().chain(self.emptied.next(from)).min()
    }

    /// A record that is missing is made first, as of a page that was `untouched_since` then.
    #[inline]
    pub fn change(&mut self, number: PageNo, untouched_since: Time, change: impl FnOnce(&mut Record)) {
        let mut is_new = false;
        let index = self.index_of(number);
        if self.maps.is_empty() {
            self.maps.resize_with(MAPS, PageMap::default);
        }
        let page = self.maps[map_of(index)].entry_or(index, || {
            is_new = true;
            Record::untouched_since(untouched_since)
        });
        let was_held = page.is_held();
        change(page);
        let is_held = page.is_held();
        if is_new || is_held != was_held {
            self.file(number, is_new, is_held);
        }
    }

    fn file(&mut self, page: PageNo, is_new: bool, is_held: bool) {
        let place = self.place_of(page);
        let (from, to) =
            if is_held { (&mut self.emptied, &mut self.held) } else { (&mut self.held, &mut self.emptied) };
        if !is_new {
            from.remove(place);
        }
        to.insert(place);
        self.peak = self.peak.max(self.held.len());
    }

    /// Drops the record of a page that holds no bytes.
    pub fn forget(&mut self, page: PageNo) {
        let index = self.index_of(page);
        let map = &mut self.maps[map_of(index)];
        map.remove(index).expect("only a record can be forgotten");
        if map.is_empty() {
            *map = PageMap::default();
        }
        self.emptied.remove(self.place_of(page));
    }

    /// Frees a page, or a run's entry in a set, with each step.
    pub fn dismantle(self) -> impl Iterator<Item = ()> + Send {
        let pages = self.maps.into_iter().flat_map(PageMap::into_values).map(drop);
        pages.chain(self.held.runs.into_iter().chain(self.emptied.runs).map(drop))
    }
}
