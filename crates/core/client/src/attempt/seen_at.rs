//! Handing what one try has seen to another, as a hint. It belongs to a time, and must not lead a try that reads before that.

use holdfast_wire::identity::TimelineId;
use holdfast_wire::time::Time;

use super::{Mode, Try};
use crate::port::{Failure, Port};

/// No commit after this time had a part in some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeenAt {
    pub(crate) time: Time,
    pub(crate) timeline: TimelineId,
}

impl SeenAt {
    /// Whether all that had committed by `other` had by this too.
    pub fn is_no_earlier_than(self, other: SeenAt) -> bool {
        self.timeline == other.timeline && self.time >= other.time
    }

    /// The later of the two. None if they are of different timelines.
    pub fn latest(self, other: SeenAt) -> Option<SeenAt> {
        (self.timeline == other.timeline).then_some(SeenAt { time: self.time.max(other.time), ..self })
    }
}

impl<P: Port> Try<P> {
    /// Of all that the try has read or glanced at so far.
    pub fn seen_at(&self) -> SeenAt {
        let time = match self.mode() {
            Mode::ReadOnly => self.this.stamp.unwrap_or_default(),
            Mode::Writing => self.this.reads.newest,
        };
        SeenAt { time, timeline: self.this.caller.timeline }
    }

    /// Whether all that the try has read is known to hold then or later. If so, it reads nothing earlier from now on.
    #[inline]
    pub fn stay_after(&mut self, seen: SeenAt) -> bool {
        if self.mode() == Mode::ReadOnly {
            return self.seen_at().is_no_earlier_than(seen);
        }
        let reads = &mut self.this.reads;
        let holds_then = seen.timeline == self.this.caller.timeline && seen.time <= reads.span.until;
        if holds_then {
            reads.span.from = reads.span.from.max(seen.time);
            reads.newest = reads.newest.max(seen.time);
        }
        holds_then
    }

    /// Has the homes confirm that what the try has read holds at its own [`Try::seen_at`]. It fails if that is not so.
    pub async fn confirm_up_to_glances(&mut self) -> Result<(), Failure> {
        self.begin_call()?;
        if self.mode() == Mode::ReadOnly {
            return Ok(());
        }
        self.move_up().await.map_err(|failure| self.fail(failure))
    }
}
