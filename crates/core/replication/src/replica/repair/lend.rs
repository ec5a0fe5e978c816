//! Answering a peer that is being repaired. Any replica does, whatever its own condition: entries come from its disk, where each
//! has a checksum, and pages from its memory, with word of which are wrong.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use holdfast_wire::disk::{DiskOp, Entry, Outline};
use holdfast_wire::identity::generation;
use holdfast_wire::ids::NodeId;
use holdfast_wire::message::{HeldState, Inventory, RepairMessage, ReplicaBody, ReplicaMessage, StatePart};
use holdfast_wire::space::PageNo;
use holdfast_wire::time::Now;

use super::Damage;
use crate::host::Host;
use crate::machine::{StateMachine, StreamId, Streamed};
use crate::replica::Replica;
use crate::replica::recovery::reply_as_absent;

const IDLE_LOAN_TIMEOUT: Duration = Duration::from_secs(4);
/// How many pages one message names at most.
pub(super) const MAX_NAMED_PAGES: usize = 16 << 10;

/// Each peer waits for one read, and has one stream, at most.
#[derive(Default)]
pub(crate) struct Lender {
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

impl<M: StateMachine> Replica<M> {
    pub(super) fn lend_entries(&mut self, to: NodeId, from: u64, cx: &mut Host<M::Shared>) {
        // Asking what there is must not hold up a request for entries.
        if self.lender.readers.get(&to).is_none_or(|&awaited| awaited == 0 && from > 0) {
            // One read answers all who wait for the same. Each of them may then ask again, so more would pile up on a slow disk.
            if !self.lender.readers.values().any(|&awaited| awaited == from) {
                cx.disk.submit(DiskOp::Read { group: self.group, from, most_bytes: cx.settings.chunk_bytes });
            }
            self.lender.readers.insert(to, from);
        }
    }

    pub(in crate::replica) fn handle_read(
        &mut self,
        from: u64,
        outline: &Option<Outline>,
        entries: &[Entry],
        cx: &mut Host<M::Shared>,
    ) {
        // The disk may still hold a log that was given up by force, which must not go out under a later term.
        let (term, is_of_term) = match &self.damage {
            Some(Damage::Mending(mending)) => (mending.term(), true),
            _ => (
                self.term(),
                outline.as_ref().is_some_and(|it| generation(it.last.term) == generation(self.term())),
            ),
        };
        let entries = if entries.is_empty() { &self.loose_entries_from(from, cx) } else { entries };
        while let Some((&reader, _)) = self.lender.readers.iter().find(|(_, index)| **index == from) {
            self.lender.readers.remove(&reader);
            let inventory = Inventory {
                term,
                leads: self.leading.is_some(),
                state: self.held_state(),
                outline: outline.clone().filter(|_| is_of_term),
                from,
                entries: if is_of_term { entries.to_vec() } else { Vec::new() },
            };
            self.send_repair(reader, RepairMessage::Inventory(Box::new(inventory)), cx);
        }
    }

    fn held_state(&self) -> Option<HeldState> {
        if let Some(Damage::Mending(mending)) = &self.damage {
            return mending.draft.as_ref().map(|draft| draft.held());
        }
        if let Some(Damage::Zeroed { .. }) = self.damage {
            return None;
        }
        let (at, members) = self.stream_end();
        Some(HeldState { at, members, lost_pages: 0 })
    }

    /// The machine of [`Replica::held_state`]. If it is replaced, its streams break.
    fn lent_machine(&mut self) -> Option<&mut M> {
        match &mut self.damage {
            Some(Damage::Mending(mending)) => mending.draft.as_mut().map(|draft| &mut draft.machine),
            Some(Damage::Zeroed { .. }) => None,
            _ => Some(&mut self.machine),
        }
    }

    pub(super) fn lend_state(
        &mut self,
        to: NodeId,
        stream: u64,
        part: u64,
        only: Vec<PageNo>,
        cx: &mut Host<M::Shared>,
    ) {
        if part == 0 && self.lender.loans.get(&to).is_none_or(|loan| loan.stream != stream) {
            self.end_loan(to);
            let opening = cx.random();
            if let Some(machine) = self.lent_machine() {
                machine.open_stream_of(opening, &only);
                let loan = Loan {
                    stream,
                    opening,
                    only,
                    parts: VecDeque::new(),
                    first_part: 0,
                    asked_at: cx.clock.now,
                };
                self.lender.loans.insert(to, loan);
            }
        }
        let mut content = StatePart::Broken;
        let mut opening = 0;
        if let Some(mut loan) = self.lender.loans.remove(&to) {
            if loan.stream == stream {
                opening = loan.opening;
                content = self.part_of(&mut loan, part, cx);
            }
            self.lender.loans.insert(to, loan);
        }
        self.send_repair(to, RepairMessage::Part { stream, opening, part, content }, cx);
    }

    fn part_of(&mut self, loan: &mut Loan, part: u64, cx: &Host<M::Shared>) -> StatePart {
        loan.asked_at = cx.clock.now;
        if part == loan.first_part + 1 && loan.parts.pop_front().is_some() {
            loan.first_part = part;
        }
        while loan.parts.is_empty() {
            let streamed =
                self.lent_machine().map(|machine| machine.stream(loan.opening, cx.settings.chunk_bytes));
            match streamed {
                Some(Streamed::More(chunks)) => loan.parts.extend(chunks.into_iter().map(StatePart::Chunk)),
                Some(Streamed::Last(chunks)) => {
                    loan.parts.extend(chunks.into_iter().map(StatePart::Chunk));
                    self.end_stream(loan);
                }
                Some(Streamed::Overrun) | None => loan.parts.push_back(StatePart::Broken),
            }
        }
        if part == loan.first_part { loan.parts[0].clone() } else { StatePart::Broken }
    }

    fn end_stream(&self, loan: &mut Loan) {
        if let Some(Damage::Mending(mending)) = &self.damage
            && let Some(draft) = &mending.draft
        {
            let lost: Vec<PageNo> = match loan.only.is_empty() {
                true => draft.lost.iter().copied().collect(),
                false => loan.only.iter().copied().filter(|page| draft.lost.contains(page)).collect(),
            };
            loan.parts.extend(lost.chunks(MAX_NAMED_PAGES).map(|pages| StatePart::Lost(pages.to_vec())));
        }
        let HeldState { at, members, .. } = self.held_state().expect("it was just streamed");
        loan.parts.push_back(StatePart::End(at, members));
    }

    fn end_loan(&mut self, peer: NodeId) {
        if let Some(loan) = self.lender.loans.remove(&peer)
            && let Some(machine) = self.lent_machine()
        {
            machine.close_stream(loan.opening);
        }
    }

    pub(super) fn end_all_loans(&mut self) {
        while let Some(&peer) = self.lender.loans.keys().next() {
            self.end_loan(peer);
        }
    }

    pub(super) fn end_idle_loans(&mut self, cx: &Host<M::Shared>) {
        let is_idle = |loan: &Loan| cx.clock.now > loan.asked_at + IDLE_LOAN_TIMEOUT;
        while let Some((&peer, _)) = self.lender.loans.iter().find(|(_, loan)| is_idle(loan)) {
            self.end_loan(peer);
        }
    }
}
