//! Reading ahead of a scan: three misses in a row along the addresses, or at equal distances.
//!
//! Each further miss brings twice as much as the scan has covered, within a [`Window`] that follows the link. So what is wasted is
//! bounded by what was used. A writing try gets only lines that nobody is using, and they join its read set only if it reads them.
//! It takes no turn and no claim for a guess until its section has lost twice, and never waits long for one.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{HomeReply, LinesAhead, ReadAhead, Subscriber};
use holdfast_wire::space::{Extent, Lines, OFFSET_LIMIT, PAGE_BYTES, PageNo, RUN_BYTES};
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::reading::{Extents, MAX_EXTENTS_PER_READ, MAX_FETCH_BYTES};
use super::{Mode, Try};
use crate::Window;
use crate::port::{Port, Query, Question};

/// A scan may skip this much, and still have all that lies ahead of it fetched.
const NEAR_BYTES: u64 = 2 * PAGE_BYTES as u64;
/// A loop may walk through several arrays side by side.
const MAX_SCANS: usize = 8;
const MISSES_REMEMBERED: usize = 2 * MAX_SCANS;
const FIRST_WINDOW_BYTES: usize = 32 << 10;

/// What a try knows of its scans. Many tries may be open, and most never miss in a single read, so most of it is made late.
#[derive(Default)]
pub struct Scans {
    /// What the program is reading, if it has had to wait for that.
    pub wanted: Range<u64>,
    seen: Option<Box<Seen>>,
}

impl Scans {
    pub fn has_any(&self) -> bool {
        self.seen.as_ref().is_some_and(|seen| !seen.scans.is_empty())
    }

    /// A read-only try's pages that have come ahead, as of its stamp.
    pub fn pages(&self) -> Option<&FxHashMap<PageNo, Bytes>> {
        Some(&self.seen.as_ref()?.pages)
    }

    pub fn pages_mut(&mut self) -> Option<&mut FxHashMap<PageNo, Bytes>> {
        Some(&mut self.seen.as_mut()?.pages)
    }
}

#[derive(Default)]
struct Seen {
    /// Where the latest misses began that belong to no scan, oldest first.
    misses: SmallVec<[u64; MISSES_REMEMBERED]>,
    /// The one that missed last comes last.
    scans: Vec<Scan>,
    window: Option<Box<Window>>,
    /// When the read ahead that is under way was asked for, and its bytes.
    asked: Option<(Now, usize)>,
    pages: FxHashMap<PageNo, Bytes>,
}

#[derive(Clone, Copy)]
struct Scan {
    first: u64,
    /// Where its last miss began.
    last: u64,
    /// From there, how far it has been asked for.
    asked_bytes: u64,
    /// None if it reads nearly everything.
    stride: Option<u64>,
}

impl Scan {
    fn through([first, second, third]: [u64; 3], len: u64, gap: u64) -> Option<Scan> {
        let steps = [first.abs_diff(second), second.abs_diff(third)];
        let is_near = steps[0] <= len + NEAR_BYTES && steps[1] <= len + gap;
        let is_straight = !steps.contains(&0) && (first < second) == (second < third);
        let stride = (!is_near).then_some(steps[0]);
        (is_straight && (is_near || steps[0] == steps[1])).then_some(Scan {
            first,
            last: third,
            asked_bytes: 0,
            stride,
        })
    }

    fn is_forward(&self) -> bool {
        self.first < self.last
    }

    fn leads_to(&self, at: u64, len: u64, gap: u64) -> bool {
        let step = self.last.abs_diff(at);
        let is_in_step = self.stride.is_none_or(|stride| step.is_multiple_of(stride));
        let reach = self.asked_bytes + self.stride.unwrap_or(len + gap);
        step != 0 && (self.last < at) == self.is_forward() && is_in_step && step <= reach
    }

