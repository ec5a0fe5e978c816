//! Complaining of a leader that this program [cannot reach](holdfast_wire::reach), and testing those of which others complain.
//!
//! Its followers may hear such a leader well, so no election would replace it.

use holdfast_peers::Tester;
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::{Message, RootRequest};
use holdfast_wire::reach::Suspects;

use super::clock::Clock;
use super::router::Router;

pub struct Reach {
    pub tester: Tester,
    /// As of the root's last answer.
    pub suspects: Suspects,
}

impl Reach {
    pub fn new(tester: Tester) -> Reach {
        Reach { tester, suspects: Suspects::default() }
    }

    /// Call once a beat. All of the root's replicas are told, since its leader may be the one that is out of reach.
    pub fn advance(&mut self, clock: &Clock, router: &mut Router) {
        for leader in router.silent_leaders(clock) {
            self.tester.take_up(leader, clock.now());
        }
        let Some(findings) = self.tester.advance(&self.suspects, router.view(), clock.now()) else { return };
        for node in Vec::<NodeId>::from_iter(router.view().root.hosts()) {
            router.outbox.send(node, Message::ToRoot(RootRequest::Findings(findings.clone())));
        }
    }
}
