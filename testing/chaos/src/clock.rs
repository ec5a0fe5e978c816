//! The clock of the record. It asks the kernel directly, so the jumps that the shim gives a process pass it by.

use holdfast_checker::Micros;
use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy)]
pub struct Clock {
    offset: Micros,
}

impl Clock {
    /// Exactly the same for every process of this machine, until it restarts.
    pub const MACHINE: Clock = Clock { offset: 0 };

    /// Starts at the time of day, so that machines agree as well as their clocks do, and never steps after that.
    pub fn time_of_day() -> Clock {
        Clock { offset: read(ClockId::Realtime) - read(ClockId::Monotonic) }
    }

    pub fn now(self) -> Micros {
        self.offset + read(ClockId::Monotonic)
    }
}

fn read(clock: ClockId) -> Micros {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}
