//! The cached lines of some of one home's pages.
//!
//! Only a line's newest version is kept, since a try that read an older one could not commit. Every line here is
//! subscribed. It holds from its own time up to the home's last notice, or just at its own time if that is later.
//!
//! Lines and notices come by several ways, in any order. Two rules, both by logical time, make up for that:
//! - A write that was proposed at time `p` drops the copies from before `p`. A later copy has that write in it, or
//!   has outlived its abort.
//! - A copy that arrives is refused if a write is known that was proposed after the copy's span.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use holdfast_planted::{Bug, planted};
use holdfast_wire::message::FeedCursor;
use holdfast_wire::space::{LINE_BYTES, LineMask, Lines, PageNo, each_line};
use holdfast_wire::time::{Span, Time};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::line_hash;
use super::whereabouts::Whereabouts;

/// What a page costs beside its lines: its record, with the hash table's slack, and its place in the ring.
const PAGE_OVERHEAD_BYTES: usize = 2 * size_of::<(PageNo, Page)>();
/// With fewer in each shard, the whole cache fits in the processor's.
const MANY_PAGES: usize = 8;

#[derive(Debug, Default)]
pub struct Shard {
    /// It has seen, as a write, every entry of the feed from here on. None before its home has subscribed anything.
    known_from: Option<FeedCursor>,
    /// Counts the times that it was locked for a change.
    pub revision: u64,
    pages: FxHashMap<PageNo, Page>,
    /// Every page once, in the order in which eviction looks at them.
    ring: VecDeque<PageNo>,
    held_bytes: usize,
    /// By a hash of the line, the latest time proposed for a write to it. Lines that collide are refused more often.
    /// Empty until the first write is known.
    latest_writes: Vec<Time>,
}

#[derive(Debug, Default)]
struct Page {
    /// The lines that have room in `bytes`, in order.
    slots: LineMask,
    bytes: Box<[[u8; LINE_BYTES]]>,
    /// Those of them that hold. The others have changed.
    valid: LineMask,
    /// The valid lines hold from this time, unless they are among the `young`. The notices have passed it.
    from: Time,
    /// Lines with times of their own. No line is in two.
    young: SmallVec<[(LineMask, Time); 2]>,
    /// The lines that some try has found here since eviction last passed.
    used: AtomicU64,
    /// The lines that were fetched ahead, and that no try has wanted yet.
    ahead: AtomicU64,
}

/// Why lines are put in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// A try has read or written them.
    Wanted,
    Ahead,
}

/// A home's two answers differ about one time.
pub struct Contradiction;

/// What the cache has of a page.
#[derive(Clone, Copy, Default)]
pub struct Holdings {
    pub valid: LineMask,
    /// It had these, and they have changed.
    pub changed: LineMask,
}

impl Shard {
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// A place in the feed that no prepare which is sent from now on can precede.
    pub fn known_from(&self) -> Option<FeedCursor> {
        self.known_from
    }

    /// Whether it would know if a subscription that began there had ended.
    pub fn has_followed(&self, cursor: FeedCursor) -> bool {
        self.known_from.is_some_and(|known| known.term == cursor.term && known.sequence <= cursor.sequence)
    }

    pub fn holdings(&self, page: PageNo) -> Holdings {
        let holdings = |page: &Page| Holdings { valid: page.valid, changed: page.slots & !page.valid };
        self.pages.get(&page).map(holdings).unwrap_or_default()
    }

    /// A span over which all the lines hold, if all are here. It may be empty. `noticed`: the time of the last notice.
    pub fn span_of(&self, lines: Lines, noticed: Time) -> Option<Span> {
        self.pages.get(&lines.page)?.span_of(lines.mask, noticed)
    }

