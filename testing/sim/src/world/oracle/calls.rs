//! Calls take effect once, and every run of a procedure sees one state.
//!
//! - **Every run**, also one that was stopped or undone, saw what whole sections and whole earlier calls had produced. Its
//!   executor names the time and the calls. That is no proof, only where to look: all of them are replayed on the true history.
//!   None is another run of its own call.
//! - **A batch that commits** did what its runs would do, one after another, on the state just before its commit.
//! - **A call** has at most one run that commits, between its start and its end. Its caller got that run's output, or a
//!   failure if there is none.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_client::Failure;
use holdfast_wire::ids::{TryId, TryKey};
use holdfast_wire::message::Return;
use holdfast_wire::space::PageNo;
use holdfast_wire::{HomeId, Time};
use rustc_hash::FxHashMap;

use super::footprint::footprint;
use super::history::{History, Prepares, Times};
use super::scribbles::{Pages, replay_over};
use crate::Micros;
use crate::world::{Books, Place, ProcedureRun, Stroke, place_in_books};

/// What a batch's prepares said.
#[derive(Default)]
pub struct Batch {
    pub read_at: Time,
    /// Its results, at each of its witnesses.
    pub returns: BTreeMap<HomeId, Vec<Return>>,
}

impl Batch {
    /// In order.
    fn runs(&self) -> Vec<usize> {
        let mut runs =
            Vec::from_iter(self.returns.values().flatten().map(|it| place_in_books(it.result.get())));
        runs.sort_unstable();
        runs
    }
}

pub type Batches = BTreeMap<TryKey, Batch>;

pub struct Judge<'a> {
    books: &'a Books,
    history: &'a History,
    /// The runs of each try that committed, in order.
    commits: BTreeMap<(Time, TryKey), Vec<usize>>,
    /// When each of those runs committed.
    saved_at: FxHashMap<usize, Time>,
    /// By run: the earlier ones that its executor showed it, and that were not saved by the executor's time. In order.
    unsaved: Vec<Vec<usize>>,
}

fn unsaved_runs(books: &Books, saved_at: &FxHashMap<usize, Time>) -> Vec<Vec<usize>> {
    let mut all: Vec<Vec<usize>> = Vec::new();
    for run in &books.runs {
        let mut shown = BTreeSet::new();
        if let Place::Executor { time, previous } = run.place {
            shown.extend(previous.into_iter().flat_map(|previous| &all[previous]));
            for &(earlier, is_shown) in &run.showings {
                _ = if is_shown { shown.insert(earlier) } else { shown.remove(&earlier) };
            }
            shown.retain(|earlier| saved_at.get(earlier).is_none_or(|&saved_at| saved_at > time));
        }
        all.push(shown.into_iter().collect());
    }
    all
}

fn reads_from(later: &Stroke, earlier: &Stroke) -> bool {
    matches!(later, Stroke::Saw(..)) && !matches!(earlier, Stroke::Saw(..))
}

fn needs_an_order(one: &Stroke, other: &Stroke) -> bool {
    !matches!((one, other), (Stroke::Saw(..), Stroke::Saw(..)) | (Stroke::Added(..), Stroke::Added(..)))
}

