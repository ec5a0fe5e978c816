//! What the simulator needs from within a home. The planted bugs themselves are listed in [`holdfast_planted`].

use std::cell::{Cell, RefCell};

use holdfast_wire::ids::{HomeId, TryKey};
use holdfast_wire::ops::{Op, Ops, OpsBuilder};
use holdfast_wire::time::Time;

type Commits = Vec<(TryKey, Time)>;
thread_local!(static COMMITS: RefCell<Option<Commits>> = const { RefCell::new(None) });

/// A sole participant tells nobody its decision, so the simulator's oracle has to hear of it from within.
pub(crate) fn note_commit(key: TryKey, time: Time) {
    if cfg!(debug_assertions) {
        COMMITS.with_borrow_mut(|commits| commits.iter_mut().for_each(|commits| commits.push((key, time))));
    }
}

/// The commits that this thread's replicas have enacted since the last call. None are kept before the first.
pub fn take_commits() -> Commits {
    COMMITS.replace(Some(Vec::new())).unwrap_or_default()
}

type OwnTries = Vec<(TryKey, HomeId, Ops)>;
thread_local!(static OWN_TRIES: RefCell<Option<OwnTries>> = const { RefCell::new(None) });

/// No message shows a try that a leader makes itself.
pub(crate) fn note_own_try(key: TryKey, home: HomeId, ops: &Ops) {
    if cfg!(debug_assertions) {
        OWN_TRIES.with_borrow_mut(|tries| tries.iter_mut().for_each(|it| it.push((key, home, ops.clone()))));
    }
}

/// Those that this thread's leaders have logged since the last call. None are kept before the first.
pub fn take_own_tries() -> OwnTries {
    OWN_TRIES.replace(Some(Vec::new())).unwrap_or_default()
}

thread_local!(static SEARCHES: Cell<u64> = const { Cell::new(0) });

/// A home has looked for a waiting read's place in its page's queue. The simulator counts no processor time, so it counts these.
pub(crate) fn note_search() {
    if cfg!(debug_assertions) {
        SEARCHES.set(SEARCHES.get() + 1);
    }
}

/// How many such searches this thread's replicas have made since the last call.
pub fn take_searches() -> u64 {
    SEARCHES.take()
}

/// For [`ReadLocksLostOnFailover`](holdfast_planted::Bug::ReadLocksLostOnFailover).
pub(crate) fn without_reads(ops: &Ops) -> Ops {
    let mut kept = OpsBuilder::default();
    ops.iter().filter(|op| !matches!(op, Op::Read(_))).for_each(|op| kept.push(op));
    kept.finish()
}
