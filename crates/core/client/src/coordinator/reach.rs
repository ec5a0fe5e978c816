//! Complaining of a leader that this program [cannot reach](holdfast_wire::reach), and testing those of which others complain.
//!
//! Its followers may hear such a leader well, so no election would replace it. Until the root does, or if too few programs share the
//! trouble, this one goes through another node. So it does to a replica of the root without which it gets no stamp.

use holdfast_peers::Tester;
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::{Message, RootRequest};
use holdfast_wire::reach::Suspects;
use holdfast_wire::time::Now;

use super::clock::Clock;
use super::router::Router;
use super::stamper::Stamper;

pub struct Reach {
    pub tester: Tester,
    /// As of the root's last answer.
    pub suspects: Suspects,
}

impl Reach {
    pub fn new(tester: Tester) -> Reach {
        Reach { tester, suspects: Suspects::default() }
    }

    /// The node keeps this program waiting. Cells find their own ways round.
    pub fn miss(&mut self, node: NodeId, router: &Router, now: Now) {
        self.tester.take_up(node, now);
        if router.outbox.uplink.is_none() {
            self.tester.seek_way_to(node, now);
        }
    }

    /// Call once a beat. Returns the nodes to which the way has changed, so that what was sent to them may be lost.
    pub fn advance(&mut self, stamper: &Stamper, clock: &Clock, router: &mut Router) -> Vec<NodeId> {
        for node in router.silent_leaders(clock).chain(stamper.silent_voters(clock)) {
            self.miss(node, router, clock.now());
        }
        self.test(clock, router);
        let ways = self.tester.ways_round();
        let former = std::mem::replace(&mut router.outbox.bypasses.ways, ways.clone());
        let mut changed = Vec::from_iter(former.keys().copied().filter(|node| !ways.contains_key(node)));
        for (&node, &way) in ways.iter().filter(|&(node, way)| former.get(node) != Some(way)) {
            if !former.contains_key(&node) {
                tracing::warn!(node, way, "this program cannot reach a node, and tries going through others");
            }
            changed.push(node);
        }
        changed
    }

    /// All of the root's replicas are told, since its leader may be the one that is out of reach.
    fn test(&mut self, clock: &Clock, router: &mut Router) {
        let Some(findings) = self.tester.advance(&self.suspects, router.view(), clock.now()) else { return };
        for node in Vec::<NodeId>::from_iter(router.view().root.hosts()) {
            router.outbox.send(node, Message::ToRoot(RootRequest::Findings(findings.clone())));
        }
    }
}
