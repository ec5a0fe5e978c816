//! How a home's leader gets a stamp. [`Tally`] says when the answers are enough.

use std::time::Duration;

use holdfast_overlay::Tally;
use holdfast_wire::ids::{GroupId, NodeId};
use holdfast_wire::message::{Grant, Mandate, Message, RootRequest};
use holdfast_wire::time::{Now, Time};

use crate::host::{Host, renew_lease};

/// A node's request for one stamp, repeated until it is granted.
#[derive(Debug)]
pub(crate) struct StampAsk {
    ask: u64,
    above: Time,
    tally: Tally,
    send_at: Now,
    granted: Option<Grant>,
}

impl StampAsk {
    pub fn new(above: Time, cx: &mut Host) -> StampAsk {
        StampAsk { ask: cx.random(), above, tally: Tally::default(), send_at: cx.clock.now, granted: None }
    }

    pub fn handle_answer(&mut self, from: NodeId, ask: u64, mandate: Mandate, grant: Option<Grant>) {
        if ask == self.ask && self.granted.is_none() {
            self.granted = self.tally.count(from, mandate, grant).map(|(_, grant)| grant);
        }
    }

    /// The stamp, once it is granted and the node's view is as new as the root's was then.
    pub fn poll(&mut self, cx: &mut Host) -> Option<Time> {
        let stamp = self.poll_stamp(cx.timers.tick, cx);
        match &self.granted {
            Some(grant) if cx.view.version >= grant.view_version => {
                renew_lease(grant.lease, grant.view_version, cx);
                stamp
            }
            _ => {
                cx.awaiting_view = true;
                None
            }
        }
    }

    /// The stamp, once it is granted. Until then it asks, at this interval.
    pub fn poll_stamp(&mut self, interval: Duration, cx: &mut Host) -> Option<Time> {
        if self.granted.is_none() && cx.clock.now >= self.send_at {
            self.send_at = cx.clock.now + interval;
            let request = RootRequest::AskStamp { ask: self.ask, epoch: None, above: self.above };
            cx.send_to_hosts(GroupId::Root, &Message::ToRoot(request));
        }
        self.granted.as_ref().map(|grant| grant.stamp.time())
    }
}

/// Things that each wait for a stamp which was asked for after they came. Beyond `MAX` they are dropped, and their senders repeat them.
pub(crate) struct StampQueue<T, const MAX: usize> {
    waiting: Vec<T>,
    /// It was asked for after the first so many.
    stamp: Option<(StampAsk, usize)>,
}

impl<T, const MAX: usize> Default for StampQueue<T, MAX> {
    fn default() -> Self {
        StampQueue { waiting: Vec::new(), stamp: None }
    }
}

impl<T, const MAX: usize> StampQueue<T, MAX> {
    pub fn push(&mut self, item: T) {
        if self.waiting.len() < MAX {
            self.waiting.push(item);
        }
    }

    pub fn handle_stamp(&mut self, from: NodeId, ask: u64, mandate: Mandate, grant: Option<Grant>) {
        if let Some((stamp, _)) = &mut self.stamp {
            stamp.handle_answer(from, ask, mandate, grant);
        }
    }

    /// A stamp, and those that both it and the node's view are newer than.
    #[inline]
    pub fn take_due(&mut self, cx: &mut Host) -> Option<(Time, Vec<T>)> {
        let StampQueue { waiting, stamp } = self;
        if waiting.is_empty() {
            return None;
        }
        let (ask, count) = stamp.get_or_insert_with(|| (StampAsk::new(Time::ZERO, cx), waiting.len()));
        let due = (ask.poll(cx)?, waiting.drain(..*count).collect());
        *stamp = None;
        Some(due)
    }
}
