//! New bases: from a checkpoint, or from a copy.

use bytes::Bytes;
use holdfast_wire::disk::{FileId, Members, Record};
use holdfast_wire::ids::{NodeId, Position};
use holdfast_wire::message::{ReplicaBody, ReplicaMessage};
use holdfast_wire::room::RoomNote;
use holdfast_wire::space::PAGE_BYTES;

use crate::consensus::Kind;
use crate::host::Host;
use crate::machine::StateMachine;
use crate::replica::checkpoint::Sealed;
use crate::replica::compare::Comparison;
use crate::replica::copy::Loader;
use crate::replica::membership::Membership;
use crate::replica::repair::Rescue;
use crate::replica::{Mode, Replica, copy};

impl<M: StateMachine> Replica<M> {
    pub(in crate::replica) fn advance_checkpoint(&mut self, cx: &mut Host<M::Shared>) {
        let sealed = self.checkpointer.advance(&self.core, &mut self.machine, cx);
        self.core.outruns = self.checkpointer.outruns(cx).max(cx.room.restraint(self.core.group));
        let Some(Sealed { file, at, members }) = sealed else { return };
        let force = self.repair.force_due_with_base();
        self.write_base(Some(file), at, members, cx);
        if let Some(generation) = force {
            self.go_on_alone(generation, Bytes::new(), cx);
        }
    }

    /// Whether it would begin one if storage asked.
    pub fn takes_checkpoints(&self, cx: &Host<M::Shared>) -> bool {
        self.mode(cx) != Mode::Loading && !self.is_replaying() && !self.durability.needs_base()
    }

    pub(in crate::replica) fn handle_copy(
        &mut self,
        from: NodeId,
        part: copy::Part,
        room: RoomNote,
        cx: &mut Host<M::Shared>,
    ) {
        let copy::Part { term, copy, .. } = part;
        if self.lineage.shares_history_in(&self.core, term, &cx.view) && term >= self.core.term() {
            self.core.admission.note_rejoined();
            if !cx.follow_claim(self.core.group, room, 0) {
                self.receiver.abandon(&self.core, cx);
                return self.core.send(from, ReplicaBody::CopyRefused { copy }, cx);
            }
            cx.room.note_copy(self.core.group);
            let mut old_pages = self.machine.pages() + self.salvaged_pages();
            if self.is_replaying() && !self.core.policy.is_small {
                // Its machine is still growing, so no second one fits beside it.
                old_pages += 1 + (cx.budget.doubled_bytes / PAGE_BYTES) as u64;
            }
            self.receiver.handle_part(&self.core, old_pages, from, part, cx);
        }
    }

    /// Offers a sealed copy to Raft, which takes it unless the log has caught up meanwhile.
    pub(in crate::replica) fn install_copy(&mut self, cx: &mut Host<M::Shared>) {
        let Some(offer) = self.receiver.offer() else { return };
        self.process_ready(cx);
        self.core.raft.offer_copy(offer.from, offer.term, offer.at, &offer.members);
        self.sync_role(cx);
        self.process_ready(cx);
        self.receiver.abandon(&self.core, cx);
        self.core.send(offer.from, offer.receipt, cx);
    }

    /// Raft has taken the copy in place of its log.
    pub(in crate::replica) fn adopt_copy(&mut self, cx: &mut Host<M::Shared>) {
        let (machine, Sealed { file, at, members }) = self.receiver.take(&self.core, cx);
        self.checkpointer.abandon(&mut self.machine, &mut cx.disk);
        self.core.outruns = 0;
        self.core.replay = None;
        // What it has found of its former state says nothing of this one.
        self.comparison = Comparison::default();
        self.rescue = Rescue::new();
        self.core.loader = machine.is_none().then(|| Loader::begin(file, cx));
        self.machine = machine.unwrap_or_else(|| M::empty(self.core.group, cx));
        self.core.membership = Membership::new(members.clone());
        self.core.raft.log_mut().reset(at);

        self.core.raft.set_applied(at.index);
        self.write_base(Some(file), at, members, cx);
    }

    /// It answers heartbeats alone, so that its leader keeps the entries that follow the copy.
    pub(in crate::replica) fn handle_while_loading(
        &mut self,
        from: NodeId,
        message: ReplicaMessage,
        cx: &mut Host<M::Shared>,
    ) {
        if let ReplicaBody::Raft(raft) = message.body
            && message.to == self.core.admission.incarnation()
            && Kind::of(&raft) == Some(Kind::Heartbeat)
        {
            self.handle_raft(from, raft, message.condition.room, cx);
        }
    }

    /// Logs, in one batch, all that a restart needs besides the checkpoint `file`.
    pub(in crate::replica) fn write_base(
        &mut self,
        file: Option<FileId>,
        at: Position,
        members: Members,
        cx: &mut Host<M::Shared>,
    ) {
        let group = self.core.group;
        assert!(at.index <= self.core.applied(), "a base holds only what is committed");
        assert!(
            at.index >= self.core.log().base().index,
            "the entries after a base are kept, to be restated"
        );
        // A copy, or what mends a damaged log, holds state that is nowhere else on the disk.
        if self.durability.needs_base() || at.index > self.core.raft.flushed() {
            self.durability.wait_for_open_batch(&cx.disk);
        }
        let makes_whole = self.repair.end_damage(&cx.disk);
        self.core.is_damaged = false;
        self.durability.note_base(makes_whole);
        cx.room.note_base(group);
        if let Some(file) = file {
            self.machine.rebase(file);
        }
        self.checkpointer.note_base();
        self.rescue.note_base();
        self.receiver.misfits = 0;
        cx.disk.log(Record::Base { group, file, at, members: Box::new(members) });
        for entry in self.core.log().after(at.index) {
            cx.disk.log(Record::Entry { group, entry: entry.clone() });
        }
        for entry in self.loose.after(self.core.last()) {
            cx.disk.log(Record::Loose { group, entry: entry.clone() });
        }
        self.write_state(cx);
    }
}
