//! At most one vote on each prepare.
//!
//! The network may deliver a prepare twice. If the first got a no and the second a yes, the coordinator could abort a try that its
//! participants then commit. So a prepare names the term of the leader that may vote on it, and has an order within its epoch.
//! A leader votes only on orders above the last that it has seen.
//!
//! A prepare on which the home [votes last](holdfast_wire::message::BatchPart::votes_last) is sent late, so those rise apart from the others.
//! So do those that [trail](Prepare::trails).

use holdfast_wire::ids::{Epoch, TryKey};
use holdfast_wire::message::Prepare;
use rustc_hash::FxHashMap;

use crate::host::Host;

/// No prepare of each kind up to this order may be accepted any more. None ever goes down.
#[derive(Default)]
struct Last {
    plain: u64,
    trailing: u64,
    last_vote: u64,
}

#[derive(Default)]
pub(super) struct Orders {
    last: FxHashMap<Epoch, Last>,
    /// A fenced epoch below this may have been dropped from `last`, so all its prepares count as seen.
    pruned_below: Epoch,
}

impl Orders {
    /// Whether this is the first sight of the prepare. It is the last, too.
    pub fn take_order(&mut self, prepare: &Prepare, cx: &Host) -> bool {
        let TryKey { epoch, order, .. } = prepare.key;
        if epoch < self.pruned_below && cx.view.is_fenced(epoch) {
            return false;
        }
        let last = self.last.entry(epoch).or_default();
        let last = match &prepare.batch {
            Some(batch) if batch.votes_last => &mut last.last_vote,
            _ if prepare.trails => &mut last.trailing,
            _ => &mut last.plain,
        };
        let is_new = order > *last;
        *last = order.max(*last);
        is_new
    }

    /// The epoch's last order, if that is later than the key's.
    pub fn later_than(&self, key: TryKey) -> Option<u64> {
        self.last
            .get(&key.epoch)
            .map(|last| last.plain.max(last.trailing).max(last.last_vote))
            .filter(|&last| last > key.order)
    }

    /// The prepare will get no vote, should it still come.
    pub fn rule_out(&mut self, key: TryKey) {
        let last = self.last.entry(key.epoch).or_default();
        last.plain = key.order.max(last.plain);
        last.trailing = key.order.max(last.trailing);
        last.last_vote = key.order.max(last.last_vote);
    }

    pub fn prune(&mut self, cx: &Host) {
        self.last.retain(|&epoch, _| !cx.view.is_fenced(epoch));
        self.pruned_below = cx.view.next_epoch;
    }

    #[cfg(test)]
    pub fn epoch_count(&self) -> usize {
        self.last.len()
    }
}
