//! Every planted bug is caught: by the staged test that is meant for it. Seeds do not count: one that stood
//! in for a test would hide that the test no longer stages what it says.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use holdfast_planted::{Bug, plant};
use holdfast_sim::seed::{Options, run};

use crate::calls;
use crate::deposed::*;
use crate::fences::*;
use crate::identity::*;
use crate::lines;
use crate::rules::*;
use crate::traps::*;

/// Each of these is also a test by itself, and so is known to pass without its bug.
fn trap_for(bug: Bug) -> fn() {
    match bug {
        Bug::OnlyTheRootEndsAChain => crate::backup_pasts::points_follow_a_single_replica_back_to_its_old_disk,
        Bug::CopiesShareKeys => crate::copies::halves_of_two_copies_tries_make_no_commit,
        Bug::CopiesShareIds => crate::copies::a_witness_has_one_try_open_under_an_id,
        Bug::CopiesShareEpoch => crate::copies::copies_of_a_live_program_soon_have_epochs_of_their_own,
        Bug::CopiesShareOutcomes => crate::copies::a_copy_in_doubt_does_not_take_the_others_commit,
        Bug::AbortLeavesIdOpen => crate::copies::an_id_that_was_said_to_have_aborted_is_closed_to_a_copy,
        Bug::BatchReturnsAnyCall => calls::traps::a_batch_that_comes_after_its_call_was_withdrawn_is_refused,
        Bug::PreparedCallClosed => calls::traps::a_call_in_a_prepared_batch_outlasts_its_timeout,
        Bug::PreparedCallsLostOnFailover => calls::traps::a_new_witness_knows_the_calls_of_a_prepared_batch,
        Bug::ExpiredEpochLooksUnused => calls::leftovers::a_caller_that_was_away_for_a_day_is_not_told_no,
        Bug::CallForgottenWithItsRecord => calls::traps::a_repeat_is_refused_after_the_record_is_gone,
        Bug::CallerFenceIgnored => calls::traps::a_callers_fence_stops_a_batch_at_every_participant,
        Bug::CallerLeaseIgnored => calls::traps::so_it_does_at_one_that_cannot_hear_the_root,
        Bug::ExecutorVouchesByOldView => {
            calls::traps::an_executor_does_not_vouch_for_a_caller_by_a_view_older_than_its_lease
        }
        Bug::ExecutorNotTold
        | Bug::AnyBatchTakenForOwn
        | Bug::ExecutorNotToldOfMove
        | Bug::ExecutorRunsOnAfterLosingALine
        | Bug::EarlyLineAdmitted
        | Bug::BatchSentBeforeItsPredecessorsTime
        | Bug::FetchOvertakesAnAdd
        | Bug::FailedRunNotValidated => seeds_with_calls_pass_on_this_thread,
        Bug::ChainVotesAtOnce => calls::chains::calls_beside_a_chain_go_on_whichever_home_is_lost,
        Bug::CallsNeverLapse => calls::traps::a_dead_callers_call_lapses_though_no_fence_comes,
        Bug::CopiesShareResults => calls::traps::a_copy_does_not_get_the_result_of_the_others_call,
        Bug::ReplayingDiskIsWhole => crate::replays::a_recovery_election_waits_for_the_replay,
        Bug::ReplayingReplicaServes => {
            crate::replays::a_home_whose_live_replicas_all_replay_serves_once_one_has_ended
        }
        Bug::ReplayingReplicaCheckpoints => crate::replays::a_replaying_node_writes_no_checkpoint,
        Bug::RestoreRejoins => crate::restores::a_fenced_restore_gets_no_second_epoch,
        Bug::AnyRestoreOpens => crate::restores::only_the_open_restore_can_open_the_cluster,
        Bug::CoordinatorAbortsOnTimeout => trap_01_a_coordinator_never_aborts_on_a_timeout,
        Bug::PrepareAcceptedInAnyTerm => trap_02_a_no_is_final_under_the_next_leader,
        Bug::CommitForgottenEarly => trap_03_a_commit_is_kept_until_every_participant_has_it,
        Bug::OutcomeForgottenEarly => trap_03_a_forgotten_outcome_is_never_a_no,
        Bug::DoubtAcknowledged => crate::doubts::an_outcome_outlasts_a_majority_that_is_away_for_minutes,
        Bug::ReadLocksLostOnFailover => trap_04_read_locks_survive_a_failover,
        Bug::StampReused => trap_06_unrelated_pages_keep_real_time_order,
        Bug::NoCeiling | Bug::StampWithoutMajority => trap_07_a_deposed_leader_cannot_mislead_a_reader,
        Bug::IgnoredFence => trap_08_the_receiver_checks_the_epoch,
        Bug::CommitUsesEarlierStamp => crate::sleepers::a_commit_that_is_called_after_its_fence_is_refused,
        Bug::OldDiskVotes => trap_09_an_old_disk_does_not_vote,
        Bug::MajorityRecovers => trap_09_after_a_restart_of_all_every_replica_must_be_present,
        Bug::RootAsksOnlyMembers => crate::absentees::former_members_with_old_disks_wait_for_the_other_nodes,
        Bug::EmptyVoterTrusted => {
            crate::absentees::an_old_disk_and_one_that_was_behind_do_not_go_on_beside_a_lost_one
        }
        Bug::AnyDirectoryTrusted => crate::trust::a_replaced_directory_makes_no_majority,
        Bug::LateWordHolds => crate::absentees::a_late_word_trusts_no_disk_that_it_was_not_shown,
        Bug::FormerIncarnationCounts => a_twin_that_wakes_up_makes_no_majority,
        Bug::NewcomerAdmitsItself => a_deposed_leader_and_a_newcomer_make_no_majority,
        Bug::LaterMembersIgnored => crate::members::nor_if_one_of_them_was_wiped_since,
        Bug::LoneVoterAsksNobody => a_root_that_has_grown_is_not_revived_by_its_first_disk,
        Bug::VoterStaysAdmitted => a_voter_in_a_recovery_election_leaves_its_former_quorums,
        Bug::EmptyDisksSuffice => two_empty_disks_and_one_that_was_behind_are_lost,
        Bug::TwinRecovers => a_twin_does_not_stand_in_for_its_successor_in_a_recovery_election,
        Bug::TwinBacksStamp => a_twins_term_backs_no_stamp,
        Bug::ProgramOutlivesForce => a_program_does_not_outlive_a_forced_home,
        Bug::SkippedFlush => trap_10_what_was_acknowledged_survives_losing_unflushed_writes,
        Bug::AddAppliedTwice => trap_11_a_snapshot_sees_adds_by_commit_time,
        Bug::CheckpointMissesWrites => trap_11_replay_over_a_checkpoint_adds_nothing_twice,
        Bug::FoldForgetsLaterWrites
        | Bug::FoldRepeatsPatches
        | Bug::PageReadUnchecked
        | Bug::ReadOfFormerBaseTaken
        | Bug::ColdPageHasNoPast => crate::cold_model::cold_pages_change_no_answer_digest_or_copy,
        Bug::FollowerAnswersBeforeFlush => no_commit_returns_while_every_disk_stalls,
        Bug::WitnessAcceptsClosedId => a_try_that_was_said_to_have_aborted_cannot_commit,
        Bug::ReadIgnoresPreparedWrite => a_reader_waits_for_a_commit_that_has_returned_and_is_not_enacted,
        Bug::ClockNotRaisedByCommit => a_write_comes_after_the_commit_that_read_what_it_overwrites,
        Bug::CacheNotTold => a_cache_learns_of_a_write,
        Bug::NoticePastCeiling => a_deposed_leader_cannot_poison_a_cache,
        Bug::SubscriberDisplaced => lines::every_cache_of_a_line_hears_of_its_change,
        Bug::LockedLineSubscribed => lines::a_line_is_not_fetched_ahead_under_a_prepared_write,
        Bug::KeptLineNotSubscribed => lines::a_line_that_a_process_wrote_is_cached_until_another_does,
        Bug::LateLineCached => lines::a_line_that_arrives_after_the_notice_of_its_change_is_not_kept,
        Bug::LinesOutliveFeed => lines::lines_do_not_outlive_their_leader,
        Bug::LinesOutliveMove => lines::a_home_does_not_extend_a_line_that_has_left_it,
        Bug::PartlyKnownLineCached => lines::a_line_that_was_written_in_part_and_not_read_is_not_kept,
        Bug::AddedLineCached => lines::a_line_that_was_added_to_is_not_kept,
        Bug::MovesUpOnNewerLine => lines::a_try_does_not_move_up_on_a_version_that_it_did_not_read,
        Bug::ReadFromBeforeStamp => lines::a_busy_process_sees_anothers_commit_before_any_notice,
        Bug::PinIgnored | Bug::SweepKeepsClock => {
            crate::pins::a_slow_write_to_a_pinned_line_comes_after_the_commits_that_had_returned
        }
        Bug::ReclaimIgnoresMarks => {
            crate::reclaim::a_page_under_a_large_block_stays_also_if_its_mark_is_at_another_home
        }
        Bug::ReclaimTrustsLockedMarks => crate::reclaim::a_page_stays_while_a_wide_try_changes_the_marks_above_it,
        Bug::GrowthAwaitsNobody => crate::growth::nobody_allocates_in_the_new_range_until_a_paused_program_is_fenced_and_that_knows_of_it_when_it_is_back,
        Bug::SlotMovesWithPins => crate::pins::a_slot_stays_until_its_pins_have_ended,
        Bug::PinPastCeiling => crate::pins::a_deposed_leaders_pin_counts_for_nothing,
        Bug::CallRunsBeforeItsStamp => {
            calls::sharing::a_procedure_sees_a_commit_that_its_executor_has_not_heard_of
        }
        Bug::TimelineNeverChanges => {
            crate::timelines::a_try_that_is_open_throughout_reads_nothing_of_the_other_past
        }
        Bug::HomeServesAnyTimeline => crate::timelines::a_home_does_not_answer_a_request_of_another_timeline,
        Bug::VotesOutlastTimeline => crate::timelines::votes_of_two_timelines_do_not_add_up,
        Bug::LostEpochSpokenFor => {
            calls::traps::a_caller_from_a_lost_past_leaves_the_calls_of_its_epochs_next_holder_alone
        }
        Bug::AnyHomeShips => a_deposed_leader_cannot_displace_a_later_move,
        Bug::ShipperTrusted => a_home_takes_a_slot_only_from_the_home_that_the_move_names,
        Bug::LeaseIgnored => a_word_that_was_read_unchanged_after_a_fence_stays_so,
        Bug::FenceWithoutLeap => a_fenced_write_is_not_applied_over_a_later_commit,
        Bug::LeaseOutlivesRootLeader => a_dead_programs_try_is_settled_in_time_though_the_root_was_away,
        Bug::LeaseWaitsForFence => a_dead_programs_try_is_settled_in_time_though_its_fence_cannot_be_logged,
        Bug::FailoverRestartsSilence => a_failover_of_the_root_does_not_put_a_fence_off,
        Bug::LateBeatCountsAsFresh => a_dead_programs_last_beats_do_not_put_its_fence_off,
        Bug::OldEntryReported => a_follower_does_not_report_a_yes_from_an_earlier_term,
        Bug::DeposedLeaderDeniesYes => a_deposed_leader_does_not_deny_its_successors_yes,
        Bug::ReadFromBeforeMoveAccepted => a_new_home_does_not_vouch_for_a_read_from_before_the_move,
    }
}

