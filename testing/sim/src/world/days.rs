//! Since when a witness may forget a program's outcomes: a day after its fence, by the true time.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::{Epoch, View};

use crate::Micros;

/// The epochs' fences, each as of the first view that showed it on any node.
#[derive(Default)]
pub struct Days {
    day: Micros,
    newest_version: u64,
    live: BTreeSet<Epoch>,
    fenced_at: BTreeMap<Epoch, Micros>,
}

impl Days {
    pub(super) fn new(day: Micros) -> Days {
        Days { day, ..Days::default() }
    }

    pub(super) fn look_at(&mut self, view: &View, now: Micros) {
        if view.version > self.newest_version {
            self.newest_version = view.version;
            let fenced = self.live.iter().filter(|&&epoch| view.is_fenced(epoch));
            self.fenced_at.extend(fenced.map(|&epoch| (epoch, now)));
            self.live = view.computes.keys().copied().collect();
        }
    }

    /// Whether a try or a call may be forgotten `at` that time. Its program had that `epoch` when it `began`, if it had any yet.
    pub fn has_expired(&self, epoch: Option<Epoch>, began: Micros, at: Micros) -> bool {
        let fenced_at = epoch.map_or(Some(began), |epoch| self.fenced_at.get(&epoch).copied());
        fenced_at.is_some_and(|fenced_at| at >= fenced_at.max(began) + self.day)
    }
}
