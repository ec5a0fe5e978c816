//! How many writing tries a coordinator lets run at once.
//!
//! Too few leave a distant cluster idle. Too many lose to each other, and their retries form convoys at the homes. No one
//! number suits both, since it depends on how many other compute nodes there are and on how hot the data is. What the
//! tries can tell is how often they lose, so the limit rises while it keeps sections waiting and few lose, and falls when
//! many do.

use std::time::Duration;

const LOWEST: usize = 16;
const USUAL: usize = 256;
const HIGHEST: usize = 1024;
/// One step changes the limit by this part.
const STEP_PART: usize = 8;
/// High limits fall by more than they rise, which brings the limits of competing coordinators together.
const LARGEST_RISE: usize = USUAL / STEP_PART;
/// Between these shares of retries among all tries, the rate hardly depends on the limit.
const FEW_RETRIES_PERCENT: usize = 8;
const MANY_RETRIES_PERCENT: usize = 12;
/// Commits this slow are queueing somewhere, and not far from being settled as overdue.
const SWAMPED_COMMIT: Duration = Duration::from_millis(120);

pub struct Limit {
    pub tries: usize,
    /// More than a few of the last sample were retries.
    pub is_crowded: bool,
    adapts: bool,
    sample: Sample,
}

/// The tries let in since the last step.
#[derive(Default)]
struct Sample {
    tries: usize,
    retries: usize,
    others_waited: bool,
}

impl Limit {
    pub fn new(fixed: Option<usize>) -> Limit {
        Limit {
            tries: fixed.unwrap_or(USUAL),
            is_crowded: false,
            adapts: fixed.is_none(),
            sample: Sample::default(),
        }
    }

    pub fn note_try(&mut self, is_retry: bool, others_wait: bool, mean_commit: Duration) {
        self.sample.tries += 1;
        self.sample.retries += usize::from(is_retry);
        self.sample.others_waited |= others_wait;
        // A step shows only once the tries that were in flight have ended.
        if self.sample.tries < self.tries.max(USUAL) {
            return;
        }
        let Sample { tries, retries, others_waited } = std::mem::take(&mut self.sample);
        let (percent, step) = (retries * 100 / tries, self.tries / STEP_PART);
        self.is_crowded = percent >= FEW_RETRIES_PERCENT;
        if !self.adapts {
            return;
        }
        let is_swamped = mean_commit > SWAMPED_COMMIT && self.tries >= USUAL;
        if percent >= MANY_RETRIES_PERCENT {
            self.tries = (self.tries - step).max(LOWEST);
        } else if is_swamped {
            self.tries = (self.tries - step).max(USUAL);
        } else if !self.is_crowded && others_waited {
            self.tries = (self.tries + step.min(LARGEST_RISE)).min(HIGHEST);
        }
    }

    /// A try waits for a home that is silent. A low limit would let a few such tries keep out all the others.
    pub fn note_stall(&mut self) {
        if self.adapts {
            self.tries = self.tries.max(USUAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where the limit comes to rest, if one try in a hundred loses for each `tries_per_percent` in flight.
    fn rest(mut limit: Limit, tries_per_percent: usize, others_wait: bool, commit_ms: u64) -> Limit {
        for turn in 0..100_000 {
            let is_retry = turn * 37 % 100 < limit.tries / tries_per_percent;
            limit.note_try(is_retry, others_wait, Duration::from_millis(commit_ms));
        }
        limit
    }

    #[test]
    fn it_follows_the_losses() {
        assert_eq!(rest(Limit::new(None), 1000, true, 10).tries, HIGHEST);
        assert!((480..720).contains(&rest(Limit::new(None), 60, true, 10).tries));
        assert!((32..52).contains(&rest(Limit::new(None), 4, true, 10).tries));
        assert_eq!(rest(Limit::new(None), 1, true, 10).tries, LOWEST);
    }

    #[test]
    fn it_rises_only_if_that_can_help() {
        assert_eq!(rest(Limit::new(None), 1000, false, 10).tries, USUAL);
        assert_eq!(rest(rest(Limit::new(None), 1000, true, 10), 1000, true, 200).tries, USUAL);
        assert_eq!(rest(Limit::new(Some(7)), 1000, true, 10).tries, 7);
    }

    #[test]
    fn a_stall_restores_it() {
        let mut limit = rest(Limit::new(None), 1, true, 10);
        limit.note_stall();
        assert_eq!(limit.tries, USUAL);
    }
}
