//! Copying pages while they change.
//!
//! A stream walks the records in order. A write to a page that it has passed is added to it as a patch, so when the walk ends, the
//! stream holds the pages as they are then. The exception is a page that it has passed and that only [counts as zeroed](super::zeroing):
//! its patch comes when it is emptied. So a copy needs the [notes](Pages::notes) too, or must wait for that.
//!
//! The walk reads the images of the [cold](super::cold) pages ahead of it, and stops before one that has yet to come. Most such pages
//! stay cold. One is made warm first if it has an add, or a change whose past a reader may need.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use holdfast_wire::chunk::Piece;
use holdfast_wire::disk::{CHUNK_HEADER_BYTES, FileId};
use holdfast_wire::ids::SlotId;
use holdfast_wire::message::encode;
use holdfast_wire::space::{Extent, PAGE_BYTES, PageNo, Place, page_at, places_of_slot};
use holdfast_wire::time::Time;

use super::Pages;
use super::images::{Shelf, Want};
use super::table::Table;
use crate::pager::Arrival;

/// Names one stream of a store.
pub type StreamId = u64;

/// A stream whose reader is too far behind is given up, to be tried again. That is three eighths of the budget, within these bounds.
const LEAST_BACKLOG_BYTES: usize = 1 << 20;
pub(super) const MOST_BACKLOG_BYTES: usize = 96 << 20;
/// Patches are cut into chunks of about this size.
const PATCH_CHUNK_BYTES: usize = 256 << 10;
/// A stream asks for the cold pages of so many chunks ahead.
const CHUNKS_READ_AHEAD: usize = 16;

/// Which pages a stream carries.
#[derive(Debug)]
enum Selection {
    Range(Range<Place>),
    Named(BTreeSet<Place>),
}

#[derive(Debug)]
pub struct Stream {
    id: StreamId,
    selection: Selection,
    /// The walk has dealt with all before this.
    passed: Place,
    /// It has asked for the cold pages before this, which are so many ahead of it.
    asked: (Place, usize),
    /// Their images. None while one is being read.
    images: BTreeMap<Place, Option<Arrival>>,
    /// Of a fold: how much of its file the chunks so far take.
    file_bytes: Option<u64>,
    patches: Vec<Vec<u8>>,
    backlog_bytes: usize,
    most_backlog_bytes: usize,
}

impl Stream {
    fn carries(&self, place: Place) -> bool {
        match &self.selection {
            Selection::Range(places) => places.contains(&place),
            Selection::Named(places) => places.contains(&place),
        }
    }

    /// Whether the page is about to be taken, and so must not be evicted.
    pub fn awaits(&self, place: Place) -> bool {
        (self.passed..self.asked.0).contains(&place) && self.carries(place)
    }

    fn next(&self, table: &Table) -> Option<Place> {
        self.first_from(self.passed, table)
    }

    fn first_from(&self, from: Place, table: &Table) -> Option<Place> {
        match &self.selection {
            Selection::Range(places) => table.next(from.max(places.start)).filter(|it| *it < places.end),
            Selection::Named(places) => {
                places.range(from..).copied().find(|&place| table.get(page_at(place)).is_some())
            }
        }
    }

    /// Whether a change to the page is to be added to it.
    pub fn collects(&self, place: Place) -> bool {
        place < self.passed && self.carries(place) && self.backlog_bytes <= self.most_backlog_bytes
    }

    pub fn note(&mut self, place: Place, patch: &Piece<'_>) {
        if self.collects(place) && !planted(Bug::CheckpointMissesWrites) {
            if self.patches.last().is_none_or(|chunk| chunk.len() >= PATCH_CHUNK_BYTES) {
                self.patches.push(Vec::new());
            }
            let chunk = self.patches.last_mut().expect("one was just added");
            let before = chunk.len();
            encode(patch, chunk);
            self.backlog_bytes += chunk.len() - before;
        }
    }
}

impl Pages {
    pub fn fit_streams_to(&mut self, budget_bytes: usize) {
        self.most_backlog_bytes = (budget_bytes / 8 * 3).clamp(LEAST_BACKLOG_BYTES, MOST_BACKLOG_BYTES);
    }

    pub fn open_stream(&mut self, id: StreamId, only: Option<SlotId>) {
        self.open_selection(id, Selection::Range(only.map_or(0..Place::MAX, places_of_slot)));
    }

