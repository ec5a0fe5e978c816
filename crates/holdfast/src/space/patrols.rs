//! The queues on which this process claims or waits, and when each is next searched for claims that have lapsed.
//!
//! The [sweeper's](super::load::sweeper) thread does the searching, each queue's by itself: when it is first used, whenever an epoch has
//! ended, and when one of this process's time limits there passes. No claim ends twice, whatever these times are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures_util::future::LocalBoxFuture;
use holdfast_wire::identity::TimelineId;
use rustc_hash::FxHashMap;

pub(crate) use super::beside::Sections;
use crate::lock::lock;
use crate::{AsyncSection, Error, Result, Space};

/// How often the sweeper asks whether a search is due.
pub(super) const TICK: Duration = Duration::from_millis(100);
/// The least time between two searches for time limits, and after one that failed.
const PAUSE: Duration = Duration::from_millis(500);
/// A commit that was left in doubt has taken effect by then, or never will, or keeps its lines locked.
const LONGEST_DOUBT: Duration = Duration::from_secs(60);
const SEARCH_CHECK_EVERY: Duration = Duration::from_millis(5);
/// So many queues are searched after a fence although no section is using them.
const RECENT_QUEUES: usize = 1024;

/// A queue's handle.
pub(crate) type Key = [u64; 4];
pub(crate) type Search = for<'a> fn(&'a Sections, Key) -> LocalBoxFuture<'a, Result<Found>>;

/// What a search has left.
pub(crate) enum Found {
    NoQueue,
    /// With the first of this process's time limits that is still to pass.
    Queue(Option<Duration>),
}

/// How many epochs have ended.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Fences {
    timeline: TimelineId,
    count: u64,
}

impl Fences {
    pub fn now(space: &Space) -> Fences {
        let shared = &space.0.first_lane.shared;
        Fences { timeline: shared.timeline(), count: shared.fenced_count() }
    }
}

pub(crate) struct Patrols {
    began: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    queues: FxHashMap<Key, Patrol>,
    /// When each is due, unless it has no search to come, or one under way.
    schedule: BTreeSet<(Duration, Key)>,
    /// The last few to be used, in that order.
    recent: BTreeMap<u64, Key>,
    /// As the schedule has taken them into account.
    fences: Option<Fences>,
}

struct Patrol {
    search: Search,
    /// Its keys in `schedule` and `recent`.
    due_at: Option<Duration>,
    turn: Option<u64>,
    visits: usize,
    in_doubt_until: Duration,
    /// The first of this process's time limits that no search has dealt with.
    limit: Option<Duration>,
    is_under_way: bool,
    /// As they were when the last search began, if it succeeded.
    searched: Option<Fences>,
    /// When the last search ended, and why if it failed.
    last: Option<(Duration, Option<Error>)>,
}

impl Patrol {
    /// Whether a claim may yet commit that a search which begins now would not see.
    fn is_in_use(&self, now: Duration) -> bool {
        self.visits > 0 || now < self.in_doubt_until
    }

    fn next_search(&self, fences: Option<Fences>) -> Option<Duration> {
        let rested_at = self.last.as_ref().map_or(Duration::ZERO, |(at, _)| *at + PAUSE);
        let has_failed = matches!(self.last, Some((_, Some(_))));
        let is_wanted = self.visits > 0 || self.turn.is_some();
        if is_wanted && (self.searched.is_none() || self.searched != fences) {
            return Some(if has_failed { rested_at } else { Duration::ZERO });
        }
        self.limit.map(|limit| limit.max(rested_at))
    }

    fn note_limit(&mut self, limit: Option<Duration>) {
        self.limit = self.limit.into_iter().chain(limit).min();
    }
}

impl State {
    /// Changes a queue's patrol. Then it schedules its next search, or forgets it if nothing is left to do there.
    fn update<T>(&mut self, key: Key, change: impl FnOnce(&mut Patrol) -> T) -> Option<T> {
        let patrol = self.queues.get_mut(&key)?;
        let result = change(patrol);
        let due_at = patrol.next_search(self.fences).filter(|_| !patrol.is_under_way);
        if due_at != patrol.due_at {
            if let Some(former) = std::mem::replace(&mut patrol.due_at, due_at) {
                self.schedule.remove(&(former, key));
            }
            self.schedule.extend(due_at.map(|at| (at, key)));
        }
        if due_at.is_none() && !patrol.is_under_way && patrol.visits == 0 && patrol.turn.is_none() {
            self.queues.remove(&key);
        }
        Some(result)
    }

