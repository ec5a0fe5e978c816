//! Where sections lose, and what the sections that commit touch: the evidence for `holdfast conflicts`.
//!
//! A compute node counts every loss and a sample of its commits, by the name of the section. From level 3 it sends the counts to
//! the root's leader about once a second. No request to a home carries a name. Nothing depends on the counts, and a lost report is lost.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ids::Epoch;
use crate::space::LINE_BYTES;
use crate::time::Now;
use crate::troubles::SectionName;

const MAX_SECTIONS: usize = 128;
/// What [`Contention::thin`] leaves of each list at least, if it had so many.
const MIN_KEYS: usize = 4;
/// About how many keys a compute node's report has at most.
pub const KEYS_PER_REPORT: usize = 512;
/// Likewise for a period that the root's leader remembers, and for its answer.
pub const KEYS_PER_PERIOD: usize = 2048;

/// Why a call ran as a section in its caller's thread, and not in an executor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decline {
    /// Its procedure is not shared.
    NotShared,
    /// The caller's or the executor's floating-point mode, locale, time zone or stack did not fit.
    Surroundings,
    /// One of the two processes was ending.
    Exiting,
    /// No executor finished it in time.
    TimedOut,
    /// Its runs have been too slow for an executor.
    Slow,
    /// It did what only a section of its own can, such as wait for a change.
    Unfit,
    /// The procedure itself gave up, as one in C++ does before it would use the executor's memory.
    ByProcedure,
}

/// What a list counts. Its keys are the offsets of lines, unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Event {
    /// A try lost on a line that it had not written.
    LostReading,
    /// A try lost on a line that it had written, so a reader may have beaten it too.
    LostWriting,
    /// A try waited for its turn at the line.
    Waited,
    /// Estimated: commits wrote there. The key is a [`Span`].
    Wrote,
    /// Estimated: commits that wrote elsewhere read the line.
    Read,
    /// A contended call was not sent, or was withdrawn. The key means nothing.
    Kept(Decline),
    /// A call came back from the cluster. The key is part of its procedure's id.
    CameBack,
    /// An executor declined a call. The key is as for `CameBack`, and the section has no name.
    Declined(Decline),
}

/// Bytes within one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// Of the first.
    pub offset: u64,
    /// From 1 to a line's.
    pub len: u64,
}

impl Span {
    /// As a key, which sorts by offset.
    pub fn to_key(self) -> u64 {
        self.offset * LINE_BYTES as u64 + self.len - 1
    }

    /// The reverse.
    pub fn from_key(key: u64) -> Span {
        Span { offset: key / LINE_BYTES as u64, len: key % LINE_BYTES as u64 + 1 }
    }
}

/// What the sections of one name have met. Counts saturate, since they may come from a peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Estimated, and without read-only sections.
    pub commits: u64,
    /// Tries that failed and were followed by another.
    pub retries: u64,
    /// The time of all tries, but for first ones that committed without waiting in line.
    pub held_up_us: u64,
    /// The longest that one took, if that was a whole beat or more, and it was held up or has a name.
    pub slowest_ms: u64,
    /// The compute node of those that were held up, while there is only one.
    pub epoch: Option<Epoch>,
    /// Several were held up at once, or in different compute nodes. Otherwise they seldom lose to each other.
    pub overlaps: bool,
    /// The last try that was held up, and when.
    #[serde(skip)]
    last_held_up: Option<(u64, Now)>,
    /// Keys with their counts. A key may come more than once.
    pub lists: BTreeMap<Event, Vec<(u64, u64)>>,
}

impl Record {
    /// Counts `count` such events.
    pub fn count(&mut self, event: Event, key: u64, count: u64) {
        self.lists.entry(event).or_default().push((key, count));
    }

    /// Notes that the try with this number, which began then, is being held up.
    pub fn note_try(&mut self, epoch: Epoch, number: u64, began: Now, now: Now) {
        self.overlaps |= self.last_held_up.is_some_and(|(other, at)| other != number && began < at);
        (self.epoch, self.last_held_up) = (Some(epoch), Some((number, now)));
    }

    fn add(&mut self, other: &Record) {
        self.overlaps |=
            other.overlaps || self.epoch.zip(other.epoch).is_some_and(|(one, other)| one != other);
        self.epoch = self.epoch.or(other.epoch);
        self.commits = self.commits.saturating_add(other.commits);
        self.retries = self.retries.saturating_add(other.retries);
        self.held_up_us = self.held_up_us.saturating_add(other.held_up_us);
        self.slowest_ms = self.slowest_ms.max(other.slowest_ms);
        for (&event, list) in &other.lists {
            self.lists.entry(event).or_default().extend(list);
        }
    }

    fn key_count(&self) -> usize {
        self.lists.values().map(Vec::len).sum()
    }
}

/// The counts of some period, in bounded memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contention {
    /// Those that did not fit are summed under the empty name.
    pub sections: BTreeMap<SectionName, Record>,
    /// How many keys have been added since it was last thinned.
    #[serde(skip)]
    new_keys: usize,
}

impl Contention {
    /// Lets `count` add to the record of this name. It thins the whole to `keys` when it has grown by twice as many.
    pub fn count(&mut self, name: SectionName, keys: usize, count: impl FnOnce(&mut Record)) {
        let record = self.sections.entry(name).or_default();
        let before = record.key_count();
        count(record);
        self.new_keys += record.key_count() - before;
        if self.new_keys > 2 * keys || self.sections.len() > 2 * MAX_SECTIONS {
            self.thin(keys);
        }
    }

