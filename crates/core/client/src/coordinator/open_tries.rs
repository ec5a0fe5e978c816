//! What the cluster must be told about the open tries: their claims, and the old versions that they need.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::{Age, HomeId, TryId};
use holdfast_wire::message::{CLAIM_LAPSE, HomeRequest, Readers};
use holdfast_wire::time::{Now, Time};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Coordinator;
use crate::port::{Caller, Role, TryNo};

/// Old versions are not kept for a reader that has been open for longer.
const READER_LIFE: Duration = Duration::from_secs(600);
/// Stamps listed one by one in a beat. With more readers than that, the horizon waits for them.
const MAX_OLDER_READERS: usize = 256;

/// The present epoch's tries that the coordinator has heard of, and that have not ended.
#[derive(Default)]
pub struct OpenTries {
    open: FxHashMap<TryNo, OpenTry>,
    /// Never decreases.
    horizon: Time,
    renewed_at: Now,
}

pub struct OpenTry {
    pub first_ask: u64,
    /// Until it commits: from then on the commit answers for it.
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
    /// By the time spent awake.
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

    /// Whether a try that has not begun to commit has this id.
    pub fn has_id(&self, id: TryId) -> bool {
        self.open.values().any(|open| open.id == Some(id))
    }

    pub fn reads_at(&mut self, number: TryNo, stamp: Time) {
        if let Some(open) = self.open.get_mut(&number) {
            open.reads_at = Some(stamp);
        }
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

    pub(super) fn name(&mut self, caller: Caller, id: TryId) {
        match self.open(caller) {
            Some(open) => open.id = Some(id),
            None => self.acknowledge_loss(id),
        }
    }

    pub(super) fn end_try(&mut self, number: TryNo) {
        if self.tries.open.get(&number).is_some_and(|open| !open.committing) {
            self.stand_aside(number);
            if let Some(id) = self.tries.open.remove(&number).and_then(|open| open.id) {
                self.acknowledge_loss(id);
            }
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
        let is_stalled = self.has_passed(since + self.timeouts.stalled_after());
        if is_stalled {
            self.admission.limit.note_stall();
            self.stand_aside(caller.number);
        }
        is_stalled
    }

    pub(super) fn end_all_tries(&mut self) {
        let numbers: Vec<TryNo> = self.tries.open.keys().copied().collect();
        numbers.into_iter().for_each(|number| self.stand_aside(number));
        let ids: Vec<TryId> = self.tries.open.values().filter_map(|open| open.id).collect();
        ids.into_iter().for_each(|id| self.acknowledge_loss(id));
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
}
