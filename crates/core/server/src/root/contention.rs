//! What compute nodes have reported of their conflicts, by period. The older a period, the longer, so a day takes few of them.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::contention::{Contention, Event, KEYS_PER_PERIOD, Recent};
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;
use holdfast_wire::troubles::SectionName;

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
        let periods =
            &self.periods[self.periods.partition_point(|it| now.saturating_sub(it.last) > period)..];
        for within in periods {
            recent.period = recent.period.max(now.saturating_sub(within.first));
            recent.contention.add(&within.counts);
        }
        // A section that ended early, as one that loads the data does, would pass for the winner wherever it wrote.
        // A winner's report may come one period before the loser's.
        let troubled = &periods[first_midpoint_of_losses(periods).saturating_sub(1)..];
        for (name, record) in &mut recent.contention.sections {
            if !troubled.iter().any(|it| it.counts.sections.contains_key(name)) {
                record.lists.retain(|event, _| !matches!(event, Event::Wrote | Event::Read));
            }
        }
        recent.contention.thin(KEYS_PER_PERIOD);
        recent
    }
}

/// The first period by which some section has had half of its losses and waits.
fn first_midpoint_of_losses(periods: &[Period]) -> usize {
    let mut sums_so_far = BTreeMap::<&SectionName, Vec<(usize, u64)>>::new();
    for (nth, period) in periods.iter().enumerate() {
        for (name, record) in &period.counts.sections {
            let losses = [Event::LostReading, Event::LostWriting, Event::Waited];
            let counts = losses.iter().filter_map(|event| record.lists.get(event)).flatten();
            let sums = sums_so_far.entry(name).or_default();
            let before = sums.last().map_or(0, |it| it.1);
            sums.push((nth, counts.fold(before, |sum, it| sum.saturating_add(it.1))));
        }
    }
    let midpoint = |sums: &Vec<(usize, u64)>| {
        let half = sums.last()?.1.div_ceil(2).max(1);
        sums.iter().find(|it| it.1 >= half).map(|it| it.0)
    };
    sums_so_far.values().filter_map(midpoint).min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_section_that_ended_before_most_losses_keeps_no_samples() {
        let has_samples = |plan_loses: std::ops::Range<u32>| {
            let (mut reports, mut now) = (Reports::new(Now::ZERO), Now::ZERO);
            for second in 0..12 {
                let mut report = Contention::default();
                let mut count =
                    |name, event| report.count(SectionName::new(name), 9, |it| it.count(event, 0, 1));
                count(if second < 3 { "fill" } else { "feed" }, Event::Wrote);
                if plan_loses.contains(&second) {
                    count("plan", Event::LostReading);
                }
                now += CHORE_INTERVAL;
                reports.add(&report, now);
            }
            let sections = reports.recent(Duration::from_secs(60), now).contention.sections;
            ["fill", "feed"].map(|name| !sections[&SectionName::new(name)].lists.is_empty())
        };
        assert_eq!(has_samples(2..12), [false, true]);
        assert_eq!(has_samples(3..4), [true, true]);
        assert_eq!(has_samples(0..0), [true, true]);
    }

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
