//! When to fence a compute node that has fallen silent.
//!
//! This decides only how soon a fence comes: what a fence means is up to [`holdfast_wire::lease`]. But a dead program must not be
//! kept alive by the root's own failovers, nor by its last beats arriving late.

use std::collections::BTreeMap;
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
    logged: Steps,
}

impl Silences {
    /// Carries on from what earlier leaders have `logged`.
    pub fn new(logged: &Steps, timeout: Duration, now: Now) -> Silences {
        let inherited = logged.iter().filter(|_| !planted(Bug::FailoverRestartsSilence));
        let timers = inherited.map(|(&epoch, &steps)| {
            let steps_left = STEPS_PER_TIMEOUT.saturating_sub(steps).max(STEPS_OF_GRACE);
            (epoch, Timer { fence_at: now + timeout * steps_left / STEPS_PER_TIMEOUT, last_beat_ms: None })
        });
        Silences { timeout, timers: timers.collect(), logged: logged.clone() }
    }

    fn timer(&mut self, epoch: Epoch, now: Now) -> &mut Timer {
        self.timers.entry(epoch).or_insert(Timer { fence_at: now + self.timeout, last_beat_ms: None })
    }

    /// A beat shows that its sender lived when it was sent, not that it lives now. So it puts the fence off by about as
    /// long as the sender has lived since the beat before.
    pub fn hear(&mut self, epoch: Epoch, sent_at_ms: u64, now: Now) {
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

    /// Forgets the epochs that have ended. Returns the silences of the others, unless the log has them already.
    pub fn news(&mut self, is_live: impl Fn(Epoch) -> bool, now: Now) -> Option<Steps> {
        self.timers.retain(|&epoch, _| is_live(epoch));
        let steps_of = |timer: &Timer| {
            let silence = self.timeout.saturating_sub(timer.fence_at.saturating_sub(now));
            ((silence * STEPS_PER_TIMEOUT).as_micros() / self.timeout.as_micros().max(1)) as u32
        };
        let all = self.timers.iter().map(|(&epoch, timer)| (epoch, steps_of(timer)));
        let silent: Steps = all.filter(|&(_, steps)| steps > 0).collect();
        if silent == self.logged {
            return None;
        }
        self.logged.clone_from(&silent);
        Some(silent)
    }
}
