//! A node that moves between directories.

use holdfast_model::tenures::{A_WHOLE_DISK_IS_LEFT, Rule, Scope, WHOLE_DISKS_ARE_CURRENT};
use stateright::{Checker, Model};

use crate::holds;

#[test]
fn exactly_the_current_directory_counts() {
    holds(Scope { without: None }, 1);
}

#[test]
fn every_rule_is_needed() {
    for (rule, property) in [
        (Rule::FormerCountsAsEmpty, WHOLE_DISKS_ARE_CURRENT),
        (Rule::MarkedBeforeAcknowledging, WHOLE_DISKS_ARE_CURRENT),
        (Rule::CaughtUpBeforeMarked, A_WHOLE_DISK_IS_LEFT),
        (Rule::MarkedByGroup, A_WHOLE_DISK_IS_LEFT),
    ] {
        // Without some rules both properties break, in either order.
        let checked = Scope { without: Some(rule) }.checker().spawn_bfs().join();
        assert!(checked.discovery(property).is_some(), "{rule:?}");
    }
}