    /// Appends the lines, if all are here and `accept` takes their span. Also returns how many were fetched ahead for this.
    #[inline]
    pub fn copy(
        &self,
        lines: Lines,
        noticed: Time,
        accept: impl FnOnce(Span) -> bool,
        into: &mut Vec<u8>,
        whereabouts: &Whereabouts,
    ) -> Option<(Span, u32)> {
        let (number, page) = self.pages.get_key_value(&lines.page)?;
        if page.slots == LineMask::MAX && self.pages.len() >= MANY_PAGES {
            whereabouts.note(lines.page, std::ptr::from_ref(number).cast(), page.bytes.as_ptr().cast());
        }
        let span = page.span_of(lines.mask, noticed).filter(|&span| accept(span))?;
        each_line(lines.mask).for_each(|line| into.extend_from_slice(&page.bytes[page.rank(line)]));
        let mut were_ahead = 0;
        // Most hits change nothing, and a store would take the record from every other core.
        if lines.mask & (!page.used.load(Relaxed) | page.ahead.load(Relaxed)) != 0 {
            page.used.fetch_or(lines.mask, Relaxed);
            were_ahead = page.ahead.fetch_and(!lines.mask, Relaxed) & lines.mask;
        }
        Some((span, were_ahead.count_ones()))
    }

    pub fn show(&self, noticed: Time, mut look: impl FnMut(Lines, &[u8], Span)) {
        for (&number, page) in &self.pages {
            for (mask, from) in page.groups() {
                for extent in (Lines { page: number, mask }).extents() {
                    let bytes = &page.bytes[page.rank(extent.bytes().start / LINE_BYTES)..].as_flattened();
                    look(extent.into(), &bytes[..extent.len.into()], Span { from, until: from.max(noticed) });
                }
            }
        }
    }

    /// Puts in lines that were subscribed while they held over `span`, unless they may have changed since.
    pub fn insert(
        &mut self,
        lines: Lines,
        bytes: &[u8],
        span: Span,
        origin: Origin,
        noticed: Time,
    ) -> Result<(), Contradiction> {
        assert_eq!(bytes.len(), lines.len_bytes(), "the bytes are those of the lines");
        let is_late = |&line: &usize| self.latest_write(lines.page, line) > span.until;
        let late = each_line(lines.mask).filter(is_late).fold(0, |mask, line| mask | 1 << line);
        let mut new = lines.mask & if planted(Bug::LateLineCached) { LineMask::MAX } else { !late };
        if new == 0 {
            return Ok(());
        }
        let page = self.pages.entry(lines.page).or_insert_with(|| {
            self.ring.push_back(lines.page);
            self.held_bytes += PAGE_OVERHEAD_BYTES;
            Page::default()
        });
        let bytes_of = |line: usize| &bytes[rank(lines.mask, line) * LINE_BYTES..][..LINE_BYTES];
        for (mask, from) in page.groups() {
            let meets = span.meets(Span { from, until: from.max(noticed) });
            if meets && each_line(mask & lines.mask).any(|line| page.bytes[page.rank(line)] != bytes_of(line))
            {
                return Err(Contradiction);
            }
            if from >= span.from {
                new &= !mask;
            }
        }
        self.held_bytes += (new & !page.slots).count_ones() as usize * LINE_BYTES;
        page.resize(page.slots | new);
        for line in each_line(new) {
            let place = page.rank(line);
            page.bytes[place].copy_from_slice(bytes_of(line));
        }
        match origin {
            Origin::Wanted => *page.ahead.get_mut() &= !new,
            Origin::Ahead => *page.ahead.get_mut() |= new & !page.valid,
        }
        page.invalidate(new);
        page.fold_times(noticed);
        page.valid |= new;
        page.young.extend((new != 0).then_some((new, span.from)));
        Ok(())
    }

    /// A write to the lines was proposed for `time`. Returns the lines that this drops, and those of them that some try had wanted.
    pub fn note_write(&mut self, lines: Lines, time: Time, table_len: usize) -> (LineMask, LineMask) {
        self.latest_writes.resize(table_len, Time::ZERO);
        for line in each_line(lines.mask) {
            let latest = &mut self.latest_writes[line_hash(lines.page, line) % table_len];
            *latest = time.max(*latest);
        }
        let Some(page) = self.pages.get_mut(&lines.page) else { return (0, 0) };
        let older = page.groups().filter(|&(_, from)| from < time).fold(0, |all, (mask, _)| all | mask);
        let dropped = older & lines.mask;
        page.invalidate(dropped);
        (dropped, dropped & !*page.ahead.get_mut())
    }

