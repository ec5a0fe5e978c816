//! Reads, spans and the homes' ceilings.

use holdfast_model::cluster::{Budget, Rule, Rules};
use holdfast_model::reads::tries::Program::{self, ReadOnly};
use holdfast_model::reads::{ONE_ORDER, SPANS_ARE_TRUE, Scope};

use crate::{broken_on_walks, budget, fails, holds, quiet, writing};

/// Two tries count up one word, and a third looks.
const COUNTER: &[Program] = &[writing(&[0], &[0]), writing(&[0], &[0]), ReadOnly(&[0])];
const SNAPSHOT: &[Program] = &[writing(&[], &[0, 1]), ReadOnly(&[0, 1])];
/// The second may write, so it reads the newest values, but it writes nothing.
const AUDIT: &[Program] = &[writing(&[], &[0, 1]), writing(&[0, 1], &[])];
/// Each writes what the other reads.
const SKEW: &[Program] = &[writing(&[0], &[1]), writing(&[1], &[0])];
/// Only real time orders the two writes.
const APART: &[Program] = &[writing(&[], &[0]), writing(&[], &[1]), ReadOnly(&[0, 1])];

const fn scope(tries: &'static [Program], budget: Budget) -> Scope {
    Scope { tries, budget, rules: Rules::ALL }
}

#[test]
fn one_home_holds() {
    holds(scope(COUNTER, quiet(1)), 2);
    holds(scope(&COUNTER[1..], budget(2, 0)), 2);
}

#[test]
fn two_homes_hold() {
    holds(scope(SNAPSHOT, budget(1, 0)), 2);
    holds(scope(AUDIT, quiet(1)), 2);
    holds(scope(SKEW, quiet(1)), 2);
    holds(scope(APART, quiet(1)), 2);
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn larger_scopes_hold() {
    holds(scope(COUNTER, budget(1, 1)), 4);
    holds(scope(COUNTER, quiet(2)), 4);
    holds(scope(SNAPSHOT, quiet(2)), 4);
    holds(scope(AUDIT, budget(1, 1)), 4);
    holds(scope(SKEW, budget(1, 0)), 4);
    holds(scope(APART, budget(0, 0)), 4);
    holds(scope(const { &[SKEW[0], writing(&[], &[0]), ReadOnly(&[0, 1])] }, quiet(1)), 4);
}

/// With both an election and pulses, the search of all states does not end.
#[test]
fn walks_keep_real_time_order_through_an_election() {
    const WALKS: u32 = 20_000;
    let apart = scope(APART, budget(1, 0));
    assert_eq!(broken_on_walks(&apart, WALKS), None);
    for rule in [Rule::ProposalIsAboveTheStamp, Rule::NewLeaderInheritsLocks] {
        assert!(
            broken_on_walks(&Scope { rules: Rules::ALL.without(rule), ..apart }, WALKS).is_some(),
            "{rule:?}"
        );
    }
}

#[test]
fn every_rule_is_needed() {
    let one = scope(&COUNTER[1..], budget(1, 1));
    let lost_update = scope(&COUNTER[..2], quiet(0));
    let overwritten = scope(const { &[writing(&[], &[0, 1]), writing(&[], &[0])] }, budget(0, 1));
    let unwriting = scope(const { &[writing(&[], &[0]), writing(&[0], &[])] }, quiet(1));
    for (rule, scope, property) in [
        (Rule::PromisesStopAtTheCeiling, one, SPANS_ARE_TRUE),
        (Rule::CeilingCountsOnceCommitted, one, SPANS_ARE_TRUE),
        (Rule::NewLeaderStartsAboveTheCeiling, one, SPANS_ARE_TRUE),
        (Rule::PromisesStopAtTheClock, one, SPANS_ARE_TRUE),
        (Rule::SpanEndsBeforeAPreparedWrite, one, SPANS_ARE_TRUE),
        (Rule::LatestReadWaitsForAPreparedWrite, one, SPANS_ARE_TRUE),
        (Rule::PastIsReadOnlyWhereKnown, one, SPANS_ARE_TRUE),
        (Rule::NewLeaderInheritsLocks, one, SPANS_ARE_TRUE),
        (Rule::StampIsAskedAfterTheTryBegan, one, ONE_ORDER),
        (Rule::ReadsAreValidated, lost_update, ONE_ORDER),
        (Rule::NewLeaderTakesAStamp, one, SPANS_ARE_TRUE),
        (Rule::ReadsAreLocked, scope(SKEW, quiet(0)), ONE_ORDER),
        (Rule::CommitRaisesTheClock, overwritten, SPANS_ARE_TRUE),
        (Rule::ProposalIsAboveTheStamp, scope(APART, quiet(0)), ONE_ORDER),
        (Rule::CommitIsAtTheLargestProposal, scope(SNAPSHOT, budget(0, 0)), SPANS_ARE_TRUE),
        (Rule::ConfirmChecksForChanges, scope(AUDIT, quiet(0)), SPANS_ARE_TRUE),
        (Rule::SpansMustMeet, scope(AUDIT, quiet(0)), ONE_ORDER),
        (Rule::UnwritingTryConfirmsUpToItsStamp, unwriting, ONE_ORDER),
    ] {
        let found = fails(Scope { rules: Rules::ALL.without(rule), ..scope });
        assert_eq!(found.property, property, "without {rule:?}");
    }
}
