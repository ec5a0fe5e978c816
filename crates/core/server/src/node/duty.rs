//! A node's part in the operator's orders: restarting in its turn, and telling others where the root has gone.

use holdfast_wire::ids::{GroupId, Peer};
use holdfast_wire::message::{Message, RootReply, RootRequest};
use holdfast_wire::timers::CHORE_INTERVAL;
use holdfast_wire::view::orders::{Duty, Step};

use super::Node;

/// Whether the program that a restart would run can take this process's place, as far as the driver has found out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// It can, or the driver does not look.
    Ready,
    /// The node waits for the verdict.
    Unknown,
    /// It cannot, for this reason. The node serves on and keeps its turn, so no other restarts either.
    Refused(String),
}

impl Node {
    /// What the operator has ordered for this node.
    pub fn duty(&self) -> Duty {
        self.cx.view.duty(self.cx.me())
    }

    /// As the driver last set it.
    pub fn readiness(&self) -> &Readiness {
        &self.readiness
    }

    /// Holds an ordered restart back, or lets it go ahead.
    pub fn set_readiness(&mut self, readiness: Readiness) {
        self.readiness = readiness;
    }

    pub(super) fn restart_refusal(&self) -> Option<&str> {
        if let Readiness::Refused(why) = &self.readiness { Some(why) } else { None }
    }

    /// Whether the driver should now stop this node and start it again.
    pub fn wants_restart(&self) -> bool {
        self.is_ready_to_restart() && self.is_turn_fresh()
            || self.should_reread_disk()
            || self.cx.alarms.must_reread_disk
    }

    fn is_ready_to_restart(&self) -> bool {
        self.has_restarted() == Some(false) && self.readiness == Readiness::Ready
    }

    /// Whether the root has only just found that the cluster can spare this node.
    fn is_turn_fresh(&self) -> bool {
        self.cx.clock.now < self.duty_since + self.cx.timers.outage
    }

    /// None unless it is this node's turn. A salvage's node lets its turn pass: while it was away, `force` would advise leaving its disk out.
    fn has_restarted(&self) -> Option<bool> {
        let Duty::Restarting { since } = self.cx.view.duty(self.cx.me()) else { return None };
        Some(self.cx.identity.registered_at? >= since || self.cx.shared.is_salvage)
    }

    /// Has its replicas hand over, as an unfit node's do.
    pub(super) fn is_resting(&self) -> bool {
        let has_its_turn = self.duty() == Duty::Resting || self.has_restarted() == Some(false);
        self.wants_restart() || has_its_turn && self.restart_refusal().is_none()
    }

    /// Ends its turn once it has restarted. If it has become ready too late, it has the root decide again.
    pub(super) fn report_restart(&mut self) {
        let is_late =
            self.is_ready_to_restart() && !self.is_turn_fresh() && self.noted_version == self.cx.view.version;
        let duty = match self.has_restarted() {
            Some(true) => Duty::Serving,
            _ if is_late => Duty::Resting,
            _ => return,
        };
        if let Some(leader) = self.root.leader() {
            let order = self.cx.view.order(vec![Step::Assign(self.cx.me(), duty)]);
            self.cx.outbox.send(Peer::Node(leader), Message::ToRoot(RootRequest::Order(order)));
        }
    }

    /// A silent node may know only of nodes that have left since. If it holds no replica, nobody else would call it.
    /// A removed one that has lost its disk may be all that a program knows. Most of those are gone for good, so they take turns.
    pub(super) fn call_the_silent(&mut self) {
        let cx = &mut self.cx;
        if cx.clock.now < self.call_at || cx.view.nodes.len() == cx.shared.config.layout.nodes.len() {
            return;
        }
        self.call_at = cx.clock.now + CHORE_INTERVAL;
        let Some(replica) = self.replicas.stir(GroupId::Root) else { return };
        let (Some(term), Some(root)) = (replica.serving(), replica.machine.as_root()) else { return };
        let removed = cx.view.duties.iter().filter(|(_, duty)| **duty == Duty::Removed);
        let in_turn = removed.map(|(&node, _)| node).cycle().nth(self.calls % cx.view.duties.len().max(1));
        self.calls += 1;
        let silent = cx.view.node_ids().chain(in_turn).filter(|&node| root.misses(node, cx));
        for node in Vec::from_iter(silent) {
            cx.outbox.send(Peer::Node(node), Message::Leads(GroupId::Root, term, cx.clock.reading));
        }
    }

    /// The root may have moved to nodes whose addresses the asker does not know, so a hint would be of no use.
    pub(super) fn share_view(&mut self, with: Peer, request: &RootRequest) {
        let version = match request {
            RootRequest::Join { view_version, .. } => *view_version,
            RootRequest::Beat(beat) => beat.view_version,
            RootRequest::Report(report) => report.view_version,
            RootRequest::Gathered(gathered) => gathered.view_version,
            _ => return,
        };
        let view = &self.cx.view;
        if version < view.ordered_at && view.nodes.len() > self.cx.shared.config.layout.nodes.len() {
            self.cx.outbox.send(with, Message::FromRoot(RootReply::Hearsay(Box::new(view.clone()))));
        }
    }
}
