//! How long round trips take. Quantiles are used and not a mean, since one stall says nothing of the next trip.

use std::time::Duration;

const SAMPLES: usize = 12;
/// So many trips in a row show a grave delay.
const LATEST_SAMPLES: usize = 5;
/// Sound machines differ by a factor of two or three.
pub(crate) const TIMES_USUAL: u32 = 4;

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

    /// The quickest and the slowest of the last few.
    pub(crate) fn latest(&self) -> (Duration, Duration) {
        let latest = self.0[..LATEST_SAMPLES].iter();
        latest.fold((Duration::MAX, Duration::ZERO), |(least, most), &it| (least.min(it), most.max(it)))
    }

    /// The median. When all machines become slow together, this rises before any [stands out](Delay::stands_out).
    pub fn typical(&self) -> Duration {
        self.quarter(2)
    }

    /// Whether three quarters of the trips took far longer than is `usual` for others, and than the `least` that is worth acting on.
    pub fn stands_out(&self, usual: Duration, least: Duration) -> bool {
        self.quarter(1) > least.max(usual * TIMES_USUAL)
    }

    /// A queue that often empties lets many trips through quickly. So less than `least` counts too, if it is twice as unusual.
    pub fn stands_out_at_times(&self, usual: Duration, least: Duration) -> bool {
        self.typical() > least * 2 / 5 && self.stands_out(usual * 2, Duration::ZERO)
    }
}

/// What at least half of the values do not exceed.
pub fn lower_median(values: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut values = Vec::from_iter(values);
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}
