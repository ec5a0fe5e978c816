//! What a witness's log says of the calls that were sent to it: their completion records.
//!
//! A call that has a record here can never be in another batch. The record goes as soon as the caller has acknowledged it,
//! since results are large. Its serial then joins the epoch's acknowledged set, which is small and refuses repeats just as well.
//! A record that is not acknowledged stays until its epoch [expires](super::expiry), because a caller that is cut off cannot be told from a dead one.
//! So the records are bounded where they come in: past a share of the memory, new calls are declined.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::Epoch;
use holdfast_wire::kept::Kept;
use holdfast_wire::message::Return;
use holdfast_wire::serials::Serials;
use serde::{Deserialize, Serialize};

use super::expiry::Expiry;
use super::outcomes::{Bounds, STEPS_TO_FORGET, Weight};

/// Beyond its result.
const RECORD_BYTES: usize = 32;

/// How a call ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    /// A batch has committed with the run of the call that has this tag.
    Returned {
        tag: holdfast_wire::ids::Tag,
        succeeded: bool,
        result: Bytes,
    },
    Closed(Closure),
}

/// Why a call never commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Closure {
    /// It is to run in its caller's process.
    Declined,
    /// Its caller has asked for that, or has been fenced.
    Withdrawn,
}

/// All that is known of a call that has ended.
#[derive(Debug, PartialEq, Eq)]
pub enum Known<'a> {
    Record(&'a Record),
    /// It was acknowledged, or its epoch has expired.
    Forgotten,
}

/// One epoch's calls.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Account {
    acknowledged: Serials,
    /// By serial. None of these is acknowledged.
    records: BTreeMap<u64, Kept<Record>>,
    steps_since_end: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CallLedger {
    by_epoch: BTreeMap<Epoch, Account>,
    /// For the epochs that ended over a day ago with nothing in doubt, how many calls they acknowledged. A program that is put
    /// back to a snapshot may ask about one of those, and would send it again if it were told that it had never run.
    spent: Bounds,
    /// What all the records take when encoded, roughly.
    record_bytes: usize,
}

impl Record {
    fn bytes(&self) -> usize {
        RECORD_BYTES + if let Record::Returned { result, .. } = self { result.len() } else { 0 }
    }
}

impl CallLedger {
    pub fn weight(&self) -> Weight {
        Weight::of(self.by_epoch.len(), 200, 16) + Weight::of(self.record_bytes, 2, 1) + self.spent.weight()
    }

    pub fn record_bytes(&self) -> usize {
        self.record_bytes
    }

