//! Who has looked for a group's leader here lately.
//!
//! During an election they are turned away, and would have to poll. So a node that wins tells them at once.

use std::collections::BTreeMap;

use holdfast_wire::ids::{GroupId, Peer};
use holdfast_wire::message::Message;
use holdfast_wire::time::Now;

use super::replicas::Replicas;
use crate::host::Host;
use crate::machine::Replica;

/// How many compute nodes a new leader announces itself to.
const MAX_INQUIRERS: usize = 4096;

#[derive(Default)]
pub(super) struct Inquirers {
    /// At most [`MAX_INQUIRERS`].
    asked_at: BTreeMap<(GroupId, Peer), Now>,
}

impl Inquirers {
    pub fn add(&mut self, group: GroupId, peer: Peer, now: Now) {
        if self.asked_at.len() < MAX_INQUIRERS {
            self.asked_at.insert((group, peer), now);
        }
    }

    /// Forgets those that would have asked again by now, if they still cared.
    pub fn expire(&mut self, cx: &Host) {
        // A node searches for the root ever more slowly.
        let patience = |asked| {
            if let (GroupId::Root, Peer::Node(_)) = asked { cx.timers.give_up } else { cx.timers.outage }
        };
        self.asked_at.retain(|&asked, asked_at| cx.clock.now < *asked_at + patience(asked));
    }

    pub fn announce_leaders(&mut self, replicas: &Replicas, cx: &mut Host) {
        self.asked_at.retain(|&(group, peer), _| {
            let serving = replicas.get(group).and_then(Replica::serving);
            serving
                .inspect(|&term| cx.outbox.send(peer, Message::Leads(group, term, cx.clock.reading)))
                .is_none()
        });
    }
}
