//! Putting a run that has ended into a batch, or having its call wait for the batches in its way.
//!
//! A call that needs the lines of several open batches might find one or another in its way for ever. So once it has been passed over a few times, no
//! younger call brings those lines into a further batch.

use holdfast_wire::message::Return;

use super::Executor;
use super::batches::Clashes;
use super::queue::Awaited;
use super::store::{BatchNo, Line, LineNo, Ticket, Touch};

const PASSES_TO_INSIST: u32 = 4;

/// What is known of a call whose run was undone for want of a batch. Its next run will probably need the same.
pub struct PassedOver {
    /// The lines that others wanted too.
    lines: Vec<(LineNo, Touch)>,
    pub awaited: BatchNo,
    passes: u32,
}

impl Executor {
    /// The call has just run to its end.
    pub(super) fn join(&mut self, ticket: Ticket, returned: Return) {
        if !returned.succeeded {
            self.workspace.fail_run();
        }
        self.workspace.drop_idle_writes();
        match self.find_place(ticket, self.lines_of_run()) {
            Ok(clashes) => {
                self.queue.note_in_batch(ticket);
                self.supply.note_writes_of_run(&self.workspace);
                self.showings.push((returned.call, true));
                self.batches.join(&clashes, ticket, returned, &mut self.workspace);
                self.follow_merges();
            }
            Err(awaited) => self.pass_over(ticket, awaited),
        }
    }

    pub(super) fn follow_merges(&mut self) {
        self.batches.absorbed.drain(..).for_each(|(from, to)| self.queue.redirect(from, to));
    }

    /// Parks a call that would only be passed over again. Returns whether it has.
    pub(super) fn passes_over_unrun(&mut self, ticket: Ticket) -> bool {
        let Some(PassedOver { lines, .. }) = self.queue.passed_over(ticket) else { return false };
        let lines = lines.iter().filter_map(|&(line, touch)| Some((self.workspace.store.get(line)?, touch)));
        let Err(awaited) = self.find_place(ticket, lines) else { return false };
        let passed = self.queue.take_passed_over(ticket);
        self.await_batch(ticket, PassedOver { awaited, ..passed.expect("it has just been looked at") });
        true
    }

    fn lines_of_run(&self) -> impl Iterator<Item = (&Line, Touch)> + Clone {
        let lines = self.workspace.touched.iter().map(|&place| &self.workspace.store[place]);
        lines.map(|line| (line, line.in_run))
    }

    /// Fails with the batch to wait for.
    fn find_place<'a>(
        &self,
        ticket: Ticket,
        mut lines: impl Iterator<Item = (&'a Line, Touch)> + Clone,
    ) -> Result<Clashes, BatchNo> {
        let mut clashes = Clashes::default();
        let mut has_rival = false;
        let rivals = self.queue.oldest_passed_over()..ticket;
        for (line, touch) in lines.clone() {
            self.batches.add_clashes(line, touch, &mut clashes);
            has_rival |= rivals.contains(&line.needed_by);
        }
        let awaited_by_rival = |(line, touch): (&Line, Touch)| {
            let rival = self.queue.passed_over(line.needed_by).filter(|_| line.needed_by < ticket)?;
            let clashes_here =
                |&(number, its): &(LineNo, Touch)| number == line.number && touch.clashes_with(its);
            let insists = rival.passes >= PASSES_TO_INSIST && self.batches.is_open(rival.awaited);
            (insists && !clashes.brings(line) && rival.lines.iter().any(clashes_here))
                .then_some(rival.awaited)
        };
        let obstacle = self.batches.obstacle(&clashes);
        let obstacle = obstacle.or_else(|| if has_rival { lines.find_map(awaited_by_rival) } else { None });
        obstacle.map_or(Ok(clashes), Err)
    }

    fn pass_over(&mut self, ticket: Ticket, awaited: BatchNo) {
        let is_contested =
            |(line, _): &(&Line, Touch)| !line.users.is_empty() || self.queue.contains(line.needed_by);
        let lines =
            self.lines_of_run().filter(is_contested).map(|(line, touch)| (line.number, touch)).collect();
        let passes = self.queue.passed_over(ticket).map_or(0, |earlier| earlier.passes);
        self.undo_run(ticket);
        self.await_batch(ticket, PassedOver { lines, awaited, passes });
    }

    fn await_batch(&mut self, ticket: Ticket, mut passed: PassedOver) {
        passed.passes += 1;
        passed.lines.iter().for_each(|&(line, _)| self.keep_for(ticket, &[line]));
        self.queue.park(ticket, Awaited::Batch(passed.awaited));
        self.queue.note_passed_over(ticket, passed);
    }
}
