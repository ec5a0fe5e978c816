//! What a try has fetched, and which of it the program has seen.
//!
//! Bytes arrive in pieces, each with its own span. A piece's lines join the read set only when the program reads them,
//! and only if their span meets the try's. So everything that the program has seen held at one time, and a range that
//! was prefetched and never read can cause no conflict.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::write_buffer::runs;
use crate::space::{Extent, LINE_BYTES, LineMask, Lines, PageNo};
use crate::time::{Span, Time};

pub const ALWAYS: Span = Span { from: Time::ZERO, until: Time::MAX };

pub struct ReadSet {
    pages: FxHashMap<PageNo, Page>,
    /// Every line that the program has read holds over all of this. Never empty.
    pub span: Span,
    /// The latest start of any piece's span.
    pub newest: Time,
    pub held_bytes: usize,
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
    /// Where in the page `bytes` start.
    start: usize,
    bytes: Bytes,
    span: Span,
}

impl Default for ReadSet {
    fn default() -> ReadSet {
        ReadSet { pages: FxHashMap::default(), span: ALWAYS, newest: Time::ZERO, held_bytes: 0 }
    }
}

impl Page {
    fn fetched(&self) -> LineMask {
        self.pieces.iter().fold(0, |mask, piece| mask | piece.lines)
    }
}

impl ReadSet {
    pub fn reserve(&mut self, pages: usize) {
        self.pages.reserve(pages);
    }

    /// The page's lines that are at hand, and how often it has been fetched from.
    pub fn fetched(&self, page: PageNo) -> (LineMask, u8) {
        self.pages.get(&page).map_or((0, 0), |page| (page.fetched(), page.fetches))
    }

    pub fn read_lines(&self, page: PageNo) -> LineMask {
        self.pages.get(&page).map_or(0, |page| page.read)
    }

    pub fn read(&self) -> impl Iterator<Item = Lines> {
        self.read_until(Time::MAX)
    }

    /// The lines that were read, and are not known to hold after `time`.
    pub fn read_until(&self, time: Time) -> impl Iterator<Item = Lines> {
        let short = self.pages.iter().filter(move |(_, page)| page.read != 0 && page.until <= time);
        short.map(|(&page, state)| Lines { page, mask: state.read })
    }

    /// The lines that were fetched but not read, and are not known to hold after `time`, each with its span's end.
    pub fn unread_until(&self, time: Time) -> impl Iterator<Item = (Lines, Time)> {
        self.pages.iter().flat_map(move |(&page, state)| {
            let short = state
                .pieces
                .iter()
                .filter(move |piece| piece.lines != piece.joined && piece.span.until <= time);
            short.map(move |piece| (Lines { page, mask: piece.lines & !piece.joined }, piece.span.until))
        })
    }

    /// `extent` is whole lines.
    pub fn insert(&mut self, extent: Extent, bytes: Bytes, span: Span) {
        let new = || Page { read: 0, until: Time::MAX, fetches: 0, pieces: SmallVec::new() };
        let page = self.pages.entry(extent.page).or_insert_with(new);
        let lines = extent.lines() & !page.fetched();
        page.fetches = page.fetches.saturating_add(1);
        if lines != 0 {
            self.held_bytes += bytes.len() + size_of::<Page>();
            self.newest = self.newest.max(span.from);
            page.pieces.push(Piece { lines, joined: 0, start: extent.bytes().start, bytes, span });
        }
    }

    /// Adds the lines to the read set. False if some are not at hand, or their span does not meet the try's.
    pub fn join(&mut self, Lines { page, mask }: Lines) -> bool {
        let Some(page) = self.pages.get_mut(&page).filter(|page| mask & !page.fetched() == 0) else {
            return false;
        };
        for piece in page.pieces.iter_mut().filter(|piece| mask & piece.lines & !piece.joined != 0) {
            let span = Span {
                from: self.span.from.max(piece.span.from),
                until: self.span.until.min(piece.span.until),
            };
            if span.from > span.until {
                return false;
            }
            self.span = span;
            piece.joined |= mask & piece.lines;
            page.read |= piece.joined;
            page.until = page.until.min(piece.span.until);
        }
        true
    }

    /// Copies what lies on `lines`, which are at hand, into the same place of `into`, which stands for `extent`.
    pub fn copy(&self, extent: Extent, lines: LineMask, into: &mut [u8]) {
        let wanted = extent.bytes();
        for piece in self.pages.get(&extent.page).into_iter().flat_map(|page| &page.pieces) {
            for run in runs(lines & piece.lines) {
                let (from, to) =
                    ((run.start * LINE_BYTES).max(wanted.start), (run.end * LINE_BYTES).min(wanted.end));
                let source = &piece.bytes[from - piece.start..to - piece.start];
                into[from - wanted.start..to - wanted.start].copy_from_slice(source);
            }
        }
    }

    /// A home has confirmed that these lines, which were read, hold until `until`. Follow with [`ReadSet::widen`].
    pub fn confirm_read(&mut self, lines: &[Lines], until: Time) {
        for lines in lines {
            self.pages.entry(lines.page).and_modify(|page| page.until = page.until.max(until));
        }
    }

    pub fn widen(&mut self) {
        self.span.until = self.pages.values().map(|page| page.until).min().unwrap_or(Time::MAX);
    }

    /// A home has confirmed that these unread lines hold until `until`, or has not, and they are dropped.
    pub fn confirm_unread(&mut self, lines: Lines, until: Option<Time>) {
        let pieces = self.pages.get_mut(&lines.page).into_iter().flat_map(|page| &mut page.pieces);
        for piece in pieces.filter(|piece| piece.lines & lines.mask != 0) {
            match until {
                Some(until) => piece.span.until = piece.span.until.max(until),
                None => piece.lines = piece.joined,
            }
        }
    }

    /// Lets go of the bytes. What is read again is fetched again, and must join again.
    pub fn drop_pieces(&mut self) {
        self.pages.values_mut().for_each(|page| page.pieces.clear());
        self.held_bytes = 0;
    }
}