impl<'a> Judge<'a> {
    pub fn new(
        books: &'a Books,
        batches: &Batches,
        keys: &FxHashMap<TryId, TryKey>,
        times: &Times,
        history: &'a History,
    ) -> Judge<'a> {
        let mut commits = BTreeMap::new();
        for (key, batch) in batches {
            commits.extend(times.get(key).map(|&time| ((time, *key), batch.runs())));
        }
        for (number, run) in books.runs.iter().enumerate() {
            if let Place::Caller(Some(id)) = run.place
                && let Some(key) = keys.get(&id)
            {
                commits.extend(times.get(key).map(|&time| ((time, *key), vec![number])));
            }
        }
        let saved_at = commits.iter().flat_map(|(&(time, _), runs)| runs.iter().map(move |&run| (run, time)));
        let saved_at = saved_at.collect();
        Judge { books, history, unsaved: unsaved_runs(books, &saved_at), saved_at, commits }
    }

    pub fn judge(&self, batches: &Batches, prepares: &Prepares, times: &Times) {
        self.judge_calls();
        batches.values().for_each(|batch| self.judge_succession(batch));
        let mut commits_at = FxHashMap::<Time, u32>::default();
        times.values().for_each(|&time| *commits_at.entry(time).or_default() += 1);
        for (&(time, key), runs) in &self.commits {
            let written = prepares[&key].values().flat_map(|ops| ops.iter()).filter_map(written_page);
            self.judge_commit(time, runs, (commits_at[&time] == 1).then(|| written.collect()));
        }
        (0..self.books.runs.len()).for_each(|run| self.judge_view(run));
        self.judge_reruns();
    }

    /// The commit of each run that has one.
    pub fn saved_in(&self) -> FxHashMap<usize, TryKey> {
        self.commits.iter().flat_map(|(&(_, key), runs)| runs.iter().map(move |&run| (run, key))).collect()
    }

    fn name(&self, run: usize) -> String {
        let ProcedureRun { call, at, place, .. } = self.books.runs[run];
        format!("run {run} of call {call} (at {at} us, {place:?})")
    }

    /// Makes the run's writes, if it would have seen what it saw.
    fn replay(&self, run: usize, pages: &mut Pages, time: Time) -> bool {
        let ProcedureRun { strokes, succeeded, .. } = &self.books.runs[run];
        let mut dropped;
        let pages = if *succeeded == Some(true) {
            pages
        } else {
            dropped = pages.clone();
            &mut dropped
        };
        replay_over(strokes, pages, self.history, time)
    }

    /// `written`: the pages that its ops wrote, if no other commit shares its time.
    fn judge_commit(&self, time: Time, runs: &[usize], written: Option<Vec<PageNo>>) {
        let mut pages = Pages::default();
        for &run in runs {
            let is_current = self.replay(run, &mut pages, time.previous());
            assert!(is_current, "stale call: {} did not see the state before {time:?}", self.name(run));
        }
        let Some(written) = written else { return };
        for page in written.into_iter().chain(pages.keys().copied()) {
            let meant = pages.get(&page).unwrap_or(self.history.page_at(page, time.previous()));
            let is_as_meant = meant == self.history.page_at(page, time);
            assert!(
                is_as_meant,
                "false batch: that of {} sent other ops for page {page}",
                self.name(runs[0])
            );
        }
    }

    /// A batch is sent only once those that wrote the lines it saw have committed, and is validated from after those commits.
    /// Batches commit in the order of their runs, unless they only read or only add to each line that they share.
    fn judge_succession(&self, batch: &Batch) {
        let runs = batch.runs();
        for &run in &runs {
            for &earlier in self.unsaved[run].iter().filter(|earlier| runs.binary_search(earlier).is_err()) {
                let has_waited = match self.saved_at.get(&earlier) {
                    Some(&saved_at) => saved_at <= batch.read_at,
                    // A batch that was cut off from some of its witnesses does not show all its runs.
                    None => !self.saved_at.contains_key(&run),
                };
                assert!(
                    has_waited || !self.meet([run, earlier], reads_from),
                    "hasty batch: that of {} did not wait for {}",
                    self.name(run),
                    self.name(earlier)
                );
                let times = self.saved_at.get(&earlier).zip(self.saved_at.get(&run));
                assert!(
                    times.is_none_or(|(first, second)| first < second)
                        || !self.meet([run, earlier], needs_an_order),
                    "hasty batch: that of {} overtook {}",
                    self.name(run),
                    self.name(earlier)
                );
            }
        }
    }

    /// Whether the two runs have strokes on one line of which `clashes` holds.
    fn meet(&self, runs: [usize; 2], clashes: fn(&Stroke, &Stroke) -> bool) -> bool {
        let runs = runs.map(|it| &self.books.runs[it]);
        let [ones, others] = runs.map(|it| footprint(&it.strokes, it.succeeded == Some(true)));
        ones.iter().any(|(here, one)| {
            others.iter().any(|(there, other)| {
                here.page == there.page && here.mask & there.mask != 0 && clashes(one, other)
            })
        })
    }

    fn judge_view(&self, run: usize) {
        let Place::Executor { time, .. } = self.books.runs[run].place else {
            return assert!(
                self.saw_some_state(run, Time::ZERO),
                "false view: {} saw no state",
                self.name(run)
            );
        };
        let mut pages = Pages::default();
        for &earlier in &self.unsaved[run] {
            let fits = self.replay(earlier, &mut pages, time);
            assert!(
                fits,
                "false view: {} ran on {}, which is not of that state",
                self.name(run),
                self.name(earlier)
            );
        }
        assert!(self.replay(run, &mut pages, time), "false view: {} saw another state", self.name(run));
    }

    /// No run in an executor, even one that was dropped, had another run of its own call in its state.
    fn judge_reruns(&self) {
        let call_of = |run: usize| self.books.runs[run].call;
        let saved_at = FxHashMap::from_iter(self.saved_at.iter().map(|(&run, &time)| (call_of(run), time)));
        for (run, &ProcedureRun { call, place, .. }) in self.books.runs.iter().enumerate() {
            let Place::Executor { time, .. } = place else { continue };
            let is_past = |&saved_at: &Time| saved_at <= time;
            let mut unsaved = self.unsaved[run].iter().copied();
            let is_rerun = saved_at.get(&call).is_some_and(is_past) || unsaved.any(|it| call_of(it) == call);
            assert!(!is_rerun, "false view: {} ran on another run of its call", self.name(run));
        }
    }

    fn saw_some_state(&self, run: usize, floor: Time) -> bool {
        if let Some(&time) = self.saved_at.get(&run) {
            return time > floor;
        }
        let read = self.books.runs[run].strokes.iter().filter_map(|stroke| match stroke {
            Stroke::Saw(extent, _) => Some(extent.page),
            _ => None,
        });
        let changes = read.flat_map(|page| self.history.versions_after(page, floor)).map(|(time, _)| time);
        let candidates: BTreeSet<Time> = changes.chain([floor]).collect();
        let strokes = &self.books.runs[run].strokes;
        let may_fit = |&time: &Time| match strokes.first() {
            Some(Stroke::Saw(extent, bytes)) => {
                self.history.page_at(extent.page, time)[extent.bytes()] == **bytes
            }
            _ => true,
        };
        candidates.into_iter().filter(may_fit).any(|time| self.replay(run, &mut Pages::default(), time))
    }

    fn judge_calls(&self) {
        let mut saved = FxHashMap::default();
        for &run in self.commits.values().flatten() {
            if let Some(other) = saved.insert(self.books.runs[run].call, run) {
                panic!("repeated call: {} committed, and so did {}", self.name(other), self.name(run));
            }
        }
        let floors = self.floors();
        for (number, call) in self.books.calls.iter().enumerate() {
            let floor = floors.range(..call.began).next_back().map_or(Time::ZERO, |(_, &floor)| floor);
            let saved = saved.get(&number).copied();
            if let Some(run) = saved {
                assert!(
                    self.saved_at[&run] > floor,
                    "early call: {} committed before {floor:?}",
                    self.name(run)
                );
            }
            let has_expired = call
                .ended
                .is_some_and(|(ended, _)| self.books.days.has_expired(call.epoch, call.began, ended));
            match (call.ended.map(|(_, result)| result), saved) {
                (Some(Err(Failure::Forgotten)), _) if has_expired => {}
                (Some(Err(failure @ (Failure::Unknown | Failure::Forgotten))), _) => {
                    panic!("unsettled call: call {number} ended with {failure:?}")
                }
                (Some(Err(failure)), Some(run)) => {
                    panic!("false failure: {} committed, and its caller got {failure:?}", self.name(run))
                }
                (Some(Ok(told)), Some(run)) => {
                    assert!(
                        told == run,
                        "false output: {} committed, not {}",
                        self.name(run),
                        self.name(told)
                    );
                }
                (Some(Ok(told)), None) => self.judge_unsaved_output(number, told, floor),
                (None, _) | (Some(Err(_)), None) => {}
            }
        }
    }

    /// Only a run in the caller's thread that changes nothing needs no commit, and it must have been current.
    fn judge_unsaved_output(&self, call: usize, told: usize, floor: Time) {
        let run = &self.books.runs[told];
        let needs_no_commit = run.call == call && matches!(run.place, Place::Caller(None));
        assert!(
            needs_no_commit,
            "false output: call {call} got that of {}, which never committed",
            self.name(told)
        );
        assert!(
            self.saw_some_state(told, floor),
            "stale call: {} saw no state from {floor:?} on",
            self.name(told)
        );
    }

    /// For each true time at which a call ended, the latest commit of any call that had ended by then.
    fn floors(&self) -> BTreeMap<Micros, Time> {
        let ends = self.books.calls.iter().filter_map(|call| {
            let (at, result) = call.ended?;
            Some((at, *self.saved_at.get(&result.ok()?)?))
        });
        let mut floor = Time::ZERO;
        let mut raise = |time: Time| {
            floor = floor.max(time);
            floor
        };
        BTreeSet::from_iter(ends).into_iter().map(|(at, time)| (at, raise(time))).collect()
    }
}

fn written_page(op: holdfast_wire::ops::Op) -> Option<PageNo> {
    use holdfast_wire::ops::Op;
    match op {
        Op::Read(_) => None,
        Op::Zero { first: page, .. } | Op::Write { page, .. } | Op::Add { page, .. } => Some(page),
        Op::Scatter { lines, .. } => Some(lines.page),
    }
}
