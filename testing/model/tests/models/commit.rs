//! The protocol holds in every state of each scope, and fails without any one of its rules.

use holdfast_model::commit::{Rule, Scope};

use crate::{fails, holds};

const PLAIN: Scope = Scope {
    homes: 2,
    tries: 1,
    elections: 1,
    fencing: false,
    outcomes: false,
    copies: false,
    forgetting: false,
    asked_marks: 0,
    last_votes: &[],
    without: None,
};
const FENCING: Scope = Scope { fencing: true, ..PLAIN };
const OUTCOMES: Scope = Scope { outcomes: true, ..PLAIN };
const FORGETTING: Scope = Scope { forgetting: true, ..PLAIN };
const ASKING: Scope = Scope { asked_marks: 2, ..PLAIN };
const VOTING_LAST: Scope = Scope { last_votes: &[0, 1], ..PLAIN };

#[test]
fn commit_and_fencing_hold() {
    holds(FENCING, 2);
}

#[test]
fn outcomes_hold() {
    holds(OUTCOMES, 2);
    holds(Scope { copies: true, ..OUTCOMES }, 2);
}

#[test]
fn forgetting_holds() {
    holds(FORGETTING, 2);
}

#[test]
fn marks_with_exceptions_hold() {
    holds(ASKING, 2);
    holds(Scope { asked_marks: 2, elections: 0, ..FORGETTING }, 2);
}

#[test]
fn two_tries_hold() {
    holds(Scope { tries: 2, elections: 0, fencing: true, ..PLAIN }, 2);
}

#[test]
fn a_last_vote_holds() {
    holds(Scope { fencing: true, ..VOTING_LAST }, 2);
    holds(Scope { outcomes: true, ..VOTING_LAST }, 2);
    holds(Scope { forgetting: true, ..VOTING_LAST }, 2);
    holds(Scope { asked_marks: 2, ..VOTING_LAST }, 2);
    holds(Scope { homes: 3, elections: 0, ..VOTING_LAST }, 2);
    holds(Scope { tries: 2, elections: 0, ..VOTING_LAST }, 2);
}

#[test]
fn a_plain_try_may_overtake_a_last_vote() {
    holds(Scope { tries: 2, elections: 0, last_votes: &[0], ..PLAIN }, 2);
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn larger_scopes_hold() {
    holds(Scope { homes: 3, ..PLAIN }, 8);
    holds(Scope { tries: 2, ..PLAIN }, 8);
    holds(Scope { fencing: true, outcomes: true, forgetting: true, ..PLAIN }, 8);
    holds(Scope { elections: 2, ..FORGETTING }, 8);
    holds(Scope { elections: 2, ..FENCING }, 8);
    holds(Scope { asked_marks: 2, ..FORGETTING }, 8);
    holds(Scope { homes: 3, ..VOTING_LAST }, 8);
    holds(Scope { elections: 2, forgetting: true, ..VOTING_LAST }, 8);
}

#[test]
fn every_rule_is_needed() {
    for (rule, scope) in [
        (Rule::PrepareIsBoundToItsTerm, PLAIN),
        (Rule::PreparesComeInRisingOrder, PLAIN),
        (Rule::OrderIsCheckedBeforeFence, FENCING),
        (Rule::VoteWaitsForTheLog, PLAIN),
        (Rule::CoordinatorNeverAbortsOnTimeout, PLAIN),
        (Rule::NewLeaderAppliesItsWholeLog, PLAIN),
        (Rule::NewLeaderLearnsOfFences, FENCING),
        (Rule::InquiryUsesUpTheOrder, PLAIN),
        (Rule::EarlierLeaderDoesNotTestify, PLAIN),
        (Rule::TestimonyWaitsForTheLog, PLAIN),
        (Rule::WitnessLogsBeforeItAnswers, OUTCOMES),
        (Rule::WitnessRefusesClosedIds, OUTCOMES),
        (Rule::WitnessRefusesForgottenIds, OUTCOMES),
        (Rule::ForgottenIsNotNo, OUTCOMES),
        (Rule::OutcomeIsKeptUntilAcknowledged, OUTCOMES),
        (Rule::CommitIsKeptUntilAllHaveSettled, FORGETTING),
        (Rule::MarkCountsOnlyLoggedDecisions, FORGETTING),
        (Rule::MarkCountsPreparesInTheTail, Scope { elections: 2, ..FORGETTING }),
        (Rule::InquiryBelowTheMarkIsIgnored, FORGETTING),
        (Rule::MarksAreKeptWithTheState, Scope { elections: 2, ..FORGETTING }),
        (Rule::ExceptionLastsUntilTheDecisionIsLogged, ASKING),
        (Rule::AskedMarkStopsAtTheTail, ASKING),
        (Rule::ExceptionOutlastsALowerMark, ASKING),
        (Rule::LateMarkRevivesNoException, ASKING),
        (Rule::InquiryAboutAnExceptionIsAnswered, ASKING),
        (Rule::LastVoterIsAskedLast, VOTING_LAST),
        (Rule::LastVoterProposesTheLatestTime, VOTING_LAST),
        (Rule::VoteWaitsForTheLog, VOTING_LAST),
        (Rule::InquiryUsesUpTheOrder, VOTING_LAST),
        (Rule::PrepareIsBoundToItsTerm, VOTING_LAST),
        (Rule::CommitIsKeptUntilAllHaveSettled, Scope { forgetting: true, ..VOTING_LAST }),
    ] {
        fails(Scope { without: Some(rule), ..scope });
    }
}