    fn drop_from_recent(&mut self, key: Key) {
        if let Some(turn) = self.update(key, |patrol| patrol.turn.take()).flatten() {
            self.recent.remove(&turn);
        }
    }
}

impl Default for Patrols {
    fn default() -> Patrols {
        Patrols { began: Instant::now(), state: Mutex::default() }
    }
}

impl Patrols {
    /// The clock of this attachment's time limits, which means nothing to any other.
    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    pub(super) fn is_empty(&self) -> bool {
        lock(&self.state).queues.is_empty()
    }

    /// The searches that are due. Each must be run to its end.
    pub(super) fn begin_searches<'a>(&'a self, sections: &'a Sections) -> Vec<impl Future<Output = ()> + 'a> {
        let (fences, now) = (Fences::now(&sections.space), self.now());
        let mut state = lock(&self.state);
        if state.fences.replace(fences) != Some(fences) {
            for key in Vec::from_iter(state.queues.keys().copied()) {
                state.update(key, |_| {});
            }
        }
        let due = Vec::from_iter(state.schedule.iter().take_while(|it| it.0 <= now).map(|it| it.1));
        let begin = |patrol: &mut Patrol| {
            patrol.is_under_way = true;
            (patrol.search, patrol.limit.take(), patrol.is_in_use(now))
        };
        let begun = due.into_iter().filter_map(|key| Some((key, state.update(key, begin)?)));
        let searches = begun.map(|(key, (search, limit, is_in_use))| async move {
            let found = search(sections, key).await;
            self.end_search(key, fences, limit.filter(|_| is_in_use || found.is_err()), found, is_in_use);
        });
        searches.collect()
    }

    /// `limit`: one that the search may not have dealt with.
    fn end_search(
        &self,
        key: Key,
        fences: Fences,
        limit: Option<Duration>,
        found: Result<Found>,
        was_in_use: bool,
    ) {
        let mut state = lock(&self.state);
        let is_gone = state.update(key, |patrol| {
            patrol.is_under_way = false;
            patrol.last = Some((self.now(), found.as_ref().err().cloned()));
            patrol.note_limit(limit);
            patrol.searched = found.is_ok().then_some(fences);
            if let Ok(Found::Queue(next_limit)) = found {
                patrol.note_limit(next_limit);
            }
            // The try that creates a queue may also be the first to use it.
            matches!(found, Ok(Found::NoQueue)) && !was_in_use && patrol.visits == 0
        });
        if is_gone == Some(true) {
            state.drop_from_recent(key);
        }
    }
}

/// A try's or a call's use of a queue, which is searched at least for as long as this lasts.
pub(crate) struct Visit {
    space: Space,
    key: Key,
    /// If the queue had been searched since the last fence when the visit began.
    searched: Option<Fences>,
    /// Set while its claims are being committed.
    pub is_in_doubt: bool,
}

impl Visit {
    pub fn begin(space: &Space, key: Key, search: Search) -> Visit {
        let fences = Fences::now(space);
        let mut state = lock(&space.0.patrols.state);
        let new = || Patrol {
            search,
            due_at: None,
            turn: None,
            visits: 0,
            in_doubt_until: Duration::ZERO,
            limit: None,
            is_under_way: false,
            searched: None,
            last: None,
        };
        let is_new = !state.queues.contains_key(&key);
        let searched = state.queues.entry(key).or_insert_with(new).searched.filter(|&it| it == fences);
        let turn = state.recent.last_key_value().map_or(0, |(last, _)| last + 1);
        let former_turn = state.update(key, |patrol| {
            patrol.visits += 1;
            patrol.turn.replace(turn)
        });
        if let Some(former) = former_turn.flatten() {
            state.recent.remove(&former);
        }
        state.recent.insert(turn, key);
        if state.recent.len() > RECENT_QUEUES
            && let Some((_, &oldest)) = state.recent.first_key_value()
        {
            state.drop_from_recent(oldest);
        }
        drop(state);
        if is_new {
            space.0.sweeper.call();
        }
        Visit { space: space.clone(), key, searched, is_in_doubt: false }
    }

