//! Replicas that differ halt their group, and nobody votes on who is right.
//!
//! A replica halts when it sees two digests differ, or hears from one that has halted. It logs that, and from then on says nothing
//! else to its peers. To Raft it has crashed for good, so a halt needs no quorum and no protocol.
//!
//! **Invariant.** A halted replica answers nobody, and its state never changes. Any replica may be the only one that is right, and
//! only the operator chooses among them, in a salvage. The force then begins a new generation, in which the halt no longer holds.

use std::collections::BTreeSet;

use holdfast_wire::comparison::{Digest, Divergence};
use holdfast_wire::disk::Record;
use holdfast_wire::identity::generation;
use holdfast_wire::ids::{NodeId, Term};
use holdfast_wire::message::ReplicaBody;
use holdfast_wire::time::Now;

use super::core::Core;
use crate::host::Host;

/// What a node logs when replicas differ, for fault tests to look for.
pub const DIFFERENCE: &str = "the replicas' contents differ";

pub(super) struct Halt {
    /// Its digests are only ever added to.
    divergence: Divergence,
    /// Whether the disk has been given all of those.
    is_logged: bool,
    /// When the peers are next told.
    tell_at: Now,
}

/// Whether the group has been forced on since its replicas differed.
pub(super) fn is_overruled<S>(divergence: &Divergence, core: &Core, cx: &Host<S>) -> bool {
    let known = match core.policy.makes_views {
        true => cx.identity.note.history.generation(),
        false => cx.view.generation_of(core.group),
    };
    generation(divergence.sample.at.term) < known.max(generation(core.term()))
}

impl Halt {
    pub fn begin<S>(divergence: Divergence, core: &Core, cx: &mut Host<S>) -> Halt {
        let Divergence { sample, digests } = &divergence;
        tracing::error!(group = %core.group, index = sample.at.index, sample.from, ?digests, "{DIFFERENCE}, so the group halts. See `holdfast status`");
        cx.alarms.has_met_contradiction = true;
        Halt { divergence, is_logged: false, tell_at: Now::ZERO }
    }

    pub fn divergence(&self) -> &Divergence {
        &self.divergence
    }

    /// Whether a leader of `term` is one that the operator has chosen since.
    pub fn ends_with(&self, term: Term) -> bool {
        generation(self.divergence.sample.at.term) < generation(term)
    }

    /// The first two digests that differ show no majority. So the others are gathered afterwards, for the operator.
    pub fn note_digest(&mut self, node: NodeId, digest: Digest) {
        self.is_logged &= self.divergence.digests.contains_key(&node);
        self.divergence.digests.entry(node).or_insert(digest);
    }

    /// Takes the digests that another halted replica knows of.
    pub fn learn_from(&mut self, other: &Divergence) {
        if other.sample == self.divergence.sample {
            for (&node, &digest) in &other.digests {
                self.note_digest(node, digest);
            }
        }
    }

    pub fn log<S>(&mut self, core: &Core, cx: &mut Host<S>) {
        if !self.is_logged {
            self.is_logged = true;
            cx.disk.log(Record::Halt { group: core.group, divergence: Box::new(self.divergence.clone()) });
        }
    }

    /// Tells the members again and again, since they could otherwise go on without this replica.
    pub fn tell_all<S>(&mut self, core: &Core, cx: &mut Host<S>) {
        if cx.clock.now < self.tell_at {
            return;
        }
        self.tell_at = cx.clock.now + cx.timers.heartbeat;
        let mut peers = BTreeSet::from_iter(core.latest_members().all().chain(cx.hosts(core.group)));
        peers.remove(&core.me);
        for peer in peers {
            self.tell(peer, core, cx);
        }
    }

    pub fn tell<S>(&self, peer: NodeId, core: &Core, cx: &mut Host<S>) {
        core.send(peer, ReplicaBody::Halted(Box::new(self.divergence.clone())), cx);
    }
}
