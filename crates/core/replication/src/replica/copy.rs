//! Copying a leader's state to a follower that needs entries which are no longer kept.
//!
//! The follower builds the new state beside its old one and writes the stream to a checkpoint file as it
//! comes. Only when that file is sealed is Raft told of a snapshot, so a copy that breaks off changes nothing.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use holdfast_wire::disk::{DiskEvent, DiskOp, FileId, Members};
use holdfast_wire::ids::{NodeId, Position, Term};
use holdfast_wire::message::ReplicaBody;
use holdfast_wire::time::Now;

use super::Replica;
use super::checkpoint::Pace;
use crate::host::Host;
use crate::machine::{StateMachine, Streamed};

/// Parts sent and not yet written by the follower. They queue ahead of commits on the same connection.
const MAX_PARTS_IN_FLIGHT: usize = 8;
const RESEND_AFTER: Duration = Duration::from_millis(500);
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);
const RETRY_AFTER_REFUSAL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub(super) struct Part {
    pub term: Term,
    pub copy: u64,
    pub number: u64,
    pub bytes: Bytes,
    pub end: Option<(Position, Members)>,
}

#[derive(Debug)]
pub(super) struct Outbound {
    /// Also names the stream.
    copy: u64,
    /// The parts that are made and not yet acknowledged, in order; the first `sent` are on their way.
    parts: VecDeque<Part>,
    sent: usize,
    next_number: u64,
    pace: Pace,
    end: Option<Position>,
    progressed_at: Now,
    resend_at: Now,
}

impl Outbound {
    pub fn next_wake(&self) -> Option<Now> {
        // Until the follower has taken the first part, it may well refuse.
        let window = if self.next_number == self.parts.len() as u64 { 1 } else { MAX_PARTS_IN_FLIGHT };
        (self.end.is_none() && self.parts.len() < window).then_some(self.pace.next_at)
    }
}

pub(super) struct Inbound<M> {
    from: NodeId,
    term: Term,
    copy: u64,
    file: FileId,
    machine: M,
    received: u64,
    written: u64,
    end: Option<(Position, Members)>,
    sealed: bool,
    heard_at: Now,
}

impl<M: StateMachine> Inbound<M> {
    pub fn pages(&self) -> u64 {
        self.machine.pages()
    }

    /// The last part counts as written only once the copy is installed.
    fn progress(&self) -> ReplicaBody {
        let parts = self.written.min(self.received - u64::from(self.end.is_some()));
        ReplicaBody::CopyProgress { copy: self.copy, parts }
    }
}

impl<M: StateMachine> Replica<M> {
    pub(super) fn advance_copies(&mut self, cx: &mut Host<M::Shared>) {
        if self
            .inbound
            .as_ref()
            .is_some_and(|copy| copy.end.is_none() && cx.clock.now > copy.heard_at + GIVE_UP_AFTER)
        {
            self.abandon_inbound(cx);
        }
        // Not only once it leads: its first entry may need this very follower in order to commit.
        if !self.is_leader() {
            return;
        }
        for follower in self.raft.followers_needing_copy() {
            let peer = self.peers.get(&follower);
            let answers =
                peer.and_then(|peer| peer.follower_heard).is_some_and(|at| cx.clock.now < at + cx.failover());
            let welcome = peer.is_some_and(|peer| !peer.disk_low && cx.clock.now >= peer.copy_after);
            if answers && welcome && !self.outbound.contains_key(&follower) {
                self.begin_outbound(follower, cx);
            }
        }
        for (follower, mut copy) in std::mem::take(&mut self.outbound) {
            if cx.clock.now < copy.progressed_at + GIVE_UP_AFTER && self.make_parts(&mut copy, cx) {
                self.send_parts(follower, &mut copy, cx);
                self.peers.entry(follower).or_default().copied_to = copy.end.map(|end| end.index);
                self.outbound.insert(follower, copy);
            } else {
                self.machine.close_stream(copy.copy);
            }
        }
    }

