//! Whether to leave the grid, and send each envelope straight to its machine.
//!
//! The grid saves packets only when its envelopes have company. Under a light load each has a packet to itself, and one hop takes fewer
//! of them than two. A change of way may reorder a few prepares, so the choice goes by a whole second's load.
//!
//! A new link costs a handshake, so it has to be earned. After a failure each home has a few questions for many others, and if all those
//! pairs shook hands at once, that would hold up more tries, and so raise more questions.

use holdfast_wire::ids::NodeId;
use holdfast_wire::message::Label;
use holdfast_wire::time::Now;
use holdfast_wire::timers::{CHORE_INTERVAL, Timers};
use rustc_hash::FxHashMap;

use crate::rounds::Timetable;

/// What a new link costs, in packets.
const PACKETS_PER_DIAL: u32 = 13;

#[derive(Debug, Default)]
pub struct Shortcuts {
    are_open: bool,
    /// They would be, but for the dials.
    is_load_light: bool,
    /// How many envelopes have left for other machines since `counted_from`. In the grid those that pass through count too, and so
    /// a load near the limit does not open and close the shortcuts in turn.
    envelopes: u32,
    counted_from: Now,
    /// How many envelopes of programs have left for each node under a light load, and when the last did.
    demand: FxHashMap<NodeId, (u32, Now)>,
}

impl Shortcuts {
    /// Whether the hops that a link to the node would have saved so far pay for its dial.
    pub fn is_open_to(&self, node: NodeId) -> bool {
        self.are_open && self.demand.get(&node).is_some_and(|&(envelopes, _)| envelopes >= PACKETS_PER_DIAL)
    }

    #[inline]
    pub fn note_envelope(&mut self, to: NodeId, label: &Label, now: Now) {
        self.envelopes = self.envelopes.saturating_add(1);
        if self.is_load_light && label.from.compute.or(label.to.and_then(|to| to.compute)).is_some() {
            let demand = self.demand.entry(to).or_default();
            *demand = (demand.0.saturating_add(1), now);
        }
    }

    /// They are open if a quiet gateway could give each envelope a packet, and dial all that it writes to in each second. A surge closes them at once.
    pub fn review(&mut self, timetable: &Timetable, timers: &Timers, now: Now) {
        let dials = self.demand.len() as u32 * PACKETS_PER_DIAL;
        let is_affordable = timetable.can_spare(self.envelopes.saturating_add(dials), CHORE_INTERVAL);
        self.are_open &= is_affordable;
        if now >= self.counted_from + CHORE_INTERVAL {
            self.is_load_light = timetable.can_spare(self.envelopes, CHORE_INTERVAL);
            (self.are_open, self.envelopes, self.counted_from) = (is_affordable, 0, now);
            self.demand.retain(|_, &mut (_, at)| now < at + timers.memory);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use holdfast_wire::message::Address;

    use super::*;

    /// Whether there is a shortcut to node 1 after so many envelopes to each of so many nodes.
    fn opens(compute: Option<u64>, envelopes: u32, nodes: NodeId) -> bool {
        let timers = Timers::new(Duration::from_millis(200));
        let (mut shortcuts, mut timetable) = (Shortcuts::default(), Timetable::default());
        timetable.set_packet_interval(Duration::from_micros(100));
        for now in (1..=envelopes).map(|second| CHORE_INTERVAL * second) {
            shortcuts.review(&timetable, &timers, now);
            for to in 1..=nodes {
                let label = Label::new(Address { node: 0, compute }, Some(Address::of(to)));
                shortcuts.note_envelope(to, &label, now);
            }
        }
        shortcuts.is_open_to(1)
    }

    #[test]
    fn only_programs_earn_a_shortcut_and_only_to_as_many_nodes_as_can_be_dialled() {
        assert!(opens(Some(7), 13, 100));
        assert!(!opens(Some(7), 12, 100));
        assert!(!opens(None, 50, 100));
        assert!(!opens(Some(7), 13, 1000));
    }
}
