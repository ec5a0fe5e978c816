//! How long a leader keeps the past: old versions for snapshots, and the records of epochs and of emptied pages.
//!
//! Versions go by the oldest open read-only try, of which the root tells every home. The records go by the wall clock, in steps that
//! are logged, so that all replicas forget the same things.
//!
//! Once an emptied page is forgotten, no page without a record can be shown to have stayed empty since before that. A try that read one
//! so long ago loses, and would lose again each time. So when such a try turns up, nothing is forgotten for twice as long as it took.

use std::collections::{BTreeSet, VecDeque};

use holdfast_wire::ids::Epoch;
use holdfast_wire::message::Readers;
use holdfast_wire::time::{Now, Time};

use crate::home::state::{Command, State};
use crate::home::versions::Versions;
use crate::host::Host;

/// A week of steps. A try that is slower still counts as that slow.
const MAX_STEPS_REMEMBERED: usize = 1024;

pub(super) struct Retention {
    pub versions: Versions,
    /// When the last [`Command::Age`] was logged.
    aged_at: Now,
    /// The logical times of this leader's last steps, ascending.
    steps: VecDeque<Time>,
    /// So many of the next steps forget no page.
    steps_without_sweep: usize,
}

impl Retention {
    pub fn new(stamp: Time, state: &mut State, cx: &Host) -> Retention {
        // A root that was forced on may have issued stamps below commits that had returned, and only the leader of that time knew.
        let kept = state.versions.take().filter(|_| !cx.shared.is_salvage);
        let begin = || Versions::new(stamp, cx.shared.version_budgets.leader_bytes, &state.pages);
        Retention {
            versions: kept.unwrap_or_else(begin),
            aged_at: cx.clock.now,
            steps: VecDeque::new(),
            steps_without_sweep: 0,
        }
    }

    pub fn set_readers(&mut self, readers: &Readers, cx: &Host) {
        self.versions.set_readers(readers, cx.shared.version_budgets.leader_bytes);
    }

    /// Since when some read-only try that this leader can serve may have been open.
    pub fn read_since(&self, cx: &Host) -> Option<Now> {
        cx.shared.stamp_ages.passed_at(self.versions.oldest_reader().unwrap_or(self.versions.horizon()))
    }

    /// A try wants to know whether what it read at `read_at` still holds.
    #[inline]
    pub fn note_validation(&mut self, read_at: Time, state: &State) {
        if read_at < state.pages.absent_since() {
            let steps_taken = self.steps.len() - self.steps.partition_point(|&step| step < read_at);
            self.steps_without_sweep = self.steps_without_sweep.max(2 * (steps_taken + 1));
        }
    }

    /// The next step of ageing, if it is due. An epoch's day does not run while one of its tries is `undecided`.
    pub fn age(&mut self, undecided: impl Iterator<Item = Epoch>, time: Time, cx: &Host) -> Option<Command> {
        if cx.clock.now < self.aged_at + cx.shared.config.age_step {
            return None;
        }
        let live: BTreeSet<Epoch> = cx.view.computes.keys().copied().chain(undecided).collect();
        let sweep_below =
            self.steps.back().copied().filter(|_| self.steps_without_sweep == 0).unwrap_or_default();
        self.steps_without_sweep = self.steps_without_sweep.saturating_sub(1);
        self.aged_at = cx.clock.now;
        if self.steps.len() == MAX_STEPS_REMEMBERED {
            self.steps.pop_front();
        }
        self.steps.push_back(time);
        Some(Command::Age { live: Vec::from_iter(live), next_epoch: cx.view.next_epoch, sweep_below })
    }
}
