//! Questions about the tries of epochs that this leader has not heard of.
//!
//! Closing such an id would leave a record that never ages if the epoch is invented. So the question waits for a view
//! that is newer than itself, which a stamp proves. An epoch that this view still lacks had not begun.

use holdfast_wire::ids::{NodeId, TryId};
use holdfast_wire::message::{Grant, HomeReply, Mandate, Refusal};
use holdfast_wire::time::Time;

use super::Leader;
use crate::home::claims::Waiter;
use crate::home::state::State;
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
}

impl Leader {
    pub fn handle_stamp(&mut self, from: NodeId, ask: u64, mandate: Mandate, grant: Option<Grant>) {
        if let Some((stamp, _)) = &mut self.strangers.stamp {
            stamp.handle_answer(from, ask, mandate, grant);
        }
    }

    pub(super) fn answer_strangers(&mut self, state: &mut State, cx: &mut Host) {
        let Strangers { questions, stamp } = &mut self.strangers;
        if questions.is_empty() {
            return;
        }
        let (ask, count) = stamp.get_or_insert_with(|| (StampAsk::new(Time::ZERO, cx), questions.len()));
        if ask.poll(cx).is_none() {
            return;
        }
        let due: Vec<_> = questions.drain(..*count).collect();
        *stamp = None;
        for (asker, id) in due {
            if id.epoch < cx.view.next_epoch {
                self.handle_ask_outcome(asker, id, state, cx);
            } else {
                self.reply(asker.0, HomeReply::Failed(asker.1, Refusal::Malformed), cx);
            }
        }
    }
}
