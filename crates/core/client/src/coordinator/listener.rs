//! Carrying the homes' messages to this process's [executors](crate::executor), which have threads of their own.

use std::collections::BTreeMap;

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{CLAIM_LAPSE, ExecutorKey, ToExecutor};
use holdfast_wire::time::Now;

use super::completions::Completions;
use crate::port::{Done, Failure};

const SUPERSEDED: Failure = Failure::Invalid("another executor has been started");

pub struct Listener<T>(BTreeMap<ExecutorKey, Ear<T>>);

/// Serves one key's executor with the highest number.
struct Ear<T> {
    number: u64,
    /// Its request, with the deadline.
    waiting: Option<(T, Now)>,
    /// When it last asked or was answered. Once the homes have given it up, nothing more is kept for it.
    seen_at: Now,
    inbox: Vec<(HomeId, ToExecutor)>,
}

impl<T> Listener<T> {
    pub fn new() -> Listener<T> {
        Listener(BTreeMap::new())
    }

    /// The request of an executor that has been superseded fails.
    pub fn listen(
        &mut self,
        (key, number): (ExecutorKey, u64),
        ticket: T,
        deadline: Now,
        now: Now,
        completions: &mut Completions<T>,
    ) {
        let ear = self.0.entry(key).or_insert(Ear { number, waiting: None, seen_at: now, inbox: Vec::new() });
        if number < ear.number {
            return completions.push(ticket, Err(SUPERSEDED));
        }
        ear.number = number;
        ear.seen_at = now;
        if let Some((former, _)) = ear.waiting.replace((ticket, deadline)) {
            completions.push(former, Err(SUPERSEDED));
        }
    }

    pub fn receive(&mut self, home: HomeId, message: ToExecutor, now: Now) {
        if let Some(ear) = self.0.get_mut(&message.key())
            && (ear.waiting.is_some() || now <= ear.seen_at + CLAIM_LAPSE)
        {
            ear.inbox.push((home, message));
        }
    }

    pub fn drop_messages(&mut self) {
        self.0.values_mut().for_each(|ear| ear.inbox.clear());
    }

    /// Ends each request for which there are messages, or whose deadline has come.
    pub fn serve(&mut self, now: Now, completions: &mut Completions<T>) {
        for ear in self.0.values_mut() {
            if let Some((ticket, _)) =
                ear.waiting.take_if(|(_, deadline)| !ear.inbox.is_empty() || now >= *deadline)
            {
                ear.seen_at = now;
                completions.push(ticket, Ok(Done::Events(std::mem::take(&mut ear.inbox))));
            }
        }
    }

    pub fn next_wake(&self) -> Now {
        let deadlines = self.0.values().filter_map(|ear| Some(ear.waiting.as_ref()?.1));
        deadlines.min().unwrap_or(Now::MAX)
    }
}