    /// None: the call has neither committed nor been closed.
    pub fn find(&self, epoch: Epoch, serial: u64) -> Option<Known<'_>> {
        let Some(account) = self.by_epoch.get(&epoch) else {
            return (serial < self.spent.get(epoch)).then_some(Known::Forgotten);
        };
        if account.acknowledged.contains(serial) && !planted(Bug::CallForgottenWithItsRecord) {
            return Some(Known::Forgotten);
        }
        account.records.get(&serial).map(|record| Known::Record(record.get()))
    }

    pub fn has_account(&self, epoch: Epoch) -> bool {
        self.by_epoch.contains_key(&epoch)
    }

    fn account(&mut self, epoch: Epoch) -> &mut Account {
        self.by_epoch.entry(epoch).or_insert_with(|| Account {
            acknowledged: Serials::below(self.spent.get(epoch)),
            ..Account::default()
        })
    }

    pub fn commit(&mut self, Return { call, succeeded, result }: Return) {
        self.record(
            call.id.epoch,
            call.id.serial,
            Record::Returned { tag: call.tag, succeeded, result: result.get().clone() },
        );
    }

    pub fn close(&mut self, epoch: Epoch, serial: u64, closure: Closure) {
        self.record(epoch, serial, Record::Closed(closure));
    }

    /// A leader answers as soon as it knows a decision. If it then fails, its successor may log the acknowledgement first.
    fn record(&mut self, epoch: Epoch, serial: u64, record: Record) {
        let account = self.account(epoch);
        if !account.acknowledged.contains(serial)
            && let Entry::Vacant(place) = account.records.entry(serial)
        {
            self.record_bytes += place.insert(Kept::new(record)).peek().bytes();
        }
    }

    pub fn acknowledge(&mut self, epoch: Epoch, ended: &Serials) {
        let Account { acknowledged, records, .. } = self.account(epoch);
        acknowledged.insert_all(ended);
        let mut kept = records.split_off(&acknowledged.bound());
        kept.extend(acknowledged.gaps().iter().filter_map(|serial| records.remove_entry(serial)));
        self.record_bytes -=
            std::mem::replace(records, kept).values().map(|it| it.peek().bytes()).sum::<usize>();
    }

    pub fn has_acknowledged(&self, epoch: Epoch, ended: &Serials) -> bool {
        match self.by_epoch.get(&epoch) {
            Some(account) => account.acknowledged.contains_all(ended),
            None => Serials::below(self.spent.get(epoch)).contains_all(ended),
        }
    }

    /// Every epoch below `next_epoch` that is not `live` has ended. Its fence refuses its calls, so after a day
    /// the records of closed ones go. Whoever still asks has them closed again.
    pub fn age(&mut self, live: &[Epoch], next_epoch: Epoch) {
        self.by_epoch.retain(|&epoch, account| {
            if epoch < next_epoch && !live.contains(&epoch) {
                account.steps_since_end = account.steps_since_end.saturating_add(1);
            }
            if account.steps_since_end <= STEPS_TO_FORGET {
                return true;
            }
            let count = account.records.len();
            account.records.retain(|_, record| matches!(record.get(), Record::Returned { .. }));
            self.record_bytes -= (count - account.records.len()) * RECORD_BYTES;
            let is_spent = account.records.is_empty() && account.acknowledged.gaps().is_empty();
            if is_spent {
                self.spent.set(epoch, account.acknowledged.bound());
            }
            !is_spent
        });
    }

    pub fn expire(&mut self, expiry: &Expiry) {
        self.by_epoch.retain(|&epoch, _| !expiry.covers(epoch));
        let records = self.by_epoch.values().flat_map(|account| account.records.values());
        self.record_bytes = records.map(|it| it.peek().bytes()).sum();
        self.spent.expire(expiry);
    }

    /// For each epoch, its acknowledged calls and how many records it has. Cheap enough to compare replicas by.
    pub fn summary(&self) -> impl Iterator<Item = (Epoch, &Serials, usize)> {
        self.by_epoch.iter().map(|(&epoch, account)| (epoch, &account.acknowledged, account.records.len()))
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::ids::TryId;
    use holdfast_wire::message::CallId;

    use super::*;

    fn commit(ledger: &mut CallLedger, epoch: Epoch, serial: u64) {
        let call = CallId { id: TryId { epoch, witness: 0, serial }, tag: 7 };
        ledger.commit(Return { call, succeeded: true, result: Kept::new(Bytes::from_static(b"result")) });
    }

    fn has_record(ledger: &CallLedger, epoch: Epoch, serial: u64) -> bool {
        matches!(ledger.find(epoch, serial), Some(Known::Record(_)))
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn a_result_that_has_changed_in_memory_is_not_told() {
        let mut ledger = CallLedger::default();
        commit(&mut ledger, 1, 0);
        ledger.account(1).records.get_mut(&0).unwrap().spoil(|record| {
            *record = Record::Returned { tag: 7, succeeded: true, result: Bytes::from_static(b"sesult") }
        });
        ledger.find(1, 0);
    }

    #[test]
    #[should_panic(expected = "has changed in memory")]
    fn nor_is_one_recorded_that_has_changed_while_its_batch_was_prepared() {
        let mut result = Kept::new(Bytes::from_static(b"result"));
        result.spoil(|result| *result = Bytes::from_static(b"sesult"));
        let call = CallId { id: TryId { epoch: 1, witness: 0, serial: 0 }, tag: 7 };
        CallLedger::default().commit(Return { call, succeeded: true, result });
    }

    #[test]
    fn an_acknowledgement_drops_exactly_its_records_and_their_calls_stay_ended() {
        let mut ledger = CallLedger::default();
        (0..5).for_each(|serial| commit(&mut ledger, 1, serial));
        let ended = Serials::from_iter([0, 2, 3]);
        assert!(!ledger.has_acknowledged(1, &ended));
        ledger.acknowledge(1, &ended);
        assert!(ledger.has_acknowledged(1, &ended));
        commit(&mut ledger, 1, 2);
        assert_eq!(Vec::from_iter(ledger.by_epoch[&1].records.keys().copied()), [1, 4]);
        assert_eq!([2, 5].map(|serial| ledger.find(1, serial)), [Some(Known::Forgotten), None]);
    }

    #[test]
    fn only_a_result_that_nobody_has_fetched_outlasts_its_epoch_by_more_than_a_day() {
        let (live, in_doubt, fetched, closed) = (1, 2, 3, 4);
        let mut ledger = CallLedger::default();
        [live, in_doubt, fetched].into_iter().for_each(|epoch| commit(&mut ledger, epoch, 0));
        [live, fetched].into_iter().for_each(|epoch| ledger.acknowledge(epoch, &Serials::below(1)));
        ledger.close(closed, 0, Closure::Withdrawn);
        (0..STEPS_TO_FORGET).for_each(|_| ledger.age(&[live], 5));
        assert_eq!(ledger.by_epoch.len(), 4);
        ledger.age(&[live], 5);
        assert_eq!(Vec::from_iter(ledger.by_epoch.keys().copied()), [live, in_doubt]);
        assert!(has_record(&ledger, in_doubt, 0));
        assert_eq!(ledger.record_bytes, RECORD_BYTES + b"result".len());
        assert!(ledger.has_acknowledged(fetched, &Serials::below(1)));
        assert_eq!([0, 1].map(|serial| ledger.find(fetched, serial)), [Some(Known::Forgotten), None]);
        ledger.close(fetched, 1, Closure::Withdrawn);
        assert_eq!(ledger.find(fetched, 0), Some(Known::Forgotten), "a spent account is opened as it was");
    }
}
