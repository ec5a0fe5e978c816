//! Zeroing freed pages while programs allocate.

use holdfast_model::reclaim::{NOTHING_LIVE_IS_ZEROED, Rule, Scope};

use crate::{fails, holds};

const TRIES: u8 = 8;

#[test]
fn nothing_live_is_zeroed() {
    holds(Scope { tries: TRIES, without: None }, 1);
}

#[test]
fn every_rule_is_needed() {
    for rule in [
        Rule::LocksSpareThePage,
        Rule::AnswersAge,
        Rule::MarksSpareThePage,
        Rule::AnswersAwaitLocks,
        Rule::AnswersAwaitLaterLocks,
        Rule::NotesNameTheirFree,
    ] {
        let found = fails(Scope { tries: TRIES, without: Some(rule) });
        assert_eq!(found.property, NOTHING_LIVE_IS_ZEROED, "{rule:?}");
    }
}
