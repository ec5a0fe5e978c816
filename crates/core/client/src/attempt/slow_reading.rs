//! How a read-only section ends although the homes keep dropping the old versions that it needs.
//!
//! Its retry begins by fetching all that its earlier tries wanted, while its stamp is young. If it still loses, because it wants
//! other pages each time, it reads the present as a writing section does, which a read-only key may not. It claims its lines, and so
//! holds writers up, only once it has lost that way too.

use std::collections::BTreeMap;

use holdfast_wire::space::{Extent, LineMask, Lines, PageNo};

use super::{Mode, Try};
use crate::port::{Failure, Port};

const MAX_WANTED_PAGES: usize = 16 << 10;
const LOSSES_BEFORE_READING_THE_PRESENT: u32 = 3;

#[derive(Default)]
pub struct LostSnapshots {
    count: u32,
    /// Those with no election or move to blame. They would go on for ever, whereas faults end.
    calm_count: u32,
    /// A try that read the present has lost too, with no fault to blame.
    needs_claims: bool,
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
    /// Lets a read-only section read the present if it keeps losing. Its tries then have no [`Moment`](super::Moment).
    pub fn allow_reading_the_present(&mut self) {
        self.may_read_present = true;
    }

    /// Whether an earlier try of the section has lost for want of old versions. This one then keeps all that it fetches.
    pub fn has_lost_snapshot(&self) -> bool {
        self.history.lost_snapshots.count > 0
    }

    /// Takes over why a try that was reading for this one has failed.
    pub fn share_loss_of(&mut self, helper: &Try<P>) {
        self.this.lacks_versions |= helper.this.lacks_versions;
    }

    /// Fails the try. If that is for want of versions, the next fetches all of these ranges first.
    #[cold]
    pub(super) fn fail_to_read(&mut self, ranges: &[(u64, usize)], failure: Failure) -> Failure {
        if self.this.lacks_versions && self.mode() == Mode::ReadOnly {
            let extents = ranges.iter().flat_map(|&(offset, len)| Extent::split(offset, len as u64));
            self.history.lost_snapshots.want(extents.take(MAX_WANTED_PAGES).map(Lines::from));
        }
        self.fail(failure)
    }

    /// Call when the history has learnt from the try that failed.
    pub(super) fn plan_next_reading(&mut self) {
        // A failover costs quick tries their versions too, and those get through by themselves.
        let was_slow = self.port.now() >= self.this.began + self.shared.timers.failover;
        let was_calm = self.shared.elections() == self.this.elections
            && self.shared.slot_map().map_version == self.this.slot_map.map_version;
        let read_present = self.is_read_only && self.mode() == Mode::Writing;
        let lost = &mut self.history.lost_snapshots;
        // It may have lost to its own thread's writes, as a snapshot never does. So the two ways take turns.
        lost.calm_count -= u32::from(read_present);
        lost.needs_claims |= read_present && was_calm;
        if self.is_read_only && !read_present && self.this.lacks_versions && was_slow {
            lost.count += 1;
            lost.calm_count += u32::from(was_calm);
        }
        if lost.count > 0 && self.next_mode() == Mode::ReadOnly {
            let lost = &mut self.history.lost_snapshots;
            lost.want(
                self.this.reads.read().chain(self.this.pinned.keys().map(|&page| Extent::whole(page).into())),
            );
            let wanted = lost.wanted.iter().map(|(&page, &mask)| Lines { page, mask }).collect();
            self.history.fetch_first(wanted);
        }
    }

    pub(super) fn next_mode(&self) -> Mode {
        let reads_present = self.may_read_present
            && self.history.lost_snapshots.calm_count >= LOSSES_BEFORE_READING_THE_PRESENT;
        if self.is_read_only && !reads_present { Mode::ReadOnly } else { Mode::Writing }
    }

    /// Whether it is a read-only section that may yet end without claims.
    pub(super) fn spares_writers(&self) -> bool {
        self.is_read_only && !self.history.lost_snapshots.needs_claims
    }
}
