//! How a home's leader gets a stamp. [`Tally`] says when the answers are enough.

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
        match &self.granted {
            Some(grant) if cx.view.version >= grant.view_version => {
                renew_lease(grant.lease, grant.view_version, cx);
                return Some(grant.stamp.time());
            }
            None if cx.clock.now >= self.send_at => {
                self.send_at = cx.clock.now + cx.timers.tick;
                let request = RootRequest::AskStamp { ask: self.ask, epoch: None, above: self.above };
                cx.send_to_hosts(GroupId::Root, &Message::ToRoot(request));
            }
            _ => {}
        }
        cx.awaiting_view = true;
        None
    }
}
