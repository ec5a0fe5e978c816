//! What a try has fetched, and which of it the program has seen.
//!
//! Bytes arrive in pieces, each with its own span. A piece's lines join the read set only when the program reads them,
//! and only if their span meets the try's. So everything that the program has seen held at one time, and a range that
//! was prefetched and never read can cause no conflict.

use bytes::Bytes;
use holdfast_wire::prefetch::warm;
use holdfast_wire::space::{Extent, LINE_BYTES, LineMask, Lines, PageNo};
use holdfast_wire::time::{Span, Time};
use smallvec::SmallVec;

use super::page_map::PageMap;
use super::recycle;
use super::write_buffer::runs;

pub const ALWAYS: Span = Span { from: Time::ZERO, until: Time::MAX };

pub struct ReadSet {
    pages: PageMap<Page>,
    /// The bytes of the small pieces.
    gathered: Vec<u8>,
    /// Holds an answer on its way to `gathered`.
    spare: Vec<u8>,
    /// The bytes of the others.
    large: Vec<Bytes>,
    /// Every line that the program has read holds over all of this. Never empty.
    pub span: Span,
    /// The latest start of any piece's span, or of the try's.
    pub newest: Time,
    /// The try's first. A line joins only if its span reaches this, or if it is pinned.
    stamp: Time,
    /// No further line joins with a span that ends before this.
    pub leapt_at: Time,
    /// Zero only if no page has a piece.
    pub held_bytes: usize,
    /// The process was seen to have the memory for the try to hold this much.
    pub checked_bytes: usize,
}

struct Page {
    read: LineMask,
    /// The lines that were read hold until here.
    until: Time,
    fetches: u8,
    pieces: SmallVec<[Piece; 1]>,
}

struct Piece {
    /// The lines that it supplies; no other piece does.
    lines: LineMask,
    /// Those of them that have joined the read set.
    joined: LineMask,
    /// Where in the page its bytes start.
    start: u16,
    held: Held,
    span: Span,
    source: Source,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Home,
    /// From a home that accepts no write to it at a time before the try began, though its span may end before the stamp.
    Pinned,
    Cache,
    /// A home has sent it unasked, so the program may never want it.
    Guess,
}

/// Where a [`ReadSet`] holds some bytes.
#[derive(Clone, Copy)]
pub struct Held {
    /// In which of the large buffers, if not among the gathered bytes.
    large: Option<u32>,
    at: usize,
}

impl Held {
    pub fn skip(self, bytes: usize) -> Held {
        Held { at: self.at + bytes, ..self }
    }
}

impl Default for ReadSet {
    fn default() -> ReadSet {
        ReadSet {
            pages: PageMap::default(),
            gathered: Vec::new(),
            spare: Vec::new(),
            large: Vec::new(),
            span: ALWAYS,
            newest: Time::ZERO,
            stamp: Time::ZERO,
            leapt_at: Time::ZERO,
            held_bytes: 0,
            checked_bytes: 0,
        }
    }
}

impl Page {
    fn fetched(&self) -> LineMask {
        self.pieces.iter().fold(0, |mask, piece| mask | piece.lines)
    }

    #[inline]
    fn copy(&self, extent: Extent, lines: LineMask, (gathered, large): (&[u8], &[Bytes]), into: &mut [u8]) {
        let wanted = extent.bytes();
        for piece in &self.pieces {
            let bytes = piece.held.large.map_or(gathered, |nth| &large[nth as usize]);
            for run in runs(lines & piece.lines) {
                let (from, to) =
                    ((run.start * LINE_BYTES).max(wanted.start), (run.end * LINE_BYTES).min(wanted.end));
                let source = &bytes[piece.held.at + from - usize::from(piece.start)..][..to - from];
                into[from - wanted.start..to - wanted.start].copy_from_slice(source);
            }
        }
    }
}

impl ReadSet {
    pub fn clear(&mut self) {
        if self.held_bytes == 0 {
            self.pages.clear_unseen()
        } else {
            self.pages.clear()
        }
        self.drop_pieces();
        recycle(&mut self.gathered);
        recycle(&mut self.spare);
        recycle(&mut self.large);
        self.span = ALWAYS;
        self.newest = Time::ZERO;
        self.stamp = Time::ZERO;
        self.leapt_at = Time::ZERO;
    }

    #[inline]
    pub fn warm(&self) {
        self.pages.warm();
    }

