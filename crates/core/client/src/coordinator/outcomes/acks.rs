//! Telling each witness which outcomes it need not keep.
//!
//! A witness cannot tell a dead program from one that is cut off and still wants its answer. So it keeps an outcome
//! until the coordinator acknowledges that the program has it. A try that ends as unknown stays unacknowledged, across
//! fences too, until the program has asked and been answered. It is a gap in a [`Serials`], and holds back no other try.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ids::{Epoch, HomeId, TryId};
use holdfast_wire::message::{Acks, HomeRequest};
use holdfast_wire::serials::Serials;
use holdfast_wire::time::Now;

use crate::coordinator::clock::Clock;
use crate::coordinator::router::Router;

/// Programs are promised two minutes.
pub(super) const KEEP_OUTCOMES_FOR: Duration = Duration::from_secs(150);
/// How often the acknowledgements are noted down, and repeated in case they were lost.
const MARK_EVERY: Duration = Duration::from_secs(10);
/// Under load, a witness is told once so many tries have ended. That bounds what a crash leaves unacknowledged.
const BATCH: usize = 32;

#[derive(Default)]
pub struct Accounts {
    /// Those of an ended epoch stay for as long as they have gaps or are repeated.
    accounts: BTreeMap<(Epoch, HomeId), Account>,
    /// The accounts with news, and perhaps some whose news has been sent since.
    with_news: Vec<(Epoch, HomeId)>,
    /// By the time spent awake, as are all times here.
    marked_at: Now,
}

/// One epoch's dealings with one witness.
#[derive(Default)]
struct Account {
    /// The tries whose outcomes the program has. It only grows.
    ended: Serials,
    /// What `ended` was at each mark that is not yet [`KEEP_OUTCOMES_FOR`] old, if it had changed. Oldest first.
    marks: VecDeque<(Now, Serials)>,
    /// What `ended` was at least [`KEEP_OUTCOMES_FOR`] ago.
    expired: Serials,
    /// See [`Acks::doubted`]. Kept until the witness may forget them.
    doubted: BTreeSet<u64>,
    has_changed_since_mark: bool,
    /// How many tries have ended since the witness was last told.
    untold: usize,
    /// Whether it is in `with_news`.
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

impl Accounts {
    /// None if the epoch is over and its account is closed.
    fn account(&mut self, id: TryId, live: Option<Epoch>) -> Option<&mut Account> {
        if live == Some(id.epoch) {
            return Some(self.accounts.entry((id.epoch, id.witness)).or_default());
        }
        self.accounts.get_mut(&(id.epoch, id.witness))
    }

    /// The try's prepares are about to be sent. Its gap keeps the account open, whatever becomes of the epoch.
    pub fn expect_outcome(&mut self, id: TryId, live: Option<Epoch>) {
        if let Some(account) = self.account(id, live) {
            assert!(!account.ended.contains(id.serial), "a try that has ended is being committed");
            account.ended.extend_to(id.serial);
        }
    }

    pub fn note_doubted(&mut self, id: TryId, live: Option<Epoch>) {
        if let Some(account) = self.account(id, live) {
            account.doubted.insert(id.serial);
        }
    }

    pub fn acknowledge(&mut self, id: TryId, live: Option<Epoch>, clock: &Clock, router: &mut Router) {
        let Some(account) = self.account(id, live) else { return };
        account.ended.insert(id.serial);
        account.has_changed_since_mark = true;
        account.untold += 1;
        // A message lists the gaps, so it must serve as many tries.
        if account.untold >= BATCH.max(account.ended.gaps().len()) {
            self.send(id.epoch, id.witness, live, clock, router);
        } else if !std::mem::replace(&mut account.is_listed, true) {
            self.with_news.push((id.epoch, id.witness));
        }
    }

    pub fn close(&mut self, epoch: Epoch) {
        self.accounts.retain(|key, _| key.0 != epoch);
    }

    /// For when the program may be about to exit. Accounts with long lists of gaps wait for the next mark.
    pub fn flush(&mut self, live: Option<Epoch>, clock: &Clock, router: &mut Router) {
        while let Some((epoch, witness)) = self.with_news.pop() {
            let Some(account) = self.accounts.get_mut(&(epoch, witness)) else { continue };
            account.is_listed = false;
            if account.untold > 0 && account.ended.gaps().len() <= BATCH {
                self.send(epoch, witness, live, clock, router);
            }
        }
    }

    /// If a mark is due: lets old acknowledgements expire, repeats the recent ones, and returns true.
    pub fn mark_if_due(
        &mut self,
        live: Option<Epoch>,
        root_heard_at: Now,
        clock: &Clock,
        router: &mut Router,
    ) -> bool {
        let awake = clock.awake();
        if awake < self.marked_at + MARK_EVERY {
            return false;
        }
        self.marked_at = awake;
        let mut due = Vec::new();
        self.accounts.retain(|&(epoch, witness), account| {
            let is_live = live == Some(epoch);
            let is_recent = account.mark(awake, if is_live { root_heard_at } else { awake });
            account.doubted.retain(|&serial| !(is_live && account.expired.contains(serial)));
            due.extend(is_recent.then_some((epoch, witness)));
            is_recent || is_live || !account.ended.gaps().is_empty()
        });
        for (epoch, witness) in due {
            self.send(epoch, witness, live, clock, router);
        }
        true
    }

    fn send(
        &mut self,
        epoch: Epoch,
        witness: HomeId,
        live: Option<Epoch>,
        clock: &Clock,
        router: &mut Router,
    ) {
        let account = self.accounts.get_mut(&(epoch, witness)).expect("its caller has just seen it");
        account.untold = 0;
        let expired = if planted(Bug::OutcomeForgottenEarly) {
            account.ended.clone()
        } else if live == Some(epoch) {
            account.expired.clone()
        } else {
            Serials::default()
        };
        assert!(expired.bound() <= account.ended.bound(), "a witness would forget a try that has not ended");
        let acks = Acks { epoch, ended: account.ended.clone(), expired, doubted: account.doubted.clone() };
        if router.may_acknowledge_for(epoch) {
            router.send(witness, HomeRequest::Acknowledge(Box::new(acks)), clock);
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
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
