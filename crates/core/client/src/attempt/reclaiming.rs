//! Taking back the claims that a try gave up while it was queued.
//!
//! A section that stands in several lines at once gives up each that it is granted, for as long as it is queued in another. So when
//! its last answer comes, the earlier ones are probably stale, and nothing protects them. To find that out line by line would keep
//! the last line idle for several round trips. It drops all the answers instead, and asks again at once. See journal/crowd.md.

use holdfast_wire::message::{HomeReply, Read, When};
use holdfast_wire::time::Time;

use super::Try;
use crate::port::{Port, Query, Question, Questions};

/// To fetch more than this again would cost more than the round trips that it saves.
const MAX_REPEATED_BYTES: usize = 64 << 10;

impl<P: Port> Try<P> {
    /// `asked` has all its answers, and was queued.
    pub(super) fn should_claim_again(&self, asked: &Questions) -> bool {
        let claimed_bytes = asked.questions.iter().map(|question| match &question.query {
            Query::Read(read) if read.when.claims() => {
                Some(read.extents.iter().map(|extent| usize::from(extent.len)).sum::<usize>())
            }
            _ => None,
        });
        asked.may_lose
            && asked.questions.len() > 1
            && self.history.is_overtaken()
            && claimed_bytes.sum::<Option<usize>>().is_some_and(|bytes| bytes <= MAX_REPEATED_BYTES)
    }
}

/// The same reads without their answers, for a time that is no earlier than any of those, so that the new spans meet.
pub(super) fn repeat(asked: Questions) -> Questions {
    let Questions { questions, mut gathered, expected_bytes, .. } = asked;
    let newest = questions.iter().fold(Time::ZERO, |newest, question| match &question.answer {
        Some(HomeReply::Data { span, .. }) => newest.max(span.from),
        _ => newest,
    });
    let unanswered = questions.into_iter().map(|Question { home, mut query, .. }| {
        if let Query::Read(Read { when: When::Latest { at_least, .. }, .. }) = &mut query {
            *at_least = newest.max(*at_least);
        }
        Question::new(home, query)
    });
    gathered.iter_mut().for_each(Vec::clear);
    Questions { gathered, expected_bytes, ..Questions::new(unanswered.collect()) }
}