    /// No line joins that is not known to hold at `stamp` or later, unless it is pinned. The first call comes before any line has joined.
    pub fn start_at(&mut self, stamp: Time) {
        if self.stamp == Time::ZERO {
            self.stamp = stamp;
            self.newest = self.newest.max(stamp);
        }
    }

    /// An empty buffer, which may come back through [`ReadSet::hold_gathered`].
    pub fn lend_buffer(&mut self) -> Vec<u8> {
        std::mem::take(if self.gathered.is_empty() { &mut self.gathered } else { &mut self.spare })
    }

    /// Keeps the bytes of about so many pages, for [`ReadSet::insert`].
    pub fn hold_gathered(&mut self, mut bytes: Vec<u8>, pages: usize) -> Held {
        let held = Held { large: None, at: self.gathered.len() };
        self.pages.expect(pages);
        self.held_bytes += bytes.len();
        if self.gathered.is_empty() {
            warm(&bytes, 0..bytes.len());
            self.gathered = bytes;
        } else {
            self.gathered.append(&mut bytes);
            self.spare = bytes;
        }
        held
    }

    pub fn hold(&mut self, bytes: Bytes) -> Held {
        self.held_bytes += bytes.len();
        let nth = u32::try_from(self.large.len()).expect("a try lets go of its bytes long before");
        self.large.push(bytes);
        Held { large: Some(nth), at: 0 }
    }

    /// The page's lines that are at hand, and how often it has been fetched from.
    #[inline]
    pub fn fetched(&self, page: PageNo) -> (LineMask, u8) {
        self.pages.get(page).map_or((0, 0), |page| (page.fetched(), page.fetches))
    }

    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    pub fn read_lines(&self, page: PageNo) -> LineMask {
        self.pages.get(page).map_or(0, |page| page.read)
    }

    pub fn read(&self) -> impl Iterator<Item = Lines> {
        self.read_until(Time::MAX)
    }

    /// The lines that were read, and are not known to hold after `time`.
    pub fn read_until(&self, time: Time) -> impl Iterator<Item = Lines> {
        let short = self.pages.iter().filter(move |(_, page)| page.read != 0 && page.until <= time);
        short.map(|(page, state)| Lines { page, mask: state.read })
    }

    /// The lines that were fetched but not read, and are not known to hold after `time`, each with its span's end.
    pub fn unread_until(&self, time: Time) -> impl Iterator<Item = (Lines, Time)> {
        self.pages.iter().flat_map(move |(page, state)| {
            let short = state
                .pieces
                .iter()
                .filter(move |piece| piece.lines != piece.joined && piece.span.until <= time);
            short.map(move |piece| (Lines { page, mask: piece.lines & !piece.joined }, piece.span.until))
        })
    }

    /// `extent` is whole lines.
    pub fn insert(&mut self, extent: Extent, held: Held, span: Span) {
        self.insert_piece(extent, held, span, Source::Home);
    }

    /// Likewise, with a pin that the try can count on.
    pub fn insert_pinned(&mut self, extent: Extent, held: Held, span: Span) {
        self.insert_piece(extent, held, span, Source::Pinned);
    }

    /// Has `copy` append the bytes of `extent`, which is whole lines, and keeps them if it returns their span.
    #[inline]
    pub fn insert_copy(&mut self, extent: Extent, copy: impl FnOnce(&mut Vec<u8>) -> Option<Span>) -> bool {
        let held = Held { large: None, at: self.gathered.len() };
        let Some(span) = copy(&mut self.gathered) else { return false };
        self.held_bytes += usize::from(extent.len);
        self.insert_piece(extent, held, span, Source::Cache);
        true
    }

    /// Keeps lines that were not asked for. `bytes` has them one after another.
    pub fn insert_extras(&mut self, lines: Lines, mut bytes: &[u8], span: Span) {
        for extent in lines.extents() {
            let its = bytes.split_off(..usize::from(extent.len)).expect("each line has its bytes");
            let held = Held { large: None, at: self.gathered.len() };
            self.gathered.extend_from_slice(its);
            self.held_bytes += its.len();
            self.insert_piece(extent, held, span, Source::Guess);
        }
    }

    /// Likewise for one extent of bytes that are held already.
    pub fn insert_guess(&mut self, extent: Extent, held: Held, span: Span) {
        self.insert_piece(extent, held, span, Source::Guess);
    }

    pub fn bytes(&self, held: Held, len: usize) -> &[u8] {
        let bytes = held.large.map_or(&self.gathered[..], |large| &self.large[large as usize]);
        &bytes[held.at..][..len]
    }

