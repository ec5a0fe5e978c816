//! Which epochs ended over a day ago. A witness keeps nothing of their tries and calls, so programs may come and go for ever.
//!
//! It must then not take a missing record for a "no". So it answers "forgotten" for every id of such an epoch, also if it never
//! served that epoch, and accepts no try and no call under one. That takes one bound, and the epochs below it that lived longer.

use std::collections::{BTreeMap, VecDeque};

use holdfast_wire::ids::Epoch;
use holdfast_wire::kept::Kept;
use serde::{Deserialize, Serialize};

use super::outcomes::{STEPS_TO_FORGET, Weight};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Expiry {
    /// Every lower epoch has expired, unless it is spared.
    below: Kept<Epoch>,
    /// The epochs that were live at some step of the last day, each with the steps since.
    spared: BTreeMap<Epoch, u32>,
    /// The next epoch to begin, as of each of those steps. Oldest first.
    next_epochs: VecDeque<Epoch>,
}

impl Expiry {
    /// Until it has, a home stores and compares its state as level 2 does.
    pub fn has_begun(&self) -> bool {
        !self.next_epochs.is_empty()
    }

    pub fn weight(&self) -> Weight {
        Weight::of(self.spared.len(), 24, 5)
    }

    /// An epoch that has certainly begun, or 0.
    pub fn late_epoch(&self) -> Epoch {
        self.below.get().saturating_sub(1)
    }

    /// Once true, it stays so.
    #[inline]
    pub fn covers(&self, epoch: Epoch) -> bool {
        epoch < *self.below.get() && !self.spared.contains_key(&epoch)
    }

    /// Every epoch below `next_epoch` that is not `live` has ended. A new leader's view may be older than its predecessor's.
    pub fn step(&mut self, live: &[Epoch], next_epoch: Epoch) {
        self.spared.values_mut().for_each(|steps| *steps += 1);
        for &epoch in live {
            if !self.covers(epoch) {
                self.spared.insert(epoch, 0);
            }
        }
        self.spared.retain(|_, steps| *steps <= STEPS_TO_FORGET);
        if self.next_epochs.len() > STEPS_TO_FORGET as usize
            && let Some(a_day_ago) = self.next_epochs.pop_front()
        {
            self.below.change(|below| *below = a_day_ago.max(*below));
        }
        self.next_epochs.push_back(next_epoch);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_expires_a_day_after_it_was_last_live_and_holds_back_no_other() {
        let (resident, seen_once, never_seen, not_begun) = (1, 2, 3, 4);
        let mut expiry = Expiry::default();
        let expired = |expiry: &Expiry| Vec::from_iter((1..=not_begun).filter(|&it| expiry.covers(it)));
        expiry.step(&[resident, seen_once], never_seen);
        (0..STEPS_TO_FORGET).for_each(|_| expiry.step(&[resident], not_begun));
        assert_eq!(expired(&expiry), [0; 0]);
        expiry.step(&[resident], not_begun);
        assert_eq!(expired(&expiry), [seen_once]);
        expiry.step(&[resident], not_begun);
        assert_eq!(expired(&expiry), [seen_once, never_seen]);
        assert_eq!(expiry.spared.len(), 1);
    }

    #[test]
    fn an_old_view_brings_no_epoch_back() {
        let mut expiry = Expiry::default();
        (0..2 * STEPS_TO_FORGET).for_each(|_| expiry.step(&[], 9));
        for _ in 0..2 * STEPS_TO_FORGET {
            expiry.step(&[1], 2);
            assert!(expiry.covers(1) && expiry.covers(8));
        }
    }
}
