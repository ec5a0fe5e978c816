//! The tries that this home has voted for, and their locks.
//!
//! A yes is a promise to commit if asked, so what the try read must stay unchanged, and what it writes unread, until it is decided.
//! The lock table holds exactly the accesses of the open tries: only this module changes either. None of it is replicated. A
//! successor rebuilds it from the yeses in the log.

use std::time::Duration;

use holdfast_planted::{Bug, planted};
use holdfast_wire::ceiling::Promised;
use holdfast_wire::ids::{HomeId, Peer, TryKey};
use holdfast_wire::message::{Decision, Mark, Participant};
use holdfast_wire::ops::Ops;
use holdfast_wire::time::{Now, Time};

use crate::home::by_try::ByTry;
use crate::home::command::Yes;
use crate::home::locks::{Access, Locks, accesses};
use crate::home::ranges::PageRanges;
use crate::home::state::State;
use crate::home::warming::warm;
use crate::host::Host;

/// A try of more steps than this keeps its line locks in a list of its own.
const STEPS_OF_A_VERY_WIDE_TRY: usize = 4;

/// A try that holds locks here.
pub(super) struct Open {
    pub proposal: Time,
    /// What it has locked. Empty once it is known to have aborted.
    ops: Ops,
    /// That of its yes.
    pub checksum: Option<u32>,
    /// Its key, if its line locks are a list of their own.
    listed_as: Option<Box<TryKey>>,
    /// Its zeroes have one lock, which outlasts their ops.
    zeroed: Option<Box<PageRanges>>,
    /// How many pages it would add to the home.
    new_pages: u64,
    /// The size of its yes.
    pub bytes: usize,
    pub is_witnessed: bool,
    /// None if it was prepared under an earlier leader.
    pub coordinator: Option<Peer>,
    /// Its decision is in the log, and is enacted when that is applied.
    pub decided: bool,
    /// When to ask the other participants, or to ask them again.
    pub settle_at: Now,
    /// Some once they have been asked.
    pub settling: Option<Box<Settling>>,
}

impl Open {
    #[inline(always)]
    fn new(yes: Yes, new_pages: u64, coordinator: Option<Peer>, settle_at: Now) -> Open {
        Open {
            proposal: yes.proposal,
            bytes: yes.bytes(),
            ops: yes.ops,
            checksum: yes.checksum,
            listed_as: None,
            zeroed: None,
            new_pages,
            is_witnessed: yes.witness.is_some(),
            coordinator,
            decided: false,
            settle_at,
            settling: None,
        }
    }

    pub fn ops(&self) -> &Ops {
        &self.ops
    }

    /// Takes the same ops in another place, and so lets go of the buffer that they have lain in.
    #[inline]
    pub fn move_ops(&mut self, same: &Ops) {
        if self.ops.len_bytes() == same.len_bytes() {
            self.ops = same.clone();
        }
    }

    fn lock(&mut self, key: TryKey, step: usize, locks: &mut Locks, mut on_lock: impl FnMut(&Access)) {
        if self.ops.are_more_than(step * STEPS_OF_A_VERY_WIDE_TRY)
            && locks.lock_wide(key, &self.ops, self.proposal)
        {
            self.listed_as = Some(Box::new(key));
        }
        for access in accesses(&self.ops) {
            on_lock(&access);
            match &access {
                Access::Zero(ranges) => self.zeroed = Some(Box::new(ranges.clone())),
                Access::Lines { .. } if self.listed_as.is_some() => continue,
                Access::Lines { .. } => {}
            }
            locks.lock(access, self.proposal);
        }
    }

    /// `ops` are the first of those whose lines it still has.
    fn unlock_lines(&self, ops: &Ops, locks: &mut Locks, mut on_unlock: impl FnMut(Access)) {
        for access in accesses(ops).filter(|access| matches!(access, Access::Lines { .. })) {
            match self.listed_as.as_deref() {
                Some(&key) => locks.unlock_next_wide(key),
                None => locks.unlock(&access, self.proposal),
            }
            on_unlock(access);
        }
    }

