//! The queues on which this process has claimed or waited, and when each is next searched for claims that have lapsed.
//!
//! The [sweeper's](super::load::sweeper) thread does the searching: when a queue is first used, whenever an epoch has ended, and
//! twice a second if this process sets time limits there. No answer depends on any of these times.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures_util::future::{LocalBoxFuture, join_all};
use rustc_hash::FxHashMap;

pub(crate) use super::beside::Sections;
use crate::lock::lock;
use crate::{AsyncSection, Result};

/// How often the sweeper asks whether a search is due.
pub(super) const TICK: Duration = Duration::from_millis(100);
/// Between searches for time limits, and after one that failed.
const SHORT_PAUSE: Duration = Duration::from_millis(500);
/// Between other searches, which serve to forget a queue that was destroyed.
const LONG_PAUSE: Duration = Duration::from_secs(60);
const SEARCH_CHECK_EVERY: Duration = Duration::from_millis(5);

/// A queue's handle.
pub(crate) type Key = [u64; 4];
/// Returns whether the queue exists.
pub(crate) type Search = for<'a> fn(&'a Sections, Key) -> LocalBoxFuture<'a, Result<bool>>;

pub(crate) struct Patrols {
    began: Instant,
    queues: Mutex<FxHashMap<Key, Patrol>>,
}

struct Patrol {
    search: Search,
    has_time_limits: bool,
    used_at: Instant,
    /// How many epochs had ended when the last search that succeeded began.
    fenced_count: Option<u64>,
    /// When the last search ended, and whether it succeeded.
    last: Option<(Instant, bool)>,
}

impl Patrol {
    fn is_due(&self, fenced_count: u64) -> bool {
        let Some((ended_at, has_succeeded)) = self.last else { return true };
        let pause = if self.has_time_limits || !has_succeeded { SHORT_PAUSE } else { LONG_PAUSE };
        ended_at.elapsed() >= pause || has_succeeded && self.fenced_count != Some(fenced_count)
    }
}

impl Default for Patrols {
    fn default() -> Patrols {
        Patrols { began: Instant::now(), queues: Mutex::default() }
    }
}

impl Patrols {
    /// The clock of this attachment's time limits, which means nothing to any other.
    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    pub(super) fn is_empty(&self) -> bool {
        lock(&self.queues).is_empty()
    }

    pub(super) fn due(&self, fenced_count: u64) -> Vec<(Key, Search)> {
        let queues = lock(&self.queues);
        queues.iter().filter(|(_, it)| it.is_due(fenced_count)).map(|(&key, it)| (key, it.search)).collect()
    }

    pub(super) async fn search(&self, sections: &Sections, due: Vec<(Key, Search)>, fenced_count: u64) {
        let search_one = async |(key, search): (Key, Search)| {
            let exists = search(sections, key).await;
            let mut queues = lock(&self.queues);
            let Some(patrol) = queues.get_mut(&key) else { return };
            patrol.last = Some((Instant::now(), exists.is_ok()));
            if exists.is_ok() {
                patrol.fenced_count = Some(fenced_count);
            }
            // Not at once, since the try that creates it may still be open.
            if exists == Ok(false) && patrol.used_at.elapsed() >= LONG_PAUSE {
                queues.remove(&key);
            }
        };
        join_all(due.into_iter().map(search_one)).await;
    }

    fn has_searched(&self, key: Key, fenced_count: u64) -> bool {
        lock(&self.queues).get(&key).is_none_or(|patrol| patrol.fenced_count >= Some(fenced_count))
    }
}

impl AsyncSection {
    /// Has the queue searched from now on. Returns whether it has been since the last fence.
    pub(crate) fn patrol(&self, key: Key, search: Search, has_time_limit: bool) -> bool {
        let space = &self.space().0;
        let fenced_count = space.first_lane.shared.fenced_count();
        let used_at = Instant::now();
        let mut queues = lock(&space.patrols.queues);
        let new = Patrol { search, has_time_limits: false, used_at, fenced_count: None, last: None };
        let patrol = queues.entry(key).or_insert(new);
        patrol.has_time_limits |= has_time_limit;
        patrol.used_at = used_at;
        let is_new = patrol.last.is_none();
        let has_searched = patrol.fenced_count >= Some(fenced_count);
        drop(queues);
        if is_new {
            space.sweeper.call();
        }
        has_searched
    }

    /// Waits for that search, and fails with a conflict if it has changed what the try has read.
    pub(crate) async fn await_patrol(&mut self, key: Key) -> Result<()> {
        let space = self.space().clone();
        let fenced_count = space.0.first_lane.shared.fenced_count();
        let mut timer = self.others().begin();
        timer.attempt.leave_uncounted();
        self.attempt.stand_aside();
        space.0.sweeper.call();
        let began = Instant::now();
        // If the search cannot succeed, the claims stay where they are, and the queue is as empty as it seems.
        while !space.0.patrols.has_searched(key, fenced_count) && began.elapsed() < space.timeout() / 2 {
            timer.attempt.pause(SEARCH_CHECK_EVERY).await.map_err(|it| self.fail(timer.explain(it)))?;
        }
        self.attempt.catch_up().await.map_err(|failure| self.explain(failure))
    }

    /// Fails unless it is a writing section that runs in its own program, whose epoch a claim can then have.
    pub(crate) fn expect_own_epoch(&mut self) -> Result<()> {
        self.check()?;
        if let Some(run) = &mut self.in_executor {
            let failure = run.workspace.decline();
            return Err(self.explain(failure));
        }
        if self.is_read_only() || self.load.is_some() {
            return Err(crate::Error::Invalid(
                "a read-only section or a load cannot claim a job: claim it in an ordinary section".into(),
            ));
        }
        Ok(())
    }
}
