//! Telling each witness which outcomes it need not keep.
//!
//! A witness cannot tell a dead program from one that is cut off and still wants its answer. So it keeps an outcome
//! until the coordinator acknowledges that the program has it. A try that ends as unknown stays unacknowledged, across
//! fences too, until the program has asked and been answered. It is a gap in a [`Serials`], and holds back no other try.
//! A program that drops the future of a commit is in doubt too, however that commit ends.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{Epoch, HomeId, TryId};
use holdfast_wire::message::{Acks, HomeRequest};
use holdfast_wire::serials::Serials;
use holdfast_wire::time::Now;
use rustc_hash::FxHashMap;

use super::Coordinator;

/// Programs are promised two minutes.
const KEEP_OUTCOMES_FOR: Duration = Duration::from_secs(150);
/// How often the acknowledgements are noted down, and repeated in case they were lost.
const MARK_EVERY: Duration = Duration::from_secs(10);
/// Under load, a witness is told once so many tries have ended. That bounds what a crash leaves unacknowledged.
const BATCH: usize = 32;

#[derive(Default)]
pub struct Witnesses {
    /// Those of an ended epoch stay for as long as they have gaps or are repeated.
    accounts: BTreeMap<(Epoch, HomeId), Account>,
    /// The accounts with news, and perhaps some whose news has been sent since.
    with_news: Vec<(Epoch, HomeId)>,
    /// The commits whose results have not reached their tries.
    unreceived: FxHashMap<TryId, Unreceived>,
    /// By the time spent awake, as are all times here.
    marked_at: Now,
    /// When the root last answered a beat. The epoch may have been fenced since, unknown to the witnesses too, and the tries of
    /// its last two minutes must then be kept for a day. So those minutes count only up to here.
    pub root_heard_at: Now,
}

/// What is put off until a try has its result. A loss or a success waits with the acknowledgement, to outlast it.
#[derive(Clone, Copy, Default)]
pub struct Unreceived {
    pub is_lost: bool,
    pub has_committed: bool,
    is_acknowledged: bool,
}

impl Witnesses {
    pub fn await_receipt(&mut self, id: TryId) {
        self.unreceived.insert(id, Unreceived::default());
    }

    pub fn unreceived(&self, id: TryId) -> Option<Unreceived> {
        self.unreceived.get(&id).copied()
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty() && self.unreceived.is_empty()
    }
}

/// One epoch's dealings with one witness.
#[derive(Default)]
struct Account {
    ended: Serials,
    /// What `ended` was at each mark that is not yet [`KEEP_OUTCOMES_FOR`] old, if it had changed. Oldest first.
    marks: VecDeque<(Now, Serials)>,
    expired: Serials,
    has_changed_since_mark: bool,
    /// How many tries have ended since the witness was last told.
    untold: usize,
    is_listed: bool,
}

impl Account {
    /// Returns whether the witness has anything to learn from this mark, or may have missed something lately.
    fn mark(&mut self, now: Now, counted_until: Now) -> bool {
        if std::mem::take(&mut self.has_changed_since_mark) {
            self.marks.push_back((now, self.ended.clone()));
        }
        let is_recent = !self.marks.is_empty();
        while let Some((at, ended)) = self.marks.front()
            && *at + KEEP_OUTCOMES_FOR <= counted_until
        {
            self.expired.clone_from(ended);
            self.marks.pop_front();
        }
        // Of those that wait only for the root's answer, the last stands for all.
        while self.marks.get(1).is_some_and(|&(at, _)| at + KEEP_OUTCOMES_FOR <= now) {
            self.marks.pop_front();
        }
        is_recent
    }
}

impl<T> Coordinator<T> {
    /// None if the epoch is over and its account is closed.
    fn account(&mut self, id: TryId) -> Option<&mut Account> {
        if self.membership.epoch == Some(id.epoch) {
            return Some(self.witnesses.accounts.entry((id.epoch, id.witness)).or_default());
        }
        self.witnesses.accounts.get_mut(&(id.epoch, id.witness))
    }

    /// The try's prepares are about to be sent. Its gap keeps the account open, whatever becomes of the epoch.
    pub(super) fn expect_outcome(&mut self, id: TryId) {
        if let Some(account) = self.account(id) {
            assert!(!account.ended.contains(id.serial), "a try that has ended is being committed");
            account.ended.extend_to(id.serial);
        }
    }

