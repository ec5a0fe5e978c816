//! Settling a try without its coordinator: the termination protocol of two-phase commit.
//!
//! If a program dies in mid-commit, its locks would stay for ever. But a try is committed exactly if every participant has logged a yes,
//! so any participant can work out the decision by asking the others. One that has not voted rules the prepare out, and says
//! "aborted". If all have said yes, the try commits at the largest proposal, as its coordinator would have decided.
//!
//! If all of many participants asked each other, the messages would grow with their square. So beside the witness they take turns.
//!
//! The methods here only find the decision. It is then carried out like any other.

use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::identity::generation;
use holdfast_wire::ids::{GroupId, HomeId, Peer, Term, TryKey};
use holdfast_wire::message::{Decision, HomeRequest, Message, Participant, Testimony, Way};
use holdfast_wire::time::Time;

use super::allowances::Allowances;
use super::orders::Orders;
use super::repeats::Repeats;
use super::tries::{Open, Settling, Tries};
use super::unapplied::Unapplied;
use crate::home::command::{Command, Yes};
use crate::home::state::State;
use crate::host::Host;

/// So few participants all ask each other at once.
const FEW_PARTICIPANTS: usize = 8;

/// Who is asking or answering. The progress of each inquiry is kept with its try, and goes with it.
pub(super) struct Settler {
    pub home: HomeId,
    pub term: Term,
    repeats: Repeats,
}

/// The connection to this coordinator has closed, so it is probably dead.
pub(super) fn hurry_tries_of(coordinator: Peer, tries: &mut Tries, cx: &Host) {
    for open in tries.of_coordinator(coordinator) {
        open.settle_at = open
            .settle_at
            .min(cx.clock.now + if open.is_witnessed { Duration::ZERO } else { cx.timers.heartbeat });
    }
}

/// The witness waits for nobody. The others' ranks differ from try to try, which spreads the work.
fn ranked_ahead(home: HomeId, yes: &Yes) -> Vec<Participant> {
    let count = yes.participants.iter().count();
    if yes.witness.is_some() || count <= FEW_PARTICIPANTS {
        return Vec::new();
    }
    let first = (yes.key.order.wrapping_add(yes.key.epoch) % count as u64) as usize;
    let ranked = yes.participants.iter().skip(first).chain(yes.participants.iter().take(first));
    ranked.take_while(|other| other.home != home).collect()
}

/// The tries that wait for this home's word.
pub(super) fn awaiting(home: HomeId, tries: &Tries) -> Vec<TryKey> {
    let awaits = |settling: &Settling| settling.unheard.iter().any(|other| other.home == home);
    let waiting =
        tries.iter().filter(|(_, open)| !open.decided && open.settling.as_deref().is_some_and(awaits));
    waiting.map(|(&key, _)| key).collect()
}

/// Whether the try is from before the root was forced on.
#[inline]
pub(super) fn is_of_former_root(key: TryKey, cx: &Host) -> bool {
    key.epoch < cx.view.forcing.first_epoch
}

/// Whether a successor would come to the same decision, so that it may be enacted ahead of the log. In a salvage it may not:
/// a lost vote or a forgotten commit aborts a try, unless the decision to commit it arrives first.
#[inline]
pub(super) fn is_decision_final(key: TryKey, tries: &Tries, homes_time: Time, cx: &Host) -> bool {
    // The forced home may answer before this node's view shows it.
    let lacks_a_vote = |open: &Open| open.settling.as_ref().is_some_and(|it| it.lacks_a_vote);
    !cx.shared.is_salvage
        && !cx.view.is_from_before_force(key.epoch)
        && !cx.shared.lease.may_hide_a_force(homes_time)
        && !tries.get(key).is_some_and(lacks_a_vote)
}

impl Settler {
    pub fn new(home: HomeId, term: Term) -> Settler {
        Settler { home, term, repeats: Repeats::default() }
    }

    /// The tries whose coordinator has had its time, or is fenced, and those whose inquiries are to be repeated.
    pub fn overdue(&mut self, tries: &Tries, allowances: &Allowances, cx: &Host) -> Vec<TryKey> {
        let mut overdue = Vec::from_iter(tries.iter().filter(|(key, open)| {
            !open.decided
                && (cx.clock.now >= open.settle_at + allowances.for_queues(open, cx)
                    || (open.settling.is_none() && cx.view.is_fenced(key.epoch)))
        }));
        overdue.sort_by_key(|(_, open)| open.settle_at);
        overdue.retain(|(_, open)| open.settling.as_ref().is_none_or(|it| self.repeats.admit(it, cx)));
        overdue.into_iter().map(|(&key, _)| key).collect()
    }

