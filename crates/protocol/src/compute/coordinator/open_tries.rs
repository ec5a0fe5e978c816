//! What the cluster must be told about the open tries: their claims, the old versions that they need, and the
//! outcomes that must be kept.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Coordinator;
use crate::compute::port::{Caller, Role, TryNo};
use crate::ids::{Age, HomeId, TryId};
use crate::message::{CLAIM_LAPSE, HomeRequest, Readers};
use crate::time::{Now, Time};

/// Old versions are not kept for a reader that has been open for longer.
const READER_LIFE: Duration = Duration::from_secs(600);
/// Stamps listed one by one in a beat. With more readers than that, the horizon waits for them.
const MAX_OLDER_READERS: usize = 256;
/// Programs are promised two minutes.
const KEEP_OUTCOMES_FOR: Duration = Duration::from_secs(150);
/// A try that has been open for longer no longer keeps its witness from forgetting.
const NAMED_TRY_LIFE: Duration = Duration::from_secs(3600);
const MARK_EVERY: Duration = Duration::from_secs(10);

/// The present epoch's tries that the coordinator has heard of, and that have not ended.
#[derive(Default)]
pub struct OpenTries {
    open: FxHashMap<TryNo, OpenTry>,
    /// Never decreases.
    horizon: Time,
    renewed_at: Now,
    /// From time to time, for each witness: the serial below which no try was open. Oldest first.
    marks: VecDeque<(Now, Vec<u64>)>,
    forget_below: Vec<u64>,
}

pub struct OpenTry {
    pub first_ask: u64,
    pub id: Option<TryId>,
    /// It has been let in, and does not queue again.
    pub admitted: bool,
    /// Set while it counts toward the limit on tries in flight.
    pub in_flight: Option<Role>,
    /// It ends with its commit, whatever becomes of its caller.
    pub committing: bool,
    /// The homes at which it holds or awaits claims.
    pub claims: SmallVec<[HomeId; 8]>,
    age: Age,
    /// By the time spent awake, as are the marks.
    opened_at: Now,
    reads_at: Option<Time>,
}

impl OpenTries {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn get_mut(&mut self, number: TryNo) -> Option<&mut OpenTry> {
        self.open.get_mut(&number)
    }

    pub fn reads_at(&mut self, number: TryNo, stamp: Time) {
        if let Some(open) = self.open.get_mut(&number) {
            open.reads_at = Some(stamp);
        }
    }

    pub fn forget_below(&self, witness: HomeId) -> u64 {
        self.forget_below.get(witness as usize).copied().unwrap_or(0)
    }
}

impl<T> Coordinator<T> {
    /// The caller's record, made if this is its first word. None if its epoch is over.
    pub(super) fn open(&mut self, caller: Caller) -> Option<&mut OpenTry> {
        self.is_current(caller).then(|| {
            self.tries.open.entry(caller.number).or_insert_with(|| OpenTry {
                first_ask: self.stamper.want(),
                id: None,
                admitted: false,
                in_flight: None,
                committing: false,
                claims: SmallVec::new(),
                age: caller.age,
                opened_at: self.awake,
                reads_at: None,
            })
        })
    }

    pub(super) fn end_try(&mut self, number: TryNo) {
        if self.tries.open.get(&number).is_some_and(|open| !open.committing) {
            self.stand_aside(number);
            self.tries.open.remove(&number);
        }
    }

    /// Gives up whatever of the try's keeps others waiting.
    pub(super) fn stand_aside(&mut self, number: TryNo) {
        self.leave_flight(number);
        let Some(open) = self.tries.open.get_mut(&number) else { return };
        let age = open.age;
        for home in std::mem::take(&mut open.claims) {
            self.send(home, HomeRequest::Release(age));
        }
    }

    /// The try has been waiting for a group that is silent. Others may well reach that group, or not need it, and
    /// must not be kept waiting too. Returns whether it has waited too long, and has stood aside.
    pub(super) fn note_stall(&mut self, caller: Caller, since: Now) -> bool {
        let is_stalled = self.has_passed(since + self.patience.stalled_after());
        if is_stalled {
            self.admission.limit.note_stall();
            self.stand_aside(caller.number);
        }
        is_stalled
    }

    pub(super) fn end_all_tries(&mut self) {
        let numbers: Vec<TryNo> = self.tries.open.keys().copied().collect();
        numbers.into_iter().for_each(|number| self.stand_aside(number));
        self.tries = OpenTries { horizon: self.tries.horizon, ..OpenTries::default() };
    }

    pub(super) fn renew_claims(&mut self) {
        // An idle coordinator wakes only to beat, so this must be due at every beat.
        if self.since(self.tries.renewed_at) < CLAIM_LAPSE / 8 {
            return;
        }
        self.tries.renewed_at = self.now;
        let mut ages = BTreeMap::<HomeId, Vec<Age>>::new();
        for open in self.tries.open.values() {
            open.claims.iter().for_each(|&home| ages.entry(home).or_default().push(open.age));
        }
        for (home, ages) in ages {
            self.send(home, HomeRequest::Renew(ages));
        }
    }

    pub(super) fn readers(&mut self) -> Readers {
        let readers = self.tries.open.values().filter(|open| self.awake - open.opened_at < READER_LIFE);
        let mut older: Vec<Time> = readers.filter_map(|open| open.reads_at).collect();
        older.sort_unstable();
        older.dedup();
        let future = self.stamper.floor().unwrap_or_else(|| self.shared.latest());
        let unlisted = older.get(MAX_OLDER_READERS).copied().unwrap_or(Time::MAX);
        let horizon = self.tries.horizon.max(future.min(unlisted));
        self.tries.horizon = horizon;
        older.retain(|&stamp| stamp < horizon);
        Readers { horizon, older }
    }

    /// A serial may be forgotten once every mark of the last [`KEEP_OUTCOMES_FOR`] has passed it. One mark would not
    /// do, since a thread takes its id a moment before the coordinator hears of it.
    pub(super) fn mark_ended_tries(&mut self) {
        if self.membership.epoch.is_none()
            || self.tries.marks.back().is_some_and(|(at, _)| self.awake - *at < MARK_EVERY)
        {
            return;
        }
        let mut mark: Vec<u64> = self.shared.chart().serials.iter().map(|next| next.load(Relaxed)).collect();
        let young = self.tries.open.values().filter(|open| self.awake - open.opened_at < NAMED_TRY_LIFE);
        for id in young.filter_map(|open| open.id) {
            mark[id.witness as usize] = mark[id.witness as usize].min(id.serial);
        }
        let (marks, now) = (&mut self.tries.marks, self.awake);
        let is_old =
            |marked: Option<&(Now, Vec<u64>)>| marked.is_some_and(|(at, _)| *at + KEEP_OUTCOMES_FOR <= now);
        while is_old(marks.get(1)) {
            marks.pop_front();
        }
        if is_old(marks.front()) {
            let lowest = |(witness, &serial): (usize, &u64)| {
                marks.iter().map(|(_, m)| m[witness]).fold(serial, u64::min)
            };
            self.tries.forget_below = mark.iter().enumerate().map(lowest).collect();
        }
        marks.push_back((now, mark));
    }
}