    fn unlock(&mut self, locks: &mut Locks, mut on_unlock: impl FnMut(Access)) {
        let ops = std::mem::take(&mut self.ops);
        self.unlock_lines(&ops, locks, &mut on_unlock);
        self.listed_as.take().into_iter().for_each(|key| locks.forget_wide(*key));
        if let Some(zero) = self.zeroed.take().map(|ranges| Access::Zero(*ranges)) {
            locks.unlock(&zero, self.proposal);
            on_unlock(zero);
        }
    }
}

/// What the other participants have said so far.
pub(super) struct Settling {
    /// The participants that have not yet answered.
    pub unheard: Vec<Participant>,
    /// Of this home and of those that have said yes.
    pub largest_proposal: Time,
    /// One has lost its vote, which may have been a no.
    pub lacks_a_vote: bool,
    /// Those whose turns to ask everybody come before this home's, in their order.
    pub ranked_ahead: Vec<Participant>,
    pub began_at: Now,
    /// When they were last asked.
    pub asked_at: Now,
    pub retry: Duration,
}

impl Settling {
    /// Until its own turn, a home asks only one whose turn is well past, and which has the decision if that is easy to find.
    pub fn whom_to_ask(&self, cx: &Host) -> &[Participant] {
        let turn = ((cx.clock.now - self.began_at).as_nanos() / cx.timers.failover.as_nanos()) as usize;
        if turn < self.ranked_ahead.len() { &self.ranked_ahead[turn / 2..][..1] } else { &self.unheard }
    }

    /// What the answers amount to, if nobody knows the decision. None until all have answered.
    pub fn verdict(&self) -> Option<Decision> {
        let decision =
            if self.lacks_a_vote { Decision::Abort } else { Decision::Commit(self.largest_proposal) };
        self.unheard.is_empty().then_some(decision)
    }
}

pub(super) struct Tries {
    ops_per_step: usize,
    /// From when a try's yes is queued for the log until its decision is enacted.
    open: ByTry<Open>,
    /// One lock for each access in the `ops` of `open`.
    locks: Locks,
    /// The sums over `open`.
    new_pages: u64,
    bytes: usize,
}

impl Tries {
    pub fn new(ops_per_step: u32) -> Tries {
        let (open, locks) = Default::default();
        Tries { ops_per_step: ops_per_step as usize, open, locks, new_pages: 0, bytes: 0 }
    }

    pub fn locks(&self) -> &Locks {
        &self.locks
    }

    #[cfg(test)]
    pub fn locks_mut(&mut self) -> &mut Locks {
        &mut self.locks
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }

    /// The part of the new pages that is held for tries which are not in doubt, and so are about to be decided.
    pub fn fleeting_pages(&self) -> u64 {
        self.iter().filter(|(_, open)| open.settling.is_none()).map(|(_, open)| open.new_pages).sum()
    }