    /// Its chunks are to be written to the file, and it goes by the file's name.
    pub fn open_checkpoint(&mut self, file: FileId) {
        self.open_stream(file, None);
        let file_bytes = self.begin_fold(file).then_some(0);
        self.streams.last_mut().expect("one was just opened").file_bytes = file_bytes;
    }

    pub fn open_stream_of(&mut self, id: StreamId, pages: &[PageNo]) {
        self.open_selection(id, Selection::Named(pages.iter().map(|&page| self.place_of(page)).collect()));
    }

    fn open_selection(&mut self, id: StreamId, selection: Selection) {
        self.streams.push(Stream {
            id,
            selection,
            passed: 0,
            asked: (0, 0),
            images: BTreeMap::new(),
            file_bytes: None,
            patches: Vec::new(),
            backlog_bytes: 0,
            most_backlog_bytes: self.most_backlog_bytes,
        });
    }

    pub fn close_stream(&mut self, id: StreamId) {
        self.streams.retain(|stream| stream.id != id);
    }

    /// Whether the stream stands before a cold page that counts as zeroed. That has to be emptied, since a fold would leave it no image.
    pub fn awaits_emptying(&self, id: StreamId) -> bool {
        let next = self.streams.iter().find(|it| it.id == id).and_then(|stream| stream.next(&self.table));
        next.is_some_and(|place| self.stored(page_at(place)).is_cold() && self.zeroing.find(place).is_some())
    }

    /// It asks for half of its window at a time, so that the reads are large.
    fn read_ahead(&mut self, at: usize, chunk_bytes: usize) {
        let stream = &self.streams[at];
        let most = CHUNKS_READ_AHEAD * chunk_bytes.div_ceil(PAGE_BYTES);
        let (mut from, mut count) =
            if stream.asked.0 > stream.passed { stream.asked } else { (stream.passed, 0) };
        if count > most / 2 {
            return;
        }
        while count < most
            && let Some(place) = self.streams[at].first_from(from, &self.table)
        {
            let page = page_at(place);
            if self.stored(page).is_cold() && self.zeroing.find(place).is_none() {
                self.port.read(page, self.location_of(page));
                self.streams[at].images.insert(place, None);
            }
            from = place + 1;
            count += 1;
        }
        self.streams[at].asked = (from, count);
    }

    /// For the streams that have asked for it.
    pub fn offer_to_streams(&mut self, arrival: &Arrival) {
        for stream in &mut self.streams {
            if let Some(image) = stream.images.get_mut(&self.table.place_of(arrival.page)) {
                *image = Some(arrival.clone());
            }
        }
    }

    /// Takes from the stream those images of its next chunk whose pages must be made warm with them. Settles the other pages.
    pub fn take_images_to_warm(
        &mut self,
        id: StreamId,
        chunk_bytes: usize,
        mut needs_past: impl FnMut(Time) -> bool,
    ) -> Vec<Arrival> {
        let Some(stream) = self.streams.iter_mut().find(|stream| stream.id == id) else { return Vec::new() };
        let Some(tier) = &mut self.tier else { return Vec::new() };
        let mut must_be_warm = |&Arrival { page, location, .. }: &Arrival| {
            if tier.images.locate(page).is_some_and(|(current, _)| current != location) {
                return true;
            }
            let has_patches = tier.images.shelf(page).is_some_and(|shelf| shelf.patches.is_some());
            let Some(record) = self.table.get(page).filter(|_| has_patches) else { return false };
            let can_stay = |shelf: &mut Shelf| {
                shelf.patches.as_mut().is_some_and(|patches| {
                    patches.settle(record.written_at);
                    patches.can_be_repeated() || planted(Bug::FoldRepeatsPatches)
                })
            };
            needs_past(record.written_at) || tier.images.change(page, can_stay) == Some(false)
        };
        let next = stream.images.iter().take(chunk_bytes.div_ceil(PAGE_BYTES));
        let places = next.filter(|(_, image)| image.as_ref().is_some_and(&mut must_be_warm));
        let places = Vec::from_iter(places.map(|(&place, _)| place));
        let images = Vec::from_iter(places.iter().filter_map(|place| stream.images.remove(place)?));
        images.iter().for_each(|image| self.want(image.page));
        images
    }

