//! Backups of a home that goes back.

use holdfast_model::pasts::{POINTS_ARE_OF_ONE_PAST, Rule, Scope};

use crate::{fails, holds};

const SCOPE: Scope = Scope { writes_and_passes: (2, 2), restarts_and_recoveries: (2, 1), without: None };

#[test]
fn a_point_is_of_one_past_whenever_a_home_goes_back() {
    holds(SCOPE, 2);
}

#[test]
fn every_rule_is_needed() {
    for rule in
        [Rule::ComparedBeforeThePass, Rule::ComparedAfterThePass, Rule::MostMustRemain, Rule::SpeakerIsBacked]
    {
        assert_eq!(fails(Scope { without: Some(rule), ..SCOPE }).property, POINTS_ARE_OF_ONE_PAST);
    }
}