    /// Asks the participants that have not answered. Returns the decision if there are none, or if a step has shown it.
    #[must_use]
    pub fn inquire(&self, key: TryKey, tries: &mut Tries, state: &State, cx: &mut Host) -> Option<Decision> {
        let open = tries.get_mut(key)?;
        if let Some(decision) = state.decision_of(key) {
            return Some(decision);
        }
        // This home's own yes has to be durable before it can count.
        let Some(yes) = state.prepared.get(&key).map(|prepared| &prepared.yes) else {
            open.settle_at = cx.clock.now;
            return None;
        };
        // The state copies a try that lingers out of its entry.
        open.move_ops(&yes.ops);
        let settling = open.settling.get_or_insert_with(|| {
            let unheard = yes.participants.iter().filter(|other| other.home != self.home).collect();
            Box::new(Settling {
                unheard,
                largest_proposal: yes.proposal,
                lacks_a_vote: false,
                ranked_ahead: ranked_ahead(self.home, yes),
                began_at: cx.clock.now,
                asked_at: cx.clock.now,
                retry: cx.timers.heartbeat,
            })
        });
        settling.asked_at = cx.clock.now;
        open.settle_at = cx.clock.now + settling.retry;
        let way = if settling.retry == cx.timers.heartbeat { Way::Straight } else { Way::AnyWay };
        // Inquiries are repeated, less and less often, until the asked home has a leader again.
        settling.retry = cx.timers.failover.min(settling.retry * 2);
        // A home that was forced on may have lost a decision that its mark once vouched for, and that the others have
        // since forgotten. Their silence would keep the lines locked for ever; their "aborted" is part of the loss.
        let was_forced =
            |own: Participant| own.home == self.home && generation(own.term) < generation(self.term);
        // So may any home, under a root that has forgotten an order: these may be the replicas which that discarded.
        // In a salvage all of a home's replicas may be older than the other homes', and then nothing is forced.
        let may_be_lost =
            cx.shared.is_salvage || yes.participants.iter().any(was_forced) || is_of_former_root(key, cx);
        let proposal = if may_be_lost { Time::MAX } else { yes.proposal };
        for &Participant { home, term } in settling.whom_to_ask(cx) {
            let inquiry = HomeRequest::Inquire { key, term, asker: self.home, proposal, way };
            cx.send_to_hosts(GroupId::Home(home), &Message::between_homes(home, inquiry));
        }
        settling.verdict()
    }

    /// Answers another participant. None if this leader cannot tell yet, or must not.
    pub fn testify(
        &self,
        inquiry: Inquiry,
        tries: &Tries,
        orders: &mut Orders,
        log: &mut Unapplied,
        state: &mut State,
    ) -> Option<Testimony> {
        let Inquiry { key, term, asker, proposal } = inquiry;
        if let Some(prepared) = state.prepared.get(&key) {
            return Some(
                prepared
                    .enacted
                    .decision()
                    .map_or(Testimony::Prepared(prepared.yes.proposal), Testimony::Decided),
            );
        }
        if let Some(time) = state.books.commits.time_of(key) {
            return Some(Testimony::Decided(Decision::Commit(time)));
        }
        // A later leader than this one may have said yes.
        let may_be_deposed = self.term < term && !planted(Bug::DeposedLeaderDeniesYes);
        // Or the program named a term that never was. If this entry commits, every later leader has it, and gives no yes.
        if may_be_deposed && !state.books.ruled_out.contains(&key) {
            log.push(Command::RuleOut(key));
            return None;
        }
        // From below its own mark the asker must be deposed, and the commit may be forgotten here.
        if tries.get(key).is_some() || state.books.commits.is_settled_at(asker, key, proposal) {
            return None;
        }
        // No earlier leader's yes survived. This makes sure that this one gives none either.
        orders.rule_out(key);
        let has_that_log = generation(self.term) == generation(term);
        Some(if has_that_log { Testimony::Decided(Decision::Abort) } else { Testimony::Lost })
    }

    /// Returns the decision, once the answers amount to one.
    #[must_use]
    pub fn handle_testimony(
        &mut self,
        key: TryKey,
        from: HomeId,
        testimony: Testimony,
        tries: &mut Tries,
        state: &State,
        cx: &mut Host,
    ) -> Option<Decision> {
        let open = tries.get_mut(key).filter(|open| !open.decided);
        let settling = open?.settling.as_mut()?;
        self.repeats.note_answer(from, settling.asked_at);
        let decision = match testimony {
            Testimony::Decided(decision) => decision,
            Testimony::Prepared(proposal) => {
                settling.unheard.retain(|participant| participant.home != from);
                settling.largest_proposal = settling.largest_proposal.max(proposal);
                settling.verdict()?
            }
            Testimony::Lost => {
                settling.lacks_a_vote |= settling.unheard.iter().any(|participant| participant.home == from);
                settling.unheard.retain(|participant| participant.home != from);
                settling.verdict()?
            }
        };
        // Only the witness spreads the word. If each participant did, the messages would grow with their square.
        let witnessed = state.prepared.get(&key).filter(|prepared| prepared.yes.witness.is_some());
        let participants = witnessed.into_iter().flat_map(|prepared| prepared.yes.participants.iter());
        for Participant { home, .. } in participants.filter(|other| other.home != self.home) {
            cx.send_to_hosts(
                GroupId::Home(home),
                &Message::between_homes(home, HomeRequest::Decide(key, decision)),
            );
        }
        Some(decision)
    }
}

/// Another participant's question about a try.
pub(super) struct Inquiry {
    pub key: TryKey,
    /// The term of this home's leader to which the prepare was sent.
    pub term: Term,
    pub asker: HomeId,
    /// The asker's own.
    pub proposal: Time,
}
