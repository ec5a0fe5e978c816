//! The outlet for procedures that are too slow for one thread: their callers have many.
//!
//! A declined call runs as a plain section, and takes its lines from the executor for several round trips, which makes other calls late.
//! If lateness were a reason to decline, that would feed itself. So only the work that waits for the executor's thread counts here,
//! and a call that waits for a line is no part of that.

use std::time::Duration;

use holdfast_wire::message::ProcedureId;
use rustc_hash::FxHashMap;

/// A run is quick if so many fit within the limit. One plain section on a busy line would cost such calls more than it saves.
const QUICK_RUNS: u32 = 5_000;
/// Fewer may only have lost the processor for a moment.
const SLOW_RUNS_IN_A_ROW: u64 = 8;
/// So many plain sections on one line end within half a second, even between machines. More would be slower there than here.
const MAX_CALLS_TO_DISPERSE: u32 = 32;

pub struct SlowProcedures {
    /// How much work may wait for the thread.
    limit: Duration,
    /// By procedure: its latest whole runs, if those were all slow.
    streaks: FxHashMap<ProcedureId, Streak>,
}

#[derive(Default)]
struct Streak {
    runs: u64,
    took: Duration,
}

impl SlowProcedures {
    pub fn new(limit: Duration) -> SlowProcedures {
        SlowProcedures { limit, streaks: FxHashMap::default() }
    }

    /// A run has come to its end.
    pub fn note_run(&mut self, procedure: ProcedureId, took: Duration) {
        if took < self.limit / QUICK_RUNS {
            self.streaks.remove(&procedure);
            return;
        }
        let streak = self.streaks.entry(procedure).or_default();
        streak.runs += 1;
        streak.took += took;
    }

    /// Whether a call is better run in its caller, if so many `runnable` ones like it would take over the limit.
    /// `rivals` counts the calls about its address.
    pub fn sheds(&self, procedure: ProcedureId, runnable: usize, rivals: impl Fn() -> u32) -> bool {
        self.streaks.get(&procedure).is_some_and(|&Streak { runs, took }| {
            runs >= SLOW_RUNS_IN_A_ROW
                && took.mul_f64(runnable as f64 / runs as f64) > self.limit
                && rivals() <= MAX_CALLS_TO_DISPERSE
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROCEDURE: ProcedureId = ProcedureId(1);

    fn after(micros: &[u64]) -> SlowProcedures {
        let mut slow = SlowProcedures::new(Duration::from_secs(1));
        micros.iter().for_each(|&took| slow.note_run(PROCEDURE, Duration::from_micros(took)));
        slow
    }

    #[test]
    fn a_quick_procedure_is_kept_under_any_backlog_even_if_some_runs_lose_the_processor() {
        assert!(!after(&[25, 90_000, 90_000].repeat(20)).sheds(PROCEDURE, 1 << 20, || 1));
    }

    #[test]
    fn a_slow_one_is_shed_only_under_a_long_backlog_and_away_from_crowds() {
        let slow = after(&[1_000; 20]);
        let sheds = |(runnable, rivals)| slow.sheds(PROCEDURE, runnable, || rivals);
        assert_eq!([(1_100, 6), (900, 6), (1_100, 100)].map(sheds), [true, false, false]);
        assert!(!slow.sheds(ProcedureId(2), 1_100, || 6));
    }
}
