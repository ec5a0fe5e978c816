//! A batch's way from its sealing to its end.
//!
//! A batch that loses a line, a home or a call is undone, with the open ones that have run on it. If it has been sent, it is too late for
//! that, and it is *in doubt*: whether its writes make one state with newer lines depends on whether it commits. So they are hidden until
//! it is decided, and only the calls that want them wait.

use holdfast_planted::{Bug, planted};
use holdfast_wire::space::Lines;
use holdfast_wire::time::Time;

use super::Executor;
use super::queue::Awaited;
use super::store::{BatchNo, LINES_PER_PAGE, line_at, numbers};
use super::supply::Parts;
use crate::port::{Caller, Done, Failure, News, Note, Task, TryNo};

/// A call that gets nowhere is declined. In its caller's process it is an ordinary section, which wins in the end.
const MAX_LOSSES: u32 = 8;

/// What a task is for.
#[derive(Clone, Copy)]
pub enum Purpose {
    Commit(BatchNo),
    /// The batch has committed at an unknown time. Its successors must be validated from after that, which takes a new stamp.
    Dating(BatchNo, TryNo),
    /// A stamp for the calls that have come.
    Start,
}

impl Executor {
    pub(super) fn seal(&mut self) {
        let ready = self.batches.take_ready(self.queue.is_behind(), &mut self.workspace.store);
        self.follow_merges();
        for batch in ready {
            let oldest = self.batches[batch].calls.iter().map(|&(ticket, _)| ticket).min();
            let oldest = oldest.and_then(|ticket| self.queue.get_mut(ticket));
            let age = oldest.expect("a batch ends with a call that is removed").age;
            let caller = Caller { age, ..self.new_caller() };
            let id = self.batches[batch].seal(batch, caller, &self.workspace, &mut self.sessions, self.now);
            // This asks for its stamp, after the last of its calls has arrived.
            self.notes.push(Note(News::Named(caller, id)));
            self.unsent.push(batch);
            self.queue.wake(Awaited::Batch(batch));
        }
    }

    /// Makes tasks of the sealed batches that have nothing more to wait for.
    pub(super) fn send_sealed(&mut self) {
        self.unsent.retain(|&batch| {
            let sealed = self.batches[batch].sealed.as_mut().expect("a batch that ends is struck from here");
            let Some(commit) = sealed.take_commit(&self.sessions) else { return true };
            self.tasks.push((Purpose::Commit(batch), Task::Commit(sealed.caller, commit)));
            false
        });
    }

    pub(super) fn handle_result(&mut self, purpose: Purpose, result: Result<Done, Failure>) {
        match purpose {
            Purpose::Start => self.handle_stamp(result),
            Purpose::Commit(batch) => self.handle_decision(batch, result),
            Purpose::Dating(batch, number) => {
                self.notes.push(Note(News::Ended { number, urgent: false }));
                match result {
                    Ok(Done::Stamp(stamp)) => self.keep(batch, stamp),
                    _ => self.is_over = true,
                }
            }
        }
    }

    /// The executor ends before the task does.
    pub(super) fn abandon(&mut self, purpose: Purpose) {
        match purpose {
            Purpose::Start => self.end_ask_for_stamp(None),
            Purpose::Commit(batch) => {
                let sealed = self.batches[batch].sealed.as_ref().expect("only a sealed batch is committed");
                self.notes.push(Note(News::Ended { number: sealed.caller.number, urgent: false }));
                self.notes.push(Note(News::Unasked(sealed.id)));
            }
            Purpose::Dating(_, number) => self.notes.push(Note(News::Ended { number, urgent: false })),
        }
    }

    fn handle_decision(&mut self, batch: BatchNo, result: Result<Done, Failure>) {
        let id = self.batches[batch].sealed.as_ref().expect("a batch that is out stays sealed").id;
        self.notes.push(Note(News::Unasked(id)));
        match result {
            Ok(Done::Committed(time, _)) => self.keep(batch, time),
            Ok(_) => {
                let caller = self.new_caller();
                self.tasks.push((Purpose::Dating(batch, caller.number), Task::Stamp { caller, fresh: true }));
            }
            // Nobody can tell what the lines hold now. The homes settle the batch, and another executor starts afresh.
            Err(Failure::Unknown | Failure::Fenced | Failure::OtherHistory) => self.is_over = true,
            Err(failure) => self.lose(batch, failure),
        }
    }

