//! Copying pages while they change.
//!
//! A stream walks the records in order. A write to a page that it has passed is added to it as a patch, so when the walk ends, the
//! stream holds the pages as they are then. The exception is a page that it has passed and that only [counts as zeroed](super::zeroing):
//! its patch comes when it is emptied. So a copy needs the [notes](Pages::notes) too, or must wait for that.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use holdfast_wire::chunk::Piece;
use holdfast_wire::ids::SlotId;
use holdfast_wire::message::encode;
use holdfast_wire::space::{Extent, PAGE_BYTES, PageNo, Place, page_at, places_of_slot};

use super::Pages;
use super::table::Table;

/// Names one stream of a store.
pub type StreamId = u64;

/// A stream whose reader is too far behind is given up, to be tried again. That is three eighths of the budget, within these bounds.
const LEAST_BACKLOG_BYTES: usize = 1 << 20;
pub(super) const MOST_BACKLOG_BYTES: usize = 96 << 20;
/// Patches are cut into chunks of about this size.
const PATCH_CHUNK_BYTES: usize = 256 << 10;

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

    fn next(&self, table: &Table) -> Option<Place> {
        match &self.selection {
            Selection::Range(places) => {
                table.next(self.passed.max(places.start)).filter(|it| *it < places.end)
            }
            Selection::Named(places) => {
                places.range(self.passed..).copied().find(|&place| table.get(page_at(place)).is_some())
            }
        }
    }

    pub fn note(&mut self, place: Place, patch: &Piece<'_>) {
        if place < self.passed
            && self.carries(place)
            && self.backlog_bytes <= self.most_backlog_bytes
            && !planted(Bug::CheckpointMissesWrites)
        {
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

    pub fn open_stream_of(&mut self, id: StreamId, pages: &[PageNo]) {
        self.open_selection(id, Selection::Named(pages.iter().map(|&page| self.place_of(page)).collect()));
    }

    fn open_selection(&mut self, id: StreamId, selection: Selection) {
        self.streams.push(Stream {
            id,
            selection,
            passed: 0,
            patches: Vec::new(),
            backlog_bytes: 0,
            most_backlog_bytes: self.most_backlog_bytes,
        });
    }

    pub fn close_stream(&mut self, id: StreamId) {
        self.streams.retain(|stream| stream.id != id);
    }

    /// The patches so far and about `chunk_bytes` of further pages, and whether those were the last. None if
    /// the stream has overrun, and is closed.
    pub fn stream(&mut self, id: StreamId, chunk_bytes: usize) -> Option<(Vec<Bytes>, bool)> {
        let stream = self.streams.iter_mut().find(|stream| stream.id == id)?;
        if std::mem::take(&mut stream.backlog_bytes) > stream.most_backlog_bytes {
            self.close_stream(id);
            return None;
        }
        let mut chunks = std::mem::take(&mut stream.patches);
        let mut chunk = chunks.pop().unwrap_or_default();
        let full = chunk.len() + chunk_bytes;
        chunk.reserve(chunk_bytes + 2 * PAGE_BYTES);
        let mut next = stream.next(&self.table);
        while chunk.len() < full
            && let Some(place) = next
        {
            stream.passed = place + 1;
            next = stream.next(&self.table);
            // The next page arrives while this one is checked and copied, and so does the record of the one that is likely to follow.
            if let Some(number) = next.map(page_at)
                && let Some(page) = self.table.get(number)
            {
                page.warm(Extent::whole(number));
                self.table.warm(number + 1);
            }
            let page = self.table.get(page_at(place)).expect("the walk finds only records");
            let blank = self.zeroing.find(place).filter(|_| page.is_held()).map(|(_, blank)| blank);
            let time = page.written_at.max(blank.unwrap_or(page).written_at);
            let bytes = blank.unwrap_or(page).bytes.as_ref().map_or(&[][..], |it| it.read(0..PAGE_BYTES));
            encode(&Piece::Bytes { page: page_at(place), start: 0, time, bytes }, &mut chunk);
        }
        chunks.extend((!chunk.is_empty()).then_some(chunk));
        let ended = next.is_none();

        Some((chunks.into_iter().map(Bytes::from).collect(), ended))
    }
}
