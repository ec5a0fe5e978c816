//! A second look at a prepare that meets the locks of a try which is already over.
//!
//! A commit returns before its locks are gone: its decision may be later in the same round, or may have overtaken the
//! followers' acknowledgements, since they report to the coordinator directly. A section that begins afterwards and
//! writes without reading would be refused, although it ran alone. So such a prepare is set aside until the round ends
//! and the decided tries in its way are enacted. To the protocol that is only a slow message. The epoch's later
//! prepares must stay behind it, so it is done only for a coordinator that is lightly loaded.
//!
//! A prepare also waits here if the stamps have just leapt past its [lease](holdfast_wire::lease), and the node is about to hear
//! whose fence that was. Otherwise each program that ends would cost the others their tries.

use holdfast_wire::ids::{Peer, TryKey};
use holdfast_wire::message::Prepare;
use holdfast_wire::time::Time;

use crate::home::locks::{Access, Locks, accesses};
use crate::host::Host;

const MAX_SET_ASIDE: usize = 64;

pub(super) fn is_locked_out(prepare: &Prepare, locks: &Locks) -> bool {
    prepare.ops.is_valid()
        && accesses(&prepare.ops).any(|access| match access {
            Access::Lines { lines, mode, .. } => locks.blocks(lines, mode),
            Access::Zero(ranges) => locks.first_in(&ranges).is_some(),
        })
}

#[derive(Default)]
pub(super) struct SecondLook {
    /// In the order in which they came, and at most [`MAX_SET_ASIDE`]. None has taken its order.
    set_aside: Vec<(Peer, Prepare)>,
}

impl SecondLook {
    pub fn is_empty(&self) -> bool {
        self.set_aside.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.set_aside.len() == MAX_SET_ASIDE
    }

    /// Whether the prepare must wait although no lock is in its way: for a lease, or behind another of its epoch.
    pub fn delays(&self, prepare: &Prepare, time: Time, cx: &mut Host) -> bool {
        let nodes_lease = cx.shared.lease.get();
        let is_past_lease = match &prepare.batch {
            Some(batch) => time.max(prepare.after) >= batch.callers_last_until(nodes_lease),
            None => time >= prepare.lease.max(nodes_lease.until.time()),
        };
        let awaits_lease = is_past_lease && cx.shared.lease.expects_renewal(&cx.clock, &cx.timers);
        cx.awaiting_view |= awaits_lease;
        awaits_lease || self.set_aside.iter().any(|(_, earlier)| earlier.key.epoch == prepare.key.epoch)
    }

    pub fn set_aside(&mut self, from: Peer, prepare: Prepare) {
        assert!(!self.is_full(), "room is made before a prepare is looked at");
        self.set_aside.push((from, prepare));
    }

    pub fn take(&mut self) -> Vec<(Peer, Prepare)> {
        std::mem::take(&mut self.set_aside)
    }

    pub fn remove(&mut self, key: TryKey) -> Option<Prepare> {
        let place = self.set_aside.iter().position(|(_, prepare)| prepare.key == key)?;
        Some(self.set_aside.remove(place).1)
    }
}
