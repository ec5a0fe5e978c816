//! The follower's side of a copy. It writes the parts in order, and its own state is untouched until the last is durable.

use std::collections::BTreeMap;

use holdfast_wire::disk::{DiskEvent, DiskOp, FileId, Members};
use holdfast_wire::ids::{NodeId, Position, Term};
use holdfast_wire::message::ReplicaBody;
use holdfast_wire::space::PAGE_BYTES;
use holdfast_wire::time::Now;

use super::{MAX_PARTS_IN_FLIGHT, Part};
use crate::host::{Host, IncomingCopy};
use crate::machine::StateMachine;
use crate::replica::checkpoint::Sealed;
use crate::replica::core::Core;

/// The window of a copy that is taken beside an older one. Together they may fill this node's link, and all that is on its way then queues there.
const EXTRA_COPYS_WINDOW: usize = 3;

struct Inbound<M> {
    from: NodeId,
    term: Term,
    copy: u64,
    file: FileId,
    /// None if the parts go only to the file.
    machine: Option<M>,
    received_bytes: u64,
    received: u64,
    /// The parts that have overtaken the next one, by number. A window of them at most.
    early: BTreeMap<u64, Part>,
    written: u64,
    end: Option<(Position, Members)>,
    sealed: bool,
    heard_at: Now,
}

impl<M: StateMachine> Inbound<M> {
    /// The last part counts as written only once the copy is installed.
    fn progress(&self, core: &Core, cx: &Host<M::Shared>) -> ReplicaBody {
        let parts = self.written.min(self.received - u64::from(self.end.is_some()));
        let window = if cx.receiving.is_extra(core.group) { EXTRA_COPYS_WINDOW } else { MAX_PARTS_IN_FLIGHT };
        ReplicaBody::CopyProgress { copy: self.copy, parts, window: window as u8 }
    }
}

/// A copy that is whole and durable, as Raft is told of it.
pub(in crate::replica) struct Offer {
    pub from: NodeId,
    pub term: Term,
    pub at: Position,
    pub members: Members,
    /// For the leader, whether Raft takes the copy or not.
    pub receipt: ReplicaBody,
}

/// Receives one copy at a time.
pub(in crate::replica) struct CopyReceiver<M> {
    inbound: Option<Inbound<M>>,
    /// How many copies have not fitted on the disk since the replica last had a new base.
    pub misfits: u32,
}

impl<M: StateMachine> CopyReceiver<M> {
    pub fn new() -> CopyReceiver<M> {
        CopyReceiver { inbound: None, misfits: 0 }
    }

    pub fn is_receiving(&self) -> bool {
        self.inbound.is_some()
    }

    pub fn pages(&self) -> u64 {
        let pages =
            |it: &Inbound<M>| it.machine.as_ref().map_or(it.received_bytes / PAGE_BYTES as u64, M::pages);
        self.inbound.as_ref().map_or(0, pages)
    }

    /// `old_pages` are those that the copy is to replace.
    pub fn handle_part(
        &mut self,
        core: &Core,
        old_pages: u64,
        from: NodeId,
        part: Part,
        cx: &mut Host<M::Shared>,
    ) {
        let is_current = |inbound: &Inbound<M>| inbound.copy == part.copy;
        if part.number == 0 && !self.inbound.as_ref().is_some_and(is_current) {
            self.abandon(core, cx);
            self.begin(core, old_pages, from, &part, cx);
        }
        let Some(inbound) = self.inbound.as_mut().filter(|inbound| is_current(inbound)) else {
            return core.send(from, ReplicaBody::CopyRefused { copy: part.copy }, cx);
        };
        inbound.heard_at = cx.clock.now;
        let window = inbound.received..inbound.received + MAX_PARTS_IN_FLIGHT as u64;
        if !window.contains(&part.number) || inbound.end.is_some() {
            let progress = inbound.progress(core, cx);
            return core.send(from, progress, cx);
        }
        inbound.early.insert(part.number, part);
        while inbound.end.is_none()
            && let Some(part) = inbound.early.remove(&inbound.received)
        {
            if inbound.machine.as_mut().is_some_and(|machine| machine.load(&part.bytes).is_err()) {
                return self.abandon(core, cx);
            }
            inbound.received += 1;
            inbound.received_bytes += part.bytes.len() as u64;
            cx.disk.submit(DiskOp::Chunk { file: inbound.file, bytes: part.bytes });
            if part.end.is_some() {
                inbound.end = part.end;
                cx.disk.submit(DiskOp::Seal { file: inbound.file });
            }
        }
    }

