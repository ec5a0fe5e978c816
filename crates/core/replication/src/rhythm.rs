//! How late a message that should come regularly has been coming.
//!
//! Messages that keep coming late tell of swamped machines or links, which no election would cure. So a silence then
//! has to last longer, up to twice as long, before it counts.

use std::time::Duration;

use holdfast_wire::time::Now;

/// The gaps are averaged over about this long.
const MEAN_OVER: Duration = Duration::from_secs(2);
/// A gap may be this much longer than the interval, and still be on time.
const LEEWAY: Duration = Duration::from_millis(60);
const SLACK_PER_LATENESS: u32 = 4;

/// A moving average of one sender's lateness.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rhythm {
    heard_at: Option<Now>,
    /// Each gap is counted by the time that it took.
    mean_lateness: Duration,
}

impl Rhythm {
    /// A message has come, of a kind that is sent once in each `interval`.
    pub fn note(&mut self, now: Now, interval: Duration, failover: Duration) {
        // A longer gap was an outage.
        if let Some(gap) = self.heard_at.replace(now).map(|at| now - at).filter(|&gap| gap < failover * 2) {
            let weight = gap.div_duration_f64(MEAN_OVER).min(1.0);
            let lateness = gap.saturating_sub(interval + LEEWAY);
            self.mean_lateness = self.mean_lateness.mul_f64(1.0 - weight) + lateness.mul_f64(weight);
        }
    }

    /// How much longer than `failover` a silence must last.
    pub fn slack(&self, failover: Duration) -> Duration {
        (self.mean_lateness * SLACK_PER_LATENESS).min(failover)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lateness_gives_slack_for_as_long_as_it_lasts() {
        let mut rhythm = Rhythm::default();
        let mut now = Now::ZERO;
        let ms = Duration::from_millis;
        let mut slack_after = |gaps, gap_ms| {
            for _ in 0..gaps {
                now += ms(gap_ms);
                rhythm.note(now, ms(50), ms(500));
            }
            rhythm.slack(ms(500))
        };
        assert_eq!(slack_after(100, 75), Duration::ZERO);
        assert_eq!(slack_after(1, 10_000), Duration::ZERO);
        assert!(slack_after(6, 250) > ms(250));
        assert_eq!(slack_after(100, 400), ms(500));
        assert!(slack_after(200, 50) < ms(10));
    }
}
