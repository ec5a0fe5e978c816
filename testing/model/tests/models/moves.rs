//! Moves of a slot.

use holdfast_model::cluster::writes::Step::Decide;
use holdfast_model::cluster::{self, At, Decision, Rule, Rules};
use holdfast_model::moves::{NO_WRITE_IS_LOST, ONE_HOLDER, SPANS_ARE_TRUE, STAMPS_ARE_FRESH, Scope, Step};

use crate::{FORMER_RULES, assert_story, budget, fails, holds, quiet};

const ONCE: Scope = Scope {
    route: &[0, 1],
    writes: 1,
    restarts: 0,
    purges: false,
    zeroing: false,
    budget: budget(1, 0),
    rules: Rules::ALL,
};
const RESTARTED: Scope = Scope { writes: 2, restarts: 1, purges: true, budget: budget(0, 1), ..ONCE };
const ONWARDS: Scope = Scope { route: &[0, 1, 2], budget: quiet(1), ..ONCE };
const BACK: Scope = Scope { route: &[0, 1, 0], purges: true, budget: quiet(1), ..ONCE };
/// The first home is the source again, while its deposed leader still has the slot from the first time.
const BACK_AND_ON: Scope = Scope { route: &[0, 1, 0, 1], budget: quiet(1), ..ONCE };

const ZEROED: Scope = Scope { zeroing: true, budget: quiet(0), ..ONCE };

#[test]
fn one_move_holds() {
    holds(ONCE, 2);
    holds(RESTARTED, 2);
}

#[test]
fn two_moves_hold() {
    holds(ONWARDS, 2);
    holds(BACK, 2);
}

#[test]
fn zeroing_across_moves_holds() {
    holds(Scope { budget: quiet(1), ..ZEROED }, 2);
    holds(Scope { route: BACK.route, ..ZEROED }, 2);
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn larger_scopes_hold() {
    holds(Scope { budget: budget(1, 0), ..RESTARTED }, 4);
    holds(Scope { budget: budget(2, 0), ..ONCE }, 4);
    holds(Scope { budget: budget(1, 0), ..ONWARDS }, 4);
    holds(Scope { writes: 2, ..ONWARDS }, 4);
    holds(Scope { budget: quiet(2), ..ONWARDS }, 4);
    holds(Scope { budget: budget(1, 0), ..ZEROED }, 4);
    holds(Scope { route: ONWARDS.route, ..ZEROED }, 4);
    holds(Scope { zeroing: true, purges: false, ..BACK }, 4);
    holds(BACK_AND_ON, 4);
    holds(Scope { rules: Rules::ALL.without(Rule::OnlyTheSourceShips), ..BACK_AND_ON }, 4);
}

#[test]
fn the_former_rules_have_stale_shipper() {
    const DEPOSED: At = At { home: 0, term: 0 };
    let found = fails(Scope { rules: FORMER_RULES, ..ONWARDS });
    assert_eq!(found.property, NO_WRITE_IS_LOST);
    // The first home's deposed leader misses a write, and ships what it has into the move between the other two.
    assert_story!(
        found,
        Step::Cluster(cluster::Step::Elect { home: 0, .. }),
        Step::Take { home: 1, by_move: 1 },
        Step::Load { from: DEPOSED, by_move: 2, .. },
        Step::Take { home: 2, by_move: 2 },
    );
    assert_story!(found, Step::Write(Decide(_, _, Decision::Commit(_))));
}

#[test]
fn either_check_of_the_source_is_enough() {
    for rule in [Rule::OnlyTheSourceShips, Rule::NewHomeChecksTheSource] {
        holds(Scope { rules: Rules::ALL.without(rule), ..ONWARDS }, 2);
    }
}

#[test]
fn every_other_rule_is_needed() {
    let calm = Scope { budget: budget(0, 2), ..ONCE };
    let calm_back = Scope { budget: quiet(0), ..BACK };
    for (rule, scope, property) in [
        (Rule::ShipmentsAreOrdered, ONCE, NO_WRITE_IS_LOST),
        (Rule::AcknowledgementNamesItsShipment, ONCE, NO_WRITE_IS_LOST),
        (Rule::GiveIsReportedOnceCommitted, ONCE, ONE_HOLDER),
        (Rule::PartsArriveInOrder, calm, NO_WRITE_IS_LOST),
        (Rule::HeldSlotTakesNoShipment, calm, NO_WRITE_IS_LOST),
        (Rule::GiveWaitsForLocks, calm, NO_WRITE_IS_LOST),
        (Rule::GiveWaitsForTheLastPart, calm, NO_WRITE_IS_LOST),
        (Rule::GivingRefusesPrepares, calm, NO_WRITE_IS_LOST),
        (Rule::CutIsAboveTheClock, calm, SPANS_ARE_TRUE),
        (Rule::OldHomeStopsAtTheCut, calm, SPANS_ARE_TRUE),
        (Rule::NewHomeStartsAtTheCut, calm, SPANS_ARE_TRUE),
        (Rule::RootLeapsToTheCut, calm, STAMPS_ARE_FRESH),
        (Rule::NewHomeWaitsForItsOwnMove, calm_back, NO_WRITE_IS_LOST),
        (Rule::GivenSlotTakesNoEarlierShipment, calm_back, NO_WRITE_IS_LOST),
        (Rule::PurgeNamesItsMove, calm_back, NO_WRITE_IS_LOST),
        (Rule::ZeroNeedsTheHomesOwnMap, ZEROED, NO_WRITE_IS_LOST),
        (Rule::ZeroWaitsUntilTenureAndMapAgree, ZEROED, SPANS_ARE_TRUE),
        (Rule::ArrivalWaitsForZeroes, ZEROED, NO_WRITE_IS_LOST),
    ] {
        let found = fails(Scope { rules: Rules::ALL.without(rule), ..scope });
        assert_eq!(found.property, property, "without {rule:?}");
    }
}
