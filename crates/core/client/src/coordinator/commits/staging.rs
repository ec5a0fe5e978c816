//! Getting a large try to all its homes before any of them votes.
//!
//! Over a narrow link the first share may arrive seconds before the last. Its home would hold locks meanwhile, and then settle the try
//! for want of the other votes, however often it ran again. No timeout suits every link. But a home sets aside a prepare that echoes
//! no reading of its clock, until its coordinator does. So a large try's prepares echo none, and each is followed by a *barrier*. Once
//! every barrier has been answered the echoes go out together, and they are small.
//!
//! To the protocol this is only a slow message, so it is always safe to stop waiting.

use holdfast_wire::ids::{HomeId, NodeId, TryKey};
use holdfast_wire::message::HomeRequest;
use holdfast_wire::time::{Now, Reading};

use crate::coordinator::clock::Clock;
use crate::coordinator::router::Router;

pub struct Staging {
    /// Each participant, with the node that has answered the barrier and its latest reading. That means nothing to any other node.
    homes: Vec<(HomeId, Option<(NodeId, Reading)>)>,
    ask_at: Now,
    /// A home that is cut off looks like a narrow link. This leaves the time to have the try settled.
    pub until: Now,
}

impl Staging {
    pub fn new(homes: impl Iterator<Item = HomeId>, deadline: Now, now: Now) -> Staging {
        let homes = homes.map(|home| (home, None)).collect();
        Staging { homes, ask_at: now, until: now + deadline.saturating_sub(now) * 3 / 4 }
    }

    /// Sends the barriers that have not been answered, if it is time to.
    pub fn ask(&mut self, key: TryKey, clock: &Clock, router: &mut Router) {
        if clock.now() < self.ask_at {
            return;
        }
        self.ask_at = clock.now() + clock.timeouts.ask_witness_again();
        for &(home, _) in self.homes.iter().filter(|(_, reading)| reading.is_none()) {
            router.send(home, HomeRequest::Barrier(key), clock);
        }
    }

    pub fn note_arrival(&mut self, home: HomeId, node: NodeId, reading: Reading) {
        self.homes.iter_mut().filter(|it| it.0 == home).for_each(|it| it.1 = Some((node, reading)));
    }

    /// Keeps the reading for later. Returns whether the home is a participant, and must not have its echo yet.
    pub fn defers_echo(&mut self, home: HomeId, node: NodeId, reading: Reading) -> bool {
        let Some((_, latest)) = self.homes.iter_mut().find(|it| it.0 == home) else { return false };
        latest.iter_mut().filter(|it| it.0 == node).for_each(|it| it.1 = reading);
        true
    }

    pub fn is_complete(&self) -> bool {
        self.homes.iter().all(|(_, reading)| reading.is_some())
    }

    pub fn into_echoes(self) -> impl Iterator<Item = (NodeId, HomeId, Reading)> {
        self.homes
            .into_iter()
            .filter_map(|(home, latest)| latest.map(|(node, reading)| (node, home, reading)))
    }
}