/// An executor's rules have no staged tests, and the oracle judges each of its runs. These are the seeds of
/// [`crate::seeds::seeds_with_calls_pass`].
fn seeds_with_calls_pass_on_this_thread() {
    for seed in 0..crate::seeds::SEEDS {
        assert_eq!(run(seed, Options { calls: true, ..Options::default() }).failure, None, "seed {seed}");
    }
}

#[test]
fn every_planted_bug_is_caught() {
    let spring = |bug| {
        plant(bug);
        println!("{bug:?}:");
        trap_for(bug)();
    };
    let missed = Bug::ALL.iter().filter(|&&bug| std::thread::spawn(move || spring(bug)).join().is_ok());
    assert_eq!(missed.collect::<Vec<_>>(), [] as [&Bug; 0]);
}

/// These once passed every seed. The wide ones must be able to find their like unaided.
#[test]
fn wide_seeds_catch_deposed_leaders_and_fenced_programs() {
    // The rarest is caught by one seed in 150.
    const SEEDS: u64 = 2_000;
    // On one thread the longest search would outlast all other tests.
    let one_that_catches = |bug| {
        let (next, found) = (AtomicU64::new(0), OnceLock::new());
        let search = || {
            plant(bug);
            let seeds = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            for seed in seeds.take_while(|&seed| seed < SEEDS && found.get().is_none()) {
                if run(seed, Options { wide: true, ..Options::default() }).failure.is_some() {
                    let _ = found.set(seed);
                }
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..crate::seeds::threads() {
                scope.spawn(search);
            }
        });
        found.into_inner()
    };
    let bugs = [Bug::NoticePastCeiling, Bug::AnyHomeShips, Bug::LeaseIgnored, Bug::FenceWithoutLeap];
    let searches = bugs.map(|bug| (bug, std::thread::spawn(move || one_that_catches(bug))));
    for (bug, search) in searches {
        let seed = search.join().unwrap().unwrap_or_else(|| panic!("{bug:?} is missed"));
        println!("{bug:?} is caught by seed {seed}");
    }
}

