//! How lately one coordinator has heard of each home's changes, by its own clock.
//!
//! A cached line is true of some logical time, and a try that reads it is consistent. But if the line has changed since,
//! the try will lose. So besides a notice that reaches its stamp, a try that has been open for a while wants one
//! that is recent.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use holdfast_wire::ids::HomeId;
use holdfast_wire::time::Now;

/// A home whose lines are in use is asked for a notice twice in the time of a commit, but no oftener than this, for what the notices cost.
const SHORTEST_PERIOD: Duration = Duration::from_millis(1);
/// Nor more seldom than this, or tries would run on stale lines for long, and lose.
const LONGEST_PERIOD: Duration = Duration::from_millis(30);
/// A notice is believed for this many periods, so that the next one is usually there in time.
const PERIODS_BELIEVED: u32 = 8;

#[derive(Debug)]
pub struct Freshness {
    homes: Box<[Heard]>,
    period: Instant,
    /// Some writing tries are waiting to be let in.
    is_queueing: AtomicBool,
}

/// Of a home's last notice.
#[derive(Debug, Default)]
struct Heard {
    asked_at: Instant,
    heard_at: Instant,
    /// When to ask for the next, if the home's lines are still in use.
    due_at: Instant,
}

#[derive(Debug, Default)]
struct Instant(AtomicU64);

impl Instant {
    #[inline]
    fn get(&self) -> Now {
        Now::from_nanos(self.0.load(Acquire))
    }

    fn set(&self, to: Now) {
        self.0.store(to.as_nanos() as u64, Release);
    }
}

impl Freshness {
    pub fn new(homes: usize) -> Freshness {
        let freshness = Freshness {
            homes: (0..homes).map(|_| Heard::default()).collect(),
            period: Instant::default(),
            is_queueing: AtomicBool::new(false),
        };
        freshness.set_lag(Duration::ZERO);
        freshness
    }

    pub fn set_lag(&self, lag: Duration) {
        self.period.set((lag / 2).clamp(SHORTEST_PERIOD, LONGEST_PERIOD));
    }

    pub fn set_queueing(&self, is_queueing: bool) {
        // Most calls change nothing, and a store would take the cache line from every thread.
        if self.is_queueing() != is_queueing {
            self.is_queueing.store(is_queueing, Relaxed);
        }
    }

    pub fn is_queueing(&self) -> bool {
        self.is_queueing.load(Relaxed)
    }

    pub fn period(&self) -> Duration {
        self.period.get()
    }

    pub fn note_ask(&self, home: HomeId, now: Now) {
        self.homes[home as usize].due_at.set(now + self.period());
    }

    /// Call once the notice is applied.
    pub fn note_notice(&self, home: HomeId, asked_at: Now, now: Now) {
        let heard = &self.homes[home as usize];
        if asked_at >= heard.asked_at.get() {
            heard.heard_at.set(now);
            heard.asked_at.set(asked_at);
        }
    }

    /// Whether a notice has come lately that was asked for at or after `since`.
    #[inline]
    pub fn is_fresh(&self, home: HomeId, since: Now, now: Now) -> bool {
        let heard = &self.homes[home as usize];
        heard.asked_at.get() >= since && now <= heard.heard_at.get() + self.period() * PERIODS_BELIEVED
    }

    /// Whether the next notice is due. It then says no for a period, so that few tries ask for the same one.
    #[inline]
    pub fn take_due(&self, home: HomeId, now: Now) -> bool {
        let is_due = now >= self.homes[home as usize].due_at.get();
        if is_due {
            self.note_ask(home, now);
        }
        is_due
    }
}
