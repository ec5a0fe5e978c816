//! Closing the cluster to writers, so that a backup holds every commit that will ever be confirmed.
//!
//! [`Step::Close`](super::orders::Step::Close) stops programs from joining, and the root's leader then fences those that have.
//! All that an epoch commits is ordered before any snapshot that begins after its fence. So once [`View::closing_epochs`] is
//! empty, the space stays as it is until [`Step::Open`](super::orders::Step::Open). Backups and read-only programs go on.

use super::View;
use crate::ids::{Epoch, Peer};
use crate::role::Role;

impl View {
    /// The live epochs that began before the cluster was closed, and whose keys may write.
    pub fn closing_epochs(&self) -> impl Iterator<Item = Epoch> {
        let earlier = self.computes.range(..self.closed_at.unwrap_or(0));
        earlier.filter(|(_, it)| Peer::Compute(it.peer).role() != Role::ReadOnly).map(|(&epoch, _)| epoch)
    }
}
