//! Having one of a process's idle workers watch a queue, while the others wait in line.
//!
//! A push wakes every try that has read the empty queue. So a worker that finds another on duty there does not read it, until it is
//! called. Those who sleep at the queue, or have been called to it, are *on duty*, and the last to go off duty calls the next.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use futures_util::task::AtomicWaker;
use rustc_hash::FxHashMap;

use crate::lock::lock;

/// A queue's handle.
type Key = [u64; 4];

/// A queue is listed only while somebody is on duty there.
#[derive(Default)]
pub(crate) struct Sleepers(Mutex<FxHashMap<Key, Line>>);

#[derive(Default)]
struct Line {
    on_duty: usize,
    /// Two who were called have found an entry, one after the other, and nobody has fallen asleep since.
    has_many_entries: bool,
    waiting: VecDeque<Arc<Call>>,
}

#[derive(Default)]
struct Call {
    /// 0 until it is called. Then 1, or 2 if its caller had found an entry.
    state: AtomicU8,
    waker: AtomicWaker,
}

impl Line {
    fn call_next(&mut self, after_entry: bool) {
        if let Some(next) = self.waiting.pop_front() {
            self.on_duty += 1;
            next.state.store(1 + u8::from(after_entry), SeqCst);
            next.waker.wake();
        }
    }
}

/// One worker's wait for an entry.
pub(crate) struct Place<'a> {
    sleepers: &'a Sleepers,
    key: Key,
    /// Set if it has joined the line.
    call: Option<Arc<Call>>,
    is_asleep: bool,
    pub has_found_entry: bool,
}

impl Sleepers {
    /// It is in line if another worker is on duty, and the queue seems to have little to do.
    pub fn arrive(&self, key: Key) -> Place<'_> {
        let mut lines = lock(&self.0);
        let line = lines.get_mut(&key).filter(|line| !line.has_many_entries);
        let call = line.map(|line| {
            let call = Arc::<Call>::default();
            line.waiting.push_back(call.clone());
            call
        });
        Place { sleepers: self, key, call, is_asleep: false, has_found_entry: false }
    }
}

impl Place<'_> {
    pub fn has_joined_line(&self) -> bool {
        self.call.is_some()
    }

    pub async fn called(&self) {
        let Some(call) = &self.call else { return };
        poll_fn(|context| {
            call.waker.register(context.waker());
            if call.state.load(SeqCst) == 0 { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }

    /// It has found the queue empty, and watches it from now on.
    pub fn fall_asleep(&mut self) {
        let mut lines = lock(&self.sleepers.0);
        let line = lines.entry(self.key).or_default();
        if self.leave_line(line) == 0 {
            line.on_duty += 1;
        }
        line.has_many_entries = false;
        self.is_asleep = true;
    }

    /// Returns the state of its call.
    fn leave_line(&mut self, line: &mut Line) -> u8 {
        let Some(call) = self.call.take() else { return 0 };
        let state = call.state.load(SeqCst);
        if state == 0 {
            line.waiting.retain(|other| !Arc::ptr_eq(other, &call));
        }
        state
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        if !self.is_asleep && self.call.is_none() {
            return;
        }
        let mut lines = lock(&self.sleepers.0);
        let Some(line) = lines.get_mut(&self.key) else { return };
        let state = self.leave_line(line);
        line.on_duty -= usize::from(self.is_asleep || state > 0);
        // The number of those called then doubles, until they find none.
        let doubles = self.has_found_entry && state == 2;
        line.has_many_entries |= doubles;
        let calls = if doubles { 2 } else { usize::from(line.on_duty == 0) };
        (0..calls).for_each(|_| line.call_next(self.has_found_entry));
        if line.on_duty == 0 {
            lines.remove(&self.key);
        }
    }
}
