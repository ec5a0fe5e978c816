//! What a [force](crate::replica::force) does to its survivor, to the others, and to an orphan.

use bytes::Bytes;
use holdfast_wire::identity::first_term_of;
use holdfast_wire::ids::{NodeId, Term};
use holdfast_wire::message::{ReplicaBody, ReplicaMessage};

use crate::host::Host;
use crate::machine::StateMachine;
use crate::replica::recovery::Recovery;
use crate::replica::recovery::answer_as_absent;
use crate::replica::repair::offer_nothing;
use crate::replica::{Replica, force};

impl<M: StateMachine> Replica<M> {
    /// Goes on as the group's only member, taking its whole log as committed, and `command` after it. The others rejoin
    /// empty. It may first have to wait for the disk, so the caller repeats it.
    pub fn force(&mut self, generation: u64, command: Bytes, cx: &mut Host<M::Shared>) {
        self.process_ready(cx);
        if first_term_of(generation) <= self.core.term()
            || !self.durability.is_idle()
            || self.core.loader.is_some()
        {
            return;
        }
        if self.durability.needs_base() {
            let has_gone_on = self.has_gone_on();
            let draft =
                self.repair.settle_for_force(&self.core, &mut self.machine, generation, has_gone_on, cx);
            self.start_over_if_any(draft, cx);
            if self.halt.is_some() {
                self.save_repaired_state(cx);
            }
            return;
        }
        self.go_on_alone(generation, command, cx);
    }

    pub(in crate::replica) fn go_on_alone(
        &mut self,
        generation: u64,
        command: Bytes,
        cx: &mut Host<M::Shared>,
    ) {
        assert!(
            self.durability.is_idle() && !self.durability.needs_base(),
            "the disk has the log that is taken for committed"
        );
        self.receiver.abandon(&self.core, cx);
        self.recovery = Recovery::default();
        self.halt = None;
        force::begin_generation(&mut self.core, generation, command, cx);
        // Raft takes the log that it starts with for flushed.
        self.durability.wait_for_open_batch(&cx.disk);
        self.write_state(cx);
        self.process_ready(cx);
    }

    /// The node has learnt in some other way that this replica [is obsolete](Replica::is_obsolete).
    pub fn make_obsolete(&mut self) {
        self.lineage.make_obsolete();
    }

    /// Whether a peer in `term` has this replica's log, and not one that was given up. A later generation makes this replica obsolete.
    pub fn shares_history(&mut self, term: Term) -> bool {
        if self.halt.as_ref().is_some_and(|halt| halt.ends_with(term)) {
            self.lineage.make_obsolete();
        }
        self.lineage.shares_history(&self.core, term)
    }

    /// The others stand only if they have enough whole disks. They may then need this node as a voter, which it can be only
    /// with their log. So it gives its own up for one that is as good, and votes for no other.
    pub(in crate::replica) fn handle_as_orphan(
        &mut self,
        from: NodeId,
        message: &ReplicaMessage,
        cx: &mut Host<M::Shared>,
    ) {
        if let ReplicaBody::Probe { candidacy: Some(candidacy), .. } = message.body {
            if Some(candidacy.last) >= self.core.latest_members().forced_from {
                self.lineage.make_obsolete();
            }
            return;
        }
        answer_as_absent(from, message, cx);
        offer_nothing(from, message, cx);
    }

    /// An orphan's round. It only finishes what it had begun on its disk.
    pub(in crate::replica) fn stand_aside(&mut self, cx: &mut Host<M::Shared>) {
        if self.core.is_leader() {
            self.core.raft.step_down();
            self.sync_role(cx);
        }
        self.process_ready(cx);
        self.advance_checkpoint(cx);
    }
}
