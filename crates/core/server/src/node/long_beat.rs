//! Fewer entries and flushes, for a busy cluster on one machine that is short of cores.
//!
//! There a section spends most of its time waiting for a core, and each thin packet or frame takes that from others. So leaders append only
//! on a *long beat*, by the clock that the nodes share. Each node then has one flush for all of a beat's entries, and a try gets
//! its votes together. The beat follows the time for which tries are open anyway. See `journal/decisions/long-beat.md`.

use std::time::Duration;

use holdfast_overlay::{BEAT, Departures};
use holdfast_wire::links::CoreUse;
use holdfast_wire::time::Now;

use super::Node;

/// The loop is short of a core if it wants one for so many times as long as it has one.
const SHORTAGE: f32 = 1.4;
/// The most that a beat takes of the time for which a try is open. The wait for the beat is part of that time, and must not feed itself.
const SHARE_OF_OPEN_TIME: f32 = 0.8;
/// A shorter one saves no flush.
const LEAST_BEATS: u32 = 4;
/// Stamps and reads wait only for a round, and a section has several of those.
const ROUNDS_PER_BEAT: u32 = 8;
/// How much the latest sample counts.
const WEIGHT: f32 = 0.25;

/// Of all the homes that a node leads.
#[derive(Clone, Copy, Default)]
struct Load {
    leaders: usize,
    open_tries: usize,
    /// Since they began to lead.
    commits: u64,
}

/// The numbers are moving means.
#[derive(Default)]
pub(super) struct LongBeat {
    /// A power of two times the usual beat, so that nodes which choose differently still meet.
    pub period: Option<Duration>,
    sampled: (Now, u64),
    wanted: f32,
    got: f32,
    open_tries: f32,
    commits_per_s: f32,
}

impl LongBeat {
    fn review(&mut self, core: CoreUse, load: Load, busy_tries: usize, longest: Duration, now: Now) {
        let (then, commits_then) = std::mem::replace(&mut self.sampled, (now, load.commits));
        let commits = load.commits.saturating_sub(commits_then) as f32;
        let follow = |mean: &mut f32, sample: f32| *mean += (sample - *mean) * WEIGHT;
        follow(&mut self.wanted, core.wanted.into());
        follow(&mut self.got, core.got.into());
        follow(&mut self.open_tries, load.open_tries as f32);
        follow(&mut self.commits_per_s, commits / (now - then).max(BEAT).as_secs_f32());

        let pays = self.wanted > self.got * SHORTAGE && self.open_tries > (busy_tries * load.leaders) as f32;
        let most_s = SHARE_OF_OPEN_TIME * self.open_tries / self.commits_per_s;
        let fits = |period: &Duration| *period <= longest && period.as_secs_f32() <= most_s;
        let periods = std::iter::successors(pays.then_some(BEAT * LEAST_BEATS), |&period| Some(period * 2));
        self.period = periods.take_while(fits).last();
    }
}

impl Node {
    /// A driver that can should begin no two rounds within this time.
    pub fn shortest_round(&self) -> Duration {
        self.long_beat.period.unwrap_or_default() / ROUNDS_PER_BEAT
    }

    pub(super) fn review_long_beat(&mut self, core: CoreUse) {
        let cx = &mut self.cx;
        if self.post.is_some() || !cx.view.nodes.is_sorted_by(|one, next| one.machine() == next.machine()) {
            if self.long_beat.period.take().is_some() {
                cx.shared.entry_departures = None;
            }
            return;
        }
        let mut load = Load::default();
        let homes = self.replicas.survey().filter_map(|(_, replica)| replica.machine.as_home());
        for (open_tries, commits) in homes.filter_map(|home| home.open_tries_and_commits()) {
            load.leaders += 1;
            load.open_tries += open_tries;
            load.commits += commits;
        }
        let now = cx.clock.now;
        self.long_beat.review(core, load, cx.shared.config.busy_tries / 2, cx.timers.tick / 2, now);
        let ahead = cx.clock.driver_time_of(now).saturating_sub(now);
        cx.shared.entry_departures = self.long_beat.period.map(|period| Departures::every(period, ahead));
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::links::LinkSample;

    use super::*;

    /// The period, in milliseconds, after three seconds in which one leader's tries have each been open for `open_ms`.
    fn settle(beat: &mut LongBeat, wanted: u8, open_tries: usize, open_ms: u64) -> Option<u128> {
        for _ in 0..30 {
            let (then, commits) = beat.sampled;
            let load = Load { leaders: 1, open_tries, commits: commits + 100 * open_tries as u64 / open_ms };
            let core = CoreUse { wanted, got: 20, round_ms: 0 };
            beat.review(core, load, 48, Duration::from_millis(12), then + LinkSample::INTERVAL);
        }
        beat.period.map(|period| period.as_millis())
    }

    #[test]
    fn it_follows_the_time_for_which_tries_are_open() {
        let beat = &mut LongBeat::default();
        let periods = [2, 3, 6, 12, 1_000, 6].map(|open_ms| settle(beat, 50, 200, open_ms));
        assert_eq!(periods, [None, None, Some(4), Some(8), Some(8), Some(4)]);
    }

    #[test]
    fn it_ends_with_the_shortage_or_with_the_load() {
        let beat = &mut LongBeat::default();
        let cases = [(50, 200), (22, 200), (50, 200), (50, 20), (50, 200), (0, 0)];
        let periods = cases.map(|(wanted, open_tries)| settle(beat, wanted, open_tries, 20));
        assert_eq!(periods, [Some(8), None, Some(8), None, Some(8), None]);
    }
}
