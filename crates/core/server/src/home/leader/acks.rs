//! Logging the coordinators' acknowledgements, a batch at a time. They are repeated, so a failover may lose some.

use std::collections::BTreeMap;

use holdfast_wire::ids::Epoch;
use holdfast_wire::message::Acks;
use holdfast_wire::serials::Serials;
use holdfast_wire::time::Now;
use holdfast_wire::timers::CHORE_INTERVAL;

use crate::home::command::Command;
use crate::host::Host;

#[derive(Default)]
pub(super) struct UnloggedAcks {
    by_epoch: BTreeMap<Epoch, Acks>,
    due_at: Now,
}

impl UnloggedAcks {
    pub fn add(&mut self, acks: Acks) {
        if !acks.ended.is_valid() || !acks.expired.is_valid() {
            return;
        }
        let Some(known) = self.by_epoch.get_mut(&acks.epoch) else {
            self.by_epoch.insert(acks.epoch, acks);
            return;
        };
        known.ended.insert_all(&acks.ended);
        known.expired.insert_all(&acks.expired);
        known.doubted.extend(acks.doubted);
    }

    pub fn take_due(&mut self, cx: &Host) -> Vec<Command> {
        if cx.clock.now < self.due_at {
            return Vec::new();
        }
        self.due_at = cx.clock.now + CHORE_INTERVAL;
        let mut commands = Vec::new();
        // The ledger of an invented epoch would never age.
        let begun =
            std::mem::take(&mut self.by_epoch).into_values().filter(|acks| acks.epoch < cx.view.next_epoch);
        for mut acks in begun {
            // A fenced compute node's last tries are kept for a day, even if it has not heard of its fence.
            if cx.view.is_fenced(acks.epoch) {
                acks.expired = Serials::default();
            }
            commands.push(Command::Acknowledge(Box::new(acks)));
        }
        commands
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::message::{decode, encode};

    use super::*;

    fn acks(ended: Serials, expired: Serials) -> Acks {
        Acks { epoch: 1, ended, expired, doubted: [].into() }
    }

    #[test]
    fn acknowledgements_add_up_and_malformed_ones_are_dropped() {
        let below = |bound| (0..bound).collect::<Serials>();
        let mut bytes = Vec::new();
        encode(&(9_u64, vec![8_u64, 7]), &mut bytes);
        let malformed: Serials = decode(&bytes).unwrap().0;
        let mut unlogged = UnloggedAcks::default();
        unlogged.add(acks(below(2), below(1)));
        unlogged.add(acks(below(4), below(3)));
        unlogged.add(acks(malformed.clone(), below(0)));
        unlogged.add(acks(below(0), malformed));
        assert_eq!(unlogged.by_epoch[&1], acks(below(4), below(3)));
    }
}
