//! Answering a peer that is being repaired. Any replica does, whatever its own condition: entries come from its disk, where each
//! has a checksum, and pages from its state, with word of which are wrong.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use holdfast_wire::disk::DiskOp;
use holdfast_wire::ids::{GroupId, NodeId};
use holdfast_wire::message::{HeldState, Inventory, RepairMessage, ReplicaBody, ReplicaMessage, StatePart};
use holdfast_wire::space::PageNo;
use holdfast_wire::time::Now;

use crate::host::Host;
use crate::machine::{StateMachine, StreamId, Streamed};
use crate::replica::core::reply_as_absent;

/// How many pages one message names at most.
pub(super) const MAX_NAMED_PAGES: usize = 16 << 10;

/// Each peer waits for one read, and has one stream, at most.
#[derive(Default)]
pub(super) struct Lender {
    /// Who waits for the disk, and for the entries from which index.
    readers: BTreeMap<NodeId, u64>,
    loans: BTreeMap<NodeId, Loan>,
}

struct Loan {
    /// As the peer calls it, and as the machine does.
    stream: u64,
    opening: StreamId,
    only: Vec<PageNo>,
    /// The parts that are made, from the one that was last asked for.
    parts: VecDeque<StatePart>,
    first_part: u64,
    asked_at: Now,
}

/// Answers for a group that this node has no replica of, so that the asker need not wait for it.
pub fn offer_nothing<S>(to: NodeId, asked: &ReplicaMessage, cx: &mut Host<S>) {
    if let ReplicaBody::Repair(RepairMessage::Ask { from }) = asked.body {
        let nothing = Box::new(Inventory { from, ..Inventory::default() });
        reply_as_absent(to, asked, ReplicaBody::Repair(RepairMessage::Inventory(nothing)), cx);
    }
}

/// The state that a replica can lend: its own, or its draft. If the machine is replaced, its streams break.
pub(super) struct Lendable<'a, M> {
    pub machine: &'a mut M,
    pub held: HeldState,
    /// A draft's pages that may hold anything.
    pub lost: Option<&'a BTreeSet<PageNo>>,
}

impl Loan {
    fn part<M: StateMachine>(
        &mut self,
        part: u64,
        mut state: Option<Lendable<M>>,
        cx: &Host<M::Shared>,
    ) -> StatePart {
        self.asked_at = cx.clock.now;
        if part == self.first_part + 1 && self.parts.pop_front().is_some() {
            self.first_part = part;
        }
        while self.parts.is_empty() {
            match &mut state {
                Some(state) => self.make_parts(state, cx.settings.chunk_bytes),
                None => self.parts.push_back(StatePart::Broken),
            }
        }
        if part == self.first_part { self.parts[0].clone() } else { StatePart::Broken }
    }

    fn make_parts<M: StateMachine>(&mut self, state: &mut Lendable<M>, chunk_bytes: usize) {
        match state.machine.stream(self.opening, chunk_bytes) {
            Streamed::More(chunks) => self.parts.extend(chunks.into_iter().map(StatePart::Chunk)),
            // The asker takes it for progress, and comes back at once.
            Streamed::Pending => self.parts.push_back(StatePart::Chunk(Bytes::new())),
            Streamed::Last(chunks) => {
                self.parts.extend(chunks.into_iter().map(StatePart::Chunk));
                if let Some(lost) = state.lost {
                    self.name_lost_pages(lost);
                }
                self.parts.push_back(StatePart::End(state.held.at, state.held.members.clone()));
            }
            Streamed::Overrun => self.parts.push_back(StatePart::Broken),
        }
    }

    fn name_lost_pages(&mut self, lost: &BTreeSet<PageNo>) {
        let lost: Vec<PageNo> = match self.only.is_empty() {
            true => lost.iter().copied().collect(),
            false => self.only.iter().copied().filter(|page| lost.contains(page)).collect(),
        };
        self.parts.extend(lost.chunks(MAX_NAMED_PAGES).map(|pages| StatePart::Lost(pages.to_vec())));
    }
}

impl Lender {
    /// Has the disk read the entries from that index on, for `to`.
    pub fn lend_entries<S>(&mut self, group: GroupId, to: NodeId, from: u64, cx: &mut Host<S>) {
        // Asking what there is must not hold up a request for entries.
        if self.readers.get(&to).is_none_or(|&awaited| awaited == 0 && from > 0) {
            // One read answers all who wait for the same. Each of them may then ask again, so more would pile up on a slow disk.
            if !self.readers.values().any(|&awaited| awaited == from) {
                cx.disk.submit(DiskOp::Read { group, from, most_bytes: cx.settings.chunk_bytes });
            }
            self.readers.insert(to, from);
        }
    }

    /// One of those who wait for the entries from that index on.
    pub fn take_reader(&mut self, from: u64) -> Option<NodeId> {
        let (&reader, _) = self.readers.iter().find(|(_, index)| **index == from)?;
        self.readers.remove(&reader);
        Some(reader)
    }

    /// Returns the answer to a peer's request for one part of a stream.
    pub fn lend_state<M: StateMachine>(
        &mut self,
        mut state: Option<Lendable<M>>,
        to: NodeId,
        stream: u64,
        part: u64,
        only: Vec<PageNo>,
        cx: &mut Host<M::Shared>,
    ) -> RepairMessage {
        if part == 0 && self.loans.get(&to).is_none_or(|loan| loan.stream != stream) {
            self.end_loan(to, state.as_mut().map(|state| &mut *state.machine));
            let opening = cx.random();
            if let Some(Lendable { machine, .. }) = &mut state {
                machine.open_stream_of(opening, &only);
                let loan = Loan {
                    stream,
                    opening,
                    only,
                    parts: VecDeque::new(),
                    first_part: 0,
                    asked_at: cx.clock.now,
                };
                self.loans.insert(to, loan);
            }
        }
        let Some(loan) = self.loans.get_mut(&to).filter(|loan| loan.stream == stream) else {
            return RepairMessage::Part { stream, opening: 0, part, content: StatePart::Broken };
        };
        RepairMessage::Part { stream, opening: loan.opening, part, content: loan.part(part, state, cx) }
    }

    fn end_loan<M: StateMachine>(&mut self, peer: NodeId, machine: Option<&mut M>) {
        if let Some(loan) = self.loans.remove(&peer)
            && let Some(machine) = machine
        {
            machine.close_stream(loan.opening);
        }
    }

    pub fn end_all_loans<M: StateMachine>(&mut self, mut machine: Option<&mut M>) {
        while let Some(&peer) = self.loans.keys().next() {
            self.end_loan(peer, machine.as_deref_mut());
        }
    }

    pub fn end_idle_loans<M: StateMachine>(&mut self, mut machine: Option<&mut M>, cx: &Host<M::Shared>) {
        let is_idle = |loan: &Loan| cx.clock.now > loan.asked_at + cx.timers.give_up;
        while let Some((&peer, _)) = self.loans.iter().find(|(_, loan)| is_idle(loan)) {
            self.end_loan(peer, machine.as_deref_mut());
        }
    }
}
