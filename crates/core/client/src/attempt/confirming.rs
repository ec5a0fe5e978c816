//! Asking whether what a try has read still holds.
//!
//! When a new piece's span does not meet the try's, the try moves up to the later of the two: the homes confirm that what
//! it has read still holds then, or it fails before the program sees the new bytes. No home is asked about lines
//! for which the cache's notices vouch. The same round trip moves up the
//! pieces that were prefetched and are still unread, and those that have changed are dropped. If the program then reads one
//! of those, all are fetched again together.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_wire::ids::HomeId;
use holdfast_wire::message::HomeReply;
use holdfast_wire::space::{Extent, Lines};
use holdfast_wire::time::{Now, Span, Time};

use super::reading::GARBLED;
use super::{Mode, Try};
use crate::port::{Caller, Done, Failure, MAX_QUESTIONS, News, Note, Port, Query, Question, Role, Task};

const MAX_LINES_PER_QUESTION: usize = 1 << 15;
/// A look gives the homes the time of an outage, and as much again for each so many pages, which may have a narrow link to cross.
const PAGES_PER_OUTAGE: usize = 1024;

/// As many lines of one home as fit in a question.
type List = (HomeId, Vec<Lines>);

impl<P: Port> Try<P> {
    /// Brings everything that is at hand up to the start of the newest piece, and what is unread up to the last leap too.
    pub(super) async fn move_up(&mut self) -> Result<(), Failure> {
        let target = self.this.reads.newest;
        let unread_target = target.max(self.this.reads.leapt_at);
        self.move_up_by_cache(unread_target);
        let at = unread_target.max(self.latest_seen());
        let mut unread = BTreeMap::<(HomeId, Time), Vec<Lines>>::new();
        for (lines, until) in self.this.reads.unread_until(unread_target.previous()) {
            unread.entry((self.this.slot_map.home_of(lines.page), until)).or_default().push(lines);
        }
        let mut questions = self.confirmations(target, at);
        for ((home, read_at), lines) in unread {
            let confirm = |lines: &[Lines]| Query::Confirm { read_at, at, lines: lines.to_vec() };
            questions.extend(
                lines.chunks(MAX_LINES_PER_QUESTION).map(|lines| Question::optional(home, confirm(lines))),
            );
        }
        if !questions.is_empty() {
            self.want_notices_up_to(target);
        }
        self.confirm(questions).await
    }

    /// Fails unless everything that was read still holds at `time`.
    pub(super) async fn confirm_up_to(&mut self, time: Time) -> Result<(), Failure> {
        self.move_up_by_cache(time);
        self.confirm(self.confirmations(time, time)).await
    }

    /// Asks whether the lines that were read, and are not known to hold at `target`, hold at `at`.
    fn confirmations(&self, target: Time, at: Time) -> Vec<Question> {
        let read_at = self.read_at();
        let lists = self.lists_by_home(self.this.reads.read_until(target.previous()));
        questions_on(lists, |lines| Query::Confirm { read_at, at, lines })
    }

    /// A time within every span that was read. A late one needs the least of the homes' memory.
    pub(super) fn read_at(&self) -> Time {
        let Span { from, until } = self.this.reads.span;
        self.shared.latest().clamp(from, until)
    }

    fn lists_by_home(&self, lines: impl Iterator<Item = Lines>) -> Vec<List> {
        let mut by_home = BTreeMap::<HomeId, Vec<Lines>>::new();
        lines
            .for_each(|lines| by_home.entry(self.this.slot_map.home_of(lines.page)).or_default().push(lines));
        let chunks = by_home
            .iter()
            .flat_map(|(&home, all)| all.chunks(MAX_LINES_PER_QUESTION).map(move |c| (home, c)));
        chunks.map(|(home, lines)| (home, lines.to_vec())).collect()
    }

    async fn confirm(&mut self, questions: Vec<Question>) -> Result<(), Failure> {
        for question in self.ask(questions).await? {
            let Query::Confirm { lines, at, .. } = question.query else {
                unreachable!("only confirmations were asked")
            };
            let until = match question.answer {
                Some(HomeReply::Confirmed { until, .. }) if until.time() >= at => Some(until.time()),
                _ => None,
            };
            if question.optional {
                for lines in lines {
                    // To fetch extras again would be to wait for lines, and recall them, that the program has never named.
                    if until.is_none() && lines.mask & self.this.reads.extras(lines.page) == 0 {
                        self.this.dropped.push(lines);
                    }
                    self.this.reads.confirm_unread(lines, until);
                }
            } else {
                self.this.reads.confirm_read(&lines, until.ok_or(GARBLED)?);
            }
        }
        self.this.reads.widen();
        Ok(())
    }

