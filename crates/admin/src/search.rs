//! Asking the damaged replicas of a salvage how far they have got with their peers.

use std::collections::BTreeMap;
use std::time::Instant;

use holdfast_transport::Event;
use holdfast_wire::status::Search;
use holdfast_wire::{GroupId, Message, NodeId, Peer};

use crate::Surveyor;
use crate::surveyor::TIMEOUT;

impl Surveyor {
    /// Has each of these replicas ask its `lenders`. Returns the answers that came in time: None from one that seeks nothing.
    pub fn searches(
        &mut self,
        lenders: &BTreeMap<(NodeId, GroupId), Vec<NodeId>>,
    ) -> BTreeMap<(NodeId, GroupId), Option<Search>> {
        for (&(node, group), lenders) in lenders {
            self.endpoint.send(Peer::Node(node), &Message::AskSearch(group, lenders.clone()));
        }
        let deadline = Instant::now() + TIMEOUT + self.patience;
        let mut answers = BTreeMap::new();
        while lenders.keys().any(|replica| !answers.contains_key(replica))
            && let Some(left) = deadline.checked_duration_since(Instant::now())
        {
            self.endpoint.poll(left, |event| {
                if let Event::Message(Peer::Node(node), Message::Search(group, search)) = event {
                    answers.insert((node, group), search);
                }
            });
        }
        answers
    }
}
