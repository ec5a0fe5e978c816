//! Getting a stamp from the root in one round trip, with no lease.
//!
//! The asker asks every replica of the root at once. The leader answers with a stamp, and each replica with
//! its term. If a majority report the leader's term, no later leader had been elected when the ask was sent,
//! so the stamp exceeds every stamp issued before then, and with that every commit that had returned.

use std::time::Duration;

use smallvec::SmallVec;

use crate::context::Context;
use crate::disk::Position;
use crate::ids::{GroupId, NodeId, Term};
use crate::message::{Grant, Mandate, Message, RootRequest};
use crate::planted::{Bug, planted};
use crate::time::{Now, Time};

/// The answers to one ask so far. Make a new one, with a new ask number, to ask again.
#[derive(Debug, Default)]
pub struct Tally {
    mandates: SmallVec<[(NodeId, Mandate); 6]>,
    /// The latest grant of the highest term: the voters that an earlier one names may since have left.
    grant: Option<(NodeId, Term, Grant)>,
}

impl Tally {
    /// Counts an answer. Once the grant can be believed, returns it and the leader that gave it.
    pub fn count(&mut self, from: NodeId, mandate: Mandate, grant: Option<Grant>) -> Option<(NodeId, Grant)> {
        if !self.mandates.contains(&(from, mandate)) {
            self.mandates.push((from, mandate));
        }
        let term = mandate.term;
        if let Some(grant) = grant
            && self.grant.as_ref().is_none_or(|(_, best, _)| *best <= term)
        {
            self.grant = Some((from, term, grant));
        }
        let (leader, term, grant) = self.grant.as_ref()?;
        let agrees = |&&(voter, admitted_at): &&(NodeId, Option<Position>)| {
            self.mandates.iter().any(|&(node, it)| {
                let is_admitted = Some(it.admitted_at) == admitted_at || planted(Bug::TwinBacksStamp);
                node == voter && it.term == *term && is_admitted
            })
        };
        let agreeing = grant.voters.iter().filter(agrees).count();
        (agreeing > grant.voters.len() / 2 || planted(Bug::StampWithoutMajority))
            .then(|| (*leader, grant.clone()))
    }
}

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
    const RETRY: Duration = Duration::from_millis(20);

    pub fn new(above: Time, cx: &mut Context) -> StampAsk {
        StampAsk { ask: cx.random(), above, tally: Tally::default(), send_at: cx.now, granted: None }
    }

    pub fn handle_answer(&mut self, from: NodeId, ask: u64, mandate: Mandate, grant: Option<Grant>) {
        if ask == self.ask && self.granted.is_none() {
            self.granted = self.tally.count(from, mandate, grant).map(|(_, grant)| grant);
        }
    }

    /// The stamp, once it is granted and the node's view is as new as the root's was then.
    pub fn poll(&mut self, cx: &mut Context) -> Option<Time> {
        match &self.granted {
            Some(grant) if cx.view.version >= grant.view_version => {
                cx.renew_lease(grant.lease, grant.view_version);
                return Some(grant.stamp.time());
            }
            None if cx.now >= self.send_at => {
                self.send_at = cx.now + Self::RETRY;
                let request = RootRequest::AskStamp { ask: self.ask, epoch: None, above: self.above };
                cx.send_to_hosts(GroupId::Root, &Message::ToRoot(request));
            }
            _ => {}
        }
        cx.awaiting_view = true;
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_ask_does_not_wait_for_a_voter_that_has_left() {
        let grant = |voters: &[NodeId]| Grant {
            stamp: Default::default(),
            lease: Default::default(),
            voters: voters.iter().map(|&voter| (voter, Some(Position::default()))).collect(),
            view_version: 1,
            map_version: 1,
            fenced: false,
        };
        let (mut tally, mandate) = (Tally::default(), Mandate { term: 5, ..Mandate::default() });
        assert_eq!(tally.count(2, mandate, Some(grant(&[0, 2]))), None);
        assert_eq!(tally.count(2, mandate, Some(grant(&[2]))), Some((2, grant(&[2]))));
    }
}
