//! What a home remembers of decided tries, and when it may forget.
//!
//! As a witness it keeps one bit for each try, for programs that ask. As a participant it keeps each commit's
//! time, for the other participants, until none of them can need it.

use std::collections::{BTreeMap, BTreeSet};

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, HomeId, TryKey};
use crate::message::{Outcome, Participant, Participants, Settled};
use crate::planted::{Bug, planted};
use crate::time::Time;

/// Ended epochs grow older in logged steps, so that a failover delays their forgetting by one step at most.
pub const AGE_STEP: Duration = Duration::from_secs(600);
/// A day, and an hour of slack.
const STEPS_TO_FORGET: u16 = 150;
const BLOCK_BITS: u64 = 512;

/// One epoch's tries at one witness.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Ledger {
    forgotten_below: u64,
    /// One bit for each serial, in blocks.
    committed: BTreeMap<u64, [u64; 8]>,
    /// Asked about before they were prepared, so they never may be.
    closed: BTreeSet<u64>,
    steps_since_end: u16,
}

fn bit(serial: u64) -> (u64, usize, u64) {
    (serial / BLOCK_BITS, (serial % BLOCK_BITS / 64) as usize, 1 << (serial % 64))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledgers {
    by_epoch: BTreeMap<Epoch, Ledger>,
    /// An epoch up to this one that has no ledger ended over a day ago.
    forgotten_up_to: Epoch,
}

impl Ledgers {
    /// None: the try has neither committed nor been closed.
    pub fn outcome(&self, epoch: Epoch, serial: u64) -> Option<Outcome> {
        let Some(ledger) = self.by_epoch.get(&epoch) else {
            return (epoch <= self.forgotten_up_to).then_some(Outcome::Forgotten);
        };
        let (block, word, mask) = bit(serial);
        if serial < ledger.forgotten_below {
            Some(Outcome::Forgotten)
        } else if ledger.committed.get(&block).is_some_and(|block| block[word] & mask != 0) {
            Some(Outcome::Committed)
        } else {
            ledger.closed.contains(&serial).then_some(Outcome::Aborted)
        }
    }

    /// None once forgotten: a new, empty ledger would deny the epoch's other commits.
    fn ledger(&mut self, epoch: Epoch) -> Option<&mut Ledger> {
        if epoch <= self.forgotten_up_to {
            return self.by_epoch.get_mut(&epoch);
        }
        Some(self.by_epoch.entry(epoch).or_default())
    }

    pub fn commit(&mut self, epoch: Epoch, serial: u64) {
        if let Some(ledger) = self.ledger(epoch) {
            let (block, word, mask) = bit(serial);
            ledger.committed.entry(block).or_default()[word] |= mask;
        }
    }

    pub fn close(&mut self, epoch: Epoch, serial: u64) {
        if let Some(ledger) = self.ledger(epoch) {
            ledger.closed.insert(serial);
        }
    }

    pub fn forget_below(&mut self, epoch: Epoch, serial: u64) {
        if let Some(ledger) = self.ledger(epoch).filter(|ledger| ledger.forgotten_below < serial) {
            ledger.forgotten_below = serial;
            ledger.committed = ledger.committed.split_off(&(serial / BLOCK_BITS));
            ledger.closed = ledger.closed.split_off(&serial);
        }
    }

    /// Every epoch below `next_epoch` that is not `live` has ended.
    pub fn age(&mut self, live: &[Epoch], next_epoch: Epoch) {
        // A live epoch needs a ledger even if it is empty, or forgetting a later epoch would forget it too.
        for &epoch in live {
            self.ledger(epoch);
        }
        self.by_epoch.retain(|&epoch, ledger| {
            ledger.steps_since_end += u16::from(epoch < next_epoch && !live.contains(&epoch));
            let keep = ledger.steps_since_end <= STEPS_TO_FORGET;
            if !keep {
                self.forgotten_up_to = self.forgotten_up_to.max(epoch);
            }
            keep
        });
    }
}

/// The commits that another participant may still ask about.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commits {
    recent: Vec<(TryKey, Time, Participants)>,
    /// The first so many of `recent`, by key. Built only when somebody asks, as thousands do after a failover.
    #[serde(skip)]
    index: (usize, FxHashMap<TryKey, Time>),
    /// Indexed by home: it has durably decided every try that it proposed below this time.
    settled_below: Vec<Time>,
}

