//! How far a home has got in ageing its records.
//!
//! A step takes ten minutes, and leaders may change more often than that. So each logs its progress, and the next goes on from there.
//! Only time in which a leader served is counted, so a step can come late and never early.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_wire::time::Time;
use serde::{Deserialize, Serialize};

/// A week of steps. A try that is slower still counts as that slow.
const MAX_STEPS_REMEMBERED: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Calendar {
    /// By all leaders together, since the last step.
    pub served: Duration,
    /// The logical times of the last steps, ascending.
    pub steps: VecDeque<Time>,
    /// So many of the next steps forget no page.
    pub steps_without_sweep: usize,
}

/// What a leader logs of its calendar.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Progress {
    pub served: Duration,
    /// The time of a step that it has just taken.
    pub step: Option<Time>,
    pub steps_without_sweep: usize,
}

impl Calendar {
    pub fn note(&mut self, Progress { served, step, steps_without_sweep }: Progress) {
        self.served = served;
        self.steps_without_sweep = steps_without_sweep;
        if step.is_some() && self.steps.len() == MAX_STEPS_REMEMBERED {
            self.steps.pop_front();
        }
        self.steps.extend(step);
    }
}
