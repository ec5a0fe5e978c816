//! Random runs. The `holdfast-sim` program runs many more, and replays one that fails.

use holdfast_known::known_issue;
use holdfast_sim::Seen;
use holdfast_sim::seed::{Options, Regime, run, run_all};

pub const SEEDS: u64 = 500;

pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

#[test]
fn hundreds_of_seeds_pass_and_cover_every_kind_of_event() {
    // The rarest event, a commit with no answer in 10 s, comes about once in a hundred seeds, and in bunches.
    let summary = run_all(0..3 * SEEDS, threads(), 3, Options::default());
    assert!(
        summary.failures.is_empty(),
        "replay these with `holdfast-sim --replay`: {:#?}",
        summary.failures
    );
    assert_eq!(summary.coverage.never_seen(), []);
}

#[test]
fn single_faults_keep_their_bounds_after_a_replacement() {
    let options = Options { cells: true, replaced: true, ..Options::default() };
    let summary = run_all(0..SEEDS / 2, threads(), 3, options);
    assert!(summary.failures.is_empty(), "replay with `--cells --replaced`: {:#?}", summary.failures);
}

#[test]
fn seeds_full_of_upheavals_pass() {
    let summary = run_all(0..SEEDS / 2, threads(), 3, Options { upheavals: true, ..Options::default() });
    assert!(
        summary.failures.is_empty(),
        "replay these with `holdfast-sim --upheavals --replay`: {:#?}",
        summary.failures
    );
}

#[test]
fn two_old_disks_lose_nothing_that_a_third_has_kept() {
    let summary = run_all(0..SEEDS / 5, threads(), 3, Options { old_disks: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--old-disks`: {:#?}", summary.failures);
    assert!(summary.coverage[Seen::OldDisk] > SEEDS / 10);
}

#[test]
fn seeds_with_limping_machines_pass() {
    let summary = run_all(0..SEEDS / 5, threads(), 3, Options { limps: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--limps`: {:#?}", summary.failures);
}

#[test]
fn seeds_whose_tries_are_enacted_in_steps_pass() {
    let summary = run_all(0..SEEDS / 5, threads(), 3, Options { steps: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--steps`: {:#?}", summary.failures);
}

#[test]
fn wide_seeds_pass() {
    let summary = run_all(0..SEEDS, threads(), 3, Options { wide: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--wide`: {:#?}", summary.failures);
}

#[test]
fn seeds_with_calls_pass() {
    let summary = run_all(0..SEEDS, threads(), 3, Options { calls: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--calls`: {:#?}", summary.failures);
    assert_eq!(summary.coverage.never_seen_of_calls(), []);
}

/// These seeds draw cells whose nodes can afford a packet only every 3 to 5 ms. Any one run may be lucky, so each has variants.
#[test]
fn calls_beside_sections_keep_the_bound_through_slow_cells() {
    let failures = Vec::from_iter((0..8).flat_map(|variant| {
        let options =
            Options { calls: true, regime: Some(Regime::OneAtATime), variant, ..Options::default() };
        [4573, 4774, 5898, 6002].into_iter().filter_map(move |seed| run(seed, options).failure)
    }));
    assert!(failures.iter().all(|it| it.contains("SlowSection")), "{failures:#?}");
    known_issue("plain-beside-callers", "SlowSection", || assert!(failures.is_empty(), "{failures:#?}"));
}

/// The first load has no fault. The second has not worked off its calls 30 s after its storm.
#[test]
fn so_do_two_loads_whose_executors_share_their_lines() {
    let failures = Vec::from_iter((0..12).flat_map(|variant| {
        let calls = Options { calls: true, variant, ..Options::default() };
        [
            (887032068, Options { regime: Some(Regime::Calm), ..calls }),
            (887505026, Options { cells: true, ..calls }),
        ]
        .into_iter()
        .filter_map(|(seed, options)| run(seed, options).failure)
    }));
    let is_slow = |it: &String| it.contains("SlowSection") || it.contains("some thread never finished");
    assert!(failures.iter().all(is_slow), "{failures:#?}");
    known_issue("calls-through-slow-cells", "too slow", || {
        assert!(failures.is_empty(), "too slow: {failures:#?}")
    });
}

#[test]
fn a_section_in_slow_cells_keeps_the_bound_while_its_homes_change_leaders() {
    let failure = run(730701230, Options { cells: true, replaced: true, ..Options::default() }).failure;
    known_issue("busy-lines-in-slow-cells", "SlowSection", || assert_eq!(failure, None));
}

#[test]
fn a_seed_replays_exactly() {
    let mut hashes = Vec::new();
    for seed in SEEDS..SEEDS + 20 {
        let first = run(seed, Options::default());
        // Another thread has other thread-local generators, and tracing must change nothing either.
        let again = std::thread::spawn(move || run(seed, Options { trace: true, ..Options::default() }));
        let again = again.join().unwrap();
        assert_eq!(
            (first.hash, first.simulated, first.coverage),
            (again.hash, again.simulated, again.coverage)
        );
        assert!(!hashes.contains(&first.hash), "different seeds give different runs");
        hashes.push(first.hash);
    }
}

#[test]
fn restores_that_are_paused_repeated_and_raced_undo_nothing() {
    let summary = run_all(0..SEEDS / 2, threads(), 3, Options { restores: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--restores`: {:#?}", summary.failures);
}

#[test]
fn copies_of_a_program_are_told_only_their_own_outcomes() {
    let summary = run_all(0..SEEDS / 2, threads(), 3, Options { copies: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--copies`: {:#?}", summary.failures);
}

#[test]
fn every_group_that_can_be_whole_and_spread_becomes_so() {
    let summary = run_all(0..SEEDS / 2, threads(), 3, Options { repairs: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--repairs`: {:#?}", summary.failures);
}

#[test]
fn histories_never_mix_and_force_loses_only_what_it_said() {
    let summary = run_all(0..SEEDS / 2, threads(), 3, Options { histories: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--histories`: {:#?}", summary.failures);
}

#[test]
fn forces_among_moving_slots_lose_only_what_they_may() {
    let summary = run_all(0..SEEDS / 2, threads(), 3, Options { forces: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--forces`: {:#?}", summary.failures);
    assert!(summary.coverage[Seen::Forced] > SEEDS && summary.coverage[Seen::SlotShipped] > SEEDS);
}

#[test]
fn data_survives_while_each_page_and_entry_is_intact_on_some_disk() {
    let summary = run_all(0..SEEDS, threads(), 3, Options { rot: true, ..Options::default() });
    assert!(summary.failures.is_empty(), "replay with `--rot`: {:#?}", summary.failures);
    assert!(summary.coverage[Seen::EveryCopyDamaged] > SEEDS / 4);
}

/// Each once left the root without a leader just after a node was added. `absentees` stages the causes, since a seed's run shifts.
#[test]
fn the_seeds_that_lost_an_added_node_pass() {
    assert_eq!(run(80301241, Options { upheavals: true, ..Options::default() }).failure, None);
    assert_eq!(run(80412109, Options { repairs: true, ..Options::default() }).failure, None);
}