    fn keep(&mut self, batch: BatchNo, saved_at: Time) {
        self.workspace.saved_at = self.workspace.saved_at.max(saved_at);
        // A large successor takes long to pack, and its homes can vouch for this commit meanwhile.
        if let Some(successor) = self.batches.find_large_successor(batch) {
            for home in self.batches[successor].needs.all.iter() {
                self.sessions.sync_once(home, saved_at, self.now);
            }
            self.has_urgent_orders = true;
        }
        if self.batches[batch].log.is_hidden {
            self.show(batch, true);
        }
        let mut brought = Vec::new();
        for &(_, call) in &self.batches[batch].calls {
            brought.extend(self.queue.remove_saved(call, saved_at).into_iter().flat_map(|call| call.reads));
        }
        self.end_batch(batch, Some(saved_at));
        let mut parts = Parts { workspace: &mut self.workspace, sessions: &mut self.sessions };
        self.supply.return_brought(&brought, &self.queue, &mut parts);
    }

    fn lose(&mut self, batch: BatchNo, failure: Failure) {
        let calls = self.batches[batch].calls.clone();
        self.undo(batch);
        // Such a failure is due to some of the calls only, and each finds out for itself.
        let is_lasting = matches!(failure, Failure::NoSpace | Failure::Invalid(_));
        for (ticket, _) in calls {
            let Some(queued) = self.queue.get_mut(ticket) else { continue };
            let is_to_blame = match failure {
                Failure::CallerFenced(epoch) => queued.call.id.id.epoch == epoch,
                _ => is_lasting || queued.count_loss(self.now, self.shared.timers.failover) > MAX_LOSSES,
            };
            if is_to_blame {
                self.decline(ticket);
            }
        }
        // A refusal names only the page. Fetching its lines again waits in line behind whoever has claimed them,
        // or, once a call has missed one, behind those who are older than the call.
        if let Failure::Conflict(Some(offset)) = failure {
            let age = self.new_caller().age;
            let (supply, mut parts) = self.supply();
            let page = Lines { page: line_at(offset) / LINES_PER_PAGE, mask: u64::MAX };
            numbers(page).for_each(|line| _ = supply.release(line, &mut parts));
            // If the batch wrote it whole without having it, the next would do the same and lose again.
            _ = supply.demand(line_at(offset), age, &mut parts);
        }
    }

    /// The batch has lost something that it rests on.
    pub(super) fn distrust(&mut self, batch: BatchNo) {
        if !self.batches[batch].is_sent() {
            return self.undo(batch);
        }
        self.undo_successors(batch);
        if self.batches[batch].log.is_hidden || planted(Bug::ExecutorRunsOnAfterLosingALine) {
            return;
        }
        self.batches.make_way(batch);
        self.show(batch, false);
        self.batches[batch].log.hide(&mut self.workspace.store, &mut self.workspace.embargo);
        self.calls_in_doubt.extend(self.batches[batch].calls.iter().map(|&(_, call)| (call, batch)));
    }

    fn undo_successors(&mut self, batch: BatchNo) {
        while let Some(successor) = self.batches.find_successor(batch) {
            self.undo(successor);
        }
    }

    fn undo(&mut self, batch: BatchNo) {
        if let Some(sealed) = &self.batches[batch].sealed {
            self.notes.push(Note(News::Ended { number: sealed.caller.number, urgent: false }));
            self.unsent.retain(|&other| other != batch);
            self.undo_successors(batch);
        }
        self.batches[batch].log.undo(batch, &mut self.workspace.store);
        self.batches[batch].calls.iter().for_each(|&(ticket, _)| self.queue.put_back(ticket));
        self.show(batch, false);
        self.end_batch(batch, None);
    }

    fn end_batch(&mut self, batch: BatchNo, saved_at: Option<Time>) {
        if self.batches[batch].log.is_hidden {
            self.calls_in_doubt.retain(|_, its_batch| *its_batch != batch);
        } else if self.batches[batch].sealed.is_some() {
            self.batches.make_way(batch);
        }
        let workspace = &mut *self.workspace;
        let changed = &mut self.supply.changed;
        self.batches[batch].log.end(batch, saved_at, &mut workspace.store, &mut workspace.embargo, changed);
        self.batches.remove(batch, self.queue.last_ticket());
        self.supply.note_end_of_batch();
        self.queue.wake(Awaited::Batch(batch));
    }

    fn show(&mut self, batch: BatchNo, is_shown: bool) {
        self.showings.extend(self.batches[batch].calls.iter().map(|&(_, call)| (call, is_shown)));
    }
}
