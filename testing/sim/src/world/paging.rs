//! Cold pages, whose reads are pending until a page-in that comes late. Ordinary runs have none.

use holdfast_wire::{NodeId, Peer};
use rand::Rng;

use super::{Event, Input, World};
use crate::{Micros, Seen};

impl World {
    /// Makes every page on every running node cold. It needs a [`page_in_delay`](crate::Setup::page_in_delay).
    pub fn evict_all_pages(&mut self) {
        self.evict_pages(1.0);
    }

    /// Evicts half of the pages now, and again after each `interval`.
    pub fn keep_evicting(&mut self, interval: Micros) {
        self.evict_pages(0.5);
        self.schedule(self.now + interval, Event::Evict { interval });
    }

    fn evict_pages(&mut self, share: f64) {
        assert!(self.setup.page_in_delay.is_some(), "nothing would page them in");
        for node in self.machines.iter_mut().filter_map(|machine| machine.node.as_mut()) {
            node.evict_pages(|_| self.rng.random_bool(share));
        }
    }

    /// Ends a node's round. Page-ins overtake each other, and may reach the node's next process.
    pub(super) fn serve_page_faults(&mut self, id: NodeId) {
        let (Some(delay), Some(node)) = (self.setup.page_in_delay, &mut self.machines[id as usize].node)
        else {
            return;
        };
        for (home, page) in node.take_page_faults() {
            self.coverage.note(Seen::PageFault);
            self.say(format_args!("n{id} reads page {page} of h{home} from its disk"));
            let at = self.now + self.rng.random_range(delay..=2 * delay);
            self.schedule(at, Event::Arrive(Peer::Node(id), Input::PageIn(home, page)));
        }
    }
}
