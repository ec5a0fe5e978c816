//! Whether to leave the grid, and send each envelope straight to its machine.
//!
//! The grid saves packets only when its envelopes have company. Under a light load each has a packet to itself, and one hop takes fewer
//! of them than two. A change of way may reorder a few prepares, so the choice goes by a whole second's load.

use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;

use crate::timetable::Timetable;

/// What a new link costs, in packets.
const PACKETS_PER_DIAL: u32 = 13;

#[derive(Debug, Default)]
pub struct Shortcuts {
    are_open: bool,
    /// How many envelopes have left for other machines since `counted_from`. In the grid those that pass through count too, and so
    /// a load near the limit does not open and close the shortcuts in turn.
    envelopes: u32,
    counted_from: Now,
}

impl Shortcuts {
    pub fn are_open(&self) -> bool {
        self.are_open
    }

    #[inline]
    pub fn note_envelope(&mut self) {
        self.envelopes = self.envelopes.saturating_add(1);
    }

    /// They are open if a quiet gateway could give each envelope a packet, and dial all the machines in each second. A surge closes them at once.
    pub fn review(&mut self, machines: usize, timetable: &Timetable, now: Now) {
        let dials = machines as u32 * PACKETS_PER_DIAL;
        let is_affordable = timetable.can_spare(self.envelopes.saturating_add(dials), CHORE_INTERVAL);
        self.are_open &= is_affordable;
        if now >= self.counted_from + CHORE_INTERVAL {
            *self = Shortcuts { are_open: is_affordable, envelopes: 0, counted_from: now };
        }
    }
}
