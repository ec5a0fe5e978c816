//! One deadline for each wait of a section, across its tries.
//!
//! A wait ends its try when anything that the try has read changes. If the next try's wait began from nothing, it would never end
//! beside a line that keeps changing.

use std::time::Duration;

use holdfast_wire::Now;

/// A body that polls may wait any number of times. Its later waits begin anew in each try.
const MOST_REMEMBERED: usize = 1024;

#[derive(Default)]
pub(crate) struct TimeLimits {
    /// When the section first came to its first wait, to its second, and so on, each with the longest limit that it has had.
    waits: Vec<(Now, Duration)>,
    /// How many the present try has come to.
    reached: usize,
}

impl TimeLimits {
    /// What is left of `limit` for the try's next wait. A body that shortens the limit by itself loses no time by that.
    pub fn left(&mut self, limit: Duration, now: Now) -> Duration {
        if self.reached == MOST_REMEMBERED {
            return limit;
        }
        if self.reached == self.waits.len() {
            self.waits.push((now, limit));
        }
        let (began, longest) = &mut self.waits[self.reached];
        self.reached += 1;
        *longest = limit.max(*longest);
        limit.min(longest.saturating_sub(now.saturating_sub(*began)))
    }

    /// A program that retries a try which has not failed means to wait again.
    pub fn begin_try(&mut self, has_failed: bool) {
        self.reached = 0;
        if !has_failed {
            self.waits.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn left_ms(limits: &mut TimeLimits, now_ms: u64) -> u128 {
        limits.left(SECOND, Now::from_millis(now_ms)).as_millis()
    }

    #[test]
    fn each_wait_of_a_body_keeps_its_own_deadline_across_tries() {
        let mut limits = TimeLimits::default();
        assert_eq!(left_ms(&mut limits, 0), 1000);
        limits.begin_try(true);
        assert_eq!([300, 1000].map(|now| left_ms(&mut limits, now)), [700, 1000]);
        limits.begin_try(true);
        assert_eq!([1400, 1400, 2000].map(|now| left_ms(&mut limits, now)), [0, 600, 1000]);
    }

    #[test]
    fn a_later_try_may_shorten_or_lengthen_the_limit() {
        let mut limits = TimeLimits::default();
        left_ms(&mut limits, 0);
        for (limit, left) in [(SECOND / 2, SECOND / 2), (3 * SECOND, 5 * SECOND / 2)] {
            limits.begin_try(true);
            assert_eq!(limits.left(limit, Now::from_millis(500)), left);
        }
    }

    #[test]
    fn a_try_that_is_retried_without_having_failed_waits_anew() {
        let mut limits = TimeLimits::default();
        assert_eq!(left_ms(&mut limits, 0), 1000);
        limits.begin_try(false);
        assert_eq!(left_ms(&mut limits, 1000), 1000);
    }
}
