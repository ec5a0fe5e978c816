//! Making the space larger under running programs.

use holdfast_model::growth::{NOBODY_MISREADS, Rule, Scope};

use crate::{fails, holds};

#[test]
fn no_program_meets_an_address_that_it_does_not_know() {
    holds(Scope { without: None }, 1);
}

#[test]
fn every_rule_is_needed() {
    for rule in [
        Rule::StageAwaitsEveryEpoch,
        Rule::AddressBeforeAllocate,
        Rule::JoinFollowsView,
        Rule::AnswersNameTheirStage,
    ] {
        assert_eq!(fails(Scope { without: Some(rule) }).property, NOBODY_MISREADS, "{rule:?}");
    }
}
