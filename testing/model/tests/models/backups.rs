//! Backups into a folder.

use holdfast_model::backups::{POINTS_ARE_EXACT, Rule, Scope};

use crate::{fails, holds};

const SCOPE: Scope = Scope { tries: 2, stamps: 4, without: None };

#[test]
fn a_point_has_exactly_the_commits_up_to_its_stamp() {
    holds(SCOPE, 2);
}

#[test]
fn every_rule_is_needed() {
    for rule in [
        Rule::ReadWaitsForDoubt,
        Rule::ReadRaisesClock,
        Rule::LostVersionIsRefused,
        Rule::LaterStampSpoilsThePass,
        Rule::SinceIsThePassesStamp,
        Rule::ForgottenIsRevisited,
    ] {
        assert_eq!(fails(Scope { without: Some(rule), ..SCOPE }).property, POINTS_ARE_EXACT);
    }
}
