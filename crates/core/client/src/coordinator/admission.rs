//! Admission control: the queue in front of the writing tries in flight.
//!
//! Under optimistic concurrency control, more tries at once than the cluster can serve only abort each other more. So a
//! section's first try waits its [turn](super::turns), first come first served, before its first read. A retry goes straight
//! in, since it has a place in line at the homes. Read-only tries conflict with nothing, and come here only if they ask for much at once.
//!
//! Under a lasting overload the queue would grow until every section waited out its timeout and failed. So an arrival that would
//! not get its turn in time is turned away at once, and those that are let in have time left to commit.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_wire::time::Now;

use super::clock::Clock;
use super::commits::LARGE_BYTES;
use super::completions::Completions;
use super::open_tries::OpenTries;
use crate::port::{Caller, Failure, Query, Request, Role, Task};

pub struct Admission<T> {
    /// Oldest first. At most one request for each open section, with when it came.
    queue: VecDeque<(Now, Caller, T, Request)>,
    pace: Pace,
}

/// How quickly the queue has moved since it was last empty.
#[derive(Default)]
struct Pace {
    /// When each of the latest requests left it, by the time spent awake. Oldest first.
    served: VecDeque<Now>,
}

impl Pace {
    fn note_served(&mut self, left_waiting: usize, clock: &Clock) {
        self.served.push_back(clock.awake());
        self.served.drain(..self.served.len().saturating_sub(2 * left_waiting));
    }

    /// About how long it takes to serve so many. It errs low: a queue that has just formed, or whose stall is over, turns nobody away.
    fn time_for(&self, requests: usize, clock: &Clock) -> Duration {
        let time_of_last = |count| {
            let first = self.served.get(self.served.len().saturating_sub(count));
            first.map_or(Duration::ZERO, |&at| clock.awake() - at)
        };
        time_of_last(requests).min(time_of_last(requests.div_ceil(4)) * 4)
    }
}

/// Returns whether the try needs a turn for this request.
#[inline]
pub fn weigh(caller: Caller, request: &Request, tries: &mut OpenTries) -> bool {
    if caller.role != Role::Reader {
        return true;
    }
    let Task::Ask(_, asked) = &request.task else { return false };
    let extents = asked.questions.iter().flat_map(|question| match &question.query {
        Query::Read(read) => &read.extents[..],
        _ => &[],
    });
    let bytes = extents.map(|extent| usize::from(extent.len)).sum();
    if bytes >= LARGE_BYTES {
        tries.note_bulk_read(bytes);
    }
    bytes >= LARGE_BYTES
}

impl<T> Admission<T> {
    pub fn new() -> Admission<T> {
        Admission { queue: VecDeque::new(), pace: Pace::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    /// Gives an open try its turn if it need not queue, and returns whether it did.
    pub fn admit_at_once(&self, caller: Caller, tries: &mut OpenTries, clock: &Clock) -> bool {
        let may_pass = caller.role == Role::Retry || (self.is_idle() && tries.has_room());
        may_pass && self.begin_turn(caller, tries, clock)
    }

    /// Turns the request away if its wait would leave less than a quarter of its time.
    pub fn enqueue(
        &mut self,
        caller: Caller,
        ticket: T,
        request: Request,
        clock: &Clock,
        completions: &mut Completions<T>,
    ) {
        if self.queue.is_empty() {
            self.pace.served.clear();
        }
        // A scout's short deadline is not its section's: it would only come again.
        let is_scout = matches!(&request.task, Task::Ask(_, asked) if !asked.may_lose);
        let time_left = request.deadline.saturating_sub(clock.now());
        if !is_scout && self.pace.time_for(self.queue.len(), clock) > time_left - time_left / 4 {
            return completions.push(ticket, Err(Failure::Overloaded));
        }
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
            self.pace.note_served(self.queue.len(), clock);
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