impl Commits {
    pub fn record(&mut self, key: TryKey, time: Time, participants: Participants) {
        if !planted(Bug::CommitForgottenEarly) {
            self.recent.push((key, time, participants));
        }
    }

    pub fn time_of(&mut self, key: TryKey) -> Option<Time> {
        let (indexed, index) = &mut self.index;
        index.extend(self.recent[*indexed..].iter().map(|&(key, time, _)| (key, time)));
        *indexed = self.recent.len();
        index.get(&key).copied()
    }

    pub fn settled_below(&self, home: HomeId) -> Time {
        self.settled_below.get(home as usize).copied().unwrap_or_default()
    }

    pub fn would_forget(&self, settled: &Settled) -> bool {
        let mark = |home| {
            settled.laggards.iter().find(|(laggard, _)| *laggard == home).map_or(settled.below, |l| l.1)
        };
        let is_past = |time: Time, homes: &Participants| {
            time < settled.below && homes.iter().all(|to| time < mark(to.home))
        };
        self.recent.iter().any(|(_, time, homes)| is_past(*time, homes))
    }

    pub fn forget(&mut self, settled: &Settled, homes: u32) {
        let mut marks = vec![settled.below; self.settled_below.len().max(homes as usize)];
        for &(home, below) in &settled.laggards {
            if let Some(mark) = marks.get_mut(home as usize) {
                *mark = below;
            }
        }
        for (mark, known) in marks.iter_mut().zip(&self.settled_below) {
            *mark = (*known).max(*mark);
        }
        let all_below = marks.iter().min().copied().unwrap_or_default();
        let may_ask =
            |time: Time, to: Participant| marks.get(to.home as usize).is_none_or(|mark| time >= *mark);
        let is_needed = |time: Time, homes: &Participants| {
            time >= settled.below || (time >= all_below && homes.iter().any(|to| may_ask(time, to)))
        };
        self.recent.retain(|(_, time, homes)| is_needed(*time, homes));
        self.settled_below = marks;
        self.index = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ended_epoch_is_remembered_for_a_day_and_then_forgotten_not_denied() {
        let mut ledgers = Ledgers::default();
        ledgers.commit(2, 7);
        let steps_in_a_day = 24 * 3600 / AGE_STEP.as_secs();
        (0..steps_in_a_day).for_each(|_| ledgers.age(&[1], 3));
        assert_eq!(ledgers.outcome(2, 7), Some(Outcome::Committed));
        (0..10).for_each(|_| ledgers.age(&[1], 3));
        ledgers.close(2, 7);
        assert_eq!(ledgers.outcome(2, 7), Some(Outcome::Forgotten));
        assert_eq!(ledgers.outcome(1, 0), None, "the older epoch is still live");
    }

    #[test]
    fn a_lagging_home_holds_back_only_its_own_commits() {
        let mut commits = Commits::default();
        let homes =
            |homes: [HomeId; 2]| Participants::from_iter(homes.map(|home| Participant { home, term: 1 }));
        let (with, without) = (TryKey { epoch: 1, order: 1 }, TryKey { epoch: 1, order: 2 });
        commits.record(with, Time(50), homes([0, 2]));
        commits.record(without, Time(50), homes([0, 1]));
        commits.forget(&Settled { below: Time(99), laggards: vec![(2, Time(50))] }, 3);
        assert_eq!((commits.time_of(with), commits.time_of(without)), (Some(Time(50)), None));
    }
}
