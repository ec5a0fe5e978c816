//! Letting a section commit in the end though its process limps.
//!
//! Such a process yields: its claims stay short, or it makes none. A section that needs longer would never get a busy line. To let it
//! through, the others must wait for as long as it takes. So that is put off in the hope that the limp passes, and then done rarely.
//!
//! A section also needs this if its answers take a narrow link so long that its homes seem silent, though its process may not limp.

use std::time::Duration;

use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;

/// The others then keep the line for all but an eighth of the time.
const BOUNDS_BETWEEN_CLAIMS: u32 = 8;

/// Whether a section that began then has yielded for long enough: a minute, by default.
pub(crate) fn is_starved(began: Now, timers: &Timers, now: Now) -> bool {
    now >= began + timers.memory * 3
}

/// Whose turn it is among a process's starved sections, and when.
#[derive(Debug, Default)]
pub(crate) struct LastResort {
    next_at: Now,
    /// When the oldest section began that is asking, and when it last asked.
    oldest: Option<(Now, Now)>,
}

impl LastResort {
    /// Whether the section that `began` then may now claim, for as long as `bound`. It must ask at every beat to keep its place.
    pub(crate) fn take(&mut self, began: Now, bound: Duration, timers: &Timers, now: Now) -> bool {
        if self.oldest.is_some_and(|(older, asked_at)| older < began && now < asked_at + timers.outage) {
            return false;
        }
        self.oldest = Some((began, now));
        let is_due = now >= self.next_at;
        if is_due {
            self.next_at = now + bound * BOUNDS_BETWEEN_CLAIMS;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_that_still_asks_goes_first_and_the_next_waits_for_eight_bounds() {
        let (mut turns, timers) = (LastResort::default(), Timers::new(Duration::from_millis(200)));
        let mut take = |began, ms| {
            turns.take(Now::from_secs(began), Duration::from_secs(1), &timers, Now::from_millis(ms))
        };
        assert_eq!(
            [take(2, 70_000), take(1, 77_900), take(2, 78_000), take(1, 78_000)],
            [true, false, false, true]
        );
        assert_eq!([take(2, 85_900), take(2, 86_000)], [false, true]);
    }
}
