//! The deadlines of a round: how long its entries, its flush, its packets and the next round wait for company.
//!
//! All follow from the node's one [`Beat`]. Only speed depends on them.
//!
//! | what waits | on the usual beat | on a long beat | on the timetable |
//! |---|---|---|---|
//! | a leader's [next entry](NextEntry) | if it is busy, for the entry before it or the beat | for the beat | for its step |
//! | [the flush](Rounds::cuts_batch) of an idle log | a sixth of a flush | a quarter of the beat | a sixth of a flush |
//! | the next flush, if the loop is saturated | [a millisecond](Rounds::flush_period) after the last began, on one machine | likewise | not at all |
//! | the next round | until its packets are [affordable](Pace) | also [an eighth of the beat](Rounds::shortest) | not at all |
//! | a gateway's links | not at all | | for [their steps](Timetable) |

mod pace;
#[cfg(test)]
mod tests;
mod timetable;

use std::ops::Range;
use std::time::Duration;

use holdfast_wire::links::CoreUse;
use holdfast_wire::time::Now;

pub use self::pace::{Pace, Pause};
pub use self::timetable::{Departures, Timetable};

/// About one flush. No entry, frame or poll waits for longer. The other times here are in proportion.
const BEAT: Duration = Duration::from_millis(1);
/// A flush waits for one in so many of the last one's time, and at most a beat.
const WAITS_PER_FLUSH: u32 = 6;
/// All the leaders wake at a long beat, and the last must have had a core.
const WAITS_PER_LONG_BEAT: u32 = 4;
/// Flushes stop waiting after so many times in a row that no other records came.
const WAITS_IN_VAIN: u8 = 4;
/// Stamps and reads wait only for a round, and a section has several of those.
const ROUNDS_PER_LONG_BEAT: u32 = 8;
/// The loop is short of a core if it wants one for so many times as long as it has one.
const SHORTAGE: f32 = 1.4;
/// A loop that works for more of its time sets the rate. Below that, a wait for a flush costs more than the work that it saves.
const SATURATED_PERCENT: f32 = 75.0;
/// The most that a beat takes of the time for which a try is open. The wait for the beat is part of that time, and must not feed itself.
const SHARE_OF_OPEN_TIME: f32 = 0.8;
/// A shorter long beat saves no flush.
const LEAST_BEATS: u32 = 4;
/// How much the latest sample of the load counts.
const WEIGHT: f32 = 0.25;

/// When a node's log entries leave. All its leaders keep the same beat, and so share packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Beat {
    /// At once, or within a millisecond.
    #[default]
    Usual,
    /// For a busy cluster on one machine that is short of cores, where each thin packet or frame takes a core from others. Each node has
    /// one flush for all of a beat's entries. The period is a power of two times the usual one, so that nodes which choose
    /// differently still meet. See `journal/decisions/long-beat.md`.
    Long(Departures),
    /// For a busy machine in a cluster with cells.
    Timetable(Departures),
}

/// When one leader's next entry leaves.
///
/// A busy node runs several rounds in the time of one flush. An entry in each would cost every follower a packet, a step of Raft and
/// an answer, only to wait for the same flush.
#[derive(Default)]
pub struct NextEntry {
    /// As the leader's last round found it.
    pub beat: Beat,
    at: Now,
}

impl NextEntry {
    /// Until when commands are held, if they `may_wait`. On the usual beat they must also be behind an entry, and so `may_gather`.
    #[inline]
    pub fn deadline(&self, may_wait: bool, may_gather: bool) -> Option<Now> {
        let waits = if self.beat == Beat::Usual { may_gather } else { may_wait };
        waits.then_some(self.at)
    }

    /// The commands were not held in this round. `has_left`: there were some.
    #[inline]
    pub fn plan(&mut self, has_left: bool, now: Now) {
        match self.beat {
            Beat::Usual => self.at = Departures::every(BEAT, Duration::ZERO).after(now),
            Beat::Long(departures) | Beat::Timetable(departures) if has_left => {
                self.at = departures.after(now)
            }
            _ => {}
        }
    }
}

/// Of all the homes that a node leads.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// Below so many open tries, they are not busy. Zero if it leads none.
    pub busy_tries: usize,
    /// At this moment.
    pub open_tries: usize,
    /// Since they began to lead.
    pub commits: u64,
}

/// A node's beat, and the deadlines that all its replicas share.
#[derive(Default)]
pub struct Rounds {
    beat: Beat,

    // The load. The fractions are moving means.
    sampled: (Now, u64),
    core_wanted: f32,
    core_got: f32,
    open_tries: f32,
    commits_per_s: f32,
    is_saturated: bool,

