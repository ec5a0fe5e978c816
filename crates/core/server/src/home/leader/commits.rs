//! Voting on a prepare, and enacting its decision.

use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{Peer, TryKey};
use holdfast_wire::message::{Decision, HomeReply, Prepare, Refusal, SETTLE_DELAY_STEP, Vote};
use holdfast_wire::ops::Ops;
use holdfast_wire::outcome::Outcome;
use holdfast_wire::space::{Lines, PAGE_BYTES};
use holdfast_wire::time::{Now, Time};

use super::Leader;
use super::settle::Settling;
use crate::home::locks::{Access, Mode, accesses};
use crate::home::state::{Command, Report, State, Yes};
use crate::home::tenure::Tenure;
use crate::host::Host;

/// The witness settles first, so that usually only one participant does.
const WITNESS_HEAD_START: Duration = Duration::from_millis(100);

/// A try that holds locks here.
pub(super) struct Open {
    pub proposal: Time,
    /// What it has locked.
    pub ops: Ops,
    /// Its serial, if this home is its witness.
    pub serial: Option<u64>,
    /// None if it was prepared under an earlier leader.
    pub coordinator: Option<Peer>,
    /// Its decision is in the log, and is enacted when that is applied.
    pub decided: bool,
    pub settle_at: Now,
    pub settling: Option<Box<Settling>>,
}

impl Open {
    fn new(yes: &Yes, coordinator: Option<Peer>, settle_at: Now) -> Open {
        let serial = yes.witness.map(|witness| witness.serial);
        let settle_at = if serial.is_some() { settle_at } else { settle_at + WITNESS_HEAD_START };
        Open {
            proposal: yes.proposal,
            ops: yes.ops.clone(),
            serial,
            coordinator,
            decided: false,
            settle_at,
            settling: None,
        }
    }
}

impl Leader {
    /// Takes over the tries that earlier leaders prepared, locks first.
    pub(super) fn inherit(&mut self, state: &State, cx: &Host) {
        for (&key, prepared) in &state.prepared {
            self.witnessed.extend(prepared.yes.witness.map(|witness| ((key.epoch, witness.serial), key)));
            if let Some(decision) = prepared.enacted {
                self.batch.push(Command::Decide(key, decision));
                continue;
            }
            let mut open = Open { settle_at: cx.clock.now, ..Open::new(&prepared.yes, None, cx.clock.now) };
            if planted(Bug::ReadLocksLostOnFailover) {
                open.ops = crate::planted::without_reads(&open.ops);
            }
            accesses(&open.ops).for_each(|access| self.locks.lock(access, open.proposal));
            self.open.insert(key, open);
        }
    }

    pub(super) fn handle_prepare(&mut self, from: Peer, prepare: Prepare, state: &State, cx: &mut Host) {
        let (key, age) = (prepare.key, prepare.age);
        // This comes before any refusal: a no must never answer a repeat of a prepare that got a yes.
        if !self.take_order(&prepare, cx) {
            // A repeat of one that this leader accepted is answered by the first one's vote.
            if self.open.get(&key).is_none_or(|open| open.coordinator != Some(from)) {
                self.reply(from, HomeReply::Vote(key, Vote::Unsure), cx);
            }
            return;
        }
        match self.validate(&prepare, state, cx) {
            Ok(proposal) => self.accept(from, prepare, proposal, state, cx),
            Err(refusal) => {
                if let Refusal::Conflict(offset) = refusal {
                    self.count_conflict(offset);
                }
                self.reply(from, HomeReply::Vote(key, Vote::No(refusal)), cx);
            }
        }
        if !self.claims.is_empty() {
            let accepted = self.open.contains_key(&key);
            self.claims.release(age, |lines| !accepted || self.locks.earliest_write(lines).is_some());
        }
    }

    pub(super) fn is_named_in(&self, prepare: &Prepare) -> bool {
        prepare.participants.iter().any(|to| (to.home, to.term) == (self.home, self.term))
    }

