//! Admission control: the queue in front of the writing tries in flight.
//!
//! Under optimistic concurrency control, more tries at once than the cluster can serve only abort each other more. So a
//! section's first try waits its [turn](super::turns), first come first served, before its first read. A retry goes straight
//! in, since it has a place in line at the homes. Read-only tries conflict with nothing, and never come here.

use std::collections::VecDeque;

use holdfast_wire::time::Now;

use super::clock::Clock;
use super::completions::Completions;
use super::open_tries::OpenTries;
use crate::port::{Caller, Failure, Request, Role};

pub struct Admission<T> {
    /// Oldest first. At most one request for each open section, with when it came.
    queue: VecDeque<(Now, Caller, T, Request)>,
}

impl<T> Admission<T> {
    pub fn new() -> Admission<T> {
        Admission { queue: VecDeque::new() }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    /// Gives an open try its turn if it need not queue, and returns whether it did.
    pub fn admit_at_once(&self, caller: Caller, tries: &mut OpenTries, clock: &Clock) -> bool {
        let may_pass = caller.role == Role::Retry || (self.is_idle() && tries.has_room());
        may_pass && self.begin_turn(caller, tries, clock)
    }

    pub fn enqueue(&mut self, caller: Caller, ticket: T, request: Request, clock: &Clock) {
        self.queue.push_back((clock.now(), caller, ticket, request));
    }

    /// The next request in the queue, if there is room for its try.
    #[inline]
    pub fn admit_next(
        &mut self,
        tries: &mut OpenTries,
        clock: &Clock,
        completions: &mut Completions<T>,
    ) -> Option<(T, Request)> {
        while tries.has_room() {
            let (_, caller, ticket, request) = self.queue.pop_front()?;
            if self.begin_turn(caller, tries, clock) {
                return Some((ticket, request));
            }
            // Without a record, the try was fenced or dropped while it queued.
            completions.push(ticket, Err(Failure::Fenced));
        }
        None
    }

    fn begin_turn(&self, caller: Caller, tries: &mut OpenTries, clock: &Clock) -> bool {
        let longest_wait = self.queue.front().map(|&(since, ..)| clock.since(since));
        tries.begin_turn(caller, longest_wait, clock)
    }

    pub fn sweep(&mut self, clock: &Clock, completions: &mut Completions<T>) {
        if self.queue.iter().any(|(.., request)| clock.has_passed(request.deadline)) {
            for (since, caller, ticket, request) in std::mem::take(&mut self.queue) {
                if clock.has_passed(request.deadline) {
                    completions.push(ticket, Err(Failure::Overloaded));
                } else {
                    self.queue.push_back((since, caller, ticket, request));
                }
            }
        }
    }
}
