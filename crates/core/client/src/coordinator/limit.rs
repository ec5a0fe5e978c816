//! How many writing tries a coordinator lets run at once.
//!
//! Too few leave a distant cluster idle. Too many lose to each other, and their work is wasted. No one
//! number suits both, since it depends on how many other compute nodes there are and on how hot the data is. What the
//! tries can tell is how often they lose, so the limit rises while it keeps sections waiting and few lose, and falls when
//! many do. Only a loss to another section counts: fewer tries would not prevent those to a failover or a moving slot.
//! Nor does the loss of a try that was queued for a busy line, or that line would hold back the sections that never touch it.
//!
//! All coordinators see much the same share of losses, so that alone would let their limits drift apart, and the sections
//! of the one with the lowest wait for seconds. So the longer its sections wait, the more losses a coordinator accepts.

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
/// Sections may queue for a tenth of what P6 allows, before their coordinator accepts more losses.
const USUAL_WAIT: Duration = Duration::from_millis(200);
/// While the tries themselves are slow, a section is better off in the queue than running several times.
const LAGS_IN_USUAL_WAIT: u32 = 8;
/// For each usual wait by which sections are overdue, so many more tries in a hundred may be retries.
const PERCENT_PER_USUAL_WAIT: u32 = 5;
/// On data so hot that still more lose, more tries would only lower the rate, and lengthen the wait.
const MOST_EXTRA_PERCENT: usize = 12;
/// While sections wait long or the cluster is swamped, a sample must not take seconds to gather.
const HURRIED_SAMPLE: usize = 64;
/// Commits this slow are queueing somewhere, and not far from being settled as overdue.
const SWAMPED_COMMIT: Duration = Duration::from_millis(120);

pub struct Limit {
    pub tries: usize,
    adapts: bool,
    sample: Sample,
}

/// The tries let in since the last step.
#[derive(Default)]
struct Sample {
    tries: usize,
    retries: usize,
    most_in_flight: usize,
    others_waited: bool,
}

impl Limit {
    pub fn new(fixed: Option<usize>) -> Limit {
        Limit { tries: fixed.unwrap_or(USUAL), adapts: fixed.is_none(), sample: Sample::default() }
    }

    /// `wait`: for how long the next in the queue has been there.
    pub fn note_try(&mut self, is_retry: bool, in_flight: usize, wait: Option<Duration>, lag: Duration) {
        self.sample.tries += 1;
        self.sample.retries += usize::from(is_retry);
        self.sample.others_waited |= wait.is_some();
        self.sample.most_in_flight = self.sample.most_in_flight.max(in_flight);
        let overdue = wait.unwrap_or_default().saturating_sub(USUAL_WAIT.max(lag * LAGS_IN_USUAL_WAIT));
        let is_swamped = lag > SWAMPED_COMMIT;
        let least_sample = if is_swamped || !overdue.is_zero() { HURRIED_SAMPLE } else { USUAL };
        // A step shows only once the tries that were in flight have ended.
        if self.sample.tries < self.sample.most_in_flight.max(least_sample) {
            return;
        }
        let Sample { tries, retries, most_in_flight, others_waited } = std::mem::take(&mut self.sample);
        let (percent, step) = (retries * 100 / tries, self.tries / STEP_PART);
        if !self.adapts {
            return;
        }
        let extra_percent =
            (overdue.div_duration_f32(USUAL_WAIT / PERCENT_PER_USUAL_WAIT) as usize).min(MOST_EXTRA_PERCENT);
        if percent >= MANY_RETRIES_PERCENT + extra_percent {
            // A limit that nobody reaches has no effect, and a swamped cluster cannot wait for it to come down.
            let from = if is_swamped { self.tries.min(most_in_flight) } else { self.tries };
            self.tries = (from - from / STEP_PART).max(LOWEST);
        } else if is_swamped && self.tries >= USUAL {
            self.tries = (self.tries - step).max(USUAL);
        } else if percent < FEW_RETRIES_PERCENT + extra_percent && others_waited {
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
            limit.note_try(
                is_retry,
                limit.tries,
                others_wait.then_some(Duration::ZERO),
                Duration::from_millis(commit_ms),
            );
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
    fn a_coordinator_that_others_have_squeezed_gets_its_share_back() {
        // One try in ten loses whatever this one does. It has 625 sections, and a try takes 60 ms.
        let mut limit = rest(Limit::new(None), 1, true, 10);
        let wait = |limit: &Limit| Duration::from_millis(60) * 625 / limit.tries as u32;
        assert!(wait(&limit) > Duration::from_secs(2));
        (0..1500)
            .for_each(|turn| limit.note_try(turn % 10 == 0, limit.tries, Some(wait(&limit)), Duration::ZERO));
        assert!(wait(&limit) < Duration::from_millis(400));
    }

    #[test]
    fn in_a_swamped_cluster_it_soon_falls_below_the_tries_that_there_are() {
        let mut limit = Limit::new(None);
        (0..200).for_each(|turn| limit.note_try(turn % 4 == 0, 100, None, Duration::from_millis(400)));
        assert!(limit.tries < 100);
    }

    #[test]
    fn a_stall_restores_it() {
        let mut limit = rest(Limit::new(None), 1, true, 10);
        limit.note_stall();
        assert_eq!(limit.tries, USUAL);
    }
}
