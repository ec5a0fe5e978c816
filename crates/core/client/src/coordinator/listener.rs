//! Carrying the homes' messages to this process's [executor](crate::executor), which has a thread of its own.

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{CLAIM_LAPSE, ToExecutor};
use holdfast_wire::time::Now;

use super::completions::Completions;
use crate::port::{Done, Failure};

const SUPERSEDED: Failure = Failure::Invalid("another executor has been started");

/// Serves the executor with the highest number.
pub struct Listener<T> {
    number: u64,
    /// Its request, with the deadline.
    waiting: Option<(T, Now)>,
    /// When it last asked or was answered. Once the homes have given it up, nothing more is kept for it.
    seen_at: Now,
    inbox: Vec<(HomeId, ToExecutor)>,
}

impl<T> Listener<T> {
    pub fn new() -> Listener<T> {
        Listener { number: 0, waiting: None, seen_at: Now::ZERO, inbox: Vec::new() }
    }

    /// The request of an executor that has been superseded fails.
    pub fn listen(
        &mut self,
        number: u64,
        ticket: T,
        deadline: Now,
        now: Now,
        completions: &mut Completions<T>,
    ) {
        if number < self.number {
            return completions.push(ticket, Err(SUPERSEDED));
        }
        self.number = number;
        self.seen_at = now;
        if let Some((former, _)) = self.waiting.replace((ticket, deadline)) {
            completions.push(former, Err(SUPERSEDED));
        }
    }

    pub fn receive(&mut self, home: HomeId, message: ToExecutor, now: Now) {
        if self.waiting.is_some() || now <= self.seen_at + CLAIM_LAPSE {
            self.inbox.push((home, message));
        }
    }

    /// Ends the request if there are messages, or its deadline has come.
    pub fn serve(&mut self, now: Now, completions: &mut Completions<T>) {
        if let Some((ticket, _)) =
            self.waiting.take_if(|(_, deadline)| !self.inbox.is_empty() || now >= *deadline)
        {
            self.seen_at = now;
            completions.push(ticket, Ok(Done::Events(std::mem::take(&mut self.inbox))));
        }
    }

    pub fn next_wake(&self) -> Now {
        self.waiting.as_ref().map_or(Now::MAX, |&(_, deadline)| deadline)
    }
}
