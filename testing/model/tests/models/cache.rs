//! Notices and the cache.

use holdfast_model::cache::{CACHE_IS_TRUE, Scope, Step};
use holdfast_model::cluster::writes::Step::{Decide, Prepare};
use holdfast_model::cluster::{self, At, Decision, Rule, Rules};

use crate::{FORMER_RULES, assert_story, budget, fails, holds};

const DEPOSED: At = At { home: 0, term: 0 };
const SUCCESSOR: At = At { home: 0, term: 1 };

const FAILOVER: Scope = Scope {
    writes: 2,
    pages: 1,
    notices: 1,
    other_changes: 0,
    max_changes: 2,
    departure: false,
    budget: budget(1, 1),
    rules: Rules::ALL,
};
const DEPARTURE: Scope = Scope { writes: 1, departure: true, budget: budget(1, 0), ..FAILOVER };
/// Messages that cross, and a feed that overflows.
const DISORDER: Scope = Scope {
    writes: 1,
    pages: 2,
    notices: 2,
    other_changes: 1,
    max_changes: 1,
    budget: budget(0, 2),
    ..FAILOVER
};
const TWO_TERMS: Scope = Scope { writes: 1, pages: 2, notices: 2, budget: budget(1, 0), ..FAILOVER };

#[test]
fn the_cache_is_true() {
    for scope in [FAILOVER, DEPARTURE, DISORDER, TWO_TERMS] {
        holds(scope, 2);
    }
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn larger_scopes_hold() {
    holds(Scope { pages: 2, notices: 2, ..FAILOVER }, 4);
    holds(Scope { budget: budget(2, 0), ..FAILOVER }, 4);
    holds(Scope { budget: budget(1, 1), ..DEPARTURE }, 4);
    holds(Scope { writes: 2, max_changes: 2, ..DISORDER }, 4);
    holds(Scope { budget: budget(1, 1), ..DISORDER }, 4);
}

#[test]
fn the_former_rules_have_stale_cache() {
    let found = fails(Scope { rules: FORMER_RULES, ..FAILOVER });
    assert_eq!(found.property, CACHE_IS_TRUE);
    // The deposed leader lists the page for a prepare that never commits, with a time that is not its to promise.
    assert_story!(
        found,
        Step::SendPage(DEPOSED, _),
        Step::Write(Prepare(DEPOSED)),
        Step::SendNotice(DEPOSED),
        Step::PageArrives(_),
        Step::NoticeArrives(_, Some(1)),
    );
    assert_story!(
        found,
        Step::Cluster(cluster::Step::Elect { kept: 0, .. }),
        Step::Write(Prepare(SUCCESSOR)),
        Step::Write(Decide(SUCCESSOR, _, Decision::Commit(_))),
    );
}

/// The same with no prepare at the deposed leader: it lists the page for a cut that never takes effect.
#[test]
fn the_former_rules_have_stale_cache_by_a_departure() {
    let found = fails(Scope { rules: FORMER_RULES, budget: budget(1, 1), ..DEPARTURE });
    assert_story!(found, Step::Give(DEPOSED, _), Step::SendNotice(DEPOSED), Step::NoticeArrives(_, Some(1)));
    assert_story!(found, Step::Write(Decide(SUCCESSOR, _, Decision::Commit(_))));
}

#[test]
fn either_cap_on_a_notice_is_enough() {
    for rule in [Rule::NoticeStopsAtTheCeiling, Rule::CacheBelievesNoTimePastTheNotice] {
        holds(Scope { rules: Rules::ALL.without(rule), ..FAILOVER }, 2);
    }
}

#[test]
fn every_other_rule_is_needed() {
    let calm = Scope { writes: 1, budget: budget(0, 2), ..FAILOVER };
    for (rule, scope) in [
        (Rule::PrepareEndsTheSubscription, calm),
        (Rule::LockedPageIsNotSubscribed, calm),
        (Rule::PastIsNotSubscribed, calm),
        (Rule::LatePageIsCheckedAgainstTheFeed, calm),
        (Rule::NoticeMustFollowOn, calm),
        (Rule::GapVoidsSubscriptions, calm),
        (Rule::DepartureEndsTheSubscription, Scope { writes: 0, departure: true, ..calm }),
        (Rule::GivenPageIsNotSubscribed, Scope { writes: 0, departure: true, ..calm }),
        (Rule::NewTermVoidsSubscriptions, FAILOVER),
        (Rule::EarlierTermIsIgnored, FAILOVER),
    ] {
        assert_eq!(fails(Scope { rules: Rules::ALL.without(rule), ..scope }).property, CACHE_IS_TRUE);
    }
}
