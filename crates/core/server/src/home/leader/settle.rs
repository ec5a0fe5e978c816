//! Settling a try without its coordinator, and telling others what became of one.

use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::identity::generation;
use holdfast_wire::ids::{Epoch, GroupId, HomeId, Peer, Term, TryId, TryKey};
use holdfast_wire::message::{Decision, HomeReply, HomeRequest, Message, Participant, Testimony, Way};
use holdfast_wire::outcome::Outcome;
use holdfast_wire::time::Time;

use super::Leader;
use crate::home::claims::Waiter;
use crate::home::state::{Command, State};
use crate::host::Host;

/// Inquiries are repeated, less and less often, until the asked home has a leader again.
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LAST_RETRY: Duration = Duration::from_millis(200);
const MAX_ASKERS_OF_ONE_TRY: usize = 16;

pub(super) struct Settling {
    /// The participants that have not yet said yes.
    unheard: Vec<Participant>,
    largest_proposal: Time,
    retry: Duration,
}

impl Leader {
    /// The connection to this coordinator has closed, so it is probably dead.
    pub fn hurry_tries_of(&mut self, coordinator: Peer, cx: &Host) {
        self.claims.note_disconnected(coordinator, cx.clock.now);
        self.latecomers.remove(&coordinator);
        for open in self.open.values_mut().filter(|open| open.coordinator == Some(coordinator)) {
            open.settle_at = open
                .settle_at
                .min(cx.clock.now + if open.serial.is_some() { Duration::ZERO } else { FIRST_RETRY });
        }
    }