    /// The try has ended, and the program is not in doubt about how.
    pub(super) fn acknowledge(&mut self, id: TryId) {
        if let Some(unreceived) = self.witnesses.unreceived.get_mut(&id) {
            unreceived.is_acknowledged = true;
            return;
        }
        let Some(account) = self.account(id) else { return };
        account.ended.insert(id.serial);
        account.has_changed_since_mark = true;
        account.untold += 1;
        // A message lists the gaps, so it must serve as many tries.
        if account.untold >= BATCH.max(account.ended.gaps().len()) {
            self.send_acks(id.epoch, id.witness);
        } else if !std::mem::replace(&mut account.is_listed, true) {
            self.witnesses.with_news.push((id.epoch, id.witness));
        }
    }

    /// The try has ended, and never commits.
    pub(super) fn acknowledge_loss(&mut self, id: TryId) {
        self.note_loss(id);
        self.acknowledge(id);
    }

    pub(super) fn note_loss(&mut self, id: TryId) {
        match self.witnesses.unreceived.get_mut(&id) {
            Some(unreceived) => unreceived.is_lost = true,
            None => self.losses.insert(id, self.awake),
        }
    }

    pub(super) fn note_success(&mut self, id: TryId) {
        match self.witnesses.unreceived.get_mut(&id) {
            Some(unreceived) => unreceived.has_committed = true,
            None => self.successes.insert(id, self.awake),
        }
    }

    pub(super) fn note_received(&mut self, id: TryId) {
        let Some(unreceived) = self.witnesses.unreceived.remove(&id) else { return };
        if unreceived.is_lost {
            self.note_loss(id);
        }
        if unreceived.has_committed {
            self.note_success(id);
        }
        if unreceived.is_acknowledged {
            self.acknowledge(id);
            if self.commits.is_light() {
                self.flush_acks();
            }
        }
    }

    /// The program has learnt this try's outcome, or can never ask.
    pub(super) fn end_doubt(&mut self, id: TryId) {
        self.note_received(id);
        if self.commits.doubted.remove(&id).is_some() {
            self.acknowledge(id);
            self.flush_acks();
        }
    }

    /// For when the program may be about to exit. Accounts with long lists of gaps wait for the next mark.
    pub(super) fn flush_acks(&mut self) {
        while let Some((epoch, witness)) = self.witnesses.with_news.pop() {
            let Some(account) = self.witnesses.accounts.get_mut(&(epoch, witness)) else { continue };
            account.is_listed = false;
            if account.untold > 0 && account.ended.gaps().len() <= BATCH {
                self.send_acks(epoch, witness);
            }
        }
    }

    pub(super) fn mark_ended_tries(&mut self) {
        if self.awake < self.witnesses.marked_at + MARK_EVERY {
            return;
        }
        self.witnesses.marked_at = self.awake;
        let mut due = Vec::new();
        let root_heard_at = self.witnesses.root_heard_at;
        self.witnesses.accounts.retain(|&(epoch, witness), account| {
            let is_live = self.membership.epoch == Some(epoch);
            let is_recent = account.mark(self.awake, if is_live { root_heard_at } else { self.awake });
            due.extend(is_recent.then_some((epoch, witness)));
            is_recent || is_live || !account.ended.gaps().is_empty()
        });
        // After the marks, so that the tries whose bits are dropped have expired.
        for tries in [&mut self.successes, &mut self.losses] {
            tries.expire(self.membership.epoch, root_heard_at, self.awake, |epoch, witness| {
                let account = self.witnesses.accounts.get(&(epoch, witness));
                account.map(|account| account.expired.clone()).unwrap_or_default()
            });
        }
        self.drawn.expire(self.membership.epoch, self.awake);
        for (epoch, witness) in due {
            self.send_acks(epoch, witness);
        }
    }

    fn send_acks(&mut self, epoch: Epoch, witness: HomeId) {
        let account =
            self.witnesses.accounts.get_mut(&(epoch, witness)).expect("its caller has just seen it");
        account.untold = 0;
        let expired = if planted(Bug::OutcomeForgottenEarly) {
            account.ended.clone()
        } else if self.membership.epoch == Some(epoch) {
            account.expired.clone()
        } else {
            Serials::default()
        };
        let acks = Acks { epoch, ended: account.ended.clone(), expired };
        self.send(witness, HomeRequest::Acknowledge(Box::new(acks)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_do_not_pile_up_while_the_root_is_silent_and_expire_when_it_answers() {
        let (mut account, marks) = (Account::default(), 1000);
        let time_of = |mark: u32| Now::ZERO + MARK_EVERY * mark;
        for mark in 1..=marks {
            account.ended.insert(u64::from(mark - 1));
            account.has_changed_since_mark = true;
            account.mark(time_of(mark), Now::ZERO);
        }
        assert_eq!(account.expired, Serials::default());
        assert_eq!(account.marks.len(), 16);
        account.mark(time_of(marks), time_of(marks));
        assert_eq!(account.expired, Serials::below(u64::from(marks - 15)));
    }
}
