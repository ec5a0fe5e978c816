//! How a read-only section ends although the homes keep dropping the old versions that it needs.
//!
//! Its retry begins by fetching all that its earlier tries wanted, while its stamp is young. It never turns to claims, which
//! would hold writers up for as long as its body takes.

use std::collections::BTreeMap;

use holdfast_wire::space::{Extent, LineMask, Lines, PageNo};

use super::{Mode, Try};
use crate::port::Port;

const MAX_WANTED_PAGES: usize = 16 << 10;

#[derive(Default)]
pub struct LostSnapshots {
    count: u32,
    wanted: BTreeMap<PageNo, LineMask>,
}

impl LostSnapshots {
    pub fn want(&mut self, lines: impl Iterator<Item = Lines>) {
        for Lines { page, mask } in lines {
            if self.wanted.len() < MAX_WANTED_PAGES || self.wanted.contains_key(&page) {
                *self.wanted.entry(page).or_default() |= mask;
            }
        }
    }
}

impl<P: Port> Try<P> {
    /// Whether an earlier try of the section has lost for want of old versions. This one then keeps all that it fetches.
    pub fn has_lost_snapshot(&self) -> bool {
        self.history.lost_snapshots.count > 0
    }

    /// Takes over why a try that was reading for this one has failed.
    pub fn share_loss_of(&mut self, helper: &Try<P>) {
        self.this.lacks_versions |= helper.this.lacks_versions;
    }

    /// Call when the history has learnt from the try that failed.
    pub(super) fn plan_next_reading(&mut self) {
        // A failover costs quick tries their versions too, and those get through by themselves.
        let was_slow = self.port.now() >= self.this.began + self.shared.timers.failover;
        let is_reader = self.mode() == Mode::ReadOnly;
        let lost = &mut self.history.lost_snapshots;
        lost.count += u32::from(is_reader && self.this.lacks_versions && was_slow);
        if lost.count > 0 {
            lost.want(
                self.this.reads.read().chain(self.this.pinned.keys().map(|&page| Extent::whole(page).into())),
            );
            let wanted = lost.wanted.iter().map(|(&page, &mask)| Lines { page, mask }).collect();
            self.history.fetch_first(wanted);
        }
    }
}
