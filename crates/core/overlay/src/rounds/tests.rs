use holdfast_wire::links::LinkSample;

use super::*;

/// The period, in milliseconds, after three seconds in which one leader's tries have each been open for `open_ms`.
fn settle(rounds: &mut Rounds, wanted: u8, open_tries: usize, open_ms: u64) -> Option<u128> {
    for _ in 0..30 {
        let (then, commits) = rounds.sampled;
        let load = Load { busy_tries: 48, open_tries, commits: commits + 100 * open_tries as u64 / open_ms };
        let core = CoreUse { wanted, got: 20, round_ms: 0 };
        rounds.follow_load(
            core,
            load,
            Duration::from_millis(12),
            Duration::ZERO,
            then + LinkSample::INTERVAL,
        );
    }
    rounds.long_beat().map(|period| period.as_millis())
}

#[test]
fn a_long_beat_follows_the_time_for_which_tries_are_open() {
    let rounds = &mut Rounds::default();
    let periods = [2, 3, 6, 12, 1_000, 6].map(|open_ms| settle(rounds, 50, 200, open_ms));
    assert_eq!(periods, [None, None, Some(4), Some(8), Some(8), Some(4)]);
}

#[test]
fn a_long_beat_ends_with_the_shortage_or_with_the_load() {
    let rounds = &mut Rounds::default();
    let cases = [(50, 200), (22, 200), (50, 200), (50, 20), (50, 200), (0, 0)];
    let periods = cases.map(|(wanted, open_tries)| settle(rounds, wanted, open_tries, 20));
    assert_eq!(periods, [Some(8), None, Some(8), None, Some(8), None]);
}

#[test]
fn a_long_beat_ends_when_the_node_ceases_to_lead() {
    let rounds = &mut Rounds::default();
    assert_eq!(settle(rounds, 50, 200, 20), Some(8));
    let (core, now) = (CoreUse { wanted: 50, got: 20, round_ms: 0 }, rounds.sampled.0 + LinkSample::INTERVAL);
    rounds.follow_load(core, Load::default(), Duration::from_millis(12), Duration::ZERO, now);
    assert_eq!(rounds.beat(), Beat::Usual);
}

#[test]
fn flushes_are_spaced_only_while_many_tries_saturate_the_loop() {
    let rounds = &mut Rounds::default();
    let periods = [(90, 1), (90, 200), (60, 200), (90, 200)].map(|(got, open_tries)| {
        for _ in 0..30 {
            let core = CoreUse { wanted: got, got, round_ms: 0 };
            let load = Load { busy_tries: 48, open_tries, commits: 0 };
            let now = rounds.sampled.0 + LinkSample::INTERVAL;
            rounds.follow_load(core, load, BEAT, Duration::ZERO, now);
        }
        rounds.flush_period()
    });
    assert_eq!(periods, [Duration::ZERO, BEAT, Duration::ZERO, BEAT]);
    rounds.follow_timetable(None);
    assert_eq!(rounds.flush_period(), Duration::ZERO);
}

/// A record comes at each of these times, and a flush takes 600. Returns when batches are cut. All are microseconds into the second.
fn commit(rounds: &mut Rounds, second: u64, arrivals: &[u64]) -> Vec<u64> {
    let at = |us| Now::from_secs(second) + Now::from_micros(us);
    let (mut records, mut cuts) = (0, Vec::new());
    for us in 0..300 {
        records += usize::from(arrivals.contains(&us));
        if rounds.cuts_batch(second, records, at(us)) {
            cuts.push(us);
            records = 0;
        }
        assert_eq!(rounds.flush_deadline().is_some(), records > 0);
    }
    rounds.note_flushed(second, at(cuts.last().unwrap() + 600));
    cuts
}

#[test]
fn records_wait_only_while_others_keep_coming_close_behind() {
    let rounds = &mut Rounds::default();
    assert_eq!(commit(rounds, 1, &[0]), [0]);
    assert_eq!(commit(rounds, 2, &[0, 40, 80]), [0, 40, 80]);
    assert_eq!(commit(rounds, 3, &[0, 40, 80]), [100]);
    let alone = Vec::from_iter((4..10).flat_map(|second| commit(rounds, second, &[0])));
    assert_eq!(alone, [100, 100, 100, 100, 0, 0]);
}
