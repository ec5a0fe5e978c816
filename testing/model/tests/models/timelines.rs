//! A program that stays attached while every node goes back.

use holdfast_model::timelines::{ONE_BRANCH, Rule, Scope, Step};

use crate::{assert_story, fails, holds};

#[test]
fn no_try_mixes_two_branches() {
    holds(Scope { branches: 3, without: None }, 1);
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    for rule in [HomeAwaitsTheRoot, HomeChecksRequests, ProgramChecksAnswers, TriesEnd, CachesAreApart] {
        assert_eq!(fails(Scope { branches: 1, without: Some(rule) }).property, ONE_BRANCH, "{rule:?}");
    }
}

#[test]
fn a_timeline_for_each_recovery_election_is_not_enough() {
    let found = fails(Scope { branches: 1, without: Some(Rule::UnregisteredLeaderDraws) });
    assert_story!(found, Step::GoBack, Step::Failover, Step::Serve);
}
