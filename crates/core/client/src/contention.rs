//! A compute node's counts for `holdfast conflicts`, until its next report.
//!
//! A commit costs one atomic add. Only a loss, and a commit that is sampled, take the lock.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

use holdfast_wire::contention::{Contention, KEYS_PER_REPORT, Record};
use holdfast_wire::troubles::SectionName;
use rustc_hash::FxBuildHasher;

const COUNTERS: usize = 128;
/// Of each label's commits, so many are sampled for each doubling of their number since the last report.
const SAMPLES_PER_DOUBLING: u32 = 16;
/// A longer file name loses its first folders, so that the line's number fits in a name.
const MAX_FILE_BYTES: usize = 48;

/// What a section's conflicts are counted under.
#[derive(Clone, Debug, Hash)]
pub enum Label {
    /// A source file and a line, or a function's name and 0. It is spelt out only when something is counted.
    Place(&'static [u8], u32),
    /// The section's own name, or its procedure's.
    Name(SectionName),
}

impl Label {
    fn to_name(&self) -> SectionName {
        match *self {
            Label::Name(ref name) => name.clone(),
            Label::Place(file, line) => {
                let mut end = &file[file.len().saturating_sub(MAX_FILE_BYTES)..];
                if let Some(slash) = end.iter().position(|&byte| byte == b'/').filter(|_| end != file) {
                    end = &end[slash + 1..];
                }
                let file = String::from_utf8_lossy(end);
                SectionName::new(&if line == 0 { file.into() } else { format!("{file}:{line}") })
            }
        }
    }
}

/// What many threads count into.
#[derive(Debug)]
pub struct Ledger {
    /// By a hash of the label, so that a rare section is sampled beside a frequent one.
    commits: [AtomicU32; COUNTERS],
    counts: Mutex<Contention>,
}

impl Default for Ledger {
    fn default() -> Ledger {
        Ledger { commits: [const { AtomicU32::new(0) }; COUNTERS], counts: Mutex::default() }
    }
}

impl Ledger {
    /// Lets `count` add to the label's record.
    #[cold]
    pub fn count(&self, label: &Label, count: impl FnOnce(&mut Record)) {
        let name = label.to_name();
        self.counts().count(name, KEYS_PER_REPORT, count);
    }

    /// Counts a commit. If it is sampled, `count` is told how many it stands for.
    pub fn sample(&self, label: &Label, count: impl FnOnce(&mut Record, u64)) {
        let counter = &self.commits[FxBuildHasher.hash_one(label) as usize % COUNTERS];
        let nth = counter.fetch_add(1, Relaxed).saturating_add(1);
        let step = 1 << ((nth - 1) / SAMPLES_PER_DOUBLING).max(1).ilog2();
        if nth & (step - 1) == 0 {
            self.count(label, |record| {
                record.commits += u64::from(step);
                count(record, step.into());
            });
        }
    }

    /// What was counted since the last call, if anything.
    pub(crate) fn take(&self) -> Option<Contention> {
        let mut counts = std::mem::take(&mut *self.counts());
        self.commits.iter().for_each(|counter| counter.store(0, Relaxed));
        counts.thin(KEYS_PER_REPORT);
        (!counts.sections.is_empty()).then_some(counts)
    }

    fn counts(&self) -> MutexGuard<'_, Contention> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_samples_count_many_commits() {
        let (ledger, mut samples) = (Ledger::default(), 0);
        let label = Label::Place(b"/a/very/long/way/down/to/where/the/solver/is/kept/src/plan.cpp", 12);
        (0..100_000).for_each(|_| ledger.sample(&label, |_, _| samples += 1));
        let (name, record) = ledger.take().unwrap().sections.pop_first().unwrap();
        assert_eq!(name, SectionName::new("down/to/where/the/solver/is/kept/src/plan.cpp:12"));
        assert!(samples < 250 && (94_000..=100_000).contains(&record.commits), "{samples} {record:?}");
        assert_eq!(ledger.take(), None);
    }
}
