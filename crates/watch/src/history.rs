//! The last few minutes, a sample for each survey. Serialized, this is all that the page knows.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Instant, SystemTime};

use holdfast_admin::{Status, Survey};
use holdfast_wire::NodeId;
use holdfast_wire::activity::Activity;
use holdfast_wire::troubles::Trouble;
use serde::Serialize;

use crate::timeline::Timeline;

const MAX_SAMPLES: usize = 600;

#[derive(Serialize)]
struct Sample {
    unix_ms: u64,
    sections_per_s: f64,
    retries_per_s: f64,
    /// None while nothing commits.
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
}

#[derive(Serialize)]
pub struct History {
    pub status: Status,
    verdict: String,
    samples: VecDeque<Sample>,
    /// How many sections each home has taken part in lately, each second.
    home_rates: Vec<f64>,
    timeline: Timeline,
    troubles: Vec<Trouble>,
    #[serde(skip)]
    pub surveyed_at: Instant,
    /// Since the watch began.
    #[serde(skip)]
    pub activity: Activity,
    /// What each node had counted when it last answered. Whichever leads the root is counting.
    #[serde(skip)]
    counted: BTreeMap<NodeId, Activity>,
}

impl History {
    pub fn new(status: Status, survey: &Survey) -> History {
        let mut history = History {
            verdict: status.verdict(),
            samples: VecDeque::new(),
            home_rates: vec![0.0; status.homes.len()],
            timeline: Timeline::new(&status, unix_ms()),
            troubles: survey.troubles(),
            surveyed_at: Instant::now(),
            activity: Activity::default(),
            counted: BTreeMap::new(),
            status,
        };
        history.take_activity(survey);
        history
    }

    /// If the `status` says nothing of the heap, that counts as unchanged.
    pub fn add(&mut self, mut status: Status, survey: &Survey, began: Instant) {
        if status.allocated_bytes.is_none() {
            status.allocated_bytes = self.status.allocated_bytes;
            status.unallocated_bytes = self.status.unallocated_bytes;
            status.refused_block_bytes = self.status.refused_block_bytes;
        }
        let unix_ms = unix_ms();
        let seconds = (began - self.surveyed_at).as_secs_f64();
        let lately = self.take_activity(survey);
        self.activity.add(&lately);
        let latency_ms = |quantile| lately.latency(quantile).map(|latency| latency.as_secs_f64() * 1e3);
        if self.samples.len() == MAX_SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample {
            unix_ms,
            sections_per_s: lately.sections() as f64 / seconds,
            retries_per_s: lately.retries as f64 / seconds,
            p50_ms: latency_ms(0.5),
            p99_ms: latency_ms(0.99),
        });
        let rates = status.homes.iter().zip(&self.status.homes).map(|(home, before)| {
            // A leader counts from its election, which may have been long before we first heard from it.
            let same_leader = before.leader.is_some() && before.term == home.term;
            if same_leader { home.commits.saturating_sub(before.commits) as f64 / seconds } else { 0.0 }
        });
        self.home_rates = rates.collect();
        self.timeline.add(&self.status, &status, unix_ms);
        self.troubles = survey.troubles();
        self.verdict = status.verdict();
        self.status = status;
        self.surveyed_at = began;
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("plain data")
    }

    /// What the nodes have counted since they last answered.
    fn take_activity(&mut self, survey: &Survey) -> Activity {
        let mut lately = Activity::default();
        for status in survey.statuses() {
            if let Some(before) = self.counted.insert(status.node, status.activity.clone()) {
                lately.add(&status.activity.since(&before));
            }
        }
        lately
    }
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