    /// Has the queue searched once this time limit, which begins now, has passed. Returns when that is.
    pub fn set_limit(&self, time_limit: Duration) -> Duration {
        let patrols = &self.space.0.patrols;
        let limit = patrols.now().saturating_add(time_limit);
        lock(&patrols.state).update(self.key, |patrol| patrol.note_limit(Some(limit)));
        limit
    }

    /// Whether every fence so far had been followed by a search before the visit began. Only then is an empty queue empty for sure.
    pub fn follows_search(&self) -> bool {
        self.searched == Some(Fences::now(&self.space))
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        if self.space.0.is_inherited() {
            return;
        }
        let patrols = &self.space.0.patrols;
        lock(&patrols.state).update(self.key, |patrol| {
            patrol.visits -= 1;
            if self.is_in_doubt {
                patrol.in_doubt_until = patrols.now() + LONGEST_DOUBT;
            }
        });
    }
}

impl AsyncSection {
    /// The try's visit to this queue.
    pub(crate) fn visit(&mut self, key: Key, search: Search) -> &Visit {
        let last = self.queues.as_ref().and_then(|queues| queues.visits.last());
        let new = last.is_none_or(|visit| visit.key != key).then(|| Visit::begin(self.space(), key, search));
        let visits = &mut self.queues.get_or_insert_default().visits;
        visits.extend(new);
        visits.last().expect("there is one now")
    }

    /// Waits until the queue, which the try is visiting, has been searched since the last fence. It fails with a conflict as soon as
    /// what the try has read changes, and as unavailable if no search succeeds within the timeout.
    pub(crate) async fn await_search(&mut self, key: Key) -> Result<()> {
        let space = self.space().clone();
        let wanted = Fences::now(&space);
        let mut timer = self.others().begin();
        timer.attempt.leave_uncounted();
        self.attempt.stand_aside();
        self.time_each_step();
        space.0.sweeper.call();
        let (began, mut next_look) = (Instant::now(), TICK);
        loop {
            let (searched, last) = {
                let state = lock(&space.0.patrols.state);
                (state.queues[&key].searched, state.queues[&key].last.clone())
            };
            let has_searched = searched.is_some_and(|it| {
                it == Fences::now(&space) || it.timeline == wanted.timeline && it.count >= wanted.count
            });
            let waited = began.elapsed();
            if has_searched || waited >= next_look.min(space.timeout()) {
                self.attempt.catch_up().await.map_err(|failure| self.explain(failure))?;
                next_look = waited + TICK;
            }
            if has_searched {
                return Ok(());
            }
            if waited >= space.timeout() {
                return Err(self.fail(not_searched(last.and_then(|(_, error)| error))));
            }
            timer.attempt.pause(SEARCH_CHECK_EVERY).await.map_err(|it| self.fail(timer.explain(it)))?;
        }
    }

    /// Fails unless it is a writing section that runs in its own program, whose epoch a claim can then have.
    pub(crate) fn expect_own_epoch(&mut self) -> Result<()> {
        self.check()?;
        if let Some(run) = &mut self.in_executor {
            let failure = run.workspace.decline();
            return Err(self.explain(failure));
        }
        if self.is_read_only() || self.load.is_some() {
            return Err(Error::Invalid(
                "a read-only section or a load cannot claim a job: claim it in an ordinary section".into(),
            ));
        }
        Ok(())
    }
}

fn not_searched(why: Option<Error>) -> Error {
    let what = "the queue seems empty, but lost workers' claims could not be put back in time";
    match why {
        Some(Error::NoSpace(why)) => Error::NoSpace(format!("{what}: {why}")),
        Some(why) => Error::Unavailable(format!("{what}: {why}")),
        None => Error::Unavailable(what.into()),
    }
}
