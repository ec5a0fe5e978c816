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

use super::Leader;
use crate::home::locks::{Access, Locks, accesses};
use crate::home::state::State;
use crate::host::Host;

const MAX_SET_ASIDE: usize = 64;

fn is_locked_out(prepare: &Prepare, locks: &Locks) -> bool {
    prepare.ops.is_valid()
        && accesses(&prepare.ops).any(|access| match access {
            Access::Lines { lines, mode, .. } => locks.blocks(lines, mode),
            Access::Zero(range) => locks.first_in(range).is_some(),
        })
}

impl Leader {
    pub(super) fn receive_prepare(&mut self, from: Peer, prepare: Prepare, state: &State, cx: &mut Host) {
        if self.set_aside.len() == MAX_SET_ASIDE {
            std::mem::take(&mut self.set_aside)
                .into_iter()
                .for_each(|(from, earlier)| self.handle_prepare(from, earlier, state, cx));
        }
        let must_wait = prepare.direct && is_locked_out(&prepare, &self.locks);
        self.handle_or_set_aside(from, prepare, must_wait, state, cx);
    }

    fn handle_or_set_aside(
        &mut self,
        from: Peer,
        prepare: Prepare,
        must_wait: bool,
        state: &State,
        cx: &mut Host,
    ) {
        let awaits_lease = self.clock >= prepare.lease
            && self.clock >= cx.shared.lease.get().until.time()
            && cx.shared.lease.expects_renewal(&cx.clock);
        cx.awaiting_view |= awaits_lease;
        if must_wait
            || awaits_lease
            || self.set_aside.iter().any(|(_, earlier)| earlier.key.epoch == prepare.key.epoch)
        {
            self.set_aside.push((from, prepare));
        } else {
            self.handle_prepare(from, prepare, state, cx);
        }
    }

    /// A try that is decided without this home's vote has aborted, so its prepare may as well be lost.
    pub(super) fn drop_set_aside(&mut self, key: TryKey) {
        if let Some(place) = self.set_aside.iter().position(|(_, prepare)| prepare.key == key) {
            self.claims.release(self.set_aside.remove(place).1.age, |_| false);
        }
    }

    pub(super) fn take_second_look(&mut self, state: &State, cx: &mut Host) {
        if self.set_aside.is_empty() {
            return;
        }
        let mut leaving = Locks::default();
        for open in self.open.values().filter(|open| open.decided) {
            accesses(&open.ops).for_each(|access| leaving.lock(access, open.proposal));
        }
        for (from, prepare) in std::mem::take(&mut self.set_aside) {
            let must_wait = is_locked_out(&prepare, &leaving);
            self.handle_or_set_aside(from, prepare, must_wait, state, cx);
        }
    }
}
