//! A home's pages, and the streams that copy them while they change.
//!
//! A stream walks the pages in order. A write to a page that it has passed is added to it as a patch, so
//! when the walk ends, the stream holds the pages exactly as they are then.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use holdfast_replication::StreamId;
use holdfast_wire::chunk::Piece;
use holdfast_wire::ids::SlotId;
use holdfast_wire::message::encode;
use holdfast_wire::space::{Extent, PAGE_BYTES, PageNo, slot_of};
use holdfast_wire::time::Time;
use rustc_hash::{FxHashMap, FxHashSet};

use super::versions::History;

/// A stream whose reader is this far behind is given up, to be tried again.
const MAX_BACKLOG_BYTES: usize = 96 << 20;
/// Patches are cut into chunks of about this size.
const PATCH_CHUNK_BYTES: usize = 256 << 10;

static ZEROES: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

/// All that is kept for each page lies in this one record, since each record is a cache miss.
#[derive(Debug)]
pub struct Page {
    /// None once the page is zeroed: it then only remembers when.
    bytes: Option<Box<[u8; PAGE_BYTES]>>,
    /// No byte of the page has changed since.
    pub written_at: Time,
    /// Empty except in a leader, and no part of the replicated state.
    pub history: History,
}

impl Page {
    fn untouched_since(written_at: Time) -> Page {
        Page { bytes: None, written_at, history: History::default() }
    }

    pub fn is_held(&self) -> bool {
        self.bytes.is_some()
    }

    pub fn read(&self, extent: Extent) -> &[u8] {
        &self.bytes.as_deref().unwrap_or(&ZEROES)[extent.bytes()]
    }
}

/// Which pages a stream carries.
#[derive(Debug)]
enum Selection {
    All,
    /// One slot, out of this many.
    Slot(SlotId, usize),
    Named(FxHashSet<PageNo>),
}

#[derive(Debug)]
struct Stream {
    id: StreamId,
    selection: Selection,
    /// The pages still to be walked; all are at or after `passed`.
    ahead: BinaryHeap<Reverse<PageNo>>,
    passed: PageNo,
    patches: Vec<Vec<u8>>,
    backlog_bytes: usize,
}

impl Stream {
    fn carries(&self, page: PageNo) -> bool {
        match self.selection {
            Selection::All => true,
            Selection::Slot(slot, slots) => slot_of(page, slots) == slot,
            Selection::Named(ref pages) => pages.contains(&page),
        }
    }

