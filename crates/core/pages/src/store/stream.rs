//! Copying pages to another store while they change.

use bytes::Bytes;
use holdfast_wire::disk::FileId;
use holdfast_wire::ids::SlotId;
use holdfast_wire::ops::add_to;
use holdfast_wire::space::{Extent, PAGE_BYTES, PageNo};
use holdfast_wire::time::Time;

use super::PageStore;
use crate::pages::{Patch, StreamId, Stretch};

/// A stream that has to wait for zeroed pages to be emptied does so many itself. Nobody else may, as for a draft.
const EMPTIED_AT_ONCE: usize = 1024;

/// Which pages a stream carries.
#[derive(Clone, Copy, Debug)]
pub enum Selection<'a> {
    /// For a replica's copy.
    All,
    /// All, for the checkpoint whose file has the stream's name. Cold pages are read from there once it is [the base](PageStore::rebase).
    Checkpoint,
    /// For a slot that moves.
    Slot(SlotId),
    /// For a repair.
    Named(&'a [PageNo]),
}

/// Sending.
impl PageStore {
    /// It collects every write to the pages that it has passed, until it is closed.
    pub fn open_stream(&mut self, id: StreamId, selection: Selection) {
        match selection {
            Selection::All => self.pages.open_stream(id, None),
            Selection::Checkpoint => self.pages.open_checkpoint(id),
            Selection::Slot(slot) => self.pages.open_stream(id, Some(slot)),
            Selection::Named(pages) => self.pages.open_stream_of(id, pages),
        }
    }

    /// The patches so far and about `chunk_bytes` of further pages, and whether those were the last. None if the stream has
    /// overrun, and is closed. A chunk is a run of pieces. There may be none, while it waits for a cold page.
    pub fn stream(&mut self, id: StreamId, chunk_bytes: usize) -> Option<(Vec<Bytes>, bool)> {
        self.take_arrivals();
        if self.pages.has_cold() && self.pages.awaits_emptying(id) {
            self.empty_some(EMPTIED_AT_ONCE);
        }
        self.prepare_stream(id, chunk_bytes);
        self.pages.stream(id, chunk_bytes)
    }

    /// It need not be open.
    pub fn close_stream(&mut self, id: StreamId) {
        self.pages.close_stream(id);
    }

    /// What a copy needs beside the stream: [`PageStore::absent_since`], and the zeroed pages whose bytes the stream may still show.
    pub fn notes(&self) -> (Time, Vec<Stretch>) {
        self.pages.notes()
    }

    /// Whether a copy of the slot would need those notes.
    pub fn is_zeroing(&self, slot: SlotId) -> bool {
        self.pages.is_zeroing(slot)
    }
}

/// Receiving.
impl PageStore {
    /// Call before each chunk. This store may replace one that is still being freed, and the node may have no room for both.
    pub fn make_room_to_load(&self, chunk_bytes: usize) {
        self.pages.graveyard.release(&mut (2 * chunk_bytes.div_ceil(PAGE_BYTES)));
    }

    /// Takes a piece of a stream, which must fit its page. With no bytes, the page is zeroed. It leaves no old version.
    pub fn load(&mut self, page: PageNo, start: u16, bytes: &[u8], time: Time) {
        // A start does no chores, and would otherwise hold every slot that has come and gone since its checkpoint.
        if !self.pages.stored(page).is_held() {
            self.make_way(page);
        }
        if self.pages.get(page).is_cold() && (1..PAGE_BYTES).contains(&bytes.len()) {
            return self.pages.patch(page, Patch::Write { start, bytes }, time, false);
        }
        self.pages.write(page, start, bytes, time);
    }

    /// Likewise for an add, which must be aligned.
    pub fn load_add(&mut self, page: PageNo, start: u16, delta: i64, time: Time) {
        if self.pages.get(page).is_cold() {
            return self.pages.patch(page, Patch::Add { start, delta }, time, false);
        }
        let mut sum = [0; 8];
        sum.copy_from_slice(self.pages.read(Extent { page, start, len: 8 }));
        add_to(&mut sum, delta);
        self.load(page, start, &sum, time);
    }

    /// The page has just been [loaded](PageStore::load) whole from this place of the home's base, so it can be evicted.
    pub fn note_loaded(&mut self, page: PageNo, file: FileId, offset: u64) {
        self.pages.note_loaded(page, file, offset);
    }

    /// Takes the sender's [notes](PageStore::notes), once its stream is loaded.
    pub fn load_notes(&mut self, notes: (Time, Vec<Stretch>)) {
        self.pages.take_notes(notes);
    }

    /// Gives a page the content that it has in another store, where it is warm, or zeroes. Its past is then unknown, so the versions are dropped.
    pub fn replace(&mut self, page: PageNo, source: Option<&PageStore>) {
        let theirs = source.map(|source| source.pages.get(page));
        let bytes = theirs.filter(|it| it.is_held()).map_or(&[][..], |it| it.read(Extent::whole(page)));
        self.versions = None;
        self.pages.write(page, 0, bytes, theirs.map_or(Time::ZERO, |it| it.written_at));
    }
}
