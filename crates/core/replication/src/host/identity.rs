//! Which of its node's processes this is, and which history it belongs to.

use holdfast_wire::identity::ProcessId;
use holdfast_wire::ids::{Epoch, GroupId};
use holdfast_wire::note::Note;
use holdfast_wire::tenure::{ByGroup, Tenancy};
use holdfast_wire::trust::DirectoryId;

/// Tells this process from the others that have run, or still run, as the same node.
#[derive(Debug)]
pub struct Identity {
    /// Drawn at random at the start.
    pub process: ProcessId,
    /// Until the driver says otherwise, one that no log has named.
    pub directory: DirectoryId,
    /// What the node's markers say of that directory.
    pub tenancies: ByGroup<Tenancy>,
    /// The directory is a copy, as in a salvage, so no promise of the operator's covers it.
    pub is_copy: bool,
    /// The version of the view that registered this process, once this node has seen that. Its view is then newer than its start.
    pub registered_at: Option<u64>,
    /// The same in any history. A forced root may have forgotten this process, but versions still put it before its successors.
    pub last_registered_at: Option<u64>,
    /// What the node keeps on its disk besides its replicas.
    pub note: Note,
    /// An epoch that its disk showed to have begun, when it started.
    pub recalled_epoch: Epoch,
}

impl Identity {
    pub(super) fn new(process: ProcessId, note: Note) -> Identity {
        Identity {
            process,
            directory: DirectoryId(process.0),
            tenancies: ByGroup::default(),
            is_copy: false,
            registered_at: None,
            last_registered_at: None,
            note,
            recalled_epoch: 0,
        }
    }

    /// Whether the group may count on this directory. No marker can say so before the founding, which a marker forbids.
    pub(crate) fn is_marked_for(&self, group: GroupId) -> bool {
        self.tenancies.of(group) == Tenancy::Current || !self.note.history.is_founded()
    }

    /// Whether [`Identity::registered_at`] is known.
    #[inline]
    pub fn is_registered(&self) -> bool {
        self.registered_at.is_some()
    }
}
