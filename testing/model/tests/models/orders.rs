//! An order to force a home on, under roots that forget it.

use holdfast_model::orders::{
    A_COPY_IS_KEPT, FAILED_ORDER_COSTS_NOTHING, Rule, SURVIVORS_WRITE_STAYS, Scope,
};

use crate::{fails, holds};

#[test]
fn an_order_dies_with_its_root_unless_it_took_effect() {
    holds(Scope { forced_roots: 3, without: None }, 1);
}

#[test]
fn every_rule_is_needed() {
    for (rule, property) in [
        (Rule::MarkComesFirst, SURVIVORS_WRITE_STAYS),
        (Rule::MarkFollowsTheView, FAILED_ORDER_COSTS_NOTHING),
        (Rule::OrphanIsNotBelieved, FAILED_ORDER_COSTS_NOTHING),
        (Rule::OrphanIsKept, A_COPY_IS_KEPT),
    ] {
        assert_eq!(fails(Scope { forced_roots: 1, without: Some(rule) }).property, property, "{rule:?}");
    }
}

#[test]
fn a_copy_that_has_missed_a_root_must_forget_the_order() {
    let scope = Scope { forced_roots: 2, without: Some(Rule::OldCopyForgets) };
    assert_eq!(fails(scope).property, A_COPY_IS_KEPT);
}