    pub fn new_pages(&self) -> u64 {
        self.new_pages
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Starts to fetch the try's record.
    #[inline]
    pub fn warm(&self, key: TryKey) {
        if let Some(place) = self.open.likely_place(&key) {
            warm(place);
        }
    }

    #[inline(always)]
    pub fn get(&self, key: TryKey) -> Option<&Open> {
        self.open.get(&key)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: TryKey) -> Option<&mut Open> {
        self.open.get_mut(&key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&TryKey, &Open)> {
        self.open.iter()
    }

    pub fn of_coordinator(&mut self, coordinator: Peer) -> impl Iterator<Item = &mut Open> {
        self.open.values_mut().filter(move |open| open.coordinator == Some(coordinator))
    }

    /// Takes over a try that an earlier leader prepared, or opens one of its own. It is settled at once.
    pub fn inherit(&mut self, yes: &Yes, new_pages: u64, now: Now) {
        self.new_pages += new_pages;
        self.bytes += yes.bytes();
        let mut open = Open::new(yes.clone(), new_pages, None, now);
        if planted(Bug::ReadLocksLostOnFailover) {
            open.ops = crate::planted::without_reads(&open.ops);
        }
        open.lock(yes.key, self.ops_per_step, &mut self.locks, |_| {});
        self.open.insert(yes.key, open);
    }

    /// Locks what a validated try touches, and shows each access to `on_lock`.
    pub fn open(
        &mut self,
        yes: Yes,
        new_pages: u64,
        coordinator: Peer,
        settle_at: Now,
        on_lock: impl FnMut(&Access),
    ) {
        self.new_pages += new_pages;
        self.bytes += yes.bytes();
        let key = yes.key;
        let open = self.open.insert(key, Open::new(yes, new_pages, Some(coordinator), settle_at));
        open.lock(key, self.ops_per_step, &mut self.locks, on_lock);
    }

    /// Returns false if the try is not open, or was decided before.
    pub fn decide(&mut self, key: TryKey, decision: Decision, on_unlock: impl FnMut(Access)) -> bool {
        let Some(open) = self.open.get_mut(&key).filter(|open| !open.decided) else { return false };
        open.decided = true;
        // An abort need not wait for its yes to be applied, by when its own retry may have met its locks.
        if decision == Decision::Abort {
            open.unlock(&mut self.locks, on_unlock);
        }
        true
    }

    /// Frees the lines of a committed try's first ops, which are about to be enacted.
    pub fn narrow(
        &mut self,
        key: TryKey,
        count: usize,
        new_pages_of: impl FnOnce(&Ops) -> u64,
        on_unlock: impl FnMut(Access),
    ) {
        let open = self.open.get_mut(&key).expect("a try is open until its last step");
        let ops = open.ops.take_first(count);
        let new_pages = new_pages_of(&ops).min(open.new_pages);
        open.new_pages -= new_pages;
        self.new_pages -= new_pages;
        open.unlock_lines(&ops, &mut self.locks, on_unlock);
    }

    /// Frees the lines of a try whose decision is enacted. Returns false if it was not open.
    pub fn close(&mut self, key: TryKey, on_unlock: impl FnMut(Access)) -> bool {
        let Some(open) = self.open.get_mut(&key) else { return false };
        self.new_pages -= open.new_pages;
        self.bytes -= open.bytes;
        open.unlock(&mut self.locks, on_unlock);
        self.open.remove(&key);
        true
    }

    /// The locks that will soon go without any further message, since their tries are decided and have no steps left.
    pub fn leaving_locks(&self) -> Locks {
        let mut leaving = Locks::default();
        for open in
            self.open.values().filter(|open| open.decided && !open.ops.are_more_than(self.ops_per_step))
        {
            accesses(&open.ops).for_each(|access| leaving.lock(access, open.proposal));
        }
        leaving
    }

    /// No try that is undecided here, or that is prepared later, can commit below this.
    pub fn settled_below(&self, promised: Promised, state: &State) -> Promised {
        let applied = state.prepared.values().map(|prepared| prepared.yes.proposal);
        applied.chain(self.open.values().map(|open| open.proposal)).fold(promised, Promised::at_most)
    }

    /// Like [`Tries::settled_below`], but not held back by the applied tries. Those that `asker` takes part in are listed instead.
    pub fn mark_for(&self, asker: HomeId, home: HomeId, promised: Promised, state: &State) -> Mark {
        let unapplied = self.open.iter().filter(|(key, _)| !state.prepared.contains_key(key));
        let below = unapplied.map(|(_, open)| open.proposal).fold(promised, Promised::at_most);
        let yeses = state.prepared.values().map(|prepared| &prepared.yes);
        let shared = yeses.filter(|yes| yes.participants.iter().any(|to| to.home == asker));
        let mut undecided: Vec<_> = shared.map(|yes| (yes.key, yes.proposal)).collect();
        undecided.sort_unstable();
        Mark { home, below, undecided }
    }
}
