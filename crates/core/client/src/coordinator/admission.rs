//! Keeping to the [`Limit`] on writing tries in flight.
//!
//! Beyond what the cluster can serve, more tries at once only conflict more. So a section's first try waits its turn,
//! first come first served, before its first read. A retry goes straight in, since it has a place in line at the homes.
//! A try stops counting when it ends or its turn lapses, so slow, stuck and idle ones hold nobody up for long.

use std::collections::VecDeque;

use holdfast_wire::time::Now;

use super::Coordinator;
use super::limit::Limit;
use crate::port::{Caller, Failure, Request, Role, TryNo};

pub struct Admission<T> {
    in_flight: usize,
    /// Those among them that are first tries.
    first_in_flight: usize,
    pub limit: Limit,
    /// The tries whose turns have not lapsed, oldest first.
    admitted: VecDeque<(TryNo, Now)>,
    /// At most one request for each open section, with when it came.
    queue: VecDeque<(Now, Caller, T, Request)>,
}

impl<T> Admission<T> {
    pub fn new(fixed_limit: Option<usize>) -> Admission<T> {
        Admission {
            in_flight: 0,
            first_in_flight: 0,
            limit: Limit::new(fixed_limit),
            admitted: VecDeque::new(),
            queue: VecDeque::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }
}

impl<T> Coordinator<T> {
    pub(super) fn admit(&mut self, caller: Caller, ticket: T, request: Request) {
        let Some(open) = self.open(caller) else { return self.complete(ticket, Err(Failure::Fenced)) };
        if open.admitted || caller.role == Role::Reader {
            self.start(ticket, request);
        } else if caller.role == Role::Retry || (self.admission.is_idle() && self.has_room()) {
            self.let_in(caller, ticket, request);
        } else {
            self.admission.queue.push_back((self.now, caller, ticket, request));
        }
    }

    /// One first try may always run, or a stream of retries could shut them out for ever. More would feed convoys.
    fn has_room(&self) -> bool {
        let Admission { in_flight, first_in_flight, ref limit, .. } = self.admission;
        in_flight < limit.tries || first_in_flight == 0
    }

    fn let_in(&mut self, caller: Caller, ticket: T, request: Request) {
        // Without a record, the try was fenced or dropped while it queued.
        let Some(open) = self.tries.get_mut(caller.number) else {
            return self.complete(ticket, Err(Failure::Fenced));
        };
        if !std::mem::replace(&mut open.admitted, true) {
            open.in_flight = Some(caller.role);
            self.admission.first_in_flight += usize::from(caller.role == Role::FirstTry);
            self.admission.in_flight += 1;
            let Admission { limit, queue, in_flight, .. } = &mut self.admission;
            let wait = queue.front().map(|(since, ..)| self.now.saturating_sub(*since));
            limit.note_try(caller.was_beaten, *in_flight, wait, self.timeouts.lag());
            self.admission.admitted.push_back((caller.number, self.now));
        }
        self.start(ticket, request);
    }

    pub(super) fn leave_flight(&mut self, number: TryNo) {
        if let Some(role) = self.tries.get_mut(number).and_then(|open| open.in_flight.take()) {
            self.admission.first_in_flight -= usize::from(role == Role::FirstTry);
            self.admission.in_flight -= 1;
        }
    }

    pub(super) fn admit_waiting(&mut self) {
        while self.has_room()
            && let Some((_, caller, ticket, request)) = self.admission.queue.pop_front()
        {
            self.let_in(caller, ticket, request);
        }
    }

    pub(super) fn sweep_admission(&mut self) {
        self.shared.set_crowded(self.admission.limit.is_crowded);
        let lapse = self.timeouts.turn();
        while let Some(&(number, at)) = self.admission.admitted.front()
            && self.since(at) >= lapse
        {
            self.admission.admitted.pop_front();
            self.leave_flight(number);
        }
        if self.admission.queue.iter().any(|(.., request)| self.has_passed(request.deadline)) {
            for (since, caller, ticket, request) in std::mem::take(&mut self.admission.queue) {
                if self.has_passed(request.deadline) {
                    self.complete(ticket, Err(Failure::Overloaded));
                } else {
                    self.admission.queue.push_back((since, caller, ticket, request));
                }
            }
        }
    }
}
