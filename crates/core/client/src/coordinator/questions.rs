//! Questions to homes: reads, confirmations, watches and outcomes.
//!
//! A caller's questions go out side by side and come back as one completion, so its thread wakes once. They change
//! nothing that matters, so they are sent again to each new leader, and after a while to the same one.

use std::time::Duration;

use holdfast_wire::ids::{GroupId, HomeId};
use holdfast_wire::message::{Claim, HomeReply, Read, Refusal, RequestId, When};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use super::Coordinator;
use crate::port::{Caller, Done, Failure, MAX_QUESTIONS, Query, Question, Questions};

const LONGEST_RESEND: Duration = Duration::from_secs(2);
/// A home's word that a read is queued holds until it would have been repeated.
const QUEUED_FOR: Duration = Duration::from_millis(2500);
/// A home sits on a watch for about this long.
const WATCH_HELD_FOR: Duration = Duration::from_millis(1100);

/// By the request id of the first question; the others follow on.
pub type Rounds<T> = FxHashMap<RequestId, Round<T>>;

/// One caller's questions.
pub struct Round<T> {
    ticket: T,
    caller: Option<Caller>,
    asked: Questions,
    unanswered: usize,
    /// When the answers could first be expected.
    due_at: Now,
    /// Set once they have been sent again.
    resend_at: Option<Now>,
    /// When a home last said that one of them waits behind another section.
    queued_at: Option<Now>,
    deadline: Now,
}

impl<T> Coordinator<T> {
    pub(super) fn ask(&mut self, ticket: T, deadline: Now, caller: Option<Caller>, mut asked: Questions) {
        let questions = &mut asked.questions;
        assert!((1..=MAX_QUESTIONS).contains(&questions.len()));
        if questions.iter().any(|question| question.home as usize >= self.view.homes.len()) {
            return self.complete(ticket, Err(Failure::Invalid("this cluster has no such home")));
        }
        let is_watch = matches!(questions[0].query, Query::Watch { .. });
        if let Some(caller) = caller {
            if is_watch {
                self.stand_aside(caller.number);
            }
            self.note_claims(caller, questions);
        }
        let first = self.new_request();
        for (request, question) in (first..).zip(&mut *questions) {
            question.sent_on = self.send(question.home, question.query.to_request(request));
        }
        let due_at = if is_watch { self.now + WATCH_HELD_FOR } else { self.now };
        let (unanswered, resend_at, queued_at) = (questions.len(), None, None);
        self.questions.insert(
            first,
            Round { ticket, caller, asked, unanswered, due_at, resend_at, queued_at, deadline },
        );
    }

    fn note_claims(&mut self, caller: Caller, questions: &[Question]) {
        for question in questions {
            if let Query::Read(Read { when: When::Latest { claim, .. }, .. }) = question.query
                && matches!(claim, Claim::Shared | Claim::Exclusive)
                && let Some(open) = self.tries.get_mut(caller.number)
                && !open.claims.contains(&question.home)
            {
                open.claims.push(question.home);
            }
        }
    }

