//! When the open batch goes to the log.
//!
//! A commit on several homes brings a node entries from several leaders, within a moment. If the first began a flush by itself, the
//! others would wait for that and then for their own. So on an idle log the first records wait a little, if others have lately come
//! that close behind. A busy log needs no such help, since it takes all the batches that have gathered during its last flush.

use std::time::Duration;

use holdfast_overlay::BEAT;
use holdfast_wire::time::Now;

/// The wait is one in so many of the last flush's time, and at most a beat.
const WAITS_PER_FLUSH: u32 = 6;
/// All the leaders wake at a long beat, and the last must have had a core.
const WAITS_PER_LONG_BEAT: u32 = 4;
/// Records stop waiting after so many times in a row that no others came.
const WAITS_IN_VAIN: u8 = 4;

#[derive(Default)]
pub(super) struct Framing {
    /// With a [long beat](super::long_beat), the wait is a part of that instead.
    pub long_beat: Option<Duration>,
    /// Since the first records found the log idle.
    moment: std::ops::Range<Now>,
    waits_left: u8,
    /// How many records are waiting.
    held_records: usize,
    /// The last batch that was cut, and when, until it is flushed.
    unflushed: Option<(u64, Now)>,
    flush_time: Duration,
}

impl Framing {
    /// Whether the open batch, which has this number and so many records, is to be cut now.
    pub fn cuts(&mut self, batch: u64, records: usize, now: Now) -> bool {
        if records == 0 {
            return false;
        }
        let is_idle = self.unflushed.is_none();
        if is_idle && self.held_records == 0 {
            let usual = (self.flush_time / WAITS_PER_FLUSH).min(BEAT);
            self.moment = now..now + self.long_beat.map_or(usual, |beat| beat / WAITS_PER_LONG_BEAT);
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

    pub fn note_flushed(&mut self, batch: u64, now: Now) {
        if let Some((_, cut_at)) = self.unflushed.take_if(|(last, _)| *last <= batch) {
            self.flush_time = now - cut_at;
        }
    }

    pub fn next_wake(&self) -> Option<Now> {
        (self.held_records > 0).then_some(self.moment.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A record comes at each of these times, and a flush takes 600. Returns when batches are cut. All are microseconds into the second.
    fn commit(framing: &mut Framing, second: u64, arrivals: &[u64]) -> Vec<u64> {
        let at = |us| Now::from_secs(second) + Now::from_micros(us);
        let (mut records, mut cuts) = (0, Vec::new());
        for us in 0..300 {
            records += usize::from(arrivals.contains(&us));
            if framing.cuts(second, records, at(us)) {
                cuts.push(us);
                records = 0;
            }
            assert_eq!(framing.next_wake().is_some(), records > 0);
        }
        framing.note_flushed(second, at(cuts.last().unwrap() + 600));
        cuts
    }

    #[test]
    fn records_wait_only_while_others_keep_coming_close_behind() {
        let framing = &mut Framing::default();
        assert_eq!(commit(framing, 1, &[0]), [0]);
        assert_eq!(commit(framing, 2, &[0, 40, 80]), [0, 40, 80]);
        assert_eq!(commit(framing, 3, &[0, 40, 80]), [100]);
        let alone = Vec::from_iter((4..10).flat_map(|second| commit(framing, second, &[0])));
        assert_eq!(alone, [100, 100, 100, 100, 0, 0]);
    }
}