    fn begin(&mut self, core: &Core, old_pages: u64, from: NodeId, first: &Part, cx: &mut Host<M::Shared>) {
        let incoming = IncomingCopy { group: core.group, from, replaces: old_pages > 0 };
        // A small group must not wait behind a large one that needs one copy after another.
        if !core.policy.is_small && !cx.admit_copy(incoming) {
            return;
        }
        let fits_beside = old_pages as usize * PAGE_BYTES <= cx.budget.doubled_bytes
            && (core.policy.is_small || !cx.room.may_evict());
        tracing::info!(group = %core.group, from, "receiving a copy");
        self.inbound = Some(Inbound {
            from,
            term: first.term,
            copy: first.copy,
            file: cx.random(),
            machine: fits_beside.then(|| M::empty(core.group, cx)),
            received_bytes: 0,
            received: 0,
            early: BTreeMap::new(),
            written: 0,
            end: None,
            sealed: false,
            heard_at: cx.clock.now,
        });
    }

    pub fn abandon(&mut self, core: &Core, cx: &mut Host<M::Shared>) {
        if let Some(inbound) = self.inbound.take() {
            cx.receiving.end(core.group);
            cx.disk.submit(DiskOp::Discard { file: inbound.file });
        }
    }

    pub fn abandon_if_silent(&mut self, core: &Core, cx: &mut Host<M::Shared>) {
        let is_silent =
            |copy: &Inbound<M>| copy.end.is_none() && cx.clock.now > copy.heard_at + cx.timers.give_up;
        if self.inbound.as_ref().is_some_and(is_silent) {
            self.abandon(core, cx);
        }
    }

    pub fn handle_disk(&mut self, core: &Core, event: &DiskEvent, cx: &mut Host<M::Shared>) {
        let Some(inbound) = &mut self.inbound else { return };
        match *event {
            DiskEvent::ChunkWritten { file } if file == inbound.file => {
                inbound.written += 1;
                core.send(inbound.from, inbound.progress(core, cx), cx);
            }
            DiskEvent::Sealed { file } if file == inbound.file => inbound.sealed = true,
            DiskEvent::FileFailed { file } if file == inbound.file => {
                self.misfits += 1;
                self.abandon(core, cx)
            }
            _ => {}
        }
    }

    pub fn offer(&self) -> Option<Offer> {
        let inbound = self.inbound.as_ref().filter(|inbound| inbound.sealed)?;
        let (at, members) = inbound.end.clone()?;
        let receipt = ReplicaBody::CopyProgress { copy: inbound.copy, parts: inbound.received, window: 0 };
        Some(Offer { from: inbound.from, term: inbound.term, at, members, receipt })
    }

    /// Raft has taken the offer. Returns the new state if it is in memory, and the file that holds it.
    pub fn take(&mut self, core: &Core, cx: &mut Host<M::Shared>) -> (Option<M>, Sealed) {
        let Some(Inbound { file, machine, end: Some((at, members)), sealed: true, .. }) = self.inbound.take()
        else {
            unreachable!("Raft is only ever offered a copy that is whole and durable");
        };
        assert!(at.index >= core.applied(), "a copy never takes the state back");
        tracing::info!(group = %core.group, index = at.index, "copy installed");
        cx.receiving.end(core.group);
        (machine, Sealed { file, at, members })
    }
}
