//! Choosing the period of the cells' timetable, which has to be the same for all gateways.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_peers::lower_median;
use holdfast_wire::ids::NodeId;

/// A change upsets the timetable until all have heard of it, so wishes that differ by less than one part in this many are let be.
const TOLERANCE: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Period {
    wishes: BTreeMap<NodeId, Duration>,
    pub chosen: Option<Duration>,
}

impl Period {
    pub fn hear(&mut self, node: NodeId, wish: Option<Duration>) {
        match wish {
            Some(wish) => self.wishes.insert(node, wish),
            None => self.wishes.remove(&node),
        };
    }

    /// Follows the median, so that a few slow machines do not set the pace.
    pub fn review(&mut self) {
        let Some(wished) = lower_median(self.wishes.values().copied()) else { return };
        if self.chosen.is_none_or(|chosen| chosen.abs_diff(wished) > chosen / TOLERANCE) {
            self.chosen = Some(wished);
        }
    }
}
