//! The leader's side of a copy. A follower acknowledges the parts that it has written.
//!
//! A copy keeps a steady pace that any network can spare. Beyond that, it sends a part whenever all earlier ones are acknowledged. That
//! never queues more than one part ahead of a commit, and slows down by itself when the network, either node or the disk is busy.
//!
//! Parts that go unacknowledged may be lost, or may still queue for a narrow link, where repeats would crowd out all progress. So the
//! leader first sends a *probe* after them: an empty part of a copy that does not exist, which the follower refuses. If that refusal
//! comes and no acknowledgement has, the parts are no longer on their way, and the window is sent again.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use holdfast_wire::ids::{NodeId, Position};
use holdfast_wire::message::ReplicaBody;
use holdfast_wire::room::RoomNote;
use holdfast_wire::time::Now;

use super::chase::Chases;
use super::{MAX_PARTS_IN_FLIGHT, Part};
use crate::host::Host;
use crate::machine::{StateMachine, Streamed};
use crate::replica::checkpoint::Pace;
use crate::replica::core::Core;
use crate::replica::election::Election;

/// A node takes few large copies at a time, and its other homes keep offering their first parts meanwhile. So that one is this much
/// smaller than a chunk, which is still enough for the storage to take the file for a large one.
const FIRST_PART_ONE_IN: usize = 16;

#[derive(Debug)]
struct Outbound {
    /// Also names the stream.
    copy: u64,
    /// The parts that are made and not yet acknowledged, in order; the first `sent` are on their way.
    parts: VecDeque<Part>,
    sent: usize,
    /// How many may be. It is one until the follower has taken the first, since it may well refuse.
    window: usize,
    next_number: u64,
    steady_pace: Pace,
    /// As a checkpoint's, which costs the node about the same.
    top_pace: Pace,
    end: Option<Position>,
    began_at: Now,
    progressed_at: Now,
    probe_at: Now,
    /// Names the probes that were sent since the last acknowledgement or repeat.
    probe: Option<u64>,
}

impl Outbound {
    fn next_wake(&self) -> Option<Now> {
        let pace = if self.parts.is_empty() { &self.top_pace } else { &self.steady_pace };
        (self.end.is_none() && self.parts.len() < self.window)
            .then_some(pace.next_at.max(self.top_pace.next_at))
    }

    /// Returns false if the stream has broken.
    fn make_parts<M: StateMachine>(&mut self, core: &Core, machine: &mut M, cx: &Host<M::Shared>) -> bool {
        while self.next_wake().is_some_and(|due| cx.clock.now >= due) {
            let steady = cx.settings.copy_bytes_per_s;
            self.steady_pace.take(steady, cx);
            self.top_pace.take(cx.settings.checkpoint_bytes_per_s.max(steady), cx);
            let one_in = if self.next_number == 0 { FIRST_PART_ONE_IN } else { 1 };
            let (chunks, end) = match machine.stream(self.copy, cx.settings.chunk_bytes.div_ceil(one_in)) {
                Streamed::More(chunks) => (chunks, None),
                Streamed::Pending => break,
                Streamed::Last(chunks) => (chunks, Some(core.applied_state())),
                Streamed::Overrun => return false,
            };
            for bytes in chunks {
                let part =
                    Part { term: core.term(), copy: self.copy, number: self.next_number, bytes, end: None };
                self.parts.push_back(part);
                self.next_number += 1;
            }
            if let (Some(last), Some(end)) = (self.parts.back_mut(), end) {
                self.end = Some(end.0);
                last.end = Some(end);
            }
        }
        true
    }

    fn send_parts<S>(&mut self, core: &Core, follower: NodeId, cx: &mut Host<S>) {
        if self.sent == 0 {
            self.probe_at = cx.clock.now + cx.timers.stall;
        } else if cx.clock.now >= self.probe_at {
            self.send_probe(core, follower, cx);
        }
        for part in self.parts.iter().take(self.window).skip(self.sent) {
            let Part { term, copy, number, bytes, end } = part.clone();
            core.send(follower, ReplicaBody::Copy { term, copy, part: number, bytes, end }, cx);
        }
        self.sent = self.parts.len().min(self.window).max(self.sent);
    }

    fn send_probe<S>(&mut self, core: &Core, follower: NodeId, cx: &mut Host<S>) {
        self.probe_at = cx.clock.now + cx.timers.stall;
        let copy = *self.probe.get_or_insert_with(|| cx.random());
        // Any part but the first, which would begin a copy.
        let probe = ReplicaBody::Copy { term: core.term(), copy, part: 1, bytes: Bytes::new(), end: None };
        core.send(follower, probe, cx);
    }
}

/// The copies on their way, one for each follower at most.
#[derive(Debug, Default)]
pub(in crate::replica) struct CopySender {
    outbound: BTreeMap<NodeId, Outbound>,
    chases: Chases,
}

impl CopySender {
    pub fn next_wake(&self) -> Option<Now> {
        self.outbound.values().filter_map(Outbound::next_wake).min()
    }

    pub fn is_sending(&self) -> bool {
        !self.outbound.is_empty()
    }

