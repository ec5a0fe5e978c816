//! A forced root's census.

use holdfast_model::census::{Rule, SLOT_IS_SERVED, Scope, WRITE_STAYS};

use crate::{fails, holds};

const fn scope(moves: u8, forced_roots: u8, forced_homes: u8, stragglers: u8) -> Scope {
    Scope { moves, forced_roots, forced_homes, stragglers, forgets_orders: false, without: None }
}

#[test]
fn a_census_holds_through_two_forcings_of_the_root_and_of_homes() {
    holds(scope(1, 2, 2, 1), 2);
}

#[test]
fn a_census_holds_among_several_moves() {
    holds(scope(2, 1, 1, 1), 2);
    holds(scope(3, 1, 0, 0), 2);
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn larger_scopes_hold() {
    holds(scope(3, 2, 0, 0), 4);
    holds(scope(1, 2, 2, 2), 4);
    holds(scope(3, 1, 1, 1), 4);
    holds(scope(2, 2, 2, 1), 4);
    holds(scope(2, 2, 2, 2), 4);
}

#[test]
fn every_rule_is_needed() {
    for (rule, scope, property) in [
        (Rule::OpenMovesAreDropped, scope(1, 1, 0, 0), WRITE_STAYS),
        (Rule::AnswerFollowsTheSeal, scope(1, 1, 0, 0), WRITE_STAYS),
        (Rule::SealShutsOutFormerViews, scope(1, 1, 0, 0), WRITE_STAYS),
        (Rule::AllHomesAnswer, scope(1, 1, 0, 0), WRITE_STAYS),
        (Rule::NoMoveDuringTheCensus, scope(1, 1, 0, 0), SLOT_IS_SERVED),
        (Rule::EverySlotIsRenumbered, scope(1, 1, 2, 1), SLOT_IS_SERVED),
        (Rule::KeptPagesComeFirst, scope(1, 1, 1, 1), WRITE_STAYS),
        (Rule::GiverNamesTheTaker, scope(1, 1, 0, 0), WRITE_STAYS),
    ] {
        assert_eq!(fails(Scope { without: Some(rule), ..scope }).property, property, "{rule:?}");
    }
}

/// Discarded replicas that come back look intact, though their successor may have given the slot to a home that is now away.
/// That is why no home serves before all have answered.
#[test]
fn a_forgotten_order_costs_no_slot_that_its_survivor_gave_away() {
    holds(Scope { forgets_orders: true, ..scope(1, 1, 1, 1) }, 2);
}