    fn insert_piece(&mut self, extent: Extent, held: Held, span: Span, source: Source) {
        let new = || Page { read: 0, until: Time::MAX, fetches: 0, pieces: SmallVec::new() };
        let page = self.pages.get_or_insert_with(extent.page, new);
        let lines = extent.lines() & !page.fetched();
        page.fetches = page.fetches.saturating_add(u8::from(matches!(source, Source::Home | Source::Pinned)));
        if lines != 0 {
            self.held_bytes += size_of::<Page>();
            self.newest = self.newest.max(span.from);
            page.pieces.push(Piece { lines, joined: 0, start: extent.start, held, span, source });
        }
    }

    /// Adds the lines to the read set, and [copies](ReadSet::copy) them. False if some are not at hand, or their span does not meet
    /// the try's or ends too early.
    pub fn join(&mut self, extent: Extent, mask: LineMask, into: &mut [u8]) -> bool {
        let Some(page) = self.pages.get_mut(extent.page).filter(|page| mask & !page.fetched() == 0) else {
            return false;
        };
        for piece in page.pieces.iter_mut().filter(|piece| mask & piece.lines & !piece.joined != 0) {
            let span = Span {
                from: self.span.from.max(piece.span.from),
                until: self.span.until.min(piece.span.until),
            };
            let is_too_early = piece.span.until < self.stamp && piece.source != Source::Pinned;
            if span.from > span.until || is_too_early || piece.span.until < self.leapt_at {
                return false;
            }
            self.span = span;
            piece.joined |= mask & piece.lines;
            page.read |= piece.joined;
            page.until = page.until.min(piece.span.until);
        }
        page.copy(extent, mask, (&self.gathered, &self.large), into);
        true
    }

    /// Copies what lies on `lines`, which are at hand, into the same place of `into`, which stands for `extent`.
    pub fn copy(&self, extent: Extent, lines: LineMask, into: &mut [u8]) {
        if let Some(page) = self.pages.get(extent.page) {
            page.copy(extent, lines, (&self.gathered, &self.large), into);
        }
    }

    /// A home has confirmed that these lines, which were read, hold until `until`. Follow with [`ReadSet::widen`].
    pub fn confirm_read(&mut self, lines: &[Lines], until: Time) {
        for lines in lines {
            if let Some(page) = self.pages.get_mut(lines.page) {
                page.until = page.until.max(until);
            }
        }
    }

    /// Extends whatever is not known to hold at `target`. Given lines and a time at which they are known to hold,
    /// `holds_until` may tell a later one.
    pub fn extend(&mut self, target: Time, holds_until: impl Fn(Lines, Time) -> Option<Time>) {
        for (number, page) in self.pages.iter_mut() {
            let extend = |mask, until: &mut Time| {
                if mask != 0 && *until < target {
                    let later = holds_until(Lines { page: number, mask }, *until);
                    *until = later.unwrap_or_default().max(*until);
                }
            };
            extend(page.read, &mut page.until);
            for piece in page.pieces.iter_mut().filter(|piece| piece.lines != piece.joined) {
                extend(piece.lines, &mut piece.span.until);
            }
        }
        self.widen();
    }

    pub fn widen(&mut self) {
        self.span.until = self.pages.iter().map(|(_, page)| page.until).min().unwrap_or(Time::MAX);
    }

    /// The page's lines that are at hand only as extras.
    pub fn extras(&self, page: PageNo) -> LineMask {
        let pieces = self.pages.get(page).into_iter().flat_map(|page| &page.pieces);
        pieces.filter(|piece| piece.source == Source::Guess).fold(0, |mask, piece| mask | piece.lines)
    }

    /// A home has confirmed that these unread lines hold until `until`, or has not, and they are dropped.
    pub fn confirm_unread(&mut self, lines: Lines, until: Option<Time>) {
        let pieces = self.pages.get_mut(lines.page).into_iter().flat_map(|page| &mut page.pieces);
        for piece in pieces.filter(|piece| piece.lines & lines.mask != 0) {
            match until {
                Some(until) => piece.span.until = piece.span.until.max(until),
                None => piece.lines = piece.joined,
            }
        }
    }

    /// Lets go of the bytes. What is read again is fetched again, and must join again.
    pub fn drop_pieces(&mut self) {
        self.pages.iter_mut().for_each(|(_, page)| page.pieces = SmallVec::new());
        self.gathered.clear();
        self.large.clear();
        self.held_bytes = 0;
        self.checked_bytes = 0;
    }
}
