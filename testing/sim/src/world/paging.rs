//! Cold pages, whose reads come late, overtake each other and are spoilt. Ordinary runs have none.

use holdfast_wire::disk::{DiskEvent, DiskOp};
use holdfast_wire::ids::HomeId;
use holdfast_wire::{GroupId, NodeId, Peer};
use rand::Rng;

use super::{Event, Input, World};
use crate::{MILLI, Micros, SECOND, Seen};

impl World {
    /// Has every running node write its homes' checkpoints, and then makes all their pages cold. It needs a
    /// [`most_cached_bytes`](crate::Setup::most_cached_bytes).
    pub fn evict_all_pages(&mut self) {
        for node in self.nodes().collect::<Vec<_>>() {
            (0..self.setup.layout.homes).for_each(|home| self.ask_for_checkpoint(node, GroupId::Home(home)));
        }
        self.run_for(20 * MILLI);
        self.evict_unwritten_pages();
    }

    /// Makes every page cold that a node's checkpoint has, unless all of it has changed since.
    pub fn evict_unwritten_pages(&mut self) {
        self.evict_pages(1.0);
    }

    /// Evicts half of the pages now, and again after each `interval`. One replica folds each time.
    pub fn keep_evicting(&mut self, interval: Micros) {
        self.evict_pages(0.5);
        let node = self.rng.random_range(0..self.machines.len()) as NodeId;
        let home = self.rng.random_range(0..self.setup.layout.homes);
        self.ask_for_checkpoint(node, GroupId::Home(home));
        self.schedule(self.now + interval, Event::Evict { interval });
    }

    fn evict_pages(&mut self, share: f64) {
        assert!(self.setup.page_in_delay.is_some(), "nothing would page them in");
        for node in self.machines.iter_mut().filter_map(|machine| machine.node.as_mut()) {
            node.evict_pages(|_| self.rng.random_bool(share));
        }
    }

    /// A hash of the home's pages as the node holds them, cold or not.
    pub fn digest(&self, node: NodeId, home: HomeId) -> Option<u64> {
        let reader = &self.machines[node as usize].drive.storage.as_ref()?.page_reader;
        self.node(node)?.digest_reading(home, &|op| reader.perform(op))
    }

    /// Ends a node's round.
    pub(super) fn count_page_faults(&mut self, id: NodeId) {
        let machine = &mut self.machines[id as usize];
        let faults = machine.node.as_ref().map_or(0, |node| node.page_faults());
        for _ in std::mem::replace(&mut machine.drive.page_faults, faults)..faults {
            self.coverage.note(Seen::PageFault);
        }
    }

    pub(super) fn begin_page_read(&mut self, node: NodeId, op: DiskOp) {
        let delay = self.setup.page_in_delay.expect("no node pages without it");
        let takes = self.rng.random_range(delay..=2 * delay);
        let now = self.now;
        let drive = self.drive(node);
        drive.reads_until = drive.reads_until.max(now).max(drive.stalled_until) + SECOND / drive.reads_per_s;
        let (at, incarnation) =
            (drive.reads_until.max(drive.reads_stalled_until) + drive.read_delay + takes, drive.incarnation);
        self.schedule(at, Event::PageRead { node, incarnation, op: Box::new(op) });
    }

    /// The disk is read only now, when the file may have been replaced.
    pub(super) fn end_page_read(&mut self, node: NodeId, incarnation: u64, op: DiskOp) {
        let drive = &self.machines[node as usize].drive;
        let Some(storage) = drive.storage.as_ref().filter(|_| drive.incarnation == incarnation) else {
            return;
        };
        let mut event = storage.page_reader.perform(op);
        if let DiskEvent::PagesRead { bytes, .. } = &mut event
            && self.rng.random_bool(drive.spoilt_read_share)
        {
            self.coverage.note(Seen::PageReadSpoilt);
            *bytes = bytes.take().and_then(|bytes| match self.rng.random_range(0..3) {
                0 => None,
                1 => Some(vec![0; bytes.len()].into()),
                _ => {
                    let mut flipped = bytes.to_vec();
                    *flipped.get_mut(self.rng.random_range(0..=bytes.len()))? ^= 1;
                    Some(flipped.into())
                }
            });
        }
        if let DiskEvent::PagesRead { ticket, bytes } = &event {
            self.say(format_args!(
                "n{node} disk: read {ticket} of pages, {:?} bytes",
                bytes.as_ref().map(|it| it.len())
            ));
        }
        self.arrive(Peer::Node(node), Input::Disk(event));
    }
}
