//! The participants of a wide try settle it in turn.

use holdfast_model::settling::{INQUIRIES_ARE_FEW, NOBODY_WAITS_FOR_EVER, Rule, Scope, TWO_TURNS_SUFFICE};
use stateright::{Checker, Model};

use crate::holds;

#[test]
fn few_inquiries_settle_whatever_all_of_them_would() {
    holds(Scope { without: None }, 1);
}

#[test]
fn every_rule_is_needed() {
    for (rule, property) in [
        (Rule::EachWaitsForItsTurn, INQUIRIES_ARE_FEW),
        (Rule::EachGetsATurn, NOBODY_WAITS_FOR_EVER),
        (Rule::OthersAskAnEarlierOne, TWO_TURNS_SUFFICE),
    ] {
        let checked = Scope { without: Some(rule) }.checker().spawn_bfs().join();
        assert!(checked.discovery(property).is_some(), "{rule:?}");
    }
}