#[test]
fn wide_seeds_catch_wrongly_cached_lines() {
    const SEEDS: u64 = 2_000;
    let first_to_catch = |bug| {
        plant(bug);
        (0..SEEDS).find(|&seed| run(seed, Options { wide: true, ..Options::default() }).failure.is_some())
    };
    let bugs = [
        Bug::SubscriberDisplaced,
        Bug::LockedLineSubscribed,
        Bug::KeptLineNotSubscribed,
        Bug::LateLineCached,
        Bug::LinesOutliveFeed,
        Bug::LinesOutliveMove,
        Bug::PartlyKnownLineCached,
        Bug::AddedLineCached,
        Bug::MovesUpOnNewerLine,
        Bug::ReadFromBeforeStamp,
    ];
    for (bug, search) in bugs.map(|bug| (bug, std::thread::spawn(move || first_to_catch(bug)))) {
        let seed = search.join().unwrap().unwrap_or_else(|| panic!("{bug:?} is missed"));
        println!("{bug:?} is caught by seed {seed}");
    }
}

#[test]
#[ignore = "a measurement, for journal/decisions/simulator.md; takes minutes"]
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

#[test]
#[ignore = "a measurement, for journal/runs/bugs-calls.md; takes minutes"]
fn how_many_seeds_with_calls_catch_each_bug() {
    const SEEDS: u64 = 1_000;
    const ENOUGH: usize = 5;
    std::panic::set_hook(Box::new(|_| {}));
    std::thread::scope(|scope| {
        for &bug in Bug::ALL.iter().skip_while(|&&bug| bug != Bug::BatchReturnsAnyCall) {
            scope.spawn(move || {
                plant(bug);
                let options = Options { calls: true, ..Options::default() };
                let failing = (0..SEEDS).filter_map(|seed| Some((seed, run(seed, options).failure?)));
                let failing: Vec<_> = failing.take(ENOUGH).collect();
                let tried = failing.get(ENOUGH - 1).map_or(SEEDS, |(last, _)| last + 1);
                let words = failing.iter().map(|(seed, words)| format!("{seed} {words:.44}"));
                println!("{bug:?}: {} of {tried} seeds: {:?}", failing.len(), Vec::from_iter(words));
            });
        }
    });
}
