//! How a section that needs several busy lines gets them all at once.
//!
//! A try that loses halfway does not show which lines the section needs. So the section first *rehearses*: one try reads a snapshot,
//! which waits in no line and lets it run to its end. Each later try then waits for the scheduler's word before it claims those lines.

use holdfast_wire::message::{HomeReply, LineUses, MAX_PLANNED_PAGES, Plan, When, scheduling_home};
use holdfast_wire::space::{Extent, Lines, PageNo};
use holdfast_wire::time::Now;

use super::{State, Try};
use crate::buffers::write_buffer::WriteBuffer;
use crate::port::{Done, Failure, News, Note, Port, Task};

/// What a section's present try does about the scheduler.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Unneeded,
    Rehearsing,
    Waiting,
    Started,
    /// The scheduler did not answer, or the section is too large for it.
    Abandoned,
}

#[derive(Default)]
pub struct Schedule {
    stage: Stage,
    pages: Vec<(PageNo, LineUses)>,
}

impl Schedule {
    #[inline]
    pub fn is_rehearsing(&self) -> bool {
        self.stage == Stage::Rehearsing
    }

    #[inline]
    pub fn is_waiting(&self) -> bool {
        self.stage == Stage::Waiting
    }

    fn learn(&mut self, reads: &[Lines], writes: &WriteBuffer) {
        let read = reads.iter().map(|&Lines { page, mask }| (page, LineUses { guarded: mask, changed: 0 }));
        let written = writes.pages().map(|(number, page)| {
            (number, LineUses { guarded: page.put_lines(), changed: page.put_lines() | page.added_lines() })
        });
        for (page, uses) in read.chain(written).take(2 * MAX_PLANNED_PAGES + 1) {
            match self.pages.iter_mut().find(|known| known.0 == page) {
                Some((_, known)) => known.include(uses),
                None => self.pages.push((page, uses)),
            }
        }
        let fits = (1..=MAX_PLANNED_PAGES).contains(&self.pages.len());
        self.stage = if fits { Stage::Waiting } else { Stage::Abandoned };
    }
}

impl<P: Port> Try<P> {
    /// Whether the scheduler has let the try start, and so may be keeping many others waiting for it.
    pub fn is_scheduled(&self) -> bool {
        self.history.schedule.stage == Stage::Started
    }

    /// Call when the history has learnt from the try that failed.
    pub(super) fn plan_next_try(&mut self) {
        // A call's waits at the homes are what brings it to an executor. A very short timeout would pass between two of the scheduler's ticks.
        let is_needed = self.history.needs_scheduler()
            && !self.age().is_of_call()
            && self.port.timeout() >= self.shared.timers.failover;
        let schedule = &mut self.history.schedule;
        match schedule.stage {
            Stage::Unneeded if is_needed && !self.this.ran_through => schedule.stage = Stage::Rehearsing,
            Stage::Unneeded if !is_needed => {}
            Stage::Waiting | Stage::Abandoned => {}
            Stage::Unneeded | Stage::Rehearsing | Stage::Started => {
                if self.this.ran_through {
                    schedule.pages.clear();
                }
                let reads = self.this.reads.read().filter(|&lines| self.history.is_worth_planning(lines));
                let reads = Vec::from_iter(reads.take(MAX_PLANNED_PAGES + 1));
                self.history.schedule.learn(&reads, &self.this.writes);
                self.history.claim_all_at_once(&self.this.reads, self.this.ran_through);
            }
        }
    }

    /// If so, the try that failed has nothing to teach the next.
    pub(super) fn has_only_waited_to_start(&self) -> bool {
        self.history.schedule.is_waiting()
            && self.this.round_trips == 0
            && self.this.state == State::Failed(Failure::Conflict(None))
    }

    /// Fetches the lines as of the try's stamp, unless they have to hold at a later time. Their spans are true, so the try may even commit.
    #[cold]
    pub(super) async fn fetch_for_rehearsal(&mut self, extents: &[Extent]) -> Result<bool, Failure> {
        // It will probably lose, and fewer tries in flight would not change that.
        self.this.was_queued = true;
        let stamp = self.stamp(false).await?;
        if self.least_cached_time() > stamp {
            return Ok(false);
        }
        let questions = self.reads_of(extents, |_| When::Snapshot(stamp), Vec::new());
        self.fetch_and_keep(questions, extents).await.map(|()| true)
    }

    /// Waits for half the timeout at most, so that the reads have time left. The section's next try then has the same place.
    #[cold]
    pub(super) async fn await_start(&mut self) -> Result<(), Failure> {
        let end = self.deadline().saturating_sub(self.port.timeout() / 2);
        while self.history.schedule.is_waiting() {
            if self.port.now() >= end {
                return Err(Failure::Conflict(None));
            }
            self.history.schedule.stage = self.ask_scheduler(end).await;
        }
        if self.is_scheduled() {
            self.this.was_queued = true;
            self.port.tell(Note(News::Started(self.this.caller)));
        }
        Ok(())
    }

    async fn ask_scheduler(&mut self, end: Now) -> Stage {
        let (home, now) = (scheduling_home(self.shared.home_count()), self.port.now());
        // A try that is bound to be slow would keep the others from starting.
        let is_fit = self.history.lost_home.is_none() && !self.shared.limps();
        if !is_fit || !self.shared.is_reachable(home) {
            return Stage::Abandoned;
        }
        let plan = Plan {
            age: self.age(),
            waited: now.saturating_sub(self.began),
            patience: end.saturating_sub(now),
            pages: self.history.schedule.pages.clone(),
        };
        let deadline = end.saturating_add(self.port.timeout() / 4);
        self.this.stats.round_trips += 1;
        self.this.known = true;
        let mut asked = match self.wait_for(deadline, Task::Schedule(self.this.caller, Box::new(plan))).await
        {
            Ok(Done::Answers(asked)) => asked,
            Ok(_) => return Stage::Waiting,
            Err(_) => return Stage::Abandoned,
        };
        match asked.questions.pop().and_then(|question| question.answer) {
            Some(HomeReply::Scheduled { may_start: true, .. }) => Stage::Started,
            Some(HomeReply::Scheduled { may_start: false, .. }) => Stage::Waiting,
            _ => Stage::Abandoned,
        }
    }
}
