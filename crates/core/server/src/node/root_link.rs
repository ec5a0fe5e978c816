//! A node's link to the root: where its leader is, when it was last heard, and when to report to it next.
//!
//! All of this is hearsay, and may be wrong at the price of a lost report. A node that gets no answer asks ever more widely.

use holdfast_wire::ids::{GroupId, NodeId, Peer};
use holdfast_wire::message::{BEAT_INTERVAL, Message, RootRequest};
use holdfast_wire::time::Now;

use crate::host::Host;
use crate::machine::Replica;

/// In a larger cluster, a node that has lost the root seldom asks a stranger. Otherwise all would soon have dialled all.
pub(super) const FEW_NODES: usize = 32;

#[derive(Default)]
pub(super) struct RootLink {
    leader: Option<NodeId>,
    /// Where somebody else last said that the leader is. Tried once.
    hint: Option<NodeId>,
    /// When the last pulse came.
    heard_at: Now,
    /// When anything at all last came from the node that leads the root.
    node_heard_at: Now,
    /// None if a report is due at once.
    reported_at: Option<Now>,
    /// Since when it has been reporting in a hurry.
    hurried_since: Option<Now>,
    /// It searches no sooner, and asks no stranger sooner.
    search_at: Now,
    stranger_at: Now,
    /// When it first searched since the last pulse.
    searching_since: Option<Now>,
    /// The node [ticks seldom](super::quiet), and reports no more often.
    pub is_quiet: bool,
}

impl RootLink {
    pub fn leader(&self) -> Option<NodeId> {
        self.leader
    }

    pub fn heard_at(&self) -> Now {
        self.heard_at
    }

    /// Whether the leader's node gets through, though it may no longer lead.
    pub fn hears_its_node(&self, cx: &Host) -> bool {
        cx.clock.now < self.node_heard_at + cx.timers.stall
    }

    #[inline]
    pub fn note_message(&mut self, from: Peer, now: Now) {
        if self.leader.map(Peer::Node) == Some(from) {
            self.node_heard_at = now;
        }
    }

    pub fn note_pulse(&mut self, from: NodeId, now: Now) {
        self.leader = Some(from);
        self.heard_at = now;
        self.search_at = now;
        self.searching_since = None;
    }

    /// The node says that it leads. It may know nothing of this one yet.
    pub fn note_leader(&mut self, node: NodeId) {
        self.leader = Some(node);
        self.hint = Some(node);
        self.search_at = Now::ZERO;
        self.report_now();
    }

    pub fn report_now(&mut self) {
        self.reported_at = None;
    }

    pub fn note_hint(&mut self, hint: Option<NodeId>) {
        self.hint = hint.or(self.hint);
    }

    /// The peer does not lead, or seems dead.
    pub fn rule_out(&mut self, peer: Peer) {
        self.leader.take_if(|leader| Peer::Node(*leader) == peer);
    }

    pub fn report_at(&self, cx: &Host) -> Now {
        let Some(reported_at) = self.reported_at else { return Now::ZERO };
        if self.is_quiet && !cx.awaiting_view {
            return reported_at + cx.timers.quiet_beat;
        }
        if !cx.awaiting_view || self.leader.is_none() {
            return reported_at + BEAT_INTERVAL;
        }
        // Many nodes that hurry together, as at their start, are what keeps the root from answering.
        let hurried_for =
            self.hurried_since.filter(|_| cx.view.nodes.len() > FEW_NODES).map(|it| reported_at - it);
        reported_at + hurried_for.unwrap_or_default().clamp(BEAT_INTERVAL / 10, BEAT_INTERVAL)
    }

    /// Whether a report is due. If so, it counts as sent.
    pub fn take_turn(&mut self, cx: &Host) -> bool {
        let is_due = cx.clock.now >= self.report_at(cx);
        if is_due {
            self.reported_at = Some(cx.clock.now);
            self.hurried_since = cx.awaiting_view.then(|| self.hurried_since.unwrap_or(cx.clock.now));
        }
        is_due
    }

    /// `own` is this node's replica of the root. The more `seniors` of its cell search too, the less often it does.
    pub fn send(&mut self, request: RootRequest, own: Option<&Replica>, seniors: u32, cx: &mut Host) {
        let is_large = cx.view.nodes.len() > FEW_NODES;
        let is_paced = matches!(request, RootRequest::Gathered(_))
            || is_large && matches!(request, RootRequest::Report(_));
        let may_search = cx.clock.now >= self.search_at || !is_paced;
        let report = Message::ToRoot(request);
        match self.leader.filter(|_| !may_search || cx.clock.now < self.heard_at + BEAT_INTERVAL * 2) {
            Some(leader) => cx.outbox.send(Peer::Node(leader), report),
            None if may_search => {
                // Many that search would fill the links which the election needs. Its winner calls those that have asked.
                let searched_for = cx.clock.now - *self.searching_since.get_or_insert(cx.clock.now);
                let pause = (searched_for.saturating_sub(cx.timers.outage) / 2).min(cx.timers.probation);
                self.search_at = cx.clock.now + (BEAT_INTERVAL * seniors).max(pause * u32::from(is_large));
                self.search_for_root(&report, own, cx);
            }
            None => {}
        }
    }

    /// The view may be as old as the cluster, and the root may since have moved to any node.
    fn search_for_root(&mut self, report: &Message, own: Option<&Replica>, cx: &mut Host) {
        let mut nodes = cx.hosts(GroupId::Root);
        let is_lost = cx.clock.now > self.heard_at + cx.timers.stall && cx.clock.now >= self.stranger_at;
        if is_lost && cx.view.nodes.len() > FEW_NODES {
            self.stranger_at = cx.clock.now + cx.timers.give_up;
        }
        let anyone = is_lost.then(|| cx.random()).and_then(|number| cx.view.any_node(number));
        let local_hint = own.and_then(Replica::leader_hint);
        nodes.extend([self.hint.take(), local_hint, anyone].into_iter().flatten());
        nodes.sort_unstable();
        nodes.dedup();
        nodes.into_iter().for_each(|node| cx.outbox.send(Peer::Node(node), report.clone()));
    }
}
