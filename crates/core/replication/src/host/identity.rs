//! Which of its node's processes this is, and which history it belongs to.

use holdfast_wire::identity::{Incarnation, ProcessId};
use holdfast_wire::ids::Epoch;
use holdfast_wire::note::Note;

/// Why a node must stop at once. It sends and writes nothing more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Another process has started as this node since.
    Replaced,
    /// Its machine was put back to a snapshot: the kernel says so, or its peers have seen it do what it does not remember. It must start afresh.
    RolledBack,
}

/// Tells this process from the others that have run, or still run, as the same node.
#[derive(Debug)]
pub struct Identity {
    /// Drawn at random at the start.
    pub process: ProcessId,
    /// The version of the view that registered this process, once this node has seen that. Its view is then newer than its start.
    pub registered_at: Option<u64>,
    /// The same in any history. A forced root may have forgotten this process, but versions still put it before its successors.
    pub last_registered_at: Option<u64>,
    /// What the node keeps on its disk besides its replicas.
    pub note: Note,
    /// An epoch that its disk showed to have begun, when it started.
    pub recalled_epoch: Epoch,
    /// The operator has told this process that whatever its disk lacks is gone for good.
    pub is_written_off: bool,
    /// Once set, the driver must stop the node.
    pub ending: Option<Ending>,
    incarnations: u64,
}

impl Identity {
    pub(super) fn new(process: ProcessId, note: Note) -> Identity {
        Identity {
            process,
            registered_at: None,
            last_registered_at: None,
            note,
            recalled_epoch: 0,
            is_written_off: false,
            ending: None,
            incarnations: 0,
        }
    }

    /// Whether [`Identity::registered_at`] is known.
    #[inline]
    pub fn is_registered(&self) -> bool {
        self.registered_at.is_some()
    }

    pub(crate) fn new_incarnation(&mut self) -> Incarnation {
        self.incarnations += 1;
        Incarnation { process: self.process, serial: self.incarnations }
    }
}