    /// Waits until something that the try has read changes, and returns whether it did within `timeout`. If so the try
    /// has failed with a conflict, and its retry is a new section. A read-only try watches whole pages.
    ///
    /// It returns false only on the word of the root and of all those homes, for which it waits as any other call would.
    pub async fn wait_for_change(&mut self, timeout: Duration) -> Result<bool, Failure> {
        self.check()?;
        let pinned = self.this.pinned.keys().map(|&page| Extent::whole(page).into());
        let read_at =
            if self.mode() == Mode::ReadOnly { self.this.stamp.unwrap_or_default() } else { self.read_at() };
        let lists = self.lists_by_home(self.this.reads.read().chain(pinned));
        // A second round would never get its turn.
        if !(1..=MAX_QUESTIONS).contains(&lists.len()) || self.this.forgot_reads {
            return Err(self.fail(Failure::Invalid(
                "to wait for a change, a section must have read something, and under 256 MiB at 4,096 homes or fewer",
            )));
        }
        let unchanged = match self.watch(&lists, read_at, self.port.now().saturating_add(timeout)).await {
            // Silence says nothing: the homes may not even have the lists yet.
            Failure::Unavailable(_) | Failure::Overloaded => Box::pin(self.look(&lists, read_at)).await,
            failure => Err(failure),
        };
        match unchanged {
            Ok(()) => Ok(false),
            Err(changed @ Failure::Conflict(_)) => {
                self.this.woken = true;
                self.fail(changed);
                Ok(true)
            }
            Err(failure) => Err(self.fail(failure)),
        }
    }

    /// Fails with a conflict if a commit that has returned by now has changed these lines. While a group is silent, it goes on
    /// watching at the others.
    async fn look(&mut self, lists: &[List], read_at: Time) -> Result<(), Failure> {
        // However short the timeout, there is time for a failover.
        let deadline = self.port.now().saturating_add(self.port.timeout().max(self.shared.timers.give_up));
        let pages: usize = lists.iter().map(|(_, lines)| lines.len()).sum();
        let mut patience = self.shared.timers.outage * (1 + pages / PAGES_PER_OUTAGE) as u32;
        loop {
            self.this.chosen_deadline = Some(deadline.min(self.port.now() + patience));
            let silence = match self.confirm_now(lists, read_at).await {
                Err(silence @ (Failure::Unavailable(_) | Failure::Overloaded)) => silence,
                answer => return answer,
            };
            patience += self.shared.timers.outage;
            loop {
                if !self.has_time_for_another_look(deadline) {
                    let has_slept = self.shared.has_slept_through(&self.port, deadline);
                    return Err(if has_slept { Failure::Conflict(None) } else { silence });
                }
                match self.watch(lists, read_at, self.port.now() + self.shared.timers.retry).await {
                    Failure::Unavailable(_) | Failure::Overloaded => {}
                    failure => return Err(failure),
                }
                if self.port.now() < deadline && lists.iter().all(|&(home, _)| self.shared.is_reachable(home))
                {
                    break;
                }
            }
        }
    }

    async fn confirm_now(&mut self, lists: &[List], read_at: Time) -> Result<(), Failure> {
        let at = self.stamp_for_look().await?;
        self.ask(questions_on(lists.to_vec(), |lines| Query::Confirm { read_at, at, lines })).await.map(drop)
    }

    /// A request that has failed before its time, as with a revoked key, would only do so again.
    fn has_time_for_another_look(&self, deadline: Now) -> bool {
        self.this.chosen_deadline <= Some(self.port.now()) && self.port.now() < deadline
    }

    async fn stamp_for_look(&mut self) -> Result<Time, Failure> {
        // A reader's own stamp must stay as it is.
        let Caller { epoch, timeline, age, .. } = self.this.caller;
        let caller = Caller::new(self.shared.new_try(), epoch, timeline, age, Role::Retry);
        self.end_look();
        self.this.look = Some(caller.number);
        let stamped = self.call(Task::Stamp { caller, fresh: false }).await;
        self.end_look();
        let Done::Stamp(at) = stamped? else { unreachable!("a stamp was asked for") };
        Ok(at)
    }

    pub(super) fn end_look(&mut self) {
        if let Some(number) = self.this.look.take() {
            self.port.tell(Note(News::Ended { number, urgent: false }));
        }
    }

    /// Returns what has ended the wait.
    async fn watch(&mut self, lists: &[List], read_at: Time, end: Now) -> Failure {
        let at = self.latest_seen();
        let mut watches = questions_on(lists.to_vec(), |lines| Query::Watch { read_at, at, lines });
        self.this.chosen_deadline = Some(end);
        loop {
            watches = match self.ask(watches).await {
                Ok(watches) => watches,
                Err(failure) => return failure,
            };
            // A home keeps a watch only for a while, and then has to be asked again.
            for watch in &mut watches {
                watch.answer = None;
                if let Query::Watch { at, .. } = &mut watch.query {
                    *at = self.latest_seen();
                }
            }
        }
    }
}

fn questions_on(lists: Vec<List>, query: impl Fn(Vec<Lines>) -> Query) -> Vec<Question> {
    lists.into_iter().map(|(home, lines)| Question::new(home, query(lines))).collect()
}
