//! What a run measured, in a form that merges across threads, processes and machines.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::Lap;
use super::activity::Activity;

/// Threads tend to fail all alike, so a few messages tell the story.
const MAX_ERRORS: usize = 4;

/// What some threads did in the measured time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurement {
    /// How long that was.
    pub seconds: f64,
    /// How many threads ran.
    pub threads: u64,
    /// Sections that committed within the measured time.
    pub sections: u64,
    /// Whole sections, also those that were still open at the end: a freeze there must not go unseen.
    pub latency: Latencies,
    /// The commit calls that succeeded.
    pub commit: Latencies,
    /// The longest section, exactly. The histogram rounds.
    pub slowest: Duration,
    /// The tries of the sections in `latency`.
    pub tries: u64,
    /// Scheduled arrivals that no thread took up in time.
    pub shed: u64,
    /// One entry for each second.
    pub timeline: Vec<Second>,
    /// The processor time that the measuring processes used.
    pub cpu: Duration,
    /// The longest that the process was not scheduled.
    pub longest_pause: Duration,
    /// Whether any try found its process fenced.
    pub fenced: bool,
    /// The first few different errors that threads met.
    pub errors: Vec<String>,
    pub(super) activity: Option<Activity>,
}

/// The sections that ended in one second of the run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub sections: u64,
    pub slowest: Duration,
}

impl Measurement {
    /// Empty, with a timeline for a run of this length.
    pub fn new(seconds: f64) -> Measurement {
        Measurement { seconds, timeline: vec![Second::default(); seconds.ceil() as usize], ..Self::default() }
    }

    pub(super) fn record(&mut self, at: Duration, latency: Duration, lap: &Lap) {
        let in_time = u64::from(at.as_secs_f64() < self.seconds);
        self.sections += in_time;
        self.latency.record(latency);
        self.commit.record(lap.commit);
        self.slowest = self.slowest.max(latency);
        self.tries += u64::from(lap.tries);
        let last = self.timeline.len() - 1;
        let second = &mut self.timeline[last.min(at.as_secs() as usize)];
        second.sections += in_time;
        second.slowest = second.slowest.max(latency);
    }

    pub(super) fn record_failure(&mut self, waited: Duration, error: String) {
        self.slowest = self.slowest.max(waited);
        self.note_error(error);
    }

    fn note_error(&mut self, error: String) {
        if self.errors.len() < MAX_ERRORS && !self.errors.contains(&error) {
            self.errors.push(error);
        }
    }

    /// Adds what other threads measured over the same time.
    pub fn merge(&mut self, other: &Measurement) {
        self.merge_work(other);
        self.latency.merge(&other.latency);
        self.commit.merge(&other.commit);
        self.slowest = self.slowest.max(other.slowest);
        self.tries += other.tries;
        self.longest_pause = self.longest_pause.max(other.longest_pause);
        self.fenced |= other.fenced;
        for (mine, theirs) in self.timeline.iter_mut().zip(&other.timeline) {
            mine.slowest = mine.slowest.max(theirs.slowest);
        }
    }

    /// Merges what `other` got done, and not how long it waited: for a process that a fault struck.
    pub fn merge_work(&mut self, other: &Measurement) {
        self.threads += other.threads;
        self.sections += other.sections;
        self.shed += other.shed;
        self.cpu += other.cpu;
        other.errors.iter().for_each(|error| self.note_error(error.clone()));
        for (mine, theirs) in self.timeline.iter_mut().zip(&other.timeline) {
            mine.sections += theirs.sections;
        }
        match (&mut self.activity, &other.activity) {
            (Some(mine), Some(theirs)) => mine.merge(theirs),
            (mine @ None, theirs) => mine.clone_from(theirs),
            (Some(_), None) => {}
        }
    }
}

/// A histogram of microseconds, exact to 1%. It travels as its non-empty bins.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Latencies {
    fn record(&mut self, time: Duration) {
        self.0.saturating_record(time.as_micros() as u64);
    }

    fn merge(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("all histograms have the same bounds");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile(&self, quantile: f64) -> Duration {
        Duration::from_micros(self.0.value_at_quantile(quantile))
    }
}

impl Default for Latencies {
    fn default() -> Latencies {
        const HOUR_US: u64 = 3_600_000_000;
        Latencies(Histogram::new_with_max(HOUR_US, 2).expect("the bounds are valid"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(bins: Vec<(u64, u64)>) -> Latencies {
        let mut latencies = Latencies::default();
        bins.into_iter().for_each(|(value, count)| latencies.0.saturating_record_n(value, count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|bin| (bin.value_iterated_to(), bin.count_at_value())).collect()
    }
}
