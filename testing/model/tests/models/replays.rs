//! Replicas that vote while they replay.

use holdfast_model::replays::{ANSWERS_ARE_RIGHT, Rule, Scope, WRITES_KEEP_TWO_COPIES};
use stateright::{Checker, Model};

use crate::holds;

#[test]
fn a_vote_needs_no_check_of_the_disk() {
    holds(Scope { without: None }, 1);
}

#[test]
fn every_rule_is_needed() {
    for (rule, property) in [
        (Rule::OthersCommitTheAdmission, WRITES_KEEP_TWO_COPIES),
        (Rule::AdmittedBeforeVoting, ANSWERS_ARE_RIGHT),
        (Rule::ReplayedBeforeServing, ANSWERS_ARE_RIGHT),
        (Rule::ReplayedBeforeCheckpointing, WRITES_KEEP_TWO_COPIES),
        (Rule::ReplayedBeforeRecovering, ANSWERS_ARE_RIGHT),
        (Rule::DamageKeepsNewEntries, WRITES_KEEP_TWO_COPIES),
    ] {
        let checked = Scope { without: Some(rule) }.checker().spawn_bfs().join();
        assert!(checked.discovery(property).is_some(), "{rule:?}");
    }
}
