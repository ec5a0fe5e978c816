//! No try sees a line from before a commit that its own process had been told of when the try began.
//!
//! A try that commits is current, which is judged elsewhere. This is about those that fail, are dropped or give up: they may see an
//! old state, but only in lines that their process's own sections and calls, and the tries whose outcome it has asked for, left alone.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::Time;
use holdfast_wire::ids::{TryId, TryKey};
use holdfast_wire::ops::Op;
use holdfast_wire::space::{Extent, LineMask, Lines, PAGE_BYTES, PageNo, each_line};
use rustc_hash::FxHashMap;

use super::history::{History, Prepares, Times};
use super::scribbles::{Pages, replay_over};
use crate::Micros;
use crate::world::{Books, Place, Stroke};

pub struct Judge<'a> {
    history: &'a History,
    prepares: &'a Prepares,
    /// For each process, the commits that it was told of, in the order of their times, and when it was told.
    told: BTreeMap<u16, BTreeSet<(Time, TryKey, Micros)>>,
}

impl<'a> Judge<'a> {
    /// `saved_in`: the commit of each run of a procedure that has one.
    pub fn new(
        books: &Books,
        keys: &FxHashMap<TryId, TryKey>,
        saved_in: &FxHashMap<usize, TryKey>,
        times: &Times,
        prepares: &'a Prepares,
        history: &'a History,
    ) -> Judge<'a> {
        let tries = books.told.iter().filter_map(|it| Some((it.process, *keys.get(&it.id)?, it.at)));
        let calls = books.calls.iter().filter_map(|call| {
            let (at, run) = call.ended?;
            Some((call.process, *saved_in.get(&run.ok()?)?, at))
        });
        let mut told = BTreeMap::<u16, BTreeSet<_>>::new();
        for (process, key, at) in tries.chain(calls) {
            told.entry(process).or_default().extend(times.get(&key).map(|&time| (time, key, at)));
        }
        Judge { history, prepares, told }
    }

    pub fn judge(&self, books: &Books) {
        for it in books.scribbles.iter().filter(|it| it.result.is_err()) {
            self.judge_try("scribble", it.process, it.began, &it.strokes);
        }
        for it in &books.glimpses {
            self.judge_try("try", it.process, it.began, &it.strokes);
        }
        for run in books.runs.iter().filter(|run| matches!(run.place, Place::Caller(_))) {
            let call = &books.calls[run.call];
            self.judge_try("call", call.process, call.began, &run.strokes);
        }
    }

    fn judge_try(&self, kind: &str, process: u16, began: Micros, strokes: &[Stroke]) {
        let read = lines_read(strokes);
        let told = self.told.get(&process).into_iter().flatten().rev();
        let mut known = told.filter(|&&(.., at)| at < began);
        let Some(&(floor, key, at)) = known.find(|&&(time, key, _)| self.changed_any(key, time, &read))
        else {
            return;
        };
        let changes = read.keys().flat_map(|&page| self.history.versions_after(page, floor));
        let mut candidates = [floor].into_iter().chain(changes.map(|(time, _)| time));
        assert!(
            candidates.any(|time| replay_over(strokes, &mut Pages::default(), self.history, time)),
            "own commit unseen: the {kind} that c{process} began at {began} us saw no state from {floor:?} on, \
             though it had been told of {key:?} at {at} us"
        );
    }

    /// A write that leaves a line as it was says nothing of when a try saw that line.
    fn changed_any(&self, key: TryKey, time: Time, read: &BTreeMap<PageNo, LineMask>) -> bool {
        let has_changed = |page, mask: LineMask| {
            let [before, after] = [time.previous(), time].map(|time| self.history.page_at(page, time));
            let mut extents = each_line(mask).flat_map(|line| Lines { page, mask: 1 << line }.extents());
            extents.any(|line| before[line.bytes()] != after[line.bytes()])
        };
        let mut ops = self.prepares[&key].values().flat_map(|ops| ops.iter());
        ops.any(|op| read.iter().any(|(&page, &mask)| has_changed(page, mask & lines_written(&op, page))))
    }
}

fn lines_written(op: &Op, of_page: PageNo) -> LineMask {
    let (page, mask) = match *op {
        Op::Read(_) => return 0,
        Op::Zero { first, count } => (of_page.clamp(first, first + count - 1), LineMask::MAX),
        Op::Write { page, start, bytes, .. } => {
            (page, Extent { page, start, len: bytes.len() as u16 }.lines())
        }
        Op::Add { page, start, .. } => (page, Extent { page, start, len: 8 }.lines()),
        Op::Scatter { lines, .. } => (lines.page, lines.mask),
    };
    if page == of_page { mask } else { 0 }
}

/// The lines of which it saw some byte that it had not written itself.
fn lines_read(strokes: &[Stroke]) -> BTreeMap<PageNo, LineMask> {
    let mut read = BTreeMap::new();
    for (nth, stroke) in strokes.iter().enumerate() {
        let Stroke::Saw(extent, _) = stroke else { continue };
        let mut is_own = [false; PAGE_BYTES];
        for earlier in &strokes[..nth] {
            match earlier {
                Stroke::Wrote(it, _) if it.page == extent.page => is_own[it.bytes()].fill(true),
                Stroke::Zeroed(pages) if pages.contains(&extent.page) => is_own.fill(true),
                _ => {}
            }
        }
        let foreign = extent.bytes().filter(|&byte| !is_own[byte]);
        let lines = foreign.map(|byte| Extent { start: byte as u16, len: 1, ..*extent }.lines());
        *read.entry(extent.page).or_default() |= lines.fold(0, |all, line| all | line);
    }
    read
}
