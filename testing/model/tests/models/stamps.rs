//! Stamps, the root's ceiling and its leases.

use holdfast_model::stamps::{LEASES_END_AT_THE_FENCE, Rule, STAMPS_RISE, Scope, VIEWS_ARE_FRESH};

use crate::{fails, holds};

const PLAIN: Scope = Scope { elections: 1, fence: false, cut: false, max_stamp: 5, without: None };
const FENCE: Scope = Scope { fence: true, ..PLAIN };
const CUT: Scope = Scope { cut: true, ..PLAIN };

#[test]
fn stamps_hold_across_a_fence() {
    holds(FENCE, 2);
}

#[test]
fn stamps_hold_across_a_move() {
    holds(CUT, 2);
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn larger_scopes_hold() {
    holds(Scope { fence: true, cut: true, ..PLAIN }, 4);
    holds(Scope { elections: 2, max_stamp: 6, ..PLAIN }, 4);
    holds(Scope { elections: 2, ..FENCE }, 4);
}

#[test]
fn every_rule_is_needed() {
    for (rule, scope, property) in [
        (Rule::MajorityMustAnswer, PLAIN, STAMPS_RISE),
        (Rule::AnswersMustBeOfTheGrantsTerm, PLAIN, STAMPS_RISE),
        (Rule::AnswerNamesItsAsk, PLAIN, STAMPS_RISE),
        (Rule::GrantsStopAtTheCeiling, PLAIN, STAMPS_RISE),
        (Rule::CeilingCountsOnceCommitted, PLAIN, STAMPS_RISE),
        (Rule::NewLeaderStartsAtTheCeiling, PLAIN, STAMPS_RISE),
        (Rule::NewLeaderAppliesItsWholeLog, FENCE, VIEWS_ARE_FRESH),
        (Rule::EachRoundTakesANewStamp, PLAIN, STAMPS_RISE),
        (Rule::StampExceedsWhatTheAskerNames, PLAIN, STAMPS_RISE),
        (Rule::MoveWaitsForTheCeiling, CUT, STAMPS_RISE),
        (Rule::StampsLeapToTheCut, CUT, STAMPS_RISE),
        (Rule::LeasesStopAtTheCeiling, FENCE, LEASES_END_AT_THE_FENCE),
        (Rule::FenceLeapsPastTheLeases, FENCE, LEASES_END_AT_THE_FENCE),
    ] {
        assert_eq!(fails(Scope { without: Some(rule), ..scope }).property, property, "without {rule:?}");
    }
}
