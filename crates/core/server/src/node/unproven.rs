//! Requests of read-only keys whose times this node has not yet seen the root reach.
//!
//! Anybody can make a [voucher](holdfast_wire::voucher), and a home that followed a forged time would hide its next commits. So such a
//! request waits for a stamp that the node asks for after it came. A true time is below that stamp.

use holdfast_wire::ids::{HomeId, Peer};
use holdfast_wire::message::HomeRequest;
use holdfast_wire::time::Time;

use super::Node;
use crate::stamps::StampQueue;

const MAX_WAITING: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Unproven {
    /// The latest stamp that this node has from the root.
    reached: Time,
    pub waiting: StampQueue<(Peer, HomeId, HomeRequest), MAX_WAITING>,
}

impl Unproven {
    pub fn note_stamp(&mut self, stamp: Time) {
        self.reached = self.reached.max(stamp);
    }

    fn is_proven(&self, request: &HomeRequest) -> bool {
        request.followed_time().stamp_count() <= self.reached.stamp_count()
    }
}

impl Node {
    #[inline(never)]
    pub(super) fn handle_untrusted_request(&mut self, from: Peer, home: HomeId, request: HomeRequest) {
        if self.unproven.is_proven(&request) {
            return self.handle_home_request(from, home, request);
        }
        self.note_request();
        self.unproven.waiting.push((from, home, request));
    }

    pub(super) fn release_proven_requests(&mut self) {
        let Some((stamp, requests)) = self.unproven.waiting.take_due(&mut self.cx) else { return };
        self.unproven.note_stamp(stamp);
        for (from, home, request) in requests {
            if self.unproven.is_proven(&request) {
                self.handle_untrusted_request(from, home, request);
            } else {
                tracing::debug!(?from, home, "dropped a request for a time that the root has not reached");
            }
        }
    }
}
