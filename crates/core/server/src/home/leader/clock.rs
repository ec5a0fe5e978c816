//! A leader's logical clock, and the ceiling that carries its promises over a failover.
//!
//! A read at time 7 promises that no later write falls at or before 7. The leader keeps that promise by raising its clock to 7, and
//! proposing only above the clock. But the clock is in memory, and a successor would not know of the promise. So the leader
//! logs a ceiling well ahead of the clock, promises nothing above the ceiling that is applied, and a successor starts above that.

use holdfast_wire::ceiling::Promised;
use holdfast_wire::time::Time;

use super::unapplied::Unapplied;
use crate::home::command::Command;
use crate::home::state::State;
use crate::host::Host;

pub(super) struct Clock {
    /// Never goes back. Every promise so far is at or below it, and every proposal from now on is above it.
    time: Time,
    /// The highest ceiling in the log, applied or not.
    logged_ceiling: Time,
}

impl Clock {
    pub fn new(stamp: Time, state: &State) -> Clock {
        let logged_ceiling = state.books.ceiling.time();
        assert!(stamp >= logged_ceiling, "a leader starts above all that its predecessors promised");
        Clock { time: stamp, logged_ceiling }
    }

    pub fn time(&self) -> Time {
        self.time
    }

    pub fn raise(&mut self, time: Time) {
        self.time = self.time.max(time);
    }

    /// A time above `after` and above every promise. None if the times up to the next stamp are used up.
    pub fn propose(&mut self, after: Time) -> Option<Time> {
        self.raise(after);
        self.time.next()
    }

    /// Whether no root can have issued `time`. Following it would ruin the clock.
    #[inline]
    pub fn is_wild(&self, time: Time, cx: &Host) -> bool {
        cx.shared.lease.is_wild(time, self.time, &cx.clock)
    }

    /// The latest time that this leader may promise anything about.
    pub fn promised(&self, state: &State) -> Promised {
        state.books.ceiling.cap(self.time)
    }

    /// Logs a higher ceiling while half of the last is left, so that no read need wait for one.
    pub fn extend_ceiling(&mut self, log: &mut Unapplied, state: &State, cx: &Host) {
        assert!(state.books.ceiling.time() <= self.logged_ceiling, "only the leader raises the ceiling");
        let step = cx.shared.config.ceiling_step;
        if self.time.stamp_count() + step / 2 >= self.logged_ceiling.stamp_count() {
            self.logged_ceiling = Time::of_stamp(self.time.stamp_count() + step);
            log.push(Command::Ceiling(self.logged_ceiling));
        }
    }
}