    // The log.
    /// The wait that began when the first records found it idle.
    moment: Range<Now>,
    waits_left: u8,
    held_records: usize,
    /// The last batch that was cut, and when, until it is flushed.
    unflushed: Option<(u64, Now)>,
    flush_time: Duration,
}

impl Rounds {
    /// As of the last round.
    #[inline]
    pub fn beat(&self) -> Beat {
        self.beat
    }

    /// For a node that can have no long beat: keeps to these departures of the timetable, or else to the usual beat.
    pub fn follow_timetable(&mut self, entries: Option<Departures>) {
        self.is_saturated = false;
        self.beat = entries.map_or(Beat::Usual, Beat::Timetable);
    }

    /// For a cluster on one machine, whose clock is so far `ahead` of the node's: takes a sample, and chooses the beat. A long one
    /// follows the time for which tries are open anyway.
    pub fn follow_load(&mut self, core: CoreUse, load: Load, longest: Duration, ahead: Duration, now: Now) {
        let (then, commits_then) = std::mem::replace(&mut self.sampled, (now, load.commits));
        let commits = load.commits.saturating_sub(commits_then) as f32;
        let follow = |mean: &mut f32, sample: f32| *mean += (sample - *mean) * WEIGHT;
        follow(&mut self.core_wanted, core.wanted.into());
        follow(&mut self.core_got, core.got.into());
        follow(&mut self.open_tries, load.open_tries as f32);
        follow(&mut self.commits_per_s, commits / (now - then).max(BEAT).as_secs_f32());

        // The mean never quite falls to zero, at a node that has ceased to lead.
        let has_many_tries = load.busy_tries > 0 && self.open_tries > load.busy_tries as f32;
        self.is_saturated = has_many_tries && load.open_tries > 0 && self.core_got > SATURATED_PERCENT;
        let pays = has_many_tries && self.core_wanted > self.core_got * SHORTAGE;
        let most_s = SHARE_OF_OPEN_TIME * self.open_tries / self.commits_per_s;
        let fits = |period: &Duration| *period <= longest && period.as_secs_f32() <= most_s;
        let periods = std::iter::successors(pays.then_some(BEAT * LEAST_BEATS), |&period| Some(period * 2));
        let period = periods.take_while(fits).last();
        self.beat = period.map_or(Beat::Usual, |period| Beat::Long(Departures::every(period, ahead)));
    }

    /// When entries leave, if that is by the timetable.
    pub fn timetable(&self) -> Option<Departures> {
        if let Beat::Timetable(departures) = self.beat { Some(departures) } else { None }
    }

    fn long_beat(&self) -> Option<Duration> {
        if let Beat::Long(departures) = self.beat { Some(departures.period()) } else { None }
    }

    /// A driver that can should begin no two rounds within this time.
    #[inline]
    pub fn shortest(&self) -> Duration {
        self.long_beat().unwrap_or_default() / ROUNDS_PER_LONG_BEAT
    }

    /// A driver that can should begin no two flushes within this time. A quick disk would otherwise flush each leader's entry by
    /// itself, and the loop would wake the log's thread for each. See `journal/decisions/wake-ups.md`.
    #[inline]
    pub fn flush_period(&self) -> Duration {
        if self.is_saturated { BEAT } else { Duration::ZERO }
    }

    /// Whether the log's open batch, which has this number and so many records, is to be cut and flushed now.
    ///
    /// A commit on several homes brings entries from several leaders within a moment. If the first began a flush by itself, the others
    /// would wait for two. So on an idle log the first records wait a little, if others have lately come that close behind.
    pub fn cuts_batch(&mut self, batch: u64, records: usize, now: Now) -> bool {
        if records == 0 {
            return false;
        }
        let is_idle = self.unflushed.is_none();
        if is_idle && self.held_records == 0 {
            let usual = (self.flush_time / WAITS_PER_FLUSH).min(BEAT);
            self.moment = now..now + self.long_beat().map_or(usual, |beat| beat / WAITS_PER_LONG_BEAT);
            self.waits_left = self.waits_left.saturating_sub(1);
        } else if records > self.held_records && self.moment.start < now && now <= self.moment.end {
            self.waits_left = WAITS_IN_VAIN + 1;
        }
        if is_idle && self.waits_left > 0 && now < self.moment.end {
            self.held_records = records;
            return false;
        }
        self.held_records = 0;
        self.unflushed = Some((batch, now));
        true
    }

    /// Every batch up to this one is durable.
    pub fn note_flushed(&mut self, batch: u64, now: Now) {
        if let Some((_, cut_at)) = self.unflushed.take_if(|(last, _)| *last <= batch) {
            self.flush_time = now - cut_at;
        }
    }

    /// When the records that are held must be flushed.
    #[inline]
    pub fn flush_deadline(&self) -> Option<Now> {
        (self.held_records > 0).then_some(self.moment.end)
    }
}
