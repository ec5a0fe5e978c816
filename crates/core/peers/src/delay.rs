//! How long round trips take. Quantiles are used and not a mean, since one stall says nothing of the next trip.

use std::time::Duration;

const SAMPLES: usize = 12;
/// So many of them are the latest.
const LATEST_SAMPLES: usize = 5;
/// Near its limit, a machine that is a tenth slower than another has queues that are many times as long.
const TIMES_QUEUEING: u32 = 8;

/// The last round trips to one peer, one for each beat at most.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delay([Duration; SAMPLES]);

impl Delay {
    /// Adds a sample, in place of the oldest.
    pub fn note(&mut self, round_trip: Duration) {
        self.0.rotate_right(1);
        self.0[0] = round_trip;
    }

    fn quarter(mut self, quarters: usize) -> Duration {
        *self.0.select_nth_unstable(SAMPLES * quarters / 4).1
    }

    /// The median.
    pub fn typical(&self) -> Duration {
        self.quarter(2)
    }

    /// It rises at once and falls late, so that when all become slow or well together, none stands out.
    pub fn generous(&self) -> Duration {
        self.0.into_iter().take(LATEST_SAMPLES).fold(self.typical(), Duration::max)
    }

    /// What others are compared with. Trips that vary have waited in queues, and a machine with queues has no room for another's work.
    /// A machine that really holds the others back leaves them idle, and then theirs are gone.
    pub fn yardstick(&self) -> Duration {
        self.generous().max((self.typical() - self.quarter(0)) * TIMES_QUEUEING)
    }

    /// Whether the last `count` trips have all been longer than `limit`.
    pub fn has_exceeded(&self, count: usize, limit: Duration) -> bool {
        self.0.into_iter().take(count).all(|trip| trip > limit)
    }
}

/// What at least half of the values do not exceed.
pub fn lower_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}
