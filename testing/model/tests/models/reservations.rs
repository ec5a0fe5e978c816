//! Sections that wait for each other's lines.

use holdfast_model::check;
use holdfast_model::reservations::{Rule, SOMEBODY_GOES_ON, Scope, THE_OLDEST_WINS};

use crate::holds;

#[test]
fn no_live_section_waits_for_a_timer_and_the_oldest_wins() {
    holds(Scope { without: None }, 1);
}

#[test]
fn every_rule_is_needed() {
    for (rule, property) in [
        (Rule::QueuedGivesWay, SOMEBODY_GOES_ON),
        (Rule::TurnIsTold, SOMEBODY_GOES_ON),
        (Rule::ClaimRefuses, THE_OLDEST_WINS),
        (Rule::SilenceLapses, SOMEBODY_GOES_ON),
    ] {
        let found = check(Scope { without: Some(rule) }, 1).counterexample;
        assert_eq!(found.map(|it| it.property), Some(property), "{rule:?}");
    }
}
