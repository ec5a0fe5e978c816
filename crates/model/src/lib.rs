//! A model of commit, settling, fencing and forgetting, as `docs/protocol.md` states them, small enough for
//! every state to be visited.
//!
//! One epoch sends a few tries, each to every home; home 0 is their witness. A home's Raft group is a log
//! with a leader. An election keeps any prefix of the uncommitted tail, and the deposed leader goes on
//! answering for ever, though it commits nothing more. A message that was sent can be delivered to any
//! leader, at any time, any number of times, or never. There are no clocks: every timeout may fire at once.
//!
//! Each [`Rule`] can be left out, and the tests show that the check then finds a counterexample.

mod leader;
mod ledger;
mod world;

use stateright::{Checker, HasDiscoveries, Model};

/// The rules on which safety rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    PrepareIsBoundToItsTerm,
    PreparesComeInRisingOrder,
    /// A repeated prepare of a fenced epoch gets "unsure", since its first copy may have been accepted.
    OrderIsCheckedBeforeFence,
    VoteWaitsForTheLog,
    CoordinatorNeverAbortsOnTimeout,
    NewLeaderAppliesItsWholeLog,
    NewLeaderLearnsOfFences,
    InquiryUsesUpTheOrder,
    EarlierLeaderDoesNotTestify,
    TestimonyWaitsForTheLog,
    WitnessLogsBeforeItAnswers,
    WitnessRefusesClosedIds,
    WitnessRefusesForgottenIds,
    ForgottenIsNotNo,
    CommitIsKeptUntilAllHaveSettled,
    MarkCountsOnlyLoggedDecisions,
    /// A leader may hear a decision before it knows that its own yes was committed.
    MarkCountsPreparesInTheTail,
    InquiryBelowTheMarkIsIgnored,
    /// Whoever inherits a state from which commits were dropped inherits the marks that allowed it.
    MarksAreKeptWithTheState,
}

/// How much of the protocol one check covers.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub homes: usize,
    pub tries: usize,
    /// Over all homes.
    pub elections: usize,
    pub fencing: bool,
    /// Whether anybody asks the witness, and whether it forgets.
    pub outcomes: bool,
    /// Whether participants forget commits.
    pub forgetting: bool,
    pub without: Option<Rule>,
}

/// What a check found.
#[derive(Debug)]
pub struct Verdict {
    pub states: usize,
    /// A property that fails, and the steps that lead there.
    pub counterexample: Option<(&'static str, Vec<String>)>,
    /// Things that should be possible and were never seen: if there are any, the model is too tame.
    pub never_seen: Vec<&'static str>,
}

impl Scope {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Visits every state, or stops at the first counterexample.
    pub fn check(self, threads: usize) -> Verdict {
        let checker =
            self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let mut verdict =
            Verdict { states: checker.unique_state_count(), counterexample: None, never_seen: Vec::new() };
        for property in self.properties() {
            match (property.expectation, checker.discovery(property.name)) {
                (stateright::Expectation::Sometimes, None) => verdict.never_seen.push(property.name),
                (stateright::Expectation::Always, Some(path)) => {
                    let steps = path.into_actions().iter().map(|step| format!("{step:?}")).collect();
                    verdict.counterexample = Some((property.name, steps));
                }
                _ => {}
            }
        }
        verdict
    }
}
