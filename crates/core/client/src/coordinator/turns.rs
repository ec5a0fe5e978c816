//! Counting the tries in flight against the [`Limit`], which contention sets, and the [`Window`], which congestion does.
//!
//! A try that is let in has a *turn*. It stops counting when it ends, stands aside or its turn lapses, so slow, stuck,
//! queued and idle tries hold nobody up for long. A reader's turn ends with its answer.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_wire::time::Now;

use super::clock::Clock;
use super::congestion::Window;
use super::limit::Limit;
use crate::port::{Caller, Role, TryNo};

pub struct Turns {
    /// How many turns have begun and not ended.
    in_flight: usize,
    /// Those among them that are no retries.
    first_in_flight: usize,
    limit: Limit,
    pub window: Window,
    /// Since the window last adapted.
    pub ended_tries: usize,
    /// Likewise, the turns that have ended before their tries.
    pub outlasted_turns: usize,
    /// The turns that have not lapsed, oldest first. Some may have ended.
    begun: VecDeque<(TryNo, Now)>,
}

impl Turns {
    pub fn new(fixed_limit: Option<usize>) -> Turns {
        Turns {
            in_flight: 0,
            first_in_flight: 0,
            limit: Limit::new(fixed_limit),
            window: Window::new(),
            ended_tries: 0,
            outlasted_turns: 0,
            begun: VecDeque::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight == 0
    }

    /// One first try may always run, or a stream of retries could shut them out for ever. More would feed convoys.
    #[inline]
    pub fn has_room(&self) -> bool {
        self.in_flight < self.limit.tries.min(self.window.tries()) || self.first_in_flight == 0
    }

    /// `longest_wait` is that of the first try in the queue, if there is one.
    pub fn begin(&mut self, caller: Caller, longest_wait: Option<Duration>, clock: &Clock) {
        self.first_in_flight += usize::from(caller.role != Role::Retry);
        self.in_flight += 1;
        self.window.wait = longest_wait.unwrap_or_default();
        self.limit.note_try(caller.was_beaten, self.in_flight, longest_wait, clock.timeouts.lag());
        self.begun.push_back((caller.number, clock.now()));
    }

    pub fn end(&mut self, role: Role) {
        self.in_flight = self.in_flight.checked_sub(1).expect("a turn ends only once");
        self.first_in_flight -= usize::from(role != Role::Retry);
    }

    pub fn adapt_window(&mut self, clock: &Clock) {
        let outlasted = std::mem::take(&mut self.outlasted_turns);
        // While nothing queues, those tries are idle, and the window must not wait for their ends to grow.
        let idle = if clock.timeouts.queues.felt < clock.timers().tick { outlasted } else { 0 };
        let ended = std::mem::take(&mut self.ended_tries) + idle;
        self.window.adapt(ended, self.in_flight, clock.timeouts.queues.felt, clock.timers());
    }

    /// A try has long waited for a home that is silent.
    pub fn note_stall(&mut self) {
        self.limit.note_stall();
    }

    /// The next try whose turn began at least `lapse` ago.
    pub fn pop_lapsed(&mut self, lapse: Duration, clock: &Clock) -> Option<TryNo> {
        self.begun.front().filter(|&&(_, at)| clock.since(at) >= lapse)?;
        self.begun.pop_front().map(|(number, _)| number)
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::identity::TimelineId;
    use holdfast_wire::ids::Age;
    use holdfast_wire::time::Time;
    use holdfast_wire::timers::Timers;

    use super::*;

    /// How many first tries get a turn beside so many retries, which do not wait for one.
    fn let_in(fixed_limit: Option<usize>, retries: usize) -> usize {
        let clock = Clock::new(Timers::new(Duration::from_millis(200)), Now::ZERO);
        let caller = |role| Caller::new(0, 1, TimelineId(0), Age { born: Time::ZERO, tie_break: 0 }, role);
        let mut turns = Turns::new(fixed_limit);
        (0..retries).for_each(|_| turns.begin(caller(Role::Retry), None, &clock));
        while turns.has_room() {
            turns.begin(caller(Role::FirstTry), None, &clock);
        }
        turns.in_flight - retries
    }

    #[test]
    fn the_lesser_of_the_window_and_a_fixed_limit_holds() {
        let window = Window::new().tries();
        assert_eq!([Some(7), Some(window + 1), None].map(|limit| let_in(limit, 0)), [7, window, window]);
    }

    #[test]
    fn retries_that_fill_either_leave_room_for_one_first_try() {
        assert_eq!([let_in(Some(7), 20), let_in(None, 10_000)], [1, 1]);
    }
}
