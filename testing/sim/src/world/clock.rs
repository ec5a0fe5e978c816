//! A process's own clock, which starts anywhere, runs fast or slow, and may jump ahead.

use holdfast_wire::Now;

use crate::Micros;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// What it would have read when the world began.
    origin: Micros,
    /// Its microseconds in a thousand true ones.
    rate: u64,
    /// For how much of the true time it has stood still.
    stood_for: Micros,
}

impl Clock {
    pub fn new(origin: Micros, rate: u64) -> Clock {
        Clock { origin, rate, stood_for: 0 }
    }

    pub fn read(self, now: Micros) -> Now {
        Now::from_micros(self.origin + (now - self.stood_for) * self.rate / 1000)
    }

    /// The first true time at which it reads `reading` or more.
    pub fn reaches(self, reading: Now) -> Micros {
        let micros = Micros::try_from(reading.as_nanos().div_ceil(1000)).unwrap_or(Micros::MAX);
        micros
            .saturating_sub(self.origin)
            .saturating_mul(1000)
            .div_ceil(self.rate)
            .saturating_add(self.stood_for)
    }

    /// As if it had stood still from `stopped` to `now`.
    pub fn resumed(self, stopped: Micros, now: Micros) -> Clock {
        Clock { stood_for: self.stood_for + (now - stopped), ..self }
    }

    pub fn jump(&mut self, ahead: Micros) {
        self.origin += ahead;
    }
}