    /// The home has a leader again, so the tries that wait for its word need not wait for their next turn.
    pub fn inquire_again(&mut self, home: HomeId, state: &mut State, cx: &mut Host) {
        let awaits = |settling: &Settling| settling.unheard.iter().any(|other| other.home == home);
        let waiting = self
            .open
            .iter()
            .filter(|(_, open)| !open.decided && open.settling.as_deref().is_some_and(awaits));
        for key in waiting.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.settle(key, state, cx);
        }
    }

    pub(super) fn settle_overdue(&mut self, state: &mut State, cx: &mut Host) {
        let overdue = self.open.iter().filter(|(key, open)| {
            !open.decided
                && (cx.clock.now >= open.settle_at
                    || (open.settling.is_none() && cx.view.is_fenced(key.epoch)))
        });
        for key in overdue.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.settle(key, state, cx);
        }
    }

    pub(super) fn settle(&mut self, key: TryKey, state: &mut State, cx: &mut Host) {
        let Some(open) = self.open.get_mut(&key) else { return };
        // This home's own yes has to be durable before it can count.
        let Some(yes) = state.prepared.get(&key).map(|prepared| &prepared.yes) else {
            open.settle_at = cx.clock.now;
            return;
        };
        let settling = open.settling.get_or_insert_with(|| {
            let unheard = yes.participants.iter().filter(|other| other.home != self.home).collect();
            Box::new(Settling { unheard, largest_proposal: yes.proposal, retry: FIRST_RETRY })
        });
        open.settle_at = cx.clock.now + settling.retry;
        let way = if settling.retry == FIRST_RETRY { Way::Straight } else { Way::AnyWay };
        settling.retry = LAST_RETRY.min(settling.retry * 2);
        // A home that was forced on may have lost a decision that its mark once vouched for, and that the others have
        // since forgotten. Their silence would keep the lines locked for ever; their "aborted" is part of the loss.
        let was_forced =
            |own: Participant| own.home == self.home && generation(own.term) < generation(self.term);
        let proposal = if yes.participants.iter().any(was_forced) { Time::MAX } else { yes.proposal };
        for &Participant { home, term } in &settling.unheard {
            let inquiry = HomeRequest::Inquire { key, term, asker: self.home, proposal, way };
            cx.send_to_hosts(GroupId::Home(home), &Message::ToHome(home, inquiry));
        }
        if settling.unheard.is_empty() {
            let decision = Decision::Commit(settling.largest_proposal);
            self.decide(key, decision, state);
        }
    }

    /// None if this leader cannot tell yet, or must not.
    pub(super) fn testify(
        &mut self,
        key: TryKey,
        term: Term,
        asker: HomeId,
        proposal: Time,
        state: &mut State,
    ) -> Option<Testimony> {
        if let Some(prepared) = state.prepared.get(&key) {
            return Some(
                prepared.enacted.map_or(Testimony::Prepared(prepared.yes.proposal), Testimony::Decided),
            );
        }
        if let Some(time) = state.books.commits.time_of(key) {
            return Some(Testimony::Decided(Decision::Commit(time)));
        }
        // A later leader than this one may have said yes.
        let is_deposed = self.term < term && !planted(Bug::DeposedLeaderDeniesYes);
        // From below its own mark the asker must be deposed, and the commit may be forgotten here.
        if is_deposed || self.open.contains_key(&key) || proposal < state.books.commits.settled_below(asker) {
            return None;
        }
        // No earlier leader's yes survived. This makes sure that this one gives none either.
        let last = self.orders.entry(key.epoch).or_default();
        *last = key.order.max(*last);
        Some(Testimony::Decided(Decision::Abort))
    }

    pub(super) fn handle_testimony(
        &mut self,
        key: TryKey,
        from: HomeId,
        testimony: Testimony,
        state: &mut State,
        cx: &mut Host,
    ) {
        let open = self.open.get_mut(&key).filter(|open| !open.decided);
        let Some(settling) = open.and_then(|open| open.settling.as_mut()) else { return };
        let decision = match testimony {
            Testimony::Decided(decision) => decision,
            Testimony::Prepared(proposal) => {
                settling.unheard.retain(|participant| participant.home != from);
                settling.largest_proposal = settling.largest_proposal.max(proposal);
                if !settling.unheard.is_empty() {
                    return;
                }
                Decision::Commit(settling.largest_proposal)
            }
        };
        // Only the witness spreads the word. If each participant did, the messages would grow with their square.
        let witnessed = state.prepared.get(&key).filter(|prepared| prepared.yes.witness.is_some());
        let participants = witnessed.into_iter().flat_map(|prepared| prepared.yes.participants.iter());
        for Participant { home, .. } in participants.filter(|other| other.home != self.home) {
            cx.send_to_hosts(GroupId::Home(home), &Message::ToHome(home, HomeRequest::Decide(key, decision)));
        }
        self.decide(key, decision, state);
    }

    pub(super) fn handle_ask_outcome(&mut self, asker: Waiter, id: TryId, state: &mut State, cx: &mut Host) {
        let TryId { epoch, serial, witness } = id;
        if witness != self.home {
            return;
        }
        let key = self.witnessed.get(&(epoch, serial));
        // An abort is told only once the id is closed, or a copy of the program could still commit under it.
        let has_committed = |key: &&TryKey| {
            state
                .prepared
                .get(key)
                .is_some_and(|prepared| matches!(prepared.enacted, Some(Decision::Commit(_))))
        };
        let ledgers = &state.books.ledgers;
        let answer = match key.filter(has_committed) {
            Some(key) => Some((Outcome::Committed, Some(key.tag))),
            None => ledgers.outcome(epoch, serial).map(|outcome| (outcome, ledgers.tag(epoch, serial))),
        };
        let open = key
            .and_then(|&key| self.open.get(&key).map(|open| (key, open.settling.is_none() && !open.decided)));
        if let (None, Some((outcome, tag))) = (open, answer) {
            let outcome = cx.view.vouched_outcome(self.home, epoch, outcome);
            return self.reply(asker.0, HomeReply::Outcome(asker.1, outcome, tag), cx);
        }
        if open.is_none() && epoch >= cx.view.next_epoch {
            return self.strangers.push(asker, id);
        }
        let askers = self.askers.entry((epoch, serial)).or_default();
        let is_first = askers.is_empty();
        if !askers.contains(&asker) && askers.len() < MAX_ASKERS_OF_ONE_TRY {
            askers.push(asker);
        }
        match open {
            Some((key, true)) => self.settle(key, state, cx),
            None if is_first => self.batch.push(Command::Close { epoch, serial }),
            _ => {}
        }
    }

    pub(super) fn answer_askers(
        &mut self,
        epoch: Epoch,
        serial: u64,
        outcome: Option<Outcome>,
        tag: Option<u32>,
        cx: &mut Host,
    ) {
        let Some(outcome) = outcome else { return };
        let outcome = cx.view.vouched_outcome(self.home, epoch, outcome);
        for (peer, request) in self.askers.remove(&(epoch, serial)).unwrap_or_default() {
            self.reply(peer, HomeReply::Outcome(request, outcome, tag), cx);
        }
    }
}
