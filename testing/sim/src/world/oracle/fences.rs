//! P4: all that an epoch ever commits is ordered before every stamp that the root grants once it has fenced the epoch.
//!
//! Otherwise a section that began after the fence could have missed a write of the fenced program. This is judged by
//! commit times and stamps alone, so it does not matter whether any section looked.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_wire::ids::TryKey;
use holdfast_wire::message::Grant;
use holdfast_wire::{Epoch, Time, View};

use super::history::Times;

#[derive(Default)]
pub struct Fences {
    /// The epochs that have sent prepares or calls, and that no node's view has shown to be fenced.
    writers: BTreeSet<Epoch>,
    /// For the others, the version of the first view that did.
    fenced_by: BTreeMap<Epoch, u64>,
    /// The batches that hold calls of each epoch. They are its writes too.
    batches: BTreeSet<(Epoch, TryKey)>,
    newest_version: u64,
    /// The lowest stamp that was granted under each version of the view.
    stamps: BTreeMap<u64, Time>,
}

impl Fences {
    pub fn note_writer(&mut self, epoch: Epoch) {
        if !self.fenced_by.contains_key(&epoch) {
            self.writers.insert(epoch);
        }
    }

    pub fn note_call(&mut self, caller: Epoch, batch: TryKey) {
        self.batches.insert((caller, batch));
    }

    pub fn note_grant(&mut self, grant: &Grant) {
        let lowest = self.stamps.entry(grant.view_version).or_insert(Time::MAX);
        *lowest = grant.stamp.time().min(*lowest);
    }

    pub fn look_at(&mut self, view: &View) {
        if view.version > self.newest_version {
            self.newest_version = view.version;
            let fenced = self.writers.iter().filter(|&&epoch| view.is_fenced(epoch));
            self.fenced_by.extend(fenced.map(|&epoch| (epoch, view.version)));
            self.writers.retain(|&epoch| !view.is_fenced(epoch));
        }
    }

    pub fn judge(&self, times: &Times) {
        for (&epoch, &version) in &self.fenced_by {
            let Some(first_stamp) = self.stamps.range(version..).map(|(_, &stamp)| stamp).min() else {
                continue;
            };
            let is_its = |key: TryKey| key.epoch == epoch || self.batches.contains(&(epoch, key));
            if let Some((key, time)) = times.iter().find(|(key, time)| **time > first_stamp && is_its(**key))
            {
                panic!(
                    "late fenced write: {key:?} committed at {time:?}, and the fence of {epoch} came before stamp {first_stamp:?}"
                );
            }
        }
    }
}
