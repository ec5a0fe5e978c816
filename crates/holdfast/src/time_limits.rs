//! One time limit for each wait of a section, across its tries.
//!
//! A wait ends its try when anything that the try has read changes. If the next try's wait began from nothing, it would never end
//! beside a line that keeps changing.

use std::time::Duration;

use holdfast_wire::Now;

use crate::Addr;

/// A body that polls may wait any number of times. Its later waits begin anew in each try.
const MOST_REMEMBERED: usize = 256;

/// A collection and, if it is a barrier, the round.
pub(crate) type Awaited = (Addr, u64);

#[derive(Default)]
pub(crate) struct TimeLimits {
    /// Those for one thing are in the order in which a try comes to them.
    waits: Vec<Wait>,
    /// The one that the try came to last.
    current: Option<usize>,
}

struct Wait {
    awaited: Awaited,
    /// The present try has come to it.
    is_reached: bool,
    /// The longest limit that a try has given it.
    limit: Duration,
    /// How long it took the tries that got what it waits for.
    spent: Duration,
    /// When it began, unless a try has got that since.
    since: Option<Now>,
}

impl TimeLimits {
    /// Returns what is left of `limit`. A body that shortens the limit by itself loses no time by that.
    pub fn begin(&mut self, awaited: Awaited, limit: Duration, now: Now) -> Duration {
        self.current = self.waits.iter().position(|it| it.awaited == awaited && !it.is_reached);
        if self.current.is_none() && self.waits.len() < MOST_REMEMBERED {
            self.current = Some(self.waits.len());
            self.waits.push(Wait { awaited, is_reached: false, limit, spent: Duration::ZERO, since: None });
        }
        let Some(wait) = self.current.map(|index| &mut self.waits[index]) else { return limit };
        wait.is_reached = true;
        wait.limit = wait.limit.max(limit);
        let spent = wait.spent + now.saturating_sub(*wait.since.get_or_insert(now));
        limit.min(wait.limit.saturating_sub(spent))
    }

    /// The last wait has got what it waited for. Its clock stands until another try comes to it.
    pub fn succeed(&mut self, now: Now) {
        if let Some(wait) = self.current.take().map(|index| &mut self.waits[index]) {
            wait.spent += now.saturating_sub(wait.since.take().unwrap_or(now));
        }
    }

    /// A program that retries a try which has not failed means to wait again.
    pub fn begin_try(&mut self, has_failed: bool) {
        self.current = None;
        self.waits.retain(|_| has_failed);
        self.waits.iter_mut().for_each(|wait| wait.is_reached = false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const QUEUE: Awaited = (Addr(16), 0);

    fn left_ms(limits: &mut TimeLimits, now_ms: u64) -> u128 {
        limits.begin(QUEUE, SECOND, Now::from_millis(now_ms)).as_millis()
    }

    fn begun() -> TimeLimits {
        let mut limits = TimeLimits::default();
        assert_eq!(left_ms(&mut limits, 0), 1000);
        limits
    }

    #[test]
    fn each_wait_of_a_body_keeps_its_own_deadline_across_tries() {
        let mut limits = begun();
        limits.begin_try(true);
        assert_eq!([300, 1000].map(|now| left_ms(&mut limits, now)), [700, 1000]);
        limits.begin_try(true);
        assert_eq!([1400, 1400, 2000].map(|now| left_ms(&mut limits, now)), [0, 600, 1000]);
    }

    #[test]
    fn a_wait_for_something_else_has_all_its_time() {
        let mut limits = begun();
        limits.begin_try(true);
        assert_eq!(limits.begin((Addr(32), 0), SECOND, Now::from_millis(900)), SECOND);
    }

    #[test]
    fn the_time_after_a_wait_has_succeeded_does_not_count_against_it() {
        let mut limits = begun();
        limits.succeed(Now::from_millis(100));
        limits.begin_try(true);
        assert_eq!(left_ms(&mut limits, 60_000), 900);
    }

    #[test]
    fn a_later_try_may_shorten_or_lengthen_the_limit() {
        let mut limits = begun();
        for (limit, left) in [(SECOND / 2, SECOND / 2), (3 * SECOND, 5 * SECOND / 2)] {
            limits.begin_try(true);
            assert_eq!(limits.begin(QUEUE, limit, Now::from_millis(500)), left);
        }
    }

    #[test]
    fn a_try_that_is_retried_without_having_failed_waits_anew() {
        let mut limits = begun();
        limits.begin_try(false);
        assert_eq!(left_ms(&mut limits, 1000), 1000);
    }
}
