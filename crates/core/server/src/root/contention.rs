//! What compute nodes have reported of their conflicts, by period. The older a period, the longer, so a day takes few of them.

use std::time::Duration;

use holdfast_wire::contention::{Contention, KEYS_PER_PERIOD, Recent};
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;

/// Enough for more than a day.
const MAX_PERIODS: usize = 100;
/// No longer period takes up more than one part in so many of its age.
const PRECISION: u32 = 5;

#[derive(Debug)]
struct Period {
    /// When its first report came, and its last.
    first: Now,
    last: Now,
    counts: Contention,
}

#[derive(Debug)]
pub(super) struct Reports {
    elected_at: Now,
    /// The latest last.
    periods: Vec<Period>,
}

impl Reports {
    pub fn new(now: Now) -> Reports {
        Reports { elected_at: now, periods: Vec::new() }
    }

    pub fn add(&mut self, report: &Contention, now: Now) {
        if self.periods.last().is_none_or(|period| now >= period.first + CHORE_INTERVAL) {
            self.join_old_periods(now);
            self.periods.push(Period { first: now, last: now, counts: Contention::default() });
        }
        let period = self.periods.last_mut().expect("there is one by now");
        period.last = now;
        period.counts.add(report);
    }

    fn join_old_periods(&mut self, now: Now) {
        self.periods.drain(..self.periods.len().saturating_sub(MAX_PERIODS - 1));
        self.periods.dedup_by(|later, earlier| {
            let joins = later.last.saturating_sub(earlier.first) * PRECISION < now.saturating_sub(later.last);
            if joins {
                earlier.last = later.last;
                earlier.counts.add(&later.counts);
            }
            joins
        });
    }

    pub fn recent(&self, asked: Duration, now: Now) -> Recent {
        let period = asked.min(now.saturating_sub(self.elected_at));
        let mut recent = Recent { period, contention: Contention::default() };
        for within in self.periods.iter().filter(|it| now.saturating_sub(it.last) <= period) {
            recent.period = recent.period.max(now.saturating_sub(within.first));
            recent.contention.add(&within.counts);
        }
        recent.contention.thin(KEYS_PER_PERIOD);
        recent
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::troubles::SectionName;

    use super::*;

    #[test]
    fn any_period_of_a_day_is_answered_from_few_sums() {
        let mut one_retry = Contention::default();
        one_retry.count(SectionName::default(), 1, |record| record.retries = 1);
        let (mut reports, mut now) = (Reports::new(Now::ZERO), Now::ZERO);
        for _ in 0..120_000 {
            now += CHORE_INTERVAL;
            reports.add(&one_retry, now);
            assert!(reports.periods.len() <= MAX_PERIODS);
        }
        for asked in [1, 7, 60, 3600, 86_400] {
            let Recent { period, contention } = reports.recent(Duration::from_secs(asked), now);
            assert!((asked..=asked + asked / 5).contains(&period.as_secs()), "{asked}: {period:?}");
            assert_eq!(contention.sections[&SectionName::default()].retries, period.as_secs() + 1);
        }
    }
}
