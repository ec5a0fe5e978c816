//! Questions about the tries of epochs that this leader has not heard of.
//!
//! Closing such an id would leave a record that never ages if the epoch is invented. So the question waits for a view
//! that is newer than itself, which a stamp proves. An epoch that this view still lacks had not begun.

use holdfast_wire::ids::{NodeId, TryId};
use holdfast_wire::message::{Grant, Mandate};
use holdfast_wire::time::Time;

use crate::home::claims::Waiter;
use crate::host::Host;
use crate::stamps::StampAsk;

/// Any more are dropped, and asked again.
const MAX_QUESTIONS: usize = 1024;

#[derive(Default)]
pub(super) struct Strangers {
    questions: Vec<(Waiter, TryId)>,
    /// It was asked for after the first so many questions.
    stamp: Option<(StampAsk, usize)>,
}

impl Strangers {
    pub fn push(&mut self, asker: Waiter, id: TryId) {
        if self.questions.len() < MAX_QUESTIONS {
            self.questions.push((asker, id));
        }
    }

    pub fn handle_stamp(&mut self, from: NodeId, ask: u64, mandate: Mandate, grant: Option<Grant>) {
        if let Some((stamp, _)) = &mut self.stamp {
            stamp.handle_answer(from, ask, mandate, grant);
        }
    }

    /// The questions that the view is now known to be newer than.
    pub fn take_due(&mut self, cx: &mut Host) -> Vec<(Waiter, TryId)> {
        let Strangers { questions, stamp } = self;
        if questions.is_empty() {
            return Vec::new();
        }
        let (ask, count) = stamp.get_or_insert_with(|| (StampAsk::new(Time::ZERO, cx), questions.len()));
        if ask.poll(cx).is_none() {
            return Vec::new();
        }
        let due: Vec<_> = questions.drain(..*count).collect();
        *stamp = None;
        due
    }
}
