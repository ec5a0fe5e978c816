//! A gateway's part in a program's attaching.
//!
//! A program needs the whole view, and then the changes up to its own join. If a thousand got those from the root's leader at once,
//! stamps would wait behind them. So with cells, the node that has a program's connection answers from its own copy of the view.

use holdfast_wire::ids::Peer;
use holdfast_wire::message::{Address, RootReply, RootRequest};

use super::Node;

impl Node {
    pub(super) fn answer_own_joiner(&mut self, from: Peer, request: &RootRequest) {
        let (Peer::Compute(program), RootRequest::Join { history, view_version, .. }) = (from, request)
        else {
            return;
        };
        let (Some(post), Some(leader)) = (&mut self.post, self.root.leader()) else { return };
        let view = &self.cx.view;
        let is_fresh = self.cx.clock.now < self.root.heard_at() + self.cx.timers.outage;
        if !is_fresh || !self.cx.identity.is_registered() || !post.router.is_gateway_of(program) {
            return;
        }
        let reply = if *history != view.history {
            RootReply::Hearsay(Box::new(view.clone()))
        } else if let Some(epoch) = view.epoch_of(program) {
            RootReply::joined(epoch, view, post.relay.update_after(view, *view_version))
        } else {
            return;
        };
        post.relay.replies.push((leader, Address { node: self.cx.me(), compute: Some(program) }, reply));
    }
}