    /// The entries after this index are still to be taken by a follower that was sent a copy, and that answers.
    pub(super) fn needed_after_copies(&self, cx: &Host<M::Shared>) -> u64 {
        let needs = self.peers.iter().filter_map(|(&node, peer)| {
            let copied_to = peer.copied_to?;
            let answers = peer.follower_heard.is_some_and(|at| cx.clock.now < at + GIVE_UP_AFTER);
            let matched = self.raft.matched(node).filter(|_| answers && self.is_leader())?;
            Some(matched.max(copied_to)).filter(|&index| index >= self.log().base().index)
        });
        needs.min().unwrap_or(u64::MAX)
    }

    fn begin_outbound(&mut self, follower: NodeId, cx: &mut Host<M::Shared>) {
        tracing::debug!(group = %self.group, follower, "sending a copy");
        let copy = Outbound {
            copy: cx.random(),
            parts: VecDeque::new(),
            sent: 0,
            next_number: 0,
            pace: Pace { next_at: cx.clock.now },
            end: None,
            progressed_at: cx.clock.now,
            resend_at: cx.clock.now + RESEND_AFTER,
        };
        self.machine.open_stream(copy.copy);
        self.outbound.insert(follower, copy);
    }

    /// Returns false if the stream has broken.
    fn make_parts(&mut self, copy: &mut Outbound, cx: &Host<M::Shared>) -> bool {
        while copy.next_wake().is_some() && copy.pace.take(cx.settings.copy_bytes_per_s, cx) {
            let (chunks, end) = match self.machine.stream(copy.copy, cx.settings.chunk_bytes) {
                Streamed::More(chunks) => (chunks, None),
                Streamed::Last(chunks) => (chunks, Some(self.stream_end())),
                Streamed::Overrun => return false,
            };
            for bytes in chunks {
                let part =
                    Part { term: self.term(), copy: copy.copy, number: copy.next_number, bytes, end: None };
                copy.parts.push_back(part);
                copy.next_number += 1;
            }
            if let (Some(last), Some(end)) = (copy.parts.back_mut(), end) {
                copy.end = Some(end.0);
                last.end = Some(end);
            }
        }
        true
    }

    fn send_parts(&self, follower: NodeId, copy: &mut Outbound, cx: &mut Host<M::Shared>) {
        if cx.clock.now >= copy.resend_at {
            copy.resend_at = cx.clock.now + RESEND_AFTER;
            copy.sent = 0;
        }
        for part in copy.parts.iter().take(MAX_PARTS_IN_FLIGHT).skip(copy.sent) {
            let Part { term, copy, number, bytes, end } = part.clone();
            self.send(follower, ReplicaBody::Copy { term, copy, part: number, bytes, end }, cx);
        }
        copy.sent = copy.parts.len().min(MAX_PARTS_IN_FLIGHT);
    }

    pub(super) fn handle_copy_progress(&mut self, from: NodeId, id: u64, parts: u64, cx: &Host<M::Shared>) {
        let Some(copy) = self.outbound.get_mut(&from).filter(|copy| copy.copy == id) else { return };
        // Late parts can make a follower start over, and then it waits for parts that are no longer kept.
        if copy.parts.front().is_none_or(|part| part.number <= parts) {
            copy.progressed_at = cx.clock.now;
        }
        while copy.parts.front().is_some_and(|part| part.number < parts) {
            copy.parts.pop_front();
            copy.sent = copy.sent.saturating_sub(1);
            copy.resend_at = cx.clock.now + RESEND_AFTER;
        }
        if let (Some(end), true) = (copy.end, copy.parts.is_empty()) {
            self.close_outbound(from);
            self.raft.resume_after_copy(from, end.index);
        }
    }

    pub(super) fn handle_copy_refused(&mut self, from: NodeId, id: u64, cx: &Host<M::Shared>) {
        if self.outbound.get(&from).is_some_and(|copy| copy.copy == id) {
            self.close_outbound(from);
            self.peers.entry(from).or_default().copy_after = cx.clock.now + RETRY_AFTER_REFUSAL;
        }
    }

    pub(super) fn close_outbound(&mut self, follower: NodeId) {
        if let Some(copy) = self.outbound.remove(&follower) {
            self.machine.close_stream(copy.copy);
        }
    }

    pub(super) fn abandon_outbound(&mut self) {
        while let Some(&follower) = self.outbound.keys().next() {
            self.close_outbound(follower);
        }
    }

