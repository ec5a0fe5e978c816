//! What the root's leader has decided to log.
//!
//! Its inputs are reports, which are repeated until the view shows their effect. So it remembers each change until that is applied.

use bytes::Bytes;
use holdfast_replication::{CommandBatch, Leadership};
use holdfast_wire::view::Change;

use super::Command;

#[derive(Debug, Default)]
pub(super) struct Proposals {
    batch: CommandBatch,
    /// Changes that are logged and not yet applied, so that none is logged twice.
    pending: Vec<Change>,
}

impl Proposals {
    pub fn propose(&mut self, change: Change) {
        if !self.pending.contains(&change) {
            self.batch.push(&Command::Change(change.clone()));
            self.pending.push(change);
        }
    }

    /// Logs a command that does not change the view.
    pub fn push(&mut self, command: &Command) {
        self.batch.push(command);
    }

    pub fn is_pending(&self, change: &Change) -> bool {
        self.pending.contains(change)
    }

    /// Whether the applied view is the last, so that a plan can be made from it.
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn note_applied(&mut self, change: &Change) {
        self.pending.retain(|pending| pending != change);
    }

    pub fn take_entries(&mut self, leadership: &Leadership) -> Vec<Bytes> {
        self.batch.take(leadership)
    }
}