    /// The bytes of the cold page that the stream stands before. None if it has to wait.
    fn resolve_next(&mut self, at: usize, place: Place) -> Option<[u8; PAGE_BYTES]> {
        let images = &mut self.streams[at].images;
        if self.zeroing.find(place).is_some() || matches!(images.get(&place), Some(None)) {
            return None;
        }
        let image = images.remove(&place).flatten();
        let bytes = image.as_ref().and_then(|image| self.resolve_for_stream(image));
        if bytes.is_none() {
            self.ask_for(page_at(place), Want::Walk);
            if image.is_some_and(|it| it.image().is_none()) {
                self.ask_for_bad_images(at);
            }
        }
        bytes
    }

    /// Damage seldom ends with one page, and many are replaced as quickly as one.
    fn ask_for_bad_images(&mut self, at: usize) {
        let images = &mut self.streams[at].images;
        let bad = images.iter().filter(|(_, image)| image.as_ref().is_some_and(|it| it.image().is_none()));
        for place in Vec::from_iter(bad.map(|(&place, _)| place)) {
            self.streams[at].images.remove(&place);
            self.ask_for(page_at(place), Want::Walk);
        }
    }

    /// The patches so far and about `chunk_bytes` of further pages, and whether those were the last. None if
    /// the stream has overrun, and is closed.
    pub fn stream(&mut self, id: StreamId, chunk_bytes: usize) -> Option<(Vec<Bytes>, bool)> {
        let at = self.streams.iter().position(|stream| stream.id == id)?;
        if self.has_cold() {
            self.read_ahead(at, chunk_bytes);
        }
        let stream = &mut self.streams[at];
        if std::mem::take(&mut stream.backlog_bytes) > stream.most_backlog_bytes {
            self.close_stream(id);
            return None;
        }
        let mut chunks = std::mem::take(&mut stream.patches);
        let mut chunk = chunks.pop().unwrap_or_default();
        let full = chunk.len() + chunk_bytes;
        let framed_bytes = |chunk: &Vec<u8>| CHUNK_HEADER_BYTES + chunk.len() as u64;
        let offset = stream.file_bytes.map(|bytes| bytes + chunks.iter().map(framed_bytes).sum::<u64>());
        let mut taken = Vec::new();
        let mut next = stream.next(&self.table);
        while chunk.len() < full
            && let Some(place) = next
        {
            let is_cold = self.stored(page_at(place)).is_cold();
            let resolved = if is_cold { self.resolve_next(at, place) } else { None };
            if is_cold && resolved.is_none() {
                break;
            }
            let (stream, page) =
                (&mut self.streams[at], self.table.get(page_at(place)).expect("it is known"));
            chunk.reserve((full + 2 * PAGE_BYTES).saturating_sub(chunk.len()));
            stream.passed = place + 1;
            stream.asked.1 = stream.asked.1.saturating_sub(1);
            next = stream.next(&self.table);
            // The next page arrives while this one is checked and copied, and so does the record of the one that is likely to follow.
            if let Some(number) = next.map(page_at)
                && let Some(page) = self.table.get(number)
            {
                page.warm(Extent::whole(number));
                self.table.warm(number + 1);
            }
            let blank = self.zeroing.find(place).filter(|_| page.is_held()).map(|(_, blank)| blank);
            let time = page.written_at.max(blank.unwrap_or(page).written_at);
            let bytes = match &resolved {
                Some(bytes) => &bytes[..],
                None => blank.unwrap_or(page).content().map_or(&[][..], |it| it.read(0..PAGE_BYTES)),
            };
            encode(&Piece::Bytes { page: page_at(place), start: 0, time, bytes }, &mut chunk);
            if let Some(tier) = self.tier.as_mut().filter(|_| !bytes.is_empty()) {
                taken.extend((!is_cold).then_some(page_at(place)));
                if let Some(offset) = offset {
                    let offset = offset + framed_bytes(&chunk) - PAGE_BYTES as u64;
                    tier.images.note_folded(page_at(place), offset, bytes);
                }
            }
        }
        let stream = &mut self.streams[at];
        if !stream.images.is_empty() {
            stream.images = stream.images.split_off(&stream.passed);
        }
        chunks.extend((!chunk.is_empty()).then_some(chunk));
        if let Some(file_bytes) = &mut stream.file_bytes {
            *file_bytes += chunks.iter().map(framed_bytes).sum::<u64>();
        }
        let ended = next.is_none();
        taken.into_iter().for_each(|page| self.release(page));
        Some((chunks.into_iter().map(Bytes::from).collect(), ended))
    }
}
