//! Fences and leases.

use holdfast_model::cluster::{Budget, Rule, Rules};
use holdfast_model::fences::{FENCED, FENCED_WRITE_COMES_FIRST, LATE_COMMIT_FAILS, Scope, Step};
use holdfast_model::reads::tries::Program::{self, ReadOnly};
use holdfast_model::reads::tries::Step::{Begin, Commit, Decide, Prepare, Read};

use crate::{FORMER_RULES, assert_story, budget, fails, holds, quiet, writing};

const READ_AFTER: &[Program] = &[writing(&[0], &[0]), ReadOnly(&[0])];
const WRITE_AFTER: &[Program] = &[writing(&[], &[0]), writing(&[], &[0])];
const TWO_HOMES: &[Program] = &[writing(&[], &[0, 1]), ReadOnly(&[0, 1])];
/// The second writes at another home, after the fence. The third may have begun before, and sees both pages.
const THROUGH_ANOTHER: &[Program] = &[writing(&[], &[0]), writing(&[], &[1]), writing(&[1, 0], &[])];

const fn scope(tries: &'static [Program], budget: Budget) -> Scope {
    Scope {
        tries,
        prepares_come_last: false,
        trailing_home: None,
        judges_only_the_order: false,
        budget,
        rules: Rules::ALL,
    }
}

const fn order_under(rules: Rules, tries: &'static [Program]) -> Scope {
    Scope { rules, judges_only_the_order: true, ..scope(tries, quiet(0)) }
}

#[test]
fn fences_hold_at_one_home() {
    holds(scope(READ_AFTER, budget(1, 1)), 2);
    holds(scope(WRITE_AFTER, budget(1, 1)), 2);
}

#[test]
fn fences_hold_at_two_homes() {
    holds(scope(TWO_HOMES, budget(0, 0)), 2);
    holds(scope(THROUGH_ANOTHER, quiet(0)), 2);
}

#[test]
fn it_is_enough_that_one_prepare_waits_for_the_commits_stamp() {
    const TRANSFER: &[Program] = &[writing(&[0, 1], &[0, 1]), ReadOnly(&[0, 1])];
    for trailing_home in [Some(0), Some(1)] {
        let transfer = Scope { trailing_home, ..scope(TRANSFER, quiet(0)) };
        holds(transfer, 2);
        holds(Scope { trailing_home, ..scope(TWO_HOMES, budget(0, 0)) }, 2);
        let found = fails(Scope { rules: Rules::ALL.without(Rule::CommitWaitsForANewStamp), ..transfer });
        assert_eq!(found.property, LATE_COMMIT_FAILS);
    }
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn larger_scopes_hold() {
    holds(scope(READ_AFTER, budget(2, 1)), 4);
    holds(scope(TWO_HOMES, budget(0, 1)), 4);
    holds(scope(TWO_HOMES, budget(1, 0)), 4);
    holds(scope(THROUGH_ANOTHER, budget(0, 0)), 4);
    holds(scope(THROUGH_ANOTHER, quiet(1)), 4);
}

#[test]
fn the_former_rules_have_late_fenced_write() {
    let found = fails(Scope { prepares_come_last: true, ..order_under(FORMER_RULES, READ_AFTER) });
    assert_eq!(found.property, FENCED_WRITE_COMES_FIRST);
    // A reader that begins after the fence finds the word unchanged. Then the fenced try's prepare arrives.
    assert_story!(
        found,
        Step::Try(Begin(FENCED)),
        Step::Fence,
        Step::Try(Begin(1)),
        Step::Try(Read(1, _)),
        Step::Try(Commit(1)),
        Step::Try(Prepare(FENCED, ..)),
        Step::Try(Commit(FENCED)),
    );
    assert!(!found.steps.iter().any(|step| matches!(step, Step::LearnFence(_))));
}

#[test]
fn the_former_rules_have_unheard_fence() {
    let found = fails(order_under(FORMER_RULES, WRITE_AFTER));
    assert_eq!(found.property, FENCED_WRITE_COMES_FIRST);
    // The fenced write is applied over one that began after the fence.
    assert_story!(
        found,
        Step::Try(Begin(FENCED)),
        Step::Fence,
        Step::Try(Begin(1)),
        Step::Try(Commit(1)),
        Step::Try(Decide(1, _)),
        Step::Try(Prepare(FENCED, ..)),
        Step::Try(Commit(FENCED)),
    );
    assert!(!found.steps.iter().any(|step| matches!(step, Step::LearnFence(_))));
}

#[test]
fn every_rule_is_needed() {
    for rule in [
        Rule::FencedEpochGetsNoStamp,
        Rule::HomeRefusesAFencedEpoch,
        Rule::ProposalIsWithinALease,
        Rule::FenceLeapsPastTheLeases,
        Rule::LeaseIsTakenOnlyWithItsView,
    ] {
        let found = fails(order_under(Rules::ALL.without(rule), READ_AFTER));
        assert_eq!(found.property, FENCED_WRITE_COMES_FIRST);
    }
}

/// The order holds all the same. That matters, since a try that only writes has one stamp for its beginning and its commit.
#[test]
fn with_only_its_first_stamp_a_try_commits_after_its_fence() {
    let rules = Rules::ALL.without(Rule::CommitWaitsForANewStamp);
    let found = fails(Scope { rules, ..scope(READ_AFTER, quiet(0)) });
    assert_eq!(found.property, LATE_COMMIT_FAILS);
    assert_story!(found, Step::Try(Begin(FENCED)), Step::Fence, Step::CallCommit, Step::Try(Commit(FENCED)));
    for (tries, budget) in [
        (READ_AFTER, budget(1, 1)),
        (WRITE_AFTER, budget(1, 1)),
        (TWO_HOMES, budget(0, 0)),
        (THROUGH_ANOTHER, quiet(0)),
    ] {
        holds(Scope { budget, ..order_under(rules, tries) }, 2);
    }
}
