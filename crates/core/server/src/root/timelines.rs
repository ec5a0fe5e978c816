//! The root's part in telling [timelines](TimelineId) apart.

use holdfast_planted::{Bug, planted};
use holdfast_wire::identity::TimelineId;
use holdfast_wire::ids::Epoch;
use holdfast_wire::time::Now;
use holdfast_wire::view::{Change, View};

use crate::host::Host;

/// Well within the changes that are kept for other copies of the view.
const MOST_SKIPPED_AT_ONCE: usize = 1024;

/// What a new leader logs before anything else. A log that has registered its process has been in use since that started, so the
/// nodes have not gone back. It goes by the log and not by the election, whose winner may die before it has logged anything.
pub(super) fn first_change(view: &View, cx: &mut Host) -> Option<Change> {
    let is_continued = view.processes.get(&cx.me()).is_some_and(|it| it.process == cx.identity.process);
    let is_due = view.history.is_founded()
        && !is_continued
        && cx.shared.config.draws_timelines
        && !planted(Bug::TimelineNeverChanges);
    is_due.then(|| Change::Timeline(TimelineId::drawn_from(cx.random())))
}

/// Ends the epochs that programs have had in another timeline.
#[derive(Debug, Default)]
pub(super) struct Skipper {
    next_at: Now,
}

impl Skipper {
    /// The changes to log now. The program asks until they are enough.
    pub fn skip(&mut self, through: Epoch, view: &View, cx: &Host) -> Vec<Change> {
        let now = cx.clock.now;
        if now < self.next_at || through < view.next_epoch || view.timeline == TimelineId::NONE {
            return Vec::new();
        }
        // Each batch makes the stamps leap, and any key may ask for one.
        self.next_at = now + cx.timers.outage;
        (view.next_epoch..=through).take(MOST_SKIPPED_AT_ONCE).map(Change::Skipped).collect()
    }
}
