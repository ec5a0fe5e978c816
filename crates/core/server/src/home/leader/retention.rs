//! How long a leader keeps the past: old versions for snapshots, and the records of epochs and of emptied pages.
//!
//! Versions go by the oldest open read-only try, of which the root tells every home. The records go by the wall clock, in steps that
//! are logged, so that all replicas forget the same things.

use std::collections::BTreeSet;

use holdfast_wire::ids::Epoch;
use holdfast_wire::message::Readers;
use holdfast_wire::time::{Now, Time};

use crate::home::state::{Command, State};
use crate::home::versions::Versions;
use crate::host::Host;

pub(super) struct Retention {
    pub versions: Versions,
    /// The stamp of the oldest open read-only try, and since when it has been the oldest.
    oldest_reader: Option<(Time, Now)>,
    /// When the last [`Command::Age`] was logged, by both clocks.
    aged_at: (Now, Time),
}

impl Retention {
    pub fn new(stamp: Time, cx: &Host) -> Retention {
        Retention {
            versions: Versions::new(stamp, cx.shared.version_budget_bytes),
            oldest_reader: None,
            aged_at: (cx.clock.now, Time::ZERO),
        }
    }

    pub fn set_readers(&mut self, readers: &Readers, state: &State, cx: &Host) {
        self.versions.set_readers(readers, cx.shared.version_budget_bytes, &state.pages);
        self.oldest_reader = self.versions.oldest_reader().map(|stamp| {
            self.oldest_reader.filter(|known| known.0 == stamp).unwrap_or((stamp, cx.clock.now))
        });
    }

    /// Since when some read-only try has been open, at least.
    pub fn read_since(&self) -> Option<Now> {
        self.oldest_reader.map(|(_, since)| since)
    }

    /// The next step of ageing, if it is due. An epoch's day does not run while one of its tries is `undecided`.
    pub fn age(&mut self, undecided: impl Iterator<Item = Epoch>, time: Time, cx: &Host) -> Option<Command> {
        if cx.clock.now < self.aged_at.0 + cx.shared.config.age_step {
            return None;
        }
        let live: BTreeSet<Epoch> = cx.view.computes.keys().copied().chain(undecided).collect();
        let sweep_below = self.aged_at.1;
        self.aged_at = (cx.clock.now, time);
        Some(Command::Age { live: Vec::from_iter(live), next_epoch: cx.view.next_epoch, sweep_below })
    }
}
