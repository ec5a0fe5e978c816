//! Keeping a try's watches from one wait to the next.
//!
//! A home keeps a watch for a second, however soon the program stops waiting. A thread that waits 10 ms at a time would leave a
//! hundred copies of its list there, and on a narrow link it would queue them faster than they leave. So a round of watches
//! outlives its deadline, and the try's next wait goes on with it. Once the try has ended or read more, it is withdrawn.
//!
//! A home that has answered watches no longer. It is asked again without regard to the others, which may be lost.

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::{HomeReply, HomeRequest, LEAST_PIECE_BYTES, MAX_WATCH, RequestId};
use holdfast_wire::space::Lines;
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use super::{Round, Rounds, send};
use crate::coordinator::clock::Clock;
use crate::coordinator::completions::Completions;
use crate::coordinator::open_tries::OpenTries;
use crate::coordinator::router::Router;
use crate::port::{MAX_QUESTIONS, Query, Question, TryNo};

/// The rounds of watches that nobody waits for at present. At most one for each open try.
#[derive(Default)]
pub struct Kept {
    /// By the request id of the first question. Unlike an awaited round, one of these may have all its answers.
    rounds: FxHashMap<RequestId, Round<()>>,
    first_by_try: FxHashMap<TryNo, RequestId>,
}

impl Kept {
    pub fn keep_if_watch(
        &mut self,
        first: RequestId,
        round: Round<()>,
        tries: &OpenTries,
        clock: &Clock,
        router: &mut Router,
    ) {
        let (Some(caller), Query::Watch { .. }) = (round.caller, &round.asked.questions[0].query) else {
            return;
        };
        // The future of a wait can be dropped, so its try may have ended by now, or have waited again.
        self.end(caller.number, clock, router);
        if tries.get(caller.number).is_none() {
            return withdraw(first, &round, clock, router);
        }
        self.first_by_try.insert(caller.number, first);
        self.rounds.insert(first, round);
    }

    pub fn handle_answer(&mut self, home: HomeId, request: RequestId, answer: HomeReply) {
        let place = request % MAX_QUESTIONS as RequestId;
        let Some(round) = self.rounds.get_mut(&(request - place)) else { return };
        let question = round.asked.questions.get_mut(place as usize);
        if let Some(question) = question.filter(|it| it.home == home && it.answer.is_none()) {
            question.answer = Some(answer);
            round.unanswered -= 1;
        }
    }

    /// The try's round, if that can stand in for these questions. Otherwise it is withdrawn.
    pub fn take_for(
        &mut self,
        number: TryNo,
        wanted: &[Question],
        clock: &Clock,
        router: &mut Router,
    ) -> Option<(RequestId, Round<()>)> {
        let (first, round) = self.take(number)?;
        if round.asked.questions.iter().map(watched).eq(wanted.iter().map(watched)) {
            return Some((first, round));
        }
        withdraw(first, &round, clock, router);
        None
    }

    fn end(&mut self, number: TryNo, clock: &Clock, router: &mut Router) {
        if let Some((first, round)) = self.take(number) {
            withdraw(first, &round, clock, router);
        }
    }

    fn take(&mut self, number: TryNo) -> Option<(RequestId, Round<()>)> {
        self.rounds.remove_entry(&self.first_by_try.remove(&number)?)
    }
}

impl<T> Rounds<T> {
    pub fn end_try(&mut self, number: TryNo, clock: &Clock, router: &mut Router) {
        self.kept.end(number, clock, router);
    }

    /// Has the caller of `new` wait for the kept round instead.
    pub(super) fn resume(
        &mut self,
        (first, kept): (RequestId, Round<()>),
        new: Round<T>,
        tries: &mut OpenTries,
        clock: &Clock,
        router: &mut Router,
        completions: &mut Completions<T>,
    ) {
        let (mut round, ()) = kept.with_ticket(new.ticket);
        if round.unanswered == 0 || round.has_failed() {
            return round.complete(tries, clock, completions);
        }
        // A short wait is over by the next sweep, which then repeats nothing.
        round.deadline = Now::MAX;
        round.chase(first, new.caller.map(|it| it.epoch), self.last_bulk, tries, clock, router);
        round.deadline = new.deadline;
        self.rounds.insert(first, round);
    }
}

impl<T> Round<T> {
    /// Returns the old ticket too.
    pub(super) fn with_ticket<U>(self, new: U) -> (Round<U>, T) {
        let round = Round {
            ticket: new,
            caller: self.caller,
            asked: self.asked,
            unanswered: self.unanswered,
            due_at: self.due_at,
            each_due_at: self.each_due_at,
            resend_at: self.resend_at,
            queued_at: self.queued_at,
            queued: self.queued,
            deadline: self.deadline,
        };
        (round, self.ticket)
    }

    /// In a round of watches, asks again each home that has said that nothing changed.
    pub(super) fn renew_watches(&mut self, first: RequestId, clock: &Clock, router: &mut Router) {
        let questions = &mut self.asked.questions;
        if self.unanswered == questions.len() || watched(&questions[0]).is_none() {
            return;
        }
        self.each_due_at.resize(questions.len(), self.due_at);
        for ((request, question), due_at) in (first..).zip(questions).zip(&mut self.each_due_at) {
            if let (Query::Watch { at, .. }, Some(HomeReply::Confirmed { .. })) =
                (&mut question.query, &question.answer)
            {
                *at = router.latest_seen();
                *due_at = clock.now() + MAX_WATCH + clock.timers().retry;
                question.answer = None;
                self.unanswered += 1;
                send(question, request, clock, router);
            }
        }
        let earliest = *self.each_due_at.iter().min().expect("a round has a question");
        if earliest > self.due_at {
            self.due_at = earliest;
            self.resend_at = None;
        }
    }

    fn has_failed(&self) -> bool {
        self.asked.questions.iter().any(|it| matches!(it.answer, Some(HomeReply::Failed(..))))
    }
}

/// Its times do not count: the lines held what the try read at each.
fn watched(question: &Question) -> Option<(HomeId, &[Lines])> {
    let Query::Watch { lines, .. } = &question.query else { return None };
    Some((question.home, lines))
}

/// Replaces each list with an empty one. Lists that are short even together cost the homes less than those messages would.
fn withdraw(first: RequestId, round: &Round<()>, clock: &Clock, router: &mut Router) {
    let lists = round.asked.questions.iter().filter_map(watched);
    if lists.map(|(_, lines)| size_of_val(lines)).sum::<usize>() < LEAST_PIECE_BYTES {
        return;
    }
    for (request, question) in (first..).zip(&round.asked.questions) {
        if let (&Query::Watch { read_at, at, .. }, None) = (&question.query, &question.answer) {
            router.outbox.backlog.withdraw(request);
            router.send(question.home, HomeRequest::Watch { request, read_at, at, lines: Vec::new() }, clock);
        }
    }
}
