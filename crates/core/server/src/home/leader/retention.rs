//! How long a leader keeps the past: old versions for snapshots, and the records of epochs and of emptied pages.
//!
//! Versions go by the oldest open read-only try, of which the root tells every home. The records go by the wall clock, in steps that
//! are logged, so that all replicas forget the same things. The [`Calendar`] carries the way to the next step from leader to leader.
//!
//! Once an emptied page is forgotten, no page without a record can be shown to have stayed empty since before that. A try that read one
//! so long ago loses, and would lose again each time. So when such a try turns up, nothing is forgotten for twice as long as it took.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_wire::ids::{Epoch, Term};
use holdfast_wire::message::Readers;
use holdfast_wire::time::{Now, Time};
use holdfast_wire::timers::CHORE_INTERVAL;

use super::unapplied::Unapplied;
use crate::config::LEAST_PAGE_BYTES;
use crate::home::calendar::{Calendar, Progress};
use crate::home::command::Command;
use crate::home::state::{MARK_BYTES, State};
use crate::host::Host;

/// So few leaders cannot have lost much time between them.
const FEW_TERMS: Term = 16;
/// The marks of emptied pages may take this fraction of a node's memory for data, however full it is.
const TOLERATED_MARKS_ONE_IN: u64 = 32;
/// Or this fraction of what is free.
const MARKS_OF_FREE_ONE_IN: u64 = 8;

pub(super) struct Retention {
    /// The home's, with what this leader has yet to apply. Its time served is as of `logged_at`.
    calendar: Calendar,
    /// The home has had many leaders, so this one may not last either.
    may_be_brief: bool,
    led_from: Now,
    logged_at: Now,
    /// A slow try has put the sweeps off since then.
    has_news: bool,
    /// The horizon when an early sweep was last considered, and when that was.
    recent: (Time, Now),
}

impl Retention {
    pub fn new(term: Term, stamp: Time, state: &mut State, cx: &Host) -> Retention {
        // A root that was forced on may have issued stamps below commits that had returned, and only the leader of that time knew.
        if cx.shared.is_salvage {
            state.pages.drop_versions();
        }
        state.pages.keep_versions(stamp, cx.shared.version_budgets.leader_bytes);
        Retention {
            calendar: state.books.calendar.clone(),
            may_be_brief: term > FEW_TERMS,
            led_from: cx.clock.now,
            logged_at: cx.clock.now,
            has_news: false,
            recent: (Time::ZERO, cx.clock.now),
        }
    }

    /// A try wants to know whether what it read at `read_at` still holds.
    #[inline]
    pub fn note_validation(&mut self, read_at: Time, state: &State) {
        if read_at < state.pages.absent_since() {
            let Calendar { steps, steps_without_sweep, .. } = &mut self.calendar;
            let steps_taken = steps.len() - steps.partition_point(|&step| step < read_at);
            let needed = 2 * (steps_taken + 1);
            self.has_news |= needed > *steps_without_sweep;
            *steps_without_sweep = needed.max(*steps_without_sweep);
        }
    }

    /// Logs the next step of ageing or the progress towards it, if either is due. Returns whether it was a step.
    ///
    /// An epoch's day does not run while one of its tries or calls is `undecided`.
    pub fn age(
        &mut self,
        undecided: impl Iterator<Item = Epoch>,
        time: Time,
        log: &mut Unapplied,
        cx: &Host,
    ) -> bool {
        let unlogged = cx.clock.now - self.logged_at;
        let served = self.calendar.served + unlogged;
        let steps_without_sweep = self.calendar.steps_without_sweep;
        if served < cx.shared.config.age_step {
            if self.has_news || unlogged >= self.most_unlogged(cx) {
                log.push(self.note(Progress { served, step: None, steps_without_sweep }, cx));
            }
            return false;
        }
        let live: BTreeSet<Epoch> = cx.view.computes.keys().copied().chain(undecided).collect();
        let sweep_below =
            self.calendar.steps.back().copied().filter(|_| steps_without_sweep == 0).unwrap_or_default();
        let (live, next_epoch) = (Vec::from_iter(live), cx.view.next_epoch);
        let age = Command::Age { live: live.clone(), next_epoch, sweep_below };
        let steps_without_sweep = steps_without_sweep.saturating_sub(1);
        let progress = Progress { served: Duration::ZERO, step: Some(time), steps_without_sweep };
        log.push_together(age, self.note(progress, cx));
        log.push(Command::Expire { live, next_epoch });
        true
    }

    /// Forgets emptied pages ahead of the next step, if their marks take the room of new ones. No reader loses by that.
    pub fn sweep_early(
        &mut self,
        readers: &Readers,
        free_pages: Option<u64>,
        state: &State,
        cx: &Host,
    ) -> Option<Command> {
        let (horizon, seen_at) = self.recent;
        if cx.clock.now < seen_at + CHORE_INTERVAL {
            return None;
        }
        self.recent = (readers.horizon, cx.clock.now);
        let sweep_below = readers.oldest().min(horizon);
        // As if the node's other homes had as many.
        let marks_bytes = (state.pages.footprint().emptied * cx.budget.replica_count) as u64 * MARK_BYTES;
        let tolerated_bytes = (free_pages? * LEAST_PAGE_BYTES / MARKS_OF_FREE_ONE_IN)
            .max(cx.settings.data_memory_bytes / TOLERATED_MARKS_ONE_IN);
        let is_due = marks_bytes > tolerated_bytes
            && self.calendar.steps_without_sweep == 0
            && sweep_below > state.pages.absent_since();
        // No epoch is below the first, so none grows older.
        is_due.then_some(Command::Age { live: Vec::new(), next_epoch: 0, sweep_below })
    }

    /// A failover loses no more than this, and a leader that has lasted logs nothing but the steps.
    fn most_unlogged(&self, cx: &Host) -> Duration {
        let logged = self.logged_at - self.led_from;
        let usual = CHORE_INTERVAL * 10;
        if self.may_be_brief && logged < usual {
            logged.max(cx.timers.failover).min(usual - logged)
        } else {
            usual.max(logged / 8)
        }
    }

    fn note(&mut self, progress: Progress, cx: &Host) -> Command {
        self.calendar.note(progress);
        self.logged_at = cx.clock.now;
        self.has_news = false;
        Command::Progress(progress)
    }
}
