//! Reads beside the stamp.

use holdfast_model::pins::{Fault, NO_STALE_TRY, NO_STUCK_WRITER, Rule, Scope};

use crate::{fails, holds};

#[test]
fn no_early_read_is_stale_and_no_writer_is_stuck() {
    for fault in [Fault::Failover, Fault::Move, Fault::Deafness, Fault::GoingBack] {
        holds(Scope { copies: 1, fault, without: None }, 2);
    }
}

#[test]
fn copies_of_a_program_do_not_end_each_others_pins() {
    holds(Scope { copies: 2, fault: Fault::Deafness, without: None }, 2);
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    for (rule, copies, fault, property) in [
        (PinStopsWrites, 1, Fault::Deafness, NO_STALE_TRY),
        (StampIsWithinCeiling, 1, Fault::Failover, NO_STALE_TRY),
        (CopiesHaveOwnNames, 2, Fault::Deafness, NO_STALE_TRY),
        (SweepRaisesClock, 1, Fault::Deafness, NO_STALE_TRY),
        (SweepSparesLaterPins, 1, Fault::Deafness, NO_STALE_TRY),
        (MoveAwaitsPins, 1, Fault::Move, NO_STALE_TRY),
        (EchoFollowsAsk, 1, Fault::Deafness, NO_STALE_TRY),
        (TriesEndWithTimeline, 1, Fault::GoingBack, NO_STALE_TRY),
        (WaitingWriteBarsPins, 1, Fault::Move, NO_STUCK_WRITER),
        (EchoEndsSweep, 1, Fault::Deafness, NO_STUCK_WRITER),
    ] {
        assert_eq!(fails(Scope { copies, fault, without: Some(rule) }).property, property, "{rule:?}");
    }
}