    /// What to ask for after a miss of `len` bytes, if the pages may come to `most_bytes`.
    fn extend(&mut self, len: u64, most_bytes: u64) -> Vec<Range<u64>> {
        let (last, is_forward) = (self.last, self.is_forward());
        let room = if is_forward { OFFSET_LIMIT.saturating_sub(last + len) } else { last };
        let ahead = (2 * self.first.abs_diff(last)).min(room);
        let Some(stride) = self.stride else {
            self.asked_bytes = ahead.min(most_bytes);
            let range = match is_forward {
                true => last + len..last + len + self.asked_bytes,
                false => last - self.asked_bytes..last,
            };
            return vec![range];
        };
        let count = (ahead / stride).min(most_bytes / len.next_multiple_of(PAGE_BYTES as u64));
        self.asked_bytes = count * stride;
        let starts =
            (1..=count).map(|nth| if is_forward { last + nth * stride } else { last - nth * stride });
        starts.map(|start| start..start + len).collect()
    }
}

impl Seen {
    /// Returns the scan to which the miss belongs. One may pass a `gap` without a miss.
    fn note_miss(&mut self, at: u64, len: u64, gap: u64) -> Option<&mut Scan> {
        let scan = match self.scans.iter().rposition(|scan| scan.leads_to(at, len, gap)) {
            Some(place) => Some(Scan { last: at, ..self.scans.remove(place) }),
            None => (0..self.misses.len()).rev().find_map(|second| {
                let mut earlier = self.misses[..second].iter().rev();
                earlier.find_map(|&first| Scan::through([first, self.misses[second], at], len, gap))
            }),
        };
        let Some(scan) = scan else {
            if self.misses.len() == MISSES_REMEMBERED {
                self.misses.remove(0);
            }
            self.misses.push(at);
            return None;
        };
        if self.scans.len() == MAX_SCANS {
            self.scans.remove(0);
        }
        self.scans.push(scan);
        self.scans.last_mut()
    }
}

impl<P: Port> Try<P> {
    /// The program's read is about to go to a home. Returns what lies ahead of it, but for homes that are out of reach.
    pub(super) fn lines_ahead(&mut self) -> Vec<Lines> {
        // A read-only try's second miss in a run may bring the rest of that.
        let gap = if self.mode() == Mode::ReadOnly { RUN_BYTES } else { NEAR_BYTES };
        let Range { start, end } = std::mem::take(&mut self.this.scans.wanted);
        if start >= end {
            return Vec::new();
        }
        let scans = self.this.scans.seen.get_or_insert_default();
        let most_bytes = scans.window.as_ref().map_or(FIRST_WINDOW_BYTES, |window| window.bytes());
        let Some(scan) = scans.note_miss(start, end - start, gap) else {
            return Vec::new();
        };
        let ranges = scan.extend(end - start, most_bytes as u64);
        let extents =
            ranges.into_iter().flat_map(|range| Extent::split(range.start, range.end - range.start));
        let is_reachable =
            |extent: &Extent| self.shared.is_reachable(self.this.slot_map.home_of(extent.page));
        let lines = Vec::from_iter(extents.filter(is_reachable).map(Lines::from));
        let bytes = lines.len() * PAGE_BYTES;
        if !self.has_room_to_fetch(bytes) {
            return Vec::new();
        }
        self.this.scans.seen.get_or_insert_default().asked = Some((self.port.now(), bytes));
        lines
    }

    /// Returns a writing try's questions for the lines ahead. One that must claim adds to `claimed` those that its section has read
    /// before. It may never come to the others, so it does without any that do not come soon.
    pub(super) fn ask_ahead_of_scan(
        &mut self,
        subscriber: &mut Option<Subscriber>,
        claimed: &mut Extents,
    ) -> Vec<Question> {
        let ahead = self.lines_ahead();
        if ahead.is_empty() {
            return Vec::new();
        }
        let (cache, mut by_home) = (&self.this.slot_map.cache, BTreeMap::<HomeId, Vec<Lines>>::new());
        *subscriber = subscriber.filter(|_| cache.has_room(ahead.len() * PAGE_BYTES));
        let (subscriber, mut unread) = (*subscriber, Extents::new());
        for Lines { page, mask } in ahead {
            let home = self.this.slot_map.home_of(page);
            let missing =
                mask & self.this.writes.unsettled(Extent::whole(page)) & !self.this.reads.fetched(page).0;
            let known = Lines { page, mask: missing & self.history.scanned_and_to_claim(page) };
            claimed.extend(known.extents());
            let guessed = Lines { page, mask: missing & !known.mask & !self.history.contended_lines(page) };
            // The claims of a process that limps hold others up for long.
            if !self.history.takes_extras() && !self.shared.limps() {
                unread.extend(guessed.extents());
                continue;
            }
            // Without a notice that reaches the try, the cache's lines would each cost a round trip.
            let mask = match cache.lines.noticed(home) >= self.least_cached_time() {
                true => cache.lines.lacking(home, guessed),
                false => guessed.mask & !cache.lines.policy.hot_lines(guessed),
            };
            if mask != 0 {
                by_home.entry(home).or_default().push(Lines { page, mask });
                if subscriber.is_some() {
                    cache.lines.policy.expect(page);
                }
            }
        }
        let at_least = self.latest_seen().max(self.least_cached_time());
        let questions = by_home.iter().flat_map(|(&home, all)| {
            all.chunks(MAX_EXTENTS_PER_READ).map(move |lines| {
                Question::optional(
                    home,
                    Query::Ahead(Box::new(ReadAhead { at_least, lines: lines.to_vec(), subscriber })),
                )
            })
        });
        let claims = self.reads_of(&unread, |lines| self.latest(self.history.claim(lines)), Vec::new());
        questions.chain(claims.into_iter().map(|read| Question { optional: true, ..read })).collect()
    }