    pub(super) fn handle_answer(&mut self, home: HomeId, request: RequestId, mut answer: HomeReply) {
        if matches!(answer, HomeReply::Failed(_, Refusal::WrongHome)) {
            self.beat_now();
        }
        let place = request % MAX_QUESTIONS as u64;
        let mut ends_doubt = false;
        if let HomeReply::Outcome(_, outcome, tag) = &mut answer
            && let Some(round) = self.questions.get(&(request - place))
            && let Some(&Question { query: Query::Outcome(id), .. }) =
                round.asked.questions.get(place as usize)
        {
            let told = *outcome;
            *outcome = self.outcome_here(id, told, *tag);
            let is_own = self.may_be_own(id);
            if is_own && *outcome == Outcome::Committed {
                // The tag goes when the doubt ends, and the program may ask again.
                self.note_success(id);
            }
            // If a copy of the program has used the id, later answers must be put right as well. "Forgotten" does not rule
            // that out, and may have overtaken the answer to an earlier question. And an answer about an id that is yet to
            // be drawn says nothing of the try that will have it.
            ends_doubt = is_own && *outcome == told && told != Outcome::Forgotten;
        }
        let Some(round) = self.questions.get_mut(&(request - place)) else { return };
        if round.unanswered == round.asked.questions.len() {
            round.asked.warm();
        }
        let question = round.asked.questions.get_mut(place as usize);
        let Some(question) = question.filter(|question| question.home == home && question.answer.is_none())
        else {
            return;
        };
        let settles_it = matches!(answer, HomeReply::Failed(..)) && !question.optional;
        if let (HomeReply::Data { bytes, .. }, Some(gathered)) = (&mut answer, &mut round.asked.gathered)
            && question.query.is_small_read()
        {
            let start = gathered.len();
            gathered.extend_from_slice(&std::mem::take(bytes));
            question.gathered = Some(start as u32..gathered.len() as u32);
        }
        question.answer = Some(answer);
        round.asked.ends_doubt = ends_doubt;
        round.unanswered -= 1;
        if (settles_it || round.unanswered == 0)
            && let Some(round) = self.questions.remove(&(request - place))
        {
            self.complete(round.ticket, Ok(Done::Answers(round.asked)));
        }
    }

    pub(super) fn handle_queued(&mut self, request: RequestId) {
        if let Some(round) = self.questions.get_mut(&(request - request % MAX_QUESTIONS as u64)) {
            round.queued_at = Some(self.now);
        }
    }

    pub(super) fn sweep_questions(&mut self) {
        let mut rounds = std::mem::take(&mut self.questions);
        let over: Vec<_> = rounds
            .iter_mut()
            .filter_map(|(&first, round)| Some((first, self.chase(first, round)?)))
            .collect();
        for (first, result) in over {
            let round = rounds.remove(&first).expect("it was just seen");
            self.complete(round.ticket, result.map(|()| Done::Answers(round.asked)));
        }
        self.questions = rounds;
    }

    /// Sends again what may be lost. Returns how the round ends, if it does.
    fn chase(&mut self, first: RequestId, round: &mut Round<T>) -> Option<Result<(), Failure>> {
        if round.caller.is_some_and(|caller| !self.is_current(caller)) {
            return Some(Err(Failure::Fenced));
        }
        let (late_by, expired) = (self.since(round.due_at), self.has_passed(round.deadline));
        let needed = || {
            round.asked.questions.iter().filter(|question| question.answer.is_none() && !question.optional)
        };
        if needed().next().is_none() {
            return (expired || late_by > self.timeouts.for_optional()).then_some(Ok(()));
        }
        if expired {
            let culprit = needed().min_by_key(|question| self.is_alive(question.home))?;
            let is_queued = round.queued_at.is_some_and(|at| self.since(at) < QUEUED_FOR);
            if is_queued && round.asked.may_lose && self.is_alive(culprit.home) {
                return Some(Err(Failure::Conflict(None)));
            }
            return Some(Err(Failure::Unavailable(GroupId::Home(culprit.home))));
        }
        let resend = round.resend_at.unwrap_or(round.due_at + self.timeouts.first_resend()) <= self.now;
        if resend {
            // Gaps grow only once a lost copy can no longer decide whether the section freezes.
            let is_recent = late_by < LONGEST_RESEND || self.now < self.grace_until;
            let gap = if is_recent { self.timeouts.first_resend() } else { late_by };
            round.resend_at = Some(self.now + gap.min(LONGEST_RESEND));
        }
        for (request, question) in (first..).zip(&mut round.asked.questions) {
            if question.answer.is_some() || question.optional {
                continue;
            }
            if resend || question.sent_on != Some(self.routes.get(question.home).generation) {
                question.sent_on = self.send(question.home, question.query.to_request(request));
            }
            if late_by > self.timeouts.suspect_after() {
                self.probe(question.home);
            }
            if round
                .caller
                .is_some_and(|caller| !self.is_alive(question.home) && self.note_stall(caller, round.due_at))
                && let Query::Read(Read { when: When::Latest { claim, .. }, .. }) = &mut question.query
            {
                // The home may hear this compute node without being heard, and each copy would claim anew.
                *claim = Claim::IfContended;
            }
        }
        None
    }
}
