//! Whether a gateway asks the root for its programs' stamps itself, which saves the two hops to the cell's relay and back.
//!
//! It does if the root could afford that from every machine. It then acts as a [`Relay`](crate::Relay) for those asks alone.

use holdfast_wire::time::Now;
use holdfast_wire::timers::{CHORE_INTERVAL, Timers};

use crate::rounds::Timetable;

/// Fewer in a second come from idle programs, and are not worth the links to the root.
const LEAST_ASKS: u32 = 10;

#[derive(Debug, Default)]
pub struct OwnAsks {
    is_on: bool,
    /// Of this machine's programs since `counted_from`, whichever way they went.
    asks: u32,
    counted_from: Now,
    unanswered_since: Option<Now>,
    /// The relay may reach a root that this gateway cannot.
    off_until: Now,
}

impl OwnAsks {
    /// Counts an ask, and returns whether it stays here.
    pub fn takes_ask(&mut self, now: Now) -> bool {
        self.asks = self.asks.saturating_add(1);
        if self.is_on {
            self.unanswered_since.get_or_insert(now);
        }
        self.is_on
    }

    /// This node has handed out a stamp.
    pub fn note_answer(&mut self) {
        self.unanswered_since = None;
    }

    /// Call at each tick. A surge or a silence ends it at once.
    pub fn review(&mut self, machines: usize, timetable: &Timetable, timers: &Timers, now: Now) {
        if self.unanswered_since.take_if(|since| now >= *since + timers.heartbeat).is_some() {
            self.off_until = now + timers.give_up;
        }
        // The root's machines need not stay quiet, so they have twice as many packets.
        let is_affordable =
            timetable.can_spare(self.asks.saturating_mul(machines as u32) / 2, CHORE_INTERVAL);
        let may_ask = is_affordable && now >= self.off_until;
        self.is_on &= may_ask;
        if now >= self.counted_from + CHORE_INTERVAL {
            self.is_on = may_ask && self.asks >= LEAST_ASKS;
            self.asks = 0;
            self.counted_from = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// How many asks it takes in four seconds, with one every so many ticks.
    fn taken(machines: usize, ticks_per_ask: u32, is_answered: bool) -> usize {
        let timers = Timers::new(Duration::from_millis(200));
        let (mut own, mut timetable) = (OwnAsks::default(), Timetable::default());
        timetable.set_packet_interval(Duration::from_micros(100));
        let takes = |tick: &u32| {
            let now = timers.tick * *tick;
            if is_answered {
                own.note_answer();
            }
            own.review(machines, &timetable, &timers, now);
            tick.is_multiple_of(ticks_per_ask) && own.takes_ask(now)
        };
        (0..160).filter(takes).count()
    }

    #[test]
    fn only_a_gateway_with_a_light_load_asks_and_only_while_it_is_answered() {
        assert_eq!(taken(64, 1, true), 120);
        assert_eq!(taken(64, 1, false), 2);
        assert_eq!(taken(64, 20, true), 0);
        assert_eq!(taken(250, 1, true), 0);
    }
}