    fn latest_write(&self, page: PageNo, line: usize) -> Time {
        let place = line_hash(page, line).checked_rem(self.latest_writes.len());
        place.map_or(Time::ZERO, |place| self.latest_writes[place])
    }

    /// Drops the lines, whatever their age.
    pub fn invalidate(&mut self, lines: Lines) {
        if let Some(page) = self.pages.get_mut(&lines.page) {
            page.invalidate(lines.mask);
        }
    }

    /// Every subscription is void, and the feed is followed from `cursor`. What is known of writes stays true.
    pub fn restart(&mut self, cursor: Option<FeedCursor>) {
        self.known_from = cursor;
        if !planted(Bug::LinesOutliveFeed) {
            self.pages = FxHashMap::default();
            self.ring = VecDeque::new();
            self.held_bytes = 0;
        }
    }

    /// The page has left its home. That has no time by which to tell a late copy, so none that was subscribed before
    /// `cursor` is taken in.
    pub fn note_departure(&mut self, page: PageNo, cursor: FeedCursor) {
        if !planted(Bug::LinesOutliveMove) {
            self.invalidate(Lines { page, mask: LineMask::MAX });
            self.known_from = Some(cursor);
        }
    }

    /// One step of the clock algorithm: the next page loses the lines that no try has found since the last.
    pub fn evict_some(&mut self) {
        let number = self.ring.pop_front().expect("every byte belongs to a page in the ring");
        let page = self.pages.get_mut(&number).expect("the ring has only pages that are here");
        let kept = page.slots & std::mem::take(page.used.get_mut());
        self.held_bytes -= (page.slots & !kept).count_ones() as usize * LINE_BYTES;
        if kept == 0 {
            self.pages.remove(&number);
            self.held_bytes -= PAGE_OVERHEAD_BYTES;
        } else {
            page.invalidate(!kept);
            page.resize(kept);
            self.ring.push_back(number);
        }
    }
}

/// How many of the mask's lines come before this one.
#[inline]
fn rank(mask: LineMask, line: usize) -> usize {
    (mask & !(LineMask::MAX << line)).count_ones() as usize
}

impl Page {
    #[inline]
    fn rank(&self, line: usize) -> usize {
        rank(self.slots, line)
    }

    /// The valid lines, by the time from which they hold.
    #[inline]
    fn groups(&self) -> impl Iterator<Item = (LineMask, Time)> {
        let old = self.young.iter().fold(self.valid, |old, (mask, _)| old & !mask);
        self.young.iter().copied().chain([(old, self.from)])
    }

    #[inline]
    fn span_of(&self, mask: LineMask, noticed: Time) -> Option<Span> {
        (mask & !self.valid == 0).then(|| {
            let groups = self.groups().filter(|(group, _)| group & mask != 0);
            groups.fold(Span { from: Time::ZERO, until: Time::MAX }, |span, (_, from)| Span {
                from: span.from.max(from),
                until: span.until.min(from.max(noticed)),
            })
        })
    }

    fn invalidate(&mut self, mask: LineMask) {
        self.valid &= !mask;
        self.young.retain(|(young, _)| {
            *young &= !mask;
            *young != 0
        });
    }

    /// Lines can share the latest of their times once the notices have passed it, since all hold then.
    fn fold_times(&mut self, noticed: Time) {
        self.young.retain(|&mut (_, from)| {
            if from <= noticed {
                self.from = self.from.max(from);
            }
            from > noticed
        });
        self.young.shrink_to_fit();
    }

    fn resize(&mut self, slots: LineMask) {
        if slots != self.slots {
            let old = |line| {
                if self.slots >> line & 1 == 1 { self.bytes[self.rank(line)] } else { [0; LINE_BYTES] }
            };
            let mut bytes = Vec::with_capacity(slots.count_ones() as usize);
            bytes.extend(each_line(slots).map(old));
            self.bytes = bytes.into();
            self.slots = slots;
        }
    }
}
