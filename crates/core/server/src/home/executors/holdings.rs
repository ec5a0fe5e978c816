//! The lines that one executor has of a home.

use std::time::Duration;

use holdfast_wire::ids::Age;
use holdfast_wire::space::{LineMask, Lines, PageNo, each_line};
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use crate::home::ranges::PageRanges;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    /// The executor may have these lines, so it must hear of any foreign write. Safety rests on this.
    pub watched: LineMask,
    /// Other sections wait for these. That is only advice.
    pub held: LineMask,
    /// Those among the held ones for which somebody waits.
    pub recalled: LineMask,
    /// Those among the recalled ones that the executor keeps for a call which is older than all who wait.
    pub kept: LineMask,
}

#[derive(Debug, Default)]
pub struct Holdings {
    pages: FxHashMap<PageNo, Holding>,
    /// For each recalled line, the oldest section that waits for it, and when the recall was sent or the hold last renewed.
    recallers: FxHashMap<(PageNo, usize), (Age, Option<Now>)>,
}

impl Holdings {
    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    #[inline]
    pub fn of(&self, page: PageNo) -> Holding {
        self.pages.get(&page).copied().unwrap_or_default()
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.pages.keys().copied()
    }

    pub fn pages_in(&self, ranges: &PageRanges) -> Vec<PageNo> {
        ranges.keys_of(&self.pages)
    }

    pub fn hold(&mut self, lines: Lines) {
        self.pages.entry(lines.page).or_default().held |= lines.mask;
    }

    pub fn hold_and_watch(&mut self, lines: Lines) {
        let holding = self.pages.entry(lines.page).or_default();
        holding.held |= lines.mask;
        holding.watched |= lines.mask;
    }

    /// Each of these lines that has been recalled, with the oldest section that waits for it.
    pub fn recalls_among(&self, Lines { page, mask }: Lines) -> impl Iterator<Item = (Lines, Age)> {
        let recalled = each_line(mask & self.of(page).recalled);
        recalled.map(move |line| (Lines { page, mask: 1 << line }, self.recallers[&(page, line)].0))
    }

    /// Returns the lines that are recalled for the first time, or by an older section than before.
    pub fn recall(&mut self, lines: Lines, by: Age) -> LineMask {
        let Some(holding) = self.pages.get_mut(&lines.page) else { return 0 };
        let mut fresh = 0;
        for line in each_line(lines.mask & holding.held) {
            let (oldest, _) = self.recallers.entry((lines.page, line)).or_insert((by, None));
            if holding.recalled & 1 << line == 0 || by < *oldest {
                *oldest = by;
                fresh |= 1 << line;
            }
        }
        holding.recalled |= fresh;
        holding.kept &= !fresh;
        fresh
    }

    /// A recall of these lines is being sent.
    pub fn note_recall_sent(&mut self, lines: Lines, now: Now) {
        for line in each_line(lines.mask) {
            self.recallers
                .entry((lines.page, line))
                .and_modify(|(_, sent_at)| _ = sent_at.get_or_insert(now));
        }
    }

    /// A call that is older than `rival` needs these lines, so the executor's time for answering their recalls begins anew.
    /// A section that is older still, and has come since, is not behind that call.
    pub fn keep(&mut self, lines: Lines, rival: Age, now: Now) {
        let answered = self.recalls_among(lines).filter(|&(_, oldest)| oldest >= rival);
        let kept = answered.fold(0, |mask, (line, _)| mask | line.mask);
        self.pages.entry(lines.page).and_modify(|holding| holding.kept |= kept);
        for line in each_line(lines.mask) {
            if let Some((_, Some(since))) = self.recallers.get_mut(&(lines.page, line)) {
                *since = now;
            }
        }
    }

    /// The lines that are still held, though a recall was sent for longer than `allowed`.
    pub fn overdue(&self, now: Now, allowed: Duration) -> Vec<Lines> {
        let overdue =
            self.recallers.iter().filter(|(_, (_, sent_at))| sent_at.is_some_and(|at| now > at + allowed));
        overdue.map(|(&(page, line), _)| Lines { page, mask: 1 << line }).collect()
    }

    /// Ends the holds, and returns what the lines were before.
    pub fn share(&mut self, lines: Lines) -> Holding {
        self.clear(lines, 0)
    }

    /// Forgets the lines, and returns what they were before.
    pub fn remove(&mut self, lines: Lines) -> Holding {
        self.clear(lines, lines.mask)
    }

    fn clear(&mut self, Lines { page, mask }: Lines, unwatched: LineMask) -> Holding {
        let Some(holding) = self.pages.get_mut(&page) else { return Holding::default() };
        let before = Holding {
            watched: holding.watched & mask,
            held: holding.held & mask,
            recalled: holding.recalled & mask,
            kept: holding.kept & mask,
        };
        holding.watched &= !unwatched;
        holding.held &= !mask;
        holding.recalled &= !mask;
        holding.kept &= !mask;
        each_line(before.recalled).for_each(|line| _ = self.recallers.remove(&(page, line)));
        if *holding == Holding::default() {
            self.pages.remove(&page);
        }
        before
    }
}