    /// Merges in another's counts.
    pub fn add(&mut self, other: &Contention) {
        for (name, more) in &other.sections {
            self.count(name.clone(), KEYS_PER_PERIOD, |record| record.add(more));
        }
    }

    /// Leaves about so many keys. Each list keeps its sum and its frequent keys, and any range of keys keeps about its share.
    pub fn thin(&mut self, keys: usize) {
        if self.sections.len() > MAX_SECTIONS {
            let mut sections = Vec::from_iter(std::mem::take(&mut self.sections));
            sections.sort_by_key(|(_, record)| Reverse((record.held_up_us, record.commits)));
            let others = sections.split_off(MAX_SECTIONS - 1);
            self.sections.extend(sections);
            let rest = self.sections.entry(SectionName::default()).or_default();
            others.iter().for_each(|(_, record)| rest.add(record));
        }
        let mut lists = Vec::from_iter(self.sections.values_mut().flat_map(|it| it.lists.values_mut()));
        lists.iter_mut().for_each(|list| sum_equal_keys(list));
        // Short lists leave their share to the long ones.
        lists.sort_by_key(|list| list.len());
        let (mut keys_left, count) = (keys, lists.len());
        for (nth, list) in lists.into_iter().enumerate() {
            thin_list(list, (keys_left / (count - nth)).max(MIN_KEYS));
            keys_left = keys_left.saturating_sub(list.len());
            list.shrink_to_fit();
        }
        self.new_keys = 0;
    }
}

fn sum_equal_keys(list: &mut Vec<(u64, u64)>) {
    list.sort_unstable();
    list.dedup_by(|later, earlier| {
        let is_equal = later.0 == earlier.0;
        if is_equal {
            earlier.1 = earlier.1.saturating_add(later.1);
        }
        is_equal
    });
}

/// Rare keys that are neighbours give their counts to one of them, which is drawn by its count. Dropping them instead would hide an
/// array whose elements each lose only once.
fn thin_list(list: &mut Vec<(u64, u64)>, most: usize) {
    if list.len() <= most {
        return;
    }
    // A peer's counts may be wild.
    let most_each = u64::MAX / list.len() as u64;
    list.iter_mut().for_each(|it| it.1 = it.1.min(most_each));
    let total: u64 = list.iter().map(|it| it.1).sum();
    let threshold = total.div_ceil(most as u64 - 1).max(1);
    let mut group = (0, 0_u64);
    for (key, count) in std::mem::take(list) {
        if count >= threshold {
            list.push((key, count));
            continue;
        }
        group.1 += count;
        if xxh3_64_with_seed(&key.to_le_bytes(), total ^ group.1) % group.1.max(1) < count {
            group.0 = key;
        }
        if group.1 >= threshold {
            list.push(std::mem::take(&mut group));
        }
    }
    list.extend(Some(group).filter(|group| group.1 > 0));
}

/// What the root's leader has been told lately.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recent {
    /// How far back it goes. That may be somewhat more than was asked for, and is less if the leader was elected since.
    pub period: Duration,
    /// The sums.
    pub contention: Contention,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thinning_keeps_the_sum_a_frequent_line_and_the_share_of_an_array() {
        let (mut all, plan) = (Contention::default(), SectionName::new("plan"));
        for nth in 0..90_000_u64 {
            let scattered = nth.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 44;
            let key = [7, 1 << 30 | scattered, 1 << 40 | scattered][[0, 1, 1, 2, 2, 2][nth as usize % 6]];
            all.count(plan.clone(), KEYS_PER_REPORT, |record| record.count(Event::Waited, key, 1));
            all.count(SectionName::new(&(nth % 999).to_string()), KEYS_PER_REPORT, |it| it.retries += 1);
            all.count(plan.clone(), KEYS_PER_REPORT, |record| record.held_up_us += 1);
            assert!(all.sections.len() <= 2 * MAX_SECTIONS);
            assert!(all.sections[&plan].key_count() <= 3 * KEYS_PER_REPORT);
        }
        let list = &all.sections[&plan].lists[&Event::Waited];
        let sum = |keys: std::ops::Range<u64>| -> u64 {
            list.iter().filter(|it| keys.contains(&it.0)).map(|it| it.1).sum()
        };
        assert_eq!(sum(0..u64::MAX), 90_000);
        assert!(sum(7..8).abs_diff(15_000) < 100, "{}", sum(7..8));
        assert!(sum(1 << 30..1 << 31).abs_diff(30_000) < 1500, "{}", sum(1 << 30..1 << 31));
        assert_eq!(all.sections.values().map(|it| it.retries).sum::<u64>(), 90_000);
    }

    #[test]
    fn a_peers_wild_counts_stay_bounded() {
        let mut wild = Contention::default();
        let record = wild.sections.entry(SectionName::new("wild")).or_default();
        (0..50_000).for_each(|key| record.count(Event::Read, key, if key % 2 == 0 { u64::MAX } else { 0 }));
        let mut all = Contention::default();
        (0..3).for_each(|_| all.add(&wild));
        assert!(all.sections.values().map(Record::key_count).sum::<usize>() <= 3 * KEYS_PER_PERIOD);
    }
}
