//! Holding calls back until the executor's time has passed their start.
//!
//! A program saves a pointer, and then calls a procedure that follows it. The executor may still have the null, since the home's word
//! of the write can be slower than the call, and a deposed leader sends none. The batch would lose, but the procedure has crashed by then.
//!
//! A stamp that is asked for after a call has come is later than every commit that returned before the call began. So a call waits
//! until the homes have vouched for such a stamp. One ask is out at a time, for all the calls that have come since the last.

use std::collections::VecDeque;

use holdfast_wire::time::Time;

use super::store::Ticket;
use crate::port::TryNo;

/// Each stamp costs a message to every home. No further one is asked for while so many of those are unanswered.
const MAX_SYNCS: usize = 48;

#[derive(Default)]
pub struct Starts {
    /// The ask that is out, and the last call that came before it.
    asking: Option<(TryNo, Ticket)>,
    /// The last call that has a stamp.
    last_stamped: Ticket,
    /// The stamps that the executor's time has yet to reach, each with the last call that it is for. Both rise.
    stamps: VecDeque<(Time, Ticket)>,
}

impl Starts {
    /// Whether to ask for a stamp now, if the newest call has this ticket.
    pub fn wants_stamp(&self, newest: Ticket, homes: usize) -> bool {
        self.asking.is_none() && newest > self.last_stamped && self.stamps.len() * homes < MAX_SYNCS
    }

    pub fn begin_ask(&mut self, number: TryNo, newest: Ticket) {
        self.asking = Some((number, newest));
    }

    /// Returns the ask that was out. Without a stamp, its calls want another.
    pub fn end_ask(&mut self, stamp: Option<Time>) -> Option<TryNo> {
        let (number, last) = self.asking.take()?;
        if let Some(stamp) = stamp {
            self.last_stamped = last;
            self.stamps.push_back((stamp, last));
        }
        Some(number)
    }

    /// The last of the calls that may run at `time`, if there are any new ones.
    pub fn pass(&mut self, time: Time) -> Option<Ticket> {
        let passed = self.stamps.partition_point(|&(stamp, _)| stamp <= time);
        self.stamps.drain(..passed).next_back().map(|(_, last)| last)
    }
}
