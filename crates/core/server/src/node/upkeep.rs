//! What a node as a whole does about damage on its disk.

use holdfast_wire::disk::{DiskEvent, DiskOp, Scrub};
use holdfast_wire::time::Now;

use super::Node;

#[derive(Default)]
pub(super) struct Upkeep {
    pub scrub: Scrub,
    /// When the disk gave a block that it had refused at the start, or the room.
    readable_at: Option<Now>,
}

impl Upkeep {
    pub fn handle_disk(&mut self, event: &DiskEvent, now: Now) {
        match *event {
            DiskEvent::Scrubbed(scrub) => self.scrub = scrub,
            DiskEvent::Readable => self.readable_at = self.readable_at.or(Some(now)),
            _ => {}
        }
    }
}

impl Node {
    /// Whether the view is fresh, and not that of a forced root which may have forgotten where a home is.
    fn knows_all_its_groups(&self) -> bool {
        self.cx.identity.is_registered() && !self.cx.view.forcing.is_in_census
    }

    /// Whether read errors have passed that some replica cannot get over, so that the node should read its disk again.
    pub(super) fn should_reread_disk(&self) -> bool {
        // It may have started no replica at all for a group that the disk hides.
        let is_stranded = || {
            (self.cx.health.disk_in_doubt && !self.knows_all_its_groups())
                || self.replicas.values().any(|replica| replica.is_stranded())
        };
        // Peers usually repair a replica meanwhile, and then a restart would gain nothing.
        self.upkeep.readable_at.is_some_and(|at| self.cx.clock.now >= at + self.cx.timers.probation)
            && is_stranded()
    }

    /// An unreadable part of the log may hide any group. Only a fresh view can tell that all of this node's are accounted for.
    pub(super) fn end_doubt_once_healed(&mut self) {
        if self.cx.health.disk_in_doubt
            && self.knows_all_its_groups()
            && !self.replicas.values().any(|replica| replica.is_damaged())
        {
            self.cx.inputs.health.disk_in_doubt = false;
            self.cx.inputs.health.disk_may_hide_entries = false;
            self.cx.disk.submit(DiskOp::ForgetUnreadable);
        }
    }
}
