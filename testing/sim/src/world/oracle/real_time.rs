//! No try and no run of a procedure sees a state from before a commit that anybody had been told of when it began.
//!
//! The checker shows that of the tries that commit. This is about those that fail, are dropped or give up, and about the runs in an
//! executor, which count from the start of their call.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::Time;
use holdfast_wire::ids::{TryId, TryKey};
use rustc_hash::FxHashMap;

use super::history::{History, Times};
use super::scribbles::{Pages, replay_over};
use crate::Micros;
use crate::world::{Books, Place, Stroke};

pub struct Judge<'a> {
    history: &'a History,
    /// For each true time at which a program was told of a commit, the latest of all that had been told by then.
    floors: BTreeMap<Micros, Time>,
}

impl<'a> Judge<'a> {
    /// `saved_in`: the commit of each run of a procedure that has one.
    pub fn new(
        books: &Books,
        keys: &FxHashMap<TryId, TryKey>,
        saved_in: &FxHashMap<usize, TryKey>,
        times: &Times,
        history: &'a History,
    ) -> Judge<'a> {
        let tries = books.told.iter().filter_map(|it| Some((it.at, keys.get(&it.id)?)));
        let calls = books.calls.iter().filter_map(|call| {
            let (at, run) = call.ended?;
            Some((at, saved_in.get(&run.ok()?)?))
        });
        let told = tries.chain(calls).filter_map(|(at, key)| Some((at, *times.get(key)?)));
        let mut floor = Time::ZERO;
        let mut raise = |time: Time| {
            floor = floor.max(time);
            floor
        };
        let floors = BTreeSet::from_iter(told).into_iter().map(|(at, time)| (at, raise(time))).collect();
        Judge { history, floors }
    }

    fn floor(&self, began: Micros) -> Time {
        self.floors.range(..began).next_back().map_or(Time::ZERO, |(_, &floor)| floor)
    }

    pub fn judge(&self, books: &Books) {
        for it in books.scribbles.iter().filter(|it| it.result.is_err() || it.id.is_none()) {
            self.judge_try("scribble", it.process, it.began, &it.strokes);
        }
        for it in &books.glimpses {
            self.judge_try("try", it.process, it.began, &it.strokes);
        }
        for (number, run) in books.runs.iter().enumerate() {
            let call = &books.calls[run.call];
            let floor = self.floor(call.began);
            match run.place {
                Place::Caller(_) => self.judge_try("call", call.process, call.began, &run.strokes),
                // That it did see the state at this time is judged with the calls.
                Place::Executor { time, .. } => assert!(
                    time >= floor,
                    "stale run: run {number} of call {}, which began at {} us, saw {time:?}, before {floor:?}",
                    run.call,
                    call.began
                ),
            }
        }
    }

    fn judge_try(&self, kind: &str, process: u16, began: Micros, strokes: &[Stroke]) {
        let floor = self.floor(began);
        let read = strokes.iter().filter_map(|stroke| match stroke {
            Stroke::Saw(extent, _) => Some(extent.page),
            _ => None,
        });
        let changes =
            BTreeSet::from_iter(read).into_iter().flat_map(|page| self.history.versions_after(page, floor));
        let fits = |time| replay_over(strokes, &mut Pages::default(), self.history, time);
        assert!(
            fits(floor) || BTreeSet::from_iter(changes.map(|(time, _)| time)).into_iter().any(fits),
            "stale try: the {kind} that c{process} began at {began} us saw no state from {floor:?} on"
        );
    }
}
