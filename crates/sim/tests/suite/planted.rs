//! Every planted bug is caught: by the trap that is meant for it, or by the seeds that the suite runs anyway.

use std::panic::catch_unwind;

use holdfast_protocol::planted::{Bug, plant};
use holdfast_sim::seed::{Options, run};

use crate::seeds::SEEDS;
use crate::traps::*;

/// None for the bugs that about one seed in twenty catches, or more.
fn trap_for(bug: Bug) -> Option<fn()> {
    Some(match bug {
        Bug::CoordinatorAbortsOnTimeout => trap_01_a_coordinator_never_aborts_on_a_timeout,
        Bug::PrepareAcceptedInAnyTerm => trap_02_a_no_is_final_under_the_next_leader,
        Bug::CommitForgottenEarly => trap_03_a_commit_is_kept_until_every_participant_has_it,
        Bug::OutcomeForgottenEarly => trap_03_a_forgotten_outcome_is_never_a_no,
        Bug::ReadLocksLostOnFailover => trap_04_read_locks_survive_a_failover,
        Bug::StampReused => trap_06_unrelated_pages_keep_real_time_order,
        Bug::NoCeiling | Bug::StampWithoutMajority => trap_07_a_deposed_leader_cannot_mislead_a_reader,
        Bug::IgnoredFence => trap_08_the_receiver_checks_the_epoch,
        Bug::OldDiskVotes => trap_09_an_old_disk_does_not_vote,
        Bug::RestartVoidsNoElection => trap_09_a_forgotten_vote_elects_no_second_leader,
        Bug::RestartLeavesTermOpen => trap_09_a_dead_leaders_last_append_makes_no_quorum_with_its_lost_disk,
        Bug::SkippedFlush => trap_10_what_was_acknowledged_survives_losing_unflushed_writes,
        Bug::AddAppliedTwice => trap_11_a_snapshot_sees_adds_by_commit_time,
        Bug::CheckpointMissesWrites => trap_11_replay_over_a_checkpoint_adds_nothing_twice,
        _ => return None,
    })
}

#[test]
fn every_planted_bug_is_caught() {
    let is_caught = |bug| {
        plant(bug);
        if trap_for(bug).is_some_and(|trap| catch_unwind(trap).is_err()) {
            println!("{bug:?} is caught by its trap");
            return true;
        }
        let seed = (0..SEEDS).find(|&seed| run(seed, Options::default()).failure.is_some());
        seed.inspect(|seed| println!("{bug:?} is caught by seed {seed}")).is_some()
    };
    let missed = Bug::ALL.iter().filter(|&&bug| !std::thread::spawn(move || is_caught(bug)).join().unwrap());
    assert_eq!(missed.collect::<Vec<_>>(), [] as [&Bug; 0]);
}

#[test]
#[ignore = "a measurement, for journal/simulator.md; takes minutes"]
fn how_many_seeds_catch_each_bug() {
    const SEEDS: u64 = 2_000;
    std::panic::set_hook(Box::new(|_| {}));
    std::thread::scope(|scope| {
        for &bug in Bug::ALL {
            scope.spawn(move || {
                plant(bug);
                let failing = (0..SEEDS).filter(|&seed| run(seed, Options::default()).failure.is_some());
                let failing: Vec<_> = failing.take(20).collect();
                let tried = failing.get(19).map_or(SEEDS, |last| last + 1);
                println!("{bug:?}: {} of {tried} seeds", failing.len());
            });
        }
    });
}