    /// See [`Chases::outruns`].
    pub fn outruns(&self) -> impl Iterator<Item = (NodeId, u32, bool)> {
        self.chases.outruns()
    }

    pub fn advance<M: StateMachine>(
        &mut self,
        core: &mut Core,
        election: &Election,
        machine: &mut M,
        cx: &mut Host<M::Shared>,
    ) {
        // Not only once it leads: its first entry may need this very follower in order to commit.
        if !core.is_leader() {
            return;
        }
        self.chases.review(core, election, |follower| self.outbound.contains_key(&follower), cx);
        for follower in core.raft.followers_needing_copy() {
            let peer = core.peers.get(follower);
            let answers = peer.is_some_and(|peer| peer.has_answered_within(cx.timers.stall, cx.clock.now));
            let welcome = peer.is_some_and(|peer| {
                !peer.disk_low && peer.room != RoomNote::Unhoused && cx.clock.now >= peer.copy_after
            });
            if answers && welcome && !self.outbound.contains_key(&follower) {
                self.begin(core, machine, follower, cx);
            }
        }
        for (follower, mut copy) in std::mem::take(&mut self.outbound) {
            if cx.clock.now >= copy.progressed_at + cx.timers.give_up {
                machine.close_stream(copy.copy);
            } else if copy.make_parts(core, machine, cx) {
                copy.send_parts(core, follower, cx);
                core.peers.entry(follower).copied_to = copy.end.map(|end| end.index);
                self.outbound.insert(follower, copy);
            } else {
                self.chases.note_outrun(follower, core);
                machine.close_stream(copy.copy);
            }
        }
    }

    fn begin<M: StateMachine>(
        &mut self,
        core: &Core,
        machine: &mut M,
        follower: NodeId,
        cx: &mut Host<M::Shared>,
    ) {
        tracing::debug!(group = %core.group, follower, "sending a copy");
        let copy = Outbound {
            copy: cx.random(),
            parts: VecDeque::new(),
            sent: 0,
            window: 1,
            next_number: 0,
            steady_pace: Pace { next_at: cx.clock.now },
            top_pace: Pace { next_at: cx.clock.now },
            end: None,
            began_at: cx.clock.now,
            progressed_at: cx.clock.now,
            probe_at: cx.clock.now + cx.timers.stall,
            probe: None,
        };
        machine.open_stream(copy.copy);
        self.chases.note_begun(follower, core);
        self.outbound.insert(follower, copy);
    }

    pub fn handle_progress<M: StateMachine>(
        &mut self,
        core: &mut Core,
        machine: &mut M,
        from: NodeId,
        id: u64,
        (parts, window): (u64, u8),
        cx: &Host<M::Shared>,
    ) {
        let Some(copy) = self.outbound.get_mut(&from).filter(|copy| copy.copy == id) else { return };
        copy.window = usize::from(window).clamp(1, MAX_PARTS_IN_FLIGHT);
        // Late parts can make a follower start over, and then it waits for parts that are no longer kept.
        if copy.parts.front().is_none_or(|part| part.number <= parts) {
            copy.progressed_at = cx.clock.now;
        }
        while copy.parts.front().is_some_and(|part| part.number < parts) {
            copy.parts.pop_front();
            copy.sent = copy.sent.saturating_sub(1);
            copy.probe_at = cx.clock.now + cx.timers.stall;
            copy.probe = None;
        }
        if let (Some(end), true) = (copy.end, copy.parts.is_empty()) {
            self.chases.note_copied(from, end.index, cx.clock.now - copy.began_at, cx);
            self.close(machine, from);
            core.raft.resume_after_copy(from, end.index);
        }
    }

    pub fn handle_refusal<M: StateMachine>(
        &mut self,
        core: &mut Core,
        machine: &mut M,
        from: NodeId,
        id: u64,
        cx: &Host<M::Shared>,
    ) {
        let Some(copy) = self.outbound.get_mut(&from) else { return };
        if copy.probe == Some(id) {
            copy.probe = None;
            copy.sent = 0;
        } else if copy.copy == id {
            self.close(machine, from);
            core.peers.entry(from).copy_after = cx.clock.now + cx.timers.failover;
        }
    }

    pub fn close<M: StateMachine>(&mut self, machine: &mut M, follower: NodeId) {
        if let Some(copy) = self.outbound.remove(&follower) {
            machine.close_stream(copy.copy);
        }
    }

    pub fn close_all<M: StateMachine>(&mut self, machine: &mut M) {
        self.chases = Chases::default();
        while let Some(&follower) = self.outbound.keys().next() {
            self.close(machine, follower);
        }
    }

    /// The entries after this index are still to be taken by a follower that was sent a copy, and that answers.
    pub fn needed_after<S>(core: &Core, cx: &Host<S>) -> u64 {
        let needs = core.peers.iter().filter_map(|(node, peer)| {
            let copied_to = peer.copied_to?;
            let answers = peer.has_answered_within(cx.timers.give_up, cx.clock.now);
            let matched = core.raft.matched(node).filter(|_| answers && core.is_leader())?;
            Some(matched.max(copied_to)).filter(|&index| index >= core.log().base().index)
        });
        needs.min().unwrap_or(u64::MAX)
    }
}