    /// Call with the answers of each fetch.
    #[inline]
    pub(super) fn keep_lines_ahead(&mut self, questions: &[Question]) {
        let Some(seen) = &mut self.this.scans.seen else { return };
        let Some((asked_at, bytes)) = seen.asked.take() else { return };
        let timers = self.shared.timers;
        let first = || Window::with(MAX_FETCH_BYTES, &timers).down_to(FIRST_WINDOW_BYTES);
        let window = seen.window.get_or_insert_with(|| Box::new(first()));
        match questions.iter().all(|question| question.answer.is_some()) {
            true => window.note_step(bytes, self.port.now().saturating_sub(asked_at), timers.outage),
            false => window.halve(),
        }
        if self.mode() == Mode::ReadOnly {
            return;
        }
        for Question { home, query, answer, .. } in questions {
            let (Query::Ahead(_), Some(HomeReply::Data { extras: Some(idle), cursor, .. })) = (query, answer)
            else {
                continue;
            };
            let mut held = self.this.reads.hold(idle.bytes.clone());
            for (lines, _, span) in idle.each() {
                for extent in lines.extents() {
                    self.this.reads.insert_guess(extent, held, span);
                    held = held.skip(extent.len.into());
                }
            }
            if let Some(cursor) = *cursor {
                self.this.slot_map.cache.insert_ahead(*home, &LinesAhead { cursor, lines: (**idle).clone() });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these reads of eight bytes miss, and how many bytes are asked for ahead.
    fn cost(reads: impl Iterator<Item = u64>) -> (usize, u64) {
        let (mut scans, mut at_hand) = (Seen::default(), std::collections::BTreeSet::new());
        let (mut misses, mut bytes) = (0, 0);
        for at in reads {
            if at_hand.insert(at / 64) {
                misses += 1;
                for range in
                    scans.note_miss(at, 8, NEAR_BYTES).map(|scan| scan.extend(8, 4 << 20)).unwrap_or_default()
                {
                    bytes += range.end - range.start;
                    at_hand.extend(range.start / 64..range.end.div_ceil(64));
                }
            }
        }
        (misses, bytes)
    }

    #[test]
    fn a_scan_is_found_either_way_at_any_stride_and_beside_another() {
        let elements = |stride: u64| (0..2000).map(move |nth| (1 << 30) + nth * stride);
        for stride in [8, 24, 100, 4096, 10_000, 1 << 20] {
            assert!(cost(elements(stride)).0 <= 12, "forward by {stride}");
            assert!(cost(elements(stride).rev()).0 <= 12, "backward by {stride}");
            let pairs = elements(stride).flat_map(|at| [at, (1 << 40) + 3 * at]);
            assert!(cost(pairs).0 <= 24, "two, by {stride}");
        }
    }

    #[test]
    fn a_scan_wastes_at_most_twice_what_it_reads_and_random_reads_nothing() {
        for len in [256, 4096, 1 << 20] {
            assert!(cost((0..len).step_by(8)).1 <= 3 * len);
        }
        let random = (1..10_000_u64).map(|nth| nth.pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 34 << 3);
        assert_eq!(cost(random).1, 0);
    }
}