    /// Whether this leader, and no other, is seeing the prepare for the first and last time.
    fn take_order(&mut self, prepare: &Prepare, cx: &Host) -> bool {
        let TryKey { epoch, order, .. } = prepare.key;
        let named = self.is_named_in(prepare) || planted(Bug::PrepareAcceptedInAnyTerm);
        if !named || (epoch < self.orders_pruned_below && cx.view.is_fenced(epoch)) {
            return false;
        }
        let last = self.orders.entry(epoch).or_default();
        let is_new = order > *last;
        *last = order.max(*last);
        is_new
    }

    /// Returns the time to propose.
    fn validate(&mut self, prepare: &Prepare, state: &State, cx: &Host) -> Result<Time, Refusal> {
        let epoch = prepare.key.epoch;
        if cx.view.is_fenced(epoch) && !planted(Bug::IgnoredFence) {
            return Err(Refusal::Fenced(epoch));
        }
        // A participant that does not exist could never be asked, and the locks would stay.
        let names_stranger = prepare.participants.iter().any(|to| to.home as usize >= cx.view.homes.len());
        if !prepare.ops.is_valid()
            || names_stranger
            || cx.shared.lease.is_wild(prepare.after, self.clock, &cx.clock)
        {
            return Err(Refusal::Malformed);
        }
        let is_closed = prepare.witness.is_some_and(|witness| {
            self.askers.contains_key(&(epoch, witness.serial))
                || state.books.ledgers.outcome(epoch, witness.serial).is_some()
        });
        // A copy of the program may have sent another try under the same id.
        let is_taken =
            prepare.witness.is_some_and(|witness| self.witnessed.contains_key(&(epoch, witness.serial)));
        if is_taken && !planted(Bug::CopiesShareIds) {
            return Err(Refusal::Stale);
        }
        if (is_closed && !planted(Bug::WitnessAcceptsClosedId)) || self.seat.handing_over {
            return Err(Refusal::Stale);
        }
        for access in accesses(&prepare.ops) {
            match access {
                Access::Lines { lines, mode, validate } => {
                    self.check_lines(lines, mode, validate, prepare, state, cx)?
                }
                Access::Zero(range) if !self.may_zero(&range, prepare.map_version, state, cx) => {
                    return Err(Refusal::WrongHome);
                }
                Access::Zero(range) => {
                    let taken =
                        self.locks.first_in(range.clone()).or(self.claims.refuses_zero(range, prepare.age));
                    taken.map_or(Ok(()), |page| Err(Refusal::Conflict(page * PAGE_BYTES as u64)))?;
                }
            }
        }
        self.clock = self.clock.max(prepare.after);
        let proposal = self.clock.next().ok_or(Refusal::Stale)?;
        // The epoch may have been fenced by then, and this node would not know.
        if proposal >= cx.shared.lease.get().extend(prepare.lease) && !planted(Bug::LeaseIgnored) {
            return Err(Refusal::Stale);
        }
        Ok(proposal)
    }

    fn check_lines(
        &self,
        lines: Lines,
        mode: Mode,
        validate: bool,
        prepare: &Prepare,
        state: &State,
        cx: &Host,
    ) -> Result<(), Refusal> {
        let slot = state.books.tenures.slot_of(lines.page);
        let Tenure::Held { since, .. } = state.books.tenures.of_slot(slot) else {
            return Err(Refusal::WrongHome);
        };
        // A page that was emptied before the slot came may have left no trace here.
        let is_from_before = prepare.read_at < since && !planted(Bug::ReadFromBeforeMoveAccepted);
        if self.is_frozen(slot) || (validate && is_from_before) {
            Err(Refusal::Stale)
        } else if mode != Mode::Read && self.seat.out_of_room {
            Err(Refusal::NoSpace)
        } else if self.locks.blocks(lines, mode)
            || (validate
                && state.pages.get(lines.page).changed_at(lines.mask, prepare.read_at) > prepare.read_at)
            || self.claims.refuses(lines, mode, prepare.age, cx.clock.now)
        {
            Err(Refusal::Conflict(lines.offset()))
        } else {
            Ok(())
        }
    }

