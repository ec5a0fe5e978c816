//! When to fence a compute node that has fallen silent.
//!
//! This decides only how soon a fence comes: what a fence means is up to [`holdfast_wire::lease`]. But a dead program must not be
//! kept alive by the root's own failovers, nor by its last beats arriving late.
//!
//! Nor may a fence come without notice. An epoch is *at risk*, and no stamp spares it, while this leader or a successor could fence it
//! that soon. A successor goes by the log, so a beat that ends a long silence counts only once the log has that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::Epoch;
use holdfast_wire::time::Now;

/// A silence is logged each time that it has grown by this share of the timeout.
const STEPS_PER_TIMEOUT: u32 = 6;
/// Whatever its predecessor logged, a new leader leaves a compute node this many steps to find it.
const STEPS_OF_GRACE: u32 = 2;
/// A compute node's clock may run this many times slower than the root's.
const MAX_CLOCK_RATIO: u32 = 2;

/// For each epoch that is silent, for how many steps. Part of the root's replicated state.
pub(super) type Steps = BTreeMap<Epoch, u32>;

#[derive(Debug)]
struct Timer {
    fence_at: Now,
    /// By the compute node's own clock.
    last_beat_ms: Option<u64>,
}

#[derive(Debug)]
pub(super) struct Silences {
    timeout: Duration,
    timers: BTreeMap<Epoch, Timer>,
    /// What a successor may find in the log: the last that is applied, and then those that are on their way.
    logged: VecDeque<Steps>,
    /// Their fences are on their way, whatever beats still come.
    condemned: BTreeSet<Epoch>,
    notice: Duration,
    at_risk: Vec<Epoch>,
    /// No other epoch is at risk before this.
    review_at: Now,
}

impl Silences {
    /// Carries on from what earlier leaders have `logged`.
    pub fn new(logged: &Steps, timeout: Duration, notice: Duration, now: Now) -> Silences {
        let inherited = logged.iter().filter(|_| !planted(Bug::FailoverRestartsSilence));
        let timers = inherited.map(|(&epoch, &steps)| {
            let steps_left = STEPS_PER_TIMEOUT.saturating_sub(steps).max(STEPS_OF_GRACE);
            (epoch, Timer { fence_at: now + timeout * steps_left / STEPS_PER_TIMEOUT, last_beat_ms: None })
        });
        Silences {
            timeout,
            timers: timers.collect(),
            logged: [logged.clone()].into(),
            condemned: BTreeSet::new(),
            // Only tests have a timeout that leaves no room for the notice.
            notice: notice.min(timeout * 3 / 4),
            at_risk: Vec::new(),
            review_at: now,
        }
    }

    fn timer(&mut self, epoch: Epoch, now: Now) -> &mut Timer {
        self.timers.entry(epoch).or_insert(Timer { fence_at: now + self.timeout, last_beat_ms: None })
    }

    /// A beat shows that its sender lived when it was sent, not that it lives now. So it puts the fence off by about as
    /// long as the sender has lived since the beat before.
    pub fn hear(&mut self, epoch: Epoch, sent_at_ms: u64, now: Now) {
        if self.at_risk.contains(&epoch) {
            self.review_at = now;
        }
        let latest = now + self.timeout;
        let timer = self.timer(epoch, now);
        timer.fence_at = match timer.last_beat_ms.filter(|_| !planted(Bug::LateBeatCountsAsFresh)) {
            Some(last_ms) => {
                let lived = Duration::from_millis(sent_at_ms.saturating_sub(last_ms));
                latest.min(timer.fence_at + lived * MAX_CLOCK_RATIO)
            }
            None => latest,
        };
        timer.last_beat_ms = timer.last_beat_ms.max(Some(sent_at_ms));
    }

    pub fn is_due(&mut self, epoch: Epoch, now: Now) -> bool {
        now > self.timer(epoch, now).fence_at
    }

    pub fn condemn(&mut self, epoch: Epoch) {
        self.condemned.insert(epoch);
    }

    /// The oldest news that was on its way has been applied.
    pub fn note_applied(&mut self) {
        if self.logged.len() > 1 {
            self.logged.pop_front();
            self.review_at = Now::ZERO;
        }
    }

    pub fn at_risk(&mut self, now: Now) -> &[Epoch] {
        if now >= self.review_at {
            self.review(now);
        }
        &self.at_risk
    }

    fn review(&mut self, now: Now) {
        let is_long = |steps: u32| self.timeout * steps / STEPS_PER_TIMEOUT + self.notice > self.timeout;
        let by_log =
            self.logged.iter().flatten().filter(|&(_, &steps)| is_long(steps)).map(|(&epoch, _)| epoch);
        self.at_risk = by_log.chain(self.condemned.iter().copied()).collect();
        // An epoch that has no timer yet gets the whole timeout.
        self.review_at = now + self.timeout - self.notice;
        for (&epoch, timer) in &self.timers {
            match timer.fence_at.checked_sub(self.notice).filter(|&at| at > now) {
                Some(at) => self.review_at = self.review_at.min(at),
                None => self.at_risk.push(epoch),
            }
        }
    }

    /// Forgets the epochs that have ended. Returns the silences of the others, unless the log has them already.
    pub fn news(&mut self, is_live: impl Fn(Epoch) -> bool, now: Now) -> Option<Steps> {
        self.timers.retain(|&epoch, _| is_live(epoch));
        self.condemned.retain(|&epoch| is_live(epoch));
        let steps_of = |timer: &Timer| {
            let silence = self.timeout.saturating_sub(timer.fence_at.saturating_sub(now));
            ((silence * STEPS_PER_TIMEOUT).as_micros() / self.timeout.as_micros().max(1)) as u32
        };
        let all = self.timers.iter().map(|(&epoch, timer)| (epoch, steps_of(timer)));
        let silent: Steps = all.filter(|&(_, steps)| steps > 0).collect();
        if self.logged.back() == Some(&silent) {
            return None;
        }
        self.logged.push_back(silent.clone());
        Some(silent)
    }
}