    pub(super) fn handle_copy(&mut self, from: NodeId, part: Part, cx: &mut Host<M::Shared>) {
        if !self.shares_history(part.term) || part.term < self.term() {
            return;
        }
        self.has_rejoined = true;
        let is_current = |inbound: &Inbound<M>| inbound.copy == part.copy;
        if part.number == 0 && !self.inbound.as_ref().is_some_and(is_current) {
            self.abandon_inbound(cx);
            self.begin_inbound(from, &part, cx);
        }
        let Some(inbound) = self.inbound.as_mut().filter(|inbound| is_current(inbound)) else {
            return self.send(from, ReplicaBody::CopyRefused { copy: part.copy }, cx);
        };
        inbound.heard_at = cx.clock.now;
        if part.number != inbound.received || inbound.end.is_some() {
            let progress = inbound.progress();
            return self.send(from, progress, cx);
        }
        if inbound.machine.load(&part.bytes).is_err() {
            return self.abandon_inbound(cx);
        }
        inbound.received += 1;
        cx.disk.submit(DiskOp::Chunk { file: inbound.file, bytes: part.bytes });
        if part.end.is_some() {
            inbound.end = part.end;
            cx.disk.submit(DiskOp::Seal { file: inbound.file });
        }
    }

    fn begin_inbound(&mut self, from: NodeId, first: &Part, cx: &mut Host<M::Shared>) {
        // A small group must not wait behind a large one that needs one copy after another.
        if !self.policy().is_small && *cx.budget.receiving.get_or_insert(self.group) != self.group {
            return;
        }
        tracing::info!(group = %self.group, from, "receiving a copy");
        self.inbound = Some(Inbound {
            from,
            term: first.term,
            copy: first.copy,
            file: cx.random(),
            machine: M::empty(self.group, cx),
            received: 0,
            written: 0,
            end: None,
            sealed: false,
            heard_at: cx.clock.now,
        });
    }

    pub(super) fn abandon_inbound(&mut self, cx: &mut Host<M::Shared>) {
        if let Some(inbound) = self.inbound.take() {
            cx.budget.receiving.take_if(|group| *group == self.group);
            cx.disk.submit(DiskOp::Discard { file: inbound.file });
        }
    }

    pub(super) fn handle_copy_file(&mut self, event: &DiskEvent, cx: &mut Host<M::Shared>) {
        let Some(inbound) = &mut self.inbound else { return };
        match *event {
            DiskEvent::ChunkWritten { file } if file == inbound.file => {
                inbound.written += 1;
                let (from, progress) = (inbound.from, inbound.progress());
                self.send(from, progress, cx);
            }
            DiskEvent::Sealed { file } if file == inbound.file => inbound.sealed = true,
            DiskEvent::FileFailed { file } if file == inbound.file => self.abandon_inbound(cx),
            _ => {}
        }
    }

    /// Offers a sealed copy to Raft, which takes it unless the log has caught up meanwhile.
    pub(super) fn install_copy(&mut self, cx: &mut Host<M::Shared>) {
        let Some(Inbound { from, term, copy, received, sealed: true, end: Some((at, members)), .. }) =
            &self.inbound
        else {
            return;
        };
        let done = ReplicaBody::CopyProgress { copy: *copy, parts: *received };
        let (from, term, at, members) = (*from, *term, *at, members.clone());
        self.process_ready(cx);
        self.raft.offer_copy(from, term, at, &members);
        self.sync_role(cx);
        self.process_ready(cx);
        self.abandon_inbound(cx);
        self.send(from, done, cx);
    }

    /// Raft has taken the copy in place of its log.
    pub(super) fn adopt_copy(&mut self, cx: &mut Host<M::Shared>) {
        let Some(Inbound { file, machine, end: Some((at, members)), .. }) = self.inbound.take() else {
            unreachable!("Raft is only ever offered a whole copy");
        };
        tracing::info!(group = %self.group, index = at.index, "copy installed");
        cx.budget.receiving.take_if(|group| *group == self.group);
        self.abandon_checkpoint(cx);
        self.machine = machine;
        self.comparison.borrow_state();
        self.members = members.clone();
        self.pending_members = None;
        self.raft.log_mut().reset(at);

        self.raft.set_applied(at.index);
        self.write_base(Some(file), at, members, cx);
    }
}