    fn note(&mut self, page: PageNo, is_new: bool, patch: &Piece<'_>) {
        if page >= self.passed {
            self.ahead.extend(is_new.then_some(Reverse(page)));
        } else if self.backlog_bytes <= MAX_BACKLOG_BYTES && !planted(Bug::CheckpointMissesWrites) {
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

#[derive(Debug)]
pub struct Pages {
    map: FxHashMap<PageNo, Page>,
    /// The pages that hold bytes. Only a page's first write and its zeroing touch this.
    held: BTreeSet<PageNo>,
    /// Stands for every page that is missing from the map.
    absent: Page,
    streams: Vec<Stream>,
}

impl Default for Pages {
    fn default() -> Pages {
        let absent = Page::untouched_since(Time::ZERO);
        Pages { map: FxHashMap::default(), held: BTreeSet::new(), absent, streams: Vec::new() }
    }
}

impl Pages {
    pub fn count(&self) -> u64 {
        self.held.len() as u64
    }

    /// Those that were zeroed, and are not swept yet.
    pub fn emptied_count(&self) -> usize {
        self.map.len() - self.held.len()
    }

    pub fn holds(&self, page: PageNo) -> bool {
        self.held.contains(&page)
    }

    /// The first page from this one on that holds bytes.
    pub fn next_held(&self, from: PageNo) -> Option<PageNo> {
        self.held.range(from..).next().copied()
    }

    #[inline]
    pub fn get(&self, page: PageNo) -> &Page {
        self.map.get(&page).unwrap_or(&self.absent)
    }

    pub fn read(&self, extent: Extent) -> &[u8] {
        self.get(extent.page).read(extent)
    }

    /// No page that is not [known](Pages::known) has changed since.
    pub fn absent_since(&self) -> Time {
        self.absent.written_at
    }

    pub fn set_absent_since(&mut self, time: Time) {
        self.absent.written_at = time;
    }

    pub fn histories(&mut self) -> impl Iterator<Item = &mut History> {
        self.map.values_mut().map(|page| &mut page.history)
    }

    /// Those that hold bytes, and those that were zeroed since `absent_since`, each with the time of its last write.
    pub fn known(&self) -> impl Iterator<Item = (PageNo, Time)> + '_ {
        self.map.iter().map(|(&number, page)| (number, page.written_at))
    }

    /// The pages in `range` that hold bytes, in order. Costs no more than the home's size, however long the range.
    pub fn held_in(&self, range: Range<PageNo>) -> Vec<PageNo> {
        let mut held = keys_in(&self.map, range);
        held.retain(|page| self.map[page].bytes.is_some());
        held
    }

    /// With no bytes, zeroes the whole page and frees its memory.
    pub fn write(&mut self, page_no: PageNo, start: u16, bytes: &[u8], time: Time) {
        self.write_after(page_no, start, bytes, time, |_| {});
    }

    /// Shows the page to `look` first.
    #[inline]
    pub fn write_after(
        &mut self,
        page_no: PageNo,
        start: u16,
        bytes: &[u8],
        time: Time,
        look: impl FnOnce(&mut Page),
    ) {
        let entry = self.map.entry(page_no);
        let is_new = matches!(entry, Entry::Vacant(_));
        let page = entry.or_insert_with(|| Page::untouched_since(self.absent.written_at));
        look(page);
        // Adds are decided out of order.
        page.written_at = page.written_at.max(time);
        if bytes.is_empty() {
            if page.bytes.take().is_some() {
                self.held.remove(&page_no);
            }
        } else {
            let content = page.bytes.get_or_insert_with(|| {
                self.held.insert(page_no);
                Box::new([0; PAGE_BYTES])
            });
            content[usize::from(start)..][..bytes.len()].copy_from_slice(bytes);
        }
        for stream in self.streams.iter_mut().filter(|stream| stream.carries(page_no)) {
            stream.note(page_no, is_new, &Piece::Bytes { page: page_no, start, time, bytes });
        }
    }

    /// Forgets which pages were zeroed before `time`.
    pub fn sweep(&mut self, time: Time) {
        if !self.streams.is_empty() {
            return;
        }
        self.map.retain(|_, page| {
            let keep = page.bytes.is_some() || page.written_at >= time || page.history.has_undos();
            if !keep {
                self.absent.written_at = self.absent.written_at.max(page.written_at);
            }
            keep
        });
    }

    pub fn open_stream(&mut self, id: StreamId, only: Option<(SlotId, usize)>) {
        self.open_selection(id, only.map_or(Selection::All, |(slot, slots)| Selection::Slot(slot, slots)));
    }

    pub fn open_stream_of(&mut self, id: StreamId, pages: &[PageNo]) {
        self.open_selection(id, Selection::Named(pages.iter().copied().collect()));
    }

    fn open_selection(&mut self, id: StreamId, selection: Selection) {
        let mut stream = Stream {
            id,
            selection,
            ahead: BinaryHeap::new(),
            passed: 0,
            patches: Vec::new(),
            backlog_bytes: 0,
        };
        stream.ahead = match &stream.selection {
            Selection::Named(pages) => {
                pages.iter().copied().filter(|page| self.map.contains_key(page)).map(Reverse).collect()
            }
            _ => self.map.keys().copied().filter(|&page| stream.carries(page)).map(Reverse).collect(),
        };
        self.streams.push(stream);
    }

    pub fn close_stream(&mut self, id: StreamId) {
        self.streams.retain(|stream| stream.id != id);
    }

    /// The patches so far and about `chunk_bytes` of further pages, and whether those were the last. None if
    /// the stream has overrun, and is closed.
    pub fn stream(&mut self, id: StreamId, chunk_bytes: usize) -> Option<(Vec<Bytes>, bool)> {
        let stream = self.streams.iter_mut().find(|stream| stream.id == id)?;
        if std::mem::take(&mut stream.backlog_bytes) > MAX_BACKLOG_BYTES {
            self.close_stream(id);
            return None;
        }
        let mut chunks = std::mem::take(&mut stream.patches);
        let mut chunk = chunks.pop().unwrap_or_default();
        let full = chunk.len() + chunk_bytes;
        chunk.reserve(chunk_bytes + 2 * PAGE_BYTES);
        while chunk.len() < full
            && let Some(Reverse(page_no)) = stream.ahead.pop()
        {
            let page = &self.map[&page_no];
            let bytes = page.bytes.as_deref().map_or(&[][..], |bytes| bytes);
            encode(&Piece::Bytes { page: page_no, start: 0, time: page.written_at, bytes }, &mut chunk);
            stream.passed = page_no + 1;
        }
        chunks.extend((!chunk.is_empty()).then_some(chunk));
        let ended = stream.ahead.is_empty();

        Some((chunks.into_iter().map(Bytes::from).collect(), ended))
    }

    /// A hash of all the pages, for tests.
    pub fn digest(&self) -> u64 {
        use std::hash::BuildHasher;
        let held = self.map.iter().filter_map(|(page, content)| Some((page, content.bytes.as_ref()?)));
        held.fold(0, |sum, page| sum.wrapping_add(rustc_hash::FxBuildHasher.hash_one(page)))
    }
}

/// The keys of `map` that lie in `range`, in order, found by walking whichever of the two is smaller.
pub fn keys_in<V>(map: &FxHashMap<PageNo, V>, range: Range<PageNo>) -> Vec<PageNo> {
    if range.end - range.start <= map.len() as u64 {
        return range.filter(|page| map.contains_key(page)).collect();
    }
    let mut keys: Vec<PageNo> = map.keys().copied().filter(|page| range.contains(page)).collect();
    keys.sort_unstable();
    keys
}
