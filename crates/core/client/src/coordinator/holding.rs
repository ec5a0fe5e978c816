//! Requests that would only lengthen a wait at a home are held in the program: by [`busy_lines`](super::busy_lines), or among the
//! [`contenders`](super::contenders). This is their way in and out.

use holdfast_wire::message::scheduling_home;

use super::Coordinator;
use super::busy_lines::Held;
use super::contenders::Contender;
use super::questions::Round;
use crate::port::{Done, Failure, Query, Question, Questions};

impl<T> Coordinator<T> {
    #[inline]
    pub(super) fn ask_or_hold(&mut self, reads: Held<T>) {
        if self.busy_lines.is_empty() {
            return self.send_reads(reads);
        }
        let number = reads.caller.number;
        match self.busy_lines.hold(reads, &self.clock) {
            Some(reads) => self.send_reads(reads),
            None => self.tries.stand_aside(number, &self.clock, &mut self.router),
        }
    }

    fn send_reads(&mut self, Held { ticket, deadline, caller, mut asked }: Held<T>) {
        if asked.needs_stamp {
            self.stamp_or_pin(caller, &mut asked);
        }
        if let Some(first) = self.ask(Round::new(ticket, deadline, Some(caller), asked, &self.clock))
            && !self.busy_lines.is_empty()
        {
            self.busy_lines.note_sent(first, &self.rounds);
        }
    }

    pub(super) fn schedule_or_hold(&mut self, contender: Contender<T>) {
        if self.open(contender.caller).is_none() {
            return self.completions.push(contender.ticket, Err(Failure::Fenced));
        }
        // It may have taken over its forerunner's place in a line.
        self.tries.stand_aside(contender.caller.number, &self.clock, &mut self.router);
        self.contenders.coordinators = self.view().computes.len();
        if let Some(contender) = self.contenders.hold(contender, &self.tries, &self.clock) {
            self.ask_scheduler(contender);
        }
    }

    fn ask_scheduler(&mut self, Contender { ticket, deadline, mut plan, since, .. }: Contender<T>) {
        let held_for = self.clock.since(since);
        plan.waited += held_for;
        plan.patience = plan.patience.saturating_sub(held_for);
        let question = Question::new(scheduling_home(self.view().homes.len()), Query::Schedule(plan));
        let deadline = deadline.min(self.clock.now() + self.clock.timers().stall);
        self.ask(Round::new(ticket, deadline, None, Questions::new(vec![question]), &self.clock));
    }

    /// Sends what has come near the front in this round.
    #[inline]
    pub(super) fn release_held(&mut self) {
        while let Some(reads) = self.busy_lines.next_to_send(&self.clock) {
            match self.tries.get(reads.caller.number) {
                Some(_) => self.ask_or_hold(reads),
                None => self.completions.push(reads.ticket, Err(Failure::Fenced)),
            }
        }
        let scheduler = scheduling_home(self.view().homes.len());
        while let Some(contender) =
            self.contenders.next_to_send(|| !self.shared.is_reachable(scheduler), &self.tries, &self.clock)
        {
            self.ask_scheduler(contender);
        }
    }

    /// A try that runs out of time here fails with a conflict, as it does in a line at a home, and its retry has the same age.
    pub(super) fn sweep_held(&mut self) {
        let is_over = |it: &Held<T>| it.is_due(&self.clock) || self.tries.get(it.caller.number).is_none();
        for reads in self.busy_lines.sweep(is_over, &self.rounds, &self.clock) {
            let is_alive = |question: &Question| question.optional || self.shared.is_reachable(question.home);
            match self.tries.get(reads.caller.number) {
                None => self.completions.push(reads.ticket, Err(Failure::Fenced)),
                Some(_) if reads.asked.questions.iter().all(is_alive) => {
                    self.completions.push(reads.ticket, Ok(Done::Answers(reads.asked)))
                }
                Some(_) => self.send_reads(reads),
            }
        }
        let is_over = |it: &Contender<T>| {
            self.clock.since(it.since) >= it.plan.patience || self.tries.get(it.caller.number).is_none()
        };
        for contender in self.contenders.sweep(is_over, &self.tries, &self.clock) {
            self.completions.push(contender.ticket, Ok(Done::Nothing));
        }
        self.report_overload();
    }

    fn report_overload(&mut self) {
        let overloaded =
            || self.busy_lines.overloaded(&self.clock).or_else(|| self.contenders.overloaded(&self.clock));
        if !self.first_cache.has_reported_overload()
            && let Some((offset, waiting)) = overloaded()
        {
            self.first_cache.report_overload(offset, waiting);
        }
    }
}