    fn accept(&mut self, from: Peer, prepare: Prepare, proposal: Time, state: &State, cx: &Host) {
        let Prepare { key, participants, witness, direct, settle_delay, ops, .. } = prepare;
        for access in accesses(&ops) {
            match &access {
                Access::Lines { mode: Mode::Read, .. } => {}
                Access::Lines { lines, .. } => self.feed.note_write(lines.page, proposal),
                Access::Zero(range) => self.feed.note_zero(range.clone(), proposal),
            }
            if let Access::Lines { lines, .. } = access {
                *self.load.entry(state.books.tenures.slot_of(lines.page)).or_default() += 1;
            }
            self.locks.lock(access, proposal);
        }
        let report = match from {
            Peer::Compute(coordinator)
                if direct && !self.seat.reconfiguring && self.seat.voters.len() > 1 =>
            {
                self.batch.mark_reports();
                Some(Box::new(Report {
                    coordinator,
                    voters: self.seat.voters.iter().map(|&(voter, _)| voter).collect(),
                }))
            }
            _ => None,
        };
        self.witnessed.extend(witness.map(|witness| ((key.epoch, witness.serial), key)));
        let yes = Yes { key, proposal, participants, witness, report, ops };
        let settle_at = cx.clock.now
            + cx.shared.config.layout.timing.settle()
            + SETTLE_DELAY_STEP * u32::from(settle_delay);
        self.open.insert(key, Open::new(&yes, Some(from), settle_at));
        self.batch.push(Command::Prepare(yes));
    }

    /// The yes is durable at a majority.
    pub(super) fn vote_yes(&mut self, yes: &Yes, cx: &mut Host) {
        if let Some(&Open { coordinator: Some(coordinator), decided: false, .. }) = self.open.get(&yes.key) {
            self.reply(coordinator, HomeReply::Vote(yes.key, Vote::Yes(yes.proposal)), cx);
        }
    }

    pub(super) fn decide(&mut self, key: TryKey, decision: Decision, state: &mut State) {
        if let Some(open) = self.open.get_mut(&key).filter(|open| !open.decided) {
            open.decided = true;
            self.batch.push(Command::Decide(key, decision));
            // An abort need not wait for its yes to be applied, by when its own retry may have met its locks.
            if decision == Decision::Abort {
                let (ops, proposal) = (std::mem::take(&mut open.ops), open.proposal);
                self.unlock(&ops, proposal);
            }
            self.enact(key, decision, state);
        }
    }

    /// Makes the try's writes, and frees its lines. Does nothing before the try's yes is applied.
    fn enact(&mut self, key: TryKey, decision: Decision, state: &mut State) {
        let time = match decision {
            Decision::Commit(time) => time,
            Decision::Abort => Time::ZERO,
        };
        if !state.enact_early(key, decision, &mut self.versions) {
            return;
        }
        let Some(open) = self.open.remove(&key) else { return };
        // Whoever writes next what this try only read must come after it too.
        if !planted(Bug::ClockNotRaisedByCommit) {
            self.clock = self.clock.max(time);
        }
        self.commits += u64::from(decision != Decision::Abort);
        self.unlock(&open.ops, open.proposal);
    }

    fn unlock(&mut self, ops: &Ops, proposal: Time) {
        for access in accesses(ops) {
            self.locks.unlock(&access, proposal);
            self.stir(access);
        }
    }

    pub(super) fn apply_decision(
        &mut self,
        key: TryKey,
        decision: Decision,
        state: &mut State,
        cx: &mut Host,
    ) {
        if self.open.contains_key(&key) {
            self.enact(key, decision, state);
        }
        if let Some(witness) = state.prepared.get(&key).and_then(|prepared| prepared.yes.witness) {
            let (epoch, serial) = (key.epoch, witness.serial);
            self.witnessed.remove(&(epoch, serial));
            if decision != Decision::Abort {
                self.answer_askers(epoch, serial, Some(Outcome::Committed), Some(key.tag), cx);
            } else if planted(Bug::AbortLeavesIdOpen) {
                self.answer_askers(epoch, serial, Some(Outcome::Aborted), None, cx);
            } else if self.askers.contains_key(&(epoch, serial)) {
                self.batch.push(Command::Close { epoch, serial });
            }
        }
    }
}
