//! The leader of one home in one term: how it votes, testifies and answers as a witness.

use super::ledger::{Decision, Entry, Ledger, MAX_TRIES, Record, Time};
use super::marks::{Mark, Settled};
use super::{Rule, Scope};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Testimony {
    Prepared(Time),
    Decided(Decision),
}

/// What a leader makes of a prepare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reception {
    Accepted,
    No,
    Unsure,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    pub term: usize,
    /// The log as far as this leader knows it to be committed.
    pub durable: Ledger,
    /// The rest of its log.
    pub tail: Vec<Entry>,
    /// The whole log, applied: the leader acts on its entries as soon as it appends them.
    pub latest: Ledger,
    pub clock: Time,
    /// In memory only: it accepts no try before this one. The second is for last votes.
    pub next_orders: [usize; 2],
    pub marks: Settled,
    pub knows_fence: bool,
}

impl Leader {
    pub fn new(term: usize, ledger: Ledger, clock: Time, knows_fence: bool) -> Leader {
        let marks = ledger.marks;
        Leader {
            term,
            durable: ledger,
            tail: Vec::new(),
            latest: ledger,
            clock,
            next_orders: [0; 2],
            marks,
            knows_fence,
        }
    }

    pub fn append(&mut self, scope: &Scope, entry: Entry) {
        self.latest.apply(scope, entry);
        self.tail.push(entry);
    }

    /// `valid` stands for validation against other sections, which may come out either way.
    pub fn prepare(
        &mut self,
        scope: &Scope,
        home: usize,
        attempt: usize,
        term: usize,
        valid: bool,
    ) -> Reception {
        if term != self.term && scope.obeys(Rule::PrepareIsBoundToItsTerm) {
            return Reception::Unsure;
        }
        if self.knows_fence && !scope.obeys(Rule::OrderIsCheckedBeforeFence) {
            return Reception::No;
        }
        let next_order = &mut self.next_orders[usize::from(scope.votes_last(home, attempt))];
        let repeated = attempt < *next_order && scope.obeys(Rule::PreparesComeInRisingOrder);
        if repeated || self.latest.records[attempt] != Record::None {
            return Reception::Unsure;
        }
        *next_order = attempt + 1;
        let bits = self.latest.bits[attempt];
        let closed = bits.closed && scope.obeys(Rule::WitnessRefusesClosedIds);
        let forgotten = bits.forgotten && scope.obeys(Rule::WitnessRefusesForgottenIds);
        if self.knows_fence || closed || forgotten || !valid {
            return Reception::No;
        }
        self.clock += 1;
        self.append(scope, Entry::Yes(attempt, self.clock));
        Reception::Accepted
    }

    /// Applies a decision at once, before it is durable. Returns whether there was anything to decide.
    pub fn decide(&mut self, scope: &Scope, attempt: usize, decision: Decision) -> bool {
        if self.latest.proposal(attempt).is_none() {
            return false;
        }
        if let Decision::Commit(time) = decision {
            self.clock = self.clock.max(time);
        }
        self.append(scope, Entry::Decide(attempt, decision));
        true
    }

    /// Answers `asker`, which proposed `proposal`, about a try whose prepare for this home named `term`.
    pub fn testify(
        &mut self,
        scope: &Scope,
        attempt: usize,
        term: usize,
        (asker, proposal): (usize, Time),
    ) -> Option<Testimony> {
        let is_settled = match scope.obeys(Rule::InquiryAboutAnExceptionIsAnswered) {
            true => self.marks.covers(asker, attempt, proposal),
            false => self.marks.is_below(asker, proposal),
        };
        match self.latest.records[attempt] {
            Record::Committed(time) => Some(Testimony::Decided(Decision::Commit(time))),
            Record::Prepared(own) => {
                let durable = self.durable.proposal(attempt).is_some();
                (durable || !scope.obeys(Rule::TestimonyWaitsForTheLog)).then_some(Testimony::Prepared(own))
            }
            Record::None if self.term < term && scope.obeys(Rule::EarlierLeaderDoesNotTestify) => None,
            Record::None if is_settled && scope.obeys(Rule::InquiryBelowTheMarkIsIgnored) => None,
            Record::None => {
                if self.term == term && scope.obeys(Rule::InquiryUsesUpTheOrder) {
                    for next_order in &mut self.next_orders[..=usize::from(!scope.last_votes.is_empty())] {
                        *next_order = (attempt + 1).max(*next_order);
                    }
                }
                Some(Testimony::Decided(Decision::Abort))
            }
        }
    }

    /// As the witness: whether the try committed, if it can say so yet.
    pub fn outcome(&self, scope: &Scope, attempt: usize) -> Option<bool> {
        let bits = self.latest.bits[attempt];
        let logged = if scope.obeys(Rule::WitnessLogsBeforeItAnswers) { &self.durable } else { &self.latest };
        if bits.forgotten {
            return (!scope.obeys(Rule::ForgottenIsNotNo)).then_some(false);
        }
        let over = logged.bits[attempt].closed && self.latest.proposal(attempt).is_none();
        (bits.committed || over).then_some(bits.committed)
    }

    /// Every try that this home has prepared, or will, with a lower proposal is durably decided.
    pub fn mark(&self, scope: &Scope) -> Time {
        let undecided = (0..MAX_TRIES).filter_map(|attempt| self.latest.proposal(attempt));
        let unlogged = (0..MAX_TRIES)
            .filter_map(|attempt| self.durable.proposal(attempt))
            .filter(|_| scope.obeys(Rule::MarkCountsOnlyLoggedDecisions));
        let in_tail = self.tail.iter().filter_map(|entry| match *entry {
            Entry::Yes(_, proposal) if scope.obeys(Rule::MarkCountsPreparesInTheTail) => Some(proposal),
            _ => None,
        });
        undecided.chain(unlogged).chain(in_tail).fold(self.clock + 1, Time::min)
    }

    /// Like [`Leader::mark`], but not held back by a yes that is durable. That is named instead.
    pub fn mark_with_exceptions(&self, scope: &Scope, home: usize) -> Mark {
        let in_tail = self.tail.iter().filter_map(|entry| match *entry {
            Entry::Yes(_, proposal) if scope.obeys(Rule::AskedMarkStopsAtTheTail) => Some(proposal),
            _ => None,
        });
        let undecided = std::array::from_fn(|attempt| {
            let is_open = self.latest.proposal(attempt).is_some();
            self.durable
                .proposal(attempt)
                .filter(|_| is_open || scope.obeys(Rule::ExceptionLastsUntilTheDecisionIsLogged))
        });
        Mark { home, below: in_tail.fold(self.clock + 1, Time::min), undecided }
    }
}
