//! A replica that [halts](crate::replica::halt).

use holdfast_wire::comparison::Divergence;
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::ReplicaBody;

use crate::host::Host;
use crate::machine::StateMachine;
use crate::replica::compare::Comparison;
use crate::replica::halt::Halt;
use crate::replica::recovery::Recovery;
use crate::replica::{Replica, halt};

impl<M: StateMachine> Replica<M> {
    pub(in crate::replica) fn divergence(&self) -> Option<Divergence> {
        self.halt.as_ref().map(|halt| halt.divergence().clone())
    }

    #[inline]
    pub(in crate::replica) fn halt_if_diverged(&mut self, cx: &mut Host<M::Shared>) {
        if let Some(divergence) = self.comparison.take_divergence() {
            self.halt(divergence, cx);
        }
    }

    pub(in crate::replica) fn halt(&mut self, divergence: Divergence, cx: &mut Host<M::Shared>) {
        if halt::is_overruled(&divergence, &self.core, cx) {
            return;
        }
        self.stop(cx);
        self.repair.end_loans(&mut self.machine);
        self.recovery = Recovery::default();
        self.election.forget_leader();
        self.core.raft.step_down();
        self.sync_role(cx);
        // Others have applied the sample's entry. If this log has it too, the operator gets one more digest.
        let sample = divergence.sample;
        if !divergence.digests.is_empty() {
            self.comparison.owe_digest(&self.core, &self.machine, sample, cx.me());
            self.core.raft.learn_of_commit(sample.at);
        }
        self.process_ready(cx);
        let halt = self.halt.insert(Halt::begin(divergence, &self.core, cx));
        if let Some(digest) = self.comparison.digest_of(sample) {
            halt.note_digest(cx.me(), digest);
        }
        halt.log(&self.core, cx);
        self.comparison = Comparison::default();
    }

    pub(in crate::replica) fn handle_as_halted(
        &mut self,
        from: NodeId,
        body: ReplicaBody,
        cx: &mut Host<M::Shared>,
    ) {
        let halt = self.halt.as_mut().expect("it has halted");
        match body {
            ReplicaBody::Halted(divergence) => halt.learn_from(&divergence),
            ReplicaBody::Repair(repair) if M::is_salvage(cx) => self.handle_repair(from, repair, cx),
            _ => halt.tell(from, &self.core, cx),
        }
    }

    /// It still writes checkpoints of its state, since the node's other groups need the log trimmed.
    pub(in crate::replica) fn advance_halted(&mut self, tick: bool, cx: &mut Host<M::Shared>) {
        let halt = self.halt.as_mut().expect("it has halted");
        halt.log(&self.core, cx);
        halt.tell_all(&self.core, cx);
        // The operator has chosen these nodes, and the real files are out of reach. So they fill each other's holes.
        if M::is_salvage(cx) {
            self.advance_repair(tick, cx);
        }
        self.stand_aside(cx);
    }
}
