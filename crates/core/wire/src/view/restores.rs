//! Who may write while a backup is being restored.
//!
//! A restore writes without reading, so nothing but its fence keeps a stale one from overwriting later commits. Its right
//! to write is therefore **one epoch**, which it holds alone and which is never renewed:
//!
//! 1. It joins while no other epoch is live, and names the last restore that it knows of. The join makes it the last
//!    itself, so the same join cannot succeed twice. Nobody else joins until its epoch ends.
//! 2. Now that nobody can write, it checks that the space is empty. If not it leaves, and has changed nothing.
//! 3. It marks the cluster as [`View::restoring`], which keeps programs out even after its epoch has ended.
//! 4. It zeroes the whole space, which removes whatever an earlier restore left, and writes the backup.
//! 5. It clears the mark, and ends its epoch with the same change.
//!
//! Steps 3 and 5 take effect only while its epoch is live. No other step clears the mark, so a restore that gives up, or
//! that wakes after its fence, can neither write nor open the cluster.
//!
//! A restore from a folder has workers in step 4, with epochs of their own. No fence stops those: each of their sections validates the
//! restore's note in the space, which step 4 writes first and changes last.

use holdfast_planted::{Bug, planted};
use serde::{Deserialize, Serialize};

use super::{ComputeView, View};
use crate::ids::Epoch;
use crate::levels::Level;
use crate::note::RestoreMark;

/// What a compute node joins for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// To run sections alongside others. Refused while a restore is under way, or the cluster is closed.
    #[default]
    Program,
    /// `after` is [`View::restorer`], as the restore saw it before it first joined.
    Restore {
        /// The join is refused if another restore has joined since, or this one already has.
        after: Epoch,
    },
    /// As a backup, or another program that only reads. It leaves no outcomes, so it needs no room for them.
    Backup,
    /// From level 3. To write a share of the backup that is being restored.
    RestoreWorker,
}

impl Purpose {
    /// Whether it has the cluster to itself.
    pub fn is_restore(self) -> bool {
        matches!(self, Purpose::Restore { .. })
    }
}

impl View {
    /// What a node notes on its disk about restores.
    pub fn restore_mark(&self) -> RestoreMark {
        RestoreMark { restoring: self.restoring, as_of: self.restoring_as_of }
    }

    /// Sets or clears [`View::restoring`], as of the present version.
    pub fn set_restoring(&mut self, restoring: Option<u64>) {
        self.restoring = restoring;
        self.restoring_as_of = self.version;
    }

    pub(crate) fn take_in_mark(&mut self, mark: RestoreMark) {
        if mark.as_of > self.restoring_as_of {
            self.restoring = mark.restoring;
            self.restoring_as_of = mark.as_of;
        }
    }

    /// Whether an epoch may begin now.
    pub fn admits(&self, purpose: Purpose) -> bool {
        match purpose {
            Purpose::Program if self.closed_at.is_some() => false,
            Purpose::Program | Purpose::Backup => {
                self.restoring.is_none() && !self.computes.contains_key(&self.restorer)
            }
            Purpose::RestoreWorker => {
                self.level.required >= Level::THIRD
                    && self.restoring.is_some()
                    && self.is_restorer(self.restorer)
            }
            Purpose::Restore { .. } if planted(Bug::RestoreRejoins) => true,
            Purpose::Restore { after } => after == self.restorer && self.computes.is_empty(),
        }
    }

    /// Whether the epoch is that of the one open restore.
    pub fn is_restorer(&self, epoch: Epoch) -> bool {
        epoch == self.restorer && self.computes.contains_key(&epoch)
    }

    /// The root's leader has asked [`View::admits`] too, but other changes may have been in its log by then.
    pub fn begin_epoch(&mut self, compute: &ComputeView, purpose: Purpose) {
        if !self.admits(purpose) {
            return;
        }
        if purpose.is_restore() {
            self.restorer = self.next_epoch;
        }
        self.computes.insert(self.next_epoch, compute.clone());
        self.next_epoch += 1;
    }
}
