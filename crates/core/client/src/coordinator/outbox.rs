//! Messages on their way to the cluster.
//!
//! The coordinator does no I/O: a round's messages gather here until its owner drains them. In a cluster with cells they
//! are then packed into message batches for a gateway, so that a compute node needs a few connections and not one to each node.

use std::vec::Drain;

use holdfast_overlay::{Bypasses, Uplink};
use holdfast_wire::ids::{HomeId, NodeId, Peer};
use holdfast_wire::message::{HomeRequest, Message, RequestId};
use holdfast_wire::time::Now;
use holdfast_wire::timers::Timers;
use holdfast_wire::voucher::Voucher;

use super::backlog::Backlog;
use crate::Cache;
use crate::buffers::push_made;
use crate::port::MAX_QUESTIONS;

pub struct Outbox {
    /// In the order of sending.
    messages: Vec<(Peer, Message)>,
    /// These bypass the cells, whose gateways may all be gone.
    direct_messages: Vec<(Peer, Message)>,
    pub backlog: Backlog,
    /// There is one exactly if the cluster has cells.
    pub uplink: Option<Uplink>,
    pub bypasses: Bypasses,
    /// Never reset, so an answer that outlives an epoch matches no later request.
    requests: u64,
    /// Drawn for this round. A [copy](holdfast_wire::copies) of the process counts alike, but draws other bits.
    pub random: u64,
}

impl Outbox {
    pub fn new(uplink: Option<Uplink>, timers: Timers) -> Outbox {
        let backlog = Backlog::new(timers);
        Outbox {
            messages: Vec::new(),
            direct_messages: Vec::new(),
            backlog,
            uplink,
            bypasses: Bypasses::new(&timers),
            requests: 0,
            random: 0,
        }
    }

    /// A request id, with room in its low bits for the place of a question.
    #[inline]
    pub fn new_request(&mut self) -> RequestId {
        next_request(&mut self.requests, self.random)
    }

    /// How many requests have been named.
    #[inline]
    pub fn request_count(&self) -> u64 {
        self.requests
    }

    /// The count of requests when this one was named. None if it cannot be one of this process's.
    #[inline]
    pub fn count_at(&self, request: RequestId) -> Option<u64> {
        Some(request as u64 / MAX_QUESTIONS as u64).filter(|&count| count <= self.requests)
    }

    #[inline]
    pub fn send(&mut self, to: NodeId, message: Message) {
        self.messages.push((Peer::Node(to), message));
    }

    /// A message is as large as a prepare, so a request is made where it waits, and is never moved.
    #[inline(always)]
    pub fn send_to_home(
        &mut self,
        to: NodeId,
        home: HomeId,
        make: impl FnOnce() -> HomeRequest,
        cache: &Cache,
    ) {
        push_made(&mut self.messages, || (Peer::Node(to), Message::ToHome(home, make(), Voucher::NONE)));
        if let Some((_, Message::ToHome(_, request, voucher))) = self.messages.last_mut() {
            *voucher = cache.voucher_for(request.followed_time());
        }
    }

    pub fn send_past_cells(&mut self, to: NodeId, message: Message) {
        self.direct_messages.push((Peer::Node(to), message));
    }

    /// The next drain is the last.
    pub fn close(&mut self) {
        self.backlog.abandon(&mut self.messages);
    }

    pub fn drain(&mut self, now: Now) -> Drain<'_, (Peer, Message)> {
        self.backlog.pace(&mut self.messages, || next_request(&mut self.requests, self.random), now);
        match &mut self.uplink {
            Some(uplink) => uplink.pack(&mut self.messages, now),
            None => self.bypasses.pack(&mut self.messages, now),
        }
        self.messages.append(&mut self.direct_messages);
        self.messages.drain(..)
    }
}

#[inline]
fn next_request(requests: &mut u64, random: u64) -> RequestId {
    *requests += 1;
    RequestId::from(random) << u64::BITS | RequestId::from(*requests * MAX_QUESTIONS as u64)
}
