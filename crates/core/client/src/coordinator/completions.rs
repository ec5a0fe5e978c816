//! Results on their way back to the tries.
//!
//! Each request comes with a ticket. The part that works on the request owns the ticket, and gives it up here with the
//! result. A ticket cannot be copied, so no request completes twice.

use std::collections::BTreeMap;

use holdfast_wire::message::RequestId;
use holdfast_wire::time::Now;

use crate::port::{Completion, Done, Failure};

pub struct Completions<T> {
    /// In the order in which they are to be delivered.
    ready: Vec<(T, Completion)>,
    /// Requests that only wait for a time. The id keeps equal times apart.
    sleepers: BTreeMap<(Now, RequestId), T>,
}

impl<T> Completions<T> {
    pub fn new() -> Completions<T> {
        Completions { ready: Vec::new(), sleepers: BTreeMap::new() }
    }

    pub fn push(&mut self, ticket: T, result: Result<Done, Failure>) {
        self.ready.push((ticket, Completion(result)));
    }

    pub fn sleep_until(&mut self, at: Now, request: RequestId, ticket: T) {
        self.sleepers.insert((at, request), ticket);
    }

    #[inline]
    pub fn wake_sleepers(&mut self, now: Now) {
        while let Some(sleeper) = self.sleepers.first_entry().filter(|sleeper| sleeper.key().0 <= now) {
            self.ready.push((sleeper.remove(), Completion(Ok(Done::Nothing))));
        }
    }

    pub fn next_wake(&self) -> Now {
        self.sleepers.first_key_value().map_or(Now::MAX, |((at, _), _)| *at)
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (T, Completion)> {
        self.ready.drain(..)
    }
}
