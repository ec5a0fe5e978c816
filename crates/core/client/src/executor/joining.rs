//! Putting a run that has ended into a batch, or having its call wait for the batch in its way.
//!
//! A call that needs the lines of several open batches might find one or another in its way for ever. So once it has been passed over a few times,
//! it waits only for those that were [due](super::batch::Batch::due_after) before it came.

use holdfast_wire::message::Return;

use super::Executor;
use super::batches::Clashes;
use super::queue::Awaited;
use super::store::Ticket;

/// Fewer would keep the batches of busy lines open for longer, which costs all their calls time. But each pass wastes a run,
/// so an executor that is behind makes none that it can avoid.
const PASSES_TO_INSIST: u32 = 4;

impl Executor {
    /// The call has just run to its end.
    pub(super) fn join(&mut self, ticket: Ticket, returned: Return) {
        if !returned.succeeded {
            self.workspace.fail_run();
        }
        self.workspace.drop_idle_writes();
        let mut clashes = Clashes::default();
        for line in self.workspace.touched.iter().map(|&place| &self.workspace.store[place]) {
            self.batches.add_clashes(line, &mut clashes);
        }
        let is_behind = self.queue.is_behind();
        let queued = self.queue.get_mut(ticket).expect("it has just run");
        let rank = if queued.passes >= PASSES_TO_INSIST || is_behind { ticket } else { Ticket::MAX };
        if let Some(awaited) = self.batches.obstacle(&clashes, rank) {
            queued.passes += 1;
            self.undo_run(ticket);
            return self.queue.park(ticket, Awaited::Batch(awaited));
        }
        let about = queued.call.about;
        if self.queue.is_crowded(about) {
            self.workspace.heat_lines_of_run();
        }
        self.queue.note_in_batch(ticket);
        self.supply.note_writes_of_run(&self.workspace);
        self.showings.push((returned.call, true));
        self.batches.join(&clashes, ticket, returned, &mut self.workspace);
        self.follow_merges();
    }

    pub(super) fn follow_merges(&mut self) {
        self.batches.absorbed.drain(..).for_each(|(from, to)| self.queue.redirect(from, to));
    }
}
